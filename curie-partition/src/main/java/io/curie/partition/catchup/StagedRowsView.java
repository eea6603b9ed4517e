package io.curie.partition.catchup;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.records.JoinBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to {@link StagedRows}. */
public interface StagedRowsView {
  StagedRows.Phase getPhase();

  /** Returns the id of the current catch-up, or 0 if there is none. */
  long getCatchUpId();

  long getAppliedCatchUpId();

  Transfer getTransfer();

  /** Returns whether admitted {@link Version1Rows} are missing from stored records and indexes. */
  boolean hasUnjoinedRows();

  /** Returns whether this replica has yet to run some joins or steps that the log has. */
  boolean hasDeferredWork();

  /** Returns the records that the admission will erase, or null if they are unknown or too many. */
  @Nullable List<RecordKey> listErasedKeys();

  /** Underestimates if rows have changed nothing. */
  double getAppliedFraction();

  /** Starts to plan the staging of {@code chunk}, without changing any state. */
  JoinBatch openBatch(RowChunk chunk, VersionVector pinSequences);

  /** Never decreases within one catch-up, and is equal on all replicas at one log position. */
  long getLogicalTime();

  /** Returns whether {@code chunk} was staged, now or earlier. */
  boolean hasStaged(RowChunk chunk);

  /** Returns the visible record of {@code key}, without changing any state. */
  CrdtRecord read(RecordKey key);

  /** Returns whether {@link StagedRows#runStep} has work. */
  boolean hasSteps();

  /** Estimates, from the last steps, how many keys a write-back step can take without a stall. */
  int getStepKeyLimit();

  /** Loads what the steps over the next {@code keyCount} keys read, then runs {@code onLoaded}. */
  void prefetchSteps(int keyCount, Runnable onLoaded);

  /**
   * Returns the next {@code limit} keys after {@code after} for which {@link #read} may have data.
   */
  List<RecordKey> listKeys(@Nullable RecordKey after, int limit);

  /**
   * A catch-up is no longer listed once the leaders have applied it, while a follower may still
   * hold it as staged. So only an epoch that lists it as transferring proves that it is not
   * admitted.
   */
  default boolean mayBeAdmittedBy(Epoch next) {
    CatchUp listed = next.catchUp();
    return getPhase() == StagedRows.Phase.STAGED
        && (listed == null || listed.id() != getCatchUpId() || listed.isAdmitted());
  }
}
