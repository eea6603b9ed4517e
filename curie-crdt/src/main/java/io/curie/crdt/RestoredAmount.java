package io.curie.crdt;

import io.curie.crdt.BaseTerms.Span;
import io.curie.crdt.IncrementTimes.Segment;
import io.curie.crdt.Subtraction.Part;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * What the increments of {@code span} add to a revert's assignment. They form one segment of their
 * run's {@link IncrementTimes}, so a {@link RetractedCounter} can divide that assignment.
 *
 * <pre>
 * restored amount = dot(run) point(lower) point(upper) varint(time) bytes(amount)
 * </pre>
 *
 * @param timeMillis that of the latest increment
 * @param amount the sum of the increments that no revert has cancelled
 */
record RestoredAmount(Span span, long timeMillis, BigInteger amount) {
  /**
   * Divides {@code span}, which lies in the run of {@code total}, at the ends of its segments.
   *
   * @param sumIncrements returns the amount of a part of {@code span}
   */
  static List<RestoredAmount> divideSpan(
      Span span, Entry total, Function<Span, BigInteger> sumIncrements) {
    List<RestoredAmount> amounts = new ArrayList<>();
    RunPoint lower = span.lower();
    for (Segment segment : IncrementTimes.listSegments(total)) {
      RunPoint upper = segment.end().min(span.upper());
      if (lower.sequence() < upper.sequence()) {
        var part = new Span(span.run(), lower, upper);
        amounts.add(new RestoredAmount(part, segment.lastMillis(), sumIncrements.apply(part)));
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
        ? new RestoredAmount(span, timeMillis, amount.add(part.amount()))
        : this;
  }

  void encode(ByteWriter writer) {
    DotCodec.encode(span.run(), writer);
    span.lower().encode(writer);
    span.upper().encode(writer);
    writer.writeVarLong(timeMillis).writeBytes(amount.toByteArray());
  }

  static RestoredAmount decode(ByteReader reader) {
    return new RestoredAmount(
        new Span(DotCodec.decode(reader), RunPoint.decode(reader), RunPoint.decode(reader)),
        reader.readVarLong(),
        Counters.decodeAmount(reader));
  }
}
