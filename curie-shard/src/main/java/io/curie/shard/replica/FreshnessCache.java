package io.curie.shard.replica;

import io.curie.partition.Partition;
import io.curie.partition.read.Freshness;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The results of polling a shard's replicas, kept while neither a group's status nor its state
 * changes. With it, the barrier of a query costs a poll per change instead of one per partition.
 */
final class FreshnessCache {
  /** The gateways require only a few different epochs at a time. */
  private static final int MAX_EPOCH_COUNT = 8;

  /** The {@link Freshness} of several partitions. */
  static final class FreshnessSet {
    final BitSet readable = new BitSet();

    /** The readable partitions that are not {@link Freshness#CURRENT}. */
    final BitSet recent = new BitSet();

    final BitSet merging = new BitSet();

    void setFreshness(int partition, Freshness freshness) {
      readable.set(partition, freshness != Freshness.UNREADABLE);
      recent.set(partition, freshness != Freshness.CURRENT);
      merging.set(partition, freshness == Freshness.MERGING);
    }

    /** Adds {@code partitions}, which must be readable in {@code source} and absent here. */
    void addAll(FreshnessSet source, BitSet partitions) {
      readable.or(partitions);
      var selected = (BitSet) partitions.clone();
      selected.and(source.recent);
      recent.or(selected);
      selected.and(source.merging);
      merging.or(selected);
    }
  }

  private final NavigableMap<Long, FreshnessSet> resultsByMinEpoch = new TreeMap<>();
  private final @Nullable Partition[] replicas;
  private final BitSet changed = new BitSet();
  private final BitSet scannable = new BitSet();
  private long replicasVersion;

  FreshnessCache(int partitionCount) {
    replicas = new Partition[partitionCount];
  }

  void recordStateChange(int partition) {
    changed.set(partition);
    scannable.clear(partition);
  }

  /** Returns the results for {@code minEpoch}, after dropping those of {@code changedGroups}. */
  FreshnessSet refreshResults(long minEpoch, BitSet changedGroups) {
    changed.or(changedGroups);
    for (FreshnessSet results : resultsByMinEpoch.values()) {
      results.readable.andNot(changed);
    }
    changed.clear();
    if (resultsByMinEpoch.size() > MAX_EPOCH_COUNT) {
      resultsByMinEpoch.pollFirstEntry();
    }
    return resultsByMinEpoch.computeIfAbsent(minEpoch, _ -> new FreshnessSet());
  }

  /** Records the replica that has just been polled. */
  void recordReplica(int partition, Partition replica) {
    if (!replica.equals(replicas[partition])) {
      replicas[partition] = replica;
      replicasVersion++;
    }
    if (!scannable.get(partition) && replica.isScannable()) {
      scannable.set(partition);
    }
  }

  @Nullable Partition[] copyReplicas() {
    return replicas.clone();
  }

  /** Returns a number that changes with the result of {@link #copyReplicas}. */
  long getReplicasVersion() {
    return replicasVersion;
  }

  /** Returns partitions whose recorded replica is scannable. Callers must not change it. */
  BitSet getScannablePartitions() {
    return scannable;
  }
}
