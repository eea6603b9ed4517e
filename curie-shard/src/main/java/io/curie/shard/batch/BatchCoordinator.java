package io.curie.shard.batch;

import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.partition.propose.BatchLeader;
import io.curie.partition.propose.BatchPriorities;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.BatchManifest;
import io.curie.partition.state.BatchTable;
import io.curie.partition.state.WriteId;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Response.WriteResult;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the atomic batches whose home partition this shard leads, and completes those that a failure
 * has interrupted. models/atomic-batch.pml specifies the protocol.
 */
public final class BatchCoordinator {
  private static final Duration RECOVERY_PERIOD = Duration.ofMillis(200);

  /** After this time an attempt without all votes frees its keys and its epoch. */
  private static final Duration PREPARE_TIMEOUT = Duration.ofSeconds(1);

  /** A gateway may wait this long for the catalog before it sends a batch again. */
  private static final Duration RESEND_TIMEOUT = Duration.ofSeconds(4);

  private record Recovery(int partition, WriteId attempt) {}

  private final SiteClient siteClient;
  private final Partitions partitions;
  private final RecordExecutor records;
  private final BatchPriorities priorities;

  /** The attempts whose votes, abort or first commits are in flight. */
  private final Map<WriteId, BatchAttempt> runningAttempts = new HashMap<>();

  private final Map<WriteId, Long> keptPriorities = new HashMap<>();
  private final Set<Recovery> recoveries = new HashSet<>();
  private WriteId.@Nullable Group attemptSource;
  private long attemptCount;

  public BatchCoordinator(
      SiteClient siteClient,
      Partitions partitions,
      RecordExecutor records,
      BatchPriorities priorities) {
    this.priorities = priorities;
    this.siteClient = siteClient;
    this.partitions = partitions;
    this.records = records;
  }

  public void start() {
    siteClient.environment().scheduler().repeat(RECOVERY_PERIOD, this::recoverBatches);
  }

  public void writeBatch(ReplicaRequest.WriteBatch request, Consumer<ReplicaReply> callback) {
    Partition home = partitions.get(request.partition());
    if (home == null) {
      callback.accept(new ReplicaReply.NotLeader(-1));
    } else {
      new BatchRun(this, siteClient, home, request, records, callback).startAttempt();
    }
  }

  public void runCommand(ReplicaRequest.RunBatchCommand request, Consumer<ReplicaReply> callback) {
    Partition replica = partitions.get(request.partition());
    BatchLeader leader = replica == null ? null : replica.findBatchLeader();
    if (replica == null || leader == null) {
      callback.accept(new ReplicaReply.NotLeader(replica == null ? -1 : replica.getLeaderNode()));
    } else if (request.command() instanceof BatchCommand.Probe(WriteId attempt)
        && runningAttempts.containsKey(attempt)) {
      callback.accept(new ReplicaReply.Failed(BatchTable.UNFINISHED));
    } else if (request.command() instanceof BatchCommand.Abort(WriteId attempt)
        && !leader.hasIntent(attempt)) {
      leader.cancelPrepare(attempt);
      callback.accept(records.toReply(replica, new ApplyResult.Acknowledged()));
    } else {
      leader.runCommand(
          request.command(),
          siteClient.getDeadlineNanos(Duration.ofNanos(request.maxQueueNanos())),
          Long.MAX_VALUE,
          result -> callback.accept(records.toReply(replica, result)));
    }
  }

  public void claimKeys(ReplicaRequest.ClaimKeys request, Consumer<ReplicaReply> callback) {
    Partition replica = partitions.get(request.partition());
    BatchLeader leader = replica == null ? null : replica.findBatchLeader();
    if (replica == null || leader == null) {
      callback.accept(new ReplicaReply.NotLeader(replica == null ? -1 : replica.getLeaderNode()));
      return;
    }
    Consumer<Boolean> onResult =
        isNext ->
            callback.accept(
                isNext
                    ? new ReplicaReply.Written(new byte[0])
                    : new ReplicaReply.Failed(BatchTable.CONFLICT));
    leader.getQueue().claimKeys(request.priority(), request.keys(), onResult);
  }

  /** Returns the priority that {@link #keepPriority} has stored, or else a new one. */
  long takePriority(WriteId batchId) {
    Long priority = keptPriorities.remove(batchId);
    return priority == null ? priorities.createPriority() : priority;
  }

  /** Lets a batch that its gateway must check again return to its position in the queues. */
  void keepPriority(WriteId batchId, long priority) {
    keptPriorities.put(batchId, priority);
    siteClient.schedule(RESEND_TIMEOUT, () -> keptPriorities.remove(batchId));
  }

  WriteId createAttemptId() {
    if (attemptSource == null) {
      RandomGenerator random = siteClient.environment().random();
      attemptSource = new WriteId.Group(random.nextLong(), random.nextLong(), 0);
    }
    return WriteId.of(attemptSource, attemptCount++, 0);
  }

