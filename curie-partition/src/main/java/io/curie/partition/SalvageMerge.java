package io.curie.partition;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Fork;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.Row;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns a salvaged partition into the rows of a catch-up. The writes of dead incarnations that the
 * cluster lacks get the dots of their salvage actors, so they join as concurrent edits.
 *
 * @param salvagedSequences the causal context of the salvaged records, already renamed
 */
public record SalvageMerge(
    List<Fork> forks, VersionVector salvagedSequences, VersionVector currentSequences) {
  /** One state of the partition, with the histories of its actors. */
  public record Copy(VersionVector sequences, Map<Integer, BranchHistory> histories) {
    long findLastCommonSequence(int actor, Copy other) {
      return histories
          .getOrDefault(actor, BranchHistory.EMPTY)
          .findLastCommonSequence(other.histories.getOrDefault(actor, BranchHistory.EMPTY));
    }
  }

  /**
   * Finds the forks. They depend only on what the cluster holds of each actor, so several salvages
   * with the same dots give them the same names.
   *
   * @param finalActors those of which {@code current} holds every delta that any site will admit
   * @throws CurieException if the copies cannot be merged
   */
  public static SalvageMerge create(List<Integer> finalActors, Copy salvaged, Copy current) {
    List<Fork> forks = new ArrayList<>();
    VersionVector renamed = salvaged.sequences();
    for (int actor : new TreeSet<>(salvaged.histories().keySet())) {
      long sharedSequence =
          Math.min(salvaged.sequences().get(actor), current.sequences().get(actor));
      long commonSequence =
          Math.min(sharedSequence, salvaged.findLastCommonSequence(actor, current));
      if (finalActors.contains(actor)) {
        forks.add(new Fork(actor, commonSequence, Actor.getSalvageActor(actor)));
        renamed = forks.getLast().rename(renamed);
      } else if (commonSequence < sharedSequence) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "the salvage holds another branch of incarnation %x; rejoin or retire that first"
                .formatted(actor));
      }
    }
    return new SalvageMerge(forks, renamed, current.sequences());
  }

  /** Returns the row of {@code key}, or null if the salvage changes nothing in {@code current}. */
  public @Nullable Row createRow(RecordKey key, CrdtRecord salvaged, CrdtRecord current) {
    // A history must go on describing the dots that its actor keeps.
    if (BranchHistory.isHistory(key)
        && forks.stream().anyMatch(fork -> fork.actor() == BranchHistory.getActor(key))) {
      return null;
    }
    RecordDiff diff = Fork.rename(forks, salvaged, current);
    return current.join(currentSequences, diff, salvagedSequences).equals(current)
        ? null
        : new Row(key, diff);
  }
}
