package io.curie.crdt;

import io.curie.crdt.BaseTerms.SingleWrite;
import io.curie.crdt.BaseTerms.Span;
import io.curie.crdt.CounterHistory.Range;
import io.curie.crdt.IncrementTimes.Segment;
import io.curie.crdt.Subtraction.Part;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * What the increments of {@code span} add to a revert's assignment. They form one segment of their
 * run's {@link IncrementTimes}, so a {@link RetractedCounter} can divide that assignment.
 *
 * <pre>
 * restored amount = dot(run) point(lower) point(upper) varint(time) bytes(amount) byte(cancelled)
 * </pre>
 *
 * @param timeMillis that of the latest increment
 * @param amount the sum of the increments that no revert has cancelled
 * @param isCancelled whether reverts have cancelled all of them, so that their time does not count
 */
record RestoredAmount(Span span, long timeMillis, BigInteger amount, boolean isCancelled) {
  /** Divides {@code span}, which lies in the run of {@code total}, at the ends of its segments. */
  static List<RestoredAmount> divideSpan(
      Span span, Entry total, CounterHistory counter, List<Subtraction> subtractions) {
    List<RestoredAmount> amounts = new ArrayList<>();
    RunPoint lower = span.lower();
    for (Segment segment : IncrementTimes.listSegments(total)) {
      RunPoint upper = segment.end().min(span.upper());
      if (lower.sequence() < upper.sequence()) {
        var part = new Span(span.run(), lower, upper);
        Range range = Range.of(total.copyPrefix(total.pathLength()), part);
        amounts.add(
            new RestoredAmount(
                part,
                segment.lastMillis(),
                counter.sumForeignIncrements(range, subtractions),
                counter.isCancelled(range, subtractions)));
        lower = upper;
      }
    }
    return amounts;
  }

  static BigInteger sumAmounts(List<RestoredAmount> amounts) {
    return amounts.stream().map(RestoredAmount::amount).reduce(BigInteger.ZERO, BigInteger::add);
  }

  /** Returns this amount without the increment of {@code run} that {@code part} cancels. */
  RestoredAmount applyPart(Dot run, Part part) {
    // A rejoin does not rename the run of the span.
    return BaseTerms.isSameDot(span.run(), run) && span.contains(span.run(), part.sequence())
        ? addAmount(part.amount())
        : this;
  }

  /** Returns this amount without the assigned number that has the dot of {@code write}. */
  RestoredAmount subtractNumber(SingleWrite write) {
    return isNumber()
            && BaseTerms.isSameDot(span.run(), write.dot())
            && write.amount().signum() != 0
        ? addAmount(write.amount().negate())
        : this;
  }

  /** Returns whether this is the assignment's own number, which has a span without increments. */
  boolean isNumber() {
    return span.lower().equals(span.upper());
  }

  /**
   * A form's base keeps the number that it has read from an earlier retraction. So the {@code
   * amounts} in that number get the base's time, and so does the number of their {@code
   * assignment}.
   *
   * @param terms those of the {@code assignment}
   */
  static List<RestoredAmount> applyBases(
      List<RestoredAmount> amounts, Entry assignment, BaseTerms terms, List<Entry> bases) {
    List<RestoredAmount> result = new ArrayList<>(amounts);
    for (Entry base : bases) {
      BaseTerms read = BaseTerms.of(base);
      boolean hasReadAssignment = read.containsSingleWrite(assignment.getDot());
      if (hasReadAssignment && result.stream().noneMatch(RestoredAmount::isNumber)) {
        Dot dot =
            terms.singleWrites().isEmpty()
                ? RevertPlan.UNTIMED_STAMP.dot()
                : terms.singleWrites().getFirst().dot();
        BigInteger number =
            Counters.getAmount(assignment).subtract(sumAmounts(terms.restoredAmounts()));
        if (number.signum() != 0) {
          result.add(
              new RestoredAmount(new Span(dot, RunPoint.START, RunPoint.START), 0, number, false));
        }
      }
      long baseMillis = base.stamp().getTimeMillis();
      result.replaceAll(
          each ->
              each.timeMillis < baseMillis
                      && (each.isNumber()
                          ? hasReadAssignment
                          : each.span.subtract(read.spans()).isEmpty())
                  ? new RestoredAmount(each.span, baseMillis, each.amount, each.isCancelled)
                  : each);
    }
    return result;
  }

