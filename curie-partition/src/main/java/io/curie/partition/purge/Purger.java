package io.curie.partition.purge;

import io.curie.control.api.SiteDirectory;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.state.PartitionView;
import io.curie.records.HistoryRows;
import io.curie.records.IndexStore;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.Store;
import io.curie.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes erased data from a shard's files, for all queued partitions at once. It drops their old
 * deltas, Raft entries and index terms, checkpoints, replaces the log files, and rewrites the data
 * files. The last step waits for the snapshots that were opened before it. Later purges take their
 * other steps meanwhile, so they wait for no snapshot that is opened much later than their
 * erasures.
 */
public final class Purger {
  /** The partition replicas of the shard. */
  public interface Replicas {
    boolean hasReplica(int partition);

    /** Returns the state of the replica of {@code partition}, if there is an intact one. */
    @Nullable PartitionView findState(int partition);

    /** Drops the backlog that {@code sequences} covers, in an intact replica. */
    void trimBacklog(int partition, VersionVector sequences);

    /** Lets the clients' snapshots give up the store's first {@code snapshotCount}, if they can. */
    void releaseStoreSnapshots(long snapshotCount);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Purger.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration MIN_PAUSE = Duration.ofSeconds(1);

  /** The pause after a purge, as a multiple of the time that it spent rewriting files. */
  private static final int PAUSE_FACTOR = 4;

  /** A purge has a fixed cost, so erasures that keep arriving share one per interval. */
  private static final long SUSTAINED_INTERVAL_NANOS = Duration.ofSeconds(15).toNanos();

  /** Erasures count as still arriving until none has come for this long. */
  private static final long QUIET_NANOS = Duration.ofMillis(1500).toNanos();

  /** The purges that may run ahead of {@link #SUSTAINED_INTERVAL_NANOS} after an idle time. */
  private static final int MAX_BURST_COUNT = 3;

  /** After this, a site or replica that still lacks old entries gets a catch-up or a snapshot. */
  private static final long GRACE_NANOS = Duration.ofSeconds(15).toNanos();

  /** The positions up to which a replica's logs may hold erased data. */
  private record Target(
      int partition, PartitionView state, VersionVector sequences, long logIndex) {}

  /** A purge whose rewrite waits for the store's first {@code snapshotCount} snapshots. */
  private record Prepared(List<Integer> partitions, long snapshotCount, long retirementVersion) {}

  /** The purge of a replica that has moved away waits until no replica has moved for this long. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MAX_POSTPONEMENT_NANOS = Duration.ofMinutes(10).toNanos();

  private final Environment environment;
  private final SiteDirectory directory;
  private final Store store;
  private final IndexStore indexes;
  private final WorkScheduler work;
  private final PurgeQueue queue;
  private final Replicas replicas;
  private final GroupHost groups;
  private final WriteAheadLog log;
  private final Queue<Prepared> preparedPurges = new ArrayDeque<>();
  private long pauseEndNanos = Long.MIN_VALUE;
  private long lastMoveNanos;
  private long lastSettledNanos;
  private long nextStartNanos = Long.MIN_VALUE;
  private long batchDeadlineNanos = Long.MIN_VALUE;
  private long lastRequestCount;
  private long lastRequestNanos;

  public Purger(
      Environment environment,
      SiteDirectory directory,
      RecordStore records,
      WorkScheduler work,
      PurgeQueue queue,
      Replicas replicas,
      GroupHost groups,
      WriteAheadLog log) {
    this.environment = environment;
    this.directory = directory;
    store = records.getStore();
    indexes = records.getIndexes();
    this.work = work;
    this.queue = queue;
    this.replicas = replicas;
    this.groups = groups;
    this.log = log;
  }

  public void start() {
    environment
        .scheduler()
        .schedule(preparedPurges.isEmpty() ? MIN_PAUSE : POLL_INTERVAL, this::continuePurges);
  }

  private void continuePurges() {
    if (!tryRewriteFiles()) {
      startPurge();
    }
  }

  private void startPurge() {
    boolean isSettled = pollMoveQuiescence();
    List<Integer> partitions =
        !pollIsPurgeDue()
            ? List.of()
            : queue.startBatch(partition -> isReady(partition, isSettled));
    if (partitions.isEmpty()) {
      start();
      return;
    }
    nextStartNanos =
        Math.max(nextStartNanos, getNowNanos() - MAX_BURST_COUNT * SUSTAINED_INTERVAL_NANOS)
            + SUSTAINED_INTERVAL_NANOS;
    batchDeadlineNanos = getNowNanos() + SUSTAINED_INTERVAL_NANOS;
    List<Target> targets = new ArrayList<>();
    for (int partition : partitions) {
      PartitionView state = replicas.findState(partition);
      Group<?> group = groups.getGroup(partition);
      if (state != null && group != null) {
        targets.add(
            new Target(
                partition,
                state,
                state.getDeltas().getAppliedSequences(),
                group.getAppliedIndex()));
      }
    }
    long forceNanos = getNowNanos() + GRACE_NANOS;
    waitUntil(
        () -> {
          targets.removeIf(target -> dropEntries(target, getNowNanos() >= forceNanos));
          return targets.isEmpty();
        },
        () -> waitUntil(indexes::releaseSpooledTerms, () -> dropTerms(partitions)));
  }

  private boolean pollIsPurgeDue() {
    long nowNanos = getNowNanos();
    if (queue.getRequestCount() != lastRequestCount) {
      lastRequestCount = queue.getRequestCount();
      lastRequestNanos = nowNanos;
    }
    return nowNanos >= Math.max(nextStartNanos, pauseEndNanos)
        && (preparedPurges.isEmpty() || !store.retainsManyRetiredValues())
        && (nowNanos >= batchDeadlineNanos || nowNanos - lastRequestNanos >= QUIET_NANOS);
  }

  private void dropTerms(List<Integer> partitions) {
    Consumer<Runnable> executor = step -> work.submit(WorkClass.CLEANUP, step);
    indexes.purgeHistories(
        partitions.iterator(),
        executor,
        () -> indexes.runFlush(executor, () -> awaitLogWrite(partitions)));
  }

  /** A purge rewrites all of the shard's indexes, so one should serve a whole series of moves. */
  private boolean pollMoveQuiescence() {
    long nowNanos = getNowNanos();
    if (directory.hasLayout() && !directory.getLayout().moves().isEmpty()) {
      lastMoveNanos = nowNanos;
    }
    boolean isSettled =
        nowNanos - lastMoveNanos >= SETTLING_NANOS
            || nowNanos - lastSettledNanos >= MAX_POSTPONEMENT_NANOS;
    if (isSettled) {
      lastSettledNanos = nowNanos;
    }
    return isSettled;
  }

