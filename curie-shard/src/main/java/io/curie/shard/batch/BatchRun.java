package io.curie.shard.batch;

import io.curie.control.api.Epoch;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.partition.propose.BatchLeader;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.BatchManifest;
import io.curie.partition.state.BatchTable;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request for a batch in its home's leader. It makes attempts until one has a result. */
final class BatchRun {
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(2).toNanos();
  private static final int MAX_BACKOFF_SHIFT = 5;
  private static final Failure EPOCH_TIMEOUT =
      new Failure(ErrorCode.OVERLOADED, "the site did not start an epoch in time for the batch");
  private static final Failure EPOCHS_STOPPED =
      new Failure(
          ErrorCode.NO_QUORUM,
          "a batch of several partitions needs a majority in every partition of the site");
  private static final List<Failure> RETRIED_REFUSALS =
      List.of(BatchTable.CONFLICT, BatchLeader.HELD, BatchAttempt.VOTE_TIMEOUT);

  private final BatchCoordinator coordinator;
  private final SiteClient siteClient;
  private final Partition home;
  private final ReplicaRequest.WriteBatch request;
  private final RecordExecutor records;
  private final Consumer<ReplicaReply> callback;
  private final SortedMap<Integer, List<BatchIntent.Part>> partsByPartition = new TreeMap<>();
  private final long deadlineNanos;
  private final long priority;
  private int retryCount;
  private boolean hasClaims;

  BatchRun(
      BatchCoordinator coordinator,
      SiteClient siteClient,
      Partition home,
      ReplicaRequest.WriteBatch request,
      RecordExecutor records,
      Consumer<ReplicaReply> callback) {
    this.coordinator = coordinator;
    this.siteClient = siteClient;
    this.home = home;
    this.request = request;
    this.records = records;
    this.callback = callback;
    deadlineNanos = siteClient.getDeadlineNanos(Duration.ofNanos(request.maxQueueNanos()));
    priority = coordinator.takePriority(request.batchId());
    for (int index = 0; index < request.writes().size(); index++) {
      WriteCommand write = request.writes().get(index);
      partsByPartition
          .computeIfAbsent(
              siteClient.getPartition(write.key().getTable(), write.key().getKey()),
              _ -> new ArrayList<>())
          .add(new BatchIntent.Part(index, write));
    }
  }

  void startAttempt() {
    BatchLeader leader = home.findBatchLeader();
    if (leader == null) {
      complete(new ApplyResult.NotLeader());
    } else if (partsByPartition.size() == 1) {
      BatchManifest manifest = createManifest(coordinator.createAttemptId());
      BatchIntent intent = createIntent(home.getId(), manifest, getWallMillis());
      runInHome(leader, new BatchCommand.Prepare(intent), this::completeOrRetry);
    } else if (siteClient.selector().lacksAnyMajority()) {
      complete(EPOCHS_STOPPED);
    } else {
      leader.getEpochHolds().acquireHold(deadlineNanos, epoch -> onHold(leader, epoch));
    }
  }

  private void onHold(BatchLeader leader, @Nullable Epoch epoch) {
    if (epoch == null && leader.isClosed()) {
      complete(new ApplyResult.NotLeader());
    } else if (epoch == null) {
      complete(siteClient.selector().lacksAnyMajority() ? EPOCHS_STOPPED : EPOCH_TIMEOUT);
    } else if (epoch.catalogEpoch() > request.catalogEpoch()) {
      leader.getEpochHolds().releaseHold();
      complete(ApplyResult.EPOCH_REFUSED);
    } else {
      new BatchAttempt(coordinator, this, leader, getWallMillis()).start();
    }
  }

  int getHome() {
    return home.getId();
  }

  BatchManifest createManifest(WriteId attempt) {
    return new BatchManifest(attempt, request.batchId(), List.copyOf(partsByPartition.keySet()));
  }

  BatchIntent createIntent(int partition, BatchManifest manifest, long timestampMillis) {
    return new BatchIntent(
        manifest.attempt(),
        home.getId(),
        priority,
        timestampMillis,
        Objects.requireNonNull(partsByPartition.get(partition)),
        partition == home.getId() ? manifest : null);
  }

