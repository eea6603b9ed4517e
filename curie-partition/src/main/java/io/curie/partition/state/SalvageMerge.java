package io.curie.partition.state;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Fork;
import io.curie.crdt.Mutation;
import io.curie.crdt.PrunedFloor;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RemovedEntries.Removal;
import io.curie.crdt.ReplacedSuffix;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.Row;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns a salvaged partition into the rows of a catch-up. The writes of dead incarnations that the
 * cluster lacks get the dots of their salvage actors, so they join as concurrent edits.
 *
 * @param salvagedSequences the causal context of the salvaged records, already renamed
 * @param replacedSuffix the salvaged replica's writes that a later leader replaced, if any
 */
public record SalvageMerge(
    List<Fork> forks,
    VersionVector salvagedSequences,
    @Nullable ReplacedSuffix replacedSuffix,
    Copy current) {

  /** The metadata of one state of the partition. */
  public static final class Copy {
    private final VersionVector sequences;
    private final Map<Integer, BranchHistory> histories = new TreeMap<>();
    private final Map<Integer, BranchHistory> salvagedHistories = new TreeMap<>();
    private final Map<Long, PrunedFloor> prunedFloors = new HashMap<>();
    private final List<Removal> removals = new ArrayList<>();

    public Copy(VersionVector sequences) {
      this.sequences = sequences;
    }

    /** Takes the state's records in key order, and returns false once it needs no more. */
    public boolean addRecord(RecordKey key, CrdtRecord record) {
      if (BranchHistory.RECORDS.contains(key)) {
        histories.put(BranchHistory.getActor(key), BranchHistory.fromRecord(record));
        salvagedHistories.put(
            BranchHistory.getActor(key),
            new BranchHistory(BranchHistory.SALVAGED_RECORDS.readList(record)));
      } else if (FloorArchive.RECORDS.contains(key)) {
        for (PrunedFloor floor : FloorArchive.RECORDS.readList(record)) {
          prunedFloors.merge(
              floor.runId(),
              floor,
              BinaryOperator.maxBy(Comparator.comparingLong(PrunedFloor::lastSequence)));
        }
      } else if (SalvagedRemovals.RECORDS.contains(key)) {
        removals.addAll(SalvagedRemovals.RECORDS.readList(record));
      }
      return !BranchHistory.RECORDS.precedes(key)
          || !FloorArchive.RECORDS.precedes(key)
          || !SalvagedRemovals.RECORDS.precedes(key);
    }

    private BranchHistory getHistory(int actor) {
      return histories.getOrDefault(actor, BranchHistory.EMPTY);
    }
  }

  /**
   * Finds the forks. They depend only on what the cluster holds of each actor, so several salvages
   * with the same dots give them the same names.
   *
   * @param finalActors those of which {@code current} holds every delta that any site will admit
   * @param siteActor the salvaged incarnation
   * @param committedSequence the last delta of {@code siteActor} that the replica knew to be
   *     committed
   * @throws CurieException if the copies cannot be merged
   */
  public static SalvageMerge create(
      List<Integer> finalActors,
      int siteActor,
      long committedSequence,
      Copy salvaged,
      Copy current) {
    ReplacedSuffix replacedSuffix = null;
    List<Fork> forks = new ArrayList<>();
    VersionVector renamed = salvaged.sequences;
    for (int actor : salvaged.histories.keySet()) {
      long sharedSequence = Math.min(salvaged.sequences.get(actor), current.sequences.get(actor));
      long commonSequence =
          Math.min(
              sharedSequence,
              salvaged.getHistory(actor).findLastCommonSequence(current.getHistory(actor)));
      if (actor == siteActor
          && commonSequence >= committedSequence
          && commonSequence < sharedSequence) {
        replacedSuffix = new ReplacedSuffix(actor, commonSequence, salvaged.removals);
        renamed = replacedSuffix.removeFrom(renamed);
      } else if (finalActors.contains(actor)) {
        if (salvaged.sequences.get(actor) > commonSequence) {
          checkEarlierSalvage(actor, salvaged, current);
        }
        forks.add(new Fork(actor, commonSequence, Actor.getSalvageActor(actor)));
        renamed = forks.getLast().rename(renamed);
      } else if (commonSequence < sharedSequence) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "the salvage holds another branch of incarnation %x; rejoin or retire that first"
                .formatted(actor));
      }
    }
    return new SalvageMerge(forks, renamed, replacedSuffix, current);
  }

  /** Returns the row of {@code key}, or null if the salvage changes nothing in {@code existing}. */
  public @Nullable Row createRow(RecordKey key, CrdtRecord salvaged, CrdtRecord existing) {
    if (BranchHistory.RECORDS.contains(key)
        && forks.stream().anyMatch(fork -> fork.actor() == BranchHistory.getActor(key))) {
      return createHistoryRow(key, salvaged, existing);
    }
    if (SalvagedRemovals.RECORDS.contains(key) || isObsolete(salvaged)) {
      return null;
    }
    RecordDiff diff = Fork.rename(forks, salvaged, existing, current.prunedFloors);
    if (replacedSuffix != null) {
      diff = replacedSuffix.revert(diff, existing);
    }
    return existing.join(current.sequences, diff, salvagedSequences).equals(existing)
        ? null
        : new Row(key, diff);
  }

  /** Two branches under one salvage actor would each remove the other's writes. */
  private static void checkEarlierSalvage(int actor, Copy salvaged, Copy current) {
    BranchHistory earlier = current.salvagedHistories.getOrDefault(actor, BranchHistory.EMPTY);
    long sharedSequence =
        Math.min(
            salvaged.sequences.get(actor), current.sequences.get(Actor.getSalvageActor(actor)));
    if (!earlier.branches().isEmpty()
        && salvaged.getHistory(actor).findLastCommonSequence(earlier) < sharedSequence) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "an earlier rejoin merged another branch of incarnation %x".formatted(actor));
    }
  }

  /** Stores the salvaged history beside the one of the dots that its actor keeps. */
  private @Nullable Row createHistoryRow(RecordKey key, CrdtRecord salvaged, CrdtRecord existing) {
    int salvageActor = Actor.getSalvageActor(BranchHistory.getActor(key));
    long lastSequence = salvagedSequences.get(salvageActor);
    if (lastSequence <= current.sequences.get(salvageActor)) {
      return null;
    }
    Mutation mutation =
        BranchHistory.SALVAGED_RECORDS.createMutation(
            BranchHistory.fromRecord(salvaged).branches());
    var dot = new Dot(salvageActor, lastSequence);
    CrdtRecord updated = existing.apply(existing.evaluate(mutation, null, dot, 0));
    return new Row(key, updated.diff(VersionVector.EMPTY));
  }

  private boolean isObsolete(CrdtRecord salvaged) {
    if (replacedSuffix == null) {
      return false;
    }
    // The cluster lacks only the changes of another actor. An empty record has no frontier.
    VersionVector changes = salvaged.isEmpty() ? salvagedSequences : salvaged.getFrontier();
    for (Fork fork : forks) {
      changes = fork.rename(changes);
    }
    return current.sequences.covers(replacedSuffix.removeFrom(changes));
  }
}
