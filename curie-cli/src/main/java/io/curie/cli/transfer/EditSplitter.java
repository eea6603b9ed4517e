package io.curie.cli.transfer;

import com.google.common.collect.Lists;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.List;

/** Divides the edits of an update that is too large. */
final class EditSplitter {
  private EditSplitter() {}

  /**
   * Returns two lists that together write what {@code edits} writes to absent fields, or none if
   * {@code edits} is indivisible.
   */
  static List<List<FieldEdit>> splitEdits(List<FieldEdit> edits) {
    if (edits.size() != 1) {
      return splitList(edits);
    }
    FieldEdit edit = edits.getFirst();
    List<Value> elements =
        switch (edit) {
          case FieldEdit.Put put when put.value().type() == TypedValue.Type.SET ->
              put.value().value().asList();
          case FieldEdit.EditElements change when change.removed().isEmpty() -> change.added();
          default -> List.of();
        };
    return splitList(elements).stream()
        .map(half -> new TypedValue(TypedValue.Type.SET, new Value.ArrayValue(half)))
        .map(
            set ->
                List.<FieldEdit>of(new FieldEdit.Put(edit.path(), set, /* isConcurrent= */ true)))
        .toList();
  }

  private static <T> List<List<T>> splitList(List<T> items) {
    return items.size() < 2 ? List.of() : Lists.partition(items, Math.ceilDiv(items.size(), 2));
  }
}
