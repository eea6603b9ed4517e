package io.curie.crdt;

import com.google.common.collect.Lists;
import io.curie.protocol.ByteWriter;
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
 * A filter on one index. Its tests on records examine each field separately, so they are exact and
 * need no cross product, also for a record under {@link IndexTerms#OVERFLOW_TERM}. Thread-safe.
 */
public final class TermQuery {
  private final List<byte[]> paths;

  /** For each field that has a condition, the matching values as ascending, disjoint ranges. */
  private final List<List<TermRange>> rangesByField = new ArrayList<>();

  TermQuery(List<byte[]> paths, List<Condition> conditions) {
    this.paths = paths;
    conditions.forEach(condition -> rangesByField.add(createRanges(condition)));
  }

  /**
   * Returns the matching terms as ascending, disjoint ranges; possibly none. Each range repeats the
   * values of the leading fields, so the list creates it only on access.
   */
  public List<TermRange> getRanges() {
    if (rangesByField.isEmpty()) {
      return List.of(TermCodec.ALL);
    }
    byte[] prefix = getPrefix(rangesByField.size() - 1);
    if (prefix.length > IndexTerms.MAX_TERM_BYTES) {
      return List.of(); // Only a record under the overflow term can match.
    }
    return Lists.transform(
        rangesByField.getLast(),
        range ->
            new TermRange(
                EntryKey.concatenate(prefix, range.from()),
                EntryKey.concatenate(prefix, range.toExclusive())));
  }

  /** Returns the start of all matching terms. The first {@code fieldCount} fields need equality. */
  public byte[] getPrefix(int fieldCount) {
    byte[] prefix = {};
    for (List<TermRange> equality : rangesByField.subList(0, fieldCount)) {
      prefix = EntryKey.concatenate(prefix, equality.getFirst().from());
    }
    return prefix;
  }

  public boolean matches(CrdtRecord record) {
    return findFirstTerm(record, false) != null;
  }

  /** Returns the record's lowest matching term (highest if descending), or null if it has none. */
  public byte @Nullable [] findFirstTerm(CrdtRecord record, boolean isDescending) {
    EntryReader reader = record.openReader();
    var term = new ByteWriter();
    for (int index = 0; index < paths.size(); index++) {
      List<byte[]> values = listMatchingValues(reader, index);
      if (values.isEmpty()) {
        return null;
      }
      term.writeRaw(isDescending ? values.getLast() : values.getFirst());
    }
    return term.toByteArray();
  }

  /** Returns the distinct groups of the record's matching terms, in ascending order. */
  public List<byte[]> listGroups(CrdtRecord record, int fieldIndex) {
    List<byte[]> groups = new ArrayList<>();
    if (matches(record)) {
      for (byte[] value : listMatchingValues(record.openReader(), fieldIndex)) {
        groups.add(IndexTerms.getGroup(value, 0));
      }
    }
    return groups;
  }

  private List<byte[]> listMatchingValues(EntryReader reader, int fieldIndex) {
    byte[] path = paths.get(fieldIndex);
    if (fieldIndex >= rangesByField.size()) {
      List<byte[]> values = FieldTerms.list(reader, path, TermCodec.ALL, Integer.MAX_VALUE);
      return values.isEmpty() && fieldIndex > 0 ? FieldTerms.MISSING : values;
    }
    List<TermRange> ranges = rangesByField.get(fieldIndex);
    if (ranges.isEmpty()) {
      return List.of();
    }
    var span = new TermRange(ranges.getFirst().from(), ranges.getLast().toExclusive());
    List<byte[]> values = FieldTerms.list(reader, path, span, Integer.MAX_VALUE);
    if (ranges.size() > 1) {
      // Only an "in" has several ranges, each of which starts at its one value.
      values.removeIf(
          value ->
              Collections.binarySearch(
                      ranges,
                      new TermRange(value, value),
                      (left, right) -> Arrays.compareUnsigned(left.from(), right.from()))
                  < 0);
    }
    return values;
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
