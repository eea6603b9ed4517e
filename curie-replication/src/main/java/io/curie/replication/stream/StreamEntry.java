package io.curie.replication.stream;

import io.curie.crdt.Delta;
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
  byte[] toBytes() {
    byte[] deltaBytes = delta.toBytes();
    var writer = new ByteWriter(deltaBytes.length + key.toBytes().length + 32);
    key.encode(writer.writeVarLong(epoch).writeVarLong(rank));
    return writer.writeRaw(deltaBytes).toByteArray();
  }

  static StreamEntry fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    return new StreamEntry(
        reader.readVarLong(),
        reader.readVarLong(),
        RecordKey.decode(reader),
        Delta.fromBytes(reader.readRaw(reader.remaining())));
  }

  static long readEpoch(byte[] bytes) {
    return new ByteReader(bytes).readVarLong();
  }

  static RecordKey readKey(byte[] bytes) {
    var reader = new ByteReader(bytes);
    reader.readVarLong();
    reader.readVarLong();
    return RecordKey.decode(reader);
  }
}
