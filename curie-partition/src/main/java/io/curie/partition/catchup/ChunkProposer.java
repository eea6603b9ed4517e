package io.curie.partition.catchup;

import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.records.JoinBatch;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;

/**
 * Plans the chunks of one round on another thread, and proposes them in order. No request waits for
 * that, as it would for an entry that is already in the log.
 */
public final class ChunkProposer {
  /** The partition, during one period of leadership. */
  public interface Host {
    /** Returns whether some records lack a change that the log has admitted. */
    boolean hasUnmergedDeltas();

    /** Appends {@code chunk} to the log, unless the leadership has ended. */
    void proposeStage(PlannedChunk chunk, Runnable onApplied);
  }

  /** Hides the latency of a commit. The longer a plan waits, the more writes can outdate it. */
  private static final int MAX_PLANNED_CHUNK_COUNT = 4;

  private final WorkScheduler work;
  private final Host host;
  private final StagedRowsView rows;
  private final Runnable onStaged;

  /** Bounded by the source's window. */
  private final Queue<RowChunk> waitingChunks = new ArrayDeque<>();

  private VersionVector pinSequences;
  private long planTime;
  private int plannedChunkCount;
  private boolean isPlanning;

  /** {@code onStaged} runs for each chunk. */
  ChunkProposer(WorkScheduler work, Host host, StagedRowsView rows, Runnable onStaged) {
    this.work = work;
    this.host = host;
    this.rows = rows;
    this.onStaged = onStaged;
    pinSequences = rows.getTransfer().getSequences();
  }

  void addChunk(RowChunk chunk) {
    waitingChunks.add(chunk);
    queuePlan();
  }

  boolean hasPendingChunks() {
    return plannedChunkCount > 0 || !waitingChunks.isEmpty();
  }

  private void queuePlan() {
    if (!isPlanning && !waitingChunks.isEmpty() && plannedChunkCount < MAX_PLANNED_CHUNK_COUNT) {
      isPlanning = true;
      plannedChunkCount++;
      work.submit(WorkClass.CATCH_UP_RECEIVE, () -> planChunk(waitingChunks.remove()));
    }
  }

  private void planChunk(RowChunk chunk) {
    pinSequences = Objects.requireNonNullElse(chunk.pinSequences(), pinSequences);
    if (!host.hasUnmergedDeltas()) {
      planTime = rows.getLogicalTime();
    }
    JoinBatch batch = rows.openBatch(chunk, pinSequences);
    work.runOffThread(
        WorkClass.CATCH_UP_RECEIVE,
        batch::scanInBackground,
        batch::computePlans,
        plans -> {
          batch.close();
          propose(new PlannedChunk(chunk, planTime, plans));
        });
  }

  private void propose(PlannedChunk chunk) {
    isPlanning = false;
    host.proposeStage(
        chunk,
        () -> {
          plannedChunkCount--;
          queuePlan();
          onStaged.run();
        });
    queuePlan();
  }
}
