package io.curie.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a record's fields against the updates in its trace: a value disappears only through an
 * update that may have observed it, and never outlives one that certainly did.
 */
final class FieldChecker {
  private final RecordBody body;
  private final Set<Write> trace;
  private final boolean hasDeletes;
  private final Map<FieldPath, List<Removal>> removalsByPath = new HashMap<>();

  private record Removal(Write write, FieldEdit edit) {}

  /** An increment, an assignment or a base that may remain in a counter. */
  private record CounterPart(Write write, long amount, boolean mustRemain) {}

  private FieldChecker(RecordBody body, Set<Write> trace, boolean hasDeletes) {
    this.body = body;
    this.trace = trace;
    this.hasDeletes = hasDeletes;
  }

  /**
   * Checks {@code body}.
   *
   * @param hasDeletes whether the key was ever deleted or erased
   */
  static void checkFields(RecordBody body, Set<Write> trace, boolean hasDeletes) {
    var checker = new FieldChecker(body, trace, hasDeletes);
    List.of(Schema.STATUS, Schema.NOTE, Schema.ADDRESS).forEach(checker::checkRegister);
    Schema.LAB_FIELDS.forEach(checker::checkRegister);
    Value symptoms = body.fields().get(Schema.SYMPTOMS);
    checker.checkValues(Schema.SYMPTOMS, symptoms == null ? List.of() : symptoms.asList());
    checker.checkCounter(Schema.VISITS);
    checker.checkCounter(Schema.CONTACTS);
    checker.checkWriteOrder();
  }

  private void checkRegister(FieldPath path) {
    checkValues(path, listValues(path));
  }

  private List<Value> listValues(FieldPath path) {
    List<RecordBody.Candidate> conflict = body.conflicts().get(path);
    return conflict == null
        ? Stream.ofNullable(body.fields().get(path)).toList()
        : conflict.stream().map(RecordBody.Candidate::value).toList();
  }

  private void checkValues(FieldPath path, List<Value> actual) {
    Set<Value> allowed = new HashSet<>();
    for (Write write : trace) {
      Value value = findWrittenValue(write, path);
      if (value != null && !mustBeRemoved(write, path, value)) {
        allowed.add(value);
        if (!actual.contains(value) && !mayBeRemoved(write, path, value)) {
          throw createViolation("lost edit", path + " lacks the value of " + write);
        }
      }
    }
    if (!allowed.containsAll(actual)) {
      throw createViolation("resurrection", path + " has a value outside " + allowed);
    }
  }

  /**
   * A counter has one value for each remaining assignment. Without any, it has one for each
   * remaining base of a form's difference, and without those it is the sum of its increments.
   */
  private void checkCounter(FieldPath path) {
    List<CounterPart> increments = new ArrayList<>();
    List<CounterPart> assignments = new ArrayList<>();
    List<CounterPart> bases = new ArrayList<>();
    for (Write write : trace) {
      Value amount = findWrittenValue(write, path);
      if (amount == null || mustBeRemoved(write, path, amount)) {
        continue;
      }
      var part = new CounterPart(write, amount.asLong(), !mayBeRemoved(write, path, amount));
      Value base = findBase(write, path);
      (write.formCounters.contains(path) && base == null ? assignments : increments).add(part);
      if (base != null && !isBaseReplaced(write, path, Write::mustObserve)) {
        boolean mustRemain = part.mustRemain() && !isBaseReplaced(write, path, this::mayObserve);
        bases.add(new CounterPart(write, base.asLong(), mustRemain));
      }
    }
    List<Range<Long>> allowed = new ArrayList<>();
    List<Range<Long>> required = new ArrayList<>();
    for (CounterPart assignment : assignments) {
      allowed.add(computeRange(assignment, increments));
      if (assignment.mustRemain()) {
        required.add(allowed.getLast());
      }
    }
    if (required.isEmpty()) {
      for (CounterPart base : bases) {
        allowed.add(computeRange(base, increments));
        if (base.mustRemain() && assignments.isEmpty()) {
          required.add(allowed.getLast());
        }
      }
      if (bases.stream().noneMatch(CounterPart::mustRemain)) {
        allowed.add(computeRange(null, increments));
      }
    }
    List<Value> values = listValues(path);
    List<Long> sums = values.isEmpty() ? List.of(0L) : values.stream().map(Value::asLong).toList();
    if (!sums.stream().allMatch(sum -> allowed.stream().anyMatch(range -> range.contains(sum)))) {
      throw createViolation("counter", path + " is outside " + allowed);
    }
    for (Range<Long> range : required) {
      if (sums.stream().noneMatch(range)) {
        throw createViolation("counter", path + " lacks a value in " + range);
      }
    }
  }

  /** Bounds the sum of {@code start} and the {@code increments} that its write did not observe. */
  private static Range<Long> computeRange(
      @Nullable CounterPart start, List<CounterPart> increments) {
    long min = start == null ? 0 : start.amount();
    long max = min;
    for (CounterPart increment : increments) {
      if (start == null || !start.write().mustObserve(increment.write())) {
        max += increment.amount();
      }
      if (increment.mustRemain()
          && (start == null || !start.write().mayObserve(increment.write()))) {
        min += increment.amount();
      }
    }
    return Range.closed(min, max);
  }

