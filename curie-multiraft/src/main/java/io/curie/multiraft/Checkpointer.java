package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts a shard's checkpoints. A routine one first saves one replica per iteration, so that the
 * final pass, which stops the shard, saves only what has changed since.
 */
final class Checkpointer {
  private final Environment environment;
  private final ShardLog log;
  private final Runnable flushRequester;
  private int savedReplicaCount;
  private boolean isNextStepScheduled;

  /** {@code flushRequester} causes another call of {@link #runStep}. */
  Checkpointer(Environment environment, ShardLog log, Runnable flushRequester) {
    this.environment = environment;
    this.log = log;
    this.flushRequester = flushRequester;
  }

  /** Prepares or starts a checkpoint that is due. All {@code replicas} must have been flushed. */
  void runStep(List<GroupReplica<?>> replicas) {
    if (!log.isCheckpointDue()) {
      return;
    }
    if (log.isCheckpointOverdue()) {
      startCheckpoint(replicas);
    } else if (savedReplicaCount < replicas.size() && log.isCheckpointRoutine()) {
      saveAhead(replicas.get(savedReplicaCount));
    } else if (replicas.stream().noneMatch(replica -> replica.applier.isInsideEntry())) {
      // It would otherwise have to save the rest of each entry in progress.
      startCheckpoint(replicas);
    }
  }

  private void saveAhead(GroupReplica<?> replica) {
    if (isNextStepScheduled || replica.applier.isInsideEntry()) {
      return;
    }
    saveReplica(replica);
    savedReplicaCount++;
    isNextStepScheduled = true;
    environment.scheduler().schedule(Duration.ZERO, () -> {
      isNextStepScheduled = false;
      flushRequester.run();
    });
  }

  private void startCheckpoint(List<GroupReplica<?>> replicas) {
    savedReplicaCount = 0;
    // A short applied suffix spares slightly lagging members a snapshot after a restart.
    int suffixBytes = environment.tuning().chunkBytes();
    Map<Integer, Long> baseIndexes = new HashMap<>();
    for (GroupReplica<?> replica : replicas) {
      saveReplica(replica);
      baseIndexes.put(replica.getId(), replica.findRetainedStart(suffixBytes));
    }
    log.checkpoint(groupId -> requireNonNull(baseIndexes.get(groupId)), flushRequester);
  }

  private static void saveReplica(GroupReplica<?> replica) {
    if (replica.hasState()) {
      replica.saveState();
    }
  }
}
