package io.curie.partition.catchup;

import io.curie.control.api.TransferSize;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.PinLost;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpMessage.RowProbe;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.partition.stream.DeltaLogView;
import io.curie.partition.stream.PeerLink;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkScheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Drives one round of a catch-up on a partition's leader: requests its rows. */
public final class CatchUpReceiver {

  private static final int CHUNKS_PER_ACKNOWLEDGMENT = 2;

  /** A {@link RowWindow} lets chunks wait for up to a second before it slows the source. */
  private static final long MIN_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final int partition;
  private final long catchUpId;
  private final long pinId;
  private final DeltaLogView deltas;
  private final StagedRowsView rows;
  private final @Nullable PeerLink source;
  private final ChunkProposer proposer;
  private final Clock clock;

  /** The arrival time of each chunk that is not staged yet. */
  private final Queue<Long> arrivalNanos = new ArrayDeque<>();

  private @Nullable Long stagedArrivalNanos;
  private long attempt;
  private Position proposedPosition;
  private long remainingRowCount = -1;

  private int unacknowledgedChunkCount;
  private boolean isPinLost;

  /**
   * Whether the source has compared its deltas with the staged ones. Otherwise its rows could
   * precede staged deltas of another branch of a rolled-back site.
   */
  private boolean isSourceMatched;

  /**
   * Creates the driver of the catch-up that {@code rows} currently holds. {@code source} is null
   * for a restore, whose rows a client pushes.
   */
  public CatchUpReceiver(
      Environment environment,
      WorkScheduler work,
      int partition,
      DeltaLogView deltas,
      StagedRowsView rows,
      @Nullable PeerLink source,
      ChunkProposer.Host host) {

    this.partition = partition;
    this.deltas = deltas;
    this.rows = rows;
    this.source = source;
    clock = environment.clock();
    proposer = new ChunkProposer(work, host, rows, this::recordStagedChunk);
    catchUpId = rows.getCatchUpId();
    pinId = rows.getTransfer().getPinId();
    attempt = environment.random().nextInt(1 << 20);
    proposedPosition = rows.getTransfer().getPosition();
  }

  public long getCatchUpId() {
    return catchUpId;
  }

  public long getPinId() {
    return pinId;
  }

  public boolean isPinLost() {
    boolean isFallback = source != null && pinId < 0;
    return isPinLost || (isFallback && isTransferring());
  }

  /**
   * Returns the part of the rows that is staged, which is 0 until the source has counted them.
   * After the admission it is the part that is applied.
   */
  public double getCompletedFraction() {
    long rowCount = proposedPosition.rowCount();
    return switch (rows.getPhase()) {
      case TRANSFERRING ->
          remainingRowCount < 0 ? 0 : rowCount / (rowCount + remainingRowCount + 1.0);
      case APPLYING -> rows.getAppliedFraction();
      case DISCARDING -> 0;
      case SWEEPING, STAGED, IDLE -> 1;
    };
  }

  /** Returns whether this shard, and not the source or the link, limits the transfer. */
  public boolean hasBacklog() {
    return !arrivalNanos.isEmpty()
        && clock.getMonotonicNanos() - arrivalNanos.element() >= MIN_BACKLOG_NANOS;
  }

  public TransferSize getSize() {
    Transfer transfer = rows.getTransfer();
    VersionVector known = deltas.getAppliedSequences().max(transfer.getSequences());
    Status status = source == null ? null : source.getStatus();
    long laterDeltaCount =
        status == null ? 0 : status.appliedSequences().max(known).getSum() - known.getSum();
    return new TransferSize(
        transfer.getRowCount(),
        transfer.getByteCount(),
        Math.round(laterDeltaCount * deltas.estimateKeysPerEntry()));
  }

  /** Repeats the request. No timeout restarts a transfer: only the proof of a loss does. */
  public void sendHeartbeat() {
    sendRequest();
  }

  public void receive(RowProbe probe) {
    if (probe.pinId() == pinId && rows.getTransfer().getPinId() == pinId) {
      if (probe.attempt() == attempt && !probe.sentPosition().equals(proposedPosition)) {
        restart();
      }
      sendPosition();
    }
  }

  public void receive(PinLost message) {
    isPinLost |= message.pinId() == pinId && isTransferring();
  }

  public void receive(RowChunk chunk) {
    if (chunk.pinId() != pinId || chunk.attempt() != attempt) {
      return;
    }
    if (!chunk.follows(proposedPosition)) {
      restart();
      sendRequest();
      return;
    }
    proposedPosition = chunk.end();
    remainingRowCount = chunk.remainingRowCount();

    // Acknowledgments wait for background time too, so a busy receiver slows its source.
    arrivalNanos.add(clock.getMonotonicNanos());
    proposer.addChunk(chunk);
  }

  private void recordStagedChunk() {
    stagedArrivalNanos = arrivalNanos.remove();

    Transfer transfer = rows.getTransfer();
    if (transfer.getPinId() == pinId && transfer.isComplete()) {
      // The source counts the last chunk until it is acknowledged.
      sendPosition();
    } else if (++unacknowledgedChunkCount >= CHUNKS_PER_ACKNOWLEDGMENT
        || !proposer.hasPendingChunks()) {
      sendRequest();
    }
  }

  /** Resumes after the last proposed chunk, which is staged unless this leader is deposed. */
  private void restart() {
    attempt++;
  }

  private void sendRequest() {
    if (isTransferring()) {
      sendPosition();
    }
  }

  private void sendPosition() {
    isSourceMatched |= source != null && source.isUsable();
    if (source != null && isSourceMatched) {
      unacknowledgedChunkCount = 0;
      long holdNanos =
          stagedArrivalNanos == null ? 0 : clock.getMonotonicNanos() - stagedArrivalNanos;
      source.send(
          new RowRequest(
              partition,
              catchUpId,
              pinId,
              attempt,
              deltas.getAppliedSequences(),
              rows.getTransfer().getCoverage(),
              proposedPosition,
              rows.getTransfer().getPosition().getSequence(),
              TimeUnit.NANOSECONDS.toMicros(holdNanos)));
    }
  }

  private boolean isTransferring() {
    return rows.getTransfer().getPinId() == pinId
        && rows.getPhase() == StagedRows.Phase.TRANSFERRING;
  }
}
