package io.curie.partition.recovery;

import io.curie.crdt.Actor;
import io.curie.crdt.Fork;
import io.curie.crdt.VersionVector;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a rejoin does besides merging each partition.
 *
 * @param vector the epoch that admits the rows, or empty if the cluster has the whole salvage
 * @param retiredActors the actors to retire once all sites have that epoch
 */
public record RejoinPlan(VersionVector vector, List<Integer> retiredActors) {
  /**
   * Plans the rejoin of the incarnation {@code actor} in a site that has {@code currentEpochs}.
   *
   * @param repairsHistory whether any partition's {@link SalvagedHistory#isRepair}
   */
  public static RejoinPlan create(
      int actor,
      List<Integer> finalActors,
      VersionVector currentEpochs,
      Collection<SalvageMerge> merges,
      boolean repairsHistory) {
    Set<Integer> retired = new TreeSet<>(List.of(actor));
    for (SalvageMerge merge : merges) {
      merge.forks().stream()
          .map(Fork::newActor)
          .filter(Actor::isSalvageActor)
          .filter(newActor -> merge.salvagedSequences().get(newActor) > 0)
          .forEach(retired::add);
    }
    int epochActor = Actor.getSalvageActor(actor);
    while (currentEpochs.get(epochActor) > 0 || finalActors.contains(epochActor)) {
      retired.add(epochActor);
      epochActor = Actor.getNextSalvageActor(epochActor);
    }
    if (!repairsHistory && merges.stream().noneMatch(SalvageMerge::hasChanges)) {
      return new RejoinPlan(VersionVector.EMPTY, List.copyOf(retired));
    }
    retired.add(epochActor);
    return new RejoinPlan(VersionVector.EMPTY.with(epochActor, 1), List.copyOf(retired));
  }

  public boolean hasChanges() {
    return vector.size() > 0;
  }
}
