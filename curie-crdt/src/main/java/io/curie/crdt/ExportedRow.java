package io.curie.crdt;

import static io.curie.protocol.FieldPaths.findOverlap;
import static io.curie.protocol.FieldPaths.getSubtree;
import static io.curie.protocol.FieldPaths.listAllPaths;
import static io.curie.protocol.FieldPaths.listPrefixes;
import static io.curie.protocol.FieldPaths.listRoots;
import static io.curie.protocol.FieldPaths.startsWithAny;
import static java.util.Objects.requireNonNull;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.ImportPreview.Outcome;
import io.curie.protocol.RecordImport;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans an exported row as a form: its edits are its differences from what its context read, and
 * they replace only what that context observed. For one use.
 */
final class ExportedRow {
  private final ImportPlan plan;
  private final RecordImport.Export export;
  private final ReadContext context;
  private final Baseline baseline;
  private final ObservedValues readValues;

  /** Only creates and lists entries. */
  private final DeltaBuilder entries;

  /** The fields that need no further edit. */
  private final Set<FieldPath> finishedPaths;

  private boolean isOutdated;

  ExportedRow(
      ImportPlan plan, RecordImport.Export export, ReadContext context, DeltaBuilder entries) {
    this.plan = plan;
    this.export = export;
    this.context = context;
    this.entries = entries;
    finishedPaths = new TreeSet<>(export.uneditedConflicts());
    baseline = new Baseline(entries.getRecord(), context, listComparedFields(), entries.getRules());
    baseline.checkFieldsAreKnown();
    readValues = baseline.getValues();
  }

  /** Names the fields whose fingerprints the baseline computes, if the context has none. */
  private List<FieldEdit> listComparedFields() {
    return context.getValues() != null
        ? List.of()
        : plan.storedFields.keySet().stream()
            .map(path -> FieldPath.of(path.segments().getFirst()))
            .<FieldEdit>map(path -> new FieldEdit.FormInput(path, TypedValue.plain(Value.NULL)))
            .toList();
  }

  void planEdits() {
    restoreUnconvertedFields();
    plan.deferEmptiedObjects();
    List<FieldPath> roots = listRoots(plan.rowFields);
    List<FieldPath> absentFields = plan.listAbsentFields();
    isOutdated = !absentFields.isEmpty() || !roots.stream().allMatch(this::isStoredInAnySpelling);
    Stream.concat(roots.stream(), absentFields.stream()).forEach(this::replaceConflict);
    if (!entries.getRules().isBeforeVersion5()) {
      checkMembersOfNewConflicts();
    }
    for (FieldPath root : roots) {
      if (!startsWithAny(root, finishedPaths)) {
        planValue(root, requireNonNull(plan.rowFields.get(root)).getFirst());
      }
    }
    List<FieldPath> removedPaths = new ArrayList<>();
    for (FieldPath path : plan.listAbsentFields()) {
      byte[] key = EntryKey.encodePath(path);
      if (wasDisplayed(key)) {
        if (!readValues.displaysType(key, EntryKey.ELEMENT) && hasNewEntry(key)) {
          throw new ImportRefusal(Outcome.CHANGED_VALUE, path);
        }
        removedPaths.add(path);
      }
    }
    plan.removeFields(removedPaths);
  }

  /** Returns whether the row differs from the record as it was before the edits. */
  boolean isOutdated() {
    return isOutdated;
  }

  /** Returns whether the key may now name another record than the exported one. */
  boolean mayBeDeleted() {
    List<Entry> creations =
        Entries.filter(
            entries.listStoredEntries(EntryKey.EXISTENCE_KEY),
            entry -> Existence.of(entry) == Existence.CREATION);
    return creations.isEmpty()
        ? baseline.mayBeDeleted()
        : creations.stream().noneMatch(context::observes);
  }

  private boolean isStoredInAnySpelling(FieldPath root) {
    return plan.isStored(root)
        || Stream.of(plan.rowFields, plan.storedFields)
            .map(fields -> fields.getOrDefault(root, List.of()))
            .allMatch(
                values ->
                    values.size() == 1 && wasRead(EntryKey.encodePath(root), values.getFirst()));
  }

  /** What a conversion makes of an unedited value is no edit. */
  private void restoreUnconvertedFields() {
    export
        .unconverted()
        .fields()
        .forEach(
            (path, values) -> {
              if (values.size() == 1 && wasRead(EntryKey.encodePath(path), values.getFirst())) {
                getSubtree(plan.rowFields, path).clear();
                plan.rowFields.put(path, values);
              }
            });
  }

