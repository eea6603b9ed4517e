package io.curie.crdt;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches the sorted entries of one record, and parses only the segments that it visits. A
 * <em>position</em> is a segment's index times {@link Segment#MAX_ENTRY_COUNT}, plus an index in
 * that segment. Thread-safe: a race only repeats work.
 */
final class EntryReader {
  static final EntryReader EMPTY = new EntryReader(SegmentArray.EMPTY, VersionVector.EMPTY);

  /** A power of two that covers a frequently written record with its concurrent values. */
  private static final int PARSED_SEGMENT_COUNT = 8;

  private final VersionVector actors;
  private final SegmentArray segments;

  /** Recently parsed segments, each at its index modulo the array's length. */
  private final @Nullable Segment[] parsedSegments;

  /**
   * The last result of {@link #findSegmentIndex}. One change searches for its key several times.
   */
  private int foundIndex;

  EntryReader(Segment segment) {
    this(SegmentArray.of(segment.getBytes()), segment.getActors(), new Segment[] {segment});
  }

  EntryReader(SegmentArray segments, VersionVector actors) {
    this(segments, actors, new Segment[PARSED_SEGMENT_COUNT]);
  }

  private EntryReader(
      SegmentArray segments, VersionVector actors, @Nullable Segment[] parsedSegments) {
    this.segments = segments;
    this.actors = actors;
    this.parsedSegments = parsedSegments;
  }

  static int getSegmentIndex(int position) {
    return position / Segment.MAX_ENTRY_COUNT;
  }

  static int getEntryIndex(int position) {
    return position % Segment.MAX_ENTRY_COUNT;
  }

  /**
   * Returns a reader of a later version of the record, which reuses what this one has parsed.
   * {@code newActors} must differ from the present ones only in its counters.
   */
  EntryReader replaceSegments(SegmentArray newSegments, VersionVector newActors) {
    return new EntryReader(newSegments, newActors, parsedSegments.clone());
  }

  VersionVector getActors() {
    return actors;
  }

  int getSegmentCount() {
    return segments.size();
  }

  @SuppressWarnings("ReferenceEquality") // The versions of a record share unchanged arrays.
  Segment getSegment(int index) {
    int slot = index & (parsedSegments.length - 1);
    Segment segment = parsedSegments[slot];
    if (segment == null || segment.getBytes() != segments.get(index)) {
      segment = new Segment(segments.get(index), 0, actors);
      parsedSegments[slot] = segment;
    }
    return segment;
  }

  /**
   * Spares {@link #getSegment} parsing {@code segment} again, which it has returned for {@code
   * index}.
   */
  void retainSegment(int index, Segment segment) {
    parsedSegments[index & (parsedSegments.length - 1)] = segment;
  }

  /** Like {@link Segment#getPlainEntries}, without those whose field may span two segments. */
  long getPlainEntries(int segmentIndex) {
    Segment segment = getSegment(segmentIndex);
    return segment.getPlainEntries()
        & (segmentIndex == 0 ? -1 : ~1L)
        & (segmentIndex == segments.size() - 1 ? -1 : ~(1L << (segment.size() - 1)));
  }

  /** Returns the position after the last entry. */
  int getEndPosition() {
    return segments.size() * Segment.MAX_ENTRY_COUNT;
  }

  /** Returns the position of the first entry whose key is at least the given one. */
  int findPosition(byte[] key, int offset, int length) {
    if (segments.size() == 0) {
      return 0;
    }
    int index = findSegmentIndex(key, offset, length);
    return getPosition(index, getSegment(index).findLowerBound(key, offset, length));
  }

  /** Returns whether there is a segment at {@code index} whose first key has the given prefix. */
  boolean segmentStartsWith(int index, byte[] prefix, int offset, int length) {
    return index < segments.size()
        && Segment.compareFirstKey(segments.get(index), prefix, offset, length) == 0;
  }

