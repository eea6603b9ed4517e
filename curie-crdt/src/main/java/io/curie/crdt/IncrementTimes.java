package io.curie.crdt;

import io.curie.crdt.BaseTerms.Fallback;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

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
  /** Beyond it, two adjacent segments are merged. */
  static final int MAX_SEGMENT_COUNT = 24;

  /** The latest segments, which are merged last. */
  private static final int RECENT_SEGMENT_COUNT = 15;

  private static final int TAG_BYTES = 2;

  /** The increments after those of the previous segment and up to {@code end}. */
  record Segment(RunPoint end, long firstMillis, long lastMillis) {
    /** Returns whether the segment may have increments before and since {@code timeMillis}. */
    boolean spansTime(long timeMillis) {
      return firstMillis < timeMillis && timeMillis <= lastMillis;
    }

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

  /** Returns {@code entry} without the times of its own or its restored increments. */
  static Entry removeTimes(Entry entry) {
    if (Counters.hasTerms(entry) && !Counters.isBase(entry)) {
      BaseTerms terms = BaseTerms.of(entry).withRestoredAmounts(List.of());
      Fallback fallback = terms.fallback();
      return Counters.replaceTerms(
          entry,
          Counters.getAmount(entry),
          Counters.listIncludedFloors(entry),
          fallback == null
              ? terms
              : terms.withJob(terms.jobId(), fallback.mapAssignments(IncrementTimes::removeTimes)),
          entry.stamp());
    }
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

  /**
   * Returns the value of the total that continues {@code total}, and has {@code sum}. It can still
   * be divided at the {@code retractionTimes}.
   */
  static byte[] encodeNextTotal(
      Entry total, BigInteger sum, Stamp stamp, List<Long> retractionTimes) {
    List<Segment> segments = new ArrayList<>(listSegments(total));
    long timeMillis = stamp.getTimeMillis();
    if (segments.getLast().firstMillis == timeMillis
        && segments.getLast().lastMillis == timeMillis) {
      segments.removeLast();
    }
    segments.add(new Segment(new RunPoint(stamp.dot().sequence(), sum), timeMillis, timeMillis));
    if (segments.size() > MAX_SEGMENT_COUNT) {
      int index = findMergeIndex(segments, retractionTimes);
      segments.add(index, segments.remove(index).mergeWith(segments.remove(index)));
    }
    return encodeTotal(segments, sum);
  }

  /**
   * Returns the index of the segment to merge with its successor. A retraction that has not arrived
   * yet most likely falls among the recent increments, or into a long gap.
   */
  private static int findMergeIndex(List<Segment> segments, List<Long> retractionTimes) {
    Comparator<Integer> byRetraction =
        Comparator.comparing(
            index ->
                retractionTimes.stream()
                    .anyMatch(segments.get(index).mergeWith(segments.get(index + 1))::spansTime));
    return IntStream.range(0, segments.size() - 1)
        .boxed()
        .min(
            byRetraction
                .thenComparing(index -> index + 1 >= segments.size() - RECENT_SEGMENT_COUNT)
                .thenComparingLong(
                    index -> computeGapMillis(segments.get(index), segments.get(index + 1)))
                .thenComparingInt(index -> index))
        .orElseThrow();
  }

  /** The gap between segments whose times overlap is negative. */
  private static long computeGapMillis(Segment first, Segment second) {
    return Math.max(first.firstMillis - second.lastMillis, second.firstMillis - first.lastMillis);
  }

  /**
   * Returns {@code moved} with the times of {@code source}, of whose run it has the increments
   * after {@code start}.
   */
  static Entry copyTimes(Entry source, RunPoint start, Entry moved) {
    if (!hasTimes(source)) {
      return moved;
    }
    List<Segment> segments = new ArrayList<>();
    for (Segment segment : listSegments(source)) {
      if (segment.end.sequence() > start.sequence()) {
        var end =
            new RunPoint(segment.end.sequence(), segment.end.amount().subtract(start.amount()));
        segments.add(new Segment(end, segment.firstMillis, segment.lastMillis));
      }
    }
    byte[] value = encodeTotal(segments, Counters.getAmount(moved));
    return Entry.of(moved.copyPrefix(moved.keyLength()), value, moved.stamp())
        .withOrdinal(moved.ordinal());
  }

  private static byte[] encodeTotal(List<Segment> segments, BigInteger sum) {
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
