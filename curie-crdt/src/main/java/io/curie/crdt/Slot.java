package io.curie.crdt;

import io.curie.protocol.FieldPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The entries that hold one register, object marker, set element or counter, before and after a
 * write.
 *
 * @param key their common key, or for a counter its path and kind
 */
record Slot(byte[] key, int pathLength, List<Entry> before, List<Entry> after) {
  /**
   * Identifies an entry, even if a rejoin has renamed its dot. A restored value keeps its time, so
   * only the actor tells the copies of two incarnations apart.
   */
  record EntryName(int actor, long sequence, long timestampMillis, int ordinal) {
    static EntryName of(Entry entry) {
      Dot dot = entry.getDot();
      return new EntryName(
          dot.actor(), dot.sequence(), entry.stamp().timestampMillis(), entry.ordinal());
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof EntryName name
          && sequence == name.sequence
          && timestampMillis == name.timestampMillis
          && ordinal == name.ordinal
          && Actor.isSameWriter(actor, name.actor);
    }

    @Override
    public int hashCode() {
      return Objects.hash(Actor.getSite(actor), sequence, timestampMillis, ordinal);
    }
  }

  /** Returns the slot of {@code entry}, as a write that adds only that entry leaves it. */
  static Slot of(Entry entry) {
    return new Slot(getKey(entry), entry.pathLength(), List.of(), List.of(entry));
  }

  /** Groups two sorted lists of entries. The result is sorted too. */
  static List<Slot> groupEntries(List<Entry> before, List<Entry> after) {
    List<Slot> slots = new ArrayList<>();
    int beforeIndex = 0;
    int afterIndex = 0;
    while (beforeIndex < before.size() || afterIndex < after.size()) {
      boolean isBeforeNext =
          afterIndex == after.size()
              || (beforeIndex < before.size()
                  && before.get(beforeIndex).compareKey(after.get(afterIndex)) <= 0);
      Entry first = isBeforeNext ? before.get(beforeIndex) : after.get(afterIndex);
      byte[] key = getKey(first);
      int beforeEnd = findEnd(before, beforeIndex, key);
      int afterEnd = findEnd(after, afterIndex, key);
      slots.add(
          new Slot(
              key,
              first.pathLength(),
              before.subList(beforeIndex, beforeEnd),
              after.subList(afterIndex, afterEnd)));
      beforeIndex = beforeEnd;
      afterIndex = afterEnd;
    }
    return slots;
  }

  static byte[] getKey(Entry entry) {
    return entry.copyPrefix(
        entry.getKind() == EntryKey.COUNTER ? entry.pathLength() + 1 : entry.keyLength());
  }

  private static int findEnd(List<Entry> entries, int start, byte[] key) {
    int end = start;
    while (end < entries.size() && entries.get(end).startsWith(key)) {
      end++;
    }
    return end;
  }

  /** Returns the stamp of {@code entry} with its site as the actor, which no rejoin changes. */
  static Stamp getSiteStamp(Entry entry) {
    Dot dot = entry.getDot();
    return new Stamp(
        new Dot(Actor.getSite(dot.actor()), dot.sequence()), entry.stamp().timestampMillis());
  }

  /** Returns the {@code entries} that {@code others} lacks, in linear time. */
  static List<Entry> subtract(List<Entry> entries, List<Entry> others) {
    if (entries.isEmpty() || others.isEmpty()) {
      return new ArrayList<>(entries);
    }
    Set<EntryName> names = others.stream().map(EntryName::of).collect(Collectors.toSet());
    return Entries.filter(entries, entry -> !names.contains(EntryName.of(entry)));
  }

  byte[] getPath() {
    return Arrays.copyOf(key, pathLength);
  }

  byte[] getTopLevelPath() {
    return Arrays.copyOf(key, EntryKey.skipName(key, 0));
  }

  /** Returns the lengths of the paths of the slot's ancestors, and then of its own. */
  List<Integer> listPathLengths() {
    List<Integer> lengths = new ArrayList<>();
    for (int length = 0; length < pathLength; lengths.add(length)) {
      length = EntryKey.skipName(key, length);
    }
    return lengths;
  }

  int getKind() {
    return key[pathLength];
  }

  FieldPath getField() {
    return EntryKey.decodePath(key, 0, pathLength);
  }

  boolean isChanged() {
    return !Entries.isPairwise(before, after, Slot::isUnchanged);
  }

  /** A {@link Cancellation} changes the number of a base without giving it another id. */
  static boolean isUnchanged(Entry former, Entry present) {
    return former.hasSameId(present)
        && (!Counters.hasTerms(former) || former.hasSameValue(present));
  }

  List<Entry> listAdded() {
    return subtract(after, before);
  }

  List<Entry> listRemoved() {
    return subtract(before, after);
  }

  /** Returns whether the write has only incremented a counter, as a form's difference does too. */
  boolean isIncrement() {
    if (getKind() != EntryKey.COUNTER) {
      return false;
    }
    List<Entry> added = Counters.removeBases(listAdded());
    return Entries.subtractKeys(Counters.removeBases(before), after).isEmpty()
        && !added.isEmpty()
        && added.stream().allMatch(entry -> entry.isTotal() && !Counters.isAssignment(entry));
  }
}
