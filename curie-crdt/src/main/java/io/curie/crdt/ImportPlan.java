package io.curie.crdt;

import static io.curie.protocol.FieldPaths.findOverlap;
import static io.curie.protocol.FieldPaths.getSubtree;
import static io.curie.protocol.FieldPaths.listAllPaths;
import static io.curie.protocol.FieldPaths.listPrefixes;
import static io.curie.protocol.FieldPaths.listRoots;
import static io.curie.protocol.FieldPaths.startsWithAny;

import com.google.common.collect.Maps;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.ImportPreview.Outcome;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** Collects the edits that apply an imported row to an existing record. */
final class ImportPlan {
  private static final List<TypedValue> EMPTY_OBJECT =
      List.of(TypedValue.plain(new Value.ObjectValue(Map.of())));

  final SortedMap<FieldPath, List<TypedValue>> rowFields;

  /** The record's fields after the refills and removals so far. */
  final SortedMap<FieldPath, List<TypedValue>> storedFields;

  private final Set<FieldPath> absentPaths;
  private final SortedSet<FieldPath> sharedPaths;
  private final List<FieldEdit> edits = new ArrayList<>();
  private final SortedMap<FieldPath, List<TypedValue>> writtenFields = new TreeMap<>();

  /** The fields below the paths that {@link #edits} unsets. */
  private final SortedMap<FieldPath, List<TypedValue>> refilledFields = new TreeMap<>();

  private final List<FieldPath> emptiedObjects = new ArrayList<>();

  ImportPlan(RecordImport row, RecordContent stored) {
    rowFields = new TreeMap<>(row.content().fields());
    storedFields = new TreeMap<>(stored.fields());
    absentPaths = new TreeSet<>(row.absentPaths());
    sharedPaths = row.content().sharedPaths();
  }

  /** Returns whether the record has exactly the row's values at {@code root} and below it. */
  boolean isStored(FieldPath root) {
    return matchesStored(root, values -> values);
  }

  /**
   * Ignores the order of the values that a conflict does not display. It can follow from event
   * times, which a copy lacks.
   */
  boolean isStoredInAnyOrder(FieldPath root) {
    return matchesStored(root, values -> List.of(values.getFirst(), Set.copyOf(values)));
  }

  private boolean matchesStored(FieldPath root, Function<List<TypedValue>, Object> normalizer) {
    List<TypedValue> values = rowFields.get(root);
    if (values != null && values.size() == 1) {
      return values.equals(storedFields.get(root));
    }
    SortedMap<FieldPath, List<TypedValue>> field = new TreeMap<>(getSubtree(rowFields, root));
    Map<FieldPath, Object> stored =
        Maps.transformValues(getSubtree(storedFields, root), normalizer::apply);
    if (values != null && !stored.equals(Maps.transformValues(field, normalizer::apply))) {
      field.put(root, new RecordContent(field, false).abbreviateConflict(root));
    }
    return stored.equals(Maps.transformValues(field, normalizer::apply));
  }

  Set<FieldPath> getAbsentPaths() {
    return absentPaths;
  }

  void addEdit(FieldEdit edit) {
    edits.add(edit);
  }

  /** Assigns the row's values to {@code root}, whose type the table may protect. */
  void writeField(FieldPath root) {
    checkMayRemove(root);
    writtenFields.putAll(getSubtree(rowFields, root));
  }

  /** Replaces everything at {@code path} by the row's values. */
  void refillField(FieldPath path) {
    checkMayRemove(path);
    edits.add(new FieldEdit.Unset(path));
    refilledFields.putAll(getSubtree(rowFields, path));
    getSubtree(storedFields, path).clear();
    storedFields.putAll(getSubtree(rowFields, path));
  }

  /** Returns whether the row names every stored value at {@code root}, hidden ones included. */
  boolean mayRemove(FieldPath root) {
    Set<FieldPath> rowPaths = listAllPaths(getSubtree(rowFields, root));
    return listAllPaths(getSubtree(storedFields, root)).stream()
        .allMatch(path -> rowPaths.contains(path) || absentPaths.contains(path));
  }

  private void checkMayRemove(FieldPath root) {
    if (!mayRemove(root)) {
      throw new ImportRefusal(Outcome.UNNAMED_VALUE, root);
    }
  }

  /** Makes an empty object in place of stored members remove only those that are absent paths. */
  void deferEmptiedObjects() {
    for (FieldPath root : listRoots(rowFields)) {
      if (EMPTY_OBJECT.equals(rowFields.get(root))
          && !getSubtree(storedFields, root).isEmpty()
          && !startsWithAny(root, storedFields.keySet())) {
        emptiedObjects.add(root);
        rowFields.remove(root);
      }
    }
  }

  /** Returns the outermost stored fields that the row removes without writing over them. */
  List<FieldPath> listAbsentFields() {
    SortedMap<FieldPath, List<TypedValue>> absentFields = new TreeMap<>();
    for (FieldPath path : absentPaths) {
      List<TypedValue> values = storedFields.get(path);
      if (values != null && findOverlap(rowFields, path).isEmpty()) {
        absentFields.put(path, values);
      }
    }
    return listRoots(absentFields);
  }

  /** Also removes each object that loses its last member, unless the row has it. Call it last. */
  void removeFields(List<FieldPath> paths) {
    paths.forEach(this::checkMayRemove);
    paths.forEach(path -> getSubtree(storedFields, path).clear());
    Set<FieldPath> unsetPaths = new TreeSet<>();
    for (FieldPath path : paths) {
      listPrefixes(path).stream()
          .filter(prefix -> getSubtree(storedFields, prefix).isEmpty())
          .filter(prefix -> getSubtree(rowFields, prefix).isEmpty())
          .findFirst()
          .ifPresent(unsetPaths::add);
    }
    unsetPaths.forEach(path -> edits.add(new FieldEdit.Unset(path)));
    emptiedObjects.stream()
        .filter(path -> startsWithAny(path, unsetPaths))
        .forEach(path -> refilledFields.put(path, EMPTY_OBJECT));
  }

  /** Returns the edits of successive writes. All but the first only add values to conflicts. */
  List<List<FieldEdit>> listSteps() {
    List<List<FieldEdit>> steps =
        new RecordContent(writtenFields, false, sharedPaths).toEditSteps();
    steps.getFirst().addAll(edits);
    List<List<FieldEdit>> concurrentSteps =
        new RecordContent(refilledFields, true, sharedPaths).toEditSteps();
    for (int index = 0; index < concurrentSteps.size(); index++) {
      if (index == steps.size()) {
        steps.add(new ArrayList<>());
      }
      steps.get(index).addAll(concurrentSteps.get(index));
    }
    return steps;
  }
}
