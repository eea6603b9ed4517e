package io.curie.shard.replica;

import io.curie.crdt.RecordKey;
import io.curie.multiraft.RoundListener;
import io.curie.partition.Partition;
import io.curie.partition.read.Freshness;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.shard.replica.FreshnessCache.FreshnessSet;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads of several partitions once all of them are readable. The reads that arrive in one
 * batch of events share one barrier for all partitions.
 */
public final class ReadBatcher {
  /** After this long, the other reads of a round wait until the shard has polled its network. */
  private static final long MAX_TASK_NANOS = Duration.ofMillis(2).toNanos();

  /** The local replicas that one barrier round has found readable. */
  public static final class Replicas {
    private final @Nullable Partition[] replicas;
    private final FreshnessCache cache;
    private final long replicasVersion;
    private final FreshnessSet results = new FreshnessSet();

    private Replicas(FreshnessCache cache) {
      this.cache = cache;
      replicas = cache.copyReplicas();
      replicasVersion = cache.getReplicasVersion();
    }

    public Partition get(int partition) {
      return Objects.requireNonNull(replicas[partition]);
    }

    /** Returns whether all of {@code partitions} are {@link Freshness#CURRENT}. */
    public boolean areCurrent(BitSet partitions) {
      return !results.recent.intersects(partitions);
    }

    /**
     * Returns whether {@code key} may lack a change in {@code fieldMask} that preceded the round.
     */
    public boolean mayBeStale(int partition, RecordKey key, long fieldMask) {
      return results.recent.get(partition) && get(partition).mayHavePendingChange(key, fieldMask);
    }

    /** Returns whether a key that {@link #mayBeStale} can be read without a barrier of its own. */
    public boolean isMerging(int partition) {
      return results.merging.get(partition);
    }

    /** Returns those of {@code partitions} that cannot be read. */
    public BitSet findUnreadable(BitSet partitions) {
      var unreadable = (BitSet) partitions.clone();
      unreadable.andNot(results.readable);
      var unknown = (BitSet) partitions.clone();
      if (replicasVersion == cache.getReplicasVersion()) {
        unknown.andNot(cache.getScannablePartitions());
      }
      for (int id = unknown.nextSetBit(0); id >= 0; id = unknown.nextSetBit(id + 1)) {
        Partition replica = replicas[id];
        if (replica == null || !replica.isScannable()) {
          unreadable.set(id);
        }
      }
      return unreadable;
    }
  }

  private record Read(
      BitSet partitions, Consumer<ReplicaReply> callback, Consumer<Replicas> action) {}

  /** One barrier for the partitions that any of {@code reads} needs. */
  private final class Round implements RoundListener {
    final long minEpoch;
    final Replicas replicas = new Replicas(cache);
    final BitSet pending = new BitSet();
    final Runnable finishTrigger = scheduler.createTrigger(this::finishReads);
    List<Read> reads = new ArrayList<>();

    Round(long minEpoch) {
      this.minEpoch = minEpoch;
    }

    void start() {
      pending.andNot(monitor.getFailingPartitions());
      roundStarter.accept(pending, this);
      finishTrigger.run(); // A read of no usable partition does not wait for the round.
    }

    @Override
    public boolean acceptsSuffix() {
      return minEpoch < Partition.CURRENT_RECORDS && isLargeSite.getAsBoolean();
    }

    @Override
    public void onRoundLate(long round, BitSet partitions) {
      for (int id = partitions.nextSetBit(0); id >= 0; id = partitions.nextSetBit(id + 1)) {
        int partition = id;
        Partition replica = monitor.findUsableReplica(partition);
        if (replica != null) {
          replica.awaitRecentState(
              round,
              minEpoch,
              () -> {
                if (pending.get(partition)) {
                  recordFreshness(partition, replica, Freshness.RECENT);
                  finishTrigger.run();
                }
              });
        }
      }
    }

    @Override
    public void onRoundEnded(long round, BitSet partitions, BitSet unchangedPartitions) {
      var changed = (BitSet) partitions.clone();
      changed.andNot(unchangedPartitions);
      FreshnessSet cached = cache.refreshResults(minEpoch, changed);
      var unconfirmed = (BitSet) partitions.clone();
      unconfirmed.and(pending); // A suffix may have confirmed the others.
      var selected = (BitSet) unconfirmed.clone();
      selected.and(cached.readable);
      if (replicas.replicasVersion != cache.getReplicasVersion()) {
        selected.clear();
      }
      replicas.results.addAll(cached, selected);
      pending.andNot(selected);
      selected.xor(unconfirmed);
      for (int id = selected.nextSetBit(0); id >= 0; id = selected.nextSetBit(id + 1)) {
        pollPartition(round, id, cached);
      }
      finishTrigger.run();
    }

    void pollPartition(long round, int partition, FreshnessSet cached) {
      Partition replica = monitor.findUsableReplica(partition);
      if (replica == null) {
        pending.clear(partition);
        return;
      }
      cache.recordReplica(partition, replica);
      Freshness freshness = replica.pollEpoch(round, minEpoch);
      if (freshness != null) {
        cached.setFreshness(partition, freshness);
        recordFreshness(partition, replica, freshness);
        return;
      }
      replica.awaitEpoch(
          round,
          minEpoch,
          result -> {
            if (pending.get(partition)) {
              recordFreshness(partition, replica, result);
              finishTrigger.run();
            }
          });
    }

    void recordFreshness(int partition, Partition replica, Freshness freshness) {
      replicas.replicas[partition] =
          monitor.recordOutcome(partition, replica, freshness != Freshness.UNREADABLE);
      replicas.results.setFreshness(partition, freshness);
      pending.clear(partition);
    }