  /** The rows of a catch-up, and a snapshot that is being installed, cannot be purged in part. */
  private boolean isReady(int partition, boolean isSettled) {
    PartitionView state = replicas.findState(partition);
    return state == null
        ? isSettled && !replicas.hasReplica(partition)
        : state.getRows().getPhase() == StagedRows.Phase.IDLE;
  }

  /** Returns whether the backlog and the Raft log have passed {@code target}. */
  private boolean dropEntries(Target target, boolean isForced) {
    if (!target.state().equals(replicas.findState(target.partition()))) {
      // A destruction, or a snapshot that holds the erasure, queues the partition again.
      return true;
    }
    if (isForced) {
      replicas.trimBacklog(target.partition(), target.sequences());
      groups.discardEntries(target.partition(), target.logIndex());
    }
    return !target.state().getDeltas().hasBacklogWithin(target.sequences())
        && !groups.holdsEntry(target.partition(), target.logIndex());
  }

  /**
   * A follower may apply an entry that it has yet to write, which must not reach a new log file.
   */
  private void awaitLogWrite(List<Integer> partitions) {
    long position = log.getEndPosition();
    waitUntil(() -> log.getDurablePosition() >= position, () -> replaceLogFiles(partitions));
  }

  private void replaceLogFiles(List<Integer> partitions) {
    log.startReplacingLogFiles();
    // The old log files receive records until a new one is allocated, so they need a later
    // checkpoint.
    waitUntil(
        log::hasLeftObsoleteLogFiles,
        () -> groups.requestCheckpoint(() -> retireValues(partitions)));
  }

  /** The value files go first, so that one wait covers the snapshots that keep any old file. */
  private void retireValues(List<Integer> partitions) {
    long startNanos = store.getRewriteNanos();
    store.retireErasedValues(
        partitions,
        queue.listUnerasedStoreKeys(),
        HistoryRows::getRecordStoreKey,
        () -> {
          extendPause(store.getRewriteNanos() - startNanos);
          var prepared =
              new Prepared(
                  partitions, store.getOpenedSnapshotCount(), store.getRetirementVersion());
          waitUntil(
              log::finishReplacingLogFiles,
              () -> {
                preparedPurges.add(prepared);
                if (!tryRewriteFiles()) {
                  start();
                }
              });
        });
  }

  /** Finishes the prepared purges whose snapshots have ended; returns false if there is none. */
  private boolean tryRewriteFiles() {
    List<Prepared> ready = new ArrayList<>();
    while (!preparedPurges.isEmpty()
        && !store.hasOpenSnapshotAmongFirst(preparedPurges.element().snapshotCount())) {
      ready.add(preparedPurges.remove());
    }
    if (ready.isEmpty()) {
      if (!preparedPurges.isEmpty()) {
        replicas.releaseStoreSnapshots(preparedPurges.element().snapshotCount());
      }
      return false;
    }
    List<Integer> partitions =
        ready.stream().flatMap(each -> each.partitions().stream()).distinct().sorted().toList();
    long startNanos = store.getRewriteNanos();
    store.purge(
        partitions,
        ready.getLast().retirementVersion(),
        () -> {
          ready.forEach(_ -> queue.finishBatch());
          Duration duration = Duration.ofNanos(store.getRewriteNanos() - startNanos);
          LOG.info(
              "Purged {} partitions; rewriting took {} ms", partitions.size(), duration.toMillis());
          extendPause(duration.toNanos());
          environment.scheduler().schedule(duration.multipliedBy(PAUSE_FACTOR), this::start);
        });
    return true;
  }

  /**
   * Delays the start of the next purge after {@code workNanos} of rewriting that have just ended.
   */
  private void extendPause(long workNanos) {
    pauseEndNanos = Math.max(pauseEndNanos + workNanos, getNowNanos()) + PAUSE_FACTOR * workNanos;
  }

  private void waitUntil(BooleanSupplier condition, Runnable next) {
    if (condition.getAsBoolean()) {
      next.run();
    } else {
      environment.scheduler().schedule(POLL_INTERVAL, () -> waitUntil(condition, next));
    }
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
