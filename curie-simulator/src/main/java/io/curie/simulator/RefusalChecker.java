package io.curie.simulator;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.List;

/**
 * Checks that a write got {@code context_required} only for a value that its site may have held.
 *
 * @param updates all updates of the key of {@code refused}
 * @param deletes all deletes and erasures of that key
 */
record RefusalChecker(Write refused, List<Write> updates, List<Write> deletes) {
  /** {@code heardNanos} is what the site had heard by the refusal; see {@link Write#isKnownTo}. */
  void checkContextWasRequired(long[] heardNanos) {
    if (refused.mayReplace()
        || updates.stream()
            .filter(update -> !update.isRejected && update.isKnownTo(heardNanos))
            .filter(
                update ->
                    deletes.stream()
                        .noneMatch(delete -> delete.mayReplace() && hasObserved(delete, update)))
            .noneMatch(this::mayLoseValue)) {
      throw new Violation("availability", refused + " needs no context, but got context_required");
    }
  }

  private boolean mayLoseValue(Write update) {
    for (FieldEdit edit : update.edits) {
      FieldPath path = edit.path();
      Value value = FieldChecker.findWrittenValue(update, path);
      if (value != null && wouldReplace(path, value) && !isRemoved(update, path, value)) {
        return true;
      }
    }
    return refused.kind == Write.Kind.DELETE;
  }

  private boolean wouldReplace(FieldPath path, Value value) {
    return listEdits(refused, path).stream()
        .anyMatch(
            edit ->
                edit instanceof FieldEdit.Unset
                    || (edit instanceof FieldEdit.SetValue set && !set.value().equals(value)));
  }

  private boolean isRemoved(Write update, FieldPath path, Value value) {
    return updates.stream()
        .filter(later -> hasObserved(later, update))
        .anyMatch(
            later ->
                listEdits(later, path).stream().anyMatch(edit -> mustRemove(later, edit, value)));
  }

  /**
   * Returns whether the site had certainly applied {@code later}, which observed {@code update}.
   */
  private boolean hasObserved(Write later, Write update) {
    return !refused.mayBeLost && refused.causes.isDurable(later) && later.mustObserve(update);
  }

  /** A discard of a note is not final, because a concurrent one may keep that note. */
  private static boolean mustRemove(Write write, FieldEdit edit, Value value) {
    return edit instanceof FieldEdit.EditElements elements
        ? !edit.path().equals(Schema.NOTE) && elements.removed().contains(value)
        : write.mayReplace() && !(edit instanceof FieldEdit.Increment);
  }

  private static List<FieldEdit> listEdits(Write write, FieldPath path) {
    return write.edits.stream().filter(edit -> path.startsWith(edit.path())).toList();
  }
}
