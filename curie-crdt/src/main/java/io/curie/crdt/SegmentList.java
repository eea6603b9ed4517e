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
 * @param oldestSequences for each actor with an entry, a lower bound of its entries' sequences. It
 *     was exact at some time since the record was last empty.
 */
record SegmentList(
    byte[][] segments, Summary summary, int byteCount, VersionVector oldestSequences) {
  /** A segment with fewer entries is merged with its successor when it is next rewritten. */
  private static final int MIN_ENTRY_COUNT = Segment.MAX_ENTRY_COUNT / 4;

  /** The segments that take the position of those in [start, end). */
  private record Replacement(int start, int end, List<byte[]> segments) {}

  /** Returns the list of {@code segments}, which encode {@code entries}. */
  static SegmentList of(List<byte[]> segments, List<Entry> entries) {
    VersionVector oldest = VersionVector.EMPTY;
    for (Entry entry : entries) {
      oldest = oldest.withAtMost(entry.getDot().actor(), entry.getDot().sequence());
    }
    return new SegmentList(
        segments.toArray(new byte[0][]), Summary.of(entries), getByteCount(segments), oldest);
  }

  /** Returns the list after {@code delta}, or this list if nothing changes. */
  SegmentList apply(Delta delta, VersionVector actors) {
    var reader = new EntryReader(segments, actors);
    BitSet touched = findTouchedSegments(delta, reader);
    List<Replacement> replacements = new ArrayList<>();
    Summary newSummary = summary;
    List<Entry> added = delta.getEntries();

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
        newSummary =
            newSummary.replace(
                summarizeWithNeighbors(before, start, end, reader),
                summarizeWithNeighbors(after, start, end, reader));
        replacements.add(new Replacement(start, end, Segments.encodeSegments(after, actors)));
      }
      added = added.subList(0, firstAdded);
      end = touched.previousSetBit(start - 1) + 1;
    }
    return replacements.isEmpty()
        ? this
        : replace(replacements.reversed(), newSummary, delta.getDot());
  }

  private BitSet findTouchedSegments(Delta delta, EntryReader reader) {
    List<byte[]> prefixes = new ArrayList<>(delta.getClearedPrefixes());
    delta.getEntries().forEach(entry -> prefixes.add(entry.copyPrefix(entry.keyLength())));
    var touched = new BitSet();
    for (byte[] prefix : prefixes) {
      int start = reader.findSegment(prefix);
      int end = start + 1;
      while (end < segments.length && reader.getFirstEntry(end).startsWith(prefix)) {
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
      List<Entry> entries, int start, int end, EntryReader reader) {
    List<Entry> range = new ArrayList<>(entries.size() + 2);
    if (start > 0) {
      range.add(reader.getSegment(start - 1).getLast());
    }
    range.addAll(entries);
    if (end < segments.length) {
      range.add(reader.getFirstEntry(end));
    }
    return Summary.of(range);
  }

  /** Copies the array once for all of the ascending {@code replacements}. */
  private SegmentList replace(List<Replacement> replacements, Summary newSummary, Dot dot) {
    int newLength = segments.length;
    int newByteCount = byteCount;
    for (Replacement replacement : replacements) {
      List<byte[]> removed = Arrays.asList(segments).subList(replacement.start, replacement.end);
      newLength += replacement.segments.size() - removed.size();
      newByteCount += getByteCount(replacement.segments) - getByteCount(removed);
    }
    byte[][] result = new byte[newLength][];
    int sourceIndex = 0;
    int resultIndex = 0;
    for (Replacement replacement : replacements) {
      System.arraycopy(segments, sourceIndex, result, resultIndex, replacement.start - sourceIndex);
      resultIndex += replacement.start - sourceIndex;
      for (byte[] segment : replacement.segments) {
        result[resultIndex++] = segment;
      }
      sourceIndex = replacement.end;
    }
    System.arraycopy(segments, sourceIndex, result, resultIndex, segments.length - sourceIndex);
    return new SegmentList(
        result, newSummary, newByteCount, oldestSequences.withAtMost(dot.actor(), dot.sequence()));
  }

  private static int getByteCount(List<byte[]> segments) {
    int byteCount = 0;
    for (byte[] segment : segments) {
      byteCount += segment.length;
    }
    return byteCount;
  }
}
