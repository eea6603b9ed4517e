package io.curie.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The durable half of a {@link Store}. All calls and callbacks run on the store's thread. */
interface Engine extends StoreReader, AutoCloseable {
  /**
   * Starts to apply {@code buffers}, oldest first, as one atomic and durable write. Reads may see
   * the write before {@code onDurable} runs. At most one write is in progress.
   */
  void write(List<WriteBuffer> buffers, Runnable onDurable);

  /** Like {@link #write}, but returns once the write is durable. */
  void writeAndWait(List<WriteBuffer> buffers);

  /** See {@link Store#expediteCheckpoint}. */
  default void expediteWrite() {}

  /** States whether a caller waits for {@link #write}, which is assumed until the first call. */
  default void setWriteAwaited(boolean isAwaited) {}

  /** Returns whether a {@link #get} of {@code key} is known to read no file. */
  default boolean isInMemory(StoreTable table, byte[] key) {
    return false;
  }

  /**
   * Reads up to {@link RowLoader#MAX_BATCH_KEY_COUNT} keys, and returns the values of a prefix of
   * them that has a bounded size. Thread-safe.
   */
  List<byte @Nullable []> multiGet(List<RowKey> keys);

  /** Like {@link #readInBackground}, on a thread that serves no background work. */
  <T> void readForRequest(Supplier<T> read, Consumer<T> onRead);

  /** See {@link Store#readInBackground}. {@code read} may also read this engine. */
  <T> void readInBackground(Supplier<T> read, Consumer<T> onRead);

  /** See {@link Store#scanInBackground}. */
  default <T> void scanInBackground(Supplier<T> read, Consumer<T> onRead) {
    readInBackground(read, onRead);
  }

  StoreSnapshot openSnapshot();

  /** Starts to rewrite the files that hold the range, without its deleted and replaced values. */
  void compact(StoreTable table, byte[] from, byte @Nullable [] toExclusive, Runnable onCompacted);

  /** See {@link Store#retireErasedValues}. */
  default void retireValues(
      List<Integer> partitions,
      List<byte[]> otherKeys,
      UnaryOperator<byte[]> ownerKey,
      Runnable onRetired) {
    onRetired.run();
  }

  /** See {@link Store#getRetirementVersion}. */
  default long getRetirementVersion() {
    return 0;
  }

  /** See {@link Store#retainsManyRetiredValues}. */
  default boolean retainsManyRetiredValues() {
    return false;
  }

  /** Waits until the value files that were obsolete at {@code retirementVersion} are deleted. */
  default void awaitValueFileDeletion(long retirementVersion, Runnable onDeleted) {
    onDeleted.run();
  }

  /** Waits until the inputs of the finished compactions, which a cursor may keep, are deleted. */
  default void awaitTableFileDeletion(Runnable onDeleted) {
    onDeleted.run();
  }

  /** See {@link Store#getRewriteNanos}. */
  default long getRewriteNanos() {
    return 0;
  }

  /** After the earlier compactions, starts to drop the engine's notes of their deleted files. */
  void rewriteMetadata(Runnable onRewritten);

  /** See {@link Store#skipDamagedValueFiles}. */
  default void skipDamagedValueFiles() {}

  /** Returns whether the write in progress is waiting for disk space. */
  boolean isOutOfSpace();

  long getDiskBytes();

  /** Thread-safe. */
  default StoreStatistics.Files getStatistics() {
    return new StoreStatistics.Files(0, 0, 0, 0);
  }

  @Override
  void close();
}