  /** Returns the index of the last segment whose first key is below the given one, or else 0. */
  int findSegmentIndex(byte[] key, int offset, int length) {
    int low = 0;
    int high = segments.size() - 1;
    int hint = foundIndex;
    for (int step = 0; low < high; step++) {
      int middle = step < 2 ? Math.clamp(hint + step, low + 1, high) : (low + high + 1) >>> 1;
      if (Segment.compareFirstKey(segments.get(middle), key, offset, length) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    // The searches for other fields than a large one mostly end in the first or the last segment.
    if (low > 0 && low < segments.size() - 1) {
      foundIndex = low;
    }
    return low;
  }

  int getNextPosition(int position) {
    return getPosition(getSegmentIndex(position), getEntryIndex(position) + 1);
  }

  /** {@code position} must not be 0. */
  int getPreviousPosition(int position) {
    return getEntryIndex(position) > 0
        ? position - 1
        : position - Segment.MAX_ENTRY_COUNT + getSegment(getSegmentIndex(position) - 1).size() - 1;
  }

  Entry getEntry(int position) {
    return getSegment(getSegmentIndex(position)).get(getEntryIndex(position));
  }

  Stamp getStamp(int position) {
    return getSegment(getSegmentIndex(position)).getStamp(getEntryIndex(position));
  }

  /** Returns whether {@code position} has an entry, and its key has the given prefix. */
  boolean startsWith(int position, byte[] prefix, int offset, int length) {
    return position < getEndPosition()
        && getSegment(getSegmentIndex(position))
            .startsWith(getEntryIndex(position), prefix, offset, length);
  }

  /** The existence key is the lowest of all keys. */
  boolean hasExistenceEntry() {
    return startsWith(0, EntryKey.EXISTENCE_KEY, 0, EntryKey.EXISTENCE_KEY.length);
  }

  /** Returns all entries; the list must not be modified. */
  List<Entry> listAll() {
    return segments.size() == 1 ? getSegment(0) : Segments.decodeSegments(segments, actors);
  }

  /** Like {@link #listAll}, but omits most plain entries and most elements of large sets. */
  List<Entry> listOutline() {
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < segments.size(); index = skipElements(index)) {
      entries.addAll(getSegment(index).selectNonPlain(getPlainEntries(index)));
    }
    return entries;
  }

  /** Returns the totals and floors of all counters. */
  List<Entry> listCounterEntries() {
    List<Entry> entries = List.of();
    for (int index = 0; index < segments.size(); index = skipElements(index)) {
      Segment segment = getSegment(index);
      List<Entry> selected =
          segment.select(segment.getShape().increments() | segment.getShape().others());
      if (segment.getShape().others() != 0) {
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
   * Returns the next segment after {@code index} that may not lie inside the set that ends that
   * one.
   */
  private int skipElements(int index) {
    Entry last = index + 1 < segments.size() ? getSegment(index).getLast() : null;
    if (last == null || last.getKind() != EntryKey.ELEMENT) {
      return index + 1;
    }
    byte[] setEnd = EntryKey.getSuccessor(last.copyPrefix(last.pathLength() + 1));
    return Math.max(index + 1, getSegmentIndex(findPosition(setEnd, 0, setEnd.length)));
  }

  /** Returns whether the last top-level field of a segment has entries in the next one. */
  boolean isLastFieldContinued(int segmentIndex) {
    if (segmentIndex + 1 == segments.size()) {
      return false;
    }
    Segment segment = getSegment(segmentIndex);
    Segment next = getSegment(segmentIndex + 1);
    return EntryKey.shareTopLevelField(
        segment.getBytes(),
        segment.getKeyOffset(segment.size() - 1),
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

  /** {@code entryIndex} may be the size of the segment. */
  int getPosition(int segmentIndex, int entryIndex) {
    return entryIndex < getSegment(segmentIndex).size()
        ? segmentIndex * Segment.MAX_ENTRY_COUNT + entryIndex
        : (segmentIndex + 1) * Segment.MAX_ENTRY_COUNT;
  }
}
