package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.IdempotencyKey;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a write within its partition: commands with equal groups and slots apply once. The
 * consecutive writes of one source share a group, which is one row of the {@link IdempotencyTable}.
 *
 * @param bodyDigest tells a retry from another write that reuses a named key; equal within a group
 * @param version2Id the id under which format versions 1 and 2 stored the outcome, if it differs.
 *     Only log entries of format version 3 have one.
 */
public record WriteId(Group group, int slot, long bodyDigest, @Nullable WriteId version2Id) {
  private static final int SLOT_BITS = 14;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
  private static final int HAS_VERSION_2_ID = 1 << SLOT_BITS;

  /** Marks the blocks of hashed keys. No serial number reaches it, whatever its source. */
  private static final long HASHED_BLOCK = 1L << (Long.SIZE - SLOT_BITS);

  /** Marks the block of a named key whose other bits are the hash of a restriction. */
  private static final long SCOPED_BLOCK = 1L << 62;

  public WriteId(Group group, int slot, long bodyDigest) {
    this(group, slot, bodyDigest, null);
  }

  /** The source of serial keys and the high bits of their numbers, or the hash of a named key. */
  public record Group(long high, long low, long block) {
    /** Returns the first group of a key that is not random, given the hash of that key. */
    public static Group ofHash(long high, long low) {
      return new Group(high, low, HASHED_BLOCK);
    }

    void encode(ByteWriter writer) {
      writer.writeLong(high).writeLong(low).writeVarLong(block);
    }

    static Group decode(ByteReader reader) {
      return new Group(reader.readLong(), reader.readLong(), reader.readVarLong());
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
    var group = new Group(first.high(), first.low(), first.block() + (number >>> SLOT_BITS));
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
    return new WriteId(hashKey(key, recordKey), ordinal, bodyDigest);
  }

  /** Returns whether the key is the application's. A serial key has no digest. */
  public boolean isNamed() {
    return bodyDigest != 0;
  }

  /**
   * Returns the id of a restricted token's write, whose outcomes only callers with an equal
   * restriction share. A serial key needs no scope, because its source is secret.
   */
  public WriteId withCallerScope(long callerHash) {
    return isNamed() ? withBlock(SCOPED_BLOCK | (callerHash >>> 2)) : this;
  }

  /** Returns the id that unrestricted callers have for this write, or null if this is that id. */
  @Nullable WriteId findUnscopedId() {
    return (group.block() & SCOPED_BLOCK) == 0 ? null : withBlock(HASHED_BLOCK);
  }

  /** Returns the id under which format version 4 stored the outcome, or null if this is that id. */
  @Nullable WriteId findVersion4Id() {
    long block = Objects.requireNonNullElse(findUnscopedId(), this).group().block();
    return block < HASHED_BLOCK ? null : withBlock(block - HASHED_BLOCK);
  }

  /** Returns whether both ids are for one key, whichever callers or releases sent them. */
  boolean hasSameKey(WriteId other) {
    WriteId first = Objects.requireNonNullElse(findVersion4Id(), this);
    WriteId second = Objects.requireNonNullElse(other.findVersion4Id(), other);
    return first.group.equals(second.group)
        && slot == other.slot
        && (isNamed() == other.isNamed() || group.equals(other.group));
  }

  private WriteId withBlock(long block) {
    return new WriteId(new Group(group.high(), group.low(), block), slot, bodyDigest);
  }

  private static Group hashKey(IdempotencyKey.Named key, RecordKey recordKey) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM provides SHA-256", e);
    }
    var input = new ByteWriter(128).writeString(key.text());
    // The 0 keeps the hashes equal to the stored ones.
    recordKey.encode(input.writeVarInt(0));
    digest.update(input.array(), 0, input.size());
    var hash = ByteBuffer.wrap(digest.digest());
    return Group.ofHash(hash.getLong(), hash.getLong());
  }

  public void encode(ByteWriter writer) {
    group.encode(writer);
    int flags = version2Id == null ? 0 : HAS_VERSION_2_ID;
    writer.writeShort(slot | flags).writeVarLong(bodyDigest);
    if (version2Id != null) {
      version2Id.encode(writer);
    }
  }

  public static WriteId decode(ByteReader reader) {
    Group group = Group.decode(reader);
    int flaggedSlot = reader.readShort();
    long bodyDigest = reader.readVarLong();
    WriteId version2Id = (flaggedSlot & HAS_VERSION_2_ID) == 0 ? null : decode(reader);
    return new WriteId(group, flaggedSlot & SLOT_MASK, bodyDigest, version2Id);
  }
}
