package io.curie.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of a {@link RevertJob}. Only a null {@code cursor} marks the last page.
 *
 * @param version the newest version of the page's writes, or null without any
 */
@Encoded.Tag({121, 124})
public record RevertPage(
    List<RevertResult> results, byte @Nullable [] cursor, byte @Nullable [] version)
    implements Response {
  public RevertPage(List<RevertResult> results, byte @Nullable [] cursor) {
    this(results, cursor, null);
  }

  int getTag() {
    return version == null ? 121 : 124;
  }

  void encodeFields(ByteWriter writer) {
    writer.writeList(results, RevertResultCodec::encode);
    writer.writeNullable(cursor, (bytes, output) -> output.writeBytes(bytes));
    if (version != null) {
      writer.writeBytes(version);
    }
  }

  static RevertPage decodeFields(ByteReader reader, int tag) {
    return new RevertPage(
        reader.readList(RevertResultCodec::decode),
        reader.readNullable(ByteReader::readBytes),
        tag == 121 ? null : reader.readBytes());
  }
}
