package io.curie.shard.replica;

import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.partition.propose.LockWaiters;
import io.curie.runtime.Scheduler;
import io.curie.shard.rpc.SiteClient;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A circuit breaker on the read barriers of this shard's replicas. A barrier fails only after a
 * timeout, so once one has, reads are refused at once and go to other replicas, until a probe
 * passes.
 */
public final class ReplicaMonitor {
  private final Scheduler scheduler;
  private final Partitions partitions;
  private final BitSet failing = new BitSet();

  public ReplicaMonitor(Scheduler scheduler, Partitions partitions) {
    this.scheduler = scheduler;
    this.partitions = partitions;
  }

  /**
   * Calls back with the local replica of {@code partition} once {@code key} is readable, or else
   * with null.
   */
  public void awaitReplica(int partition, RecordKey key, Consumer<@Nullable Partition> callback) {
    Partition replica = findUsableReplica(partition);
    if (replica == null) {
      callback.accept(null);
    } else {
      replica.awaitReadable(
          key,
          isReadable -> {
            LockWaiters waiters = isReadable ? replica.findLockWaiters(key) : null;
            if (waiters == null) {
              callback.accept(recordOutcome(partition, replica, isReadable));
            } else {
              // A lock that outlasts the wait says nothing about the replica's other keys.
              waiters.awaitUnlock(key, isUnlocked -> callback.accept(isUnlocked ? replica : null));
            }
          });
    }
  }

  /** Returns the local replica of {@code partition}, unless its circuit breaker is open. */
  @Nullable Partition findUsableReplica(int partition) {
    return failing.get(partition) ? null : partitions.get(partition);
  }

  /** Returns the partitions whose circuit breaker is open. Callers must not change it. */
  BitSet getFailingPartitions() {
    return failing;
  }

  /** Returns {@code replica} if it is readable, and otherwise opens the circuit breaker. */
  @Nullable Partition recordOutcome(int partition, Partition replica, boolean isReadable) {
    if (!isReadable && !failing.get(partition)) {
      failing.set(partition);
      scheduleProbe(partition);
    }
    return isReadable ? replica : null;
  }

  private void scheduleProbe(int partition) {
    scheduler.schedule(SiteClient.RETRY_DELAY, () -> probe(partition));
  }

  private void probe(int partition) {
    Partition replica = partitions.get(partition);
    if (replica == null) {
      failing.clear(partition);
      return;
    }
    // The barrier of one key needs no control majority, and point reads must not wait for one.
    replica.awaitReadable(
        RecordKey.of("", ""),
        isReadable -> {
          if (isReadable) {
            failing.clear(partition);
          } else {
            scheduleProbe(partition);
          }
        });
  }
}
