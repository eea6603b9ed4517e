package io.curie.records;

import io.curie.crdt.Delta;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.TermGroups;
import io.curie.crdt.TermQuery;
import io.curie.crdt.TermRange;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Response;
import io.curie.protocol.Where;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A filter on one index, restricted to a set of the shard's partitions. It starts one task. */
public final class IndexQuery {
  /** This replica cannot tell under which terms earlier pages have listed the keys. */
  public static final Response.Failure HISTORY_MISSING =
      new Response.Failure(
          ErrorCode.CURSOR_EXPIRED,
          "cursor has expired, because the former indexed values of its keys are not retained; start again without a cursor");

  /** The page has reached a limit of its {@link MovedKeys}, as it would on any replica. */
  public static final Response.Failure STEP_LIMIT_EXCEEDED =
      new Response.Failure(
          ErrorCode.CURSOR_EXPIRED,
          "cursor has expired, because too many indexed values have changed since the first page; start again without a cursor");

  private static final long MAX_FILTERED_COUNT = 1_000_000;

  private static final int MAX_PRELOADED_RANGE_COUNT = 32;

  /** Stands for the replaced leaves that a snapshot retains. */
  private static final int SNAPSHOT_OVERHEAD_BYTES = 32 << 10;

  private final PostingTree tree;
  private final IndexReader reader;
  private final Where where;
  private final IntFunction<@Nullable TermHistory> histories;
  private final SortedRunCache sortedRuns;
  private final List<TermSavepoint> savepoints = new ArrayList<>();
  private @Nullable NonBlockingReader firstStepReader;
  private long maxFilterBytes = Long.MAX_VALUE;

  IndexQuery(
      IndexLayout layout,
      PostingTree tree,
      Where where,
      BitSet partitions,
      IntFunction<@Nullable TermHistory> histories,
      SortedRunCache sortedRuns) {
    this.histories = histories;
    this.sortedRuns = sortedRuns;
    this.tree = tree;
    this.where = where;
    reader = new IndexReader(layout, tree.getView(), where, partitions);
  }

  /** Returns the filter in a form that tests single records. */
  public TermQuery getTermQuery() {
    return reader.getQuery();
  }

  /** Returns the fields whose change can remove a hit, apart from those of the filter. */
  public long getFieldMask() {
    // A change of any field can end a record's conflicts.
    return where.includesConflicts()
        ? Delta.ALL_FIELDS
        : reader.getLayout().getTerms().getFieldMask();
  }

  /** Makes the first step use {@code store}. */
  public void setReader(NonBlockingReader store) {
    firstStepReader = store;
    reader.setView(tree.getView().withStore(store));
  }

  /** Makes the blocks at the ranges' ends load together, if the task has a reader. */
  private void requireEndBlocks() {
    if (firstStepReader != null) {
      List<byte[]> blockKeys = new ArrayList<>();
      List<TermRange> ranges = reader.getMatchingRanges();
      for (int index = 0; index < Math.min(ranges.size(), MAX_PRELOADED_RANGE_COUNT); index++) {
        tree.collectUncachedBlocks(ranges.get(index), blockKeys);
      }
      firstStepReader.requireLoaded(StoreTable.POSTING_BLOCKS, blockKeys);
    }
  }

  /**
   * Keeps a page's own and shared {@link PlacementFilter}s to a third of {@code maxHeldBytes} each.
   */
  public void setMemoryLimit(long maxHeldBytes) {
    maxFilterBytes = maxHeldBytes / 3;
  }

  /** Makes all further steps read the state of this moment, so that any thread can run them. */
  public void switchToSnapshot() {
    reader.setView(tree.openSnapshot());
  }

  void setView(PostingView view) {
    reader.setView(view);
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
    return startPage(order, after, limit, null);
  }

