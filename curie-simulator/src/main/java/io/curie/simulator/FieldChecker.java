package io.curie.simulator;

import static java.util.Objects.requireNonNull;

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

  private void checkCounter(FieldPath path) {
    long min = 0;
    long max = 0;
    for (Write write : trace) {
      Value amount = findWrittenValue(write, path);
      if (amount != null) {
        min += mayBeRemoved(write, path, amount) ? 0 : amount.asLong();
        max += mustBeRemoved(write, path, amount) ? 0 : amount.asLong();
      }
    }
    Value actual = body.fields().get(path);
    long sum = actual == null ? 0 : actual.asLong();
    if (sum < min || sum > max) {
      throw createViolation("counter", path + " is outside [" + min + ", " + max + "]");
    }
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
      case FieldEdit.FormInput _, FieldEdit.Discard _, FieldEdit.IdempotentIncrement _ -> false;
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
