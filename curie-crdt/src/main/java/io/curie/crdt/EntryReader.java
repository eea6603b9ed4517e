package io.curie.crdt;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches the sorted entries of one record, and parses only the fragments that it visits. A
 * <em>position</em> is a fragment's index times {@link Fragment#MAX_ENTRY_COUNT}, plus an index in
 * that fragment. Thread-safe: a race only repeats work.
 */
final class EntryReader {
  static final EntryReader EMPTY = new EntryReader(FragmentArray.EMPTY, VersionVector.EMPTY);

  /** A power of two that covers a frequently written record with its concurrent values. */
  private static final int PARSED_FRAGMENT_COUNT = 8;

  private final VersionVector actors;
  private final FragmentArray fragments;

  /** Recently parsed fragments, each at its index modulo the array's length. */
  private final @Nullable Fragment[] parsedFragments;

  /**
   * The last result of {@link #findFragmentIndex}. One change searches for its key several times.
   */
  private int foundIndex;

  EntryReader(Fragment fragment) {
    this(FragmentArray.of(fragment.getBytes()), fragment.getActors(), new Fragment[] {fragment});
  }

  EntryReader(FragmentArray fragments, VersionVector actors) {
    this(fragments, actors, new Fragment[PARSED_FRAGMENT_COUNT]);
  }

  private EntryReader(
      FragmentArray fragments, VersionVector actors, @Nullable Fragment[] parsedFragments) {
    this.fragments = fragments;
    this.actors = actors;
    this.parsedFragments = parsedFragments;
  }

  static int getFragmentIndex(int position) {
    return position / Fragment.MAX_ENTRY_COUNT;
  }

  static int getEntryIndex(int position) {
    return position % Fragment.MAX_ENTRY_COUNT;
  }

  /**
   * Returns a reader of a later version of the record, which reuses what this one has parsed.
   * {@code newActors} must differ from the present ones only in its counters.
   */
  EntryReader replaceFragments(FragmentArray newFragments, VersionVector newActors) {
    return new EntryReader(newFragments, newActors, parsedFragments.clone());
  }

  VersionVector getActors() {
    return actors;
  }

  int getFragmentCount() {
    return fragments.size();
  }

  @SuppressWarnings("ReferenceEquality") // The versions of a record share unchanged arrays.
  Fragment getFragment(int index) {
    int slot = index & (parsedFragments.length - 1);
    Fragment fragment = parsedFragments[slot];
    if (fragment == null || fragment.getBytes() != fragments.get(index)) {
      fragment = new Fragment(fragments.get(index), 0, actors);
      parsedFragments[slot] = fragment;
    }
    return fragment;
  }

  /**
   * Spares {@link #getFragment} parsing {@code fragment} again, which it has returned for {@code
   * index}.
   */
  void retainFragment(int index, Fragment fragment) {
    parsedFragments[index & (parsedFragments.length - 1)] = fragment;
  }

  /** Like {@link Fragment#getPlainEntries}, without those whose field may span two fragments. */
  long getPlainEntries(int fragmentIndex) {
    Fragment fragment = getFragment(fragmentIndex);
    return fragment.getPlainEntries()
        & (fragmentIndex == 0 ? -1 : ~1L)
        & (fragmentIndex == fragments.size() - 1 ? -1 : ~(1L << (fragment.size() - 1)));
  }

  /** Returns the position after the last entry. */
  int getEndPosition() {
    return fragments.size() * Fragment.MAX_ENTRY_COUNT;
  }

  /** Returns the position of the first entry whose key is at least the given one. */
  int findPosition(byte[] key, int offset, int length) {
    if (fragments.size() == 0) {
      return 0;
    }
    int index = findFragmentIndex(key, offset, length);
    return getPosition(index, getFragment(index).findLowerBound(key, offset, length));
  }

  /** Returns whether there is a fragment at {@code index} whose first key has the given prefix. */
  boolean fragmentStartsWith(int index, byte[] prefix, int offset, int length) {
    return index < fragments.size()
        && Fragment.compareFirstKey(fragments.get(index), prefix, offset, length) == 0;
  }

