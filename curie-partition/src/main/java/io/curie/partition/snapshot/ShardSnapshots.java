package io.curie.partition.snapshot;

import io.curie.control.api.EpochService;
import io.curie.control.api.Pin;
import io.curie.control.api.SnapshotId;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.PartitionState;
import io.curie.protocol.SnapshotRequest;
import io.curie.records.IndexStore;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
import io.curie.runtime.memory.MemoryBudget;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The snapshots that a shard keeps. They are on its heap, so a restart loses them. */
public final class ShardSnapshots {
  /** Beyond its part of this number, a replica gives a snapshot up. */
  private static final int MAX_ERASURE_COUNT = 1 << 16;

  /** A further snapshot needs the retained and the live write buffers to fit in this many. */
  private static final int MAX_RETAINED_BUFFER_COUNT = 2;

  private final Environment environment;
  private final IndexStore indexes;
  private final EpochService epochs;
  private final BooleanSupplier hasPendingPurge;
  private final Map<Integer, PartitionState> liveReplicas = new TreeMap<>();
  private final Map<SnapshotId, ShardSnapshot> snapshots = new LinkedHashMap<>();

  public ShardSnapshots(
      Environment environment,
      IndexStore indexes,
      EpochService epochs,
      BooleanSupplier hasPendingPurge) {
    this.hasPendingPurge = hasPendingPurge;
    this.environment = environment;
    this.indexes = indexes;
    this.epochs = epochs;
  }

  /**
   * Returns null unless the replica of {@code partition} has reached the pin and kept its state.
   */
  public @Nullable SnapshotReplica findReplica(SnapshotId id, int partition) {
    ShardSnapshot snapshot = snapshots.get(id);
    return snapshot == null ? null : snapshot.findReplica(partition);
  }

  /** Returns whether the replica of {@code partition} has yet to pass the pin. */
  public boolean isBeforePin(SnapshotId id, int partition) {
    PartitionState live = liveReplicas.get(partition);
    return live != null && live.getEpochNumber() <= id.epoch();
  }

  /** Closes the snapshots that are no longer listed, or too old even if no coordinator says so. */
  public void closeEndedSnapshots() {
    long oldestNanos = environment.clock().getMonotonicNanos() - SnapshotRequest.MAX_AGE.toNanos();
    for (SnapshotId id : List.copyOf(snapshots.keySet())) {
      ShardSnapshot snapshot = Objects.requireNonNull(snapshots.get(id));
      if (hasEnded(id) || snapshot.getStartNanos() - oldestNanos < 0) {
        snapshots.remove(id);
        snapshot.close();
      }
    }
  }

  public boolean hasEnded(SnapshotId id) {
    return id.hasEnded(epochs.getLatestEpoch());
  }

  public void addReplica(int partition, PartitionState state) {
    liveReplicas.put(partition, state);
    setLiveState(partition, state);
  }

  /**
   * Keeps the snapshots of {@code partition} while its state is replaced. Each erased record of the
   * next state must be passed to {@link #recordInstalledErasure} before {@link #addReplica}.
   */
  public void startRefill(int partition) {
    snapshots.values().stream()
        .filter(snapshot -> snapshot.findReplica(partition) != null)
        .forEach(ShardSnapshot::freezeWaitingReplicas);
    liveReplicas.remove(partition);
    setLiveState(partition, null);
  }

  /** Ignores an erasure of a staged catch-up, which {@link #prepareAdmission} records later. */
  public void recordInstalledErasure(int partition, RecordKey key) {
    if (!snapshots.isEmpty() && RecordStore.read(indexes.getStore(), partition, key).isErased()) {
      recordErasure(partition, key);
    }
  }

  private void setLiveState(int partition, @Nullable PartitionState state) {
    for (ShardSnapshot snapshot : snapshots.values()) {
      SnapshotReplica replica = snapshot.findReplica(partition);
      if (replica != null) {
        replica.setLiveState(state);
        snapshot.retainFrames();
      }
    }
  }

  public void removeReplica(int partition) {
    liveReplicas.remove(partition);
    snapshots.values().forEach(snapshot -> snapshot.removeReplica(partition));
  }

  /** Keeps the present state of {@code partition}, which is that of {@code pin}. */
  public void keepState(int partition, Pin pin) {
    SnapshotId id = SnapshotId.of(pin);
    if (hasEnded(id)) {
      return;
    }
    ShardSnapshot snapshot =
        snapshots.computeIfAbsent(
            id,
            _ ->
                new ShardSnapshot(
                    environment, indexes, this::hasMemoryFor, hasPendingPurge.getAsBoolean()));
    snapshot.addReplica(partition, getLiveReplica(partition), pin);
    if (liveReplicas.keySet().stream()
        .allMatch(other -> snapshot.findReplica(other) != null || !isBeforePin(id, other))) {
      snapshot.freezeWaitingReplicas();
    }
  }

  /** Hides {@code key}, whose live record is erased, in all snapshots. */
  public void recordErasure(int partition, RecordKey key) {
    for (ShardSnapshot snapshot : snapshots.values()) {
      SnapshotReplica replica = snapshot.findReplica(partition);
      if (replica != null) {
        snapshot.recordErasure();
        if (replica.recordErasure(key) > getMaxErasureCount()) {
          snapshot.removeReplica(partition);
        }
      }
    }
  }

  /** Returns whether a snapshot from before the erasure of {@code key} is still open. */
  public boolean precedesErasure(int partition, RecordKey key) {
    return snapshots.values().stream()
        .map(snapshot -> snapshot.findReplica(partition))
        .anyMatch(replica -> replica != null && replica.hasRecordedErasure(key));
  }

  /** See {@link ShardSnapshot#replaceFrames}. */
  public void replaceFrames(long snapshotCount, BiPredicate<Integer, RecordKey> isPurging) {
    snapshots.values().forEach(snapshot -> snapshot.replaceFrames(snapshotCount, isPurging));
  }

  /** Must precede the admission of a catch-up, which changes too many records to set them back. */
  public void prepareAdmission(int partition) {
    List<RecordKey> erasedKeys = getLiveReplica(partition).getRows().listErasedKeys();
    for (ShardSnapshot snapshot : snapshots.values()) {
      if (erasedKeys == null) {
        snapshot.removeReplica(partition);
      } else if (snapshot.findReplica(partition) != null) {
        snapshot.freezeWaitingReplicas();
        snapshot.retainFrames();
      }
    }
    if (erasedKeys != null) {
      erasedKeys.forEach(key -> recordErasure(partition, key));
    }
  }

  private boolean hasMemoryFor(long frameBytes) {
    long heldBytes = snapshots.values().stream().mapToLong(ShardSnapshot::getHeldBytes).sum();
    MemoryBudget memory = environment.tuning().getMemory();
    // A frame retains the present write buffers after their checkpoint.
    long bufferBytes =
        indexes.getStore().getRetainedBytes() + indexes.getStore().getBufferedBytes();
    return (heldBytes == 0 || heldBytes + frameBytes <= memory.getReadSnapshotBytes())
        && (snapshots.size() == 1
            || bufferBytes <= MAX_RETAINED_BUFFER_COUNT * memory.getWriteBufferBytes());
  }

  private int getMaxErasureCount() {
    return MAX_ERASURE_COUNT / Math.max(1, liveReplicas.size());
  }

  private PartitionState getLiveReplica(int partition) {
    return Objects.requireNonNull(liveReplicas.get(partition));
  }
}