  /** Returns the number that {@code write} read, if it is a form's change of that counter. */
  private static @Nullable Value findBase(Write write, FieldPath path) {
    return write.formCounters.contains(path)
        ? requireNonNull(write.context).body().fields().get(path)
        : null;
  }

  private boolean isBaseReplaced(Write write, FieldPath path, BiPredicate<Write, Write> observes) {
    return trace.stream()
        .anyMatch(other -> findBase(other, path) != null && observes.test(other, write));
  }

  /** A site orders its writes of a key, so of two without a context one replaces the other. */
  private void checkWriteOrder() {
    List<Value> notes = listValues(Schema.NOTE);
    Set<List<Integer>> writers = new HashSet<>();
    for (Write write : trace) {
      Value note = findWrittenValue(write, Schema.NOTE);
      if (note != null
          && write.context == null
          && notes.contains(note)
          && !writers.add(List.of(write.site, write.wipeCount))) {
        throw createViolation("linearizability", write + " is concurrent with a write of its site");
      }
    }
  }

  private boolean mustBeRemoved(Write write, FieldPath path, Value value) {
    return isRemoved(
        write,
        path,
        value,
        (later, earlier) ->
            later.mustObserve(earlier) && !(isDiscard(later, path) && mayBeKept(write, later)));
  }

  private boolean mayBeRemoved(Write write, FieldPath path, Value value) {
    return isRemoved(
        write,
        path,
        value,
        (later, earlier) ->
            mayObserve(later, earlier) && !(isDiscard(later, path) && mustBeKept(value, later)));
  }

  private static boolean isDiscard(Write write, FieldPath path) {
    return write.keptNote != null && path.equals(Schema.NOTE);
  }

  /** A discard keeps, against concurrent discards, each note of its site that it does not name. */
  private boolean mayBeKept(Write write, Write discard) {
    Value note = requireNonNull(findWrittenValue(write, Schema.NOTE));
    return getRemovals(Schema.NOTE).stream()
        .filter(removal -> removal.write().keptNote != null && !removes(removal, note))
        .map(Removal::write)
        .anyMatch(
            other ->
                other.mayFollow(write)
                    && !discard.mustObserve(other)
                    && !other.mustObserve(discard));
  }

  private boolean mustBeKept(Value note, Write discard) {
    return trace.stream()
        .anyMatch(
            other ->
                note.equals(other.keptNote) && !discard.mayFollow(other) && hasCurrentNotes(other));
  }

  /** Returns whether the notes cannot have changed between {@code write} and its read. */
  private boolean hasCurrentNotes(Write write) {
    return !hasDeletes
        && getRemovals(Schema.NOTE).stream()
            .map(Removal::write)
            .allMatch(
                other ->
                    other.equals(write) || write.mustObserve(other) || !write.mayFollow(other));
  }

  private List<Removal> getRemovals(FieldPath path) {
    return removalsByPath.computeIfAbsent(path, this::listRemovals);
  }

  private boolean isRemoved(
      Write write, FieldPath path, Value value, BiPredicate<Write, Write> observes) {
    for (Removal removal : getRemovals(path)) {
      if (!removal.write().equals(write)
          && observes.test(removal.write(), write)
          && removes(removal, value)) {
        return true;
      }
    }
    return false;
  }

  /** The newest come first, because one of them has observed almost every other write. */
  private List<Removal> listRemovals(FieldPath path) {
    List<Removal> removals = new ArrayList<>();
    for (Write write : trace) {
      for (FieldEdit edit : write.edits) {
        if (path.startsWith(edit.path()) && !(edit instanceof FieldEdit.Increment)) {
          removals.add(new Removal(write, edit));
        }
      }
    }
    removals.sort(Comparator.comparingInt(removal -> -removal.write().id));
    return removals;
  }

  /** Without deletes, a trace that has an update also has all that the update observed. */
  private boolean mayObserve(Write later, Write earlier) {
    return later.mayObserve(earlier)
        && (hasDeletes || requireNonNull(later.commonTrace).get(earlier.id));
  }

  private static boolean removes(Removal removal, Value value) {
    return switch (removal.edit()) {
      case FieldEdit.SetValue set -> removal.write().mayReplace() || set.value().equals(value);
      case FieldEdit.Unset _ -> removal.write().mayReplace();
      case FieldEdit.EditElements elements -> elements.removed().contains(value);
      case FieldEdit.Increment _ -> false;
      case FieldEdit.Put put -> !put.isConcurrent();
      case FieldEdit.FormInput _,
          FieldEdit.Discard _,
          FieldEdit.IdempotentIncrement _,
          FieldEdit.DisplayType _ ->
          false;
    };
  }

  static @Nullable Value findWrittenValue(Write write, FieldPath path) {
    for (FieldEdit edit : write.edits) {
      if (edit.path().equals(path)) {
        return switch (edit) {
          case FieldEdit.SetValue set -> set.value();
          case FieldEdit.Increment increment -> Value.of(increment.amount());
          case FieldEdit.EditElements elements ->
              elements.added().isEmpty() ? null : elements.added().getFirst();
          case FieldEdit.Unset _,
              FieldEdit.FormInput _,
              FieldEdit.Discard _,
              FieldEdit.DisplayType _,
              FieldEdit.IdempotentIncrement _ ->
              null;
          case FieldEdit.Put put -> put.value().value();
        };
      }
    }
    return null;
  }

  private Violation createViolation(String check, String details) {
    return new Violation(check, details + " in trace=" + trace + " record=" + body);
  }
}
