package io.curie.cli.transfer;

import static io.curie.cli.transfer.FieldPaths.getSubtree;
import static io.curie.cli.transfer.FieldPaths.listPrefixes;

import io.curie.cli.transfer.ContentWriter.Status;
import io.curie.cli.transfer.KeyedContent.Absence;
import io.curie.cli.transfer.WritePolicy.EmptyCells;
import io.curie.cli.transfer.WritePolicy.Mode;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Plans the edits that apply one row to an existing record. A row that was exported from that
 * record gets a three-way merge with its {@link RowBaseline}. Planning again after the edits were
 * applied gives no edits. For one use.
 */
final class RowMerge {
  /**
   * The edits of successive updates; see {@link RecordContent#toEditSteps}.
   *
   * @param isFinal false if the record must then be read and merged again
   */
  record Plan(Status status, List<List<FieldEdit>> steps, boolean isFinal) {}

  private final KeyedContent row;
  private final SortedMap<FieldPath, List<TypedValue>> rowFields;
  private final SortedMap<FieldPath, List<TypedValue>> storedFields;
  private final WritePolicy policy;
  private final boolean mayBePartial;

  /** Null unless this is a three-way merge. */
  private final RowBaseline.@Nullable Ancestor ancestor;

  private final SortedMap<FieldPath, List<TypedValue>> writtenFields = new TreeMap<>();
  private final List<FieldEdit> edits = new ArrayList<>();
  private boolean addsConflict;
  private boolean isOutdated;

  /** With {@code mayBePartial}, an interrupted write may have left only some values of a field. */
  RowMerge(
      KeyedContent row,
      RecordContent stored,
      WritePolicy policy,
      RowBaseline.@Nullable Ancestor ancestor,
      boolean mayBePartial) {
    this.row = row;
    this.policy = policy;
    this.mayBePartial = mayBePartial;
    rowFields = new TreeMap<>(row.content().fields());
    storedFields = new TreeMap<>(stored.fields());
    this.ancestor = ancestor;
  }

  /** Returns the plan, or throws {@link CurieException} if the policy forbids the row. */
  Plan createPlan() {
    if (ancestor != null && row.isFromCsv()) {
      listRoots(rowFields).forEach(this::interpretCell);
    }
    List<FieldEdit> preparation = policy.mode() == Mode.REPLACE ? removeOtherTypes() : List.of();
    if (!preparation.isEmpty()) {
      return new Plan(Status.UPDATED, List.of(preparation), /* isFinal= */ false);
    }
    for (FieldPath root : listRoots(rowFields)) {
      mergeField(root, getSubtree(rowFields, root));
    }
    clearAbsentFields();
    List<List<FieldEdit>> steps = new RecordContent(writtenFields, false).toEditSteps();
    steps.getFirst().addAll(edits);
    steps.removeIf(List::isEmpty);
    if (steps.isEmpty()) {
      return new Plan(isOutdated ? Status.OUTDATED : Status.UNCHANGED, steps, /* isFinal= */ true);
    }
    return new Plan(addsConflict ? Status.CONFLICTED : Status.UPDATED, steps, /* isFinal= */ true);
  }

  private void interpretCell(FieldPath path) {
    SortedMap<FieldPath, List<TypedValue>> field = getSubtree(rowFields, path);
    Value cell = findOnlyValue(field, path, TypedValue.Type.PLAIN);
    List<TypedValue> stored = storedFields.get(path);
    Value displayed = stored == null ? null : stored.getFirst().value();
    if (cell != null && !cell.equals(displayed) && !isInAncestor(field)) {
      Value value = EditedCells.interpretCell(path, cell, displayed);
      rowFields.compute(path, (_, _) -> value == null ? null : List.of(TypedValue.plain(value)));
    }
  }

