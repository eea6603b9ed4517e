package io.curie.partition.catchup;

import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.partition.stream.LargeMessageLimit;
import io.curie.partition.stream.SendWindow;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one generation of a transfer from a pinned state. Other threads read and encode it. */
final class RowSender {
  private final Environment environment;
  private final WorkScheduler work;
  private final PinnedState state;
  private final Address receiver;
  private final long generation;
  private final SendWindow.Flow flow;
  private final LargeMessageLimit largeMessages;
  private final Supplier<ChunkReader> readerFactory;

  /** Belongs to the reading thread while {@link #isReading}. */
  private @Nullable ChunkReader reader;

  /** Chunks that were read while the flow became suspended. Each repeated request retries them. */
  private List<RowChunk> unsentChunks = List.of();

  /** The rows that are acknowledged or abandoned. */
  private long releasedRowCount;

  private boolean isQueued;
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
    flow = windows.openFlow(receiver.site());
    largeMessages = windows.getLargeMessageLimit();
    this.receiver = receiver;
    generation = request.generation();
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

  long getGeneration() {
    return generation;
  }

  void acknowledge(long rowCount) {
    releasedRowCount = Math.max(releasedRowCount, rowCount);
    if (!isClosed) {
      flow.acknowledge(rowCount);
      if (unsentChunks.isEmpty()) {
        queueRead();
      } else {
        sendChunks(unsentChunks);
      }
    }
  }

  void close() {
    releasedRowCount = Long.MAX_VALUE;
    stopSending();
  }

  private boolean isSuspended() {
    return largeMessages.isReached(receiver.site());
  }

  private void stopSending() {
    if (!isClosed) {
      isClosed = true;
      unsentChunks = List.of();
      flow.close();
    }
    if (!isReading && reader != null) {
      reader.close();
      reader = null;
    }
  }

  private void queueRead() {
    if (!isQueued && !isReading && flow.isOpen() && !isSuspended()) {
      isQueued = true;
      work.submit(WorkClass.CATCH_UP_SEND, this::startRead);
    }
  }

  private void startRead() {
    isQueued = false;
    if (!isClosed && !isSuspended()) {
      isReading = true;
      long maxBytes = Math.min(flow.getAvailableBytes(), environment.tuning().chunkBytes());
      work.runOffThread(
          WorkClass.CATCH_UP_SEND,
          state::readInBackground,
          () -> readChunks(maxBytes),
          this::sendChunks);
    }
  }

  private List<RowChunk> readChunks(long maxBytes) {
    if (reader == null) {
      reader = readerFactory.get();
    }
    return reader.readChunks(maxBytes);
  }

  private void sendChunks(List<RowChunk> chunks) {
    isReading = false;
    unsentChunks = !isClosed && isSuspended() ? chunks : List.of();
    if (!unsentChunks.isEmpty()) {
      return;
    }
    if (!isClosed) {
      for (RowChunk chunk : chunks) {
        long rowCount = chunk.end().rowCount();
        flow.recordTransmission(rowCount, chunk.rows().length);
        largeMessages.recordMessage(
            receiver.site(), chunk.rows().length, () -> releasedRowCount >= rowCount);
        environment.network().send(receiver, chunk);
      }
    }
    if (isClosed || chunks.getLast().end().isEnd()) {
      stopSending();
    } else {
      queueRead();
    }
  }
}
