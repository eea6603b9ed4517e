package io.curie.partition.stream;

import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/**
 * A delta as it is kept and sent. Layout: epoch, rank, key, then the delta to the end.
 *
 * @param epoch the origin's epoch in which the delta was written
 * @param rank the sum of the origin's vector in {@code epoch}. Vectors are closed, so a delta has a
 *     higher rank than each of its causes from other actors.
 */
public record StreamEntry(long epoch, long rank, RecordKey key, Delta delta) {
  /** An entry without its delta. */
  public record Header(long rank, RecordKey key, Dot dot, int sizeBytes) {}

  static Header readHeader(ByteReader reader, Dot dot) {
    int sizeBytes = reader.remaining();
    readEpoch(reader);
    return new Header(reader.readVarLong(), RecordKey.decode(reader), dot, sizeBytes);
  }

  byte[] toBytes() {
    int headerBytes =
        ByteWriter.getVarLongLength(epoch)
            + ByteWriter.getVarLongLength(rank)
            + ByteWriter.getVarLongLength(key.getSizeBytes());
    var writer = new ByteWriter(headerBytes + key.getSizeBytes() + delta.getSizeBytes());
    key.encode(writer.writeVarLong(epoch).writeVarLong(rank));
    delta.encode(writer);
    return writer.array();
  }

  public static StreamEntry decode(ByteReader reader) {
    return new StreamEntry(
        reader.readVarLong(), reader.readVarLong(), RecordKey.decode(reader), Delta.decode(reader));
  }

  static Delta readDelta(ByteReader reader) {
    reader.readVarLong();
    reader.readVarLong();
    reader.skip(reader.readVarInt());
    return Delta.decode(reader);
  }

  static long readEpoch(ByteReader reader) {
    return reader.readVarLong();
  }

  public static RecordKey readKey(ByteReader reader) {
    reader.readVarLong();
    reader.readVarLong();
    return RecordKey.decode(reader);
  }
}
