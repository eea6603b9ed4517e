package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes whose sum is the number of a {@linkplain Counters base}, or that a revert has added to
 * an assignment. They let a {@link Cancellation} take a job's part out of that number.
 *
 * <pre>
 * terms = list(dot(run) point(lower) point(upper)) list(dot bytes(amount))
 *         list(long(id of a subtraction) varint(sequence)) varint(job id)
 *         nullable(dot list(bytes(key) bytes(value) dot varint(timestamp)))
 *         [list({@link RestoredAmount})]
 * </pre>
 *
 * @param cancelledSequences by {@link Subtraction#id}, the sequence up to which the number already
 *     lacks the job's increments
 * @param jobId 0 unless the base is one of the {@link JobBases}, or the assignment stands for one
 * @param fallback null unless an assignment stands for a job's base
 * @param restoredAmounts empty unless a revert has restored increments, and in a context
 */
record BaseTerms(
    List<Span> spans,
    List<SingleWrite> singleWrites,
    Map<Long, Long> cancelledSequences,
    long jobId,
    @Nullable Fallback fallback,
    List<RestoredAmount> restoredAmounts) {
  static final BaseTerms EMPTY = new BaseTerms(List.of(), List.of(), Map.of());

  BaseTerms(List<Span> spans, List<SingleWrite> singleWrites, Map<Long, Long> cancelledSequences) {
    this(spans, singleWrites, cancelledSequences, 0, null);
  }

  BaseTerms(
      List<Span> spans,
      List<SingleWrite> singleWrites,
      Map<Long, Long> cancelledSequences,
      long jobId,
      @Nullable Fallback fallback) {
    this(spans, singleWrites, cancelledSequences, jobId, fallback, List.of());
  }

  /** The increments of {@code run} after {@code lower} and up to {@code upper}. */
  record Span(Dot run, RunPoint lower, RunPoint upper) {
    boolean contains(Dot otherRun, long sequence) {
      return run.equals(otherRun) && lower.sequence() < sequence && sequence <= upper.sequence();
    }

    /** Returns what {@code others} leave of this span. */
    List<Span> subtract(List<Span> others) {
      List<Span> rests = List.of(this);
      for (Span other : others) {
        if (isSameDot(run, other.run)) {
          rests =
              rests.stream()
                  .flatMap(
                      rest ->
                          Stream.of(
                              new Span(run, rest.lower, rest.upper.min(other.lower)),
                              new Span(run, rest.lower.max(other.upper), rest.upper)))
                  .filter(rest -> rest.lower.sequence() < rest.upper.sequence())
                  .toList();
        }
      }
      return rests;
    }
  }

  /**
   * The restored {@code assignments} that count once the increment of {@code form} is cancelled.
   */
  record Fallback(Dot form, List<Entry> assignments) {
    Fallback mapAssignments(UnaryOperator<Entry> mapper) {
      return new Fallback(form, assignments.stream().map(mapper).toList());
    }
  }

  /** An idempotent increment, or an assignment with what it adds to the increments. */
  record SingleWrite(Dot dot, BigInteger amount) {}

  /** Returns the terms of the number that a counter's sorted {@code entries} display. */
  static BaseTerms collect(List<Entry> entries) {
    List<Span> spans = new ArrayList<>();
    List<SingleWrite> singleWrites = new ArrayList<>();
    Map<Long, Long> cancelledSequences = new TreeMap<>();
    Set<Long> ids = new HashSet<>();
    List<Entry> increments = Counters.selectIncrements(entries);
    for (Entry entry : increments) {
      Long id = Counters.findIncrementId(entry);
      if (id != null && ids.add(id)) {
        singleWrites.add(new SingleWrite(entry.getDot(), Counters.getAmount(entry)));
      } else if (Counters.isContinuable(entry)) {
        RunPoint point = RunPoint.of(entry);
        spans.add(
            entry.isTotal()
                ? new Span(Counters.getRun(entry), RunPoint.START, point)
                : new Span(Counters.getRun(entry), point, spans.removeLast().upper));
      }
    }
    for (Subtraction subtraction : Subtraction.listEffective(increments)) {
      cancelledSequences.put(subtraction.id(), subtraction.getLastSequence());
    }
    Entry assignment = Counters.findDisplayedAssignment(entries);
    BigInteger offset = Counters.getValue(entries).subtract(Counters.getValue(increments));
    if (assignment != null && !Counters.isBase(assignment)) {
      // The terms of a restored assignment stand for its number.
      singleWrites.add(
          new SingleWrite(
              assignment.getDot(), Counters.hasTerms(assignment) ? BigInteger.ZERO : offset));
    }
    if (assignment != null && Counters.hasTerms(assignment) && offset.signum() != 0) {
      BaseTerms inherited = of(assignment);
      spans.addAll(inherited.spans);
      inherited.singleWrites.stream()
          .filter(write -> singleWrites.stream().noneMatch(each -> isSameDot(each.dot, write.dot)))
          .forEach(singleWrites::add);
      inherited.cancelledSequences.forEach(
          (id, sequence) -> cancelledSequences.merge(id, sequence, Math::max));
    }
    return new BaseTerms(mergeSpans(spans), singleWrites, cancelledSequences);
  }

  BaseTerms withJob(long newJobId, @Nullable Fallback newFallback) {
    return new BaseTerms(
        spans, singleWrites, cancelledSequences, newJobId, newFallback, restoredAmounts);
  }

  BaseTerms withSpans(List<Span> newSpans) {
    return new BaseTerms(
        newSpans, singleWrites, cancelledSequences, jobId, fallback, restoredAmounts);
  }

  BaseTerms withRestoredAmounts(List<RestoredAmount> amounts) {
    return new BaseTerms(spans, singleWrites, cancelledSequences, jobId, fallback, amounts);
  }

  /** Returns the union of {@code unsorted} as disjoint spans. */
  static List<Span> mergeSpans(List<Span> unsorted) {
    List<Span> spans = new ArrayList<>(unsorted);
    spans.sort(Comparator.comparing(Span::run).thenComparingLong(span -> span.lower.sequence()));
    List<Span> merged = new ArrayList<>();
    for (Span span : spans) {
      Span last = merged.isEmpty() ? null : merged.getLast();
      if (last != null
          && last.run.equals(span.run)
          && span.lower.sequence() <= last.upper.sequence()) {
        merged.set(merged.size() - 1, new Span(span.run, last.lower, last.upper.max(span.upper)));
      } else {
        merged.add(span);
      }
    }
    return merged;
  }

  /** Returns whether the dots are equal, except for the renaming by a {@link Fork}. */
  static boolean isSameDot(Dot first, Dot second) {
    return first.sequence() == second.sequence()
        && Actor.isSameWriter(first.actor(), second.actor());
  }

  boolean containsIncrement(Dot run, long sequence) {
    return spans.stream().anyMatch(span -> span.contains(run, sequence));
  }

  static boolean containsIncrement(List<Span> spans, Dot dot) {
    return spans.stream()
        .anyMatch(
            span ->
                Actor.isSameWriter(span.run().actor(), dot.actor())
                    && span.run().sequence() <= dot.sequence()
                    && span.contains(span.run(), dot.sequence()));
  }

  boolean containsSingleWrite(Dot dot) {
    return singleWrites.stream().anyMatch(write -> isSameDot(write.dot, dot));
  }

  /**
   * Divides each span at {@code fork}, or lists it whole under both names if that point is unknown.
   *
   * @param getForkPoint returns the last point of a run before the fork, or {@link RunPoint#START}
   */
  BaseTerms rename(Fork fork, Function<Dot, RunPoint> getForkPoint) {
    List<Span> renamed = new ArrayList<>();
    for (Span span : spans) {
      Dot run = fork.renameRun(span.run, span.upper.sequence());
      if (run.equals(span.run)) {
        renamed.add(span);
        continue;
      }
      RunPoint start = getForkPoint.apply(span.run);
      RunPoint end = start.equals(RunPoint.START) ? span.upper : start;
      if (fork.rename(span.run).equals(span.run) && span.lower.sequence() < end.sequence()) {
        renamed.add(new Span(span.run, span.lower, end));
      }
      RunPoint lower = start.max(span.lower);
      renamed.add(
          new Span(run, lower.subtract(start.amount()), span.upper.subtract(start.amount())));
    }
    return new BaseTerms(
        renamed, singleWrites, cancelledSequences, jobId, fallback, restoredAmounts);
  }

  /** Decodes an entry that {@link Counters#hasTerms}. */
  static BaseTerms of(Entry base) {
    ByteReader reader = Counters.readDetails(base);
    List<Span> spans =
        reader.readList(
            input ->
                new Span(DotCodec.decode(input), RunPoint.decode(input), RunPoint.decode(input)));
    List<SingleWrite> singleWrites =
        reader.readList(
            input -> new SingleWrite(DotCodec.decode(input), Counters.decodeAmount(input)));
    Map<Long, Long> cancelledSequences = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      cancelledSequences.put(reader.readLong(), reader.readVarLong());
    }
    return new BaseTerms(
        spans,
        singleWrites,
        cancelledSequences,
        reader.readVarLong(),
        reader.readNullable(
            input -> new Fallback(DotCodec.decode(input), input.readList(BaseTerms::decodeEntry))),
        reader.hasRemaining() ? reader.readList(RestoredAmount::decode) : List.of());
  }

  private static Entry decodeEntry(ByteReader reader) {
    return Entry.of(
        reader.readBytes(),
        reader.readBytes(),
        new Stamp(DotCodec.decode(reader), reader.readVarLong()));
  }

  private static void encodeEntry(Entry entry, ByteWriter writer) {
    writer
        .writeBytes(entry.copyPrefix(entry.keyLength()))
        .writeBytes(entry.readValue().readRaw(entry.valueLength()));
    DotCodec.encode(entry.getDot(), writer);
    writer.writeVarLong(entry.stamp().timestampMillis());
  }

  byte[] toBytes() {
    var writer = new ByteWriter();
    writer.writeList(
        spans,
        (span, output) -> {
          DotCodec.encode(span.run, output);
          span.lower.encode(output);
          span.upper.encode(output);
        });
    writer.writeList(
        singleWrites,
        (write, output) -> {
          DotCodec.encode(write.dot, output);
          output.writeBytes(write.amount.toByteArray());
        });
    writer.writeVarInt(cancelledSequences.size());
    cancelledSequences.forEach((id, sequence) -> writer.writeLong(id).writeVarLong(sequence));
    writer
        .writeVarLong(jobId)
        .writeNullable(
            fallback,
            (each, output) -> {
              DotCodec.encode(each.form, output);
              output.writeList(each.assignments, BaseTerms::encodeEntry);
            });
    if (!restoredAmounts.isEmpty()) {
      writer.writeList(restoredAmounts, RestoredAmount::encode);
    }
    return writer.toByteArray();
  }
}
