package io.curie.simulator;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A user's edits as a web application sends them: with every other field that it read, which must
 * have no effect, and with a discard of all but one value of {@link Schema#NOTE}.
 */
final class Form {
  /** What the request holds. */
  final List<FieldEdit> inputs = new ArrayList<>();

  /** What the request must do. */
  final List<FieldEdit> expectedEdits = new ArrayList<>();

  /** The counters with a new number: an assignment if the read had none, or else a difference. */
  final Set<FieldPath> counters = new HashSet<>();

  /** The note that the discard keeps, if there is one. */
  @Nullable Value keptNote;

  private final int writeId;
  private final RecordBody read;

  Form(int writeId, RecordBody read, List<FieldEdit> edits) {
    this.writeId = writeId;
    this.read = read;
    edits.forEach(this::addEdit);
    for (FieldPath path : Schema.FIELDS) {
      Value value = read.fields().get(path);
      if (value != null
          && !path.equals(Schema.TRACE)
          && !path.equals(Schema.REGION_EDIT.path())
          && edits.stream().noneMatch(edit -> edit.path().startsWith(path))) {
        addUneditedField(path, value);
      }
    }
  }

  private void addEdit(FieldEdit edit) {
    Value before = read.fields().get(edit.path());
    TypedValue after =
        switch (edit) {
          case FieldEdit.SetValue set when set.value().isScalar() -> TypedValue.plain(set.value());
          case FieldEdit.Increment(_, long amount) -> {
            Value number = Value.of((before == null ? 0 : before.asLong()) + amount);
            if (read.conflicts().getOrDefault(edit.path(), List.of()).stream()
                .anyMatch(listed -> listed.value().equals(number))) {
              // A form would choose the listed number instead of adding the amount.
              yield null;
            }
            counters.add(edit.path());
            yield new TypedValue(TypedValue.Type.COUNTER, number);
          }
          case FieldEdit.EditElements set -> {
            List<Value> elements = new ArrayList<>(before == null ? List.of() : before.asList());
            elements.removeAll(set.removed());
            elements.addAll(set.added());
            yield new TypedValue(TypedValue.Type.SET, Value.from(elements));
          }
          default -> null;
        };
    inputs.add(after == null ? edit : new FieldEdit.FormInput(edit.path(), after));
    if (after == null || !after.value().equals(before)) {
      expectedEdits.add(edit);
    }
  }

  private void addUneditedField(FieldPath path, Value value) {
    List<Candidate> conflict = read.conflicts().get(path);
    if (conflict == null || !path.equals(Schema.NOTE)) {
      inputs.add(new FieldEdit.FormInput(path, TypedValue.plain(value)));
      return;
    }
    keptNote = conflict.get(writeId % 2).value();
    List<Candidate> others =
        conflict.stream().filter(each -> !each.value().equals(keptNote)).toList();
    inputs.add(new FieldEdit.Discard(path, others.stream().map(Candidate::id).toList()));
    // Notes are unique, so a discard removes values as if they were the elements of a set.
    expectedEdits.add(
        new FieldEdit.EditElements(
            path, List.of(), others.stream().map(Candidate::value).toList()));
  }
}
