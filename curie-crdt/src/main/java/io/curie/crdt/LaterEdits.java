package io.curie.crdt;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The changes of other writers that follow a job's write in a record's history. */
final class LaterEdits {
  private final Set<ByteBuffer> clearedPrefixes = new HashSet<>();

  /** The keys of the changed slots, except for counters that were only incremented. */
  private final Set<ByteBuffer> keys = new HashSet<>();

  /** For each changed path and each of its ancestors, a bit set of the kinds that it was given. */
  private final Map<ByteBuffer, Integer> kindsByPath = new HashMap<>();

  private boolean isEmpty = true;

  private boolean hasCreation;

  /** Follows the job's delete. If the record was created again, nothing older belongs in it. */
  void passDelete() {
    if (hasCreation) {
      clearedPrefixes.add(ByteBuffer.wrap(EntryKey.ROOT_PATH));
    }
  }

  void addEffect(WriteEffect effect, boolean isCreation) {
    isEmpty = false;
    hasCreation |= isCreation;
    effect.clearedPrefixes().forEach(prefix -> clearedPrefixes.add(ByteBuffer.wrap(prefix)));
    for (Slot slot : effect.listSlots()) {
      if (!slot.isIncrement()) {
        keys.add(ByteBuffer.wrap(slot.key()));
      }
      // A whole object replaces its field, also if there was nothing to clear.
      if (slot.getKind() == EntryKey.MARKER) {
        clearedPrefixes.add(ByteBuffer.wrap(slot.key(), 0, slot.pathLength()));
      }
      for (int length : listPathLengths(slot)) {
        kindsByPath.merge(
            ByteBuffer.wrap(slot.key(), 0, length),
            getKindBit(slot, length),
            (first, second) -> first | second);
      }
    }
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Returns whether an edit has changed {@code slot}, replaced its field or changed its type. */
  boolean affectsSlot(Slot slot) {
    byte[] key = slot.key();
    if (keys.contains(ByteBuffer.wrap(key))
        || clearedPrefixes.contains(ByteBuffer.wrap(EntryKey.ROOT_PATH))
        || clearedPrefixes.contains(ByteBuffer.wrap(key, 0, slot.pathLength() + 1))) {
      return true;
    }
    for (int length : listPathLengths(slot)) {
      ByteBuffer path = ByteBuffer.wrap(key, 0, length);
      if (clearedPrefixes.contains(path)
          || (kindsByPath.getOrDefault(path, 0) & ~getKindBit(slot, length)) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the lengths of the slot's path and of its ancestors. */
  private static List<Integer> listPathLengths(Slot slot) {
    List<Integer> lengths = new ArrayList<>();
    for (int length = 0; length < slot.pathLength(); lengths.add(length)) {
      length = EntryKey.skipName(slot.key(), length);
    }
    return lengths;
  }

  /** A marker and a member both make a field a map. */
  private static int getKindBit(Slot slot, int pathLength) {
    return 1 << Math.max(EntryKey.CHILD, slot.key()[pathLength]);
  }
}
