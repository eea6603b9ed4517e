package io.curie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes an encoded {@link RecordBody} in one pass, copying stored names and values without
 * decoding them. Not thread-safe. The calls must follow this grammar:
 *
 * <pre>
 * body     = (writeName value)* endFields conflict* finish
 * conflict = beginConflict (beginCandidate value)* endConflict
 * value    = writeValue | writeEncodedValue | writeCounter | beginSet value* end
 *          | beginObject (writeName value)* end
 * </pre>
 */
public final class RecordBodyWriter {
  private final ByteWriter writer;

  public RecordBodyWriter(int initialCapacity) {
    this(new ByteWriter(initialCapacity));
  }

  /** Replaces the content of {@code buffer}, which the caller may reuse after {@link #finish}. */
  public RecordBodyWriter(ByteWriter buffer) {
    buffer.truncate(0);
    writer = buffer.writeByte(ValueCodec.OBJECT);
  }

  public void writeName(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    writeName(bytes, 0, bytes.length);
  }

  /** Writes a member name that is given as UTF-8. */
  public void writeName(byte[] bytes, int offset, int length) {
    ValueCodec.writeName(bytes, offset, length, writer);
  }

  public void writeValue(Value value) {
    value.encode(writer);
  }

  /** Copies one value that {@link Value#encode} encoded. */
  public void writeEncodedValue(byte[] bytes, int offset, int length) {
    writer.writeRaw(bytes, offset, length);
  }

  public void beginObject() {
    writer.writeByte(ValueCodec.OBJECT);
  }

  public void beginSet() {
    writer.writeByte(ValueCodec.SET);
  }

  public void writeCounter(BigInteger value) {
    String text =
        value.bitLength() < Long.SIZE ? Long.toString(value.longValue()) : value.toString();
    writer.writeByte(ValueCodec.COUNTER).writeString(text);
  }

  public void writeCounter(long value) {
    writer.writeByte(ValueCodec.COUNTER).writeString(Long.toString(value));
  }

  /** Ends the innermost object or set. */
  public void end() {
    writer.writeByte(ValueCodec.END);
  }

  public void endFields() {
    end();
  }

  public void beginConflict(FieldPath path) {
    FieldPathCodec.encode(path, writer.writeBoolean(true));
  }

  /** Like {@link #beginConflict(FieldPath)}, for a top-level field whose name is given as UTF-8. */
  public void beginConflict(byte[] bytes, int offset, int length) {
    writer.writeBoolean(true).writeVarInt(1).writeVarInt(length).writeRaw(bytes, offset, length);
  }

  public void beginCandidate(String site, long timeMillis) {
    writer.writeBoolean(true).writeString(site).writeVarLong(timeMillis);
  }

  public void endConflict() {
    writer.writeBoolean(false);
  }

  /** Returns the encoded body, without ids for its candidates. */
  public byte[] finish(boolean deletedConcurrently) {
    return finish(deletedConcurrently, List.of(), null, List.of());
  }

  /** Returns the encoded body; {@code candidateIds} has one id per candidate, in written order. */
  public byte[] finish(
      boolean deletedConcurrently,
      List<String> candidateIds,
      RecordBody.@Nullable SurvivingEdit survivingEdit,
      List<FieldPath> sharedPaths) {
    writer.writeBoolean(false).writeBoolean(deletedConcurrently);
    candidateIds.forEach(writer::writeString);
    if (survivingEdit != null) {
      writer.writeString(survivingEdit.site()).writeVarLong(survivingEdit.timeMillis());
    } else if (!sharedPaths.isEmpty()) {
      writer.writeString("").writeVarLong(0);
    }
    if (!sharedPaths.isEmpty()) {
      writer.writeList(sharedPaths, FieldPathCodec::encode);
    }
    return writer.toByteArray();
  }
}
