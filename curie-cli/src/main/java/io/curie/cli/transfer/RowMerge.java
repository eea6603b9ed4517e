package io.curie.cli.transfer;

import static io.curie.cli.transfer.FieldPaths.getSubtree;
import static io.curie.cli.transfer.FieldPaths.listPrefixes;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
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
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
   * The edits of successive updates; see {@link RecordContent#toEditSteps}. All but the first only
   * add values to conflicts.
   *
   * @param status {@code REJECTED} if the steps write all of the row but its {@code
   *     deleted_concurrently}
   * @param keep the {@link io.curie.protocol.Update#keep} of the first update
   * @param counterPuts the counters that already have the row's number. They change nothing here,
   *     but keep this site's increments from adding to another site's import of the row.
   */
  record Plan(
      Status status, List<List<FieldEdit>> steps, boolean keep, List<FieldEdit> counterPuts) {
    Plan(Status status, List<List<FieldEdit>> steps, boolean keep) {
      this(status, steps, keep, List.of());
    }

    /** Returns {@link #steps}, with {@link #counterPuts} in the first. */
    List<List<FieldEdit>> listUpdates() {
      if (counterPuts.isEmpty()) {
        return steps;
      }
      List<List<FieldEdit>> updates = new ArrayList<>(steps);
      List<FieldEdit> first =
          new ArrayList<>(updates.isEmpty() ? List.of() : updates.removeFirst());
      first.addAll(counterPuts);
      updates.addFirst(first);
      return updates;
    }
  }

  private static final List<TypedValue> EMPTY_OBJECT =
      List.of(TypedValue.plain(new Value.ObjectValue(Map.of())));

  private static final int MAX_COMPARED_VALUE_COUNT = 8;

  private final KeyedContent row;
  private final SortedMap<FieldPath, List<TypedValue>> rowFields;
  private final SortedMap<FieldPath, List<TypedValue>> storedFields;
  private final WritePolicy policy;
  private final boolean isSurvivor;
  private final boolean hasUnidentifiedValue;

  /** Whether an unidentified digest may be that of a selected field without a value. */
  private final boolean hasUnknownSelection;

  /** Null unless this is a three-way merge. */
  private final RowBaseline.@Nullable Ancestor ancestor;

  private final SortedMap<FieldPath, List<TypedValue>> writtenFields = new TreeMap<>();

  /** The fields below the paths that {@link #edits} unsets. */
  private final SortedMap<FieldPath, List<TypedValue>> refilledFields = new TreeMap<>();

  private final List<FieldEdit> edits = new ArrayList<>();
  private final List<FieldEdit> counterPuts = new ArrayList<>();
  private final Set<FieldPath> emptiedSets = new HashSet<>();
  private boolean addsConflict;
  private boolean isOutdated;

  RowMerge(
      KeyedContent row,
      RecordContent stored,
      WritePolicy policy,
      RowBaseline.@Nullable Ancestor ancestor) {
    this(row, stored, policy, ancestor, Set.of());
  }

  /** The {@code selectionDigests} are from {@link SelectionDigests}. */
  RowMerge(
      KeyedContent row,
      RecordContent stored,
      WritePolicy policy,
      RowBaseline.@Nullable Ancestor ancestor,
      Set<Long> selectionDigests) {
    this.row = row;
    this.policy = policy;
    isSurvivor = stored.deletedConcurrently();
    rowFields = new TreeMap<>(row.content().fields());
    storedFields = new TreeMap<>(stored.fields());
    this.ancestor = ancestor;
    row.unconvertedFields()
        .forEach(
            (path, values) -> {
              // What an option makes of an unedited value is no edit.
              if (ancestor != null && ancestor.hasValues(path, values)) {
                getSubtree(rowFields, path).clear();
                rowFields.put(path, values);
              }
            });
    hasUnidentifiedValue =
        ancestor != null
            && ancestor.hasUnidentifiedValue(List.of(rowFields, storedFields), selectionDigests);
    hasUnknownSelection =
        row.baseline() != null && row.baseline().hasSelection() && selectionDigests.isEmpty();
  }

  /** Returns the plan, or throws {@link CurieException} if the policy forbids the row. */
  Plan createPlan() {
    resolveObjectConflicts();
    // An emptied object says only that the members which the row may clear are absent.
    List<FieldPath> emptiedObjects =
        listRoots(rowFields).stream().filter(this::isEmptiedObject).toList();
    emptiedObjects.forEach(path -> rowFields.remove(path));
    if (policy.mode() == Mode.REPLACE) {
      removeOtherTypes();
    }
    for (FieldPath root : listRoots(rowFields)) {
      mergeField(root, getSubtree(rowFields, root));
    }
    Set<FieldPath> clearedPaths = clearAbsentFields();
    emptiedObjects.stream()
        .filter(path -> FieldPaths.startsWithAny(path, clearedPaths))
        .forEach(path -> refilledFields.put(path, EMPTY_OBJECT));

    List<List<FieldEdit>> steps = listSteps();
    // A record that survived a delete would end with its last field.
    boolean keep =
        isSurvivor
            && ((policy.mode() == Mode.REPLACE && !row.content().deletedConcurrently())
                || (!steps.getFirst().isEmpty()
                    && emptiedSets.containsAll(storedFields.keySet())
                    && !addsValue(steps.getFirst())));
    boolean needsWrite = !steps.getFirst().isEmpty() || keep;
    if (policy.mode() == Mode.REPLACE
        && row.content().deletedConcurrently()
        && (!isSurvivor || keep)) {
      return new Plan(Status.REJECTED, needsWrite ? steps : List.of(), keep, counterPuts);
    }
    if (!needsWrite) {
      return new Plan(
          isOutdated ? Status.OUTDATED : Status.UNCHANGED, List.of(), false, counterPuts);
    }
    return new Plan(addsConflict ? Status.CONFLICTED : Status.UPDATED, steps, keep, counterPuts);
  }

  /**
   * Returns the plan for a row that an interrupted import may have written, or null if it needs
   * more than the remaining values of its conflicts.
   *
   * @param mayComplete false if a user may have resolved the row's conflicts
   */
  @Nullable Plan createResumedPlan(boolean mayComplete) {
    for (FieldPath root : listRoots(rowFields)) {
      SortedMap<FieldPath, List<TypedValue>> field = getSubtree(rowFields, root);
      SortedMap<FieldPath, List<TypedValue>> overlap = findOverlap(storedFields, root);
      if (mayComplete
          && !overlap.isEmpty()
          && !overlap.equals(field)
          && !isInAncestor(field)
          && isPartlyWritten(root, field, overlap)) {
        refillField(root);
      }
    }
    int completionCount = edits.size();
    Plan plan = createPlan();
    return edits.size() == completionCount && writtenFields.isEmpty() && !plan.keep() ? plan : null;
  }

  private List<List<FieldEdit>> listSteps() {
    List<List<FieldEdit>> steps =
        new RecordContent(writtenFields, false, row.content().sharedPaths()).toEditSteps();
    steps.getFirst().addAll(edits);
    List<List<FieldEdit>> concurrentSteps =
        new RecordContent(refilledFields, true, row.content().sharedPaths()).toEditSteps();
    for (int index = 0; index < concurrentSteps.size(); index++) {
      if (index == steps.size()) {
        steps.add(new ArrayList<>());
      }
      steps.get(index).addAll(concurrentSteps.get(index));
    }
    return steps;
  }

  private static boolean addsValue(List<FieldEdit> step) {
    return step.stream()
        .anyMatch(
            edit ->
                edit instanceof FieldEdit.Put
                    || (edit instanceof FieldEdit.EditElements set && !set.added().isEmpty()));
  }

  /** The user has removed an exported conflict from the row, and so chosen the row's object. */
  private void resolveObjectConflicts() {
    for (FieldPath root : listRoots(storedFields)) {
      SortedMap<FieldPath, List<TypedValue>> members = getSubtree(rowFields, root);
      SortedMap<FieldPath, List<TypedValue>> conflict = getSubtree(storedFields, root);
      if (conflict.firstEntry().getValue().size() > 1
          && !members.isEmpty()
          && !members.containsKey(root)
          && isInAncestor(conflict)) {
        if (conflict.keySet().stream()
            .anyMatch(path -> findOverlap(rowFields, path).isEmpty() && !isClearedByRow(path))) {
          throw createUncoveredError(root);
        }
        refillField(root);
      }
    }
  }

  private boolean isEmptiedObject(FieldPath path) {
    if (!EMPTY_OBJECT.equals(rowFields.get(path))
        || row.baseline() == null
        || row.baseline().isMissing()) {
      return false;
    }
    if (!isCoveredByRow(path)) {
      return !findOverlap(storedFields, path).isEmpty();
    }
    return (ancestor != null || policy.mode() == Mode.REPLACE)
        && !getSubtree(storedFields, path).isEmpty()
        && listPrefixes(path).stream().noneMatch(prefix -> storedFields.containsKey(prefix));
  }

  /** No single edit changes a field's type, or the conflict of an object around it. */
  private void removeOtherTypes() {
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
        if (!field.equals(getSubtree(storedFields, root)) || mayRemove(removed)) {
          refillField(removed);
        }
      }
    }
  }

  /** Replaces everything at {@code path} by the row's values. */
  private void refillField(FieldPath path) {
    checkMayRemove(path);
    edits.add(new FieldEdit.Unset(path));
    refilledFields.putAll(getSubtree(rowFields, path));
    getSubtree(storedFields, path).clear();
    storedFields.putAll(getSubtree(rowFields, path));
  }

  private boolean isStored(FieldPath root, SortedMap<FieldPath, List<TypedValue>> field) {
    SortedMap<FieldPath, List<TypedValue>> stored = getSubtree(storedFields, root);
    if (field.size() == 1 || field.equals(stored)) {
      return field.equals(stored);
    }
    var abbreviated = new TreeMap<>(field);
    abbreviated.put(root, new RecordContent(field, false).abbreviateConflict(root));
    return abbreviated.equals(stored);
  }

  private void checkMayRemove(FieldPath path) {
    if (!mayRemove(path)) {
      throw createUncoveredError(path);
    }
  }

  private static CurieException createUncoveredError(FieldPath path) {
    return CurieException.invalidRequest(
        "the row would remove values of %s that are skipped or were not exported; import all of %1$s, or resolve its conflict first"
            .formatted(path));
  }

  /** Returns whether the row covers every stored value at {@code root}, hidden ones included. */
  private boolean mayRemove(FieldPath root) {
    return listLeaves(getSubtree(storedFields, root)).stream()
        .map(Map.Entry::getKey)
        .allMatch(path -> rowFields.containsKey(path) || isCoveredByRow(path));
  }

  private boolean isCoveredByRow(FieldPath path) {
    return row.absences().apply(path) != Absence.SKIPPED
        && (row.baseline() == null || row.baseline().isSelected(path));
  }

  private void mergeField(FieldPath path, SortedMap<FieldPath, List<TypedValue>> field) {
    if (isStored(path, field)) {
      if (ancestor == null
          && policy.mode() != Mode.RESTORE
          && findOnlyValue(field, path, TypedValue.Type.COUNTER) != null
          && !refilledFields.containsKey(path)) {
        counterPuts.add(
            new FieldEdit.Put(
                path, field.firstEntry().getValue().getFirst(), /* isConcurrent= */ false));
      }
      return;
    }
    if (isUnedited(field)) {
      isOutdated |=
          !storedFields.keySet().containsAll(field.keySet())
              || !isInAncestor(findOverlap(storedFields, path));
      return;
    }
    for (FieldPath prefix : listPrefixes(path)) {
      // The value that the row chose may be one that the table has since replaced.
      if (ancestor != null
          && ancestor.hasConflict(prefix)
          && !(storedFields.containsKey(prefix)
              && ancestor.hasValues(prefix, storedFields.get(prefix)))) {
        throw createDoubleChangeError("conflict", prefix);
      }
    }
    SortedMap<FieldPath, List<TypedValue>> overlap = findOverlap(storedFields, path);
    if (ancestor != null && hasOnlyUnrelatedConflicts(path)) {
      overlap = getSubtree(overlap, path);
    }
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
    // Writing a counter that was unset would bring its removed increments back.
    boolean mayRestoreCounter =
        overlap.isEmpty() && findOnlyValue(field, path, TypedValue.Type.COUNTER) != null;
    if (ancestor != null
        && (!isInAncestor(overlap) || (mayRestoreCounter && ancestor.hasField(path)))) {
      addConflict(path, field);
      return;
    }
    if (ancestor != null && addIncrement(path, field, overlap)) {
      return;
    }
    boolean completesConflict =
        policy.mode() == Mode.RESTORE
            && (isPartlyWritten(path, field, overlap) || hasOnlyNestedValues(path, field, overlap));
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
    checkMayRemove(path);
    checkIsNewValue(path);
    writtenFields.putAll(field);
  }

  /** Returns whether the conflicts above {@code path} are unselected, and hide no value of it. */
  private boolean hasOnlyUnrelatedConflicts(FieldPath path) {
    var conflicts = findOverlap(storedFields, path).headMap(path);
    return row.baseline() != null
        && conflicts.keySet().stream().noneMatch(row.baseline()::isSelected)
        && listLeaves(conflicts).stream()
            .filter(leaf -> leaf.getKey().startsWith(path) || path.startsWith(leaf.getKey()))
            .allMatch(listLeaves(getSubtree(storedFields, path))::contains);
  }

  /** Throws if the row's value at {@code path} may be an exported one that the table replaced. */
  private void checkIsNewValue(FieldPath path) {
    if (!hasUnidentifiedValue) {
      return;
    }
    SortedMap<FieldPath, List<TypedValue>> overlap = findOverlap(storedFields, path);
    if (overlap.isEmpty()
        ? !(hasUnknownSelection && isTextInAddedColumn(path))
        : !isInAncestor(overlap)) {
      throw CurieException.invalidRequest(
          "an export of version 0.1.0 does not show whether the table has since replaced this value of %s; edit a new export"
              .formatted(path));
    }
  }

  /** A number may be a respelled one, in an exported column whose title has lost its type. */
  private boolean isTextInAddedColumn(FieldPath path) {
    return row.untypedPaths().contains(path)
        && findOnlyValue(getSubtree(rowFields, path), path, TypedValue.Type.PLAIN)
            instanceof Value.StringValue;
  }

  /**
   * Adds the edit of an exported counter as an increment, which counts once if several sites import
   * the same row. Returns false unless both fields are counters whose difference fits in 64 bits.
   */
  private boolean addIncrement(
      FieldPath path,
      Map<FieldPath, List<TypedValue>> field,
      Map<FieldPath, List<TypedValue>> stored) {
    if (row.baseline() == null
        || !(findOnlyValue(field, path, TypedValue.Type.COUNTER)
            instanceof Value.NumberValue edited)
        || !(findOnlyValue(stored, path, TypedValue.Type.COUNTER)
            instanceof Value.NumberValue exported)) {
      return false;
    }
    BigInteger amount = edited.toBigDecimal().subtract(exported.toBigDecimal()).toBigInteger();
    if (amount.bitLength() >= Long.SIZE) {
      return false;
    }
    edits.add(
        new FieldEdit.IdempotentIncrement(path, amount.longValue(), row.baseline().computeId()));
    return true;
  }

  /** Returns whether {@code stored} has no value that {@code whole} lacks. */
  static boolean isPartOf(RecordContent stored, RecordContent whole) {
    Set<Map.Entry<FieldPath, Value>> leaves = listLeaves(whole.fields());
    return listLeaves(stored.fields()).stream()
        .allMatch(
            leaf ->
                leaves.contains(leaf)
                    || leaves.stream().anyMatch(other -> isIncompleteLeaf(leaf, other)));
  }

  /** A restore writes a large set in parts, and an object before its members. */
  private static boolean isIncompleteLeaf(
      Map.Entry<FieldPath, Value> part, Map.Entry<FieldPath, Value> whole) {
    if (part.getValue() instanceof Value.ObjectValue) {
      return whole.getKey().startsWith(part.getKey());
    }
    return part.getKey().equals(whole.getKey())
        && part.getValue() instanceof Value.ArrayValue written
        && whole.getValue() instanceof Value.ArrayValue all
        && new HashSet<>(all.elements()).containsAll(written.elements());
  }

  /** A conflict's nested sets and counters are written first, and may be all that it displays. */
  private static boolean hasOnlyNestedValues(
      FieldPath path,
      SortedMap<FieldPath, List<TypedValue>> field,
      SortedMap<FieldPath, List<TypedValue>> stored) {
    return field.firstEntry().getValue().size() > 1
        && !stored.containsKey(path)
        && stored.entrySet().stream()
            .allMatch(
                nested ->
                    field.getOrDefault(nested.getKey(), List.of()).containsAll(nested.getValue()));
  }

  /** The displayed value is written last, so by itself it is a resolution of the conflict. */
  private static boolean isPartlyWritten(
      FieldPath path,
      SortedMap<FieldPath, List<TypedValue>> field,
      SortedMap<FieldPath, List<TypedValue>> stored) {
    List<TypedValue> values = field.firstEntry().getValue();
    Set<Map.Entry<FieldPath, Value>> storedLeaves = listLeaves(stored);
    List<TypedValue> displayed = values.subList(0, 1);
    boolean isResolved =
        stored.getOrDefault(path, displayed).equals(displayed)
            && storedLeaves.equals(listLeaves(Map.of(path, displayed)));
    return values.size() > 1 && listLeaves(field).containsAll(storedLeaves) && !isResolved;
  }

  private void addConflict(FieldPath path, SortedMap<FieldPath, List<TypedValue>> field) {
    Value value = findOnlyValue(field, path, TypedValue.Type.PLAIN);
    List<TypedValue> stored = storedFields.getOrDefault(path, List.of());
    if (value == null
        || (stored.contains(TypedValue.plain(value)) && hasExportedConflict(path, stored))) {
      // Adding the difference to a counter would count twice if the import were repeated.
      boolean isCounter = findOnlyValue(field, path, TypedValue.Type.COUNTER) != null;
      throw createDoubleChangeError(isCounter ? "counter" : "set or conflict", path);
    }
    if (stored.contains(TypedValue.plain(value))) {
      isOutdated = true;
    } else {
      checkIsNewValue(path);
      edits.add(new FieldEdit.Put(path, TypedValue.plain(value), /* isConcurrent= */ true));
      addsConflict = true;
    }
  }

  private static CurieException createDoubleChangeError(String fieldKind, FieldPath path) {
    return CurieException.invalidRequest(
        ("the %s %s changed both in the file and in the table, so this row was not written;"
                + " edit a new export, or set --skip %2$s to import the other fields")
            .formatted(fieldKind, path));
  }

  /** The export has one digest of all values of a conflict, so this tries each subset. */
  private boolean hasExportedConflict(FieldPath path, List<TypedValue> stored) {
    return stored.size() <= MAX_COMPARED_VALUE_COUNT
        && Sets.powerSet(new LinkedHashSet<>(stored)).stream()
            .anyMatch(
                values -> values.size() > 1 && isInAncestor(Map.of(path, List.copyOf(values))));
  }

  private void mergeElements(FieldPath path, List<Value> rowElements, List<Value> storedElements) {
    List<Value> added = new ArrayList<>(rowElements);
    added.removeIf(ImmutableSortedSet.copyOf(Value::compareScalars, storedElements)::contains);
    added.removeIf(element -> isElementInAncestor(path, element));
    if (!added.isEmpty()) {
      checkIsNewValue(path);
    }
    List<Value> removed = new ArrayList<>(storedElements);
    removed.removeIf(ImmutableSortedSet.copyOf(Value::compareScalars, rowElements)::contains);
    isOutdated |= removed.removeIf(element -> !isElementInAncestor(path, element));
    if (!added.isEmpty() || !removed.isEmpty()) {
      edits.add(new FieldEdit.EditElements(path, added, removed));
    }
    if (removed.size() == storedElements.size() && added.isEmpty()) {
      emptiedSets.add(path);
    }
  }

  /** Returns the paths that it unsets. */
  private Set<FieldPath> clearAbsentFields() {
    SortedMap<FieldPath, List<TypedValue>> absentFields = new TreeMap<>(storedFields);
    absentFields
        .keySet()
        .removeIf(path -> !findOverlap(rowFields, path).isEmpty() || !isClearedByRow(path));
    List<FieldPath> clearedPaths = new ArrayList<>();
    for (FieldPath path : listRoots(absentFields)) {
      FieldPath root = findOverlap(storedFields, path).firstKey();
      if (!root.equals(path)) {
        if (ancestor == null || isInAncestor(getSubtree(storedFields, path))) {
          throw CurieException.invalidRequest(
              "the row removes %s, but %s is in conflict; resolve that first"
                  .formatted(path, root));
        }
        isOutdated = true;
        continue;
      }
      Value set = findOnlyValue(getSubtree(storedFields, path), path, TypedValue.Type.SET);
      if (ancestor == null || isInAncestor(findOverlap(storedFields, path))) {
        checkMayRemove(path);
        clearedPaths.add(path);
      } else if (set != null) {
        mergeElements(path, List.of(), set.asList());
      } else if (ancestor.hasField(path)) {
        throw CurieException.invalidRequest(
            "%s was cleared in the file but changed in the table; edit a new export, or set --skip %1$s to import the other fields"
                .formatted(path));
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
    return emptiedPaths;
  }

  private boolean isClearedByRow(FieldPath path) {
    Absence absence = row.absences().apply(path);
    if (!isCoveredByRow(path)) {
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

  private boolean isUnedited(Map<FieldPath, List<TypedValue>> field) {
    RowBaseline.Ancestor baseline = ancestor;
    return baseline != null
        && field.entrySet().stream()
            .allMatch(
                entry ->
                    baseline.hasEqualValues(entry.getKey(), entry.getValue())
                        || isRespelled(entry.getKey(), entry.getValue()));
  }

  /** An export of version 0.1.0 has only the digest of the spelling that the table stored. */
  private boolean isRespelled(FieldPath path, List<TypedValue> values) {
    List<TypedValue> stored = storedFields.get(path);
    return stored != null
        && isInAncestor(Map.of(path, stored))
        && NumberSpellings.normalizeValues(stored).equals(NumberSpellings.normalizeValues(values));
  }

  private boolean isElementInAncestor(FieldPath path, Value element) {
    return ancestor != null && ancestor.hasElement(path, element);
  }

  /** Returns the leaves of every value of {@code fields}. */
  private static Set<Map.Entry<FieldPath, Value>> listLeaves(
      Map<FieldPath, List<TypedValue>> fields) {
    Set<Map.Entry<FieldPath, Value>> leaves = new HashSet<>();
    for (Map.Entry<FieldPath, List<TypedValue>> field : fields.entrySet()) {
      for (TypedValue value : field.getValue()) {
        Map<FieldPath, List<TypedValue>> members = new TreeMap<>();
        RecordContent.addLeaves(field.getKey(), value, members);
        members.forEach((path, leaf) -> leaves.add(Map.entry(path, leaf.getFirst().value())));
      }
    }
    return leaves;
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
