package io.curie.partition.history;

import io.curie.control.api.CatchUp;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordBuffer;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryMessage.Item;
import io.curie.protocol.Encoded;
import io.curie.records.HistoryRows;
import io.curie.records.RecordStore;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The histories of a partition's records: a set of rows that merges by union, and loses a row only
 * by expiry, erasure or a drop of its table. Part of the replicated state.
 *
 * <p>A write and a stream add a row from its delta. A catch-up adds none, and leaves a {@link
 * HistoryGap} for the leader to fill. What no site can fill stays in {@link MissingHistory}.
 */
public final class HistoryLog implements HistoryView {
  /** Removing this many rows takes about one slice. */
  private static final int EXPIRY_STEP_ROW_COUNT = 128;

  /** The stored fields. */
  @Encoded
  public record Saved(
      int firstDay,
      List<HistoryGap> gaps,
      List<MissingHistory.Entry> missing,
      @Nullable StagedRestore restore,
      List<@Encoded.Fixed Integer> version4Actors,
      int hiddenRowsDay) {}

  /**
   * The restore or catch-up that has begun to stage its rows.
   *
   * @param hasRemovableRows whether it is a restore of version 5 or later. An earlier release's
   *     checkpoints keep the rows after an abort, so a replay of its log must too.
   */
  @Encoded
  record StagedRestore(long id, HistoryCoverage coverage, boolean hasRemovableRows) {}

  /** Receives the effects on the other parts of the partition. */
  public interface Listener {
    /** Reports an added or expired row, in the same order on all replicas. */
    void onRowChanged(RecordKey rowKey);

    /** Reports that the logs or files hold history of the erased record {@code key}. */
    void onErasedRows(RecordKey key);
  }

  private final RecordStore records;
  private final Store store;
  private final int partition;
  private final HistoryIndex index;
  private final Listener listener;
  private final Map<Integer, HistoryGap> gapsByActor = new TreeMap<>();

  private final MissingHistory missing;
  private @Nullable StagedRestore restore;
  private final Set<Integer> version4Actors = new TreeSet<>();

  /** By actor, the next day of {@link #removeAbortedRows}, which can repeat after a restart. */
  private final Map<Integer, Integer> removalDaysByActor = new TreeMap<>();

  /** The table whose stored {@link DroppedHistory.Progress} has {@link #droppedSequences}. */
  private @Nullable String lastAddedTable;

  private VersionVector droppedSequences = VersionVector.EMPTY;

  /** The day on which the first row expires. */
  private int firstDay = HistoryIndex.NO_DAY;

  /** See {@link #getHiddenRowsDay}. It affects no command's result, so replicas may differ. */
  private int hiddenRowsDay = HistoryIndex.NO_DAY;

  /** Opens the state from {@code saved}, or empty if that is null. */
  public HistoryLog(RecordStore records, int partition, Listener listener, @Nullable Saved saved) {
    this.records = records;
    this.partition = partition;
    this.listener = listener;
    store = records.getStore();
    index = new HistoryIndex(partition);
    missing = new MissingHistory(saved == null ? List.of() : saved.missing());
    if (saved != null) {
      restore = saved.restore();
      version4Actors.addAll(saved.version4Actors());
      firstDay = saved.firstDay();
      hiddenRowsDay = saved.hiddenRowsDay();
      saved.gaps().forEach(gap -> gapsByActor.put(gap.actor(), gap));
    }
  }

  /** Returns the shard's memory for the history of one write. */
  public RecordBuffer getScratch() {
    return records.getHistoryBuffer();
  }

  public Saved save() {
    return new Saved(
        firstDay, listGaps(), missing.save(), restore, List.copyOf(version4Actors), hiddenRowsDay);
  }

  @Override
  public List<HistoryGap> listGaps() {
    return gapsByActor.isEmpty() ? List.of() : List.copyOf(gapsByActor.values());
  }

  @Override
  public List<HistoryGap> listMissingRanges() {
    return missing.listRanges();
  }

  @Override
  public List<Integer> listMissingActorsSince(int day, @Nullable String job) {
    return missing.listActorsSince(day, job);
  }

  @Override
  public JobSet getMissingJobs() {
    return missing.getJobs();
  }

  @Override
  public JobSet getMissingJobs(int actor) {
    return missing.getJobs(actor);
  }

  @Override
  public @Nullable HistoryGap findMissingRange(int actor) {
    return missing.findRange(actor);
  }

  @Override
  public boolean isDrained(int actor, int sourceActor) {
    return missing.isDrained(actor, sourceActor);
  }

  @Override
  public List<HistoryGap> listVersion4Gaps() {
    return version4Actors.isEmpty()
        ? List.of()
        : listGaps().stream().filter(gap -> version4Actors.contains(gap.actor())).toList();
  }

