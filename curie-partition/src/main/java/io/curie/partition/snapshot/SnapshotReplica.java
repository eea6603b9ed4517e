package io.curie.partition.snapshot;

import io.curie.control.api.Pin;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.RecordSource;
import io.curie.partition.stream.BranchTip;
import io.curie.records.FrozenRecords;
import io.curie.records.RecordStore;
import io.curie.storage.StoreSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One replica at the end of a snapshot's epoch, and the records that it has erased since. */
public final class SnapshotReplica implements RecordSource {
  /** A replica with more changes before its shard is frozen does not keep the snapshot. */
  private static final int MAX_REWOUND_CHANGE_COUNT = 1 << 16;

  private final int partition;
  private final VersionVector version;
  private final VersionVector sequences;
  private final @Nullable BranchTip localTip;
  private final long feedPosition;
  private final Set<RecordKey> erasedKeys = new HashSet<>();
  private final Set<String> tablesWithErasures = new HashSet<>();

  /** Of the store at the pin, until the {@link #frame} has the same records. */
  private StoreSnapshot reader;

  /** Null during a refill. */
  private @Nullable PartitionState liveState;

  private @Nullable FrozenRecords frame;
  private boolean isClosed;

  SnapshotReplica(int partition, PartitionState liveState, Pin pin, StoreSnapshot reader) {
    this.partition = partition;
    this.liveState = liveState;
    this.reader = reader;
    version = pin.vector();
    sequences = liveState.getDeltas().getAppliedSequences();
    localTip = liveState.findLocalTip();
    feedPosition = liveState.getChangePosition();
  }

  /**
   * Returns the records and indexes that include this replica's, or null while they are prepared.
   */
  public @Nullable FrozenRecords findFrame() {
    return frame;
  }

  /** Returns false during a refill, and once the snapshot has ended here. */
  public boolean isReadable() {
    return !isClosed && liveState != null;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the record has been erased since the pin, up to the last read barrier. */
  public boolean isErased(RecordKey key) {
    if (!isClosed && liveState != null && liveState.mayHavePendingChange(key)) {
      var _ = liveState.getMerger().borrowRecord(key); // Merges an admitted erasure.
    }
    return erasedKeys.contains(key);
  }

  /**
   * Returns whether a merged erasure has removed one of the snapshot's records of {@code table}.
   */
  public boolean hasErasure(String table) {
    return tablesWithErasures.contains(table);
  }

  @Override
  public int getId() {
    return partition;
  }

  @Override
  public VersionVector getVersion() {
    return version;
  }

  @Override
  public VersionVector getSequences() {
    return sequences;
  }

  @Override
  public long findBranchId(Dot dot) {
    return getLiveState().findBranchId(dot);
  }

  @Override
  public @Nullable BranchTip findLocalTip() {
    return localTip;
  }

  long getChangeCount() {
    return getLiveState().getChangePosition() - feedPosition;
  }

  /** Returns the keys that may have changed since the pin, or null if they are too many. */
  @Nullable List<RecordKey> listChangedKeys() {
    long changeCount = getChangeCount();
    return changeCount > MAX_REWOUND_CHANGE_COUNT
        ? null
        : getLiveState().readChanges(feedPosition, (int) changeCount);
  }

  void setLiveState(@Nullable PartitionState state) {
    liveState = state;
  }

  private PartitionState getLiveState() {
    return Objects.requireNonNull(liveState);
  }

  void setFrame(FrozenRecords readyFrame) {
    frame = readyFrame;
    reader.close();
    reader = readyFrame.openReader();
  }

  /** Returns the number of erased records that it now remembers. */
  int recordErasure(RecordKey key) {
    if (!erasedKeys.contains(key)) {
      CrdtRecord atPin = RecordStore.read(reader, partition, key);
      if (!atPin.isErased()) {
        erasedKeys.add(key);
      }
      if (atPin.isPresent()) {
        tablesWithErasures.add(key.getTable());
      }
    }
    return erasedKeys.size();
  }

  boolean hasRecordedErasure(RecordKey key) {
    return erasedKeys.contains(key);
  }

  void close() {
    isClosed = true;
    reader.close();
  }
}
