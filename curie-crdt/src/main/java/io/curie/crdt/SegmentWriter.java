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
  private final SlotTable table;
  private final Segment source;
  private final VersionVector actors;

  /** A bit set of the source's stamps that the table's entries use. */
  private final long keptStamps;

  private final List<Stamp> addedStamps = new ArrayList<>(2);

  /** A bit set of the entries that start a run. */
  private final long runStarts;

  /** For each run, the stamp index in its first entry's id, or -1 if that needs no id. */
  private final byte[] runStamps;

  private int dotWidth;
  private int entryBytes;

  /** {@code table} must fit in a segment. If it is empty, its encoding has no bytes. */
  SegmentWriter(SlotTable table, VersionVector actors) {
    this.table = table;
    this.actors = actors;
    source = table.getSource();
    keptStamps = source.findStamps(table.getKeptEntries());
    runStarts = table.findRunStarts();
    runStamps = new byte[Long.bitCount(runStarts)];
    measureRuns();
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
    int start = 0;
    for (byte stampIndex : runStamps) {
      int end = findRunEnd(start);
      writeRun(start, end, stampIndex, output);
      start = end;
    }
    writeKeptStamps(output);
    for (int index = 0; index < addedStamps.size(); index++) {
      Stamp stamp = addedStamps.get(index);
      writeStamp(
          packDot(stamp.dot().actor(), stamp.dot().sequence()), stamp.timestampMillis(), output);
    }
    return output;
  }

  private void measureRuns() {
    int lastStampIndex = -1;
    int lastOrdinal = 0;
    for (int run = 0, start = 0; run < runStamps.length; run++) {
      int end = findRunEnd(start);
      int stampIndex = findOrAddStamp(start);
      int ordinal = table.getOrdinal(start);
      boolean needsId = stampIndex != lastStampIndex || ordinal != lastOrdinal + 1;
      runStamps[run] = (byte) (needsId ? stampIndex : -1);
      int keyLength = table.getKeyLength(start);
      entryBytes +=
          ByteWriter.getVarLongLength(2L * keyLength)
              + ByteWriter.getVarLongLength(table.getLength(start) - keyLength)
              + (needsId ? Segment.getIdLength(ordinal) : 0)
              + getRunLength(start, end);
      lastStampIndex = end == start + 1 ? stampIndex : findOrAddStamp(end - 1);
      lastOrdinal = table.getOrdinal(end - 1);
      start = end;
    }
  }

  private int findRunEnd(int start) {
    return Math.min(table.size(), Long.numberOfTrailingZeros(runStarts & (-2L << start)));
  }

  /** Returns the length of a run from its first key on. */
  private int getRunLength(int start, int end) {
    return end == start + 1
        ? table.getLength(start)
        : source.getEndOffset(table.getSourceIndex(end - 1)) - table.getKeyOffset(start);
  }

  private void writeRun(int start, int end, int stampIndex, ByteWriter output) {
    int keyLength = table.getKeyLength(start);
    output.writeVarInt(2 * keyLength + (stampIndex < 0 ? 0 : 1));
    output.writeVarInt(table.getLength(start) - keyLength);
    if (stampIndex >= 0) {
      int ordinal = table.getOrdinal(start);
      output.writeByte(4 * stampIndex + Math.min(ordinal, Segment.EXTENDED_ORDINAL));
      if (ordinal >= Segment.EXTENDED_ORDINAL) {
        output.writeVarInt(ordinal - Segment.EXTENDED_ORDINAL);
      }
    }
    int offset = table.getKeyOffset(start);
    int shift = output.size() - offset;
    byte[] input = table.getBytes(start);
    byte[] bytes = output.writeRaw(input, offset, getRunLength(start, end)).array();
    // Stamp indexes change only above a stamp that is no longer used.
    if (end > start + 1 && (keptStamps & (keptStamps + 1)) != 0) {
      long followers = ((1L << (end - start - 1)) - 1) << (table.getSourceIndex(start) + 1);
      for (long ids = source.getEntriesWithId() & followers; ids != 0; ids &= ids - 1) {
        int idOffset = source.getIdOffset(Long.numberOfTrailingZeros(ids));
        int id = input[idOffset] & 0xFF;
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

  /** Returns the index of the stamp of the table's entry at {@code index}. */
  private int findOrAddStamp(int index) {
    if (table.getSourceIndex(index) >= 0) {
      return mapStampIndex(source.getStampIndex(table.getSourceIndex(index)));
    }
    Stamp stamp = table.getStamp(index);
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
