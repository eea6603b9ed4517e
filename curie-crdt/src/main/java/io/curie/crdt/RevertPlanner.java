package io.curie.crdt;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.google.common.hash.Hashing;
import io.curie.crdt.RemovedEntries.EntryId;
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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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

    long getSubtractionId() {
      Long incrementId = Counters.findIncrementId(slot.listAdded().getFirst());
      String name = incrementId == null ? id : incrementId.toString();
      return Hashing.sha256().hashUnencodedChars(name).asLong() >>> 1;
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

  /** By slot, the values that other writers have kept while they discarded conflicting ones. */
  private final Map<byte[], List<Entry>> foreignChoices = new TreeMap<>(Arrays::compareUnsigned);

  /** The job's writes that have added or removed each entry. */
  private final Multimap<EntryId, RecordedWrite> jobWritesByEntry = ArrayListMultimap.create();

  private final List<Removal> removals = new ArrayList<>();
  private final List<Restoration> restorations = new ArrayList<>();
  private final List<CounterEdit> counterEdits = new ArrayList<>();
  private final List<byte[]> guardedKeys = new ArrayList<>();

  /** Whether the record would be present without the writes visited so far. */
  private boolean isPresent;

  /** The other writers' writes, except for deletes. */
  private final List<RecordedWrite> foreignUpdates = new ArrayList<>();

  private boolean undoesDelete;

  /** The job's writes that have created or deleted the record. */
  private final List<RecordedWrite> presenceChanges = new ArrayList<>();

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
      RecordedWrite write = history.get(index);
      effects.get(index).listSlots().forEach(slot -> indexSlot(write, slot, job));
      if (write.belongsTo(job) && write.operation() != Operation.UPDATE) {
        presenceChanges.add(write);
      } else if (!job.equals(write.author().job()) && write.operation() != Operation.DELETE) {
        foreignUpdates.add(write);
      }
    }
    List<RecordedWrite> keptWrites = new ArrayList<>();
    List<RecordedWrite> reverts = new ArrayList<>();
    for (int index = 0; index < history.size(); index++) {
      RecordedWrite write = history.get(index);
      if (!job.equals(write.author().job())) {
        laterEdits.addEffect(effects.get(index), write.operation() == Operation.CREATE);
        keptWrites.add(write);
      } else if (write.operation() == Operation.REVERT) {
        reverts.add(write);
        keptWrites.add(write);
      } else if (reverts.stream().noneMatch(revert -> revert.hasObserved(write))) {
        undoWrite(write, effects.get(index));
      }
    }
    // Only the job's concurrent writes keep such a record present.
    if (!keptWrites.isEmpty()
        && keptWrites.getFirst().operation() == Operation.DELETE
        && keptWrites.stream().skip(1).allMatch(keptWrites.getFirst()::hasObserved)) {
      isPresent = false;
    }
  }

  private void indexSlot(RecordedWrite write, Slot slot, String job) {
    if (write.belongsTo(job)) {
      for (Entry entry : Iterables.concat(slot.listAdded(), slot.listRemoved())) {
        jobWritesByEntry.put(EntryId.of(entry), write);
      }
    } else if (!job.equals(write.author().job()) && !slot.isIncrement()) {
      foreignRemovals
          .computeIfAbsent(slot.key(), _ -> new ArrayList<>())
          .addAll(slot.listRemoved());
      foreignChoices.computeIfAbsent(slot.key(), _ -> new ArrayList<>()).addAll(slot.after());
    }
  }

  private void undoWrite(RecordedWrite write, WriteEffect effect) {
    if (write.operation() == Operation.DELETE) {
      laterEdits.passDelete();
      undoesDelete = true;
      isPresent |= laterEdits.isEmpty();
    }
    boolean isAbsent = !isPresent && !isAnyConcurrent(presenceChanges, write);
    for (Slot slot : effect.listSlots()) {
      boolean isEdited = isAbsent || laterEdits.affectsSlot(slot);
      boolean isUndone =
          slot.getKind() == EntryKey.COUNTER
              ? !isEdited
                  || (slot.isIncrement() && slot.isCountedIn(record.openReader().list(slot.key())))
              : undoSlot(write, slot, isEdited);
      if (isUndone && slot.getKind() == EntryKey.COUNTER) {
        counterWrites
            .computeIfAbsent(slot.key(), _ -> new ArrayList<>())
            .addFirst(new CounterWrite(write.getId(), slot));
      }
      if (!isUndone) {
        keptFields.add(slot.getField());
      }
    }
    if (write.operation() == Operation.CREATE
        && laterEdits.isEmpty()
        && !isAnyConcurrent(foreignUpdates, write)) {
      isPresent = false;
    }
  }

  /** Returns false if another write's value takes the place of the former one. */
  private boolean undoSlot(RecordedWrite write, Slot slot, boolean isEdited) {
    List<Entry> current = revertedSlots.computeIfAbsent(slot.key(), record.openReader()::list);
    List<Entry> added = slot.listAdded();
    List<Entry> remaining = Slot.subtract(current, added);
    // The record also shows the edits that its history lacks, as while that was turned off.
    if (isEdited
        || !Slot.subtract(added, current).isEmpty()
        || !Slot.subtract(current, slot.after()).stream()
            .allMatch(entry -> isAnyConcurrent(jobWritesByEntry.get(EntryId.of(entry)), write))) {
      if (!remaining.isEmpty()
          || !Slot.subtract(added, foreignChoices.getOrDefault(slot.key(), List.of())).isEmpty()) {
        revertedSlots.put(slot.key(), remaining);
      }
      return false;
    }
    List<Entry> restored =
        Slot.subtract(slot.listRemoved(), foreignRemovals.getOrDefault(slot.key(), List.of()));
    remaining.addAll(Slot.subtract(restored, remaining));
    revertedSlots.put(slot.key(), remaining);
    return true;
  }

  private static boolean isAnyConcurrent(Collection<RecordedWrite> others, RecordedWrite write) {
    return others.stream()
        .anyMatch(other -> !other.hasObserved(write) && !write.hasObserved(other));
  }

  private @Nullable RevertPlan createPlan() {
    revertedSlots.forEach(this::planSlot);
    removeRestoredCopies();
    counterWrites.forEach(this::planCounter);
    boolean deletesRecord = record.isPresent() && !isPresent && removesAllFields();
    if (deletesRecord) {
      long guard = RevertPlan.computeGuard(record, List.of());
      return new RevertPlan(List.of(), guard, true, false, List.of(), List.of(), List.of());
    }
    boolean createsRecord =
        isPresent && (!record.isPresent() || (undoesDelete && removesAllFields()));
    if (!createsRecord
        && (!record.isPresent()
            || (removals.isEmpty() && restorations.isEmpty() && counterEdits.isEmpty()))) {
      return null;
    }
    List<byte[]> keys = dependsOnAbsence || createsRecord ? List.of() : guardedKeys;
    return new RevertPlan(
        keys,
        RevertPlan.computeGuard(record, keys),
        false,
        createsRecord,
        removals,
        restorations,
        counterEdits);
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
    // All adds of an element become one.
    boolean isElement = key[WriteEffect.findPathLength(key)] == EntryKey.ELEMENT;
    for (Entry entry :
        isElement && !restored.isEmpty() ? List.of(Collections.max(restored)) : restored) {
      addRestoration(key, entry.readValue().readRaw(entry.valueLength()), entry.stamp());
    }
    if (!removed.isEmpty() || !restored.isEmpty()) {
      guardedKeys.add(key);
      dependsOnAbsence |= current.isEmpty();
    }
  }

  /**
   * Concurrent reverts each restore a copy of a write, with its time. Restoring all copies would
   * double them with each job. Only whole writes are compared, since an object's members share a
   * dot.
   */
  private void removeRestoredCopies() {
    record RestoredEntry(ByteBuffer key, ByteBuffer value, long timestampMillis) {}
    NavigableMap<Dot, Set<RestoredEntry>> entriesByDot = new TreeMap<>();
    for (Restoration each : restorations) {
      if (!each.isElement()) {
        entriesByDot
            .computeIfAbsent(each.dot(), _ -> new HashSet<>())
            .add(
                new RestoredEntry(
                    ByteBuffer.wrap(each.key()),
                    ByteBuffer.wrap(each.value()),
                    each.timestampMillis()));
      }
    }
    Set<Set<RestoredEntry>> keptWrites = new HashSet<>();
    entriesByDot.descendingMap().values().removeIf(entries -> !keptWrites.add(entries));
    restorations.removeIf(each -> !each.isElement() && !entriesByDot.containsKey(each.dot()));
  }

  /**
   * Removes a counter that the job has created, assigns the former value to one that it has
   * assigned or removed, and subtracts the other increments. Each of these gives the same result if
   * two sites do it concurrently.
   */
  private void planCounter(byte[] key, List<CounterWrite> writes) {
    List<Entry> current = record.openReader().list(key);
    List<Entry> foreignRemoved = foreignRemovals.getOrDefault(key, List.of());
    Map<byte[], Entry> ownTotals = new TreeMap<>(Arrays::compareUnsigned);
    Set<EntryId> ownIds = new HashSet<>();
    List<CounterWrite> sharedWrites = new ArrayList<>();
    for (CounterWrite write : writes) {
      if (Slot.subtract(write.slot.before(), foreignRemoved).stream()
          .allMatch(entry -> entry.isFloor() || ownIds.contains(EntryId.of(entry)))) {
        for (Entry entry : write.slot.listAdded()) {
          ownIds.add(EntryId.of(entry));
          ownTotals.put(entry.copyPrefix(entry.keyLength()), entry);
        }
      } else {
        sharedWrites.add(write);
      }
    }
    if (sharedWrites.stream().allMatch(write -> write.slot.isIncrement())) {
      removeTotals(List.copyOf(ownTotals.values()), current);
      subtractIncrements(listDistinctIncrements(sharedWrites), current);
    } else {
      restoreCounter(key, writes, current, foreignRemoved);
    }
    guardedKeys.add(key);
    dependsOnAbsence |= current.isEmpty();
  }

  /** Undoes {@code writes}, some of which have assigned or removed the counter. */
  private void restoreCounter(
      byte[] key, List<CounterWrite> writes, List<Entry> current, List<Entry> foreignRemoved) {
    List<Slot> resets =
        writes.stream().map(CounterWrite::slot).filter(slot -> !slot.isIncrement()).toList();
    var former = new FormerCounter(resets, foreignRemoved);
    if (!Slot.subtract(former.listAssignments(), current).isEmpty()) {
      keptFields.add(resets.getFirst().getField());
      return;
    }
    removeTotals(former.listAssignments(), current);
    BigInteger amount = former.getRemovedAmount();
    List<CounterWrite> laterIncrements = new ArrayList<>();
    for (CounterWrite increment : listDistinctIncrements(writes)) {
      if (increment.slot.isCountedIn(former.listEntries())) {
        amount = amount.subtract(increment.getDifference());
      } else {
        laterIncrements.add(increment);
      }
    }
    subtractIncrements(laterIncrements, current);
    addRestoration(key, amount.toByteArray(), former.getStamp());
  }

  /** Omits the copies of an idempotent increment that other sites have accepted too. */
  private static List<CounterWrite> listDistinctIncrements(List<CounterWrite> writes) {
    Set<Long> ids = new HashSet<>();
    return writes.stream()
        .filter(write -> write.slot.isIncrement() && ids.add(write.getSubtractionId()))
        .toList();
  }

  private void subtractIncrements(List<CounterWrite> increments, List<Entry> current) {
    for (CounterWrite increment : increments) {
      Slot slot = increment.slot;
      if (slot.isCountedIn(current)) {
        counterEdits.add(
            new CounterEdit(
                Arrays.copyOf(slot.key(), slot.pathLength()),
                increment.getDifference().negate().toByteArray(),
                increment.getSubtractionId()));
      } else {
        keptFields.add(slot.getField());
      }
    }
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
