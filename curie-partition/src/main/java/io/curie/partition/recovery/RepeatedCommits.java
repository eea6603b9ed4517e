package io.curie.partition.recovery;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RepeatedEntries;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.BranchHistory;
import io.curie.partition.state.OriginalCommits;
import io.curie.partition.state.RestartedCommit;
import io.curie.partition.state.WriteId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RestartedCommit}s of one copy of a partition. A rejoin drops those that repeat a
 * commit of the other copy, together with their records, so each copy has one commit of an attempt.
 */
final class RepeatedCommits {
  /** The commit's dots have {@code dotActor} in this copy. */
  private record Stored(RestartedCommit commit, int dotActor, List<Long> fingerprints) {
    RepeatedEntries createEntries(int originalActor, long originalFirstSequence) {
      Set<Integer> actors =
          IntStream.concat(IntStream.of(commit.actor()), Actor.streamSalvageActors(commit.actor()))
              .boxed()
              .collect(Collectors.toSet());
      return new RepeatedEntries(
          Set.copyOf(fingerprints),
          LongStream.rangeClosed(commit.firstSequence(), commit.getRecordSequence())
              .mapToObj(sequence -> new Dot(dotActor, sequence))
              .collect(ImmutableSet.toImmutableSet()),
          dot -> actors.contains(dot.actor()) && dot.sequence() > commit.commonSequence(),
          originalActor,
          commit.commonSequence(),
          originalFirstSequence);
    }
  }

  private final PartitionMetadata copy;
  private final Map<RecordKey, Stored> commitsByKey = new HashMap<>();

  /** By the hash of a repeated attempt, the first sequences of its {@link OriginalCommits} here. */
  private final SetMultimap<Long, Long> originalSequences = HashMultimap.create();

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

  /** Finds, in each copy, the originals of the commits that either copy has repeated. */
  static <E extends Exception> void readOriginals(
      RepeatedCommits salvage, RepeatedCommits cluster, SalvageMerge.RecordSource<E> records)
      throws E {
    Set<Long> attemptHashes =
        Stream.concat(
                salvage.commitsByKey.values().stream(), cluster.commitsByKey.values().stream())
            .map(stored -> OriginalCommits.hashAttempt(stored.commit().attempt()))
            .collect(Collectors.toSet());
    if (!attemptHashes.isEmpty()) {
      records.forEachKey(
          (key, salvaged, existing) -> {
            if (RestartedCommit.RECORDS.contains(key)) {
              salvage.addOriginals(salvaged, attemptHashes);
              cluster.addOriginals(existing, attemptHashes);
            }
          });
    }
  }

  private void addOriginals(CrdtRecord page, Set<Long> attemptHashes) {
    for (OriginalCommits.Commit commit : OriginalCommits.readPage(page)) {
      if (attemptHashes.contains(commit.attemptHash())) {
        originalSequences.put(commit.attemptHash(), commit.firstSequence());
      }
    }
  }

  /** Returns the first sequence of this copy's commit of the attempt of {@code stored}, or 0. */
  private long findFirstSequence(Stored stored) {
    WriteId attempt = stored.commit().attempt();
    Set<Long> sequences =
        new HashSet<>(originalSequences.get(OriginalCommits.hashAttempt(attempt)));
    commitsByKey.values().stream()
        .filter(each -> each.commit().attempt().equals(attempt))
        .forEach(each -> sequences.add(each.commit().firstSequence()));
    return sequences.size() == 1 ? sequences.iterator().next() : 0;
  }

  /** Selects the dots that this salvage loses, or returns null. Of two repetitions it loses one. */
  @Nullable DroppedCommits selectSalvagedDots(RepeatedCommits cluster) {
    return selectDots(
        cluster,
        (key, stored) -> {
          if (cluster.commitsByKey.containsKey(key)) {
            return OptionalInt.empty();
          }
          OptionalInt actor = cluster.findCommitActor(stored);
          return actor.isPresent()
              ? actor
              : findOriginalActor(cluster.copy, cluster.copy.getSequences(), stored);
        });
  }

  /**
   * Selects the dots that this cluster loses, or returns null.
   *
   * @param mergedSequences the deltas of {@code salvage} without a replaced suffix
   */
  @Nullable DroppedCommits selectExistingDots(
      RepeatedCommits salvage, VersionVector mergedSequences) {
    return selectDots(
        salvage,
        (_, stored) ->
            salvage.findCommitActor(stored).isPresent()
                ? OptionalInt.empty()
                : findOriginalActor(salvage.copy, mergedSequences, stored));
  }

  /** Selects the commits for which {@code keptActorFinder} finds the actor of another one. */
  private @Nullable DroppedCommits selectDots(
      RepeatedCommits kept, BiFunction<RecordKey, Stored, OptionalInt> keptActorFinder) {
    List<RepeatedEntries> repeated = new ArrayList<>();
    commitsByKey.forEach(
        (key, stored) ->
            keptActorFinder
                .apply(key, stored)
                .ifPresent(
                    actor ->
                        repeated.add(stored.createEntries(actor, kept.findFirstSequence(stored)))));
    return repeated.isEmpty() ? null : new DroppedCommits(repeated);
  }

  /** Returns the actor of this copy's commit of the same attempt as {@code stored}. */
  private OptionalInt findCommitActor(Stored stored) {
    return commitsByKey.values().stream()
        .filter(each -> each.commit().attempt().equals(stored.commit().attempt()))
        .mapToInt(Stored::dotActor)
        .findFirst();
  }

  /**
   * Returns the actor of a history in {@code other} that went on without a restart where that of
   * {@code stored} had its first. Its next delta is in the intent's epoch or a later one, and a
   * copy holds whole epochs, or else has completed its batches for a salvage.
   */
  private OptionalInt findOriginalActor(
      PartitionMetadata other, VersionVector sequences, Stored stored) {
    int actor = stored.commit().actor();
    long commonSequence = stored.commit().commonSequence();
    long commonBranchId = copy.getHistory(actor, stored.dotActor()).findBranchId(commonSequence);
    return IntStream.concat(IntStream.of(actor), Actor.streamSalvageActors(actor))
        .filter(dotActor -> sequences.get(dotActor) > commonSequence)
        .filter(
            dotActor -> {
              BranchHistory history = other.getHistory(actor, dotActor);
              long nextBranchId = history.findBranchId(commonSequence + 1);
              return history.findBranchId(commonSequence) == commonBranchId
                  && (nextBranchId == commonBranchId
                      || !BranchHistory.mayFollowRollback(nextBranchId));
            })
        .findFirst();
  }
}
