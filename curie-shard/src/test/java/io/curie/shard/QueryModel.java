package io.curie.shard;

import com.google.common.collect.Sets;
import io.curie.protocol.Condition;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Evaluates a query on records as a get returns them. It shares no code with the indexes. */
record QueryModel(List<FieldPath> indexFields, Where where) {
  boolean matches(RecordBody record) {
    return !listValues(record, indexFields.getFirst(), null).isEmpty()
        && matchesAll(record, where.conditions())
        && matchesAll(record, where.filter());
  }

  /** Returns the groups of a record that matches. Conflicting values only ever add groups. */
  Set<Value> listGroups(RecordBody record, List<Grouping> groupings) {
    Set<Value> groups = new HashSet<>(listCombinations(record, groupings));
    var displayed = new QueryModel(indexFields, new Where(where.conditions()));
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
    if (grouping.bucket() == null) {
      return value;
    }
    return value instanceof Value.StringValue(String text)
        ? Value.from(grouping.bucket().findLabel(text))
        : Value.NULL;
  }

  private boolean matchesAll(RecordBody record, Map<FieldPath, Condition> conditions) {
    return conditions.entrySet().stream()
        .noneMatch(entry -> listValues(record, entry.getKey(), entry.getValue()).isEmpty());
  }

  private List<Value> listValues(RecordBody record, FieldPath field, Condition condition) {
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
    values.removeIf(value -> !satisfies(value, condition));
    return values;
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
      case Condition.Range range ->
          isWithin(value, range.lower(), 1) && isWithin(value, range.upper(), -1);
    };
  }

  private static boolean isWithin(Value value, Condition.Bound bound, int sign) {
    return bound == null
        || (value.getClass() == bound.value().getClass()
            && sign * Value.compareScalars(value, bound.value()) >= (bound.inclusive() ? 0 : 1));
  }
}