  void runInHome(BatchLeader leader, BatchCommand command, Consumer<ApplyResult> onResult) {
    leader.runCommand(command, deadlineNanos, request.catalogEpoch(), onResult);
  }

  /** Follows an attempt that is aborted because of {@code failure}. */
  void handleRefusal(BatchLeader leader, Failure failure) {
    if (failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
      // Only the intent is in doubt, and it is never applied.
      retryOrFail(BatchAttempt.VOTE_TIMEOUT);
    } else if (RETRIED_REFUSALS.contains(failure)) {
      retryOrFail(failure);
    } else if (LeaderWrite.isTransient(failure.code())) {
      complete(failure);
    } else {
      // The check may have failed because an earlier attempt was applied.
      runInHome(
          leader,
          new BatchCommand.Refuse(request.batchId(), failure.toException()),
          this::completeOrRetry);
    }
  }

  /** Handles a result of the home's log that has committed no attempt of several partitions. */
  void completeOrRetry(ApplyResult result) {
    Failure failure =
        result instanceof ApplyResult.Rejected(CurieException error) ? Failure.of(error) : null;
    if (failure != null
        && (failure.equals(BatchTable.CONFLICT) || failure.equals(BatchTable.UNFINISHED))) {
      retryOrFail(failure);
    } else {
      complete(result);
    }
  }

  private void retryOrFail(Failure failure) {
    if (siteClient.hasPassed(deadlineNanos)) {
      complete(failure);
      return;
    }
    if (failure.equals(BatchTable.CONFLICT) || failure.equals(BatchLeader.HELD)) {
      claimKeys();
    } else {
      scheduleAttempt();
    }
  }

  private void scheduleAttempt() {
    long maxDelayNanos = MIN_BACKOFF_NANOS << Math.min(retryCount++, MAX_BACKOFF_SHIFT);
    siteClient.schedule(
        Duration.ofNanos(siteClient.environment().random().nextLong(maxDelayNanos)),
        this::startAttempt);
  }

  /** Waits for the batch's turn in all partitions, without the epoch, and starts an attempt. */
  private void claimKeys() {
    hasClaims = true;
    List<Response.WriteResult> results = new ArrayList<>();
    partsByPartition.forEach(
        (partition, parts) ->
            sendClaim(
                partition,
                parts.stream().map(part -> part.write().key()).toList(),
                result -> {
                  results.add(result);
                  if (results.size() == partsByPartition.size()) {
                    onClaimed(results);
                  }
                }));
  }

  private void onClaimed(List<Response.WriteResult> results) {
    if (results.stream().noneMatch(Failure.class::isInstance)) {
      startAttempt();
    } else if (results.stream()
        .allMatch(
            result -> result instanceof Response.Written || result.equals(BatchTable.CONFLICT))) {
      retryOrFail(BatchTable.CONFLICT);
    } else {
      scheduleAttempt(); // It reports the partition's failure.
    }
  }

  private void sendClaim(
      int partition, List<RecordKey> keys, Consumer<Response.WriteResult> onResult) {
    new LeaderWrite(siteClient, partition, onResult)
        .startAttempt((_, _) -> new ReplicaRequest.ClaimKeys(partition, priority, keys));
  }

  private void sendReply(ReplicaReply reply) {
    if (reply instanceof ReplicaReply.Failed(Failure failure)
        && failure.equals(ApplyResult.EPOCH_REFUSED)) {
      // The gateway sends the batch again at once, and it keeps its claims until then.
      coordinator.keepPriority(request.batchId(), priority);
    } else if (hasClaims && !(reply instanceof ReplicaReply.Written)) {
      // A prepare replaces its claim.
      partsByPartition.keySet().forEach(partition -> sendClaim(partition, List.of(), _ -> {}));
    }
    callback.accept(reply);
  }

  void complete(Response.WriteResult result) {
    sendReply(
        switch (result) {
          case Response.Written(byte[] version) -> new ReplicaReply.Written(version);
          case Failure failure -> new ReplicaReply.Failed(failure);
        });
  }

  private void complete(ApplyResult result) {
    sendReply(records.toReply(home, result));
  }

  private long getWallMillis() {
    return siteClient.environment().siteClock().getWallMillis();
  }
}