  /** Handles an edited or resolved conflict at {@code path} or around it. */
  private void replaceConflict(FieldPath path) {
    for (FieldPath prefix : listPrefixes(path)) {
      if (finishedPaths.contains(prefix)) {
        return;
      }
      byte[] key = EntryKey.encodePath(prefix);
      boolean hadConflict = readValues.containsConflict(key);
      if (hadConflict || plan.rowFields.getOrDefault(prefix, List.of()).size() > 1) {
        if (!plan.isStored(prefix)) {
          isOutdated = true;
          // The row would revive a value that it chose, if the table has since removed that.
          if (hasNewEntry(key)
              || (hadConflict && plan.storedFields.getOrDefault(prefix, List.of()).size() < 2)) {
            throw new ImportRefusal(Outcome.CHANGED_CONFLICT, prefix);
          }
          if (!getSubtree(plan.rowFields, prefix).isEmpty()) {
            if (hadConflict && !entries.getRules().isBeforeVersion5() && hasLostMember(prefix)) {
              throw new ImportRefusal(Outcome.CHANGED_CONFLICT, prefix);
            }
            checkAncestorsAreMaps(prefix);
            plan.refillField(prefix);
          }
        } else if (hadConflict
            && !entries.getRules().isBeforeVersion5()
            && isInsideConflict(prefix)) {
          // The values that the row discards may have moved to a hidden object.
          throw new ImportRefusal(Outcome.CHANGED_CONFLICT, prefix);
        }
        finishedPaths.add(prefix);
        return;
      }
    }
  }

  private boolean isInsideConflict(FieldPath path) {
    return findOverlap(plan.storedFields, path).headMap(path).values().stream()
        .anyMatch(values -> values.size() > 1);
  }

  /**
   * Returns whether a member or element that the read had in the conflict at {@code path} has been
   * removed. A removal leaves no entry, and a refill would undo it.
   */
  private boolean hasLostMember(FieldPath path) {
    byte[] key = EntryKey.encodePath(path);
    if (context.getValues() == null || context.isUnchanged(entries.getRecord())) {
      return false;
    }
    var field = new Field(baseline.listEntries(key), key.length);
    if (!field.entries().isEmpty()
        && field.getKind() == EntryKey.MARKER
        && !readValues.containsObjects(field)) {
      return true;
    }
    // That fingerprint omits sets and counters, and a map that only dotted names have created.
    SortedMap<FieldPath, List<TypedValue>> fields =
        new TreeMap<>(getSubtree(plan.storedFields, path));
    fields.putAll(getSubtree(plan.rowFields, path));
    return listAllPaths(fields).stream().map(EntryKey::encodePath).anyMatch(this::hasLostValue);
  }

  private boolean hasLostValue(byte[] key) {
    if (readValues.displaysType(key, EntryKey.ELEMENT)) {
      return !readValues.containsSet(
          key, baseline.listEntries(EntryKey.appendKind(key, EntryKey.ELEMENT)));
    }
    if (readValues.displaysType(key, EntryKey.COUNTER)) {
      return !baseline.hasRemainingCounter(key);
    }
    return readValues.displaysType(key, EntryKey.REGISTER)
        && baseline.listEntries(EntryKey.appendKind(key, EntryKey.REGISTER)).stream()
            .noneMatch(readValues::containsRegister);
  }

  /** Refuses the removal of a member that a conflict since the read keeps out of the plan. */
  private void checkMembersOfNewConflicts() {
    Set<FieldPath> storedPaths = listAllPaths(plan.storedFields);
    for (FieldPath path : plan.getAbsentPaths()) {
      if (!storedPaths.contains(path)
          || !getSubtree(plan.rowFields, path).isEmpty()
          || startsWithAny(path, finishedPaths)
          || !wasDisplayed(EntryKey.encodePath(path))) {
        continue;
      }
      SortedMap<FieldPath, List<TypedValue>> overlap = findOverlap(plan.rowFields, path);
      boolean isIgnored =
          overlap.isEmpty()
              ? !plan.storedFields.containsKey(path)
                  && getSubtree(plan.storedFields, path).isEmpty()
              : overlap.entrySet().stream()
                  .allMatch(
                      field ->
                          fitsReadType(
                              EntryKey.encodePath(field.getKey()),
                              EntryKey.MARKER,
                              field.getValue().getFirst()));
      if (isIgnored) {
        throw new ImportRefusal(Outcome.CHANGED_VALUE, path);
      }
    }
  }

