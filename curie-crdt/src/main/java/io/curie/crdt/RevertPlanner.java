package io.curie.crdt;

import io.curie.crdt.JobHistory.Change;
import io.curie.crdt.JobHistory.Role;
import io.curie.crdt.JobHistory.Step;
import io.curie.crdt.RevertPlan.CounterEdit;
import io.curie.crdt.RevertPlan.Removal;
import io.curie.crdt.RevertPlan.Restoration;
import io.curie.crdt.Slot.EntryName;
import io.curie.protocol.Encoded;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldChange;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.Response;
import io.curie.protocol.RevertResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds what undoes a job's writes to one record. It computes each slot's target from all of the
 * job's writes, and plans the difference from the record. docs/history.md has the specification.
 */
public final class RevertPlanner {
  /** The most that planning holds for one value of the history, with its plan and report. */
  public static final int BYTES_PER_ENTRY = 768;

  private static final int MAX_GUARDED_KEY_COUNT = 4096;

  /** The {@code mutation} is null if there is nothing to undo. */
  @Encoded
  public record Result(@Nullable Mutation mutation, RevertResult report) {
    /** Returns whether the mutation does more than remove what the job has added. */
    public boolean restoresValues() {
      if (!(mutation instanceof Mutation.Revert revert)) {
        return false;
      }
      RevertPlan plan = RevertPlan.fromBytes(revert.plan());
      return plan.createsRecord() || !plan.restorations().isEmpty();
    }
  }

  /** A row of the history, with its {@link RecordedWrite#getDot}. */
  public record StoredWrite(RecordedWrite write, Dot dot) {
    public static StoredWrite fromRow(CrdtRecord row) {
      return new StoredWrite(RecordedWrite.fromRow(row), RecordedWrite.getDot(row));
    }
  }

  /** What a restored copy shares with its original. */
  private record Content(ByteBuffer keyAndValue, long timestampMillis) {
    static Content of(Entry entry) {
      return new Content(
          ByteBuffer.wrap(entry.bytes(), entry.offset(), entry.getLength()),
          entry.stamp().timestampMillis());
    }
  }

  private final CrdtRecord record;
  private final EntryReader reader;
  private final JobHistory history;
  private final String job;
  private final Set<FieldPath> keptFields = new TreeSet<>();
  private final List<Entry> removals = new ArrayList<>();

  /** The entries to add, with their former stamps. */
  private final List<Entry> additions = new ArrayList<>();

  /** The registers and markers to restore, by the paths of their top-level fields. */
  private final Map<byte[], List<Entry>> restoredValues = new TreeMap<>(Arrays::compareUnsigned);

  private boolean createsRecord;

  private RevertPlanner(CrdtRecord record, JobHistory history, String job) {
    this.record = record;
    this.history = history;
    this.job = job;
    reader = record.openReader();
  }