  @Override
  public boolean isEmpty() {
    return firstDay == HistoryIndex.NO_DAY;
  }

  @Override
  public boolean hasRowBefore(int day) {
    return firstDay < day;
  }

  /**
   * Adds the row of a delta that {@link Delta#isHistory}. If the record is erased, the merge of the
   * write's other deltas calls {@link #removeRecord} afterward.
   */
  public void addDelta(RecordKey key, Delta delta) {
    RecordedWrite write = RecordedWrite.fromDelta(delta);
    RecordKey rowKey = HistoryRows.getRowKey(key, write.getId());
    HistoryRows.put(store, partition, rowKey, RecordedWrite.convertToRow(delta, getScratch()));
    index.addRow(store, rowKey, delta.getDot(), write);
    firstDay = Math.min(firstDay, HistoryIndex.getDay(write.getExpiryMillis()));
    listener.onRowChanged(rowKey);
  }

  /** Adds {@code items} from another site, which complete {@code filledGap} unless that is null. */
  public void addItems(List<Item> items, @Nullable HistoryGap filledGap) {
    items.forEach(item -> addUnlessErased(item.key(), Delta.fromBytes(item.delta())));
    if (filledGap != null) {
      endPull(
          filledGap,
          /* remaining= */ null,
          JobSet.EMPTY,
          /* isFinal= */ true,
          /* drainedActor= */ null,
          HistoryIndex.NO_DAY);
    }
  }

  /**
   * Follows the last item of {@code filledGap} from one source.
   *
   * @param remaining what the source lacks too, or null
   * @param remainingJobs those of the writes in {@code remaining}
   * @param isFinal whether the gap ends
   * @param drainedActor the source, if it has no gap and so restores no further row; or null
   * @param day the leader's date
   */
  public void endPull(
      HistoryGap filledGap,
      @Nullable HistoryGap remaining,
      JobSet remainingJobs,
      boolean isFinal,
      @Nullable Integer drainedActor,
      int day) {
    missing.narrowRange(filledGap, remaining, remainingJobs);
    if (drainedActor != null) {
      missing.markDrained(filledGap, drainedActor);
    }
    if (isFinal) {
      gapsByActor.computeIfPresent(
          filledGap.actor(),
          (actor, gap) ->
              gap.lastSequence() <= filledGap.lastSequence()
                  ? null
                  : new HistoryGap(
                      actor,
                      Math.max(gap.afterSequence(), filledGap.lastSequence()),
                      gap.lastSequence()));
      if (!gapsByActor.containsKey(filledGap.actor())) {
        missing.recordLoss(filledGap.actor(), day);
      }
    }
    if (!isFinal || !gapsByActor.containsKey(filledGap.actor())) {
      version4Actors.remove(filledGap.actor());
    }
  }

  /** Notes what the restore or catch-up {@code restoreId} has brought once it is admitted. */
  public void stageCoverage(long restoreId, HistoryCoverage coverage, boolean hasRemovableRows) {
    restore = new StagedRestore(restoreId, coverage, hasRemovableRows);
  }

  /**
   * Removes the next hidden rows of the staged restore, unless that is {@code listed}. Other writes
   * may get their dots, so no delta may be admitted until this has returned true.
   */
  public boolean removeAbortedRows(@Nullable CatchUp listed, VersionVector appliedSequences) {
    if (restore == null || (listed != null && listed.id() == restore.id())) {
      return true;
    }
    VersionVector staged =
        restore.hasRemovableRows() ? restore.coverage().sequences() : VersionVector.EMPTY;
    for (int position = 0; position < staged.size(); position++) {
      int actor = staged.getActor(position);
      int day = removalDaysByActor.getOrDefault(actor, 0);
      int nextDay =
          index.removeRowsAfter(
              store, actor, appliedSequences.get(actor), day, EXPIRY_STEP_ROW_COUNT);
      removalDaysByActor.put(actor, nextDay);
      if (nextDay != HistoryIndex.NO_DAY) {
        return false;
      }
    }
    removalDaysByActor.clear();
    restore = null;
    return true;
  }

  @Override
  public int getHiddenRowsDay() {
    return hiddenRowsDay;
  }

  /**
   * Removes the next rows that expire from {@code day} on, and that an aborted restore of an
   * earlier release has left. No restore may be running.
   */
  public void removeHiddenRows(int day, VersionVector appliedSequences) {
    int nextDay = index.removeUncoveredRows(store, appliedSequences, day, EXPIRY_STEP_ROW_COUNT);
    if (day <= hiddenRowsDay) {
      hiddenRowsDay = nextDay;
    }
  }

