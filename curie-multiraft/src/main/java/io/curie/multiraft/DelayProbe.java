package io.curie.multiraft;

import io.curie.raft.Raft;
import io.curie.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Measures how long a shard keeps work waiting, whether or not it gets requests. A probe starts
 * when a tick is due. It ends once the thread has run that tick, the log has synced what it held
 * then, and the replicas have applied what was committed then. No part depends on another node.
 */
final class DelayProbe {
  private record Target(GroupReplica<?> replica, long commitIndex) {
    boolean isReached() {
      return !replica.hasState() || replica.getAppliedIndex() >= commitIndex;
    }
  }

  private static final long TICK_NANOS = Raft.TICK.toNanos();
  private static final int MAX_SAMPLE_COUNT = 64;

  private final Clock clock;
  private final ShardLog log;
  private final Queue<Target> targets = new ArrayDeque<>();
  private final List<Long> sampleNanos = new ArrayList<>();
  private long logPosition;
  private long startNanos;
  private long nextTickNanos = Long.MAX_VALUE;
  private boolean isRunning;

  DelayProbe(Clock clock, ShardLog log) {
    this.clock = clock;
    this.log = log;
  }

  /** Starts a probe, unless one is running. */
  void tick(List<GroupReplica<?>> replicas) {
    long nowNanos = clock.getMonotonicNanos();
    if (!isRunning) {
      isRunning = true;
      startNanos = Math.min(nextTickNanos, nowNanos);
      logPosition = log.getEndPosition();
      for (GroupReplica<?> replica : replicas) {
        if (replica.applier.getApplicableCount() > 0) {
          targets.add(new Target(replica, replica.raft.getCommitIndex()));
        }
      }
    }
    nextTickNanos = (nowNanos / TICK_NANOS + 1) * TICK_NANOS;
  }

  /** Ends the running probe if nothing delays it any longer. */
  void checkProgress() {
    while (!targets.isEmpty() && targets.element().isReached()) {
      targets.remove();
    }
    if (isRunning && targets.isEmpty() && log.getDurablePosition() >= logPosition) {
      isRunning = false;
      if (sampleNanos.size() < MAX_SAMPLE_COUNT) {
        sampleNanos.add(clock.getMonotonicNanos() - startNanos);
      }
    }
  }

  /** Returns the median of the probes since the last call, or else the running probe's age. */
  long pollDelayNanos() {
    if (sampleNanos.isEmpty()) {
      return isRunning ? clock.getMonotonicNanos() - startNanos : 0;
    }
    sampleNanos.sort(null);
    long medianNanos = sampleNanos.get(sampleNanos.size() / 2);
    sampleNanos.clear();
    return medianNanos;
  }
}
