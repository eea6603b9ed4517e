package io.curie.crdt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The entries of a record that exceeds one segment. Immutable: applying a delta rewrites only the
 * segments that it touches and shares the others.
 *
 * @param byteCount the total length of {@code segments}
 */
record SegmentList(byte[][] segments, Summary summary, int byteCount) {
  /** A segment with fewer entries is merged with its successor when it is next rewritten. */
  private static final int MIN_ENTRY_COUNT = Segment.MAX_ENTRY_COUNT / 4;

  static SegmentList of(List<byte[]> segments, Summary summary) {
    return new SegmentList(segments.toArray(new byte[0][]), summary, getByteCount(segments));
  }

  /** Returns the list after {@code delta}, or this list if nothing changes. */
  SegmentList apply(Delta delta, VersionVector actors) {
    var reader = new EntryReader(segments, actors);
    BitSet touched = findTouchedSegments(delta, reader, actors);
    SegmentList result = this;
    List<Entry> added = delta.getEntries();
    // Descending order keeps the indexes of the remaining ranges valid in result.
    for (int end = touched.length(); end > 0; ) {
      int start = touched.previousClearBit(end - 1) + 1;
      int firstAdded = added.size();
      while (firstAdded > 0
          && (start == 0
              || added.get(firstAdded - 1).compareKey(reader.getSegment(start - 1).getLast())
                  > 0)) {
        firstAdded--;
      }
      List<Entry> before = new ArrayList<>();
      for (int index = start; index < end; index++) {
        before.addAll(reader.getSegment(index));
      }
      List<Entry> after = delta.applyTo(before, added.subList(firstAdded, added.size()));
      if (after.size() != before.size() || firstAdded < added.size()) {
        Summary newSummary =
            result.summary.replace(
                summarizeWithNeighbors(before, start, end, reader, actors),
                summarizeWithNeighbors(after, start, end, reader, actors));
        result = result.replace(start, end, Segments.encodeSegments(after, actors), newSummary);
      }
      added = added.subList(0, firstAdded);
      end = touched.previousSetBit(start - 1) + 1;
    }
    return result;
  }

  private BitSet findTouchedSegments(Delta delta, EntryReader reader, VersionVector actors) {
    List<byte[]> prefixes = new ArrayList<>(delta.getClearedPrefixes());
    delta.getEntries().forEach(entry -> prefixes.add(entry.copyPrefix(entry.keyLength())));
    var touched = new BitSet();
    for (byte[] prefix : prefixes) {
      int start = reader.findSegment(prefix);
      int end = start + 1;
      while (end < segments.length
          && Segment.getFirstEntry(segments[end], actors).startsWith(prefix)) {
        end++;
      }
      boolean shouldMerge =
          end < segments.length
              && reader.getSegment(end - 1).size() < MIN_ENTRY_COUNT
              && segments[end - 1].length + segments[end].length <= Segments.MAX_BYTES;
      touched.set(start, shouldMerge ? end + 1 : end);
    }
    return touched;
  }

  private Summary summarizeWithNeighbors(
      List<Entry> entries, int start, int end, EntryReader reader, VersionVector actors) {
    List<Entry> range = new ArrayList<>(entries.size() + 2);
    if (start > 0) {
      range.add(reader.getSegment(start - 1).getLast());
    }
    range.addAll(entries);
    if (end < segments.length) {
      range.add(Segment.getFirstEntry(segments[end], actors));
    }
    return Summary.of(range);
  }

  private SegmentList replace(int start, int end, List<byte[]> replacement, Summary newSummary) {
    int newEnd = start + replacement.size();
    byte[][] result = Arrays.copyOf(segments, segments.length - end + newEnd);
    if (newEnd != end) {
      System.arraycopy(segments, end, result, newEnd, segments.length - end);
    }
    for (int index = start; index < newEnd; index++) {
      result[index] = replacement.get(index - start);
    }
    int removedBytes = getByteCount(Arrays.asList(segments).subList(start, end));
    return new SegmentList(
        result, newSummary, byteCount - removedBytes + getByteCount(replacement));
  }

  private static int getByteCount(List<byte[]> segments) {
    int byteCount = 0;
    for (byte[] segment : segments) {
      byteCount += segment.length;
    }
    return byteCount;
  }
}
