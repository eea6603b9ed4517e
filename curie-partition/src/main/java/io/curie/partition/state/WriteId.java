package io.curie.partition.state;

import com.google.common.hash.Hashing;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.IdempotencyKey;

/**
 * Identifies a write within its partition: commands with equal groups and slots apply once. The
 * consecutive writes of one source share a group, which is one row of the {@link IdempotencyTable}.
 *
 * @param bodyDigest tells a retry from another write that reuses a named key
 */
public record WriteId(Group group, int slot, long bodyDigest) {
  private static final int SLOT_BITS = 14;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  /** The source of serial keys and the high bits of their numbers, or the hash of a named key. */
  public record Group(long high, long low, long block) {
    void encode(ByteWriter writer) {
      writer.writeLong(high).writeLong(low).writeVarLong(block);
    }
  }

  /** Returns the id of the operation at {@code operationIndex} in a request with {@code key}. */
  public static WriteId of(IdempotencyKey.Serial key, int operationIndex) {
    long number = key.number() + operationIndex;
    var group =
        new Group(
            key.source().getMostSignificantBits(),
            key.source().getLeastSignificantBits(),
            number >>> SLOT_BITS);
    return new WriteId(group, (int) number & SLOT_MASK, 0);
  }

  /** Scopes a named key to {@code recordKey}, whichever records share its partition. */
  public static WriteId of(
      IdempotencyKey.Named key, int operationIndex, RecordKey recordKey, long bodyDigest) {
    var input = new ByteWriter(128).writeString(key.text()).writeVarInt(operationIndex);
    recordKey.encode(input);
    var hash = new ByteReader(Hashing.sha256().hashBytes(input.array(), 0, input.size()).asBytes());
    return new WriteId(new Group(hash.readLong(), hash.readLong(), 0), 0, bodyDigest);
  }

  void encode(ByteWriter writer) {
    group.encode(writer);
    writer.writeShort(slot).writeVarLong(bodyDigest);
  }

  static WriteId decode(ByteReader reader) {
    var group = new Group(reader.readLong(), reader.readLong(), reader.readVarLong());
    return new WriteId(group, reader.readShort() & SLOT_MASK, reader.readVarLong());
  }
}
