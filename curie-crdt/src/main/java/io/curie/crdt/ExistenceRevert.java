package io.curie.crdt;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.curie.crdt.JobHistory.Change;
import io.curie.crdt.JobHistory.Role;
import io.curie.crdt.JobHistory.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes a record's {@link Existence} entries as they would be without a job. They decide whether
 * it is present without a field, and whether it is marked {@code deleted_concurrently}.
 */
final class ExistenceRevert {
  private static final Slot NO_ENTRIES = new Slot(EntryKey.EXISTENCE_KEY, 0, List.of(), List.of());

  private final JobHistory history;
  private final List<Step> foreignUpdates;
  private final Map<Step, Boolean> isAdoptedByAuthor = new HashMap<>();

  /** For each write of the job, the job's writes and reverts that removed its existence entry. */
  private final SetMultimap<Step, Step> removersByAuthor = LinkedHashMultimap.create();

  private final List<Entry> removals;
  private final List<Entry> remaining;
  private boolean hadCreation;
  private boolean hadOtherEntry;

  /** Plans the slot whose entries in the record are {@code current}. */
  ExistenceRevert(JobHistory history, List<Entry> current) {
    this.history = history;
    foreignUpdates =
        history.listSteps(Role.FOREIGN).stream()
            .filter(step -> !step.isDelete && !step.hasAdded(Existence.CREATION))
            .toList();
    List<Step> steps = new ArrayList<>(history.listSteps(Role.JOB));
    steps.addAll(history.listSteps(Role.REVERT));
    steps.forEach(this::addRemover);
    removals = Entries.filter(current, this::isJobEntry);
    remaining = Slot.subtract(current, removals);
    remaining.removeIf(Existence::isRevert);
    for (Step step : steps) {
      Slot slot = step.existence == null ? NO_ENTRIES : step.existence;
      if ((step.isDelete || slot.isChanged()) && !history.isBlocked(new Change(step, slot))) {
        addRemovedEntries(step, slot);
      }
    }
  }

  List<Entry> listRemovals() {
    return removals;
  }

  boolean needsCreation() {
    return hadCreation
        && remaining.stream().noneMatch(entry -> Existence.of(entry) == Existence.CREATION);
  }

  boolean needsPresence() {
    return hadOtherEntry && !hadCreation && remaining.isEmpty();
  }

  private void addRemover(Step step) {
    for (Entry entry : step.existence == null ? List.<Entry>of() : step.existence.listRemoved()) {
      Step author = history.findAuthor(entry);
      if (author != null && author.role == Role.JOB) {
        removersByAuthor.put(author, step);
      }
    }
  }

  private void addRemovedEntries(Step step, Slot slot) {
    if (step.existence == null) {
      hadCreation |= step.role == Role.JOB && hasDeletedForeignRecord(step);
      return;
    }
    // The tombstone of a delete also voids the confirmations that it has not observed.
    List<Entry> removed = step.isDelete ? slot.before() : slot.listRemoved();
    // The job's keep of an unmarked record adds a presence, which lifts no mark.
    boolean wasConfirmed =
        !step.wasMarked
            && slot.before().stream()
                .noneMatch(entry -> isJobEntry(entry) && Existence.of(entry) != Existence.PRESENCE);
    for (Entry entry : Entries.filter(removed, each -> !isJobEntry(each))) {
      switch (Existence.of(entry)) {
        case CREATION -> hadCreation |= step.role != Role.REVERT || !isRepeatedCreation(entry);
        case CONFIRMATION, FIELD_CONFIRMATION -> {
          hadCreation |= wasConfirmed;
          hadOtherEntry = true;
        }
        case PRESENCE -> hadOtherEntry = true;
        case REVERT -> {}
      }
    }
  }

  /**
   * Returns whether a rolled-back site has added {@code creation} when it repeated a batch of the
   * job, and no foreign update has adopted it. The history has only the original write.
   */
  private boolean isRepeatedCreation(Entry creation) {
    return history.findAuthor(creation) == null
        && history.listSteps(Role.JOB).stream()
            .filter(step -> step.hasAdded(Existence.CREATION))
            .filter(step -> step.write.actor() == creation.getDot().actor())
            .filter(step -> step.write.timeMillis() == creation.stamp().getTimeMillis())
            .anyMatch(step -> !isAdoptedByAuthor.computeIfAbsent(step, this::isAdopted));
  }

  /** An entry of format version 4 has no existence entries, so its record counts as unmarked. */
  private boolean hasDeletedForeignRecord(Step delete) {
    return delete.hasRemovedForeignValue
        || history.listSteps(Role.JOB).stream()
            .filter(step -> step.hasAdded(Existence.CREATION) && delete.hasObserved(step))
            .allMatch(
                creation ->
                    foreignUpdates.stream()
                        .anyMatch(
                            update -> update.hasObserved(creation) && !update.hasObserved(delete)));
  }

  private boolean isJobEntry(Entry entry) {
    Step author = history.findAuthor(entry);
    return author != null
        && author.role == Role.JOB
        && !isAdoptedByAuthor.computeIfAbsent(author, this::isAdopted);
  }

  /**
   * The job's creation stays after a foreign update, and its confirmation after a foreign keep,
   * unless that write's site had already removed the entry.
   */
  private boolean isAdopted(Step author) {
    return foreignUpdates.stream()
        .filter(update -> update.hasObserved(author))
        .filter(update -> removersByAuthor.get(author).stream().noneMatch(update::hasObserved))
        .filter(update -> !update.write.decodeEffect().isEmpty())
        .anyMatch(
            update ->
                author.hasAdded(Existence.CREATION)
                    || (author.hasAdded(Existence.CONFIRMATION)
                        && update.hasAdded(Existence.PRESENCE)));
  }
}