  /** Returns the assignments of a {@code counter} that are absorbed by one that remains. */
  static List<Entry> selectAbsorbed(List<Entry> counter) {
    List<Entry> remaining = Entries.filter(counter, Counters::isProperAssignment);
    List<Entry> absorbed = new ArrayList<>();
    for (Entry assignment : List.copyOf(remaining)) {
      if (remaining.stream().anyMatch(other -> isAbsorbed(assignment, other))) {
        remaining.remove(assignment);
        absorbed.add(assignment);
      }
    }
    return absorbed;
  }

  /**
   * Returns whether {@code assignment} has no number of its own, and all its increments that {@code
   * other} lacks are cancelled. It would then list only a part of that value as a conflict.
   */
  private static boolean isAbsorbed(Entry assignment, Entry other) {
    if (!Counters.hasTerms(assignment)
        || !Counters.hasTerms(other)
        || !hasRestoredTime(assignment)) {
      return false;
    }
    BaseTerms terms = BaseTerms.of(assignment);
    List<Span> otherSpans = BaseTerms.of(other).spans();
    List<RestoredAmount> own =
        terms.restoredAmounts().stream()
            .filter(each -> !each.span.subtract(otherSpans).isEmpty())
            .toList();
    return terms.fallback() == null
        && !own.isEmpty()
        && own.stream().allMatch(RestoredAmount::isCancelled);
  }

  private RestoredAmount addAmount(BigInteger difference) {
    BigInteger sum = amount.add(difference);
    return new RestoredAmount(span, timeMillis, sum, sum.signum() == 0);
  }

  /**
   * Returns {@code entries} without the times of cancelled increments. A revert has given the
   * latest time of the restored ones to its increment of 0, and to an assignment that has no number
   * of its own.
   */
  static List<Entry> omitCancelledTimes(List<Entry> entries) {
    List<Entry> result = entries;
    for (Entry assignment : Entries.filter(entries, Counters::hasTerms)) {
      List<RestoredAmount> amounts = BaseTerms.of(assignment).restoredAmounts();
      long remainingMillis = findLatestMillis(assignment);
      for (RestoredAmount cancelled : amounts) {
        if (cancelled.timeMillis > remainingMillis) {
          result = new ArrayList<>(result);
          result.replaceAll(
              entry ->
                  entry.hasCommonPrefix(assignment, assignment.pathLength() + 1)
                          && entry.stamp().getTimeMillis() == cancelled.timeMillis
                          && hasRestoredTime(entry)
                      ? entry.withStamp(entry.stamp().withTimeMillis(remainingMillis))
                      : entry);
        }
      }
    }
    return Subtraction.omitCancelledTotals(result);
  }

  /** Returns the latest time of the uncancelled amounts that {@code entry} restores, or 0. */
  static long findLatestMillis(Entry entry) {
    return !Counters.hasTerms(entry)
        ? 0
        : BaseTerms.of(entry).restoredAmounts().stream()
            .filter(each -> !each.isCancelled)
            .mapToLong(RestoredAmount::timeMillis)
            .max()
            .orElse(0);
  }

  private static boolean hasRestoredTime(Entry entry) {
    if (Counters.hasTerms(entry)) {
      BaseTerms terms = BaseTerms.of(entry);
      return !Counters.isBase(entry)
          && terms.singleWrites().isEmpty()
          && Counters.getAmount(entry).equals(sumAmounts(terms.restoredAmounts()));
    }
    return entry.isTotal()
        && Counters.isContinuable(entry)
        && Counters.getRun(entry).equals(entry.getDot())
        && Counters.getAmount(entry).signum() == 0;
  }

  void encode(ByteWriter writer) {
    DotCodec.encode(span.run(), writer);
    span.lower().encode(writer);
    span.upper().encode(writer);
    writer.writeVarLong(timeMillis).writeBytes(amount.toByteArray()).writeBoolean(isCancelled);
  }

  static RestoredAmount decode(ByteReader reader) {
    return new RestoredAmount(
        new Span(DotCodec.decode(reader), RunPoint.decode(reader), RunPoint.decode(reader)),
        reader.readVarLong(),
        Counters.decodeAmount(reader),
        reader.readBoolean());
  }
}