  /**
   * Like the other overload, but lists the {@link MovedKeys} under their former terms.
   *
   * @param cursorSavepoints one for each partition in ascending order, none for the current ones,
   *     or null to list each key under its current term
   * @throws CurieException also for {@link #HISTORY_MISSING} or {@link #STEP_LIMIT_EXCEEDED}, as
   *     may each step
   */
  public IndexPage startPage(
      HitOrder order,
      @Nullable IndexHit after,
      int limit,
      @Nullable List<TermSavepoint> cursorSavepoints) {
    if (after != null && !reader.getLayout().isInTable(RecordKeys.encode(0, after.key()))) {
      throw CurieException.invalidRequest("cursor belongs to another table");
    }
    // A page of one range rarely needs more than one block.
    if (reader.getMatchingRanges().size() > 1) {
      requireEndBlocks();
    }
    MovedKeys movedKeys = cursorSavepoints == null ? null : openMovedKeys(order, cursorSavepoints);
    if (movedKeys != null && movedKeys.readsStore() && !hasSnapshot()) {
      switchToSnapshot();
    }
    return start(new IndexPage(reader, order, after, limit, movedKeys));
  }

  /** Makes the records of {@code hits} load together, if the first step has a reader. */
  public void requireRecords(RecordStore records, List<IndexHit> hits) {
    if (firstStepReader != null && !hits.isEmpty()) {
      firstStepReader.requireLoaded(
          StoreTable.RECORDS,
          hits.stream()
              .filter(hit -> !records.isInMemory(hit.partition(), hit.key()))
              .map(hit -> RecordKeys.encode(hit.partition(), hit.key()))
              .toList());
    }
  }

  /** Returns the savepoints of the started page. */
  public List<TermSavepoint> getSavepoints() {
    return savepoints;
  }

  /**
   * Starts to count the matching records.
   *
   * @throws CurieException if the index lacks a field of {@code groupings}
   */
  public IndexCount startCount(List<Grouping> groupings) {
    return startCount(groupings, MAX_FILTERED_COUNT);
  }

  /**
   * Like {@link #startCount(List)}, for the records that {@code access} allows. Its limit is then
   * random, because ranges could bisect an exact one, and so find the values of other records.
   */
  public IndexCount startCount(
      List<Grouping> groupings,
      @Nullable FieldPath aggregatedField,
      @Nullable RecordAccess access,
      RandomGenerator random) {
    long extraCount = access == null ? 0 : random.nextLong(MAX_FILTERED_COUNT);
    return startCount(groupings, aggregatedField, access, MAX_FILTERED_COUNT + extraCount);
  }

  IndexCount startCount(List<Grouping> groupings, long maxFilteredCount) {
    return startCount(groupings, null, null, maxFilteredCount);
  }

  private IndexCount startCount(
      List<Grouping> groupings,
      @Nullable FieldPath aggregatedField,
      @Nullable RecordAccess access,
      long maxFilteredCount) {
    var termGroups = new TermGroups(reader.getLayout().getDefinition().fields(), groupings);
    requireEndBlocks();
    return start(new IndexCount(reader, termGroups, aggregatedField, access, maxFilteredCount));
  }

  private MovedKeys openMovedKeys(HitOrder order, List<TermSavepoint> cursorSavepoints) {
    if (!cursorSavepoints.isEmpty()
        && cursorSavepoints.size() != reader.getPartitions().cardinality()) {
      reader.close();
      throw CurieException.invalidRequest("cursor has savepoints of other partitions");
    }
    var movedKeys = new MovedKeys(reader, where, order, maxFilterBytes, sortedRuns);
    BitSet partitions = reader.getPartitions();
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      TermHistory history = Objects.requireNonNull(histories.apply(partition));
      TermSavepoint savepoint =
          cursorSavepoints.isEmpty()
              ? history.createSavepoint()
              : cursorSavepoints.get(savepoints.size());
      IndexHistory index = history.findIndexCovering(reader.getLayout(), savepoint);
      if (index == null) {
        reader.close();
        throw HISTORY_MISSING.toException();
      }
      savepoints.add(savepoint);
      movedKeys.addPartition(index, savepoint);
    }
    return movedKeys;
  }

  private <T extends IndexTask> T start(T task) {
    if (!hasSnapshot() && !task.step()) {
      switchToSnapshot();
    }
    return task;
  }
}
