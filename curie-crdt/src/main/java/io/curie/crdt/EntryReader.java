package io.curie.crdt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches the sorted entries of one record, and decodes only the segments that it visits. It lasts
 * for one operation and is not thread-safe.
 */
final class EntryReader {
  private static final byte[][] NO_SEGMENTS = {};

  private final VersionVector actors;
  private final byte[][] segments;

  /** The entries of a record without {@code segments}. */
  private final List<Entry> inlineEntries;

  private final Map<Integer, List<Entry>> decodedSegments;

  /** The first entry of each segment that a search has visited. */
  private @Nullable Entry @Nullable [] firstEntries;

  EntryReader(List<Entry> entries) {
    actors = VersionVector.EMPTY;
    segments = NO_SEGMENTS;
    inlineEntries = entries;
    decodedSegments = Map.of();
  }

  EntryReader(byte[][] segments, VersionVector actors) {
    this.actors = actors;
    this.segments = segments;
    inlineEntries = List.of();
    decodedSegments = new HashMap<>();
  }

  /** Returns the entries of one segment; the list must not be modified. */
  List<Entry> getSegment(int index) {
    return segments.length == 0
        ? inlineEntries
        : decodedSegments.computeIfAbsent(index, i -> new Segment(segments[i], 0, actors));
  }

  /** Returns the first entry of a segment without decoding the others. */
  Entry getFirstEntry(int index) {
    if (firstEntries == null) {
      firstEntries = new Entry[segments.length];
    }
    Entry first = firstEntries[index];
    if (first == null) {
      first = Segment.getFirstEntry(segments[index], actors);
      firstEntries[index] = first;
    }
    return first;
  }

  /** Returns the first segment that has a key of at least {@code key}, or else the last one. */
  int findSegment(byte[] key) {
    int low = 0;
    int high = segments.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (getFirstEntry(middle).compareKey(key) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    boolean isBetweenSegments =
        low + 1 < segments.length && findLowerBound(getSegment(low), key) == getSegment(low).size();
    return isBetweenSegments ? low + 1 : low;
  }

  /** Returns all entries; the list must not be modified. */
  List<Entry> listAll() {
    return segments.length == 0
        ? inlineEntries
        : Segments.decodeSegments(Arrays.asList(segments), actors);
  }

  /** Like {@link #listAll}, but omits most elements of large sets. */
  List<Entry> listOutline() {
    if (segments.length == 0) {
      return inlineEntries;
    }
    List<Entry> entries = new ArrayList<>();
    int index = 0;
    while (index < segments.length) {
      entries.addAll(getSegment(index++));
      Entry last = entries.getLast();
      if (last.getKind() == EntryKey.ELEMENT) {
        byte[] setEnd = EntryKey.getSuccessor(last.copyPrefix(last.pathLength() + 1));
        index = Math.max(index, findSegment(setEnd));
      }
    }
    return entries;
  }

  /** Returns the entries whose key starts with {@code prefix}, without orphan floors. */
  List<Entry> list(byte[] prefix) {
    List<Entry> entries = new ArrayList<>();
    scan(prefix, entry -> entry.startsWith(prefix) && entries.add(entry));
    return entries;
  }

  /**
   * Returns the entry of {@code path} if it is known to be {@linkplain Segment#getPlainEntries
   * plain}.
   */
  @Nullable Entry findPlain(byte[] path) {
    if (!(inlineEntries instanceof Segment segment)) {
      return null;
    }
    long plain = segment.findMatches(path, 0, path.length) & segment.getPlainEntries();
    return plain == 0 ? null : segment.get(Long.numberOfTrailingZeros(plain));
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
    int segmentIndex = findSegment(fromKey);
    int startIndex = findLowerBound(getSegment(segmentIndex), fromKey);
    Entry previous = null;
    do {
      List<Entry> entries = getSegment(segmentIndex);
      for (int index = startIndex; index < entries.size(); index++) {
        Entry entry = entries.get(index);
        if (!entry.isOrphanAfter(previous) && !visitor.test(entry)) {
          return entry;
        }
        previous = entry;
      }
      startIndex = 0;
    } while (++segmentIndex < segments.length);
    return null;
  }

  private static int findLowerBound(List<Entry> entries, byte[] key) {
    if (entries instanceof Segment segment) {
      return segment.findLowerBound(key, 0, key.length);
    }
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).compareKey(key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
