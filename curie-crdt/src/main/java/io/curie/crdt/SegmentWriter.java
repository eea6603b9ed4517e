package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a {@link SlotTable} as one {@link Segment}. It first measures the result, so that it
 * copies each byte once. A <em>run</em> of entries that were adjacent in the table's source is
 * copied whole. The source's stamps that are still used keep their order, and the new ones follow.
 */
final class SegmentWriter {
  /**
   * The table's entries in [{@code start}, {@code end}). The other components describe the first.
   *
   * @param length the bytes of all entries, from the first key on
   * @param header the first field of an entry in a {@link Segment}
   */
  private record Run(
      int start,
      int end,
      byte[] bytes,
      int offset,
      int length,
      int header,
      int valueLength,
      int stampIndex,
      int ordinal) {}

  private final SlotTable table;
  private final Segment source;
  private final VersionVector actors;

  /** A bit set of the source's stamps that the table's entries use. */
  private final long keptStamps;

  private final List<Stamp> addedStamps = new ArrayList<>(2);

  private final Run[] runs;
  private int dotWidth;
  private int entryBytes;
  private int lastStampIndex = -1;
  private int lastOrdinal;

  /** {@code table} must fit in a segment. If it is empty, its encoding has no bytes. */
  SegmentWriter(SlotTable table, VersionVector actors) {
    this.table = table;
    this.actors = actors;
    source = table.getSource();
    keptStamps = source.findStamps(table.getKeptEntries());
    long starts = table.findRunStarts();
    runs = new Run[Long.bitCount(starts)];
    for (int index = 0; index < runs.length; index++) {
      int start = Long.numberOfTrailingZeros(starts);
      starts &= starts - 1;
      runs[index] =
          table.getSourceIndex(start) < 0
              ? measureAddedEntry(start)
              : measureSourceRun(start, Math.min(table.size(), Long.numberOfTrailingZeros(starts)));
    }
    int maxWidth = hasSameActors() ? source.getDotWidth() : Long.BYTES;
    for (long stamps = keptStamps; stamps != 0 && dotWidth < maxWidth; stamps &= stamps - 1) {
      widenDots(packSourceDot(Long.numberOfTrailingZeros(stamps)));
    }
  }

  int getLength() {
    int stampBytes = getStampCount() * (dotWidth + Segment.TIMESTAMP_BYTES);
    return table.isEmpty() ? 0 : Segment.HEADER_BYTES + entryBytes + stampBytes;
  }

  /** Appends {@link #getLength} bytes to {@code output}, and returns it. */
  ByteWriter writeTo(ByteWriter output) {
    if (table.isEmpty()) {
      return output;
    }
    output.writeByte(table.size()).writeByte(getStampCount()).writeByte(dotWidth);
    for (Run run : runs) {
      writeRun(run, output);
    }
    writeKeptStamps(output);
    for (int index = 0; index < addedStamps.size(); index++) {
      Stamp stamp = addedStamps.get(index);
      writeStamp(
          packDot(stamp.dot().actor(), stamp.dot().sequence()), stamp.timestampMillis(), output);
    }
    return output;
  }

  private Run measureAddedEntry(int index) {
    Entry entry = table.get(index);
    int stampIndex = findOrAddStamp(entry.stamp());
    int header = measureHeader(entry.keyLength(), entry.valueLength(), stampIndex, entry.ordinal());
    entryBytes += entry.getLength();
    lastStampIndex = stampIndex;
    lastOrdinal = entry.ordinal();
    return new Run(
        index,
        index + 1,
        entry.bytes(),
        entry.offset(),
        entry.getLength(),
        header,
        entry.valueLength(),
        stampIndex,
        entry.ordinal());
  }

  private Run measureSourceRun(int start, int end) {
    int first = table.getSourceIndex(start);
    int last = first + end - start - 1;
    int offset = source.getKeyOffset(first);
    int length = source.getEndOffset(last) - offset;
    int valueLength = source.getEndOffset(first) - offset - source.getKeyLength(first);
    int stampIndex = mapStampIndex(source.getStampIndex(first));
    int ordinal = source.getOrdinal(first);
    int header = measureHeader(source.getKeyLength(first), valueLength, stampIndex, ordinal);
    entryBytes += length;
    lastStampIndex = mapStampIndex(source.getStampIndex(last));
    lastOrdinal = source.getOrdinal(last);
    return new Run(
        start, end, source.getBytes(), offset, length, header, valueLength, stampIndex, ordinal);
  }

