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
  private final List<IndexedField> paths;

  /** One for each leading field of the index that has a condition. */
  private final List<FieldMatcher> matchers = new ArrayList<>();

  private final List<FieldMatcher> filter = new ArrayList<>();
  private final boolean includesConflicts;

  /** For each of {@link #filter}, the field of the index that determines its result, or -1. */
  private final int[] filterFieldIndexes;

  /** {@code conditions} are those of {@code where}, in the order of {@code paths}. */
  TermQuery(List<IndexedField> paths, List<Condition> conditions, Where where) {
    this.paths = paths;
    for (Condition condition : conditions) {
      matchers.add(FieldMatcher.of(paths.get(matchers.size()), condition));
    }
    where
        .filter()
        .forEach((field, condition) -> filter.add(createFilter(IndexedField.of(field), condition)));
    includesConflicts = where.includesConflicts();
    if (testsValues()) {
      filter.add(matchers.getLast());
    }
    filterFieldIndexes = new int[filter.size()];
    for (int index = 0; index < filter.size(); index++) {
      filterFieldIndexes[index] =
          includesConflicts ? -1 : findFieldIndex(filter.get(index).field());
    }
  }

  /** A count groups only the values that {@code where} matches, so a group's listing does too. */
  private FieldMatcher createFilter(IndexedField field, Condition condition) {
    FieldMatcher matcher = FieldMatcher.of(field, condition);
    int fieldIndex = findFieldIndex(field);
    if (!(condition instanceof Condition.InGroup)
        || fieldIndex < 0
        || fieldIndex >= matchers.size()) {
      return matcher;
    }
    FieldMatcher leading = matchers.get(fieldIndex);
    return new FieldMatcher(
        field,
        matcher.ranges(),
        value -> leading.matchesValue(value) && matcher.matchesValue(value));
  }

  private int findFieldIndex(IndexedField field) {
    for (int index = 0; index < paths.size(); index++) {
      if (paths.get(index).function() == field.function()
          && Arrays.equals(paths.get(index).path(), field.path())) {
        return index;
      }
    }
    return -1;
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

  /** Returns whether the conditions match {@code term}, which any bytes may follow. */
  public boolean containsTerm(byte[] term) {
    var reader = new ByteReader(term);
    for (FieldMatcher matcher : matchers) {
      int start = reader.position();
      TermCodec.skip(reader);
      if (!matcher.matchesValue(Arrays.copyOfRange(term, start, reader.position()))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the index's field at {@code fieldIndex} matches by {@code value}. */
  public boolean containsValue(int fieldIndex, byte[] value) {
    return getMatcher(fieldIndex).matchesValue(value);
  }

  /** Returns the start of all matching terms. The first {@code fieldCount} fields need equality. */
  public byte[] getPrefix(int fieldCount) {
    return concatenateValues(
        Lists.transform(matchers.subList(0, fieldCount), matcher -> matcher.ranges().getFirst()));
  }

  /** Returns whether the whole {@link Where} selects the record. */
  public boolean matches(CrdtRecord record) {
    return matchesFilter(record) && hasMatchingTerm(record);
  }

  /** Returns whether one of the record's terms matches. It ignores the filter. */
  public boolean hasMatchingTerm(CrdtRecord record) {
    return !listValues(record, false).isEmpty()
        || (includesConflicts && !listValues(record, true).isEmpty());
  }

  /** Returns false if the filter rejects a record whose only term starts {@code term}. */
  public boolean mayPassFilter(byte[] term) {
    for (int index = 0; index < filterFieldIndexes.length; index++) {
      int fieldIndex = filterFieldIndexes[index];
      if (fieldIndex >= 0
          && !filter
              .get(index)
              .matchesValue(
                  Arrays.copyOfRange(
                      term,
                      IndexTerms.getPrefixLength(term, fieldIndex),
                      IndexTerms.getPrefixLength(term, fieldIndex + 1)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether {@link #mayPassFilter} is exact, because the index has all fields of the
   * filter.
   */
  public boolean isFilterIndexed() {
    return Arrays.stream(filterFieldIndexes).allMatch(fieldIndex -> fieldIndex >= 0);
  }

  /** Returns whether {@link #mayPassFilter} can be false. */
  public boolean filtersTerms() {
    for (int fieldIndex : filterFieldIndexes) {
      if (fieldIndex >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a term in {@link #getRanges} may still fail {@link #containsTerm}. */
  public boolean testsValues() {
    return !matchers.isEmpty() && matchers.getLast().valueTest() != null;
  }

  /**
   * Returns the matching values of the index's field at {@code fieldIndex} if the record lacks it.
   */
  public List<byte[]> listAbsentValues(int fieldIndex) {
    return containsValue(fieldIndex, FieldTerms.MISSING.getFirst())
        ? FieldTerms.MISSING
        : List.of();
  }

  public boolean hasFilter() {
    return !filter.isEmpty();
  }

  public boolean matchesFilter(CrdtRecord record) {
    for (FieldMatcher matcher : filter) {
      if (!matcher.matchesRecord(record, includesConflicts)) {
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
        index -> {
          FieldMatcher matcher = getMatcher(index);
          return matcher.retainMatches(
              matcher.listValues(reader, includesHidden && record.hasConflicts()));
        });
  }

  /** Like {@link #listValues}. {@code matchingValues} returns those of the field at an index. */
  public List<List<byte[]>> collectValues(IntFunction<List<byte[]>> matchingValues) {
    List<List<byte[]>> valuesByField = new ArrayList<>(paths.size());
    for (int index = 0; index < paths.size(); index++) {
      List<byte[]> values = matchingValues.apply(index);
      if (values.isEmpty() || (index == 0 && values.getFirst()[0] == TermCodec.MISSING)) {
        return List.of();
      }
      valuesByField.add(values);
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
        : new FieldMatcher(paths.get(fieldIndex), List.of(TermCodec.ALL), null);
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
