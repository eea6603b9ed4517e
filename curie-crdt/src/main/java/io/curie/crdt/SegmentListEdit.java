package io.curie.crdt;

import io.curie.crdt.SegmentArray.Replacement;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The effect of a delta on a {@link SegmentList}. Its cost does not depend on the list's size. */
final class SegmentListEdit {
  /** A segment with fewer entries is merged with its successor when it is rewritten. */
  private static final int MIN_ENTRY_COUNT = Segment.MAX_ENTRY_COUNT / 4;

  /** What the delta does to one segment. The bit sets hold indexes of its entries. */
  private static final class SegmentEdit {
    final Segment source;
    final List<Entry> added = new ArrayList<>();

    /** The entries whose keys the delta clears or writes. */
    long touched;

    /** The entries that are adjacent to a touched or an added one. */
    long neighbors;

    SegmentEdit(Segment source) {
      this.source = source;
    }
  }

  private final Delta delta;
  private final EntryReader reader;
  private final NavigableMap<Integer, SegmentEdit> editsBySegment = new TreeMap<>();

  SegmentListEdit(Delta delta, EntryReader reader) {
    this.delta = delta;
    this.reader = reader;
    for (byte[] prefix : delta.getClearedPrefixes()) {
      markMatches(prefix, 0, prefix.length);
    }
    for (Entry entry : delta.getEntries()) {
      int start = markMatches(entry.bytes(), entry.offset(), entry.keyLength());
      getEdit(findNeighbor(entry, start)).added.add(entry);
    }
  }

  /** Returns the changed segments in ascending order. */
  List<Replacement> listReplacements() {
    List<Replacement> replacements = new ArrayList<>();
    editsBySegment.forEach(
        (index, edit) -> {
          var splice = new Splice(edit.source, edit.touched, delta, edit.added);
          if (!splice.isEmpty()) {
            replacements.add(createReplacement(index, splice));
          }
        });
    return replacements;
  }

  /** Returns the entries before the edit that contain each adjacent pair which it changes. */
  List<Entry> listChangedRange() {
    List<Entry> before = new ArrayList<>();
    for (SegmentEdit edit : editsBySegment.values()) {
      before.addAll(edit.source.select(edit.touched | edit.neighbors));
    }
    return before;
  }

  /** Marks the entries with the key prefix, and returns the position at which they start. */
  private int markMatches(byte[] prefix, int offset, int length) {
    int start = reader.findPosition(prefix, offset, length);
    if (start > 0) {
      markNeighbor(reader.getPreviousPosition(start));
    }
    int position = start;
    while (reader.startsWith(position, prefix, offset, length)) {
      getEdit(position).touched |= 1L << EntryReader.getEntryIndex(position);
      position = reader.getNextPosition(position);
    }
    if (position < reader.getEndPosition()) {
      markNeighbor(position);
    }
    return start;
  }

  private void markNeighbor(int position) {
    getEdit(position).neighbors |= 1L << EntryReader.getEntryIndex(position);
  }

  /**
   * Returns the position of an entry next to which {@code entry} belongs, and which has its key if
   * any has. The entries with that key begin at {@code start}.
   */
  private int findNeighbor(Entry entry, int start) {
    if (start == reader.getEndPosition()) {
      return reader.getPreviousPosition(start);
    }
    int neighbor = start;
    for (int position = start;
        reader.startsWith(position, entry.bytes(), entry.offset(), entry.keyLength())
            && reader.getEntry(position).compareTo(entry) < 0;
        position = reader.getNextPosition(position)) {
      neighbor = position;
    }
    return neighbor;
  }

  private SegmentEdit getEdit(int position) {
    return editsBySegment.computeIfAbsent(
        EntryReader.getSegmentIndex(position), index -> new SegmentEdit(reader.getSegment(index)));
  }

  private Replacement createReplacement(int index, Splice splice) {
    VersionVector actors = reader.getActors();
    if (splice.getResultEntryCount() < MIN_ENTRY_COUNT && isUnchanged(index + 1)) {
      List<Entry> merged = splice.listResult();
      merged.addAll(reader.getSegment(index + 1));
      if (Segments.fitsInSegment(merged)) {
        return new Replacement(index, index + 2, Segments.encodeSegments(merged, actors));
      }
    }
    return new Replacement(
        index,
        index + 1,
        splice.fitsInSegment()
            ? List.of(splice.encode(new ByteWriter(0), actors))
            : Segments.encodeSegments(splice.listResult(), actors));
  }

  private boolean isUnchanged(int segmentIndex) {
    SegmentEdit edit = editsBySegment.get(segmentIndex);
    return segmentIndex < reader.getSegmentCount()
        && (edit == null || (edit.touched == 0 && edit.added.isEmpty()));
  }
}
