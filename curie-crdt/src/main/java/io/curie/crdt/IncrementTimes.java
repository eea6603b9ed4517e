package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * The times of the increments in a counter's run, by which a {@link RetractedCounter} divides it. A
 * total stores them before its amount, once a write with an event time has continued its run.
 *
 * <pre>
 * times   = 0x00 0x00 bytes(list(segment))
 * segment = point(end) varint(first time) varint(last time - first time)
 * </pre>
 *
 * An amount has the fewest possible bytes, so none starts with two zeros.
 */
final class IncrementTimes {
  /** Beyond it, the oldest segments are merged. */
  static final int MAX_SEGMENT_COUNT = 16;

  private static final int TAG_BYTES = 2;

  /** The increments after those of the previous segment and up to {@code end}. */
  record Segment(RunPoint end, long firstMillis, long lastMillis) {
    Segment mergeWith(Segment next) {
      return new Segment(
          next.end, Math.min(firstMillis, next.firstMillis), Math.max(lastMillis, next.lastMillis));
    }
  }

  private IncrementTimes() {}

  static boolean hasTimes(Entry entry) {
    int offset = entry.offset() + entry.keyLength();
    return entry.valueLength() > TAG_BYTES
        && entry.bytes()[offset] == 0
        && entry.bytes()[offset + 1] == 0
        && entry.isTotal()
        && Counters.isContinuable(entry);
  }

  /** Reads the times at the start of the {@code value} of a total that {@link #hasTimes}. */
  static byte[] readTimes(ByteReader value) {
    value.skip(TAG_BYTES);
    return value.readBytes();
  }

  /** Returns {@code entry} without its times, if it has any. */
  static Entry removeTimes(Entry entry) {
    return hasTimes(entry)
        ? Entry.of(
                entry.copyPrefix(entry.keyLength()),
                Counters.getAmount(entry).toByteArray(),
                entry.stamp())
            .withOrdinal(entry.ordinal())
        : entry;
  }

  /**
   * Returns the segments of the run of {@code total}. Without stored times, it is unknown when a
   * run of messages started, and any other run has the time of its last increment.
   */
  static List<Segment> listSegments(Entry total) {
    if (hasTimes(total)) {
      return new ByteReader(readTimes(total.readValue())).readList(IncrementTimes::decodeSegment);
    }
    long timeMillis = total.stamp().getTimeMillis();
    boolean isStartUnknown =
        total.stamp().hasEventTime() && !Counters.getRun(total).equals(total.getDot());
    return List.of(new Segment(RunPoint.of(total), isStartUnknown ? 0 : timeMillis, timeMillis));
  }

  /** Returns the value of the total that continues {@code total}, and has {@code sum}. */
  static byte[] encodeNextTotal(Entry total, BigInteger sum, Stamp stamp) {
    List<Segment> segments = new ArrayList<>(listSegments(total));
    long timeMillis = stamp.getTimeMillis();
    if (segments.getLast().firstMillis == timeMillis
        && segments.getLast().lastMillis == timeMillis) {
      segments.removeLast();
    }
    segments.add(new Segment(new RunPoint(stamp.dot().sequence(), sum), timeMillis, timeMillis));
    if (segments.size() > MAX_SEGMENT_COUNT) {
      segments.addFirst(segments.removeFirst().mergeWith(segments.removeFirst()));
    }
    var times = new ByteWriter();
    times.writeList(
        segments,
        (segment, output) -> {
          segment.end.encode(output);
          output
              .writeVarLong(segment.firstMillis)
              .writeVarLong(segment.lastMillis - segment.firstMillis);
        });
    return Counters.appendDetails(
        new ByteWriter().writeRaw(new byte[TAG_BYTES]), times.toByteArray(), sum);
  }

  private static Segment decodeSegment(ByteReader reader) {
    RunPoint end = RunPoint.decode(reader);
    long firstMillis = reader.readVarLong();
    return new Segment(end, firstMillis, firstMillis + reader.readVarLong());
  }
}
