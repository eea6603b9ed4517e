package io.curie.crdt;

import io.curie.protocol.Condition;
import io.curie.protocol.Value;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one field.
 *
 * @param ranges the values that may match, as ascending, disjoint ranges
 * @param valueTest null if all of those values match
 */
record FieldMatcher(
    IndexedField field, List<TermRange> ranges, @Nullable Predicate<byte[]> valueTest) {
  /** Like a {@link Condition.In}, whose limit applies only to the lists of requests. */
  static FieldMatcher ofValues(IndexedField field, List<Value> values) {
    return new FieldMatcher(field, new ConditionRanges(field).createPointRanges(values), null);
  }

  static FieldMatcher of(IndexedField field, Condition condition) {
    return new FieldMatcher(
        field,
        new ConditionRanges(field).createRanges(condition),
        condition.needsValueTest() ? createValueTest(field, condition) : null);
  }

  /**
   * Returns the field's values in {@link #ranges}, in ascending order. Without any at all, its
   * value is {@link FieldTerms#MISSING}.
   */
  List<byte[]> listValues(EntryReader reader, boolean includesConflicts) {
    if (ranges.isEmpty()) {
      return List.of();
    }
    var span = new TermRange(ranges.getFirst().from(), ranges.getLast().toExclusive());
    List<byte[]> values = field.listTerms(reader, includesConflicts, span, Integer.MAX_VALUE);
    if (values.isEmpty()
        && span.from()[0] == TermCodec.MISSING
        && field.listTerms(reader, includesConflicts, TermCodec.ALL, 1).isEmpty()) {
      return FieldTerms.MISSING;
    }
    if (ranges.size() > 1) {
      values.removeIf(value -> !containsValue(value));
    }
    return values;
  }

  /** A conflicting value does not make a field present that is displayed as absent. */
  boolean matchesRecord(CrdtRecord record, boolean includesConflicts) {
    return !retainMatches(listValues(record.openReader(), false)).isEmpty()
        || (includesConflicts
            && record.hasConflicts()
            && !retainMatches(listValues(record.openReader(), true)).isEmpty());
  }

  /** Returns the {@code values} that pass the {@link #valueTest}. */
  List<byte[]> retainMatches(List<byte[]> values) {
    return valueTest == null ? values : values.stream().filter(valueTest).toList();
  }

  boolean matchesValue(byte[] value) {
    return containsValue(value) && (valueTest == null || valueTest.test(value));
  }

  boolean containsValue(byte[] value) {
    if (ranges.size() == 1) {
      return ranges.getFirst().contains(value);
    }
    int index =
        Collections.binarySearch(
            ranges,
            new TermRange(value, value),
            (left, right) -> Arrays.compareUnsigned(left.from(), right.from()));
    return index >= 0 || (index < -1 && ranges.get(-index - 2).contains(value));
  }

  private static Predicate<byte[]> createValueTest(IndexedField field, Condition condition) {
    if (condition instanceof Condition.InGroup group) {
      var labels = new GroupLabels(group.bucket(), group.bounds());
      byte[] expected = TermCodec.encode(group.label());
      return value -> Arrays.equals(labels.getLabel(value), expected);
    }
    var similar = (Condition.Similar) condition;
    int[] text = field.applyFunction(similar.text()).codePoints().toArray();
    return value ->
        new EditDistance(text, TermCodec.decode(value).asString().codePoints().toArray())
            .isAtMost(similar.maxEditCount());
  }
}
