package io.curie.crdt;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Operations on sorted lists of entries. None that returns a list modifies an argument. */
final class Entries {
  private Entries() {}

  static boolean anyMatch(List<Entry> entries, Predicate<Entry> condition) {
    // Every write calls this, and a stream costs several times as much as the loop.
    for (int index = 0; index < entries.size(); index++) {
      if (condition.test(entries.get(index))) {
        return true;
      }
    }
    return false;
  }

  static List<Entry> filter(List<Entry> entries, Predicate<Entry> isKept) {
    List<Entry> kept = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      if (isKept.test(entry)) {
        kept.add(entry);
      }
    }
    return kept;
  }

  /** Returns the entries whose keys start with {@code prefix}. */
  static List<Entry> selectPrefix(List<Entry> entries, byte[] prefix) {
    if (entries.isEmpty()) {
      return List.of();
    }
    int start =
        ~Collections.binarySearch(
            Lists.transform(entries, entry -> entry.compareKey(prefix) < 0 ? -1 : 1), 0);
    return entries.subList(start, entries.size()).stream()
        .takeWhile(entry -> entry.startsWith(prefix))
        .toList();
  }

  /** Returns the {@code entries} whose keys {@code others} lacks. */
  static List<Entry> subtractKeys(List<Entry> entries, List<Entry> others) {
    List<Entry> difference = new ArrayList<>();
    int index = 0;
    for (Entry entry : entries) {
      while (index < others.size() && others.get(index).compareKey(entry) < 0) {
        index++;
      }
      if (index == others.size() || others.get(index).compareKey(entry) > 0) {
        difference.add(entry);
      }
    }
    return difference;
  }

  /** Returns a test of whether an entry has the key and the value of one of {@code entries}. */
  static Predicate<Entry> matchContent(List<Entry> entries) {
    Set<ByteBuffer> contents = new HashSet<>(Lists.transform(entries, Entries::wrapContent));
    return entry -> contents.contains(wrapContent(entry));
  }

  private static ByteBuffer wrapContent(Entry entry) {
    return ByteBuffer.wrap(entry.bytes(), entry.offset(), entry.getLength());
  }

  /** Returns the last entry of each key. */
  static List<Entry> listDistinctKeys(List<Entry> entries) {
    List<Entry> distinct = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      if (!distinct.isEmpty() && distinct.getLast().compareKey(entry) == 0) {
        distinct.removeLast();
      }
      distinct.add(entry);
    }
    return distinct;
  }

  /** Returns whether the lists have equal sizes and {@code relation} holds at each index. */
  static boolean isPairwise(
      List<Entry> left, List<Entry> right, BiPredicate<Entry, Entry> relation) {
    boolean holds = left.size() == right.size();
    for (int index = 0; holds && index < left.size(); index++) {
      holds = relation.test(left.get(index), right.get(index));
    }
    return holds;
  }

  /**
   * Returns a superset of {@link EntryKey#getFieldMask} over the entries that only one list has.
   */
  static long getFieldMask(List<Entry> left, List<Entry> right) {
    if (left.isEmpty()) {
      return -1;
    }
    long mask = 0;
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.size() || rightIndex < right.size()) {
      boolean hasBoth = leftIndex < left.size() && rightIndex < right.size();
      if (hasBoth && left.get(leftIndex).hasSameId(right.get(rightIndex))) {
        leftIndex++;
        rightIndex++;
        continue;
      }
      boolean isLeftNext =
          hasBoth
              ? left.get(leftIndex).compareTo(right.get(rightIndex)) < 0
              : leftIndex < left.size();
      Entry entry = isLeftNext ? left.get(leftIndex++) : right.get(rightIndex++);
      mask |= EntryKey.getFieldMask(entry.bytes(), entry.offset(), entry.keyLength());
    }
    return mask;
  }

  /** Removes all orphan floors, and applies the conditional floors and cancellations among them. */
  static List<Entry> removeOrphanFloors(List<Entry> entries) {
    List<Entry> kept = new ArrayList<>(entries.size());
    Entry previous = null;
    for (Entry entry : entries) {
      addUnlessOrphan(kept, entry, previous);
      previous = entry;
    }
    return kept;
  }

  /** Performs one step of {@link #removeOrphanFloors}, whose result so far is {@code kept}. */
  static void addUnlessOrphan(List<Entry> kept, Entry entry, @Nullable Entry previous) {
    if (!entry.isOrphanAfter(previous)) {
      kept.add(entry);
    } else if (Counters.isConditionalFloor(entry)) {
      ConditionalFloors.applyToAssignments(entry, kept);
    } else if (Counters.isCancellation(entry)) {
      Cancellation.applyEntry(entry, kept);
    }
  }

  /** Removes the orphan floors for which {@code isRemoved} holds. */
  static List<Entry> pruneOrphanFloors(List<Entry> entries, Predicate<Entry> isRemoved) {
    List<Entry> kept = new ArrayList<>(entries.size());
    Entry previous = null;
    for (Entry entry : entries) {
      if (!entry.isOrphanAfter(previous) || !isRemoved.test(entry)) {
        kept.add(entry);
      }
      previous = entry;
    }
    return kept;
  }

  /**
   * Returns the union of two disjoint lists. A counter run keeps only its latest total and its
   * highest floor, and the latest erasure supersedes all other entries.
   */
  static List<Entry> merge(List<Entry> existing, List<Entry> added) {
    List<Entry> merged = new ArrayList<>(existing.size() + added.size());
    int index = 0;
    for (Entry entry : added) {
      while (index < existing.size() && existing.get(index).compareTo(entry) < 0) {
        append(merged, existing.get(index++));
      }
      append(merged, entry);
    }
    while (index < existing.size()) {
      append(merged, existing.get(index++));
    }
    Entry erasure = findErasure(merged);
    return erasure == null ? merged : List.of(erasure);
  }

  /** Returns a hash of the keys, values and stamps. */
  static long computeDigest(List<Entry> entries) {
    long digest = 0;
    for (Entry entry : entries) {
      long contentHash = ContentDigest.hashBytes(entry.bytes(), entry.offset(), entry.getLength());
      Dot dot = entry.getDot();
      digest =
          mixStamp(
              digest + contentHash, dot.actor(), dot.sequence(), entry.stamp().timestampMillis());
    }
    return digest;
  }

  /** Like {@link #computeDigest(List)} of all entries of {@code reader}, but it decodes none. */
  static long computeDigest(EntryReader reader) {
    long digest = 0;
    for (int fragmentIndex = 0; fragmentIndex < reader.getFragmentCount(); fragmentIndex++) {
      Fragment fragment = reader.getFragment(fragmentIndex);
      long[] hashes = fragment.getContentHashes();
      for (int index = 0; index < hashes.length; index++) {
        int stamp = fragment.getStampIndex(index);
        digest =
            mixStamp(
                digest + hashes[index],
                fragment.getActor(stamp),
                fragment.getSequence(stamp),
                fragment.getTimestamp(stamp));
      }
    }
    return digest;
  }

  private static long mixStamp(long hash, int actor, long sequence, long timestampMillis) {
    long dotHash = Summary.mixBits(Summary.mixBits(Summary.mixBits(hash) + actor) + sequence);
    return Summary.mixBits(dotHash + timestampMillis);
  }

  static boolean containsResolution(List<Entry> entries) {
    for (Entry entry :
        entries instanceof Fragment fragment && !fragment.isEmpty()
            ? fragment.selectNonPlain(fragment.getPlainEntries())
            : entries) {
      if (entry.isResolution()) {
        return true;
      }
    }
    return false;
  }

  static boolean isErased(List<Entry> entries) {
    return findErasure(entries) != null;
  }

  /** Returns the latest erasure. Only tombstones have a higher key. */
  private static @Nullable Entry findErasure(List<Entry> entries) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      if (!entry.isTombstone()) {
        return entry.getKind() == EntryKey.ERASURE ? entry : null;
      }
    }
    return null;
  }

  /** Of two counter entries with one key, returns whether the one with the higher dot stays. */
  static boolean supersedes(Entry higher, Entry lower) {
    return Counters.getLastSequence(higher) >= Counters.getLastSequence(lower);
  }

  private static void append(List<Entry> merged, Entry entry) {
    if (entry.getKind() != EntryKey.COUNTER
        || merged.isEmpty()
        || merged.getLast().compareKey(entry) != 0) {
      merged.add(entry);
    } else if (supersedes(entry, merged.getLast())) {
      merged.set(merged.size() - 1, entry);
    }
  }
}
