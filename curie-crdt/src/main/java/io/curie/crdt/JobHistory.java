package io.curie.crdt;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.curie.crdt.RevertPlanner.StoredWrite;
import io.curie.crdt.Slot.EntryName;
import io.curie.protocol.HistoryEntry.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One record's history, as the revert of one job needs it: which entries are the job's, and in
 * which slots a foreign write blocks the job's. A write is foreign unless it is the job's, or a
 * revert of the job. An entry that no write of the history explains counts as a foreign write too.
 */
final class JobHistory {
  enum Role {
    JOB,
    REVERT,
    FOREIGN
  }

  /** One write of the history. It is compared by identity. */
  static final class Step {
    final RecordedWrite write;
    final Role role;

    /** The write's actor, or the one to which a rejoin has given it. */
    final int presentActor;

    boolean isDelete;
    boolean wasMarked;
    boolean hasRemovedForeignValue;

    /** Format version 4 records an edit that has survived a delete as a creation too. */
    boolean hasSurvivedDelete;

    /** The id of the job's oldest write that a revert has read. */
    @Nullable String oldestWriteId;

    List<Entry> removedBlanks = List.of();

    /** Null in an entry of format version 4. */
    @Nullable Slot existence;

    /** See {@link RevertPlanner#planRevert}. */
    private final Map<Integer, Long> divergedBranches;

    private Step(StoredWrite stored, Role role, Map<Integer, Long> divergedBranches) {
      write = stored.write();
      presentActor = stored.dot().actor();
      this.role = role;
      this.divergedBranches = divergedBranches;
    }

    /** Returns the written dot, or the present one if another branch has reused that. */
    Dot getCausalDot() {
      Dot dot = write.getWrittenDot();
      return divergedBranches.containsKey(presentActor)
          ? new Dot(presentActor, dot.sequence())
          : dot;
    }

    boolean hasObserved(Step other) {
      return hasObserved(other.getCausalDot());
    }

    /** Unlike {@link RecordedWrite#hasObserved}, tells apart the branches of a rolled-back site. */
    boolean hasObserved(Dot dot) {
      if (divergedBranches.containsKey(dot.actor())) {
        boolean isInOriginalBranch =
            presentActor == write.actor() && Actor.isSameWriter(write.actor(), dot.actor());
        return isInOriginalBranch ? dot.isCoveredBy(write.sequences()) : write.hasObserved(dot);
      }
      return write.hasObserved(dot)
          && (dot.actor() != write.actor()
              || dot.sequence() <= divergedBranches.getOrDefault(presentActor, Long.MAX_VALUE));
    }

    /** Returns whether another branch may have a write with the same written dot. */
    private boolean isAfterFork() {
      return divergedBranches.entrySet().stream()
          .anyMatch(
              branch ->
                  Actor.isSameWriter(write.actor(), branch.getKey())
                      && write.getWrittenDot().sequence() > branch.getValue());
    }

    /**
     * Returns whether this write's sequences cover {@code forked}, but may stand for the writes of
     * another branch. A write that follows the rejoin has observed all of them.
     */
    private boolean mayConfuseBranches(Step forked) {
      return presentActor != forked.presentActor
          && hasObserved(forked)
          && divergedBranches.keySet().stream()
              .filter(branch -> Actor.isSameWriter(forked.write.actor(), branch))
              .anyMatch(branch -> write.sequences().get(branch) == 0);
    }

    boolean hasObserved(VersionVector dots) {
      return IntStream.range(0, dots.size())
          .allMatch(index -> hasObserved(new Dot(dots.getActor(index), dots.getCounter(index))));
    }

    /** Returns whether the write has added an existence entry of {@code kind}. */
    boolean hasAdded(Existence kind) {
      return existence == null
          ? kind == Existence.CREATION
              && write.operation() == Operation.CREATE
              && !hasSurvivedDelete
          : existence.listAdded().stream().anyMatch(entry -> Existence.of(entry) == kind);
    }
  }

  /** What {@code step} did to {@code slot}. */
  record Change(Step step, Slot slot) {}

  private final CrdtRecord record;

  /** The oldest first, without the foreign writes that precede all of the job's. */
  private final List<Step> steps = new ArrayList<>();

  /** For each slot that the job has changed, all changes of the {@link #steps}. */
  private final NavigableMap<byte[], List<Change>> changesBySlot =
      new TreeMap<>(Arrays::compareUnsigned);

  /** The paths of the top-level fields that the job has changed. */
  private final Set<byte[]> fields = new TreeSet<>(Arrays::compareUnsigned);

