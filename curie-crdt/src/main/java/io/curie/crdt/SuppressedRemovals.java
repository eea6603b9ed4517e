package io.curie.crdt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Selects the {@link SuppressedEntries} that one mutation removes for good. */
final class SuppressedRemovals {
  private final SuppressedEntries suppressed;
  private final EntryReader visible;
  private final List<byte[]> prefixes = new ArrayList<>();

  SuppressedRemovals(SuppressedEntries suppressed, EntryReader visible) {
    this.suppressed = suppressed;
    this.visible = visible;
  }

  void addPrefix(byte[] prefix) {
    prefixes.add(prefix);
  }

  long getDataSize() {
    return suppressed.entries().stream().mapToLong(Entry::getDataSize).sum();
  }

  /**
   * Returns the observed entries under the prefixes, and for each resolution among them, what it
   * suppresses and the floors that were derived from it. Those floors must now be stored.
   */
  NavigableSet<Entry> listEntries(Predicate<Entry> isObserved) {
    List<byte[]> sortedPrefixes = EntryKey.sortPrefixes(prefixes);
    NavigableSet<Entry> removed = new TreeSet<>();
    for (Entry entry : suppressed.entries()) {
      if (!entry.isFloor() && isObserved.test(entry) && startsWithAny(entry, sortedPrefixes)) {
        removed.add(entry);
        if (entry.isResolution()) {
          addDiscardedEntries(entry, removed);
        }
      }
    }
    return removed;
  }

  /** Returns the suppressed totals under the prefixes. A read may have seen a part of each. */
  List<Entry> listTotals() {
    List<byte[]> sortedPrefixes = EntryKey.sortPrefixes(prefixes);
    return Entries.filter(
        suppressed.entries(), entry -> entry.isTotal() && startsWithAny(entry, sortedPrefixes));
  }

  private void addDiscardedEntries(Entry resolution, NavigableSet<Entry> removed) {
    byte[] path = resolution.copyPrefix(resolution.pathLength());
    Resolution.of(resolution).selectDiscarded(suppressed.list(path)).stream()
        .filter(entry -> !isElementAddedAgain(entry))
        .forEach(removed::add);
    removed.addAll(Entries.filter(visible.list(path), resolution::hasSameId));
  }

  /** Clearing the key of such an element would remove the visible add too. */
  private boolean isElementAddedAgain(Entry entry) {
    return entry.getKind() == EntryKey.ELEMENT
        && visible.findFirst(entry.copyPrefix(entry.keyLength())) != null;
  }

  private static boolean startsWithAny(Entry entry, List<byte[]> sortedPrefixes) {
    int index =
        Collections.binarySearch(
            sortedPrefixes, entry.copyPrefix(entry.keyLength()), Arrays::compareUnsigned);
    return index >= 0 || (index < -1 && entry.startsWith(sortedPrefixes.get(-index - 2)));
  }
}
