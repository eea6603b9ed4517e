package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import java.util.List;

/** The effect of a delta on one segment. It decodes only the entries that the delta touches. */
final class Splice {
  private final Segment source;
  private final long touched;
  private final List<Entry> before;
  private final List<Entry> after;

  /**
   * @param touched a bit set of the indexes in {@code source} whose keys the delta clears or writes
   * @param added the delta's entries that belong in this segment
   */
  Splice(Segment source, long touched, Delta delta, List<Entry> added) {
    this.source = source;
    this.touched = touched;
    before = source.select(touched);
    after = delta.applyTo(before, added);
  }

  boolean isEmpty() {
    return Entries.isPairwise(before, after, Entry::hasSameId);
  }

  boolean changesKeys() {
    return !Entries.isPairwise(before, after, (left, right) -> left.compareKey(right) == 0);
  }

  boolean touchesOnlyPlainEntries() {
    return (touched & ~source.getPlainEntries()) == 0;
  }

  int getResultEntryCount() {
    return source.size() - before.size() + after.size();
  }

  /** Returns true only if {@link #encode} can hold the result. */
  boolean fitsInSegment() {
    int byteCount =
        source.getEndOffset(source.size() - 1)
            - source.getKeyOffset(0)
            - Segments.getLength(before)
            + Segments.getLength(after);
    int entryCount = getResultEntryCount();
    return entryCount > 0
        && entryCount <= Segment.MAX_ENTRY_COUNT
        && byteCount <= Segments.MAX_BYTES;
  }

  List<Entry> listResult() {
    return Entries.merge(source.select(~touched), after);
  }

  /** Returns {@code prefix}, followed by the result as a segment. */
  byte[] encode(ByteWriter prefix, VersionVector actors) {
    var writer = new SegmentWriter(actors, getResultEntryCount());
    int start = 0;
    for (Entry entry : after) {
      int end = source.findLowerBound(entry.bytes(), entry.offset(), entry.keyLength());
      writer.copyExcept(source, start, end, touched);
      writer.append(entry);
      start = end;
    }
    writer.copyExcept(source, start, source.size(), touched);
    return writer.finish(prefix);
  }
}
