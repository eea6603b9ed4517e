package io.curie.shard.query;

import com.google.common.hash.Hashing;
import io.curie.crdt.Restriction;
import io.curie.protocol.ByteWriter;
import io.curie.records.IndexPrefix;
import io.curie.records.IndexPrefixCodec;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.PageSourceCodec;

/**
 * Remembers how many shards fill an unordered page of each query, so that it takes one round. The
 * cache is direct-mapped and holds only hashes. A wrong entry costs calls or a round, never a hit.
 */
final class FanOutCache {
  private static final int SLOT_BITS = 16;

  /** A slot has a fan-out in these bits, and a part of its hash in the others. */
  private static final int FAN_OUT_MASK = (1 << 12) - 1;

  private final int[] slots = new int[1 << SLOT_BITS];

  /** The slot of one query, and that of all uncached queries that fix the same fields. */
  final class Entry {
    private final long prefixHash;
    private final long queryHash;

    private Entry(long prefixHash, long queryHash) {
      this.prefixHash = prefixHash;
      this.queryHash = queryHash;
    }

    int getFanOut() {
      int fanOut = readSlot(queryHash);
      return fanOut > 0 ? fanOut : Math.max(1, readSlot(prefixHash));
    }

    /** Uncached queries get nearly the highest of their recent fan-outs: most have rare terms. */
    void recordFanOut(int fanOut) {
      if (readSlot(queryHash) == 0) {
        writeSlot(prefixHash, Math.max(fanOut, readSlot(prefixHash) - 1));
      }
      writeSlot(queryHash, fanOut);
    }
  }

  /** A {@code restriction} changes how many shards a page needs, so it has its own entries. */
  Entry getEntry(PageSource.Matches source, int limit, Restriction restriction) {
    var key = new ByteWriter(256).writeInt(limit);
    restriction.encode(key);
    IndexPrefixCodec.encode(IndexPrefix.of(source.index(), source.where()), key);
    long prefixHash = computeHash(key);
    PageSourceCodec.encode(source, key);
    return new Entry(prefixHash, computeHash(key));
  }

  /** Returns 0 if the slot belongs to another hash. */
  private int readSlot(long hash) {
    int slot = slots[getSlotIndex(hash)];
    return ((slot ^ (int) hash) & ~FAN_OUT_MASK) == 0 ? slot & FAN_OUT_MASK : 0;
  }

  private void writeSlot(long hash, int fanOut) {
    slots[getSlotIndex(hash)] = ((int) hash & ~FAN_OUT_MASK) | Math.min(fanOut, FAN_OUT_MASK);
  }

  private static int getSlotIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }

  private static long computeHash(ByteWriter key) {
    return Hashing.farmHashFingerprint64().hashBytes(key.array(), 0, key.size()).asLong();
  }
}