  /** No single edit changes a field's type, or the conflict of an object around it. */
  private List<FieldEdit> removeOtherTypes() {
    List<FieldEdit> removals = new ArrayList<>();
    for (FieldPath root : listRoots(rowFields)) {
      SortedMap<FieldPath, List<TypedValue>> field = getSubtree(rowFields, root);
      SortedMap<FieldPath, List<TypedValue>> overlap = findOverlap(storedFields, root);
      TypedValue expected = field.firstEntry().getValue().getFirst();
      Value actual = findOnlyValue(overlap, root, expected.type());
      boolean hasSameType =
          actual != null
              && (actual instanceof Value.ObjectValue)
                  == (expected.value() instanceof Value.ObjectValue);
      if (!overlap.isEmpty() && !overlap.equals(field) && !hasSameType) {
        FieldPath removed = root.startsWith(overlap.firstKey()) ? overlap.firstKey() : root;
        removals.add(new FieldEdit.Unset(removed));
        getSubtree(storedFields, removed).clear();
      }
    }
    return removals;
  }

  private void mergeField(FieldPath path, SortedMap<FieldPath, List<TypedValue>> field) {
    if (field.equals(getSubtree(storedFields, path))) {
      return;
    }
    if (isInAncestor(field)) {
      isOutdated = true;
      return;
    }
    SortedMap<FieldPath, List<TypedValue>> overlap = findOverlap(storedFields, path);
    Value rowSet = findOnlyValue(field, path, TypedValue.Type.SET);
    Value storedSet = findOnlyValue(getSubtree(storedFields, path), path, TypedValue.Type.SET);
    if (rowSet != null && (storedSet != null || overlap.isEmpty())) {
      List<Value> storedElements = storedSet == null ? List.of() : storedSet.asList();
      if (ancestor != null
          || (policy.mode() == Mode.RESTORE
              && new HashSet<>(rowSet.asList()).containsAll(storedElements))) {
        mergeElements(path, rowSet.asList(), storedElements);
        return;
      }
    }
    if (ancestor != null && !isInAncestor(overlap)) {
      addConflict(path, field);
      return;
    }
    boolean completesConflict = mayBePartial && field.firstEntry().getValue().size() > 1;
    if (ancestor == null && policy.mode() != Mode.REPLACE && !completesConflict) {
      checkBaselineIsNotMissing(path);
      if (!overlap.isEmpty() && policy.mode() != Mode.OVERWRITE) {
        throw CurieException.invalidRequest(
            "the key already exists with another value of "
                + path
                + (policy.mode() == Mode.RESTORE
                    ? ""
                    : "; correct the key, edit a new export, or set --overwrite to replace it unread"));
      }
    }
    writtenFields.putAll(field);
  }

  private void addConflict(FieldPath path, SortedMap<FieldPath, List<TypedValue>> field) {
    Value value = findOnlyValue(field, path, TypedValue.Type.PLAIN);
    if (value == null) {
      // Adding the difference to a counter would count twice if the import were repeated.
      boolean isCounter = findOnlyValue(field, path, TypedValue.Type.COUNTER) != null;
      throw CurieException.invalidRequest(
          ("the %s %s changed both in the file and in the table, so this row was not written;"
                  + " edit a new export, or set --skip %2$s to import the other fields")
              .formatted(isCounter ? "counter" : "set or conflict", path));
    }
    if (!storedFields.getOrDefault(path, List.of()).contains(TypedValue.plain(value))) {
      edits.add(new FieldEdit.Put(path, TypedValue.plain(value), /* isConcurrent= */ true));
      addsConflict = true;
    }
  }

  private void mergeElements(FieldPath path, List<Value> rowElements, List<Value> storedElements) {
    List<Value> added = new ArrayList<>(rowElements);
    added.removeAll(new HashSet<>(storedElements));
    added.removeIf(element -> isElementInAncestor(path, element));
    List<Value> removed = new ArrayList<>(storedElements);
    removed.removeAll(new HashSet<>(rowElements));
    isOutdated |= removed.removeIf(element -> !isElementInAncestor(path, element));
    if (!added.isEmpty() || !removed.isEmpty()) {
      edits.add(new FieldEdit.EditElements(path, added, removed));
    }
  }

