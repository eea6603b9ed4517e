package io.curie.partition.catchup;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryIndex;
import io.curie.partition.history.HistoryView;
import io.curie.partition.history.JobSet;
import io.curie.partition.stream.DeltaLogView;
import io.curie.records.KeyedRecord;
import io.curie.records.RecordCursor;
import io.curie.records.RecordLookup;
import io.curie.records.RecordStore;
import io.curie.storage.RowPrefix;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition at exactly the end of a pinned epoch. Every replica takes it, so a transfer survives
 * a change of leader, but a replica that restarts loses it, as does a follower that is short of
 * memory.
 */
public final class PinnedState {
  /** Up to this many changes are listed from the backlog, which saves a scan of the whole index. */
  private static final int MAX_BACKLOG_CHANGE_COUNT = 4096;

  private static final int READ_BATCH_KEY_COUNT = 64;

  private static final Comparator<@Nullable RecordKey> KEY_ORDER =
      Comparator.nullsFirst(Comparator.naturalOrder());

  private final Store store;
  private final int partition;
  private final DeltaLogView deltas;
  private final VersionVector horizon;
  private final VersionVector sequences;
  private final List<KeyRun> runs;
  private final long feedPosition;
  private final List<HistoryGap> missingHistory;
  private final JobSet missingJobs;
  private final StoreSnapshot snapshot;

  /** One until {@link #close}, and one for each running read. */
  private int referenceCount = 1;

  public PinnedState(
      Store store,
      int partition,
      DeltaLogView deltas,
      ChangeIndex changes,
      long feedPosition,
      HistoryView history) {
    missingHistory = history.listMissingRanges();
    missingJobs = history.getMissingJobs();
    this.feedPosition = feedPosition;
    this.store = store;
    this.partition = partition;
    this.deltas = deltas;
    changes.indexWholeBacklog();
    sequences = deltas.getAppliedSequences();
    horizon = changes.getHorizon().min(sequences);
    runs = changes.listRuns();
    snapshot =
        store.openSnapshot(
            List.of(
                new RowPrefix(StoreTable.METADATA, RecordStore.getRevisionKey(partition)),
                new RowPrefix(StoreTable.RECORDS, StoreKeys.getPartitionPrefix(partition)),
                new RowPrefix(StoreTable.CHANGES, StoreKeys.getPartitionPrefix(partition)),
                new RowPrefix(StoreTable.STREAMS, new HistoryIndex(partition).getJobsPrefix())));
  }

  /** Releases the snapshot once the running reads have ended. */
  public void close() {
    releaseReference();
  }

  /** Returns what the shard's snapshots, including this one, retain after the next checkpoint. */
  long getStoreBufferBytes() {
    return store.getRetainedBytes() + store.getBufferedBytes();
  }

  long getFeedPosition() {
    return feedPosition;
  }

  VersionVector getSequences() {
    return sequences;
  }

  /** Returns whether a receiver is older than the change index. */
  boolean needsFullSync(VersionVector applied, Coverage coverage) {
    return !applied.max(coverage.getBaseSequences()).covers(horizon);
  }

  /** Runs {@code read} on another thread, then {@code onRead} on the shard's, even if closed. */
  <T> void scanInBackground(Supplier<T> read, Consumer<T> onRead) {
    referenceCount++;
    store.scanInBackground(
        read,
        result -> {
          onRead.accept(result);
          releaseReference();
        });
  }

  /**
   * Selects the keys after {@code after} that a receiver needs. The result opens their cursor, on
   * any thread; close that before this state.
   */
  Supplier<KeyCursor> selectKeys(
      VersionVector applied, Coverage coverage, @Nullable RecordKey after) {
    List<Supplier<KeyCursor>> parts = new ArrayList<>();
    RecordKey start = after;
    for (Coverage.Range range : coverage.ranges()) {
      Supplier<KeyCursor> keys = selectChangedKeys(applied.max(range.sequences()), start);
      parts.add(() -> keys.get().limitTo(range.lastKey()));
      start = Comparators.max(after, range.lastKey(), KEY_ORDER);
    }
    parts.add(selectChangedKeys(applied.max(coverage.getBaseSequences()), start));
    if (coverage.fullSync() != null) {
      RecordKey lastSentKey = Comparators.max(after, coverage.fullSync().lastKey(), KEY_ORDER);
      parts.add(() -> KeyCursor.openRecords(snapshot, partition, lastSentKey));
    }
    return () -> KeyCursor.merge(parts.stream().map(Supplier::get).toList());
  }

  /** Returns the records of {@code keys}, which it reads in batches. Thread-safe. */
  Iterator<KeyedRecord> readRecords(KeyCursor keys) {
    return Iterators.concat(
        Iterators.transform(
            Iterators.partition(keys.toIterator(), READ_BATCH_KEY_COUNT),
            batch -> RecordLookup.readAll(snapshot, partition, batch)));
  }

  /** Thread-safe. */
  BackupPage readPage(BackupSelection selection) {
    return readRows(selection).withMissingHistory(missingHistory, missingJobs);
  }

  /** Returns the jobs of all writes whose history is stored or missing. Thread-safe. */
  JobSet readJobs() {
    return new HistoryIndex(partition).readJobs(snapshot).union(missingJobs);
  }

  private BackupPage readRows(BackupSelection selection) {
    VersionVector knownSequences = selection.knownSequences();
    if (selection.keys() != null) {
      Iterator<KeyedRecord> records =
          readRecords(KeyCursor.of(selection.keys().iterator(), () -> {}));
      return BackupPage.read(
          sequences,
          knownSequences,
          () -> records.hasNext() ? records.next() : null,
          /* includesEmpty= */ true);
    }
    try (var cursor = new RecordCursor(snapshot, partition, null, selection.after())) {
      return BackupPage.read(
          sequences,
          knownSequences,
          () -> cursor.next() ? new KeyedRecord(cursor.getKey(), cursor.getRecord()) : null);
    }
  }

  private Supplier<KeyCursor> selectChangedKeys(VersionVector known, @Nullable RecordKey after) {
    if (sequences.max(known).getSum() - known.getSum() <= MAX_BACKLOG_CHANGE_COUNT
        && deltas.holdsAll(known, sequences)) {
      NavigableSet<RecordKey> keys = new TreeSet<>();
      deltas.forEachChange(known, sequences, (key, _) -> keys.add(key));
      return () ->
          KeyCursor.of((after == null ? keys : keys.tailSet(after, false)).iterator(), () -> {});
    }
    return () -> ChangeIndex.openKeys(snapshot, partition, runs, after, known);
  }

  private void releaseReference() {
    if (--referenceCount == 0) {
      snapshot.close();
    }
  }
}
