package io.curie.cli.transfer;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import java.util.Comparator;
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
   * A row that {@code isMerged} with its export equals its record only where it has {@code edits}.
   */
  static RowEffect create(RecordContent row, List<FieldEdit> edits, boolean isMerged) {
    Set<FieldPath> editedPaths = new TreeSet<>();
    edits.forEach(edit -> editedPaths.add(edit.path()));
    return new RowEffect(
        row.fields().entrySet().stream()
            .filter(field -> !isMerged || FieldPaths.startsWithAny(field.getKey(), editedPaths))
            .sorted(
                Comparator.comparing(
                    field -> !FieldPaths.startsWithAny(field.getKey(), editedPaths)))
            .map(field -> hashValue(field.getKey(), field.getValue().getFirst()))
            .limit(MAX_HASH_COUNT)
            .toList(),
        editedPaths.stream()
            .filter(path -> FieldPaths.getSubtree(row.fields(), path).isEmpty())
            .map(RowEffect::hashPath)
            .limit(MAX_HASH_COUNT)
            .toList());
  }

  /** A value may be any of a conflict's. */
  boolean isVisibleIn(RecordContent stored) {
    Set<Integer> storedValueHashes = new HashSet<>();
    stored
        .fields()
        .forEach(
            (path, values) ->
                values.forEach(value -> storedValueHashes.add(hashValue(path, value))));
    return storedValueHashes.containsAll(valueHashes)
        && stored.fields().keySet().stream()
            .flatMap(path -> FieldPaths.listPrefixes(path).stream())
            .noneMatch(path -> clearedPathHashes.contains(hashPath(path)));
  }

  /** An edited cell is stored without its padding. */
  private static int hashValue(FieldPath path, TypedValue value) {
    return (path + "=" + CsvText.stripPadding(EditedCells.formatText(value))).hashCode();
  }

  private static int hashPath(FieldPath path) {
    return path.toString().hashCode();
  }
}