  /**
   * Adds a row of a backup or salvage, if the other sites have it or will pull it from here. They
   * may have given up the gap of one of the {@code closedActors}.
   */
  public void addRestoredRow(
      RecordKey rowKey,
      RecordDiff diff,
      VersionVector appliedSequences,
      List<Integer> closedActors) {
    CrdtRecord row = CrdtRecord.EMPTY.join(VersionVector.EMPTY, diff, VersionVector.EMPTY);
    if (row.isEmpty()) {
      return;
    }
    Dot dot = RecordedWrite.getDot(row);
    HistoryGap gap = gapsByActor.get(dot.actor());
    RecordKey key = HistoryRows.getRecordKey(rowKey);
    if (!dot.isCoveredBy(appliedSequences)
        || (gap != null && gap.contains(dot) && !closedActors.contains(dot.actor()))) {
      addUnlessErased(key, RecordedWrite.convertToDelta(row));
      if (restore == null || !restore.hasRemovableRows()) {
        hiddenRowsDay = 0;
      }
    } else if (records.get(partition, key).isErased()) {
      listener.onErasedRows(key);
    }
  }

  private void addUnlessErased(RecordKey key, Delta delta) {
    if (records.get(partition, key).isErased()) {
      listener.onErasedRows(key);
    } else if (!isDropped(key.getTable(), delta.getDot())) {
      addDelta(key, delta);
    }
  }

  private boolean isDropped(String table, Dot dot) {
    if (!table.equals(lastAddedTable)) {
      DroppedHistory.Progress progress = new DroppedHistory(partition, table).findProgress(store);
      lastAddedTable = table;
      droppedSequences = progress == null ? VersionVector.EMPTY : progress.sequences();
    }
    return dot.isCoveredBy(droppedSequences);
  }

  /** Removes rows of a dropped table. */
  public void removeDropped(DroppedHistory.Step step) {
    for (DroppedHistory.Row row : step.rows()) {
      index.deleteRow(store, row);
      listener.onRowChanged(row.rowKey());
    }
    new DroppedHistory(partition, step.table()).storeProgress(store, step.progress());
    lastAddedTable = null;
  }

  /** Removes the rows of the erased record {@code key}. */
  public void removeRecord(RecordKey key) {
    if (!isEmpty() && HistoryRows.hasRows(store, partition, key)) {
      HistoryRows.deleteAll(store, partition, key);
      listener.onErasedRows(key);
    }
  }

  /** Notes that the running catch-up may erase {@code key}. Replicas do so at different times. */
  public void markErased(RecordKey key) {
    byte[] mark = index.startKey('x').writeRaw(key.toBytes()).toByteArray();
    store.put(StoreTable.STREAMS, mark, new byte[0]);
  }

  /** Follows the admission of a catch-up, which has moved the applied sequences. */
  public void recordCatchUp(
      long catchUpId, VersionVector before, VersionVector after, List<Integer> closedActors) {
    StagedRestore staged = restore != null && restore.id() == catchUpId ? restore : null;
    HistoryCoverage coverage = staged == null ? HistoryCoverage.NONE : staged.coverage();
    restore = null;
    for (HistoryGap gap : gapsByActor.values()) {
      if (!closedActors.contains(gap.actor())) {
        missing.narrowRange(gap, coverage.findMissing(gap), JobSet.ALL);
      }
    }
    for (int position = 0; position < after.size(); position++) {
      int actor = after.getActor(position);
      if (after.get(actor) > before.get(actor)) {
        var added = new HistoryGap(actor, before.get(actor), after.get(actor));
        missing.addRange(coverage.findMissing(added), coverage.getMissingJobs(added));
        HistoryGap gap = gapsByActor.get(actor);
        long afterSequence = gap == null ? before.get(actor) : gap.afterSequence();
        gapsByActor.put(actor, new HistoryGap(actor, afterSequence, after.get(actor)));
        if (staged == null) {
          version4Actors.add(actor);
        }
      }
    }
    byte[] prefix = index.startKey('x').toByteArray();
    boolean hasMarks = false;
    try (StoreCursor marks = store.openPrefixCursor(StoreTable.STREAMS, prefix)) {
      while ((!hasMarks || !isEmpty()) && marks.next()) {
        hasMarks = true;
        byte[] mark = marks.getKey();
        var key = RecordKey.fromBytes(Arrays.copyOfRange(mark, prefix.length, mark.length));
        // The mark may be of an aborted catch-up.
        if (HistoryRows.hasRows(store, partition, key) && records.get(partition, key).isErased()) {
          removeRecord(key);
        }
      }
    }
    if (hasMarks) {
      store.deletePrefix(StoreTable.STREAMS, prefix);
    }
  }

  /** Removes the next rows that expire before {@code day}. */
  public void removeExpired(int day) {
    firstDay =
        index.removeExpired(
            store,
            day,
            EXPIRY_STEP_ROW_COUNT,
            rowKey -> {
              HistoryRows.delete(store, partition, rowKey);
              listener.onRowChanged(rowKey);
            });
  }
}
