package io.curie.crdt;

import com.google.common.hash.Hashing;
import io.curie.crdt.RevertPlan.CounterEdit;
import io.curie.crdt.RevertPlan.Removal;
import io.curie.crdt.RevertPlan.Restoration;
import io.curie.protocol.Encoded;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldChange;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry.Operation;
import io.curie.protocol.Response;
import io.curie.protocol.RevertResult;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds what undoes a job's writes to one record. It visits the history from the newest write on,
 * and takes each of the job's writes out of a copy of the slots that it changed, unless a {@link
 * LaterEdits later edit} has changed them too. docs/history.md has the rules.
 */
public final class RevertPlanner {
  /** The {@code mutation} is null if there is nothing to undo. */
  @Encoded
  public record Result(Mutation.@Nullable Revert mutation, RevertResult report) {}

  /** What the job's write {@code id} did to a counter. */
  private record CounterWrite(String id, Slot slot) {
    BigInteger getDifference() {
      return Counters.getValue(slot.after()).subtract(Counters.getValue(slot.before()));
    }
  }

  private final CrdtRecord record;
  private final LaterEdits laterEdits = new LaterEdits();
  private final Set<FieldPath> keptFields = new TreeSet<>();

  /** By slot, the entries that the record would have without the writes visited so far. */
  private final Map<byte[], List<Entry>> revertedSlots = new TreeMap<>(Arrays::compareUnsigned);

  /** By slot, the writes to undo, the oldest first. */
  private final Map<byte[], List<CounterWrite>> counterWrites =
      new TreeMap<>(Arrays::compareUnsigned);

  /** By slot, what other writers have removed. A concurrent one may precede the job's write. */
  private final Map<byte[], List<Entry>> foreignRemovals = new TreeMap<>(Arrays::compareUnsigned);

  private final List<Removal> removals = new ArrayList<>();
  private final List<Restoration> restorations = new ArrayList<>();
  private final List<CounterEdit> counterEdits = new ArrayList<>();
  private final List<byte[]> guardedKeys = new ArrayList<>();

  /** Whether the record would be present without the writes visited so far. */
  private boolean isPresent;

  /** An absent slot does not show whether it was written and removed again since the plan. */
  private boolean dependsOnAbsence;

  private RevertPlanner(CrdtRecord record) {
    this.record = record;
    isPresent = record.isPresent();
  }

  /**
   * Plans the revert of {@code job}.
   *
   * @param history the record's newest writes, the newest first, with all those of the job
   * @param sequences what the partition has applied
   */
  public static Result planRevert(
      String key,
      CrdtRecord record,
      List<RecordedWrite> history,
      String job,
      VersionVector sequences) {
    if (history.stream().anyMatch(write -> write.belongsTo(job) && write.isEffectOmitted())) {
      return refuse(key, "a write of the job was too large for the history to keep its values");
    }
    var planner = new RevertPlanner(record);
    planner.visitHistory(history, job);
    RevertPlan plan = planner.createPlan();
    List<FieldPath> keptFields = List.copyOf(planner.keptFields);
    if (plan == null) {
      return new Result(null, new RevertResult(key, List.of(), false, keptFields, null));
    }
    int actor = history.getFirst().actor();
    List<Delta> deltas = plan.listDeltas(record, new Dot(actor, sequences.getSum() + 1), 0);
    List<FieldChange> changes =
        WriteEffect.compute(record, record.applyAll(deltas), deltas).listChanges();
    return new Result(
        new Mutation.Revert(plan.toBytes(), deltas.size()),
        new RevertResult(key, changes, plan.deletesRecord(), keptFields, null));
  }

  /** Returns the result for a record whose history exceeds a limit. */
  public static Result refuse(String key, String message) {
    return new Result(
        null, RevertResult.ofFailure(key, new Response.Failure(ErrorCode.TOO_LARGE, message)));
  }

