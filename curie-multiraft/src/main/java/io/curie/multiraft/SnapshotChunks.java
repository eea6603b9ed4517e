package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.Store;
import io.curie.storage.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the chunks of one transfer as background work, off the shard's thread: first those of the
 * state, then a null that ends it, then those of the {@link LogSpool}.
 */
final class SnapshotChunks {
  /** Receives the chunks in order. */
  interface Listener {
    void onChunk(byte @Nullable [] data);
  }

  private record ReadResult(List<byte[]> chunks, boolean isLast, @Nullable StoreException failure) {
    ReadResult(List<byte[]> chunks, boolean isLast) {
      this(chunks, isLast, null);
    }
  }

  final LogSpool spool;
  private final Store store;
  private final WorkScheduler work;
  private final @Nullable SnapshotSource source;
  private boolean isSourceOpen;
  private boolean isReading;
  private boolean isClosed;
  private @Nullable StoreException failure;

  /** Without a {@code source}, it reads only the chunks of {@code spool}. */
  SnapshotChunks(Store store, WorkScheduler work, @Nullable SnapshotSource source, LogSpool spool) {
    this.store = store;
    this.work = work;
    this.source = source;
    this.spool = spool;
    isSourceOpen = source != null;
  }

  /** Returns the bad block that has ended the reads of the state, if any. */
  @Nullable StoreException getFailure() {
    return failure;
  }

  /** Returns whether every chunk that exists has been passed on. */
  boolean isExhausted() {
    return !isReading && !isSourceOpen && spool.isEmpty();
  }

  /**
   * Reads at most {@code maxCount} chunks of about {@code maxBytes}, and then runs {@code onRead}.
   * Does nothing if a read is in progress or no chunk is left.
   */
  void read(int maxCount, long maxBytes, Listener listener, Runnable onRead) {
    if (isReading || isExhausted() || failure != null) {
      return;
    }
    isReading = true;
    Consumer<ReadResult> finish = result -> finishRead(result, listener, onRead);
    work.submit(
        WorkClass.SNAPSHOT_SEND,
        () -> {
          if (isSourceOpen) {
            work.runOffThread(
                WorkClass.SNAPSHOT_SEND,
                store::readInBackground,
                () -> readState(maxCount, maxBytes),
                finish);
          } else {
            spool.readChunks(
                maxCount, maxBytes, chunks -> finish.accept(new ReadResult(chunks, false)));
          }
        });
  }

  /** Releases the state, once no other thread reads it, and the spool. */
  void close() {
    isClosed = true;
    spool.close();
    if (!isReading) {
      closeSource();
    }
  }

  private ReadResult readState(int maxCount, long maxBytes) {
    List<byte[]> chunks = new ArrayList<>();
    for (long byteCount = 0; chunks.size() < maxCount && byteCount < maxBytes; ) {
      byte[] chunk;
      try {
        chunk = requireNonNull(source).readChunk();
      } catch (StoreException e) {
        if (!e.isBadBlock()) {
          throw e;
        }
        return new ReadResult(List.of(), false, e);
      }
      if (chunk == null) {
        return new ReadResult(chunks, true);
      }
      chunks.add(chunk);
      byteCount += chunk.length;
    }
    return new ReadResult(chunks, false);
  }

  private void finishRead(ReadResult result, Listener listener, Runnable onRead) {
    isReading = false;
    failure = result.failure;
    if (isClosed || result.isLast) {
      closeSource();
    }
    if (!isClosed) {
      result.chunks.forEach(listener::onChunk);
      if (result.isLast) {
        listener.onChunk(null);
      }
      onRead.run();
    }
  }

  private void closeSource() {
    if (isSourceOpen) {
      isSourceOpen = false;
      requireNonNull(source).close();
    }
  }
}
