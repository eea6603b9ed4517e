package io.curie.partition.stream;

import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Read access to a {@link DeltaLog}. */
public interface DeltaLogView {
  /** Returns the causal context of the partition's records. */
  VersionVector getAppliedSequences();

  /** Returns false only if no admission of staged entries can change {@code key}. */
  boolean mayHaveStaged(RecordKey key);

  /** Returns whether the backlog holds an entry that {@code sequences} covers. */
  boolean hasBacklogWithin(VersionVector sequences);

  /** Returns whether every entry is held that {@code through} covers and {@code after} does not. */
  boolean holdsAll(VersionVector after, VersionVector through);

  /**
   * Visits the key and dot of each entry that {@code through} covers and {@code after} does not.
   */
  void forEachChange(
      VersionVector after, VersionVector through, BiConsumer<RecordKey, Dot> visitor);

  /** Returns the size of all entries: backlog, staged and received. */
  long getByteCount();

  Set<Integer> getActors();

  /** Increases whenever unapplied entries are dropped, after which others may reuse their dots. */
  long getTruncationCount();

  StreamEntry.Header readHeader(Dot dot);

  long getByteCount(int actor);

  long getStagedSequence(int actor);

  /** Returns the last delta of {@code actor} that is applied, or staged within {@code epoch}. */
  long findEpochEnd(int actor, long epoch);

  /** Returns the applied sequences that an admission of {@code epochs} would leave. */
  VersionVector findSequences(VersionVector epochs);

  /** Returns the sequence after which the stream of {@code actor} continues. */
  long getReceivedSequence(int actor);

  /**
   * Returns each actor's last unapplied delta that arrived beyond a gap, with the branch that its
   * sender named. The local history cannot name it: a catch-up may fill the gap with another.
   */
  List<BranchTip> listTipsBeyondGap();

  /** Returns the held delta at {@code sequence}, or null unless it changes {@code key}. */
  @Nullable Delta findDelta(int actor, long sequence, RecordKey key);

  long getEpoch(int actor, long sequence);

  int getSizeBytes(int actor, long sequence);

  /** Returns about {@code maxBytes} of applied or staged entries, or null if the first is gone. */
  @Nullable DeltaRun read(int actor, long firstSequence, long maxBytes);

  /** Returns the ratio of distinct keys to entries, among those received after the first pin. */
  double estimateKeysPerEntry();
}
