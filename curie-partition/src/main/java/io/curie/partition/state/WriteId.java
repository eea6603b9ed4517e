package io.curie.partition.state;

import com.google.common.hash.Hashing;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.IdempotencyKey;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a write within its partition: commands with equal groups and slots apply once. The
 * consecutive writes of one source share a group, which is one row of the {@link IdempotencyTable}.
 *
 * @param bodyDigest tells a retry from another write that reuses a named key; equal within a group
 * @param version2Id the id under which format versions 1 and 2 stored the outcome, if it differs. A
 *     bulk that an upgrade interrupted is retried after it.
 */
public record WriteId(Group group, int slot, long bodyDigest, @Nullable WriteId version2Id) {
  private static final int SLOT_BITS = 14;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
  private static final int HAS_VERSION_2_ID = 1 << SLOT_BITS;

  public WriteId(Group group, int slot, long bodyDigest) {
    this(group, slot, bodyDigest, null);
  }

  /** The source of serial keys and the high bits of their numbers, or the hash of a named key. */
  public record Group(long high, long low, long block) {
    void encode(ByteWriter writer) {
      writer.writeLong(high).writeLong(low).writeVarLong(block);
    }
  }

  /** Returns the id of the operation at {@code operationIndex} in a request with {@code key}. */
  public static WriteId of(IdempotencyKey.Serial key, int operationIndex) {
    var first =
        new Group(key.source().getMostSignificantBits(), key.source().getLeastSignificantBits(), 0);
    return of(first, key.number() + operationIndex, 0);
  }

  /** Returns the id of write {@code number} of a source whose writes start in {@code first}. */
  public static WriteId of(Group first, long number, long bodyDigest) {
    var group = new Group(first.high(), first.low(), number >>> SLOT_BITS);
    return new WriteId(group, (int) number & SLOT_MASK, bodyDigest);
  }

  /**
   * Scopes a named key to {@code recordKey}, whichever records share its partition or request.
   *
   * @param ordinal the number of earlier operations on this record in the request
   * @param bodyDigest covers all of the request's operations on this record
   */
  public static WriteId of(
      IdempotencyKey.Named key, int ordinal, RecordKey recordKey, long bodyDigest) {
    return new WriteId(hashKey(key, 0, recordKey), ordinal, bodyDigest);
  }

  /** Adds the {@link #version2Id} of the operation at {@code operationIndex} in a bulk. */
  public WriteId withVersion2Id(
      IdempotencyKey.Named key, int operationIndex, RecordKey recordKey, long bulkDigest) {
    var storedId = new WriteId(hashKey(key, operationIndex, recordKey), 0, bulkDigest);
    return new WriteId(group, slot, bodyDigest, storedId);
  }

  /** Returns whether the key is the application's. A serial key has no digest. */
  boolean isNamed() {
    return bodyDigest != 0;
  }

  private static Group hashKey(IdempotencyKey.Named key, int operationIndex, RecordKey recordKey) {
    var input = new ByteWriter(128).writeString(key.text()).writeVarInt(operationIndex);
    recordKey.encode(input);
    var hash = new ByteReader(Hashing.sha256().hashBytes(input.array(), 0, input.size()).asBytes());
    return new Group(hash.readLong(), hash.readLong(), 0);
  }

  void encode(ByteWriter writer) {
    group.encode(writer);
    writer.writeShort(version2Id == null ? slot : slot | HAS_VERSION_2_ID).writeVarLong(bodyDigest);
    if (version2Id != null) {
      version2Id.encode(writer);
    }
  }

  static WriteId decode(ByteReader reader) {
    var group = new Group(reader.readLong(), reader.readLong(), reader.readVarLong());
    int flaggedSlot = reader.readShort();
    long bodyDigest = reader.readVarLong();
    WriteId version2Id = (flaggedSlot & HAS_VERSION_2_ID) == 0 ? null : decode(reader);
    return new WriteId(group, flaggedSlot & SLOT_MASK, bodyDigest, version2Id);
  }
}
