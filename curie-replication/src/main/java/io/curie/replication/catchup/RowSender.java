package io.curie.replication.catchup;

import io.curie.crdt.RecordKey;
import io.curie.replication.catchup.CatchUpMessage.Position;
import io.curie.replication.catchup.CatchUpMessage.RowChunk;
import io.curie.replication.catchup.CatchUpMessage.RowRequest;
import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.Environment;
import io.curie.replication.stream.SendWindow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one generation of a transfer from a pinned state, one chunk per background step. */
final class RowSender {
  /** Bounds the time of a step, and that of finding one row among the receiver's staged chunks. */
  private static final int MAX_CHUNK_ROW_COUNT = 32;

  /** Keys counted per step, for the receiver's estimate of the time left. */
  private static final int COUNT_STEP_KEY_COUNT = 8 * MAX_CHUNK_ROW_COUNT;

  /** Below that of the streams, which therefore have priority on the link. */
  private static final Duration TARGET_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final BackgroundQueue background;
  private final PinnedState state;
  private final Address receiver;
  private final RowRequest request;
  private final boolean isFullSync;
  private final SendWindow window;
  private Position position;
  private @Nullable RecordKey lastCountedKey;
  private long totalRowCount;
  private boolean isCounted;
  private boolean isQueued;
  private boolean isClosed;

  RowSender(
      Environment environment,
      BackgroundQueue background,
      PinnedState state,
      Address receiver,
      RowRequest request) {
    this.environment = environment;
    this.background = background;
    this.state = state;
    this.receiver = receiver;
    this.request = request;
    position = request.position();
    isFullSync = position.isFullSync() || state.needsFullSync(request.sequences());
    window = new SendWindow(environment, TARGET_DELAY);
    lastCountedKey = position.lastKey();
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
  }

  private void queueStep() {
    if (!isQueued && !position.isEnd() && window.isOpen()) {
      isQueued = true;
      background.submit(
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
      List<RecordKey> keys = listKeys(lastCountedKey, COUNT_STEP_KEY_COUNT);
      totalRowCount += keys.size();
      isCounted = keys.size() < COUNT_STEP_KEY_COUNT;
      lastCountedKey = isCounted ? null : keys.getLast();
    }
  }

  private void sendChunk() {
    RecordKey afterKey = position.lastKey();
    List<RecordKey> keys = listKeys(afterKey, MAX_CHUNK_ROW_COUNT);
    List<Row> rows = new ArrayList<>();
    long byteCount = 0;
    while (rows.size() < keys.size() && byteCount < environment.tuning().chunkBytes()) {
      rows.add(state.readRow(keys.get(rows.size()), request.sequences()));
      byteCount += rows.getLast().diff().toBytes().length;
    }
    position =
        new Position(
            position.rowCount() + rows.size(),
            rows.isEmpty() ? afterKey : rows.getLast().key(),
            isFullSync,
            rows.size() == keys.size() && keys.size() < MAX_CHUNK_ROW_COUNT);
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

  private List<RecordKey> listKeys(@Nullable RecordKey after, int limit) {
    return state.listKeys(isFullSync, request.sequences(), after, limit);
  }
}