  /** An assignment has this check, but the concurrent values of a refill do not. */
  private void checkAncestorsAreMaps(FieldPath path) {
    for (List<TypedValue> values : findOverlap(plan.storedFields, path).headMap(path).values()) {
      if (!(values.getFirst().value() instanceof Value.ObjectValue)) {
        throw new CurieException(
            ErrorCode.TYPE_MISMATCH, "a dotted name needs a map, but the field has another type");
      }
    }
  }

  private void planValue(FieldPath path, TypedValue value) {
    byte[] key = EntryKey.encodePath(path);
    // An object that the row has emptied is written as the removal of its members.
    if (wasRead(key, value) || fitsReadType(key, EntryKey.MARKER, value)) {
      return;
    }
    if (fitsReadType(key, EntryKey.COUNTER, value)) {
      planIncrement(path, ValueAssigner.toInteger(value).subtract(baseline.getCounterValue(key)));
    } else if (fitsReadType(key, EntryKey.ELEMENT, value)
        || (value.type() == TypedValue.Type.SET && !wasDisplayed(key))) {
      plan.addEdit(new FieldEdit.FormInput(path, value));
    } else if (value.type() != TypedValue.Type.COUNTER || !hasNewEntry(key)) {
      // A form's input would take null, "", [] and {} for an absent field.
      plan.addEdit(new FieldEdit.Put(path, value, /* isConcurrent= */ false));
    } else if (!plan.isStored(path)) {
      throw new ImportRefusal(Outcome.CHANGED_COUNTER, path);
    }
  }

  private void planIncrement(FieldPath path, BigInteger amount) {
    byte[] key = EntryKey.encodePath(path);
    List<Entry> counter = entries.listStoredEntries(EntryKey.appendKind(key, EntryKey.COUNTER));
    for (Map.Entry<Long, Entry> increment : Counters.collectIdempotentFloors(counter).entrySet()) {
      BigInteger storedAmount = Counters.getAmount(increment.getValue());
      if (increment.getKey() == Counters.computeIncrementId(export.id(), storedAmount)) {
        if (storedAmount.equals(amount)) {
          return;
        }
        // The row may correct the imported copy, or be another user's copy that adds to it.
        throw new ImportRefusal(Outcome.CHANGED_COUNTER, path);
      }
    }
    if (!baseline.hasRemainingCounter(key) || baseline.displaysLaterNumber(key)) {
      throw new ImportRefusal(Outcome.CHANGED_COUNTER, path);
    }
    if (amount.bitLength() >= Long.SIZE) {
      throw CurieException.invalidRequest("edit of a counter differs by more than 64 bits");
    }
    plan.addEdit(new FieldEdit.IdempotentIncrement(path, amount.longValue(), export.id()));
  }

  /** Returns whether the read displayed {@code value}, in any spelling of its numbers. */
  private boolean wasRead(byte[] key, TypedValue value) {
    if (fitsReadType(key, EntryKey.COUNTER, value)) {
      return baseline.displaysNumber(key, ValueAssigner.toInteger(value));
    }
    if (fitsReadType(key, EntryKey.ELEMENT, value)) {
      return readValues.containsSet(key, entries.createElements(key, value.value().asList()));
    }
    return value.value() instanceof Value.ObjectValue object
        ? object.members().isEmpty() && readValues.containsMap(key, 0)
        : readValues.containsEquivalentRegister(entries.createRegister(key, value.value()));
  }

  private boolean fitsReadType(byte[] key, int kind, TypedValue value) {
    return readValues.displaysType(key, kind) && ValueAssigner.canHold(kind, value.value());
  }

  private boolean wasDisplayed(byte[] key) {
    return IntStream.of(EntryKey.MARKER, EntryKey.ELEMENT, EntryKey.COUNTER, EntryKey.REGISTER)
        .anyMatch(kind -> readValues.displaysType(key, kind));
  }

  /** Floors do not count, because replicas prune them independently of this write. */
  private boolean hasNewEntry(byte[] key) {
    return entries.listStoredEntries(key).stream()
        .anyMatch(entry -> !entry.isFloor() && !entry.getDot().isCoveredBy(context.getFrontier()));
  }
}
