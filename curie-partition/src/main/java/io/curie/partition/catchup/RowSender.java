package io.curie.partition.catchup;

import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpMessage.RowProbe;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.partition.stream.LargeMessageLimit;
import io.curie.partition.stream.PeerLink;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one attempt of a transfer from a pinned state. Other threads read and encode it. */
final class RowSender {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Environment environment;
  private final WorkScheduler work;
  private final PinnedState state;
  private final Address receiver;
  private final int partition;
  private final long pinId;
  private final long attempt;
  private final RowWindow.Flow flow;
  private final LargeMessageLimit largeMessages;
  private final Supplier<ChunkReader> readerFactory;

  /** Belongs to the reading thread while {@link #isReading}. */
  private @Nullable ChunkReader reader;

  /** Chunks that were read while the flow became suspended. Each repeated request retries them. */
  private List<RowChunk> unsentChunks = List.of();

  /** The {@link Position#getSequence} up to which the chunks are acknowledged or abandoned. */
  private long releasedSequence;

  private Position sentPosition;
  private long lastSendNanos;
  private boolean isReading;
  private boolean isClosed;

  RowSender(
      Environment environment,
      WorkScheduler work,
      PinnedState state,
      RowWindows windows,
      Address receiver,
      RowRequest request) {
    this.environment = environment;
    this.work = work;
    this.state = state;
    flow =
        windows.openFlow(
            receiver.site(), () -> work.submit(WorkClass.CATCH_UP_SEND, this::startRead));
    sentPosition = request.position();
    lastSendNanos = environment.clock().getMonotonicNanos();
    largeMessages = windows.getLargeMessageLimit();
    this.receiver = receiver;
    partition = request.partition();
    pinId = request.pinId();
    attempt = request.attempt();
    boolean isFullSync =
        request.position().isFullSync()
            || state.needsFullSync(request.sequences(), request.coverage());
    Coverage coverage =
        isFullSync ? Coverage.NONE.startFullSync(state.getSequences()) : request.coverage();
    Supplier<KeyCursor> keys =
        state.selectKeys(request.sequences(), coverage, request.position().lastKey());
    int chunkBytes = environment.tuning().chunkBytes();
    readerFactory = () -> new ChunkReader(state, request, keys, isFullSync, chunkBytes);
    if (request.position().isEnd()) {
      close();
    }
  }

  boolean isServing(Address requester, RowRequest request) {
    // A receiver that still asks a finished sender for rows has followed another one's chunks.
    return receiver.equals(requester)
        && attempt == request.attempt()
        && (!isClosed || request.position().isEnd());
  }

  void acknowledge(long sequence, long holdNanos) {
    releasedSequence = Math.max(releasedSequence, sequence);
    if (isClosed) {
      return;
    }
    flow.acknowledge(sequence, holdNanos);
    if (!unsentChunks.isEmpty()) {
      sendChunks(unsentChunks);
    } else if (sentPosition.isEnd() && !hasUnacknowledgedChunks()) {
      close();
    } else {
      queueRead();
    }
  }

  /** A new leader of the receiver whose transfer is complete answers only a probe. */
  void sendProbeIfDue(IntFunction<PeerLink> linksBySite) {
    long nowNanos = environment.clock().getMonotonicNanos();
    if (hasUnacknowledgedChunks() && nowNanos - lastSendNanos >= PROBE_INTERVAL_NANOS) {
      lastSendNanos = nowNanos;
      linksBySite
          .apply(receiver.site())
          .send(new RowProbe(partition, pinId, attempt, sentPosition));
    }
  }

  /** Releases the window. A running read calls this again when it ends. */
  void close() {
    if (!isClosed) {
      isClosed = true;
      releasedSequence = Long.MAX_VALUE;
      unsentChunks = List.of();
      flow.close();
    }
    if (!isReading && reader != null) {
      reader.close();
      reader = null;
    }
  }

  private boolean hasUnacknowledgedChunks() {
    return releasedSequence < sentPosition.getSequence();
  }

  private boolean isSuspended() {
    return largeMessages.isReached(receiver.site());
  }

  private void queueRead() {
    if (!sentPosition.isEnd() && !isSuspended()) {
      flow.requestReservation();
    }
  }

  private void startRead() {
    if (isClosed) {
      return;
    }
    if (isSuspended()) {
      flow.releaseReservation();
      return;
    }
    isReading = true;
    long maxBytes = flow.getAvailableBytes();
    work.runOffThread(
        WorkClass.CATCH_UP_SEND,
        state::scanInBackground,
        () -> readChunks(maxBytes),
        this::sendChunks);
  }

  private List<RowChunk> readChunks(long maxBytes) {
    if (reader == null) {
      reader = readerFactory.get();
    }
    return reader.readChunks(maxBytes);
  }

  private void sendChunks(List<RowChunk> chunks) {
    isReading = false;
    if (isClosed) {
      close();
      return;
    }
    unsentChunks = isSuspended() ? chunks : List.of();
    if (!unsentChunks.isEmpty()) {
      return;
    }
    for (RowChunk chunk : chunks) {
      long sequence = chunk.end().getSequence();
      flow.recordTransmission(sequence, chunk.rows().length);
      largeMessages.recordMessage(
          receiver.site(), chunk.rows().length, () -> releasedSequence >= sequence, () -> isClosed);
      environment.network().send(receiver, chunk);
    }
    sentPosition = chunks.getLast().end();
    lastSendNanos = environment.clock().getMonotonicNanos();
    flow.releaseReservation();
    queueRead();
  }
}
