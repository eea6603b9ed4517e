package io.curie.crdt;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.curie.protocol.Condition;
import io.curie.protocol.DateBucket;
import io.curie.protocol.Value;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the conditions on {@code field} to ascending, disjoint ranges of its values. */
record ConditionRanges(IndexedField field) {
  private static final LocalDate FIRST_DAY = LocalDate.of(0, 1, 1);
  private static final LocalDate LAST_DAY = LocalDate.of(9999, 12, 31);
  private static final TermRange STRINGS =
      TermCodec.createTagRange(TermCodec.STRING, TermCodec.STRING);

  /**
   * The result is exact, or a superset if the condition {@linkplain Condition#needsValueTest needs
   * a test}.
   */
  List<TermRange> createRanges(Condition condition) {
    return switch (condition) {
      case Condition.Equal equal -> List.of(createPointRange(encodeOperand(equal.value())));
      case Condition.In in -> createPointRanges(in.values());
      case Condition.Range range -> createBoundedRanges(range.lower(), range.upper());
      case Condition.Prefix prefix ->
          List.of(createPrefixRange(field.applyFunction(prefix.text())));
      case Condition.Exists(boolean isExpected) ->
          isExpected
              ? List.of(TermCodec.createTagRange(TermCodec.FALSE, TermCodec.STRING))
              : List.of(
                  createPointRange(new byte[] {TermCodec.MISSING}),
                  createPointRange(new byte[] {TermCodec.NULL}));
      case Condition.NotEqual other ->
          createComplement(createPointRange(encodeOperand(other.value())));
      case Condition.Similar _ -> List.of(STRINGS);
      case Condition.InGroup(DateBucket bucket, List<Value> bounds, Value label) ->
          bucket == null
              ? createBandRanges(bounds, label)
              : List.of(createPeriodRange(bucket, label));
    };
  }

  List<TermRange> createPointRanges(List<Value> values) {
    List<TermRange> ranges = new ArrayList<>(values.size());
    for (byte[] term :
        values.stream().map(this::encodeOperand).sorted(Arrays::compareUnsigned).toList()) {
      if (ranges.isEmpty() || !Arrays.equals(ranges.getLast().from(), term)) {
        ranges.add(createPointRange(term));
      }
    }
    return ranges;
  }

  private List<TermRange> createBoundedRanges(
      Condition.@Nullable Bound lower, Condition.@Nullable Bound upper) {
    Condition.Bound anyBound = lower != null ? lower : upper;
    TermRange type =
        anyBound != null && anyBound.value() instanceof Value.StringValue
            ? STRINGS
            : TermCodec.NUMBERS;
    byte[] from = lower == null ? type.from() : encodeBound(lower.value(), !lower.inclusive());
    byte[] to = upper == null ? type.toExclusive() : encodeBound(upper.value(), upper.inclusive());
    return Arrays.compareUnsigned(from, to) < 0 ? List.of(new TermRange(from, to)) : List.of();
  }

  private byte[] encodeBound(Value value, boolean isAfterValue) {
    byte[] term = encodeOperand(value);
    return isAfterValue ? EntryKey.getSuccessor(term) : term;
  }

  private byte[] encodeOperand(Value value) {
    return field.applyFunction(TermCodec.encode(value));
  }

  private static List<TermRange> createBandRanges(List<Value> bounds, Value label) {
    byte[] end = TermCodec.NUMBERS.toExclusive();
    if (label instanceof Value.NullValue) {
      return createComplement(new TermRange(TermCodec.encode(bounds.getFirst()), end));
    }
    return List.of(
        new TermRange(
            TermCodec.encode(label),
            bounds.stream()
                .filter(bound -> Value.compareScalars(bound, label) > 0)
                .findFirst()
                .map(TermCodec::encode)
                .orElse(end)));
  }

  private static TermRange createPeriodRange(DateBucket bucket, Value label) {
    if (label instanceof Value.NullValue) {
      return TermCodec.ALL;
    }
    LocalDate firstDay = requireNonNull(bucket.findFirstDay(label.asString()));
    return new TermRange(
        createPrefixRange(Comparators.max(firstDay, FIRST_DAY).toString()).from(),
        createPrefixRange(Comparators.min(bucket.getLastDay(firstDay), LAST_DAY).toString())
            .toExclusive());
  }

  private static TermRange createPrefixRange(String prefix) {
    byte[] term = TermCodec.encode(Value.of(prefix));
    return new TermRange(term, EntryKey.getSuccessor(Arrays.copyOf(term, term.length - 1)));
  }

  private static List<TermRange> createComplement(TermRange range) {
    return List.of(
        new TermRange(TermCodec.ALL.from(), range.from()),
        new TermRange(range.toExclusive(), TermCodec.ALL.toExclusive()));
  }

  private static TermRange createPointRange(byte[] term) {
    return new TermRange(term, EntryKey.getSuccessor(term));
  }
}
