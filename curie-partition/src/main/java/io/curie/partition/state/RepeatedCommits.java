package io.curie.partition.state;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RepeatedEntries;
import io.curie.crdt.VersionVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RestartedCommit}s of one copy of a partition. A rejoin drops those that repeat a
 * commit of the other copy, together with their records, so each copy has one commit of an attempt.
 */
final class RepeatedCommits {
  /** The commit's dots have {@code dotActor} in this copy. */
  private record Stored(RestartedCommit commit, int dotActor, List<Long> fingerprints) {
    boolean containsDot(Dot dot) {
      return dot.actor() == dotActor
          && dot.sequence() >= commit.firstSequence()
          && dot.sequence() <= commit.getRecordSequence();
    }

    RepeatedEntries createEntries() {
      Set<Integer> actors =
          IntStream.concat(IntStream.of(commit.actor()), Actor.streamSalvageActors(commit.actor()))
              .boxed()
              .collect(Collectors.toSet());
      return new RepeatedEntries(
          Set.copyOf(fingerprints),
          this::containsDot,
          dot -> actors.contains(dot.actor()) && dot.sequence() > commit.commonSequence());
    }
  }

  private final PartitionMetadata copy;
  private final Map<RecordKey, Stored> commitsByKey = new HashMap<>();

  RepeatedCommits(PartitionMetadata copy) {
    this.copy = copy;
  }

  void addRecord(RecordKey key, CrdtRecord record) {
    VersionVector frontier = record.getFrontier();
    for (RestartedCommit commit : RestartedCommit.RECORDS.readList(record)) {
      for (int index = 0; index < frontier.size(); index++) {
        if (frontier.getCounter(index) == commit.getRecordSequence()) {
          commitsByKey.put(
              key,
              new Stored(
                  commit, frontier.getActor(index), RestartedCommit.FINGERPRINTS.readList(record)));
        }
      }
    }
  }

  /** Selects the dots that this salvage loses, or returns null. Of two repetitions it loses one. */
  @Nullable DroppedCommits selectSalvagedDots(RepeatedCommits cluster) {
    return selectDots(
        (key, stored) ->
            cluster.hasAttempt(stored)
                ? !cluster.commitsByKey.containsKey(key)
                : hasOriginal(cluster.copy, cluster.copy.getSequences(), stored));
  }

  /**
   * Selects the dots that this cluster loses, or returns null.
   *
   * @param mergedSequences the deltas of {@code salvage} without a replaced suffix
   */
  @Nullable DroppedCommits selectExistingDots(
      RepeatedCommits salvage, VersionVector mergedSequences) {
    return selectDots(
        (_, stored) ->
            !salvage.hasAttempt(stored) && hasOriginal(salvage.copy, mergedSequences, stored));
  }

  private @Nullable DroppedCommits selectDots(BiPredicate<RecordKey, Stored> isRepeated) {
    List<Stored> repeated =
        commitsByKey.entrySet().stream()
            .filter(entry -> isRepeated.test(entry.getKey(), entry.getValue()))
            .map(Map.Entry::getValue)
            .toList();
    return repeated.isEmpty()
        ? null
        : new DroppedCommits(repeated.stream().map(Stored::createEntries).toList());
  }

  private boolean hasAttempt(Stored stored) {
    return commitsByKey.values().stream()
        .anyMatch(each -> each.commit().attempt().equals(stored.commit().attempt()));
  }

  /**
   * Returns whether {@code other} has a history that went on without a restart where that of {@code
   * stored} had its first. Its next delta is in the intent's epoch or a later one, and a copy holds
   * whole epochs, or else has completed its batches for a salvage.
   */
  private boolean hasOriginal(PartitionMetadata other, VersionVector sequences, Stored stored) {
    int actor = stored.commit().actor();
    long commonSequence = stored.commit().commonSequence();
    long commonBranchId = copy.getHistory(actor, stored.dotActor()).findBranchId(commonSequence);
    return IntStream.concat(IntStream.of(actor), Actor.streamSalvageActors(actor))
        .filter(dotActor -> sequences.get(dotActor) > commonSequence)
        .mapToObj(dotActor -> other.getHistory(actor, dotActor))
        .anyMatch(
            history -> {
              long nextBranchId = history.findBranchId(commonSequence + 1);
              return history.findBranchId(commonSequence) == commonBranchId
                  && (nextBranchId == commonBranchId
                      || !BranchHistory.mayFollowRollback(nextBranchId));
            });
  }
}
