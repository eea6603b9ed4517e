package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one {@link Segment} from entries in ascending order. It first collects them, so that it
 * copies their bytes once, into an array of the final size.
 */
final class SegmentWriter {
  /**
   * Entries whose bytes are adjacent in {@code bytes}, from the first one's key on. Only the first
   * has a new predecessor; in the others only stamp indexes can change.
   *
   * @param source has the other entries at [{@code start}, {@code end})
   */
  private record Run(
      byte[] bytes,
      int offset,
      int length,
      int keyLength,
      int valueLength,
      int stampIndex,
      int ordinal,
      boolean hasId,
      @Nullable Segment source,
      int start,
      int end) {
    int getHeader() {
      return 2 * keyLength + (hasId ? 1 : 0);
    }
  }

  private final VersionVector actors;
  private final List<Run> runs = new ArrayList<>();

  /** Each stamp's packed dot, then its timestamp. */
  private long[] stamps = new long[16];

  /** By a stamp's index in the source of the copies, one more than its index here, or 0. */
  private final byte[] copiedStamps = new byte[Segment.MAX_ENTRY_COUNT];

  private final int entryCount;

  /** A bit set of the stamps that {@link #append} added. */
  private long appendedStamps;

  private int stampCount;
  private int entryBytes;
  private int lastStampIndex = -1;
  private int lastOrdinal;

  /** Starts a segment that will have exactly {@code entryCount} entries. */
  SegmentWriter(VersionVector actors, int entryCount) {
    this.actors = actors;
    this.entryCount = entryCount;
  }

  /** Returns {@code prefix}, followed by {@code entries} as a segment. */
  static byte[] encode(ByteWriter prefix, List<Entry> entries, VersionVector actors) {
    var writer = new SegmentWriter(actors, entries.size());
    entries.forEach(writer::append);
    return writer.finish(prefix);
  }

  void append(Entry entry) {
    long packedDot = packDot(entry.getDot().actor(), entry.getDot().sequence());
    int stampIndex = stampCount - 1;
    while (stampIndex >= 0 && stamps[2 * stampIndex] != packedDot) {
      stampIndex--;
    }
    if (stampIndex < 0) {
      stampIndex = addStamp(packedDot, entry.stamp().timestampMillis());
      appendedStamps |= 1L << stampIndex;
    }
    addRun(
        new Run(
            entry.bytes(),
            entry.offset(),
            entry.getLength(),
            entry.keyLength(),
            entry.valueLength(),
            stampIndex,
            entry.ordinal(),
            needsId(stampIndex, entry.ordinal()),
            null,
            0,
            0));
  }

  /**
   * Appends the entries of {@code source} at [{@code start}, {@code end}) that are not in the bit
   * set {@code removed}, without decoding them. All calls must have the same {@code source}.
   */
  void copyExcept(Segment source, int start, int end, long removed) {
    int index = start;
    while (index < end) {
      int runEnd = Math.min(end, index + Long.numberOfTrailingZeros(removed >>> index));
      if (runEnd > index) {
        copyRun(source, index, runEnd);
      }
      index = runEnd + 1;
    }
  }

  /** Returns {@code prefix}, followed by the segment. */
  byte[] finish(ByteWriter prefix) {
    long usedBits = 0;
    for (int index = 0; index < stampCount; index++) {
      usedBits |= stamps[2 * index];
    }
    int dotWidth = Long.BYTES - Long.numberOfLeadingZeros(usedBits) / Byte.SIZE;
    int stampBytes = stampCount * (dotWidth + Segment.TIMESTAMP_BYTES);

    var output = new ByteWriter(prefix.size() + Segment.HEADER_BYTES + entryBytes + stampBytes);
    output.writeRaw(prefix.array(), 0, prefix.size());
    output.writeByte(entryCount).writeByte(stampCount).writeByte(dotWidth);
    for (Run run : runs) {
      writeRun(run, output);
    }
    for (int index = 0; index < stampCount; index++) {
      output.writeFixed(stamps[2 * index], dotWidth);
      output.writeFixed(stamps[2 * index + 1], Segment.TIMESTAMP_BYTES);
    }
    return output.array();
  }