  /** Returns the index of the last fragment whose first key is below the given one, or else 0. */
  int findFragmentIndex(byte[] key, int offset, int length) {
    int low = 0;
    int high = fragments.size() - 1;
    int hint = foundIndex;
    for (int step = 0; low < high; step++) {
      int middle = step < 2 ? Math.clamp(hint + step, low + 1, high) : (low + high + 1) >>> 1;
      if (Fragment.compareFirstKey(fragments.get(middle), key, offset, length) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    // The searches for other fields than a large one mostly end in the first or the last fragment.
    if (low > 0 && low < fragments.size() - 1) {
      foundIndex = low;
    }
    return low;
  }

  int getNextPosition(int position) {
    return getPosition(getFragmentIndex(position), getEntryIndex(position) + 1);
  }

  /** {@code position} must not be 0. */
  int getPreviousPosition(int position) {
    return getEntryIndex(position) > 0
        ? position - 1
        : position
            - Fragment.MAX_ENTRY_COUNT
            + getFragment(getFragmentIndex(position) - 1).size()
            - 1;
  }

  Entry getEntry(int position) {
    return getFragment(getFragmentIndex(position)).get(getEntryIndex(position));
  }

  Stamp getStamp(int position) {
    return getFragment(getFragmentIndex(position)).getStamp(getEntryIndex(position));
  }

  /** Returns whether {@code position} has an entry, and its key has the given prefix. */
  boolean startsWith(int position, byte[] prefix, int offset, int length) {
    return position < getEndPosition()
        && getFragment(getFragmentIndex(position))
            .startsWith(getEntryIndex(position), prefix, offset, length);
  }

  /** The existence key is the lowest of all keys. */
  boolean hasExistenceEntry() {
    return startsWith(0, EntryKey.EXISTENCE_KEY, 0, EntryKey.EXISTENCE_KEY.length);
  }

  /** Returns all entries; the list must not be modified. */
  List<Entry> listAll() {
    return fragments.size() == 1 ? getFragment(0) : Fragments.decodeFragments(fragments, actors);
  }

  /** Like {@link #listAll}, but omits most plain entries and most elements of large sets. */
  List<Entry> listOutline() {
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < fragments.size(); index = skipElements(index)) {
      entries.addAll(getFragment(index).selectNonPlain(getPlainEntries(index)));
    }
    return entries;
  }

  /** Returns the entries that start with {@code prefix}, including the orphan floors. */
  List<Entry> listWithOrphans(byte[] prefix) {
    List<Entry> entries = new ArrayList<>();
    for (int position = findPosition(prefix, 0, prefix.length);
        startsWith(position, prefix, 0, prefix.length);
        position = getNextPosition(position)) {
      entries.add(getEntry(position));
    }
    return entries;
  }

  /** Returns the totals and floors of all counters. */
  List<Entry> listCounterEntries() {
    List<Entry> entries = List.of();
    for (int index = 0; index < fragments.size(); index = skipElements(index)) {
      Fragment fragment = getFragment(index);
      List<Entry> selected =
          fragment.select(fragment.getShape().increments() | fragment.getShape().others());
      if (fragment.getShape().others() != 0) {
        selected.removeIf(entry -> entry.getKind() != EntryKey.COUNTER);
      }
      if (entries.isEmpty()) {
        entries = selected;
      } else {
        entries.addAll(selected);
      }
    }
    return entries;
  }

  /**
   * Returns the next fragment after {@code index} that may not lie inside the set that ends that
   * one.
   */
  private int skipElements(int index) {
    Entry last = index + 1 < fragments.size() ? getFragment(index).getLast() : null;
    if (last == null || last.getKind() != EntryKey.ELEMENT) {
      return index + 1;
    }
    byte[] setEnd = EntryKey.getSuccessor(last.copyPrefix(last.pathLength() + 1));
    return Math.max(index + 1, getFragmentIndex(findPosition(setEnd, 0, setEnd.length)));
  }

  /** Returns whether the last top-level field of a fragment has entries in the next one. */
  boolean isLastFieldContinued(int fragmentIndex) {
    if (fragmentIndex + 1 == fragments.size()) {
      return false;
    }
    Fragment fragment = getFragment(fragmentIndex);
    Fragment next = getFragment(fragmentIndex + 1);
    return EntryKey.shareTopLevelField(
        fragment.getBytes(),
        fragment.getKeyOffset(fragment.size() - 1),
        next.getBytes(),
        next.getKeyOffset(0));
  }

  /** Returns the entries whose key starts with {@code prefix}, without orphan floors. */
  List<Entry> list(byte[] prefix) {
    List<Entry> entries = new ArrayList<>();
    Entry previous = null;
    for (int position = findPosition(prefix, 0, prefix.length);
        startsWith(position, prefix, 0, prefix.length);
        position = getNextPosition(position)) {
      Entry entry = getEntry(position);
      Entries.addUnlessOrphan(entries, entry, previous);
      previous = entry;
    }
    return entries;
  }

  /** Returns the first entry of {@link #list}, or null if there is none. */
  @Nullable Entry findFirst(byte[] prefix) {
    Entry first = scan(prefix, _ -> false);
    return first != null && first.startsWith(prefix) ? first : null;
  }

  /**
   * Visits the entries from {@code fromKey} on, except orphan floors, until {@code visitor} returns
   * false.
   *
   * @return the entry that ended the scan, or null if it reached the record's end
   */
  @Nullable Entry scan(byte[] fromKey, Predicate<Entry> visitor) {
    Entry previous = null;
    for (int position = findPosition(fromKey, 0, fromKey.length);
        position < getEndPosition();
        position = getNextPosition(position)) {
      Entry entry = getEntry(position);
      if (!entry.isOrphanAfter(previous) && !visitor.test(entry)) {
        return entry;
      }
      previous = entry;
    }
    return null;
  }

  /** {@code entryIndex} may be the size of the fragment. */
  int getPosition(int fragmentIndex, int entryIndex) {
    return entryIndex < getFragment(fragmentIndex).size()
        ? fragmentIndex * Fragment.MAX_ENTRY_COUNT + entryIndex
        : (fragmentIndex + 1) * Fragment.MAX_ENTRY_COUNT;
  }
}
