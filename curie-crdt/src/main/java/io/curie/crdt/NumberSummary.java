package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.List;

/** The exact sum and the extremes of {@code count} numbers. Without any, the extremes are 0. */
public record NumberSummary(long count, BigDecimal sum, BigDecimal min, BigDecimal max) {
  /** Large numbers can cancel each other, so a partial sum may be longer than the result. */
  private static final int MAX_DIGIT_SPAN = 2 * Limits.MAX_NUMBER_LENGTH;

  private static final int OBJECT_BYTES = 256;

  public static final NumberSummary EMPTY =
      new NumberSummary(0, BigDecimal.ZERO, BigDecimal.ZERO, BigDecimal.ZERO);

  /**
   * Summarizes {@code count} copies of the scalar at {@code offset} of {@code term}, if it is a
   * number.
   */
  public static NumberSummary ofTerm(byte[] term, int offset, long count) {
    BigDecimal number = count == 0 ? null : TermCodec.decodeNumber(term, offset);
    return number == null
        ? EMPTY
        : new NumberSummary(count, number.multiply(BigDecimal.valueOf(count)), number, number);
  }

  /** Summarizes the distinct numbers that {@code record} displays in {@code field}. */
  public static NumberSummary ofField(CrdtRecord record, FieldPath field) {
    NumberSummary summary = EMPTY;
    for (byte[] term :
        IndexedField.of(field)
            .listTerms(record.openReader(), false, TermCodec.NUMBERS, Integer.MAX_VALUE)) {
      summary = summary.add(ofTerm(term, 0, 1));
    }
    return summary;
  }

  /**
   * Returns the summary of both sets of numbers.
   *
   * @throws CurieException if the numbers' digits span over {@link #MAX_DIGIT_SPAN} decimal places,
   *     which does not depend on the order of the additions
   */
  public NumberSummary add(NumberSummary other) {
    if (count == 0 || other.count == 0) {
      return count == 0 ? other : this;
    }
    BigDecimal lowest = min.min(other.min);
    BigDecimal highest = max.max(other.max);
    BigDecimal largest = lowest.abs().max(highest.abs());
    long span =
        (long) largest.precision() - largest.scale() + Math.max(sum.scale(), other.sum.scale());
    if (largest.signum() != 0 && span > MAX_DIGIT_SPAN) {
      throw createTooLargeError();
    }
    return new NumberSummary(count + other.count, sum.add(other.sum), lowest, highest);
  }

  /** Estimates the heap that this summary takes. */
  public long getSizeBytes() {
    // A digit takes under half a byte.
    return count == 0
        ? 0
        : OBJECT_BYTES + (sum.precision() + min.precision() + max.precision()) / 2;
  }

  private static CurieException createTooLargeError() {
    return CurieException.tooLarge(
        "a sum of aggregate has more than " + Limits.MAX_NUMBER_LENGTH + " digits");
  }

  /**
   * Returns the result for a client.
   *
   * @throws CurieException if the sum needs more digits than any number may have
   */
  public Response.Aggregate toAggregate() {
    if (count == 0) {
      return new Response.Aggregate(0, Value.of(0), Value.NULL, Value.NULL, Value.NULL);
    }
    if (sum.stripTrailingZeros().precision() > Limits.MAX_NUMBER_LENGTH) {
      throw createTooLargeError();
    }
    return new Response.Aggregate(
        count,
        toValue(sum),
        toValue(min),
        toValue(max),
        toValue(sum.divide(BigDecimal.valueOf(count), MathContext.DECIMAL64)));
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(count);
    if (count != 0) {
      for (BigDecimal number : List.of(sum, min, max)) {
        writer.writeInt(number.scale()).writeBytes(number.unscaledValue().toByteArray());
      }
    }
  }

  public static NumberSummary decode(ByteReader reader) {
    long count = reader.readVarLong();
    return count == 0
        ? EMPTY
        : new NumberSummary(count, readNumber(reader), readNumber(reader), readNumber(reader));
  }

  private static BigDecimal readNumber(ByteReader reader) {
    int scale = reader.readInt();
    byte[] unscaled = reader.readBytes();
    if (unscaled.length == 0) {
      throw new MalformedDataException("number has no digits");
    }
    return new BigDecimal(new BigInteger(unscaled), scale);
  }

  private static Value toValue(BigDecimal number) {
    return TermCodec.formatNumber(number.stripTrailingZeros());
  }
}
