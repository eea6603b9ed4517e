package io.curie.shard.record;

import io.curie.crdt.VersionVector;
import io.curie.partition.propose.WriteHolds;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Address;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.ReplicaRequest.ReadRecords;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read keys that keep changing: their leaders defer further writes to them, and once
 * all do, each reads its keys and releases its hold.
 *
 * <p>Every local write in the result arrived before the last hold began, so its causes were visible
 * before the first read began. Admissions are not deferred, so the reads must also share an epoch.
 */
final class HeldRead {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The end of the attempt.
   *
   * @param version the vector of the newest epoch that the attempt has seen
   * @param failure an error that a retry would not avoid
   * @param nextHoldTimeout the time that the holds of a retry need
   */
  record Outcome(
      boolean isConsistent,
      VersionVector version,
      @Nullable Failure failure,
      Duration nextHoldTimeout) {}

  private record Hold(Address leader, ReadRecords read) {}

  private final SiteClient siteClient;
  private final VersionVector knownVersion;
  private final BiFunction<ReadRecords, ReplicaReply.Records, @Nullable Failure> onRecords;
  private final Consumer<Outcome> callback;
  private final List<Hold> holds = new ArrayList<>();
  private @Nullable VersionVector version;
  private @Nullable Failure failure;
  private boolean isConsistent = true;
  private int pendingCallCount;
  private long firstHoldNanos;

  /** Whether each node has granted its hold and answered its read, or has named the leader. */
  private boolean hasAllAnswers = true;

  /**
   * Creates an attempt.
   *
   * @param knownVersion the vector of a published epoch. A partition that reports an older one has
   *     skipped the epochs in between, because they did not change the keys.
   */
  HeldRead(
      SiteClient siteClient,
      VersionVector knownVersion,
      BiFunction<ReadRecords, ReplicaReply.Records, @Nullable Failure> onRecords,
      Consumer<Outcome> callback) {
    this.siteClient = siteClient;
    this.knownVersion = knownVersion;
    this.onRecords = onRecords;
    this.callback = callback;
  }

  /** Runs {@code reads}, of which there is one per partition, in turn with the batches. */
  void start(List<ReadRecords> reads, long priority, Duration holdTimeout) {
    pendingCallCount = reads.size();
    for (ReadRecords read : reads) {
      int partition = read.keys().getFirst().partition();
      Address leader = siteClient.selector().selectLeader(partition);
      var request =
          new ReplicaRequest.HoldWrites(
              partition,
              read.keys().stream().map(PartitionKey::key).toList(),
              read.holdId(),
              priority,
              holdTimeout.toNanos());
      callLeader(
          leader,
          request,
          reply -> {
            if (reply instanceof ReplicaReply.WritesHeld) {
              firstHoldNanos = holds.isEmpty() ? getNowNanos() : firstHoldNanos;
              holds.add(new Hold(leader, read));
            } else {
              siteClient.selector().reportLeaderMiss(partition, leader, reply);
              hasAllAnswers &=
                  reply instanceof ReplicaReply.NotLeader(int node)
                      && node >= 0
                      && node != leader.node();
              recordRefusal(reply);
            }
            if (--pendingCallCount == 0) {
              startReads();
            }
          });
    }
  }

  /** Also runs after a refusal, to release the other holds. */
  private void startReads() {
    pendingCallCount = holds.size();
    finishIfDone();
    for (Hold hold : holds) {
      callLeader(hold.leader(), hold.read(), reply -> onReadReply(hold.read(), reply));
    }
  }

  private void onReadReply(ReadRecords read, ReplicaReply reply) {
    if (reply instanceof ReplicaReply.Records records) {
      VersionVector readVersion = records.version().max(knownVersion);
      isConsistent &= version == null || version.equals(readVersion);
      version = version == null ? readVersion : version.max(readVersion);
      if (failure == null) {
        failure = onRecords.apply(read, records);
      }
    } else {
      // A leader whose hold has expired gives this reply.
      hasAllAnswers &= reply instanceof ReplicaReply.TimedOut;
      recordRefusal(reply);
    }
    pendingCallCount--;
    finishIfDone();
  }

  private void recordRefusal(ReplicaReply reply) {
    isConsistent = false;
    if (reply instanceof ReplicaReply.Failed(Failure cause)) {
      failure = cause;
    }
  }

  private void finishIfDone() {
    if (pendingCallCount == 0) {
      callback.accept(
          new Outcome(
              isConsistent,
              version == null ? knownVersion : version,
              failure,
              computeNextHoldTimeout()));
    }
  }

  /** A failed leader must not make the others defer their writes for longer. */
  private Duration computeNextHoldTimeout() {
    long neededNanos = hasAllAnswers && !holds.isEmpty() ? 2 * (getNowNanos() - firstHoldNanos) : 0;
    return Duration.ofNanos(
        Math.clamp(neededNanos, WriteHolds.FIRST_TIMEOUT.toNanos(), CALL_TIMEOUT.toNanos()));
  }

  private long getNowNanos() {
    return siteClient.getDeadlineNanos(Duration.ZERO);
  }

  private void callLeader(Address leader, ReplicaRequest request, Consumer<ReplicaReply> onReply) {
    siteClient.call(
        leader,
        request,
        siteClient.getDeadlineNanos(CALL_TIMEOUT),
        CallClient.NEVER_CANCELLED,
        onReply);
  }
}
