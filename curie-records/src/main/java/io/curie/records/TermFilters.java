package io.curie.records;

import io.curie.storage.StoreTable;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TermFilter}s of a shard, which prove without reading a block that an index lacks a
 * term. They are only in memory. The first probe of a prefix starts the scan for its filter, so an
 * index that is never probed costs nothing. See journal/term-filters.md.
 */
public final class TermFilters {
  private final IndexStore indexes;
  private final long maxBytes;
  private final Consumer<Runnable> executor;

  /** A filter has its largest size during its scan, so there is one scan at a time. */
  private boolean isScanning;

  /**
   * Creates the filters of {@code indexes}.
   *
   * @param maxBytes bounds the complete filters together, and also the one that is being filled
   * @param executor runs each step of a scan on the store's thread, and never during its call
   */
  public TermFilters(IndexStore indexes, long maxBytes, Consumer<Runnable> executor) {
    this.indexes = indexes;
    this.maxBytes = maxBytes;
    this.executor = executor;
  }

  /**
   * Returns a test of {@link IndexPrefix#computeHash} that is valid until the index changes. It is
   * false only if no record matches by its displayed values.
   */
  public LongPredicate openProbe(IndexPrefix prefix) {
    IndexWriter writer = indexes.findWriter(prefix.index());
    if (writer == null || writer.getBuildPosition() != null || prefix.fieldCount() == 0) {
      return _ -> true;
    }
    TermFilter filter = findFilter(writer, prefix.fieldCount());
    if (!isScanning && (filter == null || filter.isSaturated())) {
      writer.getTermFilters().remove(filter);
      filter = startScan(writer, prefix.fieldCount());
    }
    // The record of an overflow posting may have any term.
    return filter == null || writer.getTree().getView().mayHaveOverflowPostings()
        ? _ -> true
        : filter::mayContain;
  }

  /** Returns the heap that all filters occupy. */
  public long getSizeBytes() {
    return listFilters().stream().mapToLong(TermFilter::getSizeBytes).sum();
  }

  private static @Nullable TermFilter findFilter(IndexWriter writer, int fieldCount) {
    for (TermFilter filter : writer.getTermFilters()) {
      if (filter.getFieldCount() == fieldCount) {
        return filter;
      }
    }
    return null;
  }

  private TermFilter startScan(IndexWriter writer, int fieldCount) {
    PostingView view = writer.getTree().getView();
    long postingCount =
        IntStream.range(0, view.leaves().size())
            .mapToLong(index -> view.countPostings(index, view.leaves().getPartitions()))
            .sum();
    var filter = new TermFilter(fieldCount, postingCount, maxBytes);
    writer.getTermFilters().add(filter);
    isScanning = true;
    continueScan(writer, filter);
    return filter;
  }

  private void continueScan(IndexWriter writer, TermFilter filter) {
    byte[] position = filter.getScanPosition();
    if (position == null) {
      isScanning = false;
      shrinkFilters();
      return;
    }
    Runnable step =
        () -> {
          if (writer.getTermFilters().contains(filter)) {
            filter.scanLeaves(writer.getTree().getView().withoutCache(), position);
            continueScan(writer, filter);
          } else {
            isScanning = false;
          }
        };
    indexes
        .getStore()
        .load(
            StoreTable.POSTING_BLOCKS,
            writer.getTree().listScannedBlocks(position),
            () -> executor.accept(step));
  }

  private void shrinkFilters() {
    while (getSizeBytes() > maxBytes) {
      TermFilter largest =
          listFilters().stream()
              .max(Comparator.comparingLong(TermFilter::getSizeBytes))
              .orElseThrow();
      if (!largest.canHalve()) {
        return;
      }
      largest.halve();
    }
  }

  private List<TermFilter> listFilters() {
    return indexes.getWriters().stream()
        .flatMap(writer -> writer.getTermFilters().stream())
        .toList();
  }
}
