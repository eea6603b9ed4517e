package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.partition.stream.SendWindow;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one generation of a transfer from a pinned state, one chunk per background step. */
final class RowSender {
  /** Bounds the time of a step. */
  private static final int MAX_CHUNK_ROW_COUNT = 32;

  /** Keys counted per step, for the receiver's estimate of the time left. */
  private static final int COUNT_STEP_KEY_COUNT = 4 * MAX_CHUNK_ROW_COUNT;

  /** Below that of the streams, which therefore have priority on the link. */
  private static final Duration TARGET_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final WorkScheduler work;
  private final PinnedState state;
  private final Address receiver;
  private final RowRequest request;
  private final boolean isFullSync;
  private final SendWindow window;
  private final KeyCursor sentKeys;
  private final KeyCursor countedKeys;
  private Position position;
  private @Nullable RecordKey nextKey;
  private long totalRowCount;
  private boolean isCounted;
  private boolean isQueued;
  private boolean isClosed;

  RowSender(
      Environment environment,
      WorkScheduler work,
      PinnedState state,
      Address receiver,
      RowRequest request) {
    this.environment = environment;
    this.work = work;
    this.state = state;
    this.receiver = receiver;
    this.request = request;
    position = request.position();
    isFullSync = position.isFullSync() || state.needsFullSync(request.sequences());
    window = new SendWindow(environment, TARGET_DELAY);
    sentKeys = state.openKeys(isFullSync, request.sequences(), position.lastKey());
    countedKeys = state.openKeys(isFullSync, request.sequences(), position.lastKey());
    nextKey = sentKeys.next();
    totalRowCount = position.rowCount();
  }

  long getGeneration() {
    return request.generation();
  }

  void acknowledge(long rowCount) {
    window.acknowledge(rowCount);
    queueStep();
  }

  void close() {
    isClosed = true;
    sentKeys.close();
    countedKeys.close();
  }

  private void queueStep() {
    if (!isQueued && !position.isEnd() && window.isOpen()) {
      isQueued = true;
      work.submit(
          WorkClass.CATCH_UP_SEND,
          () -> {
            isQueued = false;
            if (!isClosed) {
              countKeys();
              sendChunk();
              queueStep();
            }
          });
    }
  }

  private void countKeys() {
    if (!isCounted) {
      int keyCount = countedKeys.listNext(COUNT_STEP_KEY_COUNT).size();
      totalRowCount += keyCount;
      isCounted = keyCount < COUNT_STEP_KEY_COUNT;
    }
  }

  private void sendChunk() {
    RecordKey afterKey = position.lastKey();
    List<Row> rows = new ArrayList<>();
    long byteCount = 0;
    while (nextKey != null
        && rows.size() < MAX_CHUNK_ROW_COUNT
        && byteCount < environment.tuning().chunkBytes()) {
      rows.add(state.readRow(nextKey, request.sequences()));
      byteCount += rows.getLast().diff().estimateSize();
      nextKey = sentKeys.next();
    }
    position =
        new Position(
            position.rowCount() + rows.size(),
            rows.isEmpty() ? afterKey : rows.getLast().key(),
            isFullSync,
            nextKey == null);
    var chunk =
        new RowChunk(
            request.partition(),
            request.catchUpId(),
            request.generation(),
            afterKey == null ? state.getSequences() : null,
            afterKey,
            position,
            isCounted ? totalRowCount - position.rowCount() : -1,
            Row.encodeAll(rows));
    window.recordTransmission(position.rowCount(), chunk.rows().length);
    environment.network().send(receiver, chunk);
  }
}