  private void visitHistory(List<RecordedWrite> history, String job) {
    List<WriteEffect> effects = history.stream().map(RecordedWrite::decodeEffect).toList();
    for (int index = 0; index < history.size(); index++) {
      if (!job.equals(history.get(index).author().job())) {
        for (Slot slot : effects.get(index).listSlots()) {
          foreignRemovals
              .computeIfAbsent(slot.key(), _ -> new ArrayList<>())
              .addAll(slot.listRemoved());
        }
      }
    }
    List<RecordedWrite> reverts = new ArrayList<>();
    for (int index = 0; index < history.size(); index++) {
      RecordedWrite write = history.get(index);
      if (!job.equals(write.author().job())) {
        laterEdits.addEffect(effects.get(index), write.operation() == Operation.CREATE);
      } else if (write.operation() == Operation.REVERT) {
        reverts.add(write);
      } else if (reverts.stream().noneMatch(revert -> revert.hasObserved(write))) {
        undoWrite(write, effects.get(index));
      }
    }
  }

  private void undoWrite(RecordedWrite write, WriteEffect effect) {
    if (write.operation() == Operation.DELETE) {
      laterEdits.passDelete();
      isPresent |= laterEdits.isEmpty();
    }
    for (Slot slot : effect.listSlots()) {
      boolean isEdited = !isPresent || laterEdits.affectsSlot(slot);
      boolean isUndone = !isEdited;
      if (slot.getKind() != EntryKey.COUNTER) {
        isUndone = undoSlot(slot, isEdited);
      } else if (!isEdited) {
        counterWrites
            .computeIfAbsent(slot.key(), _ -> new ArrayList<>())
            .addFirst(new CounterWrite(write.getId(), slot));
      }
      if (!isUndone) {
        keptFields.add(slot.getField());
      }
    }
    if (write.operation() == Operation.CREATE && laterEdits.isEmpty()) {
      isPresent = false;
    }
  }

  /** Returns false if another write's value takes the place of the former one. */
  private boolean undoSlot(Slot slot, boolean isEdited) {
    List<Entry> current = revertedSlots.computeIfAbsent(slot.key(), record.openReader()::list);
    List<Entry> added = slot.listAdded();
    List<Entry> remaining = Slot.subtract(current, added);
    // The record also shows the edits that its history lacks, as while that was turned off.
    if (isEdited
        || !Slot.subtract(added, current).isEmpty()
        || !Slot.subtract(current, slot.after()).isEmpty()) {
      // If the job's value is the only one, a later discard has chosen it.
      if (!remaining.isEmpty()) {
        revertedSlots.put(slot.key(), remaining);
      }
      return false;
    }
    remaining.addAll(
        Slot.subtract(slot.listRemoved(), foreignRemovals.getOrDefault(slot.key(), List.of())));
    revertedSlots.put(slot.key(), remaining);
    return true;
  }

  private @Nullable RevertPlan createPlan() {
    revertedSlots.forEach(this::planSlot);
    counterWrites.forEach(this::planCounter);
    boolean deletesRecord = record.isPresent() && !isPresent && removesAllFields();
    if (deletesRecord) {
      long guard = RevertPlan.computeGuard(record, List.of());
      return new RevertPlan(List.of(), guard, true, List.of(), List.of(), List.of());
    }
    boolean createsRecord = isPresent && !record.isPresent();
    if (!createsRecord
        && (!record.isPresent()
            || (removals.isEmpty() && restorations.isEmpty() && counterEdits.isEmpty()))) {
      return null;
    }
    List<byte[]> keys = dependsOnAbsence || createsRecord ? List.of() : guardedKeys;
    return new RevertPlan(
        keys, RevertPlan.computeGuard(record, keys), false, removals, restorations, counterEdits);
  }

  private boolean removesAllFields() {
    return restorations.isEmpty()
        && removals.size()
            == record.openReader().list(EntryKey.ROOT_PATH).stream()
                .filter(entry -> entry.pathLength() > 0 && !entry.isFloor())
                .count();
  }