  /**
   * Plans the revert of {@code job}.
   *
   * @param writes the record's newest writes, the newest first, with all those of the job
   * @param sequences what the partition has applied
   * @param divergedBranches by the salvage actor of each branch that a rolled-back site has written
   *     under reused dots, the last sequence before that branch
   * @param maxEntryCount the record fails if the plan would have to hold more values of its history
   */
  public static Result planRevert(
      String key,
      CrdtRecord record,
      List<StoredWrite> writes,
      String job,
      VersionVector sequences,
      Map<Integer, Long> divergedBranches,
      int maxEntryCount) {
    List<RecordedWrite> jobWrites =
        writes.stream().map(StoredWrite::write).filter(write -> write.belongsTo(job)).toList();
    if (jobWrites.stream().anyMatch(RecordedWrite::isEffectOmitted)) {
      return refuse(key, "a write of the job was too large for the history to keep its values");
    }
    JobHistory history;
    boolean isUndone = false;
    try {
      history = new JobHistory(record, writes, job, divergedBranches, maxEntryCount);
      List<RecordedWrite> reverts = history.listRevertsOfExpiredWrites();
      if (!reverts.isEmpty()) {
        isUndone = reverts.stream().allMatch(revert -> hasOldestWrite(writes, revert));
        history =
            new JobHistory(
                record,
                omitUndoneWrites(writes, job, reverts),
                job,
                divergedBranches,
                maxEntryCount);
      }
    } catch (WriteEffect.TooManyEntriesException _) {
      return refuse(
          key,
          "the record's history since the job's first write has over %d values, which is the most that this node's heap allows"
              .formatted(maxEntryCount));
    }
    List<Step> jobSteps = history.listSteps(Role.JOB);
    if (jobSteps.isEmpty() && isUndone) {
      return new Result(null, new RevertResult(key, List.of(), false, List.of(), null));
    }
    if (jobSteps.isEmpty() || !history.listRevertsOfExpiredWrites().isEmpty()) {
      return fail(
          key, ErrorCode.NOT_FOUND, "the history of a write of the job has expired or was dropped");
    }
    if (history.confusesBranches()) {
      return fail(
          key,
          ErrorCode.PRECONDITION_FAILED,
          "the record is not reverted: a rolled-back site has edited it, and its history does not tell the branches apart; correct it from its history");
    }
    var planner = new RevertPlanner(record, history, job);
    RevertPlan plan = planner.createPlan();
    List<FieldPath> keptFields = List.copyOf(planner.keptFields);
    if (plan == null) {
      return new Result(null, new RevertResult(key, List.of(), false, keptFields, null));
    }
    var firstDot = new Dot(jobWrites.getFirst().actor(), sequences.getSum() + 1);
    List<Delta> deltas = plan.listDeltas(record, firstDot, 0);
    CrdtRecord after = record.applyAll(deltas);
    if (after.getDataSizeBytes() > Math.max(Limits.MAX_RECORD_BYTES, record.getDataSizeBytes())) {
      return refuse(
          key, "the revert would grow the record past " + Limits.MAX_RECORD_BYTES + " bytes");
    }
    List<FieldChange> changes =
        WriteEffect.computeWithDetails(record, after, deltas, false, null).listChanges();
    return new Result(
        new Mutation.Revert(plan.toBytes(), deltas.size(), jobSteps.getFirst().write.getId()),
        new RevertResult(key, changes, plan.deletesRecord(), keptFields, null));
  }

  /** Returns the result for a record whose history exceeds a limit. */
  public static Result refuse(String key, String message) {
    return fail(key, ErrorCode.TOO_LARGE, message);
  }

  /**
   * A revert that has read an expired write cannot be recomputed, so what it undid stays undone.
   */
  private static List<StoredWrite> omitUndoneWrites(
      List<StoredWrite> writes, String job, List<RecordedWrite> reverts) {
    VersionVector observed =
        reverts.stream()
            .map(RecordedWrite::sequences)
            .reduce(VersionVector.EMPTY, VersionVector::max);
    return writes.stream()
        .filter(
            stored ->
                !job.equals(stored.write().author().job())
                    || !stored.write().getWrittenDot().isCoveredBy(observed))
        .toList();
  }

  /** That write has lost its job, but has not expired, if its table was created again. */
  private static boolean hasOldestWrite(List<StoredWrite> writes, RecordedWrite revert) {
    String id = Objects.requireNonNull(revert.decodeEffect().details()).oldestWriteId();
    return writes.stream().anyMatch(stored -> stored.write().getId().equals(id));
  }

  public static Result fail(String key, ErrorCode code, String message) {
    return new Result(null, RevertResult.ofFailure(key, new Response.Failure(code, message)));
  }

