package io.curie.partition.snapshot;

import static java.util.Objects.requireNonNull;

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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's part of one snapshot. Its replicas reach the pin at different times and go on, but they
 * share their indexes. So they are frozen together, in a <em>frame</em>, in which another thread
 * sets back the records that have changed since each one's pin. Late replicas get a frame of their
 * own. A purge can have all frames replaced by one of the present store, so that the snapshot keeps
 * no file with the data of an earlier erasure.
 */
final class ShardSnapshot {
  /** How long the first frame waits for all replicas. Each further one waits twice as long. */
  private static final Duration FRAME_DELAY = Duration.ofMillis(100);

  private static final long MAX_REWOUND_BYTES = 32 << 20;

  /** Bounds the keys that the shard's thread lists for the replacement of the frames. */
  private static final int MAX_REPLACEMENT_CHANGE_COUNT = 1 << 16;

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

  /** The number of store snapshots that were opened before the oldest one that this keeps. */
  private long storeSnapshotOrdinal;

  /** Whether the shard had a pending purge at the first pin. */
  private final boolean followsErasure;

  private boolean areFramesReplaceable = true;
  private boolean isReplacingFrames;

  ShardSnapshot(
      Environment environment,
      IndexStore indexes,
      LongPredicate hasMemoryFor,
      boolean followsErasure) {
    this.followsErasure = followsErasure;
    scheduler = environment.scheduler();
    startNanos = environment.clock().getMonotonicNanos();
    this.indexes = indexes;
    this.hasMemoryFor = hasMemoryFor;
    storeSnapshotOrdinal = indexes.getStore().getOpenedSnapshotCount();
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

  /** Prevents {@link #replaceFrames}, after a change that it must not or cannot set back. */
  void retainFrames() {
    areFramesReplaceable = false;
  }

  /**
   * Reports an erasure after the pin. A new frame would keep that record on the heap, and so delay
   * its purge as well. It is therefore of use only to an earlier erasure.
   */
  void recordErasure() {
    areFramesReplaceable &= followsErasure;
  }

  /**
   * Starts to move the replicas to a frame of the present store, if they keep one of its first
   * {@code snapshotCount} snapshots. They keep their frames if too much has changed since the pin,
   * or a key that matches {@code isPurging}, whose former values the new frame would still return.
   */
  void replaceFrames(long snapshotCount, BiPredicate<Integer, RecordKey> isPurging) {
    List<SnapshotReplica> members = List.copyOf(replicas.values());
    if (!areFramesReplaceable
        || isReplacingFrames
        || storeSnapshotOrdinal >= snapshotCount
        || members.stream().anyMatch(member -> member.findFrame() == null)) {
      return;
    }
    long frameBytes = indexes.estimateFrozenBytes();
    Map<SnapshotReplica, List<RecordKey>> keysByMember = listChangedKeys(members, isPurging);
    if (keysByMember == null || !hasMemoryFor.test(frameBytes)) {
      retainFrames();
      return;
    }
    List<Rewind> rewinds = new ArrayList<>();
    keysByMember.forEach(
        (member, keys) ->
            rewinds.add(
                new Rewind(member.getId(), keys, requireNonNull(member.findFrame()).openReader())));
    List<FrozenRecords> formerFrames = List.copyOf(frames);
    long formerBytes = heldBytes;
    long ordinal = indexes.getStore().getOpenedSnapshotCount();
    var frame = new FrozenRecords(indexes);
    isReplacingFrames = true;
    indexes
        .getStore()
        .readInBackground(
            () ->
                formerFrames.stream().allMatch(frame::hasIndexesOf)
                    && rewindRecords(frame, rewinds),
            isComplete -> {
              isReplacingFrames = false;
              rewinds.forEach(rewind -> rewind.atPin().close());
              if (isClosed || !isComplete || !hasMemoryFor.test(frame.getRewoundBytes())) {
                retainFrames();
                frame.close();
                return;
              }
              installFrame(frame, members, /* isComplete= */ true);
              heldBytes += frameBytes - formerBytes;
              frames.removeAll(formerFrames);
              formerFrames.forEach(FrozenRecords::close);
              storeSnapshotOrdinal = ordinal;
            });
  }

  /** Returns null if the keys are too many or unknown, or if one matches {@code isPurging}. */
  private static @Nullable Map<SnapshotReplica, List<RecordKey>> listChangedKeys(
      List<SnapshotReplica> members, BiPredicate<Integer, RecordKey> isPurging) {
    if (members.stream().mapToLong(SnapshotReplica::getChangeCount).sum()
        > MAX_REPLACEMENT_CHANGE_COUNT) {
      return null;
    }
    Map<SnapshotReplica, List<RecordKey>> keysByMember = new LinkedHashMap<>();
    for (SnapshotReplica member : members) {
      List<RecordKey> keys = member.listChangedKeys();
      if (keys == null || keys.stream().anyMatch(key -> isPurging.test(member.getId(), key))) {
        return null;
      }
      keysByMember.put(member, keys);
    }
    return keysByMember;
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
