package io.curie.partition.catchup;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.KeySketch;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys that changed, for sites that lag by more than the backlog. It stays empty while all
 * sites keep up. Each applied change is in the backlog, in this index or below the horizon.
 *
 * <p>Replicas truncate their backlogs at different points, so their indexes differ; each is
 * complete. Row in {@link StoreTable#CHANGES}: partition, escaped key, source of the change; the
 * value is a vector that covers the change. One row per source makes every write blind. The keys of
 * a large round of a catch-up form a {@link KeyRun} instead.
 */
public final class ChangeIndex {
  /** The backlog for connected sites, as a multiple of the bound for sites that are cut off. */
  private static final int CONNECTED_BACKLOG_FACTOR = 128;

  /** One pruning indexes at most this many deltas of an actor; the next ones continue. */
  private static final int MAX_PRUNED_DELTA_COUNT = 16_384;

  /**
   * Bounds the scan for one chunk of a catch-up, which occupies a thread that clients' reads need.
   */
  private static final int MAX_SKIPPED_ROW_COUNT = 1024;

  /** Each run adds a cursor to the listing of a catch-up's keys. */
  private static final int MAX_RUN_COUNT = 16;

  private static final int MAX_COALESCED_ROW_COUNT = 4096;

  private record Source(RecordKey key, int actor) {}

  /** The stored fields. */
  @Encoded
  public record Saved(
      VersionVector horizon,
      VersionVector indexedSequences,
      VersionVector newestChange,
      byte[] keySketch,
      boolean isDropped,
      List<KeyRun> runs) {}

  private final Store store;
  private final int partition;
  private final Tuning tuning;
  private final DeltaLog deltas;
  private final List<KeyRun> runs = new ArrayList<>();

  /** A receiver that has not applied these sequences needs a full sync. */
  private VersionVector horizon = VersionVector.EMPTY;

  /** The part of the backlog that is already indexed. */
  private VersionVector indexedSequences = VersionVector.EMPTY;

  /** Covers every row. */
  private VersionVector newestChange = VersionVector.EMPTY;

  /** Estimates the number of distinct keys, which an exact count would need reads for. */
  private KeySketch keySketch = new KeySketch();

  private boolean isDropped;

  /** Opens the index from {@code saved}, or empty if that is null. */
  public ChangeIndex(
      Store store, int partition, Tuning tuning, DeltaLog deltas, @Nullable Saved saved) {
    this.store = store;
    this.partition = partition;
    this.tuning = tuning;
    this.deltas = deltas;
    if (saved != null) {
      horizon = saved.horizon();
      indexedSequences = saved.indexedSequences();
      newestChange = saved.newestChange();
      keySketch = new KeySketch(saved.keySketch());
      isDropped = saved.isDropped();
      runs.addAll(saved.runs());
    }
  }

  public Saved save() {
    return new Saved(
        horizon, indexedSequences, newestChange, keySketch.toBytes(), isDropped, listRuns());
  }

  /** Returns the estimated number of keys as a fraction of the bound. */
  public double getFillRatio() {
    return keySketch.estimateKeyCount() / tuning.changeIndexKeyCount();
  }

  /** Returns whether this index exceeded its bound, and some site still lacks what it held. */
  public boolean isDropped() {
    return isDropped;
  }

  /**
   * Bounds the backlog and this index.
   *
   * @param acknowledged the sequences that every site has applied
   * @param delivered the sequences that every connected site has received
   */
  public void prune(VersionVector acknowledged, VersionVector delivered) {
    raiseHorizon(acknowledged);
    VersionVector limit = findIndexingLimit();
    VersionVector overflow = deltas.findBacklogBoundary(tuning.backlogBytes()).min(limit);
    indexBacklog(overflow);
    VersionVector connectedOverflow =
        deltas.findBacklogBoundary(CONNECTED_BACKLOG_FACTOR * tuning.backlogBytes());
    VersionVector truncation =
        overflow.min(delivered).max(connectedOverflow).min(limit).max(acknowledged);
    if (!acknowledged.covers(truncation)) {
      // A catch-up will follow. Its pin would otherwise index the backlog of all partitions at
      // once.
      indexBacklog(limit);
    }
    deltas.truncate(truncation);
    isDropped &= !acknowledged.covers(horizon);
    if (getFillRatio() > 1) {
      isDropped = true;
      raiseHorizon(newestChange);
    }
  }

  private VersionVector findIndexingLimit() {
    VersionVector limit = indexedSequences.max(horizon);
    for (int actor : deltas.getActors()) {
      limit = limit.with(actor, limit.get(actor) + MAX_PRUNED_DELTA_COUNT);
    }
    return limit.min(deltas.getAppliedSequences());
  }

  /** Drops the backlog that {@code sequences} covers, and keeps only its keys. */
  public void dropBacklog(VersionVector sequences) {
    indexBacklog(sequences);
    deltas.truncate(sequences);
  }

  /** Returns the runs that a snapshot of the store has, if it is opened now. */
  List<KeyRun> listRuns() {
    return List.copyOf(runs);
  }

  /** Opens the keys after {@code after} with a change that {@code sequences} does not cover. */
  static KeyCursor openKeys(
      StoreReader reader,
      int partition,
      List<KeyRun> runs,
      @Nullable RecordKey after,
      VersionVector sequences) {
    List<KeyCursor> cursors = new ArrayList<>();
    cursors.add(openRows(reader, partition, after, sequences));
    for (KeyRun run : runs) {
      if (!sequences.covers(run.sequences())) {
        cursors.add(run.openKeys(reader, partition, after));
      }
    }
    return KeyCursor.merge(cursors);
  }

  /**
   * Like {@link #openKeys}, without the runs. After {@link #MAX_SKIPPED_ROW_COUNT} covered rows, it
   * returns the next key in any case; that row of the catch-up changes nothing, and advances its
   * position.
   */
  private static KeyCursor openRows(
      StoreReader reader, int partition, @Nullable RecordKey after, VersionVector sequences) {
    byte[] prefix = StoreKeys.getPartitionPrefix(partition);
    byte[] start =
        after == null
            ? prefix
            : requireNonNull(StoreKeys.getPrefixEnd(startRow(partition, after).toByteArray()));
    StoreCursor rows =
        reader.openCursor(StoreTable.CHANGES, start, KeyRun.encodePrefix(partition), false);
    return new KeyCursor(
        () -> {
          for (int skippedCount = 0; rows.next(); skippedCount++) {
            if (skippedCount == MAX_SKIPPED_ROW_COUNT
                || !sequences.covers(VersionVector.decode(new ByteReader(rows.getValue())))) {
              return readKey(rows.getKey());
            }
          }
          return null;
        },
        rows::close);
  }

  /** Indexes a bounded part of the backlog, and returns true if no more of it is left. */
  public boolean indexBacklogPart() {
    VersionVector limit = findIndexingLimit();
    indexBacklog(limit);
    return deltas.getActors().stream()
        .allMatch(actor -> limit.get(actor) == deltas.getAppliedSequences().get(actor));
  }

  void indexWholeBacklog() {
    indexBacklog(deltas.getAppliedSequences());
  }

  /** Returns the sequences below which this index is incomplete. */
  VersionVector getHorizon() {
    return horizon;
  }

  /** Counts the changes of {@code transfer} as applied. */
  void recordAdmission(Transfer transfer) {
    // The other actors' backlogs are left to the pruning, because requests wait for an admission.
    VersionVector supplied = transfer.getSuppliedSequences(deltas.getAppliedSequences());
    indexBacklog(supplied.min(deltas.getAppliedSequences()));
    deltas.closeGap(transfer.getSequences());
    // The deltas that arrived between the pins have rows too, and recordJoin indexes those.
    indexedSequences = indexedSequences.max(supplied);
    if (transfer.isFullSync()) {
      // The rows do not name the keys that the source deleted, so this index cannot either.
      raiseHorizon(transfer.getSequences());
    }
  }

  /** Records that the catch-up {@code catchUpId} changed {@code key} within {@code sequences}. */
  void recordJoin(RecordKey key, long catchUpId, VersionVector sequences) {
    // Every site may have acknowledged the rows before they are applied, and no pruning follows.
    if (!horizon.covers(sequences)) {
      put(key, startRow(partition, key).writeLong(catchUpId), sequences);
    }
  }

  /** Like {@link #recordJoin}, for the ascending {@code keys} of {@code chunk}. */
  void recordChunk(RowChunk chunk, List<RecordKey> keys, VersionVector sequences) {
    if (keys.isEmpty() || horizon.covers(sequences)) {
      return;
    }
    if (runs.isEmpty() || !runs.getLast().accepts(chunk.pinId(), keys.getFirst())) {
      if (chunk.end().isEnd() || runs.size() == MAX_RUN_COUNT) {
        keys.forEach(key -> recordJoin(key, chunk.catchUpId(), sequences));
        return;
      }
      runs.add(new KeyRun(runs.size(), chunk.pinId(), VersionVector.EMPTY, null));
    }
    runs.add(runs.removeLast().appendKeys(store, partition, keys, sequences));
    newestChange = newestChange.max(sequences);
    keys.forEach(keySketch::add);
  }

  /** Records that the catch-up whose joins were recorded is aborted. */
  void abandonJoins() {
    newestChange = newestChange.min(deltas.getAppliedSequences());
    horizon = horizon.min(deltas.getAppliedSequences());
  }

  /** Gives up the changes that {@code sequences} covers. */
  private void raiseHorizon(VersionVector sequences) {
    horizon = horizon.max(sequences);
    if (!keySketch.isEmpty() && horizon.covers(newestChange)) {
      store.deletePrefix(StoreTable.CHANGES, StoreKeys.getPartitionPrefix(partition));
      newestChange = VersionVector.EMPTY;
      keySketch = new KeySketch();
      runs.clear();
    }
  }

  /** Writes a hot key's row once, since its partition can have most of a lagging site's backlog. */
  private void indexBacklog(VersionVector through) {
    Map<Source, Long> lastSequences = new LinkedHashMap<>();
    deltas.forEachChange(
        indexedSequences.max(horizon),
        through,
        (key, dot) -> {
          lastSequences.put(new Source(key, dot.actor()), dot.sequence());
          if (lastSequences.size() == MAX_COALESCED_ROW_COUNT) {
            flushRows(lastSequences);
          }
        });
    flushRows(lastSequences);
    indexedSequences = indexedSequences.max(through);
  }

  private void flushRows(Map<Source, Long> lastSequences) {
    lastSequences.forEach(
        (source, sequence) ->
            put(
                source.key(),
                startRow(partition, source.key()).writeInt(source.actor()),
                VersionVector.EMPTY.with(source.actor(), sequence)));
    lastSequences.clear();
  }

  private void put(RecordKey key, ByteWriter row, VersionVector change) {
    var value = new ByteWriter();
    change.encode(value);
    store.put(StoreTable.CHANGES, row.toByteArray(), value.toByteArray());
    newestChange = newestChange.max(change);
    keySketch.add(key);
  }

  /** Writes 0x00 as 0x00 0x01 and ends with 0x00 0x00, so that a suffix cannot change the order. */
  private static ByteWriter startRow(int partition, RecordKey key) {
    var writer = new ByteWriter().writeShort(partition);
    for (byte value : key.toBytes()) {
      writer.writeByte(value);
      if (value == 0) {
        writer.writeByte(1);
      }
    }
    return writer.writeShort(0);
  }

  private static RecordKey readKey(byte[] row) {
    var key = new ByteWriter(row.length);
    int index = Short.BYTES;
    while (row[index] != 0 || row[index + 1] != 0) {
      key.writeByte(row[index]);
      index += row[index] == 0 ? 2 : 1;
    }
    return RecordKey.fromBytes(key.toByteArray());
  }
}