  private @Nullable RevertPlan createPlan() {
    history.getChangesBySlot().forEach(this::planSlot);
    restoredValues.forEach(this::restoreValues);
    RestoredElements.shareStamps(additions, reader);
    planDiscardedBlanks();
    planElementTombstones();
    planExistence();
    if (removals.isEmpty() && additions.isEmpty() && !createsRecord) {
      return null;
    }
    if (!createsRecord && !removals.isEmpty() && removesAllEntries()) {
      long guard = RevertPlan.computeGuard(record, List.of());
      List<CounterEdit> cancellations =
          additions.stream().filter(Counters::isFloorWithDetails).map(CounterEdit::of).toList();
      return new RevertPlan(List.of(), guard, true, false, List.of(), List.of(), cancellations);
    }
    List<byte[]> keys = listGuardedKeys();
    if (createsRecord || additions.stream().anyMatch(entry -> !entry.isFloor())) {
      removals.addAll(listObsoleteReverts());
      additions.add(
          Entry.of(EntryKey.EXISTENCE_KEY, Existence.REVERT.toValue(), RevertPlan.UNTIMED_STAMP));
    } else {
      additions.add(RemovalEntries.createEntry(record.getFrontier(), RevertPlan.UNTIMED_STAMP));
    }
    removals.addAll(RemovalEntries.listEntries(record));
    return new RevertPlan(
        keys,
        RevertPlan.computeGuard(record, keys),
        false,
        createsRecord,
        removals.stream().map(Removal::of).toList(),
        additions.stream().filter(entry -> !entry.isFloor()).map(Restoration::of).toList(),
        additions.stream().filter(Entry::isFloor).map(CounterEdit::of).toList());
  }

  /** Returns the entries of the earlier reverts of which no restored value will remain. */
  private List<Entry> listObsoleteReverts() {
    List<Entry> reverts = RevertDots.listEntries(reader);
    if (reverts.isEmpty()) {
      return reverts;
    }
    var dots = new RevertDots(reader);
    Set<EntryName> removed = removals.stream().map(EntryName::of).collect(Collectors.toSet());
    Set<Dot> needed = new HashSet<>();
    Consumer<Entry> addNeededRevert =
        entry -> {
          Entry revert = entry.pathLength() == 0 || entry.isFloor() ? null : dots.findRevert(entry);
          if (revert != null && !removed.contains(EntryName.of(entry))) {
            needed.add(revert.getDot());
          }
        };
    var _ =
        reader.scan(
            EntryKey.ROOT_PATH,
            entry -> {
              addNeededRevert.accept(entry);
              return true;
            });
    record.getSuppressedEntries().list(EntryKey.ROOT_PATH).forEach(addNeededRevert);
    return Entries.filter(reverts, revert -> !needed.contains(revert.getDot()));
  }

  private void planSlot(byte[] key, List<Change> changes) {
    Slot slot = changes.getFirst().slot();
    List<Entry> current = reader.list(key);
    if (slot.getKind() == EntryKey.COUNTER) {
      var counter = new CounterRevert(history, job, changes, current);
      removals.addAll(counter.listRemovals());
      additions.addAll(counter.listAdditions());
      if (counter.isKept()) {
        keptFields.add(slot.getField());
      }
      return;
    }
    List<Entry> own = Entries.filter(current, history::isJobEntry);
    removals.addAll(own);
    Map<EntryName, Entry> former = new LinkedHashMap<>();
    for (Change change : changes) {
      if (change.step().role != Role.JOB) {
        continue;
      }
      if (history.isBlocked(change)) {
        keptFields.add(slot.getField());
      } else {
        change.slot().listRemoved().forEach(entry -> former.put(EntryName.of(entry), entry));
      }
    }
    former.values().removeIf(history::isJobEntry);
    current.forEach(entry -> former.remove(EntryName.of(entry)));
    if (slot.getKind() != EntryKey.ELEMENT) {
      listCopiedNames(changes).forEach(former::remove);
      if (!former.isEmpty()) {
        List<Entry> ties = selectTies(Slot.subtract(current, own), former.values());
        removals.addAll(ties);
        List<Entry> values =
            restoredValues.computeIfAbsent(slot.getTopLevelPath(), _ -> new ArrayList<>());
        values.addAll(former.values());
        values.addAll(ties);
      }
    } else {
      boolean isRestored =
          current.stream()
              .map(history::findAuthor)
              .anyMatch(author -> author != null && author.role == Role.REVERT);
      additions.addAll(
          RestoredElements.selectAdds(former.values(), Slot.subtract(current, own), isRestored));
    }
  }

