package io.curie.replication.partition;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Fork;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.replication.catchup.Row;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partition that was salvaged from a dead incarnation into the rows of a catch-up. Its
 * writes that the cluster lacks get the dots of a new actor, so they join as concurrent edits.
 *
 * @param salvagedSequences the causal context of the salvaged records, already renamed
 */
public record SalvageMerge(
    Fork fork, VersionVector salvagedSequences, VersionVector currentSequences) {
  /**
   * One state of the partition.
   *
   * @param history the record at {@link BranchHistory#getKey} of the dead incarnation
   */
  public record Copy(VersionVector sequences, CrdtRecord history) {}

  /**
   * Finds the fork. {@code current} must hold every delta of {@code actor} that any site will
   * admit.
   */
  public static SalvageMerge create(int actor, Copy salvaged, Copy current) {
    long lastCommonSequence =
        Math.min(
            current.sequences().get(actor),
            BranchHistory.fromRecord(salvaged.history())
                .findLastCommonSequence(BranchHistory.fromRecord(current.history())));
    var fork = new Fork(actor, lastCommonSequence, Actor.getSalvageActor(actor));
    return new SalvageMerge(fork, fork.rename(salvaged.sequences()), current.sequences());
  }

  /** Returns the row of {@code key}, or null if the salvage changes nothing in {@code current}. */
  public @Nullable Row createRow(RecordKey key, CrdtRecord salvaged, CrdtRecord current) {
    RecordDiff diff = fork.rename(salvaged, current);
    return current.join(currentSequences, diff, salvagedSequences).equals(current)
        ? null
        : new Row(key, diff);
  }
}
