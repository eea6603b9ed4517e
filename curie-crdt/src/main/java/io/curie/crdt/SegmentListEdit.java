package io.curie.crdt;

import io.curie.crdt.SegmentArray.Replacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The effect of deltas on a {@link SegmentList}, with a {@link SlotTable} for each segment that
 * they touch. Its cost does not depend on the list's size. The first entries of the list's segments
 * stay the bounds between the tables, also once they are removed.
 */
final class SegmentListEdit implements EntryEditor {
  /** A segment with fewer entries is merged with its successor when it is rewritten. */
  private static final int MIN_ENTRY_COUNT = Segment.MAX_ENTRY_COUNT / 4;

  private final SegmentList list;
  private final EntryReader reader;
  private final NavigableMap<Integer, SlotTable> tablesBySegment = new TreeMap<>();
  private VersionVector oldestSequences;
  private int entryCount;
  private boolean hasOversizedTable;

  SegmentListEdit(SegmentList list, EntryReader reader) {
    this.list = list;
    this.reader = reader;
    oldestSequences = list.oldestSequences();
    entryCount = list.getEntryCount();
  }

  @Override
  public boolean clearPrefix(byte[] prefix, Delta delta) {
    int index = reader.findSegmentIndex(prefix, 0, prefix.length);
    boolean isChanged = false;
    do {
      SlotTable table = getTable(index);
      int oldSize = table.size();
      isChanged |= table.clearPrefix(prefix, delta);
      entryCount += table.size() - oldSize;
    } while (reader.segmentStartsWith(++index, prefix, 0, prefix.length));
    return isChanged;
  }

  @Override
  public boolean mergeEntry(Entry entry) {
    int index = reader.findSegmentIndex(entry.bytes(), entry.offset(), entry.keyLength());
    // A counter has one entry per key, whatever its dot.
    while (reader.segmentStartsWith(index + 1, entry.bytes(), entry.offset(), entry.keyLength())
        && (entry.getKind() == EntryKey.COUNTER
            || reader.getSegment(index + 1).get(0).compareTo(entry) < 0)) {
      index++;
    }
    SlotTable table = getTable(index);
    int oldSize = table.size();
    if (!table.mergeEntry(entry)) {
      return false;
    }
    entryCount += table.size() - oldSize;
    oldestSequences = oldestSequences.withAtMost(entry.getDot().actor(), entry.getDot().sequence());
    hasOversizedTable |= table.size() > Segment.MAX_ENTRY_COUNT;
    return true;
  }

  @Override
  public boolean needsEncoding() {
    return hasOversizedTable || entryCount == 0;
  }

  /** Returns the list after all changes. */
  SegmentList finish() {
    List<Replacement> replacements = new ArrayList<>();
    Map<Integer, Long> neighborsBySegment = new TreeMap<>();
    tablesBySegment.forEach(
        (index, table) -> {
          if (table.isChanged()) {
            replacements.add(createReplacement(index, table));
            markNeighbors(index, table, neighborsBySegment);
          }
        });
    List<Entry> before = new ArrayList<>();
    List<Entry> after = new ArrayList<>();
    neighborsBySegment.forEach(
        (index, neighbors) -> getTable(index).collectChanges(neighbors, before, after));
    return list.replace(replacements, before, after, oldestSequences);
  }

  /**
   * Adds the unchanged entries next to the changes of {@code table} to their segments' bit sets.
   */
  private void markNeighbors(int index, SlotTable table, Map<Integer, Long> neighborsBySegment) {
    neighborsBySegment.merge(index, table.findNeighbors(), (left, right) -> left | right);
    if (index > 0 && (table.isEmpty() || table.getSourceIndex(0) != 0)) {
      long last = 1L << (reader.getSegment(index - 1).size() - 1);
      neighborsBySegment.merge(index - 1, last, (left, right) -> left | right);
    }
    if (index + 1 < reader.getSegmentCount()
        && (table.isEmpty()
            || table.getSourceIndex(table.size() - 1) != table.getSource().size() - 1)) {
      neighborsBySegment.merge(index + 1, 1L, (left, right) -> left | right);
    }
  }

  private SlotTable getTable(int index) {
    SlotTable table = tablesBySegment.get(index);
    if (table == null) {
      table = new SlotTable(reader.getSegment(index), /* tracksFlags= */ false);
      tablesBySegment.put(index, table);
    }
    return table;
  }

  private Replacement createReplacement(int index, SlotTable table) {
    VersionVector actors = reader.getActors();
    if (table.size() < MIN_ENTRY_COUNT && isUnchanged(index + 1)) {
      List<Entry> merged = new ArrayList<>(table);
      merged.addAll(reader.getSegment(index + 1));
      if (Segments.fitsInSegment(merged)) {
        return new Replacement(index, index + 2, Segments.encodeSegments(merged, actors));
      }
    }
    return new Replacement(
        index,
        index + 1,
        !table.isEmpty() && table.fitsInSegment()
            ? List.of(table.encodeSegment(actors))
            : Segments.encodeSegments(new ArrayList<>(table), actors));
  }

  private boolean isUnchanged(int segmentIndex) {
    SlotTable table = tablesBySegment.get(segmentIndex);
    return segmentIndex < reader.getSegmentCount() && (table == null || !table.isChanged());
  }
}
