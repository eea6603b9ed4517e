package io.curie.partition.state;

import io.curie.crdt.Actor;
import io.curie.crdt.Fork;
import io.curie.crdt.ForkRange;
import io.curie.crdt.ReplacedSuffix;
import io.curie.crdt.VersionVector;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds where a salvaged partition forks from the cluster's; see {@link SalvageMerge#create}. */
final class ForkPlanner {
  private final List<Integer> finalActors;
  private final PartitionMetadata salvaged;
  private final PartitionMetadata current;
  private final List<Fork> forks = new ArrayList<>();
  private final Map<Integer, SalvageMerge.SalvageActor> salvageActors = new TreeMap<>();
  private final List<ForkRange> forkRanges = new ArrayList<>();
  private VersionVector renamed;

  /** Whether an earlier rejoin brought the deltas that replaced the salvage's uncommitted ones. */
  private boolean isSuperseded;

  ForkPlanner(List<Integer> finalActors, PartitionMetadata salvaged, PartitionMetadata current) {
    this.finalActors = finalActors;
    this.salvaged = salvaged;
    this.current = current;
    renamed = salvaged.getSequences();
  }

  <E extends Exception> SalvageMerge planMerge(
      int siteActor, long committedSequence, SalvageMerge.RecordSource<E> records) throws E {
    ReplacedSuffix replacedSuffix = null;
    for (int actor : salvaged.getActors()) {
      long sharedSequence =
          Math.min(salvaged.getSequences().get(actor), current.getSequences().get(actor));
      BranchHistory history = salvaged.getHistory(actor);
      boolean isForkKnown = history.reachesFork(current.getHistory(actor));
      long commonSequence =
          isForkKnown
              ? Math.min(sharedSequence, history.findLastCommonSequence(current.getHistory(actor)))
              : addForkRange(actor, sharedSequence, records).lastCommonSequence();
      if (holdsRejoin(salvaged, actor)) {
        // That rejoin has fixed the names of all the actor's dots.
        checkSameRejoin(
            actor, /* isSameBranch= */ !isForkKnown || commonSequence == sharedSequence);
      } else if (actor == siteActor
          && commonSequence >= committedSequence
          && commonSequence < sharedSequence) {
        replacedSuffix = new ReplacedSuffix(actor, commonSequence, salvaged.getRemovals());
        renamed = replacedSuffix.removeFrom(renamed);
      } else if (finalActors.contains(actor)) {
        addForks(actor, commonSequence, actor == siteActor ? committedSequence : Long.MAX_VALUE);
      } else if (!isForkKnown) {
        renamed = renamed.with(actor, commonSequence);
      } else if (commonSequence < sharedSequence) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "the salvage holds another branch of incarnation %x; rejoin or retire that first"
                .formatted(actor));
      }
    }
    VersionVector mergedSequences =
        replacedSuffix == null
            ? salvaged.getSequences()
            : replacedSuffix.removeFrom(salvaged.getSequences());
    RepeatedCommits.readOriginals(salvaged.getCommits(), current.getCommits(), records);
    var merge =
        new SalvageMerge(
            forks,
            forkRanges,
            salvageActors,
            renamed,
            salvaged.getPrunedFloors(),
            salvaged.getEpochs(),
            salvaged.getClosedActors(),
            replacedSuffix,
            salvaged.getCommits().selectSalvagedDots(current.getCommits()),
            current.getCommits().selectExistingDots(salvaged.getCommits(), mergedSequences),
            current);
    if (isSuperseded && merge.hasChanges()) {
      throw createReplacedWritesError(siteActor);
    }
    return merge;
  }

  private static boolean holdsRejoin(PartitionMetadata copy, int actor) {
    return Actor.streamSalvageActors(actor).anyMatch(target -> copy.getSequences().get(target) > 0);
  }

  /** Throws if the cluster has given a write of {@code actor} another dot than the salvage has. */
  private void checkSameRejoin(int actor, boolean isSameBranch) {
    long forkSequence = salvaged.getSequences().get(actor);
    long currentSequence = current.getSequences().get(actor);
    if (!isSameBranch
        || currentSequence > forkSequence
        || (currentSequence < forkSequence && holdsRejoin(current, actor))
        || Actor.streamSalvageActors(actor).anyMatch(target -> hasOtherDeltas(actor, target))) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "the salvage holds a rejoin of incarnation %x, whose writes the cluster has from another source"
              .formatted(actor));
    }
  }

  private boolean hasOtherDeltas(int actor, int target) {
    long salvagedSequence = salvaged.getSequences().get(target);
    long sharedSequence = Math.min(salvagedSequence, current.getSequences().get(target));
    return sharedSequence > 0
        && (sharedSequence < salvagedSequence
            || salvaged
                    .getSalvagedHistory(actor, target)
                    .findLastCommonSequence(current.getSalvagedHistory(actor, target))
                < sharedSequence);
  }

  /** Bounds a fork by the records. The merge assumes the earliest fork, which loses no write. */
  private <E extends Exception> ForkRange addForkRange(
      int actor, long sharedSequence, SalvageMerge.RecordSource<E> records) throws E {
    var search =
        new Object() {
          ForkRange range = new ForkRange(actor, 0, sharedSequence);
        };
    ForkRange previous;
    do {
      previous = search.range;
      records.forEachKey(
          (key, salvagedRecord, existing) -> {
            // The entries of a history have no timestamp.
            if (!BranchHistory.RECORDS.contains(key)) {
              search.range = search.range.excludeCommonDeltas(salvagedRecord, existing);
            }
          });
    } while (!search.range.equals(previous));
    forkRanges.add(previous);
    return previous;
  }

  /**
   * Gives each delta after {@code commonSequence} the dot that an earlier rejoin did, or a new one.
   */
  private void addForks(int actor, long commonSequence, long committedSequence) {
    long lastSequence = salvaged.getSequences().get(actor);
    var fork = new Fork(actor, commonSequence, Actor.getSalvageActor(actor));
    while (fork.lastCommonSequence() < lastSequence) {
      int target = fork.newActor();
      long sharedSequence = Math.min(lastSequence, current.getSequences().get(target));
      long matchedSequence = Math.min(sharedSequence, findLastCommonSequence(actor, target));
      if (matchedSequence == sharedSequence && !finalActors.contains(target)) {
        break;
      }
      if (matchedSequence < sharedSequence && matchedSequence >= fork.lastCommonSequence()) {
        if (matchedSequence >= committedSequence) {
          isSuperseded = true;
          lastSequence = matchedSequence;
          renamed = renamed.with(fork.actor(), matchedSequence);
        } else if (matchedSequence >= current.getCommittedSequence(actor, target)) {
          throw createReplacedWritesError(actor);
        }
      }
      int nextTarget = Actor.getNextSalvageActor(target);
      if (matchedSequence > fork.lastCommonSequence()) {
        addFork(fork);
        fork = new Fork(target, matchedSequence, nextTarget);
      } else {
        fork = new Fork(fork.actor(), fork.lastCommonSequence(), nextTarget);
      }
    }
    addFork(fork);
    salvageActors.put(actor, new SalvageMerge.SalvageActor(fork.newActor(), committedSequence));
  }

  /** A rejoin by release 0.1.0 stored no history, and counts as the same branch. */
  private long findLastCommonSequence(int actor, int salvageActor) {
    BranchHistory earlier = current.getSalvagedHistory(actor, salvageActor);
    return earlier.branches().isEmpty()
        ? Long.MAX_VALUE
        : salvaged.getHistory(actor).findLastCommonSequence(earlier);
  }

  private void addFork(Fork fork) {
    forks.add(fork);
    renamed = fork.rename(renamed);
  }

  /** A client may have retried a replaced write, so merging both suffixes could apply it twice. */
  private static CurieException createReplacedWritesError(int actor) {
    return new CurieException(
        ErrorCode.PRECONDITION_FAILED,
        "this salvage and an earlier one differ in uncommitted writes of incarnation %x"
            .formatted(actor));
  }
}
