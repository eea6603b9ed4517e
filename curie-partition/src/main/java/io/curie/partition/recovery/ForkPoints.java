package io.curie.partition.recovery;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.BranchHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the dots that named several writes before a rejoin renamed all but one of them. */
public final class ForkPoints {
  private ForkPoints() {}

  /**
   * {@code commonSequence} is null if the histories of the two branches do not reach their fork.
   */
  private record ForkPoint(int actor, int successor, @Nullable Long commonSequence) {}

  /** Returns, by each actor that has such dots, a sequence up to which it has none. */
  public static Map<Integer, Long> readCommonSequences(
      int partition,
      int partitionCount,
      VersionVector sequences,
      Function<RecordKey, CrdtRecord> reader) {
    Map<Integer, Long> sequencesByActor = new HashMap<>();
    List<ForkPoint> points = listForkPoints(partition, partitionCount, sequences, reader);
    for (ForkPoint point : points) {
      long lastSequence = sequences.get(point.actor);
      long commonSequence =
          Math.min(lastSequence, Objects.requireNonNullElse(point.commonSequence, 0L));
      if (commonSequence < lastSequence
          || points.stream().filter(each -> each.actor == point.actor).count() > 1) {
        sequencesByActor.merge(point.actor, commonSequence, Math::min);
      }
    }
    return sequencesByActor;
  }

  /**
   * Returns, by each salvage actor whose writes are known to be concurrent with some of their
   * original actor's, the last sequence that both branches have.
   */
  public static Map<Integer, Long> readDivergedBranches(
      int partition,
      int partitionCount,
      VersionVector sequences,
      Function<RecordKey, CrdtRecord> reader) {
    Map<Integer, Long> sequencesBySuccessor = new HashMap<>();
    for (ForkPoint point : listForkPoints(partition, partitionCount, sequences, reader)) {
      if (point.commonSequence != null && point.commonSequence < sequences.get(point.actor)) {
        sequencesBySuccessor.put(point.successor, point.commonSequence);
      }
    }
    return sequencesBySuccessor;
  }

  private static List<ForkPoint> listForkPoints(
      int partition,
      int partitionCount,
      VersionVector sequences,
      Function<RecordKey, CrdtRecord> reader) {
    List<ForkPoint> points = new ArrayList<>();
    if (Actor.selectSalvageActors(sequences).size() == 0) {
      return points;
    }
    // The cluster may have no delta of an incarnation but those of its salvages.
    int[] actors =
        IntStream.range(0, sequences.size())
            .map(index -> Actor.getOriginalActor(sequences.getActor(index)))
            .distinct()
            .toArray();
    for (int actor : actors) {
      List<Integer> successors =
          Actor.streamSalvageActors(actor).filter(each -> sequences.get(each) > 0).boxed().toList();
      if (successors.isEmpty()) {
        continue;
      }
      var metadata = new PartitionMetadata(partition, partitionCount, sequences);
      for (int page = 0; ; page++) {
        RecordKey key = BranchHistory.getKey(actor, page, partition, partitionCount);
        CrdtRecord record = reader.apply(key);
        if (record.isEmpty()) {
          break;
        }
        var _ = metadata.addRecord(key, record);
      }
      BranchHistory history = metadata.getHistory(actor);
      for (int successor : successors) {
        BranchHistory salvaged = metadata.getSalvagedHistory(actor, successor);
        points.add(
            new ForkPoint(
                actor,
                successor,
                history.reachesFork(salvaged) ? history.findLastCommonSequence(salvaged) : null));
      }
    }
    return points;
  }
}