  /** Counts the bytes before the next entry's key, and returns its {@link Run#header}. */
  private int measureHeader(int keyLength, int valueLength, int stampIndex, int ordinal) {
    boolean needsId = stampIndex != lastStampIndex || ordinal != lastOrdinal + 1;
    entryBytes +=
        ByteWriter.getVarLongLength(2L * keyLength)
            + ByteWriter.getVarLongLength(valueLength)
            + (needsId ? Segment.getIdLength(ordinal) : 0);
    return 2 * keyLength + (needsId ? 1 : 0);
  }

  private void writeRun(Run run, ByteWriter output) {
    output.writeVarInt(run.header).writeVarInt(run.valueLength);
    if (run.header % 2 == 1) {
      output.writeByte(4 * run.stampIndex + Math.min(run.ordinal, Segment.EXTENDED_ORDINAL));
      if (run.ordinal >= Segment.EXTENDED_ORDINAL) {
        output.writeVarInt(run.ordinal - Segment.EXTENDED_ORDINAL);
      }
    }
    int shift = output.size() - run.offset;
    byte[] bytes = output.writeRaw(run.bytes, run.offset, run.length).array();
    // Stamp indexes change only above a stamp that is no longer used.
    if (run.end > run.start + 1 && (keptStamps & (keptStamps + 1)) != 0) {
      long followers =
          ((1L << (run.end - run.start - 1)) - 1) << (table.getSourceIndex(run.start) + 1);
      for (long ids = source.getEntriesWithId() & followers; ids != 0; ids &= ids - 1) {
        int idOffset = source.getIdOffset(Long.numberOfTrailingZeros(ids));
        int id = run.bytes[idOffset] & 0xFF;
        bytes[idOffset + shift] = (byte) (4 * mapStampIndex(id / 4) + id % 4);
      }
    }
  }

  private void writeKeptStamps(ByteWriter output) {
    boolean isSameLayout = hasSameActors() && dotWidth == source.getDotWidth();
    long stamps = keptStamps;
    while (stamps != 0) {
      int start = Long.numberOfTrailingZeros(stamps);
      int count = isSameLayout ? Long.numberOfTrailingZeros(~(stamps >>> start)) : 1;
      if (isSameLayout) {
        source.copyStamps(start, count, output);
      } else {
        writeStamp(packSourceDot(start), source.getTimestamp(start), output);
      }
      stamps &= -2L << (start + count - 1);
    }
  }

  private void writeStamp(long packedDot, long timestampMillis, ByteWriter output) {
    output.writeFixed(packedDot, dotWidth).writeFixed(timestampMillis, Segment.TIMESTAMP_BYTES);
  }

  private int findOrAddStamp(Stamp stamp) {
    for (int added = addedStamps.size() - 1; added >= 0; added--) {
      if (addedStamps.get(added).dot().compareTo(stamp.dot()) == 0) {
        return Long.bitCount(keptStamps) + added;
      }
    }
    addedStamps.add(stamp);
    widenDots(packDot(stamp.dot().actor(), stamp.dot().sequence()));
    return getStampCount() - 1;
  }

  private int mapStampIndex(int sourceStampIndex) {
    return Long.bitCount(keptStamps & ((1L << sourceStampIndex) - 1));
  }

  private int getStampCount() {
    return Long.bitCount(keptStamps) + addedStamps.size();
  }

  private boolean hasSameActors() {
    return source.getActors().size() == actors.size();
  }

  private void widenDots(long packedDot) {
    dotWidth = Math.max(dotWidth, Long.BYTES - Long.numberOfLeadingZeros(packedDot) / Byte.SIZE);
  }

  private long packSourceDot(int sourceStampIndex) {
    return packDot(source.getActor(sourceStampIndex), source.getSequence(sourceStampIndex));
  }

  private long packDot(int actor, long sequence) {
    return sequence << Segment.getActorBits(actors) | actors.indexOf(actor);
  }
}
