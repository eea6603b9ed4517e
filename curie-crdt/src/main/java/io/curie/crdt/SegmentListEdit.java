package io.curie.crdt;

import io.curie.crdt.SegmentArray.Replacement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of deltas on a {@link SegmentList}, with a {@link SlotTable} for each segment that
 * they touch. Its cost does not depend on the list's size. The first entries of the list's segments
 * stay the bounds between the tables, also once they are removed.
 */
final class SegmentListEdit extends EntryEditor {
  /** A segment with fewer entries is merged with its successor when it is rewritten. */
  private static final int MIN_ENTRY_COUNT = Segment.MAX_ENTRY_COUNT / 4;

  private record OpenSegment(int index, Segment source, SlotTable table) {}

  private final SegmentList list;
  private final EntryReader reader;
  private final SlotTablePool pool;

  /** In the order of the segments. */
  private final List<OpenSegment> openSegments = new ArrayList<>();

  private VersionVector oldestSequences;
  private int entryCount;
  private boolean hasFullTable;

  SegmentListEdit(SegmentList list, EntryReader reader, SlotTablePool pool) {
    this.pool = pool;
    this.list = list;
    this.reader = reader;
    oldestSequences = list.oldestSequences();
    entryCount = list.getEntryCount();
  }

  @Override
  boolean clearPrefix(Delta delta, int prefixIndex) {
    int offset = delta.getPrefixOffset(prefixIndex);
    int length = delta.getPrefixLength(prefixIndex);
    int index = reader.findSegmentIndex(delta.getBytes(), offset, length);
    boolean isChanged = false;
    do {
      // Opening a table copies its segment, which may be one value of a megabyte.
      if (findTable(index) != null
          || reader.getSegment(index).containsPrefix(delta.getBytes(), offset, length)) {
        SlotTable table = openTable(index);
        int oldSize = table.size();
        isChanged |= table.clearPrefix(delta, prefixIndex);
        entryCount += table.size() - oldSize;
      }
    } while (reader.segmentStartsWith(++index, delta.getBytes(), offset, length));
    return isChanged;
  }

  @Override
  boolean mergeEntry(Delta delta, int ordinal) {
    int offset = delta.getKeyOffset(ordinal);
    int length = delta.getKeyLength(ordinal);
    int index = reader.findSegmentIndex(delta.getBytes(), offset, length);
    // A counter has one entry per key, whatever its dot.
    while (reader.segmentStartsWith(index + 1, delta.getBytes(), offset, length)
        && (delta.getKind(ordinal) == EntryKey.COUNTER
            || reader.getSegment(index + 1).getStamp(0).dot().compareTo(delta.getDot()) < 0)) {
      index++;
    }
    SlotTable table = openTable(index);
    int oldSize = table.size();
    if (!table.mergeEntry(delta, ordinal)) {
      return false;
    }
    entryCount += table.size() - oldSize;
    oldestSequences = oldestSequences.withAtMost(delta.getDot().actor(), delta.getDot().sequence());
    hasFullTable |= table.size() > Segment.MAX_ENTRY_COUNT || table.isExhausted();
    return true;
  }

  @Override
  boolean needsEncoding() {
    return hasFullTable || entryCount == 0;
  }

  @Override
  void releaseTables(SlotTablePool target) {
    for (OpenSegment open : openSegments) {
      target.releaseTable(open.table);
    }
  }

  /** Returns the list after all changes. */
  SegmentList finish() {
    List<Replacement> replacements = new ArrayList<>(openSegments.size());
    var changes = new ChangedEntries();
    for (OpenSegment open : openSegments) {
      if (open.table.isChanged()) {
        replacements.add(createReplacement(open.index, open.table));
        changes.addSegment(open);
      }
    }
    changes.addSuccessor();
    return list.replace(replacements, changes.before, changes.after, oldestSequences);
  }

  /** The removed and the added entries, each with the unchanged ones next to the changes. */
  private final class ChangedEntries {
    private static final int NO_POSITION = -1;

    final List<Entry> before = new ArrayList<>();
    final List<Entry> after = new ArrayList<>();

    /** The position in {@link #reader} that follows the last change. */
    private int endPosition = NO_POSITION;

    void addSegment(OpenSegment open) {
      Segment source = open.source;
      reader.retainSegment(open.index, source);
      int sourceIndex = 0;
      for (int index = 0; index <= open.table.size(); index++) {
        if (index < open.table.size() && open.table.isAdded(index)) {
          startChange(reader.getPosition(open.index, sourceIndex));
          after.add(open.table.getEntry(index));
          continue;
        }
        int keptOffset =
            index < open.table.size() ? open.table.getKeyOffset(index) : Integer.MAX_VALUE;
        while (sourceIndex < source.size() && source.getKeyOffset(sourceIndex) < keptOffset) {
          startChange(reader.getPosition(open.index, sourceIndex));
          before.add(source.get(sourceIndex));
          endPosition = reader.getPosition(open.index, ++sourceIndex);
        }
        sourceIndex++;
      }
    }

    /** Adds the unchanged entry that follows the last change, if there is one. */
    void addSuccessor() {
      if (endPosition != NO_POSITION && endPosition < reader.getEndPosition()) {
        addUnchanged(endPosition);
      }
    }

    private void startChange(int position) {
      if (position != endPosition) {
        addSuccessor();
        int previous = position == 0 ? NO_POSITION : reader.getPreviousPosition(position);
        if (previous != endPosition) {
          addUnchanged(previous);
        }
        endPosition = position;
      }
    }

    private void addUnchanged(int position) {
      Entry entry = reader.getEntry(position);
      before.add(entry);
      after.add(entry);
    }
  }

  private SlotTable openTable(int segmentIndex) {
    SlotTable table = findTable(segmentIndex);
    if (table == null) {
      Segment source = reader.getSegment(segmentIndex);
      table = pool.openTable(source, /* tracksFlags= */ false);
      openSegments.add(countOpenBelow(segmentIndex), new OpenSegment(segmentIndex, source, table));
    }
    return table;
  }

  private @Nullable SlotTable findTable(int segmentIndex) {
    int index = countOpenBelow(segmentIndex);
    return index < openSegments.size() && openSegments.get(index).index == segmentIndex
        ? openSegments.get(index).table
        : null;
  }

  private int countOpenBelow(int segmentIndex) {
    int low = 0;
    int high = openSegments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (openSegments.get(middle).index < segmentIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Replacement createReplacement(int index, SlotTable table) {
    VersionVector actors = reader.getActors();
    if (table.size() < MIN_ENTRY_COUNT && isUnchanged(index + 1)) {
      List<Entry> merged = table.listEntries();
      merged.addAll(reader.getSegment(index + 1));
      if (Segments.fitsInSegment(merged)) {
        return new Replacement(index, index + 2, Segments.encodeSegments(merged, actors));
      }
    }
    return new Replacement(
        index,
        index + 1,
        table.size() > 0 && table.fitsInSegment()
            ? List.of(table.encodeSegment(actors))
            : Segments.encodeSegments(table.listEntries(), actors));
  }

  private boolean isUnchanged(int segmentIndex) {
    SlotTable table = findTable(segmentIndex);
    return segmentIndex < reader.getSegmentCount() && (table == null || !table.isChanged());
  }
}
