package io.curie.crdt;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The changes of other writers to one record, each with the latest dots that made it. A change is a
 * later edit for each write that had not observed it, whatever their order in the history.
 */
final class LaterEdits {
  /** A marker and a member both make a field a map. */
  private static final List<Integer> TYPES =
      List.of(EntryKey.CHILD, EntryKey.ELEMENT, EntryKey.COUNTER, EntryKey.REGISTER);

  private record TypedPath(ByteBuffer path, int type) {}

  /** By the key of a slot, or by a prefix of keys that was replaced as a whole. */
  private final Map<ByteBuffer, VersionVector> dotsByPrefix = new HashMap<>();

  /** For each changed path and each of its ancestors, the writes that gave it each type. */
  private final Map<TypedPath, VersionVector> dotsByType = new HashMap<>();

  /** Adds the replacement or removal of all entries that start with {@code prefix}. */
  void addReplacement(byte[] prefix, Dot dot) {
    dotsByPrefix.merge(
        ByteBuffer.wrap(prefix), VersionVector.EMPTY.including(dot), VersionVector::max);
  }

  /**
   * Adds a change of {@code slot}. One that {@code isMerged}, like an increment, replaces nothing.
   * Unless it {@code changesType}, it counts only for the types of the slot's ancestors.
   */
  void addChange(Slot slot, Dot dot, boolean isMerged, boolean changesType) {
    if (!isMerged) {
      addReplacement(slot.key(), dot);
    }
    // A whole object replaces its field, also if there was nothing to clear.
    if (slot.getKind() == EntryKey.MARKER && slot.pathLength() > 0) {
      addReplacement(slot.getPath(), dot);
    }
    for (int length : slot.listPathLengths()) {
      if (length == slot.pathLength() && !changesType) {
        continue;
      }
      dotsByType.merge(
          new TypedPath(ByteBuffer.wrap(slot.key(), 0, length), getType(slot, length)),
          VersionVector.EMPTY.including(dot),
          VersionVector::max);
    }
  }

  /**
   * Returns whether an edit that {@code write} had not observed has changed {@code slot}, replaced
   * its field or record, or changed its type. The slot's field has had the {@code formerTypes}
   * already.
   */
  boolean affectsSlot(Slot slot, JobHistory.Step write, Set<Integer> formerTypes) {
    byte[] key = slot.key();
    if (isReplaced(key, key.length, write)
        || isReplaced(key, 0, write)
        || isReplaced(key, slot.pathLength() + 1, write)) {
      return true;
    }
    for (int length : slot.listPathLengths()) {
      if (isReplaced(key, length, write)) {
        return true;
      }
      for (int type : TYPES) {
        var other = new TypedPath(ByteBuffer.wrap(key, 0, length), type);
        if (type != getType(slot, length)
            && (length < slot.pathLength() || !formerTypes.contains(type))
            && !write.hasObserved(dotsByType.getOrDefault(other, VersionVector.EMPTY))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isReplaced(byte[] key, int length, JobHistory.Step write) {
    return !write.hasObserved(
        dotsByPrefix.getOrDefault(ByteBuffer.wrap(key, 0, length), VersionVector.EMPTY));
  }

  static int getType(Slot slot, int pathLength) {
    return Math.max(EntryKey.CHILD, slot.key()[pathLength]);
  }
}