  private void copyRun(Segment source, int start, int end) {
    int offset = source.getKeyOffset(start);
    int keyLength = source.getKeyLength(start);
    int stampIndex = copyStamp(source, start);
    addRun(
        new Run(
            source.getBytes(),
            offset,
            source.getEndOffset(end - 1) - offset,
            keyLength,
            source.getEndOffset(start) - offset - keyLength,
            stampIndex,
            source.getOrdinal(start),
            needsId(stampIndex, source.getOrdinal(start)),
            source,
            start + 1,
            end));
    for (int index = start + 1; index < end; index++) {
      lastStampIndex = copyStamp(source, index);
    }
    lastOrdinal = source.getOrdinal(end - 1);
  }

  private boolean needsId(int stampIndex, int ordinal) {
    return stampIndex != lastStampIndex || ordinal != lastOrdinal + 1;
  }

  private void addRun(Run run) {
    runs.add(run);
    entryBytes +=
        ByteWriter.getVarLongLength(run.getHeader())
            + ByteWriter.getVarLongLength(run.valueLength)
            + (run.hasId ? Segment.getIdLength(run.ordinal) : 0)
            + run.length;
    lastStampIndex = run.stampIndex;
    lastOrdinal = run.ordinal;
  }

  private void writeRun(Run run, ByteWriter output) {
    output.writeVarInt(run.getHeader()).writeVarInt(run.valueLength);
    if (run.hasId) {
      output.writeByte(4 * run.stampIndex + Math.min(run.ordinal, Segment.EXTENDED_ORDINAL));
      if (run.ordinal >= Segment.EXTENDED_ORDINAL) {
        output.writeVarInt(run.ordinal - Segment.EXTENDED_ORDINAL);
      }
    }

    int shift = output.size() - run.offset;
    byte[] bytes = output.writeRaw(run.bytes, run.offset, run.length).array();
    Segment source = run.source;
    for (int index = run.start; source != null && index < run.end; index++) {
      int idOffset = source.getIdOffset(index);
      if (idOffset >= 0) {
        bytes[idOffset + shift] = (byte) (4 * copyStamp(source, index) + (run.bytes[idOffset] & 3));
      }
    }
  }

  /** Returns the index that the stamp of one of {@code source}'s entries has in this segment. */
  private int copyStamp(Segment source, int entryIndex) {
    int sourceIndex = source.getStampIndex(entryIndex);
    if (copiedStamps[sourceIndex] == 0) {
      copiedStamps[sourceIndex] = (byte) (findOrAddStamp(source, sourceIndex) + 1);
    }
    return copiedStamps[sourceIndex] - 1;
  }

  /** The stamps of {@code source} are distinct, so only an appended one can be equal. */
  private int findOrAddStamp(Segment source, int sourceIndex) {
    long packedDot =
        source.getActors().size() == actors.size()
            ? source.getPackedDot(sourceIndex)
            : packDot(source.getActor(sourceIndex), source.getSequence(sourceIndex));
    for (long remaining = appendedStamps; remaining != 0; remaining &= remaining - 1) {
      int stampIndex = Long.numberOfTrailingZeros(remaining);
      if (stamps[2 * stampIndex] == packedDot) {
        return stampIndex;
      }
    }
    return addStamp(packedDot, source.getTimestamp(sourceIndex));
  }

  private long packDot(int actor, long sequence) {
    return sequence << Segment.getActorBits(actors) | actors.indexOf(actor);
  }

  private int addStamp(long packedDot, long timestampMillis) {
    if (2 * stampCount == stamps.length) {
      stamps = Arrays.copyOf(stamps, 2 * entryCount);
    }
    stamps[2 * stampCount] = packedDot;
    stamps[2 * stampCount + 1] = timestampMillis;
    return stampCount++;
  }
}