  private final Map<EntryName, Step> authors = new HashMap<>();
  private final Map<EntryName, Optional<Step>> version4Creators = new HashMap<>();
  private final Set<EntryName> removedNames = new HashSet<>();

  /** The job's values that a foreign discard has chosen. */
  private final Set<EntryName> chosenNames = new HashSet<>();

  /** By slot, what the job or its reverts left there, and a write without an entry has removed. */
  private final Map<ByteBuffer, List<Entry>> lostEntries = new HashMap<>();

  private final ListMultimap<ByteBuffer, Entry> foreignCancellations = ArrayListMultimap.create();

  private final LaterEdits laterEdits = new LaterEdits();

  /** What all of the job's writes have observed. */
  private final VersionVector commonSequences;

  private final boolean isDeletedWithoutEntry;
  private final boolean hasAmbiguousOrder;
  private int remainingEntryCount;

  /**
   * Decodes {@code writes}, which are sorted from the newest.
   *
   * @throws WriteEffect.TooManyEntriesException if it would hold over {@code maxEntryCount} entries
   */
  JobHistory(
      CrdtRecord record,
      List<StoredWrite> writes,
      String job,
      Map<Integer, Long> divergedBranches,
      int maxEntryCount) {
    this.record = record;
    remainingEntryCount = maxEntryCount;
    commonSequences =
        writes.stream()
            .map(StoredWrite::write)
            .filter(write -> write.belongsTo(job))
            .map(RecordedWrite::sequences)
            .reduce(VersionVector::min)
            .orElse(VersionVector.EMPTY);
    List<Step> allSteps =
        writes.reversed().stream()
            .map(stored -> new Step(stored, getRole(stored.write(), job), divergedBranches))
            .toList();
    List<Step> forkedSteps =
        allSteps.stream().filter(step -> step.role == Role.FOREIGN && step.isAfterFork()).toList();
    hasAmbiguousOrder =
        allSteps.stream()
            .anyMatch(
                step ->
                    step.role == Role.JOB
                        && forkedSteps.stream().anyMatch(step::mayConfuseBranches));
    // The oldest write of the job in each branch has observed the least of the other branches.
    Map<Integer, Step> firstJobSteps = new HashMap<>();
    allSteps.stream()
        .filter(step -> step.role == Role.JOB)
        .forEach(step -> firstJobSteps.putIfAbsent(step.presentActor, step));
    for (Step step : allSteps) {
      if (step.role == Role.JOB
          || !step.write.getWrittenDot().isCoveredBy(commonSequences)
          || !firstJobSteps.values().stream().allMatch(first -> first.hasObserved(step))) {
        steps.add(step);
      }
    }
    // The job's writes decide which fields of the others matter.
    for (Role role : Role.values()) {
      listSteps(role).forEach(this::addStep);
    }
    isDeletedWithoutEntry =
        !record.isPresent() && steps.stream().noneMatch(JobHistory::mayRemoveRecord);
    findSurvivingEdits();
    addRecreations();
    addUnexplainedEntries();
    findLostEntries();
  }

  /**
   * Returns whether a rollback has left it unknown if a write of the job has observed an edit, or
   * which increments a counter's run has.
   */
  boolean confusesBranches() {
    return hasAmbiguousOrder || changesBySlot.values().stream().anyMatch(JobHistory::reusesRunName);
  }

  /** A run is named by its first dot, which each branch can have given another increment. */
  private static boolean reusesRunName(List<Change> changes) {
    Map<Dot, Integer> branchesByRun = new HashMap<>();
    for (Change change : changes) {
      if (!change.step.isAfterFork()) {
        continue;
      }
      int branch = change.step.presentActor;
      for (Entry entry : change.slot.listAdded()) {
        if (entry.isTotal()
            && Counters.isContinuable(entry)
            && branchesByRun.computeIfAbsent(Counters.getRun(entry), _ -> branch) != branch) {
          return true;
        }
      }
    }
    return false;
  }

  private static Role getRole(RecordedWrite write, String job) {
    if (write.belongsTo(job)) {
      return Role.JOB;
    }
    return job.equals(write.author().job()) && !write.isEffectOmitted()
        ? Role.REVERT
        : Role.FOREIGN;
  }

  List<Step> listSteps(Role role) {
    return steps.stream().filter(step -> step.role == role).toList();
  }

  /** Returns the job's reverts that have read a write of the job which the history lacks. */
  List<RecordedWrite> listRevertsOfExpiredWrites() {
    Set<String> ids = new HashSet<>();
    listSteps(Role.JOB).forEach(step -> ids.add(RecordedWrite.removeOrder(step.write.getId())));
    return listSteps(Role.REVERT).stream()
        .filter(
            step ->
                step.oldestWriteId != null
                    && !ids.contains(RecordedWrite.removeOrder(step.oldestWriteId)))
        .map(step -> step.write)
        .toList();
  }

