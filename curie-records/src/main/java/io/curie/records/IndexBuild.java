package io.curie.records;

import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Advances the unfinished builds of a shard. Those of one table at the same position, as after a
 * restore, share one pass over the records.
 */
final class IndexBuild {
  private final Store store;
  private final List<IndexWriter> writers;
  private final int batchBytes;
  private @Nullable IndexScan scan;

  /** {@code writers} is a live list, and {@link #closeOutdatedScan} must follow its changes. */
  IndexBuild(Store store, List<IndexWriter> writers, int batchBytes) {
    this.store = store;
    this.writers = writers;
    this.batchBytes = batchBytes;
  }

  boolean isComplete() {
    return listNextWriters().isEmpty();
  }

  /** See {@link IndexStore#loadBuildStep}. The build must not be complete. */
  void loadStep(IndexStore.BuildExecutor executor, Runnable onLoaded) {
    IndexScan current = openScan();
    current.loadBatch(getPosition(current), executor, onLoaded);
  }

  /**
   * Passes a bounded number of records, and returns whether an index has become ready. The build
   * must not be complete.
   */
  boolean runStep() {
    IndexScan current = openScan();
    byte[] position = current.advance(getPosition(current), StepBudget.createForWrites(store));
    current.getWriters().forEach(writer -> writer.setBuildPosition(position));
    closeOutdatedScan();
    return position == null;
  }

  /** Releases the snapshot of a scan that the next step cannot use. */
  void closeOutdatedScan() {
    if (scan != null && (scan.isExpired() || !scan.getWriters().equals(listNextWriters()))) {
      scan.getWriters().forEach(writer -> writer.setScan(null));
      scan.close();
      scan = null;
    }
  }

  private IndexScan openScan() {
    closeOutdatedScan();
    if (scan == null) {
      scan = new IndexScan(listNextWriters(), store, batchBytes);
      scan.getWriters().forEach(writer -> writer.setScan(scan));
    }
    return scan;
  }

  private List<IndexWriter> listNextWriters() {
    List<IndexWriter> next = new ArrayList<>();
    for (IndexWriter writer : writers) {
      if (writer.getBuildPosition() != null
          && (next.isEmpty() || canShareScan(next.getFirst(), writer))) {
        next.add(writer);
      }
    }
    return next;
  }

  private static boolean canShareScan(IndexWriter first, IndexWriter second) {
    return Arrays.equals(first.getBuildPosition(), second.getBuildPosition())
        && getTable(first).equals(getTable(second));
  }

  private static String getTable(IndexWriter writer) {
    return writer.getLayout().getDefinition().table();
  }

  private static byte[] getPosition(IndexScan scan) {
    return Objects.requireNonNull(scan.getWriters().getFirst().getBuildPosition());
  }
}
