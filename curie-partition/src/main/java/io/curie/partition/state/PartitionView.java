package io.curie.partition.state;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.FullSyncStatus;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.catchup.StagedRowsView;
import io.curie.partition.history.HistoryView;
import io.curie.partition.stream.DeltaLogView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to a {@link PartitionState}. */
public interface PartitionView {
  /** Returns whether a part of the last {@link Command.Advance} is not merged yet. */
  boolean hasUnfinishedCommand();

  /**
   * Returns whether that command is merging the deltas before a pin or a catch-up, so that the
   * records are ahead of {@link #getEpochNumber}.
   */
  boolean isBetweenEpochs();

  /**
   * Returns whether replicas that merge the admitted keys in different orders reach the same state.
   * While a catch-up is being prepared, a merge can append to the change feed.
   */
  boolean mayMergeInAnyOrder();

  /**
   * Returns whether {@code key} has admitted changes that its reader should leave to the worker.
   * They are then merged next, which changes no result.
   */
  boolean prioritizeLargeMerge(RecordKey key);

  DeltaLogView getDeltas();

  StagedRowsView getRows();

  BatchTable getBatches();

  HistoryView getHistory();

  FullSyncStatus getFullSyncStatus();

  long getEpochNumber();

  /** Returns the last delta of the last restart, including the batches that it has repeated. */
  long getRestartSequence();

  /**
   * Returns whether the restart's delta follows {@code sequence} and is in {@code lastEpoch} or
   * before.
   */
  boolean hasRestartedWithin(long sequence, long lastEpoch);

  /** Returns the sequence of the last local write. */
  long getLocalSequence();

  /** Returns the actors of which no further delta can be admitted. */
  List<Integer> getClosedActors();

  long getLastWriteEpoch();

  /** Returns a whole epoch vector, so that any two versions of one site are comparable. */
  VersionVector getVersion();

  /** Returns false only if no epoch, known here or not, can change {@code key}; null is any key. */
  boolean mayHaveStagedChange(@Nullable RecordKey key);

  /** Returns whether no batch, and nothing that waits for admission, can name {@code key}. */
  boolean hasNoPendingData(RecordKey key);

  /** Returns whether advancing to {@code next} could change any record. */
  boolean isChangedBy(Epoch next);

  /** Returns whether {@code next} must enter the log even if no write follows it. */
  boolean needsAdvance(Epoch next);

  /** Returns false if {@code next} relies on steps of a catch-up that this log lacks. */
  default boolean canAdvanceTo(Epoch next) {
    StagedRowsView rows = getRows();
    CatchUp listed = next.catchUp();
    if (listed != null && listed.admittedEpoch() > getEpochNumber()) {
      return rows.getPhase() == StagedRows.Phase.STAGED
          && rows.getCatchUpId() == listed.id()
          && rows.getTransfer().getPinId() == listed.pinId();
    }
    return next.number() <= getEpochNumber()
        || rows.getPhase() != StagedRows.Phase.APPLYING
        || (listed != null && listed.isAdmitted());
  }
}
