package io.curie.bench.oracle;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/**
 * An update without its values: one slot and one operand for each register, set element and counter
 * that it edits. The slots of one field are adjacent.
 *
 * @param operands the fingerprint of a value or an element, or the amount of an increment
 */
record Edits(List<Slot> slots, long[] operands) {
  enum Action {
    SET,
    UNSET,
    ADD,
    REMOVE,
    INCREMENT
  }

  record Slot(FieldPath path, Action action) {}

  static Edits summarize(List<FieldEdit> edits) {
    List<Slot> slots = new ArrayList<>();
    LongStream.Builder operands = LongStream.builder();
    for (FieldEdit edit : edits) {
      switch (edit) {
        case FieldEdit.SetValue(FieldPath path, Value value) -> {
          slots.add(new Slot(path, Action.SET));
          operands.add(Fingerprints.compute(value));
        }
        case FieldEdit.Put _,
            FieldEdit.FormInput _,
            FieldEdit.Discard _,
            FieldEdit.DisplayType _,
            FieldEdit.IdempotentIncrement _ ->
            throw new IllegalArgumentException(edit.getClass().getSimpleName() + " is not modeled");
        case FieldEdit.Unset(FieldPath path) -> {
          slots.add(new Slot(path, Action.UNSET));
          operands.add(0);
        }
        case FieldEdit.Increment(FieldPath path, long amount) -> {
          slots.add(new Slot(path, Action.INCREMENT));
          operands.add(amount);
        }
        case FieldEdit.EditElements(FieldPath path, List<Value> added, List<Value> removed) -> {
          slots.addAll(Collections.nCopies(added.size(), new Slot(path, Action.ADD)));
          added.forEach(element -> operands.add(Fingerprints.compute(element)));
          slots.addAll(Collections.nCopies(removed.size(), new Slot(path, Action.REMOVE)));
          removed.forEach(element -> operands.add(Fingerprints.compute(element)));
        }
      }
    }
    return new Edits(slots, operands.build().toArray());
  }
}