  /** Returns the entries of one slot that an earlier revert has restored, and so replaced. */
  private static Set<EntryName> listCopiedNames(List<Change> changes) {
    Map<Content, List<Step>> revertsByCopy = new HashMap<>();
    for (Change change : changes) {
      for (Entry copy :
          change.step().role == Role.REVERT ? change.slot().listAdded() : List.<Entry>of()) {
        revertsByCopy.computeIfAbsent(Content.of(copy), _ -> new ArrayList<>()).add(change.step());
      }
    }
    Set<EntryName> names = new HashSet<>();
    for (Change change : revertsByCopy.isEmpty() ? List.<Change>of() : changes) {
      for (Entry entry : change.slot().listRemoved()) {
        if (change.step().role != Role.FOREIGN
            && revertsByCopy.getOrDefault(Content.of(entry), List.of()).stream()
                .anyMatch(revert -> revert.hasObserved(change.step()))) {
          names.add(EntryName.of(entry));
        }
      }
    }
    return names;
  }

  /**
   * The dot decides between values with one time, and a restored value gets a new dot. So the
   * values among {@code remaining} that tie with one of {@code restored} must get new dots too.
   */
  static List<Entry> selectTies(List<Entry> remaining, Collection<Entry> restored) {
    return Entries.filter(
        remaining,
        entry ->
            restored.stream()
                .anyMatch(
                    other ->
                        other.stamp().getTimeMillis() == entry.stamp().getTimeMillis()
                            && (entry.getKind() == EntryKey.MARKER || !other.hasSameValue(entry))));
  }

  /** Restores the registers and markers {@code former} of the top-level field at {@code path}. */
  private void restoreValues(byte[] path, List<Entry> former) {
    NavigableMap<Stamp, List<Entry>> writes = new TreeMap<>();
    former.forEach(
        entry ->
            writes.computeIfAbsent(Slot.getSiteStamp(entry), _ -> new ArrayList<>()).add(entry));
    completeObjects(path, writes);
    // Concurrent reverts each restore a copy of a write. Restoring all copies would double them
    // with each job. Only whole writes are compared, since an object's members share a dot.
    Set<Set<Content>> contents = new HashSet<>();
    for (List<Entry> write : writes.descendingMap().values()) {
      // The copies of two incarnations of a site can have the same stamp.
      Map<Content, Entry> entries = new LinkedHashMap<>();
      write.forEach(entry -> entries.putIfAbsent(Content.of(entry), entry));
      if (contents.add(entries.keySet())) {
        additions.addAll(entries.values());
      }
    }
  }

  /**
   * A member belongs to one of several objects only by the dot of its marker. So in such a field,
   * the rest of each restored object gets the new dot too.
   */
  private void completeObjects(byte[] path, Map<Stamp, List<Entry>> writes) {
    Set<EntryName> restored =
        writes.values().stream()
            .flatMap(List::stream)
            .map(EntryName::of)
            .collect(Collectors.toSet());
    List<Entry> remaining = new ArrayList<>();
    var _ =
        reader.scan(
            path,
            entry -> {
              if (entry.startsWith(path)
                  && Field.canHide(entry)
                  && !history.isJobEntry(entry)
                  && !restored.contains(EntryName.of(entry))) {
                remaining.add(entry);
              }
              return entry.startsWith(path);
            });
    List<Entry> markers = new ArrayList<>(remaining);
    writes.values().forEach(markers::addAll);
    markers.removeIf(entry -> entry.getKind() != EntryKey.MARKER);
    markers.sort(null);
    if (Entries.listDistinctKeys(markers).size() == markers.size()) {
      return;
    }
    Set<Stamp> objects = markers.stream().map(Slot::getSiteStamp).collect(Collectors.toSet());
    for (Entry entry : remaining) {
      List<Entry> write = writes.get(Slot.getSiteStamp(entry));
      if (write != null && objects.contains(Slot.getSiteStamp(entry))) {
        write.add(entry);
        removals.add(entry);
      }
    }
  }