  private void clearAbsentFields() {
    List<FieldPath> clearedPaths = new ArrayList<>();
    for (FieldPath path : listRoots(storedFields)) {
      if (!findOverlap(rowFields, path).isEmpty() || !isClearedByRow(path)) {
        continue;
      }
      Value set = findOnlyValue(getSubtree(storedFields, path), path, TypedValue.Type.SET);
      if (ancestor == null || isInAncestor(findOverlap(storedFields, path))) {
        clearedPaths.add(path);
      } else if (set != null) {
        mergeElements(path, List.of(), set.asList());
      } else {
        isOutdated = true;
      }
    }
    clearedPaths.forEach(path -> getSubtree(storedFields, path).clear());
    // Unsetting only the last field of an object would leave an empty object.
    Set<FieldPath> emptiedPaths = new HashSet<>();
    for (FieldPath path : clearedPaths) {
      listPrefixes(path).stream()
          .filter(
              prefix ->
                  getSubtree(storedFields, prefix).isEmpty()
                      && getSubtree(rowFields, prefix).isEmpty())
          .findFirst()
          .ifPresent(emptiedPaths::add);
    }
    emptiedPaths.forEach(path -> edits.add(new FieldEdit.Unset(path)));
  }

  private boolean isClearedByRow(FieldPath path) {
    Absence absence = row.absences().apply(path);
    if (absence == Absence.SKIPPED
        || (row.baseline() != null && !row.baseline().isSelected(path))) {
      return false;
    }
    if (policy.mode() == Mode.REPLACE) {
      return true;
    }
    if (absence == Absence.UNMENTIONED || policy.emptyCells() == EmptyCells.KEEP) {
      return false;
    }
    if (ancestor != null || policy.mode() != Mode.OVERWRITE) {
      return ancestor != null;
    }
    checkBaselineIsNotMissing(path);
    if (policy.emptyCells() == null) {
      throw CurieException.invalidRequest(
          "%s is empty in the row, but has a value in the table; set --empty clear to remove such values, or --empty keep"
              .formatted(path));
    }
    return true;
  }

  private void checkBaselineIsNotMissing(FieldPath differingPath) {
    if (row.baseline() != null && row.baseline().isMissing()) {
      throw CurieException.invalidRequest(
          ("%s differs from the table, and without %s the export does not show which of them is newer;"
                  + " export again, or revert later edits with --overwrite --skip %2$s")
              .formatted(differingPath, RowBaseline.NAME));
    }
  }

  private boolean isInAncestor(Map<FieldPath, List<TypedValue>> fields) {
    RowBaseline.Ancestor baseline = ancestor;
    return baseline != null
        && fields.entrySet().stream()
            .allMatch(field -> baseline.hasValues(field.getKey(), field.getValue()));
  }

  private boolean isElementInAncestor(FieldPath path, Value element) {
    return ancestor != null && ancestor.hasElement(path, element);
  }

  /** Returns the paths of {@code fields}, except those inside an object that is in conflict. */
  private static List<FieldPath> listRoots(SortedMap<FieldPath, List<TypedValue>> fields) {
    List<FieldPath> roots = new ArrayList<>();
    for (FieldPath path : fields.keySet()) {
      if (roots.isEmpty() || !path.startsWith(roots.getLast())) {
        roots.add(path);
      }
    }
    return roots;
  }

  /** Returns the entries that a write of {@code path} affects: at it, above it and below it. */
  private static SortedMap<FieldPath, List<TypedValue>> findOverlap(
      SortedMap<FieldPath, List<TypedValue>> fields, FieldPath path) {
    SortedMap<FieldPath, List<TypedValue>> overlap = new TreeMap<>(getSubtree(fields, path));
    for (FieldPath prefix : listPrefixes(path)) {
      List<TypedValue> values = fields.get(prefix);
      if (values != null) {
        overlap.put(prefix, values);
      }
    }
    return overlap;
  }

  /**
   * Returns null unless {@code fields} holds exactly one value, of {@code type} at {@code path}.
   */
  private static @Nullable Value findOnlyValue(
      Map<FieldPath, List<TypedValue>> fields, FieldPath path, TypedValue.Type type) {
    List<TypedValue> values = fields.getOrDefault(path, List.of());
    return values.size() == 1 && fields.size() == 1 && values.getFirst().type() == type
        ? values.getFirst().value()
        : null;
  }
}
