package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import java.util.List;

/** Encodes one {@link Segment} from entries in ascending order. */
final class SegmentWriter {
  private final ByteWriter writer;
  private final VersionVector actors;
  private final int headerOffset;
  private final long[] packedDots;
  private final long[] timestamps;

  /** By a stamp's index in the source of a splice, one more than its index here, or 0. */
  private final byte[] copiedStamps = new byte[Segment.MAX_ENTRY_COUNT];

  private int entryCount;
  private int stampCount;
  private int lastStampIndex = -1;
  private int lastOrdinal;

  /** Starts a segment of at most {@code capacity} entries at the end of {@code writer}. */
  private SegmentWriter(ByteWriter writer, VersionVector actors, int capacity) {
    this.writer = writer;
    this.actors = actors;
    headerOffset = writer.size();
    packedDots = new long[capacity];
    timestamps = new long[capacity];
    writer.writeFixed(0, Segment.HEADER_BYTES);
  }

  static void write(List<Entry> entries, VersionVector actors, ByteWriter writer) {
    var segment = new SegmentWriter(writer, actors, entries.size());
    entries.forEach(segment::append);
    segment.finish();
  }

  /**
   * Writes {@code source} with some entries replaced, and copies the others without decoding them.
   *
   * @param removed a bit set of the indexes to omit, which includes each key of {@code inserted}
   */
  static void splice(
      Segment source, long removed, List<Entry> inserted, VersionVector actors, ByteWriter writer) {
    var segment = new SegmentWriter(writer, actors, source.size() + inserted.size());
    int start = 0;
    for (Entry entry : inserted) {
      int end = source.findLowerBound(entry.bytes(), entry.offset(), entry.keyLength());
      segment.copyExcept(source, start, end, removed);
      segment.append(entry);
      start = end;
    }
    segment.copyExcept(source, start, source.size(), removed);
    segment.finish();
  }

  private void append(Entry entry) {
    Dot dot = entry.getDot();
    int stampIndex = addStamp(dot.actor(), dot.sequence(), entry.stamp().timestampMillis());
    writeHeader(entry.keyLength(), entry.valueLength(), stampIndex, entry.ordinal());
    writer.writeRaw(entry.bytes(), entry.offset(), entry.getLength());
  }

  private void writeHeader(int keyLength, int valueLength, int stampIndex, int ordinal) {
    boolean hasId = stampIndex != lastStampIndex || ordinal != lastOrdinal + 1;
    writer.writeVarInt(2 * keyLength + (hasId ? 1 : 0)).writeVarInt(valueLength);
    if (hasId) {
      writer.writeByte(4 * stampIndex + Math.min(ordinal, Segment.EXTENDED_ORDINAL));
      if (ordinal >= Segment.EXTENDED_ORDINAL) {
        writer.writeVarInt(ordinal - Segment.EXTENDED_ORDINAL);
      }
    }
    lastStampIndex = stampIndex;
    lastOrdinal = ordinal;
    entryCount++;
  }

  private void copyExcept(Segment source, int start, int end, long removed) {
    int index = start;
    while (index < end) {
      int runEnd = Math.min(end, index + Long.numberOfTrailingZeros(removed >>> index));
      if (runEnd > index) {
        copyRun(source, index, runEnd);
      }
      index = runEnd + 1;
    }
  }

  /** Only the first entry has a new predecessor; in the others only stamp indexes can change. */
  private void copyRun(Segment source, int start, int end) {
    int offset = source.getKeyOffset(start);
    int keyLength = source.getKeyLength(start);
    int valueLength = source.getEndOffset(start) - offset - keyLength;
    writeHeader(keyLength, valueLength, copyStamp(source, start), source.getOrdinal(start));
    int shift = writer.size() - offset;
    writer.writeRaw(source.getBytes(), offset, source.getEndOffset(end - 1) - offset);
    byte[] output = writer.array();
    for (int index = start + 1; index < end; index++) {
      int idOffset = source.getIdOffset(index);
      if (idOffset >= 0) {
        lastStampIndex = copyStamp(source, index);
        output[idOffset + shift] = (byte) (4 * lastStampIndex + (output[idOffset + shift] & 3));
      }
    }
    lastOrdinal = source.getOrdinal(end - 1);
    entryCount += end - start - 1;
  }

  /** Returns the index that the stamp of one of {@code source}'s entries has in this segment. */
  private int copyStamp(Segment source, int entryIndex) {
    int stamp = source.getStampIndex(entryIndex);
    if (copiedStamps[stamp] == 0) {
      int index =
          addStamp(source.getActor(stamp), source.getSequence(stamp), source.getTimestamp(stamp));
      copiedStamps[stamp] = (byte) (index + 1);
    }
    return copiedStamps[stamp] - 1;
  }

  /** Returns the index of the stamp, which it adds if it is new. */
  private int addStamp(int actor, long sequence, long timestampMillis) {
    long packedDot = sequence << Segment.getActorBits(actors) | actors.indexOf(actor);
    for (int index = 0; index < stampCount; index++) {
      if (packedDots[index] == packedDot) {
        return index;
      }
    }
    packedDots[stampCount] = packedDot;
    timestamps[stampCount] = timestampMillis;
    return stampCount++;
  }

  private void finish() {
    long usedBits = 0;
    for (int index = 0; index < stampCount; index++) {
      usedBits |= packedDots[index];
    }
    int dotWidth = Long.BYTES - Long.numberOfLeadingZeros(usedBits) / Byte.SIZE;
    for (int index = 0; index < stampCount; index++) {
      writer.writeFixed(packedDots[index], dotWidth);
      writer.writeFixed(timestamps[index], Segment.TIMESTAMP_BYTES);
    }
    writer.array()[headerOffset] = (byte) entryCount;
    writer.array()[headerOffset + 1] = (byte) stampCount;
    writer.array()[headerOffset + 2] = (byte) dotWidth;
  }
}