    void finishReads() {
      List<Read> candidates = reads;
      reads = new ArrayList<>();
      long endNanos = clock.getMonotonicNanos() + MAX_TASK_NANOS;
      boolean hasTime = true;
      for (Read read : candidates) {
        if (!hasTime || read.partitions().intersects(pending)) {
          reads.add(read);
          continue;
        }
        BitSet unreadable = replicas.findUnreadable(read.partitions());
        if (unreadable.isEmpty()) {
          read.action().accept(replicas);
          hasTime = clock.getMonotonicNanos() < endNanos;
        } else {
          read.callback().accept(new ReplicaReply.Unreadable(unreadable));
        }
      }
      if (!hasTime) {
        scheduler.schedule(Duration.ZERO, finishTrigger);
      }
    }
  }

  /** A read of named keys. Unlike a {@link Round}, it waits for no change to any other key. */
  private final class KeyRead {
    final Replicas replicas = new Replicas(cache);
    final BitSet unreadable = new BitSet();
    final List<PartitionKey> keys;
    final Consumer<ReplicaReply> callback;
    final Consumer<Replicas> action;
    int pendingKeyCount;

    KeyRead(List<PartitionKey> keys, Consumer<ReplicaReply> callback, Consumer<Replicas> action) {
      this.keys = keys;
      this.callback = callback;
      this.action = action;
      pendingKeyCount = keys.size();
    }

    void start() {
      finishIfReady();
      for (PartitionKey key : keys) {
        monitor.awaitReplica(
            key.partition(), key.key(), replica -> onBarrier(key.partition(), replica));
      }
    }

    void onBarrier(int partition, @Nullable Partition replica) {
      if (replica == null) {
        unreadable.set(partition);
      } else {
        replicas.replicas[partition] = replica;
        replicas.results.setFreshness(partition, Freshness.CURRENT);
      }
      pendingKeyCount--;
      finishIfReady();
    }

    void finishIfReady() {
      if (pendingKeyCount == 0) {
        scheduler.defer(this::finish);
      }
    }

    void finish() {
      for (PartitionKey key : keys) {
        // A snapshot may have started to replace the state since the barrier.
        if (!unreadable.get(key.partition()) && !replicas.get(key.partition()).isScannable()) {
          unreadable.set(key.partition());
        }
      }
      if (unreadable.isEmpty()) {
        action.accept(replicas);
      } else {
        callback.accept(new ReplicaReply.Unreadable(unreadable));
      }
    }
  }

  private final Scheduler scheduler;
  private final Clock clock;
  private final ReplicaMonitor monitor;
  private final BiConsumer<BitSet, RoundListener> roundStarter;
  private final BooleanSupplier isLargeSite;
  private final int partitionCount;
  private final FreshnessCache cache;
  private final RenderQueue renderQueue;

  /** The rounds that have not started, by their minimum epoch. */
  private final Map<Long, Round> nextRounds = new HashMap<>();

  /** {@code roundStarter} calls {@link io.curie.multiraft.GroupHost#startReadRound}. */
  public ReadBatcher(
      Environment environment,
      ReplicaMonitor monitor,
      BiConsumer<BitSet, RoundListener> roundStarter,
      BooleanSupplier isLargeSite) {
    this.isLargeSite = isLargeSite;
    this.roundStarter = roundStarter;
    this.monitor = monitor;
    scheduler = environment.scheduler();
    clock = environment.clock();
    partitionCount = environment.cluster().partitionCount();
    cache = new FreshnessCache(partitionCount);
    renderQueue = new RenderQueue(environment);
  }

  /** See {@link io.curie.partition.Partitions#setChangeListener}. */
  public void recordStateChange(int partition) {
    cache.recordStateChange(partition);
  }

  /** Replies with the result of {@code reader}, or with the reason why it cannot run. */
  public void read(
      BitSet partitions, Consumer<ReplicaReply> callback, Function<Replicas, ReplicaReply> reader) {
    await(partitions, callback, replicas -> callback.accept(reader.apply(replicas)));
  }

  /** Like {@link #read}, for a {@code reader} that reads only the records of {@code keys}. */
  void readKeys(RenderQueue.Read read, Function<Replicas, ReplicaReply> reader) {
    awaitKeys(
        read.keys(),
        read.callback(),
        replicas -> renderQueue.submitRead(read, replicas::get, () -> reader.apply(replicas)));
  }

  RenderQueue getRenderQueue() {
    return renderQueue;
  }

  /** Like {@link #await}, for an {@code action} that reads only the records of {@code keys}. */
  void awaitKeys(
      List<PartitionKey> keys, Consumer<ReplicaReply> callback, Consumer<Replicas> action) {
    new KeyRead(keys, callback, action).start();
  }

  /** Runs {@code action} in a later task, or else tells {@code callback} why it cannot run. */
  public void await(BitSet partitions, Consumer<ReplicaReply> callback, Consumer<Replicas> action) {
    await(partitions, Partition.CURRENT_EPOCH, callback, action);
  }

  /** Like the other overload, but the replicas may lack the admissions after {@code minEpoch}. */
  public void await(
      BitSet partitions,
      long minEpoch,
      Consumer<ReplicaReply> callback,
      Consumer<Replicas> action) {
    if (partitions.length() > partitionCount) {
      callback.accept(new ReplicaReply.Unreadable(partitions));
      return;
    }
    Round round = nextRounds.computeIfAbsent(minEpoch, this::createRound);
    round.pending.or(partitions);
    round.reads.add(new Read(partitions, callback, action));
  }

  private Round createRound(long minEpoch) {
    var round = new Round(minEpoch);
    scheduler.defer(
        () -> {
          nextRounds.remove(minEpoch);
          round.start();
        });
    return round;
  }
}
