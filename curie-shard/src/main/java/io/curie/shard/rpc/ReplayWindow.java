package io.curie.shard.rpc;

import java.util.BitSet;

/** Detects repetitions among ids that arrive in roughly ascending order. */
final class ReplayWindow {
  static final int SIZE = 1 << 14;

  private final BitSet seenSlots = new BitSet(SIZE);
  private long highestId;

  /** Creates a window for the ids above {@code baseId}. */
  ReplayWindow(long baseId) {
    highestId = baseId;
  }

  /** Records {@code id}, and returns false if it is a repetition or too old to tell. */
  boolean add(long id) {
    if (id > highestId) {
      int firstSlot = getSlot(highestId + 1);
      int endSlot = firstSlot + (int) Math.min(id - highestId, SIZE);
      seenSlots.clear(firstSlot, Math.min(endSlot, SIZE));
      seenSlots.clear(0, Math.max(0, endSlot - SIZE));
      highestId = id;
    } else if (highestId - id >= SIZE || seenSlots.get(getSlot(id))) {
      return false;
    }
    seenSlots.set(getSlot(id));
    return true;
  }

  private static int getSlot(long id) {
    return (int) (id & (SIZE - 1));
  }
}
