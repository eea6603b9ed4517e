package io.curie.crdt;

import com.google.common.collect.Lists;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Condition;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Where} on one index. Its tests on records examine each field separately, so they are
 * exact and need no cross product, also for a record under {@link IndexTerms#OVERFLOW_TERM}.
 * Thread-safe.
 */
public final class TermQuery {
  private final List<byte[]> paths;

  /** One for each leading field of the index that has a condition. */
  private final List<FieldMatcher> matchers = new ArrayList<>();

  private final List<FieldMatcher> filter = new ArrayList<>();
  private final boolean includesConflicts;

  /** {@code conditions} are those of {@code where}, in the order of {@code paths}. */
  TermQuery(List<byte[]> paths, List<Condition> conditions, Where where) {
    this.paths = paths;
    for (Condition condition : conditions) {
      matchers.add(FieldMatcher.of(paths.get(matchers.size()), condition));
    }
    where
        .filter()
        .forEach(
            (field, condition) ->
                filter.add(FieldMatcher.of(EntryKey.encodePath(field), condition)));
    includesConflicts = where.includesConflicts();
  }

  /**
   * Returns the matching terms as ascending, disjoint ranges; possibly none. There is one for each
   * combination of the fields' values, so the list creates it only on access.
   */
  public List<TermRange> getRanges() {
    if (matchers.isEmpty()) {
      return List.of(TermCodec.ALL);
    }
    List<TermRange> singles = new ArrayList<>(matchers.size());
    for (FieldMatcher matcher : matchers) {
      List<TermRange> values = matcher.ranges();
      if (values.size() == 1 && values.getFirst().from().length <= IndexTerms.MAX_TERM_BYTES) {
        singles.add(values.getFirst());
      }
    }
    if (singles.size() == matchers.size()) {
      return List.of(concatenateRanges(singles));
    }
    List<List<TermRange>> factors = new ArrayList<>(matchers.size());
    for (FieldMatcher leading : matchers.subList(0, matchers.size() - 1)) {
      List<TermRange> values = new ArrayList<>(leading.ranges());
      // Only a record under the overflow term can have such a value.
      values.removeIf(value -> value.from().length > IndexTerms.MAX_TERM_BYTES);
      factors.add(values);
    }
    factors.add(matchers.getLast().ranges());
    return Lists.transform(Lists.cartesianProduct(factors), TermQuery::concatenateRanges);
  }

  /** Returns whether {@link #getRanges} contain {@code term}, which any bytes may follow. */
  public boolean containsTerm(byte[] term) {
    var reader = new ByteReader(term);
    for (FieldMatcher matcher : matchers) {
      int start = reader.position();
      TermCodec.skip(reader);
      if (!matcher.containsValue(Arrays.copyOfRange(term, start, reader.position()))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the index's field at {@code fieldIndex} matches by {@code value}. */
  public boolean containsValue(int fieldIndex, byte[] value) {
    return getMatcher(fieldIndex).containsValue(value);
  }

  /** Returns the start of all matching terms. The first {@code fieldCount} fields need equality. */
  public byte[] getPrefix(int fieldCount) {
    return concatenateValues(
        Lists.transform(matchers.subList(0, fieldCount), matcher -> matcher.ranges().getFirst()));
  }

  /** Returns whether the whole {@link Where} selects the record. */
  public boolean matches(CrdtRecord record) {
    return matchesFilter(record) && !listValues(record, includesConflicts).isEmpty();
  }

  public boolean hasFilter() {
    return !filter.isEmpty();
  }

  public boolean matchesFilter(CrdtRecord record) {
    for (FieldMatcher matcher : filter) {
      if (matcher
          .listValues(record.openReader(), includesConflicts && record.hasConflicts())
          .isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the lowest matching term (highest if descending) of the record's displayed values, or
   * null if it has none. It ignores the filter.
   */
  public byte @Nullable [] findFirstTerm(CrdtRecord record, boolean isDescending) {
    return selectFirstTerm(listValues(record, false), isDescending);
  }

  /**
   * Like {@link #findFirstTerm}, for a record that matches only by a value that is not displayed.
   */
  public byte @Nullable [] findFirstConflictingTerm(CrdtRecord record, boolean isDescending) {
    byte[] term = selectFirstTerm(listValues(record, true), isDescending);
    return term != null && listValues(record, false).isEmpty() ? term : null;
  }

  /**
   * Returns the matching values of each field of the index in ascending order, or an empty list if
   * one field has none. It ignores the filter.
   *
   * @param includesHidden whether the conflicting values that are not displayed count too
   */
  public List<List<byte[]>> listValues(CrdtRecord record, boolean includesHidden) {
    EntryReader reader = record.openReader();
    return collectValues(
        index -> getMatcher(index).listValues(reader, includesHidden && record.hasConflicts()));
  }

  /** Like {@link #listValues}. {@code matchingValues} returns those of the field at an index. */
  public List<List<byte[]>> collectValues(IntFunction<List<byte[]>> matchingValues) {
    List<List<byte[]>> valuesByField = new ArrayList<>(paths.size());
    for (int index = 0; index < paths.size(); index++) {
      List<byte[]> values = matchingValues.apply(index);
      if (values.isEmpty() && (index < matchers.size() || index == 0)) {
        return List.of();
      }
      valuesByField.add(values.isEmpty() ? FieldTerms.MISSING : values);
    }
    return valuesByField;
  }

  /** Returns the lowest term (highest if descending) of a result of {@link #listValues}, if any. */
  public static byte @Nullable [] selectFirstTerm(
      List<List<byte[]>> valuesByField, boolean isDescending) {
    if (valuesByField.isEmpty()) {
      return null;
    }
    var term = new ByteWriter();
    valuesByField.forEach(
        values -> term.writeRaw(isDescending ? values.getLast() : values.getFirst()));
    return term.toByteArray();
  }

  private FieldMatcher getMatcher(int fieldIndex) {
    return fieldIndex < matchers.size()
        ? matchers.get(fieldIndex)
        : new FieldMatcher(paths.get(fieldIndex), List.of(TermCodec.ALL));
  }

  /** All but the last of {@code ranges} have one value. */
  private static TermRange concatenateRanges(List<TermRange> ranges) {
    byte[] prefix = concatenateValues(ranges.subList(0, ranges.size() - 1));
    return new TermRange(
        EntryKey.concatenate(prefix, ranges.getLast().from()),
        EntryKey.concatenate(prefix, ranges.getLast().toExclusive()));
  }

  private static byte[] concatenateValues(List<TermRange> values) {
    byte[] prefix = {};
    for (TermRange value : values) {
      prefix = EntryKey.concatenate(prefix, value.from());
    }
    return prefix;
  }
}
