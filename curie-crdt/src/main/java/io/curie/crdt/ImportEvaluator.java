package io.curie.crdt;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.ImportPreview.Outcome;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.RecordImport.Mode;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link Mutation.Import} as ordinary edits. A write adds one value to a field, so a
 * row with conflicts becomes several deltas with consecutive dots. Logs are replayed through this
 * class, so the result of a logged import must never change. For one use.
 */
public final class ImportEvaluator {
  private final Mutation.Import mutation;
  private final RecordImport row;
  private final @Nullable ReadContext context;
  private final Dot firstDot;
  private final long timestampMillis;
  private final long restartSequence;
  private final VersionVector sequences;
  private final CrdtRecord before;
  private final List<Delta> deltas = new ArrayList<>();
  private byte @Nullable [] beforeBody;
  private CrdtRecord record;
  private long processedBytes;

  /** The parameters are those of {@link CrdtRecord#evaluateAll}. */
  public ImportEvaluator(
      CrdtRecord record,
      Mutation.Import mutation,
      @Nullable ReadContext context,
      Dot firstDot,
      long timestampMillis,
      long restartSequence,
      VersionVector sequences) {
    this.record = record;
    this.mutation = mutation;
    this.context = context;
    this.firstDot = firstDot;
    this.timestampMillis = Math.clamp(timestampMillis, 0, Fragment.MAX_TIMESTAMP);
    this.restartSequence = restartSequence;
    this.sequences = sequences;
    before = record;
    row = mutation.row();
  }

  List<Delta> listDeltas() {
    try {
      applyRow();
      return deltas;
    } catch (ImportRefusal refusal) {
      throw refusal.toException();
    }
  }

  /** Describes the import. A row of {@link Mode#EDIT} without a context counts as invalid. */
  public ImportPreview createPreview() {
    byte[] body = before.isPresent() ? renderBefore() : null;
    try {
      Outcome outcome = applyRow();
      byte[] after = deltas.isEmpty() ? null : render(record);
      // The conditional floor of an equal counter is a write that no read shows.
      boolean isUnchanged = outcome == Outcome.UPDATED && Arrays.equals(body, after);
      return new ImportPreview(isUnchanged ? Outcome.UNCHANGED : outcome, null, null, body, after);
    } catch (ImportRefusal refusal) {
      discardDeltas();
      return refusal.toPreview(body);
    } catch (CurieException e) {
      discardDeltas();
      return new ImportPreview(Outcome.FAILED, null, Response.Failure.of(e), body, null);
    }
  }

  /** Returns the record that {@link #createPreview} has described. */
  public CrdtRecord getResult() {
    return record;
  }

  private Outcome applyRow() {
    if (record.isErased()) {
      throw new CurieException(ErrorCode.ERASED, "record was erased");
    }
    if (row.mode() == Mode.EDIT) {
      return editRecord();
    }
    if (!record.isPresent()) {
      if (!row.content().fields().isEmpty() || !row.content().deletedConcurrently()) {
        row.content().toEditSteps().forEach(edits -> applyEdits(edits, null));
        displayFirstValues();
      }
      if (!record.isPresent()) {
        markRecord();
      }
      return Outcome.CREATED;
    }
    if (row.mode() == Mode.CREATE) {
      throw new CurieException(ErrorCode.PRECONDITION_FAILED, "mode=create, but the record exists");
    }
    var plan = new ImportPlan(row, RecordContent.fromBody(renderBefore()));
    CopiedRow.planEdits(plan, row.mode(), mutation.rules());
    List<List<FieldEdit>> steps = plan.listSteps();
    if (!steps.getFirst().isEmpty()) {
      applySteps(steps, record.getContext(sequences, null));
      displayFirstValues();
    }
    if (row.mode() == Mode.REPLACE) {
      replaceMark();
    }
    return deltas.isEmpty() ? Outcome.UNCHANGED : Outcome.UPDATED;
  }

  private Outcome editRecord() {
    if (!record.isPresent()) {
      throw new ImportRefusal(Outcome.DELETED, null);
    }
    if (context == null) {
      throw new ImportRefusal(Outcome.INVALID_CONTEXT, null);
    }
    RecordContent stored = RecordContent.fromBody(renderBefore());
    var plan = new ImportPlan(row, stored);
    RecordImport.Export export = requireNonNull(row.export());
    var exported = new ExportedRow(plan, export, context, startDelta());
    exported.planEdits();
    List<List<FieldEdit>> steps = plan.listSteps();
    // Only an increment can change a record that equals the row.
    if (exported.isOutdated()
        ? !steps.getFirst().isEmpty()
        : steps.getFirst().stream().anyMatch(FieldEdit.IdempotentIncrement.class::isInstance)) {
      applySteps(steps, context);
    }
    RecordContent result = deltas.isEmpty() ? stored : RecordContent.fromBody(render(record));
    if (deltas.isEmpty() || hasSameValues(stored, result)) {
      // A repeated row would add a copy of each value that it has edited.
      discardDeltas();
      return exported.isOutdated() ? Outcome.OUTDATED : Outcome.UNCHANGED;
    }
    if (exported.mayBeDeleted()) {
      throw new ImportRefusal(Outcome.DELETED, null);
    }
    if (!mutation.rules().isBeforeVersion5()) {
      var edits = new ImportedEdits(export.id(), row.content(), stored, result);
      edits.checkAreNew(before);
      // A revert finds the hashes only in a write's last delta.
      applyDelta(edits.buildDelta(startDelta(), getNextStamp()));
    }
    return hasLargerConflict(result, stored) ? Outcome.CONFLICTED : Outcome.UPDATED;
  }

