package io.curie.crdt;

import static io.curie.protocol.FieldPaths.findOverlap;
import static io.curie.protocol.FieldPaths.listPrefixes;
import static io.curie.protocol.FieldPaths.listRoots;
import static io.curie.protocol.FieldPaths.startsWithAny;
import static java.util.Objects.requireNonNull;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.ImportPreview.Outcome;
import io.curie.protocol.RecordImport.Mode;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;

/** Plans an imported row that has no context, and so observes the whole record. */
final class CopiedRow {
  private static final List<TypedValue> NULL_REGISTER = List.of(TypedValue.plain(Value.NULL));

  private CopiedRow() {}

  static void planEdits(ImportPlan plan, Mode mode, Mutation.Rules rules) {
    Set<FieldPath> refilledPaths =
        switch (mode) {
          case REPLACE -> replaceOtherTypes(plan);
          case OVERWRITE -> rules.isBeforeVersion5() ? Set.of() : replaceNulls(plan);
          default -> Set.of();
        };
    for (FieldPath root : listRoots(plan.rowFields)) {
      List<TypedValue> values = requireNonNull(plan.rowFields.get(root));
      if (!plan.isStored(root)) {
        if (mode == Mode.MERGE && !findOverlap(plan.storedFields, root).isEmpty()) {
          if (!rules.isBeforeVersion5() && plan.isStoredInAnyOrder(root)) {
            continue;
          }
          throw new ImportRefusal(Outcome.OTHER_VALUE, root);
        }
        plan.writeField(root);
      } else if (values.size() == 1
          && values.getFirst().type() == TypedValue.Type.COUNTER
          && !startsWithAny(root, refilledPaths)) {
        // Keeps this site's increments from adding to another site's import of the row.
        plan.addEdit(new FieldEdit.Put(root, values.getFirst(), /* isConcurrent= */ false));
      }
    }
    List<FieldPath> absentFields = plan.listAbsentFields();
    for (FieldPath path : absentFields) {
      FieldPath root = findOverlap(plan.storedFields, path).firstKey();
      if (mode == Mode.MERGE) {
        throw new ImportRefusal(Outcome.OTHER_VALUE, path);
      } else if (!root.equals(path)) {
        throw new ImportRefusal(Outcome.MEMBER_OF_CONFLICT, root);
      }
    }
    plan.removeFields(absentFields);
  }

  /**
   * No assignment changes a field's type, the spelling of a set's number, or the conflict of an
   * object around it. Returns the paths that are refilled instead.
   */
  private static Set<FieldPath> replaceOtherTypes(ImportPlan plan) {
    plan.deferEmptiedObjects();
    Set<FieldPath> refilledPaths = new TreeSet<>();
    Set<FieldPath> testedPaths = new TreeSet<>();
    for (FieldPath root : listRoots(plan.rowFields)) {
      SortedMap<FieldPath, List<TypedValue>> overlap = findOverlap(plan.storedFields, root);
      if (overlap.isEmpty()) {
        continue;
      }
      FieldPath outermost = root.startsWith(overlap.firstKey()) ? overlap.firstKey() : root;
      boolean needsRefill =
          outermost.equals(root)
              ? !plan.isStored(root)
                  && !isAssignable(
                      overlap.getOrDefault(root, List.of()),
                      requireNonNull(plan.rowFields.get(root)).getFirst())
              : !plan.isStored(root) || (testedPaths.add(outermost) && plan.mayRemove(outermost));
      if (needsRefill) {
        plan.refillField(outermost);
        refilledPaths.add(outermost);
      }
    }
    return refilledPaths;
  }

  /** Refills and returns the fields that store null where the row has an object's members. */
  private static Set<FieldPath> replaceNulls(ImportPlan plan) {
    Set<FieldPath> nullPaths = new TreeSet<>();
    for (FieldPath root : listRoots(plan.rowFields)) {
      listPrefixes(root).stream()
          .filter(path -> !path.equals(root) && NULL_REGISTER.equals(plan.storedFields.get(path)))
          .forEach(nullPaths::add);
    }
    nullPaths.forEach(plan::refillField);
    return nullPaths;
  }

  private static boolean isAssignable(List<TypedValue> stored, TypedValue expected) {
    return stored.size() == 1
        && expected.type() != TypedValue.Type.SET
        && stored.getFirst().type() == expected.type()
        && (stored.getFirst().value() instanceof Value.ObjectValue)
            == (expected.value() instanceof Value.ObjectValue);
  }
}
