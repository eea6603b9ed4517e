package io.curie.partition.snapshot;

import io.curie.control.api.Pin;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.PartitionState;
import io.curie.records.FrozenRecords;
import io.curie.records.IndexStore;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.storage.SharedSnapshot;
import io.curie.storage.StoreSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's part of one snapshot. Its replicas reach the pin at different times and go on, but they
 * share their indexes. So they are frozen together, in a <em>frame</em>, in which another thread
 * sets back the records that have changed since each one's pin. Late replicas get a frame of their
 * own.
 */
final class ShardSnapshot {
  /** How long the first frame waits for all replicas. Each further one waits twice as long. */
  private static final Duration FRAME_DELAY = Duration.ofMillis(100);

  private static final long MAX_REWOUND_BYTES = 32 << 20;

  /** A replica that waits for its frame, and the store at its pin. */
  private record Waiting(SnapshotReplica replica, SharedSnapshot atPin) {}

  private record Rewind(int partition, List<RecordKey> keys, StoreSnapshot atPin) {}

  private final Scheduler scheduler;
  private final IndexStore indexes;
  private final LongPredicate hasMemoryFor;
  private final Map<Integer, SnapshotReplica> replicas = new TreeMap<>();
  private final List<Waiting> waitingReplicas = new ArrayList<>();
  private final List<FrozenRecords> frames = new ArrayList<>();
  private final long startNanos;
  private long heldBytes;
  private int timerRevision;
  private boolean isClosed;

  ShardSnapshot(Environment environment, IndexStore indexes, LongPredicate hasMemoryFor) {
    scheduler = environment.scheduler();
    startNanos = environment.clock().getMonotonicNanos();
    this.indexes = indexes;
    this.hasMemoryFor = hasMemoryFor;
  }

  @Nullable SnapshotReplica findReplica(int partition) {
    return replicas.get(partition);
  }

  long getStartNanos() {
    return startNanos;
  }

  long getHeldBytes() {
    return heldBytes;
  }

  /** Adds a replica whose {@code state} is that of {@code pin}. */
  void addReplica(int partition, PartitionState state, Pin pin) {
    removeReplica(partition); // After a refill, its log can reach the pin again.
    var atPin = new SharedSnapshot(indexes.getStore().openSnapshot());
    var replica = new SnapshotReplica(partition, state, pin, atPin.openReader());
    replicas.put(partition, replica);
    waitingReplicas.add(new Waiting(replica, atPin));
    if (waitingReplicas.size() == 1) {
      int revision = timerRevision;
      scheduler.schedule(
          FRAME_DELAY.multipliedBy(1L << Math.min(frames.size(), 4)),
          () -> {
            if (revision == timerRevision) {
              freezeWaitingReplicas();
            }
          });
    }
  }

  void removeReplica(int partition) {
    SnapshotReplica replica = replicas.remove(partition);
    if (replica != null) {
      replica.close();
    }
  }

  /**
   * Starts a frame for the replicas that have none. It must precede the admission of a catch-up.
   */
  void freezeWaitingReplicas() {
    timerRevision++;
    long frameBytes = indexes.estimateFrozenBytes();
    List<SnapshotReplica> members = new ArrayList<>();
    List<Rewind> rewinds = new ArrayList<>();
    for (Waiting waiting : waitingReplicas) {
      SnapshotReplica replica = waiting.replica();
      List<RecordKey> keys =
          replica.isClosed() || !hasMemoryFor.test(frameBytes) ? null : replica.listChangedKeys();
      if (keys == null) {
        removeIfOpen(replica);
      } else {
        members.add(replica);
        rewinds.add(new Rewind(replica.getId(), keys, waiting.atPin().openReader()));
      }
      waiting.atPin().close();
    }
    waitingReplicas.clear();
    if (!members.isEmpty()) {
      heldBytes += frameBytes;
      var frame = new FrozenRecords(indexes);
      indexes
          .getStore()
          .readInBackground(
              () -> rewindRecords(frame, rewinds),
              isComplete -> {
                rewinds.forEach(rewind -> rewind.atPin().close());
                installFrame(frame, members, isComplete);
              });
    }
  }

  void close() {
    isClosed = true;
    replicas.values().forEach(SnapshotReplica::close);
    replicas.clear();
    freezeWaitingReplicas();
    frames.forEach(FrozenRecords::close);
    frames.clear();
  }

  private static boolean rewindRecords(FrozenRecords frame, List<Rewind> rewinds) {
    for (Rewind rewind : rewinds) {
      for (RecordKey key : new LinkedHashSet<>(rewind.keys())) {
        frame.rewindRecord(rewind.partition(), key, rewind.atPin());
        if (frame.getRewoundBytes() > MAX_REWOUND_BYTES) {
          return false;
        }
      }
    }
    return true;
  }

  private void installFrame(
      FrozenRecords frame, List<SnapshotReplica> members, boolean isComplete) {
    if (isClosed || !isComplete) {
      members.forEach(this::removeIfOpen);
      frame.close();
      return;
    }
    heldBytes += frame.getRewoundBytes();
    frames.add(frame);
    members.stream().filter(member -> !member.isClosed()).forEach(member -> member.setFrame(frame));
  }

  private void removeIfOpen(SnapshotReplica replica) {
    if (!replica.isClosed()) {
      removeReplica(replica.getId());
    }
  }
}