  void addAttempt(WriteId id, BatchAttempt attempt) {
    runningAttempts.put(id, attempt);
    // Timers cannot be canceled, so this one must not retain the writes.
    siteClient.schedule(
        PREPARE_TIMEOUT,
        () -> {
          BatchAttempt running = runningAttempts.get(id);
          if (running != null) {
            running.expire();
          }
        });
  }

  void removeAttempt(WriteId id) {
    runningAttempts.remove(id);
  }

  /**
   * Calls back with the home's result once all have committed, or else with a failure. It aborts an
   * attempt of which all intents have survived a restart, because none of them can commit first.
   */
  void commitAttempt(
      int home,
      BatchLeader leader,
      BatchManifest manifest,
      boolean isDecided,
      Consumer<WriteResult> callback) {
    WriteId attempt = manifest.attempt();
    sendToAll(
        manifest,
        new BatchCommand.Commit(attempt, isDecided),
        results -> {
          Collection<WriteResult> replies = results.values();
          if (replies.stream().noneMatch(Failure.class::isInstance)) {
            leader.finishAttempt(attempt);
            callback.accept(Objects.requireNonNull(results.get(home)));
          } else if (replies.stream().allMatch(BatchTable.RESTARTED::equals)) {
            sendToAll(
                manifest,
                new BatchCommand.Abort(attempt),
                _ -> callback.accept(BatchTable.UNFINISHED));
          } else if (replies.contains(BatchTable.RESTARTED)
              && !replies.stream().allMatch(Failure.class::isInstance)) {
            commitAttempt(home, leader, manifest, /* isDecided= */ true, callback);
          } else {
            callback.accept(BatchTable.UNFINISHED);
          }
        });
  }

  private void sendToAll(
      BatchManifest manifest, BatchCommand command, Consumer<Map<Integer, WriteResult>> callback) {
    Map<Integer, WriteResult> results = new TreeMap<>();
    for (int partition : manifest.partitions()) {
      sendCommand(
          partition,
          command,
          result -> {
            results.put(partition, result);
            if (results.size() == manifest.partitions().size()) {
              callback.accept(results);
            }
          });
    }
  }

  void sendCommand(int partition, BatchCommand command, Consumer<WriteResult> callback) {
    new LeaderWrite(siteClient, partition, callback).startAttempt(new CommandPayload(command));
  }

  private void recoverBatches() {
    int partitionCount = siteClient.environment().cluster().partitionCount();
    for (int partition = 0; partition < partitionCount; partition++) {
      Partition replica = partitions.get(partition);
      BatchLeader leader = replica == null ? null : replica.findBatchLeader();
      if (leader != null && !leader.isIdle()) {
        recoverPartition(partition, leader);
      }
    }
  }

  private void recoverPartition(int partition, BatchLeader leader) {
    for (BatchManifest manifest : leader.listUnfinishedManifests()) {
      var recovery = new Recovery(partition, manifest.attempt());
      if (!runningAttempts.containsKey(manifest.attempt()) && recoveries.add(recovery)) {
        recoverAttempt(partition, leader, manifest, () -> recoveries.remove(recovery));
      }
    }
    for (BatchIntent intent : leader.pollOverdueIntents()) {
      var recovery = new Recovery(partition, intent.attempt());
      if (recoveries.add(recovery)) {
        sendCommand(
            intent.home(),
            new BatchCommand.Probe(intent.attempt()),
            result -> {
              recoveries.remove(recovery);
              if (result.equals(BatchTable.NOT_PREPARED)) {
                sendCommand(partition, new BatchCommand.Abort(intent.attempt()), _ -> {});
              }
            });
      }
    }
  }

  /** An earlier leader may have seen all votes, so only a partition's refusal permits an abort. */
  private void recoverAttempt(
      int home, BatchLeader leader, BatchManifest manifest, Runnable onDone) {
    WriteId attempt = manifest.attempt();
    if (!leader.hasIntent(attempt)) {
      // An abort would have removed the manifest too.
      commitAttempt(home, leader, manifest, /* isDecided= */ true, _ -> onDone.run());
      return;
    }
    sendToAll(
        manifest,
        new BatchCommand.Probe(attempt),
        results -> {
          if (results.containsValue(BatchTable.NOT_PREPARED)) {
            sendToAll(manifest, new BatchCommand.Abort(attempt), _ -> onDone.run());
          } else if (results.values().stream().noneMatch(Failure.class::isInstance)) {
            commitAttempt(home, leader, manifest, /* isDecided= */ false, _ -> onDone.run());
          } else {
            onDone.run();
          }
        });
  }

  private record CommandPayload(BatchCommand command) implements LeaderWrite.Payload {
    @Override
    public ReplicaRequest createRequest(int partition, long maxQueueNanos) {
      return new ReplicaRequest.RunBatchCommand(partition, command, maxQueueNanos);
    }

    /** The end of a lock needs no control majority, just like the gets that wait for it. */
    @Override
    public boolean failsFast() {
      return command instanceof BatchCommand.Prepare;
    }
  }
}
