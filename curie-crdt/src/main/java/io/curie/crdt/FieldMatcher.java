package io.curie.crdt;

import io.curie.protocol.Condition;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one field.
 *
 * @param ranges the matching values as ascending, disjoint ranges
 */
record FieldMatcher(byte[] path, List<TermRange> ranges) {
  static FieldMatcher of(byte[] path, Condition condition) {
    return new FieldMatcher(path, createRanges(condition));
  }

  /** Returns the field's matching values in ascending order. */
  List<byte[]> listValues(EntryReader reader, boolean includesConflicts) {
    if (ranges.isEmpty()) {
      return List.of();
    }
    var span = new TermRange(ranges.getFirst().from(), ranges.getLast().toExclusive());
    List<byte[]> values =
        includesConflicts
            ? FieldTerms.listConcurrent(reader, path, span, Integer.MAX_VALUE)
            : FieldTerms.list(reader, path, span, Integer.MAX_VALUE);
    if (ranges.size() > 1) {
      values.removeIf(value -> !containsValue(value));
    }
    return values;
  }

  boolean containsValue(byte[] value) {
    // Only an "in" has several ranges, each of which starts at its one value.
    return ranges.size() == 1
        ? ranges.getFirst().contains(value)
        : Collections.binarySearch(
                ranges,
                new TermRange(value, value),
                (left, right) -> Arrays.compareUnsigned(left.from(), right.from()))
            >= 0;
  }

  private static List<TermRange> createRanges(Condition condition) {
    return switch (condition) {
      case Condition.Equal equal -> createPointRanges(List.of(equal.value()));
      case Condition.In in -> createPointRanges(in.values());
      case Condition.Range range -> createBoundedRanges(range.lower(), range.upper());
    };
  }

  private static List<TermRange> createPointRanges(List<Value> values) {
    SortedSet<byte[]> terms = new TreeSet<>(Arrays::compareUnsigned);
    values.forEach(value -> terms.add(TermCodec.encode(value)));
    List<TermRange> ranges = new ArrayList<>(terms.size());
    terms.forEach(term -> ranges.add(new TermRange(term, EntryKey.getSuccessor(term))));
    return ranges;
  }

  private static List<TermRange> createBoundedRanges(
      Condition.@Nullable Bound lower, Condition.@Nullable Bound upper) {
    Condition.Bound anyBound = lower != null ? lower : upper;
    TermRange type =
        anyBound != null && anyBound.value() instanceof Value.StringValue
            ? TermCodec.createTagRange(TermCodec.STRING, TermCodec.STRING)
            : TermCodec.createTagRange(TermCodec.NEGATIVE, TermCodec.POSITIVE);
    byte[] from = lower == null ? type.from() : encodeBound(lower.value(), !lower.inclusive());
    byte[] to = upper == null ? type.toExclusive() : encodeBound(upper.value(), upper.inclusive());
    return Arrays.compareUnsigned(from, to) < 0 ? List.of(new TermRange(from, to)) : List.of();
  }

  private static byte[] encodeBound(Value value, boolean isAfterValue) {
    byte[] term = TermCodec.encode(value);
    return isAfterValue ? EntryKey.getSuccessor(term) : term;
  }
}