  /** Returns, for each slot of a field that the job has changed, the changes of all writers. */
  NavigableMap<byte[], List<Change>> getChangesBySlot() {
    return changesBySlot;
  }

  /**
   * Returns what the reverts of other jobs have cancelled in the counter with the slot {@code key}.
   */
  List<Cancellation> listForeignCancellations(byte[] key) {
    return Lists.transform(foreignCancellations.get(ByteBuffer.wrap(key)), Cancellation::of);
  }

  /** Returns whether all writes of the job have observed the write of {@code entry}. */
  boolean precedesJob(Entry entry) {
    return entry.getDot().isCoveredBy(commonSequences);
  }

  /** Returns the write that has added {@code entry}, or null if the job's had all observed it. */
  @Nullable Step findAuthor(Entry entry) {
    Step author = authors.get(EntryName.of(entry));
    return author != null || entry.pathLength() > 0
        ? author
        : version4Creators
            .computeIfAbsent(EntryName.of(entry), _ -> findVersion4Creator(entry))
            .orElse(null);
  }

  /** Returns whether the revert must remove {@code entry} of a field, and must never restore it. */
  boolean isJobEntry(Entry entry) {
    Step author = findAuthor(entry);
    return author != null && author.role == Role.JOB && !chosenNames.contains(EntryName.of(entry));
  }

  /**
   * Returns whether a foreign write keeps the revert from restoring what {@code change} removed.
   */
  boolean isBlocked(Change change) {
    Step step = change.step;
    return laterEdits.affectsSlot(change.slot, step, listRetractedTypes(change))
        || precedesLoss(step, change.slot)
        || (step.existence == null ? isDeletedWithoutEntry : precedesLoss(step, step.existence));
  }

  /**
   * Returns the other types that the write of {@code change} has removed together with one of the
   * {@link Retractions}. Their values must not return without it, so their edits do not block it.
   */
  private Set<Integer> listRetractedTypes(Change change) {
    Slot slot = change.slot;
    if (slot.getKind() != EntryKey.REGISTER
        || Retractions.findTimeMillis(slot.listRemoved(), slot.pathLength()) == 0) {
      return Set.of();
    }
    return changesBySlot.subMap(slot.getPath(), slot.key()).values().stream()
        .flatMap(List::stream)
        .filter(other -> other.step.equals(change.step) && !other.slot.before().isEmpty())
        .map(other -> LaterEdits.getType(other.slot, slot.pathLength()))
        .collect(Collectors.toSet());
  }

  /** Without protection, an edit of a set or counter removes the registers of its conflict. */
  private boolean removesOnlyForeignRegisters(Slot slot) {
    return slot.getKind() == EntryKey.REGISTER
        && slot.listAdded().isEmpty()
        && slot.listRemoved().stream()
            .map(this::findAuthor)
            .allMatch(author -> author == null || author.role == Role.FOREIGN);
  }

  private static boolean mayRemoveRecord(Step step) {
    return step.isDelete || step.write.operation() == Operation.DELETE;
  }

  private boolean precedesLoss(Step step, Slot slot) {
    List<Entry> lost = lostEntries.getOrDefault(ByteBuffer.wrap(slot.key()), List.of());
    return !lost.isEmpty()
        && (Slot.subtract(lost, slot.after()).size() < lost.size()
            || lost.stream().anyMatch(entry -> !step.write.hasObserved(entry.getDot())));
  }

  private void addStep(Step step) {
    WriteEffect effect = step.write.decodeEffect(remainingEntryCount);
    Dot dot = step.getCausalDot();
    step.isDelete = effect.isDelete();
    step.wasMarked = effect.details() != null && effect.details().wasMarked();
    step.existence = effect.findExistence();
    step.oldestWriteId = effect.details() == null ? null : effect.details().oldestWriteId();
    if (step.role == Role.JOB && effect.details() != null) {
      step.removedBlanks = effect.details().removedBlanks();
      remainingEntryCount -= step.removedBlanks.size();
    }
    for (Slot slot : effect.listSlots()) {
      if (step.role == Role.JOB && slot.pathLength() > 0) {
        fields.add(slot.getTopLevelPath());
        changesBySlot.computeIfAbsent(slot.key(), _ -> new ArrayList<>(1));
      }
      if (slot.pathLength() == 0 || fields.contains(slot.getTopLevelPath())) {
        addChange(new Change(step, slot));
      }
    }
    if (step.role == Role.FOREIGN && effect.details() != null) {
      for (Entry entry : effect.details().cancellations()) {
        if (changesBySlot.containsKey(Slot.getKey(entry))) {
          foreignCancellations.put(ByteBuffer.wrap(Slot.getKey(entry)), entry);
        }
      }
    }
    if (step.role == Role.FOREIGN) {
      effect.clearedPrefixes().stream()
          .filter(prefix -> prefix.length == 0 || fields.contains(getTopLevelPath(prefix)))
          .forEach(prefix -> laterEdits.addReplacement(prefix, dot));
      effect.listChoices().forEach(this::addChoice);
    }
  }

