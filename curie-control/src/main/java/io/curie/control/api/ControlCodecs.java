package io.curie.control.api;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.ClusterConfigNodeCodec;
import java.util.List;

/** Encodings that several control messages and records share. */
public final class ControlCodecs {
  private static final int FORMAT_VERSION = 1;

  private ControlCodecs() {}

  /** Returns a writer for a row or a log entry, holding the format version. */
  public static ByteWriter createVersionedWriter() {
    return new ByteWriter().writeByte(FORMAT_VERSION);
  }

  /** Returns a reader positioned after the format version of {@code bytes}. */
  public static ByteReader openVersioned(byte[] bytes) {
    var reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("control data has unsupported format version " + version);
    }
    return reader;
  }

  public static void writeIds(List<Integer> ids, ByteWriter writer) {
    writer.writeList(ids, (id, output) -> output.writeSignedVarLong(id));
  }

  public static List<Integer> readIds(ByteReader reader) {
    return reader.readList(input -> (int) input.readSignedVarLong());
  }

  public static void writeNodes(List<Node> nodes, ByteWriter writer) {
    writer.writeList(nodes, ClusterConfigNodeCodec::encode);
  }

  public static List<Node> readNodes(ByteReader reader) {
    return reader.readList(ClusterConfigNodeCodec::decode);
  }
}
