package io.curie.cli.transfer;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Hashes of some values that an imported row left in its record, and of the paths that it cleared.
 */
record RowEffect(List<Integer> valueHashes, List<Integer> clearedPathHashes) {
  private static final int MAX_HASH_COUNT = 100;

  /**
   * Hashes the fields of {@code edits}, or without any, all fields of {@code row}.
   *
   * @param isMerged whether the row equals its record only where it has edits
   * @param isConflicted whether its values may be hidden ones of conflicts
   */
  static RowEffect create(
      RecordContent row, List<FieldEdit> edits, boolean isMerged, boolean isConflicted) {
    Set<FieldPath> editedPaths = new TreeSet<>();
    edits.forEach(edit -> editedPaths.add(edit.path()));
    return new RowEffect(
        row.fields().entrySet().stream()
            .filter(
                field ->
                    (!isMerged && edits.isEmpty())
                        || FieldPaths.startsWithAny(field.getKey(), editedPaths))
            .map(
                field ->
                    isConflicted
                        ? hashValue(field.getKey(), field.getValue().getFirst())
                        : hashField(field.getKey(), field.getValue()))
            .limit(MAX_HASH_COUNT)
            .toList(),
        editedPaths.stream()
            .filter(path -> FieldPaths.getSubtree(row.fields(), path).isEmpty())
            .map(RowEffect::hashPath)
            .limit(MAX_HASH_COUNT)
            .toList());
  }

  boolean isVisibleIn(RecordContent stored) {
    Set<Integer> storedValueHashes = new HashSet<>();
    stored
        .fields()
        .forEach(
            (path, values) ->
                values.forEach(value -> storedValueHashes.add(hashValue(path, value))));
    stored.fields().forEach((path, values) -> storedValueHashes.add(hashField(path, values)));
    return storedValueHashes.containsAll(valueHashes)
        && stored.fields().keySet().stream()
            .flatMap(path -> FieldPaths.listPrefixes(path).stream())
            .noneMatch(path -> clearedPathHashes.contains(hashPath(path)));
  }

  private static int hashField(FieldPath path, List<TypedValue> values) {
    return ((values.size() > 1 ? "conflict " : "single ") + hashValue(path, values.getFirst()))
        .hashCode();
  }

  /** An edited cell is stored without its padding. */
  private static int hashValue(FieldPath path, TypedValue value) {
    return (path + "=" + CsvText.stripPadding(EditedCells.formatText(value))).hashCode();
  }

  private static int hashPath(FieldPath path) {
    return path.toString().hashCode();
  }
}
