package io.curie.shard;

import com.google.common.collect.Sets;
import io.curie.protocol.Condition;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.RecordBody;
import io.curie.protocol.TextFunction;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Evaluates a query on records as a get returns them. It shares no code with the indexes. */
record QueryModel(List<FieldPath> indexFields, Where where) {
  boolean matches(RecordBody record) {
    return (matchesIndex(record) || withoutConflicts().matchesIndex(record))
        && where.filter().entrySet().stream()
            .allMatch(
                condition ->
                    matchesFilter(record, condition)
                        || withoutConflicts().matchesFilter(record, condition));
  }

  /** A group's condition applies to the values that the index's condition on its field matches. */
  private boolean matchesFilter(RecordBody record, Map.Entry<FieldPath, Condition> filter) {
    Condition leading = where.conditions().get(filter.getKey());
    List<Value> values = listValues(record, filter.getKey(), filter.getValue());
    return matchesAll(record, Map.ofEntries(filter))
        && (!(filter.getValue() instanceof Condition.InGroup)
            || leading == null
            || (values.isEmpty()
                ? matchesAbsence(leading)
                : values.stream().anyMatch(value -> satisfies(value, leading))));
  }

  private boolean matchesIndex(RecordBody record) {
    return !listValues(record, indexFields.getFirst(), null).isEmpty()
        && matchesAll(record, where.conditions());
  }

  private QueryModel withoutConflicts() {
    return new QueryModel(indexFields, new Where(where.conditions()));
  }

  /** Returns the groups of a record that matches. Conflicting values only ever add groups. */
  Set<Value> listGroups(RecordBody record, List<Grouping> groupings) {
    Set<Value> groups =
        new HashSet<>(matchesIndex(record) ? listCombinations(record, groupings) : List.of());
    QueryModel displayed = withoutConflicts();
    if (displayed.matches(record)) {
      groups.addAll(displayed.listCombinations(record, groupings));
    }
    return groups;
  }

  private List<Value> listCombinations(RecordBody record, List<Grouping> groupings) {
    List<Set<Value>> factors = new ArrayList<>();
    for (Grouping grouping : groupings) {
      Set<Value> labels = new HashSet<>();
      for (Value value :
          listValues(record, grouping.field(), where.conditions().get(grouping.field()))) {
        labels.add(getLabel(value, grouping));
      }
      factors.add(labels.isEmpty() ? Set.of(Value.NULL) : labels);
    }
    return Sets.cartesianProduct(factors).stream()
        .filter(labels -> !labels.isEmpty())
        .map(labels -> labels.size() == 1 ? labels.getFirst() : new Value.ArrayValue(labels))
        .toList();
  }

  private static Value getLabel(Value value, Grouping grouping) {
    if (grouping.isByValue()) {
      return value;
    }
    if (grouping.bucket() == null) {
      return grouping.bounds().reversed().stream()
          .filter(bound -> isWithin(value, new Condition.Bound(bound, true), 1))
          .findFirst()
          .orElse(Value.NULL);
    }
    return value instanceof Value.StringValue(String text)
        ? Value.from(grouping.bucket().findLabel(text))
        : Value.NULL;
  }

  private boolean matchesAll(RecordBody record, Map<FieldPath, Condition> conditions) {
    return conditions.entrySet().stream()
        .allMatch(
            entry ->
                !listValues(record, entry.getKey(), entry.getValue()).isEmpty()
                    || (matchesAbsence(entry.getValue())
                        && listValues(record, entry.getKey(), null).isEmpty()));
  }

  private static boolean matchesAbsence(Condition condition) {
    return condition instanceof Condition.NotEqual
        || condition.equals(new Condition.Exists(false))
        || (condition instanceof Condition.InGroup group && group.label().equals(Value.NULL));
  }

  /** Returns the distinct integers that {@code record} displays in {@code field}. */
  LongStream listNumbers(RecordBody record, FieldPath field) {
    return withoutConflicts().listValues(record, field, null).stream()
        .filter(Value.NumberValue.class::isInstance)
        .mapToLong(Value::asLong)
        .distinct();
  }

  private List<Value> listValues(RecordBody record, FieldPath name, Condition condition) {
    FieldPath field = TextFunction.getArgument(name);
    List<Value> values = new ArrayList<>();
    collectScalars(record.fields(), field, 0, values);
    record
        .conflicts()
        .forEach(
            (path, candidates) -> {
              if (where.includesConflicts() && field.startsWith(path)) {
                candidates.forEach(
                    candidate ->
                        collectScalars(candidate.value(), field, path.segments().size(), values));
              }
            });
    // Sufficient for the test's texts. Its operands are already folded.
    values.replaceAll(value -> name.equals(field) ? value : foldValue(value));
    values.removeIf(value -> !satisfies(value, condition));
    return values;
  }

  static Value foldValue(Value value) {
    return value instanceof Value.StringValue(String text)
        ? Value.of(
            text.substring(0, Math.min(256, text.length()))
                .toLowerCase(Locale.ROOT)
                .replace('-', ' ')
                .replace(':', ' '))
        : value;
  }

  private static void collectScalars(Value value, FieldPath field, int depth, List<Value> scalars) {
    for (Value element : value instanceof Value.ArrayValue ? value.asList() : List.of(value)) {
      if (depth == field.segments().size()) {
        scalars.addAll(element.isScalar() ? List.of(element) : List.of());
      } else if (element instanceof Value.ObjectValue(var members)
          && members.containsKey(field.segments().get(depth))) {
        collectScalars(members.get(field.segments().get(depth)), field, depth + 1, scalars);
      }
    }
  }

  private static boolean satisfies(Value value, Condition condition) {
    return switch (condition) {
      case null -> true;
      case Condition.Equal equal -> equal.value().equals(value);
      case Condition.In in -> in.values().contains(value);
      case Condition.NotEqual other -> !other.value().equals(value);
      case Condition.Exists exists -> exists.isExpected() != value.equals(Value.NULL);
      case Condition.Prefix prefix ->
          value instanceof Value.StringValue(String text) && text.startsWith(prefix.text());

      case Condition.Similar(String operand, int editCount) ->
          value instanceof Value.StringValue(String text)
              && countDifferences(text, operand) <= editCount;
      case Condition.InGroup group ->
          getLabel(value, new Grouping(FieldPath.of("any"), group.bucket(), group.bounds()))
              .equals(group.label());
      case Condition.Range range ->
          isWithin(value, range.lower(), 1) && isWithin(value, range.upper(), -1);
    };
  }

  private static boolean isWithin(Value value, Condition.Bound bound, int sign) {
    return bound == null
        || (value.getClass() == bound.value().getClass()
            && sign * Value.compareScalars(value, bound.value()) >= (bound.inclusive() ? 0 : 1));
  }

  /** The test's similar texts differ only by a substitution, or at their ends. */
  private static long countDifferences(String left, String right) {
    return Math.abs(left.length() - right.length())
        + IntStream.range(0, Math.min(left.length(), right.length()))
            .filter(index -> left.charAt(index) != right.charAt(index))
            .count();
  }
}
