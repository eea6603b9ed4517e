package io.curie.bench.oracle;

import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes to one record. Thread-safe.
 *
 * <p>Most fields are written once, by the record's first update. Their models are built on demand
 * from that update's {@link Edits}, which takes a tenth of the memory.
 */
final class RecordModel {
  private final Write firstWrite;
  private final Edits firstEdits;
  private Map<FieldPath, FieldModel> editedFields = Map.of();
  private List<Write> deletes = List.of();
  private int lastScanNumber;

  RecordModel(Write firstWrite, Edits firstEdits) {
    this.firstWrite = firstWrite;
    this.firstEdits = firstEdits;
  }

  synchronized void appendUpdate(Write write, Edits edits, long settledNanos) {
    for (int index = 0; index < edits.operands().length; index++) {
      Edits.Slot slot = edits.slots().get(index);
      FieldModel field = editedFields.get(slot.path());
      if (field == null) {
        field = retainField(slot.path());
        markOverlaps(slot.path(), field);
      }
      field.append(write, slot.action(), edits.operands()[index], settledNanos);
    }
  }

  synchronized void appendDelete(Write write, long settledNanos) {
    if (deletes.isEmpty()) {
      deletes = new ArrayList<>(1);
    }
    deletes.add(write);
    editedFields
        .values()
        .forEach(field -> field.append(write, Edits.Action.UNSET, 0, settledNanos));
  }

  synchronized void forEachWrite(Consumer<Write> action) {
    action.accept(firstWrite);
    deletes.forEach(action);
    editedFields.values().forEach(field -> field.forEachWrite(action));
  }

  /** Returns false if the scan with {@code scanNumber} has returned the record before. */
  synchronized boolean markScanned(int scanNumber) {
    boolean isFirst = !isScanned(scanNumber);
    lastScanNumber = scanNumber;
    return isFirst;
  }

  synchronized boolean isScanned(int scanNumber) {
    return lastScanNumber == scanNumber;
  }

  synchronized boolean mayMatch(FieldPath path, Value term, View view) {
    FieldModel field = getField(path);
    // The model of an object does not describe its members.
    return path.segments().size() > 1 || field.mayMatch(term, view);
  }

  /**
   * Returns what is wrong with {@code body}, or null.
   *
   * @param projection the fields that were read; null for all
   */
  synchronized @Nullable String findFault(
      RecordBody body, @Nullable List<FieldPath> projection, Observation observation) {
    Set<String> writtenNames = new HashSet<>(64);
    for (Map.Entry<FieldPath, FieldModel> entry : listFields()) {
      FieldPath path = entry.getKey();
      writtenNames.add(path.segments().getFirst());
      if (projection == null || projection.stream().anyMatch(path::startsWith)) {
        List<RecordBody.Candidate> conflicts = body.conflicts().getOrDefault(path, List.of());
        String fault = entry.getValue().findFault(body.fields().get(path), conflicts, observation);
        if (fault != null) {
          return "field " + path + " " + fault;
        }
      }
    }
    return writtenNames.containsAll(body.fields().members().keySet())
        ? null
        : "has a field that was never written";
  }

  private List<Map.Entry<FieldPath, FieldModel>> listFields() {
    List<Map.Entry<FieldPath, FieldModel>> fields = new ArrayList<>(editedFields.entrySet());
    List<Edits.Slot> slots = firstEdits.slots();
    for (int index = 0; index < slots.size(); index++) {
      FieldPath path = slots.get(index).path();
      boolean isFirstSlot = index == 0 || !path.equals(slots.get(index - 1).path());
      if (isFirstSlot && !editedFields.containsKey(path)) {
        fields.add(Map.entry(path, buildField(path, index)));
      }
    }
    return fields;
  }

  private FieldModel getField(FieldPath path) {
    FieldModel field = editedFields.get(path);
    if (field != null) {
      return field;
    }
    int index = 0;
    while (index < firstEdits.slots().size()
        && !firstEdits.slots().get(index).path().equals(path)) {
      index++;
    }
    return buildField(path, index);
  }

  private FieldModel retainField(FieldPath path) {
    FieldModel field = getField(path);
    if (editedFields.isEmpty()) {
      editedFields = new HashMap<>(4);
    }
    editedFields.put(path, field);
    return field;
  }

  /** Replays the first update, from its slot {@code firstIndex} on, and the deletes. */
  private FieldModel buildField(FieldPath path, int firstIndex) {
    var field = new FieldModel();
    List<Edits.Slot> slots = firstEdits.slots();
    for (int index = firstIndex;
        index < slots.size() && slots.get(index).path().equals(path);
        index++) {
      field.append(firstWrite, slots.get(index).action(), firstEdits.operands()[index], 0);
    }
    for (Write delete : deletes) {
      field.append(delete, Edits.Action.UNSET, 0, 0);
    }
    return field;
  }

  /** Stops checking {@code field} and any other field of which one is nested in the other. */
  private void markOverlaps(FieldPath path, FieldModel field) {
    List<FieldPath> knownPaths = new ArrayList<>(editedFields.keySet());
    firstEdits.slots().forEach(slot -> knownPaths.add(slot.path()));
    for (FieldPath other : knownPaths) {
      if (path.startsWith(other) != other.startsWith(path)) {
        field.markMixed();
        retainField(other).markMixed();
      }
    }
  }
}
