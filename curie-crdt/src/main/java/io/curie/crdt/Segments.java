package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Converts between entry lists of any length and sequences of encoded {@link Segment}s. */
final class Segments {
  /** Limits a segment's keys and values, unless it has a single entry. */
  static final int MAX_BYTES = 8192;

  private Segments() {}

  static int getLength(List<Entry> entries) {
    if (entries instanceof Segment segment) {
      return segment.sumLengths();
    }
    int length = 0;
    for (Entry entry : entries) {
      length += entry.getLength();
    }
    return length;
  }

  static boolean fitsInSegment(List<Entry> entries) {
    return entries.size() <= Segment.MAX_ENTRY_COUNT
        && (entries.size() == 1 || getLength(entries) <= MAX_BYTES);
  }

  /** Encodes {@code entries} as one segment if they fit, and otherwise as half-full segments. */
  static List<byte[]> encodeSegments(List<Entry> entries, VersionVector actors) {
    boolean isSplit = !fitsInSegment(entries);
    List<byte[]> segments = new ArrayList<>();
    int start = 0;
    while (start < entries.size()) {
      int end = isSplit ? findSplitIndex(entries, start) : entries.size();
      segments.add(
          SlotTable.of(isSplit ? entries.subList(start, end) : entries).encodeSegment(actors));
      start = end;
    }
    return segments;
  }

  /** Writes any number of entries as a list of segments. */
  static void encodeList(List<Entry> entries, VersionVector actors, ByteWriter writer) {
    List<byte[]> segments =
        entries instanceof Segment whole && !whole.isEmpty() && whole.getActors().equals(actors)
            ? List.of(whole.toBytes())
            : encodeSegments(entries, actors);
    writer.writeVarInt(segments.size());
    for (byte[] segment : segments) {
      writer.writeBytes(segment);
    }
  }

  /** As above, with a table from {@code tables} if the entries fit in one segment. */
  static void encodeList(
      List<Entry> entries, VersionVector actors, ByteWriter writer, SlotTablePool tables) {
    if (entries.isEmpty() || !fitsInSegment(entries)) {
      encodeList(entries, actors, writer);
      return;
    }
    SlotTable table =
        tables.openTable(Segment.EMPTY, /* tracksFlags= */ false).appendEntries(entries);
    ByteWriter segment = table.writeSegment(actors, table.openOutput());
    writer.writeVarInt(1).writeVarInt(segment.size()).writeRaw(segment.array(), 0, segment.size());
    tables.releaseTable(table);
  }

  static List<Entry> decodeList(ByteReader reader, VersionVector actors) {
    return decodeSegments(reader.readList(ByteReader::readBytes), actors);
  }

  static List<Entry> decodeSegments(List<byte[]> segments, VersionVector actors) {
    List<Entry> entries = new ArrayList<>();
    for (byte[] segment : segments) {
      entries.addAll(new Segment(segment, 0, actors));
    }
    return entries;
  }

  static int estimateSize(List<Entry> entries) {
    return getLength(entries) + 12 * entries.size() + 32;
  }

  private static int findSplitIndex(List<Entry> entries, int start) {
    int limit = Math.min(entries.size(), start + Segment.MAX_ENTRY_COUNT / 2);
    int length = entries.get(start).getLength();
    int end = start + 1;
    while (end < limit && length + entries.get(end).getLength() <= MAX_BYTES / 2) {
      length += entries.get(end++).getLength();
    }
    return end;
  }
}
