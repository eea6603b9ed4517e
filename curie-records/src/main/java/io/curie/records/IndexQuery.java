package io.curie.records;

import io.curie.crdt.TermGroups;
import io.curie.crdt.TermQuery;
import io.curie.protocol.CurieException;
import io.curie.protocol.Grouping;
import io.curie.protocol.Where;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A filter on one index, restricted to a set of the shard's partitions. It starts one task. */
public final class IndexQuery {
  private static final long MAX_FILTERED_COUNT = 1_000_000;

  private static final int MAX_PRELOADED_RANGE_COUNT = 32;

  /** Stands for the replaced leaves that a snapshot retains. */
  private static final int SNAPSHOT_OVERHEAD_BYTES = 32 << 10;

  private final PostingTree tree;
  private final IndexReader reader;

  IndexQuery(IndexLayout layout, PostingTree tree, Where where, BitSet partitions) {
    this.tree = tree;
    reader = new IndexReader(layout, tree.getView(), where, partitions);
  }

  /** Returns the filter in a form that tests single records. */
  public TermQuery getTermQuery() {
    return reader.getQuery();
  }

  /** Makes the first step use {@code store}. The blocks at the ranges' ends load together. */
  public void setReader(NonBlockingReader store) {
    if (store.isReadSlow(StoreTable.POSTING_BLOCKS)) {
      List<byte[]> blockKeys = new ArrayList<>();
      getTermQuery().getRanges().stream()
          .limit(MAX_PRELOADED_RANGE_COUNT)
          .forEach(range -> tree.collectUncachedBlocks(range, blockKeys));
      store.requireLoaded(StoreTable.POSTING_BLOCKS, blockKeys);
    }
    reader.setView(tree.getView().withStore(store));
  }

  /** Makes all further steps read the state of this moment, so that any thread can run them. */
  public void switchToSnapshot() {
    reader.setView(tree.openSnapshot());
  }

  /** Returns false if the started task is already complete. */
  public boolean hasSnapshot() {
    return reader.getView().isSnapshot();
  }

  /** Returns the heap that the started task's snapshot occupies, or 0 if it has none. */
  public long getSnapshotBytes() {
    return hasSnapshot() ? SNAPSHOT_OVERHEAD_BYTES + reader.getView().leaves().getSizeBytes() : 0;
  }

  /**
   * Starts to read the first {@code limit} hits that follow {@code after} in {@code order}.
   *
   * @throws CurieException if {@code after} is a position in another table
   */
  public IndexPage startPage(HitOrder order, @Nullable IndexHit after, int limit) {
    if (after != null && !reader.getLayout().isInTable(RecordKeys.encode(0, after.key()))) {
      throw CurieException.invalidRequest("cursor belongs to another table");
    }
    return start(new IndexPage(reader, order, after, limit));
  }

  /**
   * Starts to count the matching records.
   *
   * @throws CurieException if the index lacks a field of {@code groupings}
   */
  public IndexCount startCount(List<Grouping> groupings) {
    return startCount(groupings, MAX_FILTERED_COUNT);
  }

  IndexCount startCount(List<Grouping> groupings, long maxFilteredCount) {
    var termGroups = new TermGroups(reader.getLayout().getDefinition().fields(), groupings);
    return start(new IndexCount(reader, termGroups, maxFilteredCount));
  }

  private <T extends IndexTask> T start(T task) {
    if (!hasSnapshot() && !task.step()) {
      switchToSnapshot();
    }
    return task;
  }
}