  /** A discarded blank refuses the messages that precede it, so it is undone like a value. */
  private void planDiscardedBlanks() {
    List<Entry> discarded = TimedBlanks.listDiscarded(record);
    removals.addAll(Entries.filter(discarded, history::isJobEntry));
    Map<byte[], Entry> blanksByPath = new TreeMap<>(Arrays::compareUnsigned);
    for (Step step : history.listSteps(Role.JOB)) {
      for (Entry blank : step.removedBlanks) {
        if (!history.isJobEntry(blank) && !history.isBlocked(new Change(step, Slot.of(blank)))) {
          blanksByPath.merge(
              Slot.of(blank).getPath(),
              blank,
              BinaryOperator.maxBy(Comparator.comparing(Entry::stamp)));
        }
      }
    }
    List<Entry> values = blanksByPath.isEmpty() ? List.of() : additions.stream().sorted().toList();
    blanksByPath.forEach(
        (path, blank) -> {
          // It returns only with the values that had replaced it, and so only once.
          List<Entry> restored = Entries.selectPrefix(values, path);
          if (!restored.stream().allMatch(Entry::isFloor)
              && restored.stream().noneMatch(entry -> entry.compareKey(blank) == 0)
              && Entries.selectPrefix(discarded, Slot.getKey(blank)).stream()
                  .allMatch(history::isJobEntry)) {
            additions.add(blank);
            additions.add(
                Entry.of(
                    EntryKey.appendKind(path, EntryKey.RESOLUTION),
                    DeltaBuilder.NO_VALUE,
                    RevertPlan.LAST_STAMP));
          }
        });
  }

  /** The time of the job's removal of an element must no longer keep older messages out. */
  private void planElementTombstones() {
    List<Entry> tombstones = ElementTombstones.listEntries(record, new byte[] {EntryKey.CHILD});
    // A message has one delta, whose dot directly precedes that of its history entry.
    Set<Dot> dots =
        history.listSteps(Role.JOB).stream()
            .filter(step -> step.write.getWrittenDot().sequence() > 1)
            .map(step -> new Dot(step.presentActor, step.write.getWrittenDot().sequence() - 1))
            .collect(Collectors.toSet());
    Entries.filter(tombstones, tombstone -> dots.contains(tombstone.getDot()))
        .forEach(tombstone -> additions.add(ElementTombstones.createReplacement(tombstone)));
  }

  private void planExistence() {
    var existence = new ExistenceRevert(history, reader.list(EntryKey.EXISTENCE_KEY));
    removals.addAll(existence.listRemovals());
    createsRecord = existence.needsCreation();
    if (existence.needsPresence()) {
      var stamp = new Stamp(RevertPlan.UNTIMED_STAMP.dot(), 1);
      additions.add(Entry.of(EntryKey.EXISTENCE_KEY, Existence.PRESENCE.toValue(), stamp));
    }
  }

  private boolean removesAllEntries() {
    if (!additions.stream().allMatch(Entry::isFloor)) {
      return false;
    }
    Set<EntryName> names = removals.stream().map(EntryName::of).collect(Collectors.toSet());
    return reader.scan(
            EntryKey.ROOT_PATH,
            entry ->
                entry.isFloor() || Existence.isRevert(entry) || names.contains(EntryName.of(entry)))
        == null;
  }

  /** Returns the slots on which the plan depends, or none if that is the whole record. */
  private List<byte[]> listGuardedKeys() {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    keys.add(EntryKey.EXISTENCE_KEY);
    removals.forEach(entry -> keys.add(Slot.getKey(entry)));
    for (Entry entry : additions) {
      Slot slot = Slot.of(entry);
      // An absent slot does not show whether it was written and removed again since the plan.
      if (reader.findFirst(slot.key()) == null) {
        return List.of();
      }
      keys.add(slot.key());
      for (int length : slot.listPathLengths()) {
        keys.add(EntryKey.appendKind(Arrays.copyOf(slot.key(), length), EntryKey.MARKER));
      }
    }
    return createsRecord || keys.size() > MAX_GUARDED_KEY_COUNT ? List.of() : List.copyOf(keys);
  }
}