  private static byte[] getTopLevelPath(byte[] prefix) {
    return Arrays.copyOf(prefix, EntryKey.skipName(prefix, 0));
  }

  private void addChange(Change change) {
    Step step = change.step;
    Slot slot = change.slot;
    remainingEntryCount -= slot.before().size() + slot.after().size();
    for (Entry entry : slot.listAdded()) {
      // The removal of a discard can also reveal an entry of another write.
      if (entry.getDot().actor() == step.write.actor()) {
        authors.putIfAbsent(EntryName.of(entry), step);
      }
    }
    // Only an entry that the job or a revert has left can be lost.
    for (Entry entry : slot.listRemoved()) {
      step.hasRemovedForeignValue |=
          slot.pathLength() > 0 && !entry.isFloor() && !isJobEntry(entry);
      if (slot.pathLength() == 0
          || step.role == Role.FOREIGN
          || !entry.getDot().isCoveredBy(commonSequences)
          || authors.containsKey(EntryName.of(entry))) {
        removedNames.add(EntryName.of(entry));
      }
    }
    List<Change> changes = changesBySlot.get(slot.key());
    if (changes != null) {
      changes.add(change);
    }
    if (step.role == Role.FOREIGN) {
      laterEdits.addChange(
          slot, step.getCausalDot(), isMerged(change), !removesOnlyForeignRegisters(slot));
    }
  }

  /** The revert of another job takes only that job's part out of a counter or an existence slot. */
  private static boolean isMerged(Change change) {
    Slot slot = change.slot;
    boolean isRevert = change.step.write.operation() == Operation.REVERT;
    return slot.isIncrement()
        || isKeep(slot)
        || (isRevert && (slot.getKind() == EntryKey.COUNTER || slot.pathLength() == 0));
  }

  /** A keep neither deletes nor creates its record, so it blocks no write of the job. */
  private static boolean isKeep(Slot slot) {
    List<Entry> added = slot.pathLength() == 0 ? slot.listAdded() : List.of();
    return !added.isEmpty()
        && added.stream()
            .map(Existence::of)
            .allMatch(kind -> kind == Existence.PRESENCE || kind == Existence.CONFIRMATION)
        && slot.listRemoved().stream()
            .noneMatch(entry -> Existence.of(entry) == Existence.CREATION);
  }

  /** The job's value stays if it is the only one that a discard has kept of the field at path. */
  private void addChoice(byte[] path, List<Entry> kept) {
    List<Entry> values = Entries.filter(kept, entry -> !entry.isFloor());
    List<Entry> own = Entries.filter(values, this::isJobEntry);
    boolean isWholeValue = own.stream().anyMatch(entry -> entry.pathLength() == path.length);
    boolean isAssignment = own.stream().anyMatch(Counters::isProperAssignment);
    boolean hasRival =
        values.stream()
            .filter(entry -> !isJobEntry(entry))
            .filter(entry -> !isWholeValue || entry.pathLength() == path.length)
            .anyMatch(
                entry ->
                    !isAssignment
                        || entry.getKind() != EntryKey.COUNTER
                        || Counters.isProperAssignment(entry));
    if (!hasRival) {
      own.forEach(entry -> chosenNames.add(EntryName.of(entry)));
    }
  }

  /** A real creation has its existence entry, unless a delete has removed that since. */
  private void findSurvivingEdits() {
    List<Step> deletes = steps.stream().filter(JobHistory::mayRemoveRecord).toList();
    List<Entry> existence = record.openReader().list(EntryKey.EXISTENCE_KEY);
    for (Step step : listSteps(Role.FOREIGN)) {
      step.hasSurvivedDelete =
          step.existence == null
              && step.write.operation() == Operation.CREATE
              && record.isPresent()
              && existence.stream().noneMatch(entry -> step.equals(findAuthor(entry)))
              && deletes.stream().noneMatch(delete -> delete.hasObserved(step));
    }
  }