  private void planSlot(byte[] key, List<Entry> reverted) {
    List<Entry> current = record.openReader().list(key);
    List<Entry> removed = Slot.subtract(current, reverted);
    List<Entry> restored = Slot.subtract(reverted, current);
    removed.forEach(this::addRemoval);
    for (Entry entry : restored) {
      addRestoration(key, entry.readValue().readRaw(entry.valueLength()), entry.stamp());
    }
    if (!removed.isEmpty() || !restored.isEmpty()) {
      guardedKeys.add(key);
      dependsOnAbsence |= current.isEmpty();
    }
  }

  /**
   * Removes a counter that the job has created, assigns the former value to one that it has
   * assigned or removed, and subtracts the other increments. Each of these gives the same result if
   * two sites do it concurrently.
   */
  private void planCounter(byte[] key, List<CounterWrite> writes) {
    List<Entry> current = record.openReader().list(key);
    int ownCount = 0;
    List<Entry> ownEntries = List.of();
    while (ownCount < writes.size()
        && Entries.isPairwise(ownEntries, writes.get(ownCount).slot.before(), Slot::isSameEntry)) {
      ownEntries = writes.get(ownCount++).slot.after();
    }
    int resetCount = writes.size();
    while (resetCount > 0 && writes.get(resetCount - 1).slot.isIncrement()) {
      resetCount--;
    }
    if (resetCount > ownCount) {
      restoreCounter(key, writes.subList(0, resetCount), current);
    } else {
      removeTotals(ownEntries, current);
    }
    for (CounterWrite write : writes.subList(Math.max(ownCount, resetCount), writes.size())) {
      long id = Hashing.sha256().hashUnencodedChars(write.id).asLong() >>> 1;
      byte[] amount = write.getDifference().negate().toByteArray();
      if (!current.isEmpty()) {
        counterEdits.add(new CounterEdit(Arrays.copyOf(key, key.length - 1), amount, id));
      }
    }
    guardedKeys.add(key);
    dependsOnAbsence |= current.isEmpty();
  }

  /** Undoes {@code writes}, the last of which has assigned or removed the counter. */
  private void restoreCounter(byte[] key, List<CounterWrite> writes, List<Entry> current) {
    Slot reset = writes.getLast().slot;
    List<Entry> assignments = Entries.filter(reset.listAdded(), Counters::isAssignment);
    if (!Slot.subtract(assignments, current).isEmpty()) {
      keptFields.add(reset.getField());
      return;
    }
    // The new assignment adds to the increments that the job's write has left.
    List<Entry> left = Entries.filter(reset.after(), entry -> !Counters.isAssignment(entry));
    BigInteger amount = Counters.getValue(reset.after()).subtract(Counters.getValue(left));
    for (CounterWrite write : writes) {
      amount = amount.subtract(write.getDifference());
    }
    removeTotals(assignments, current);
    Stamp former =
        reset.before().stream()
            .map(Entry::stamp)
            .max(Comparator.naturalOrder())
            .orElse(new Stamp(new Dot(0, 1), 0));
    addRestoration(key, amount.toByteArray(), former);
  }

  /** Removes the increments up to each of {@code totals}, whose runs may have continued. */
  private void removeTotals(List<Entry> totals, List<Entry> current) {
    for (Entry total : Entries.filter(totals, Entry::isTotal)) {
      for (Entry present : current) {
        if (present.isTotal() && Slot.isSameEntry(present, total)) {
          addRemoval(present);
          addFloor(present);
        } else if (present.compareKey(total) == 0) {
          addFloor(total);
        }
      }
    }
  }

  private void addFloor(Entry total) {
    if (Counters.isContinuable(total)) {
      Entry floor = Counters.createFloor(total);
      byte[] value = floor.readValue().readRaw(floor.valueLength());
      counterEdits.add(new CounterEdit(floor.copyPrefix(floor.keyLength()), value, null));
    }
  }

  private void addRemoval(Entry entry) {
    removals.add(new Removal(entry.copyPrefix(entry.keyLength()), entry.getDot(), entry.ordinal()));
  }

  private void addRestoration(byte[] key, byte[] value, Stamp former) {
    restorations.add(new Restoration(key, value, former.dot(), former.timestampMillis()));
  }
}
