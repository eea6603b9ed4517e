package io.curie.partition.recovery;

import io.curie.crdt.Actor;
import io.curie.crdt.Dot;
import io.curie.crdt.Fork;
import io.curie.crdt.ForkRange;
import io.curie.crdt.ForkedRuns;
import io.curie.crdt.ReplacedSuffix;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.BranchHistory;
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
  private final List<Fork> undoneRejoins = new ArrayList<>();
  private final List<Dot> retryForks = new ArrayList<>();
  private final boolean mayDropSuperseded;
  private VersionVector renamed;

  /** Whether an earlier rejoin brought the deltas that replaced the salvage's uncommitted ones. */
  private boolean isSuperseded;

  ForkPlanner(List<Integer> finalActors, PartitionMetadata salvaged, PartitionMetadata current) {
    this(finalActors, salvaged, current, /* mayDropSuperseded= */ true);
  }

  private ForkPlanner(
      List<Integer> finalActors,
      PartitionMetadata salvaged,
      PartitionMetadata current,
      boolean mayDropSuperseded) {
    this.mayDropSuperseded = mayDropSuperseded;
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
        // That rejoin has fixed the names of the actor's dots, unless the cluster has others.
        if ((isForkKnown && commonSequence < sharedSequence) || hasOtherNames(actor)) {
          translateRejoins(actor);
        }
      } else if (actor == siteActor
          && commonSequence >= committedSequence
          && commonSequence < sharedSequence) {
        replacedSuffix = new ReplacedSuffix(actor, commonSequence, salvaged.getRemovals());
        renamed = replacedSuffix.removeFrom(renamed);
      } else if (finalActors.contains(actor)) {
        addForks(
            actor, actor, commonSequence, actor == siteActor ? committedSequence : Long.MAX_VALUE);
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
            undoneRejoins,
            retryForks,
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
      // The records of the other changes may depend on the superseded writes.
      return new ForkPlanner(finalActors, salvaged, current, /* mayDropSuperseded= */ false)
          .planMerge(siteActor, committedSequence, records);
    }
    if (!undoneRejoins.isEmpty() && merge.mayRemoveExistingEntries()) {
      throw createTranslationError(undoneRejoins.getFirst().actor());
    }
    return merge;
  }

  private static boolean holdsRejoin(PartitionMetadata copy, int actor) {
    return Actor.streamSalvageActors(actor).anyMatch(target -> copy.getSequences().get(target) > 0);
  }

  /**
   * Returns whether the cluster has given a write of {@code actor} another dot than the salvage.
   */
  private boolean hasOtherNames(int actor) {
    long forkSequence = salvaged.getSequences().get(actor);
    long currentSequence = current.getSequences().get(actor);
    return currentSequence > forkSequence
        || (currentSequence < forkSequence && holdsRejoin(current, actor))
        || Actor.streamSalvageActors(actor).anyMatch(target -> hasOtherDeltas(actor, target))
        || hasOtherTargets(actor);
  }

  /**
   * Returns whether the cluster's rejoins gave a salvage actor deltas that a later one has here.
   */
  private boolean hasOtherTargets(int actor) {
    boolean isClusterAhead = false;
    boolean isSalvageAhead = false;
    for (int target : Actor.streamSalvageActors(actor).toArray()) {
      long salvagedSequence = salvaged.getSequences().get(target);
      long currentSequence = current.getSequences().get(target);
      if ((isClusterAhead && salvagedSequence > 0) || (isSalvageAhead && currentSequence > 0)) {
        return true;
      }
      isClusterAhead |= currentSequence > salvagedSequence;
      isSalvageAhead |= salvagedSequence > currentSequence;
    }
    return false;
  }

  /**
   * Gives the writes that the salvage's rejoins have renamed back to {@code actor}, and then forks
   * them as those of any salvage. That needs them to form one branch.
   */
  private void translateRejoins(int actor) {
    if (!finalActors.contains(actor)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "the salvage holds a rejoin of incarnation %x, which a backup has restored; retire that first with `curie site retire`"
              .formatted(actor));
    }
    int dotActor = actor;
    for (int target :
        Actor.streamSalvageActors(actor).filter(each -> renamed.get(each) > 0).toArray()) {
      var rejoin = new Fork(actor, renamed.get(actor), target);
      BranchHistory history = salvaged.getHistory(actor, target);
      if (renamed.get(target) <= rejoin.lastCommonSequence()
          || findCommonEnd(history, salvaged.getHistory(actor, dotActor))
              < rejoin.lastCommonSequence()) {
        throw createTranslationError(actor);
      }
      undoneRejoins.add(rejoin);
      addFork(ForkedRuns.invert(rejoin));
      dotActor = target;
    }
    long sharedSequence = Math.min(renamed.get(actor), current.getSequences().get(actor));
    long commonSequence =
        findCommonEnd(salvaged.getHistory(actor, dotActor), current.getHistory(actor));
    long committedSequence = salvaged.getCommittedSequence(actor, dotActor);
    if (commonSequence < 0) {
      throw createTranslationError(actor);
    }
    if (commonSequence >= committedSequence && commonSequence < sharedSequence) {
      retryForks.add(new Dot(actor, commonSequence));
    }
    addForks(actor, dotActor, Math.min(sharedSequence, commonSequence), committedSequence);
  }

  /** Returns the last delta that the histories share, or -1 if release 0.1.0 did not keep that. */
  private static long findCommonEnd(BranchHistory rejoined, BranchHistory other) {
    return !rejoined.branches().isEmpty() && rejoined.reachesFork(other)
        ? rejoined.findLastCommonSequence(other)
        : -1;
  }

  private static CurieException createTranslationError(int actor) {
    return new CurieException(
        ErrorCode.PRECONDITION_FAILED,
        "the salvage holds a rejoin of the rolled-back or diverged incarnation %x, whose writes the cluster has from another source"
            .formatted(actor));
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
   * The salvage has the history of those deltas under {@code dotActor}.
   */
  private void addForks(int actor, int dotActor, long commonSequence, long committedSequence) {
    long lastSequence = renamed.get(actor);
    var fork = new Fork(actor, commonSequence, Actor.getSalvageActor(actor));
    while (fork.lastCommonSequence() < lastSequence) {
      int target = fork.newActor();
      long sharedSequence = Math.min(lastSequence, current.getSequences().get(target));
      long matchedSequence =
          Math.min(sharedSequence, findLastCommonSequence(actor, dotActor, target));
      if (matchedSequence == sharedSequence && !hasEnded(actor, target)) {
        break;
      }
      if (matchedSequence < sharedSequence && matchedSequence >= fork.lastCommonSequence()) {
        if (matchedSequence >= committedSequence && mayDropSuperseded) {
          isSuperseded = true;
          lastSequence = matchedSequence;
          renamed = renamed.with(fork.actor(), matchedSequence);
        } else if (matchedSequence
            >= Math.min(committedSequence, current.getCommittedSequence(actor, target))) {
          retryForks.add(new Dot(target, matchedSequence));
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
    salvageActors.put(
        actor, new SalvageMerge.SalvageActor(fork.newActor(), committedSequence, dotActor));
  }

  /** A salvage may have brought {@code target} and its successor, which no site has fenced then. */
  private boolean hasEnded(int actor, int target) {
    return finalActors.contains(target)
        || Actor.streamSalvageActors(actor)
            .dropWhile(each -> each != target)
            .skip(1)
            .anyMatch(later -> current.getSequences().get(later) > 0);
  }

  /** A rejoin by release 0.1.0 stored no history, and counts as the same branch. */
  private long findLastCommonSequence(int actor, int dotActor, int salvageActor) {
    BranchHistory earlier = current.getSalvagedHistory(actor, salvageActor);
    return earlier.branches().isEmpty()
        ? Long.MAX_VALUE
        : salvaged.getHistory(actor, dotActor).findLastCommonSequence(earlier);
  }

  private void addFork(Fork fork) {
    forks.add(fork);
    renamed = fork.rename(renamed);
  }
}