  /** Ignores which value of a conflict is displayed. */
  private static boolean hasSameValues(RecordContent first, RecordContent second) {
    return Maps.transformValues(first.fields(), HashSet::new)
        .equals(Maps.transformValues(second.fields(), HashSet::new));
  }

  private static boolean hasLargerConflict(RecordContent result, RecordContent stored) {
    return result.fields().entrySet().stream()
        .anyMatch(
            field ->
                field.getValue().size()
                    > Math.max(1, stored.fields().getOrDefault(field.getKey(), List.of()).size()));
  }

  private void applySteps(List<List<FieldEdit>> steps, ReadContext readContext) {
    steps.forEach(edits -> applyEdits(edits, readContext));
    if (!record.isPresent()) {
      // A record that survived a delete has ended with its last field.
      markRecord();
    }
  }

  /** See {@link TypeOrder}. */
  private void displayFirstValues() {
    if (mutation.rules().isBeforeVersion5() || !record.hasConflicts()) {
      return;
    }
    Map<FieldPath, Integer> kinds = new TreeMap<>();
    row.content()
        .fields()
        .forEach(
            (path, rowValues) -> {
              int kind = TypeOrder.getKind(rowValues.getFirst());
              if (rowValues.stream().anyMatch(value -> TypeOrder.getKind(value) < kind)) {
                kinds.put(path, kind);
              }
            });
    for (List<FieldPath> paths : TypeOrder.groupByDepth(kinds.keySet())) {
      displayKinds(Maps.toMap(paths, path -> requireNonNull(kinds.get(path))));
    }
  }

  private void displayKinds(Map<FieldPath, Integer> kinds) {
    var hiddenObjects = new HiddenObjects(record.openReader());
    List<Field> values = new ArrayList<>();
    kinds.forEach(
        (path, kind) -> {
          Field value = TypeOrder.findHiddenValue(hiddenObjects, EntryKey.encodePath(path), kind);
          if (value != null) {
            values.add(value);
          }
        });
    if (values.isEmpty()) {
      return;
    }
    DeltaBuilder delta = startDelta();
    delta.advancePastOtherTypes();
    values.forEach(value -> TypeOrder.displayValue(delta, value));
    applyDelta(delta.build());
  }

  private void replaceMark() {
    if (row.content().deletedConcurrently() == record.isDeletedConcurrently()) {
      return;
    }
    if (row.content().deletedConcurrently()) {
      markRecord();
    } else if (mutation.keepRefusal() != null) {
      throw mutation.keepRefusal();
    } else {
      applyEdit(List.of(), /* keep= */ true, Protection.TYPES, null);
    }
  }

  /** Leaves the record's existence entries as a concurrent delete would. */
  private void markRecord() {
    DeltaBuilder delta = startDelta();
    delta.clearExistence(EnumSet.allOf(Existence.class));
    if (delta.getResultDataSize() == 0) {
      delta.add(EntryKey.EXISTENCE_KEY, Existence.PRESENCE.toValue());
    }
    applyDelta(delta.build());
  }

  private void applyEdits(List<FieldEdit> edits, @Nullable ReadContext readContext) {
    processedBytes += deltas.isEmpty() ? 0 : record.getSummary().dataSize();
    if (processedBytes > Limits.MAX_IMPORT_PROCESSED_BYTES) {
      throw CurieException.tooLarge(
          "row has too many values in conflict: the record's size, summed after each of them, exceeds "
              + Limits.MAX_IMPORT_PROCESSED_BYTES
              + " bytes");
    }
    List<FieldEdit> validated =
        new Update(edits, /* keep= */ false, null, Requirement.NONE).edits();
    applyEdit(validated, /* keep= */ false, mutation.protection(), readContext);
  }

  private void applyEdit(
      List<FieldEdit> edits,
      boolean keep,
      Protection protection,
      @Nullable ReadContext readContext) {
    var edit = new Mutation.Edit(edits, keep, Requirement.NONE, protection, mutation.rules());
    VersionVector applied =
        deltas.isEmpty() ? sequences : sequences.including(deltas.getLast().getDot());
    applyDelta(
        MutationEvaluator.evaluate(
            record, edit, readContext, getNextStamp(), restartSequence, applied));
  }

  private DeltaBuilder startDelta() {
    return new DeltaBuilder(
        record, null, /* mayReplace= */ true, mutation.rules(), getNextStamp(), restartSequence);
  }

  private Stamp getNextStamp() {
    return new Stamp(
        new Dot(firstDot.actor(), firstDot.sequence() + deltas.size()), timestampMillis);
  }

  private void applyDelta(Delta delta) {
    if (!delta.isEmpty()) {
      deltas.add(delta);
      record = record.apply(delta);
    }
  }

  private void discardDeltas() {
    deltas.clear();
    record = before;
  }

  private byte[] renderBefore() {
    if (beforeBody == null) {
      beforeBody = render(before);
    }
    return beforeBody;
  }

  private static byte[] render(CrdtRecord present) {
    return present.render(null, List.of());
  }
}
