package io.curie.partition.catchup;

/**
 * Puts the steps of {@link StagedRows#runStep} in a leader's log, one prefetched batch at a time.
 */
public final class StepProposer {
  /** The log of one period of leadership. It ignores proposals once that has ended. */
  public interface Log {
    /** {@code isUrgent} tells whether an admission may be waiting for the step. */
    void proposeStep(int keyCount, boolean isUrgent, Runnable onApplied);
  }

  /** A request that arrives during a step waits for all its keys. */
  private static final int JOIN_STEP_KEY_COUNT = 24;

  /** Writing back or discarding a prepared record needs no join. */
  private static final int WRITE_BACK_STEP_KEY_COUNT = 96;

  /** The steps that share a wait for the disk, and a wait for the log's fsync. */
  private static final int BATCH_STEP_COUNT = 8;

  private final StagedRowsView rows;
  private final Log log;
  private int pendingStepCount;

  public StepProposer(StagedRowsView rows, Log log) {
    this.rows = rows;
    this.log = log;
  }

  /** Starts a batch, if there is work and none is running. */
  public void proposeBatch() {
    if (pendingStepCount > 0 || !rows.hasSteps()) {
      return;
    }
    pendingStepCount = BATCH_STEP_COUNT;
    boolean isUrgent = rows.getPhase() != StagedRows.Phase.APPLYING;
    boolean joinsRows = rows.getPhase() == StagedRows.Phase.SWEEPING || rows.hasUnjoinedRows();
    int keyCount =
        joinsRows
            ? JOIN_STEP_KEY_COUNT
            : Math.clamp(rows.getStepKeyLimit(), 1, WRITE_BACK_STEP_KEY_COUNT);
    rows.prefetchSteps(
        BATCH_STEP_COUNT * keyCount,
        () -> {
          for (int index = 0; index < BATCH_STEP_COUNT; index++) {
            log.proposeStep(keyCount, isUrgent, () -> pendingStepCount--);
          }
        });
  }
}