  /** Nothing that precedes the job's delete belongs in a record that was created after it. */
  private void addRecreations() {
    List<Step> deletes = listSteps(Role.JOB).stream().filter(JobHistory::mayRemoveRecord).toList();
    for (Step step : listSteps(Role.FOREIGN)) {
      if (step.hasAdded(Existence.CREATION) && deletes.stream().anyMatch(step::hasObserved)) {
        laterEdits.addReplacement(EntryKey.ROOT_PATH, step.getCausalDot());
      }
    }
  }

  /** Finds the writes whose entries the history lacks, as while it was turned off. */
  private void addUnexplainedEntries() {
    record.openReader().list(EntryKey.EXISTENCE_KEY).forEach(this::addIfUnexplained);
    for (byte[] field : fields) {
      var _ =
          record
              .openReader()
              .scan(
                  field,
                  entry -> {
                    if (entry.startsWith(field)) {
                      addIfUnexplained(entry);
                    }
                    return entry.startsWith(field);
                  });
    }
    for (Step step : steps) {
      if (step.existence != null) {
        step.existence.before().forEach(this::addIfUnexplained);
      }
    }
    for (List<Change> changes : changesBySlot.values()) {
      changes.forEach(change -> change.slot.before().forEach(this::addIfUnexplained));
    }
  }

  private void addIfUnexplained(Entry entry) {
    if (entry.isFloor()
        || Counters.isBase(entry)
        || entry.getDot().isCoveredBy(commonSequences)
        || findAuthor(entry) != null) {
      return;
    }
    if (--remainingEntryCount < 0) {
      throw new WriteEffect.TooManyEntriesException();
    }
    Slot slot = Slot.of(entry);
    laterEdits.addChange(slot, entry.getDot(), slot.isIncrement(), /* changesType= */ true);
    if (entry.pathLength() == 0 && Existence.of(entry) == Existence.CREATION) {
      laterEdits.addReplacement(EntryKey.ROOT_PATH, entry.getDot());
    }
  }

  private void findLostEntries() {
    List<Entry> creations = new ArrayList<>();
    for (Step step : steps) {
      if (step.role != Role.FOREIGN && step.existence != null) {
        creations.addAll(
            Entries.filter(
                step.existence.after(), entry -> Existence.of(entry) == Existence.CREATION));
      }
    }
    addLostEntries(EntryKey.EXISTENCE_KEY, creations);
    changesBySlot.forEach(
        (key, changes) ->
            addLostEntries(
                key,
                changes.stream()
                    .filter(change -> change.step.role != Role.FOREIGN)
                    .flatMap(change -> change.slot.listAdded().stream())
                    .filter(
                        entry ->
                            entry.getKind() != EntryKey.COUNTER
                                || Counters.isProperAssignment(entry))
                    .toList()));
  }

  private void addLostEntries(byte[] key, List<Entry> left) {
    List<Entry> lost = Entries.filter(left, entry -> !removedNames.contains(EntryName.of(entry)));
    if (!lost.isEmpty()) {
      lost = Slot.subtract(lost, record.openReader().list(key));
    }
    if (!lost.isEmpty()) {
      Map<EntryName, Entry> distinct = new HashMap<>();
      lost.forEach(entry -> distinct.put(EntryName.of(entry), entry));
      lostEntries.put(ByteBuffer.wrap(key), List.copyOf(distinct.values()));
    }
  }

  /** Such an entry omits the existence entries, so the site's next write must have added one. */
  private Optional<Step> findVersion4Creator(Entry existence) {
    Dot dot = existence.getDot();
    return steps.stream()
        .filter(step -> Actor.isSameWriter(step.write.actor(), dot.actor()))
        .filter(step -> step.write.getWrittenDot().sequence() > dot.sequence())
        .min(Comparator.comparingLong(step -> step.write.getWrittenDot().sequence()))
        .filter(step -> step.existence == null && isVersion4Author(step, existence));
  }

  /** A confirmation has no author, since the history does not tell whether a keep repeated it. */
  private static boolean isVersion4Author(Step step, Entry existence) {
    RecordedWrite write = step.write;
    return switch (Existence.of(existence)) {
      case CREATION ->
          write.operation() == Operation.CREATE
              || (write.operation() == Operation.REVERT
                  && write.timeMillis() == existence.stamp().timestampMillis());
      // A keep has one delta, whose dot directly precedes that of its history entry.
      case PRESENCE ->
          step.role == Role.JOB
              && write.getWrittenDot().sequence() == existence.getDot().sequence() + 1;
      case CONFIRMATION, FIELD_CONFIRMATION, REVERT -> false;
    };
  }
}
