package io.curie.crdt;

import io.curie.crdt.SegmentArray.Replacement;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.List;

/**
 * The entries of a record that exceeds one segment. Immutable: applying a delta rewrites only the
 * segments that it touches and shares the others.
 *
 * <pre>
 * segment list = summary vector(oldest sequences) list(bytes(segment))
 * </pre>
 *
 * @param byteCount the total length of {@code segments}
 * @param oldestSequences for each actor with an entry, a lower bound of its entries' sequences. It
 *     was exact at some time since the record was last empty.
 */
record SegmentList(
    SegmentArray segments,
    Summary summary,
    ContentDigest contentDigest,
    int byteCount,
    VersionVector oldestSequences) {
  static SegmentList of(List<Entry> entries, VersionVector actors) {
    VersionVector oldest = VersionVector.EMPTY;
    for (Entry entry : entries) {
      oldest = oldest.withAtMost(entry.getDot().actor(), entry.getDot().sequence());
    }
    return of(Segments.encodeSegments(entries, actors), Summary.of(entries), oldest);
  }

  static SegmentList decode(ByteReader reader) {
    Summary summary = SummaryCodec.decode(reader);
    VersionVector oldest = VersionVector.decode(reader);
    List<byte[]> segments = reader.readList(ByteReader::readBytes);
    if (segments.isEmpty()) {
      throw new MalformedDataException("segmented record has no segment");
    }
    return of(segments, summary, oldest);
  }

  void encode(ByteWriter writer) {
    SummaryCodec.encode(summary, writer);
    oldestSequences.encode(writer);
    writer.writeList(segments, (segment, output) -> output.writeBytes(segment));
  }

  int getEntryCount() {
    return summary.visibleCount() + summary.orphanCount();
  }

  /** Returns whether one segment would hold the entries, with room to grow. */
  boolean isSmall() {
    return segments.size() < 2
        || (getEntryCount() <= Segment.MAX_ENTRY_COUNT * 3 / 4
            && byteCount <= Segments.MAX_BYTES * 3 / 4);
  }

  /**
   * Returns the list with {@code replacements}. {@code before} and {@code after} have the entries
   * that those change, and both have the unchanged entries next to them.
   */
  SegmentList replace(
      List<Replacement> replacements,
      List<Entry> before,
      List<Entry> after,
      VersionVector newOldestSequences) {
    int newByteCount = byteCount;
    for (Replacement replacement : replacements) {
      newByteCount += getByteCount(replacement.segments());
      for (int index = replacement.start(); index < replacement.end(); index++) {
        newByteCount -= segments.get(index).length;
      }
    }
    return new SegmentList(
        segments.replace(replacements),
        summary.replace(Summary.of(before), Summary.of(after)),
        contentDigest.replace(before, after),
        newByteCount,
        newOldestSequences);
  }

  private static SegmentList of(List<byte[]> segments, Summary summary, VersionVector oldest) {
    return new SegmentList(
        SegmentArray.copyOf(segments),
        summary,
        new ContentDigest(),
        getByteCount(segments),
        oldest);
  }

  private static int getByteCount(List<byte[]> segments) {
    int byteCount = 0;
    for (int index = 0; index < segments.size(); index++) {
      byteCount += segments.get(index).length;
    }
    return byteCount;
  }
}
