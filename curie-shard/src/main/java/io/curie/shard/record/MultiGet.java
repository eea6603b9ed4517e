package io.curie.shard.record;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Address;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.StampedRecord;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.ReplyLimits;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.Scatter.Part;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads records that are causally consistent with each other.
 *
 * <p>It reads all keys, then checks that none has changed. If so, all values held together at the
 * instant between the two rounds, and the site's state is causally closed at every instant. Keys
 * that keep changing are instead read by their leaders at the end of one future epoch.
 */
public final class MultiGet {
  private static final int OPTIMISTIC_ATTEMPT_COUNT = 2;
  private static final long MAX_EPOCH_LEAD = 32;
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private final SiteClient siteClient;
  private final EpochService epochs;
  private final Request.MultiGet request;
  private final Consumer<Response> callback;
  private final Reservation reservation;
  private final long deadlineNanos;
  private final List<PartitionKey> keys;
  private final List<PartitionKey> distinctKeys;
  private final BitSet partitions;
  private final Map<PartitionKey, StampedRecord> results = new HashMap<>();
  private int attemptCount;
  private long epochLead = 2;
  private int pendingLeaderCount;
  private @Nullable ReplicaReply leaderRefusal;

  public MultiGet(
      SiteClient siteClient,
      EpochService epochs,
      Request.MultiGet request,
      Consumer<Response> callback) {
    this.siteClient = siteClient;
    this.epochs = epochs;
    this.request = request;
    reservation = siteClient.replies().createBoundedReservation();
    this.callback =
        reservation.releaseBefore(
            response -> {
              results.clear(); // Pending calls still refer to this object.
              callback.accept(response);
            });
    deadlineNanos = siteClient.getDeadlineNanos(TIMEOUT);
    keys =
        request.keys().stream()
            .map(key -> siteClient.getPartitionKey(request.table(), key))
            .toList();
    distinctKeys = keys.stream().distinct().toList();
    partitions = RecordExecutor.getPartitions(distinctKeys);
  }

  public void startAttempt() {
    results.clear();
    reservation.shrinkTo(0);
    Epoch epoch = epochs.getLatestEpoch();
    if (keys.isEmpty()) {
      respond();
    } else if (siteClient.hasPassed(deadlineNanos)) {
      callback.accept(
          new Failure(ErrorCode.NO_QUORUM, "the keys keep changing and the site ends no epoch"));
    } else if (++attemptCount % (OPTIMISTIC_ATTEMPT_COUNT + 1) == 0 && epoch != null) {
      readAtEndOfEpoch(epoch.number() + epochLead);
    } else {
      Scatter.start(
          siteClient,
          reservation,
          partitions,
          ReplicaReply.Records.class,
          subset -> createRead(subset, ReplicaRequest.ReadRecords.NOW),
          this::onRead,
          callback);
    }
  }

  private void onRead(List<Part<ReplicaReply.Records>> parts) {
    parts.forEach(part -> addResults(part.partitions(), part.reply()));
    if (partitions.cardinality() == 1) {
      respond(); // One partition is read in one step.
      return;
    }
    Scatter.start(
        siteClient,
        reservation,
        partitions,
        ReplicaReply.Checked.class,
        this::createCheck,
        checks -> {
          if (checks.stream().allMatch(check -> check.reply().isUnchanged())) {
            respond();
          } else {
            startAttempt();
          }
        },
        callback);
  }

  private void readAtEndOfEpoch(long epoch) {
    epochLead = Math.min(2 * epochLead, MAX_EPOCH_LEAD);
    leaderRefusal = null;
    pendingLeaderCount = partitions.cardinality();
    long callDeadlineNanos = siteClient.getDeadlineNanos(TIMEOUT.dividedBy(4));
    for (int partition : partitions.stream().toArray()) {
      var subset = new BitSet();
      subset.set(partition);
      Address leader = siteClient.selector().selectLeader(partition);
      siteClient
          .calls()
          .call(
              leader,
              createRead(subset, epoch),
              callDeadlineNanos,
              reply -> onLeaderReply(subset, leader, reply));
    }
  }

  private void onLeaderReply(BitSet subset, Address leader, ReplicaReply reply) {
    if (reply instanceof ReplicaReply.Records records) {
      Failure refusal = reservation.tryAdd(records.getSizeBytes());
      if (refusal == null) {
        addResults(subset, records);
      } else {
        leaderRefusal = new ReplicaReply.Failed(refusal);
      }
    } else {
      leaderRefusal = reply;
      siteClient.selector().reportLeaderMiss(subset.nextSetBit(0), leader, reply);
    }
    if (--pendingLeaderCount > 0) {
      return;
    }
    switch (leaderRefusal) {
      case null -> respond();
      case ReplicaReply.Failed(Failure failure) -> callback.accept(failure);
      default -> startAttempt();
    }
  }

  private ReplicaRequest createRead(BitSet subset, long epoch) {
    return new ReplicaRequest.ReadRecords(selectKeys(subset), request.fields(), epoch);
  }

  private ReplicaRequest createCheck(BitSet subset) {
    List<PartitionKey> selectedKeys = selectKeys(subset);
    return new ReplicaRequest.CheckRecords(
        selectedKeys, selectedKeys.stream().map(key -> getResult(key).stamp()).toList());
  }

  private List<PartitionKey> selectKeys(BitSet subset) {
    return distinctKeys.stream().filter(key -> subset.get(key.partition())).toList();
  }

  private void addResults(BitSet subset, ReplicaReply.Records reply) {
    List<PartitionKey> selectedKeys = selectKeys(subset);
    for (int index = 0; index < selectedKeys.size(); index++) {
      results.put(selectedKeys.get(index), reply.records().get(index));
    }
  }

  private StampedRecord getResult(PartitionKey key) {
    return Objects.requireNonNull(results.get(key));
  }

  private void respond() {
    List<@Nullable RecordData> records = new ArrayList<>(keys.size());
    long sizeBytes = 0; // A key that is listed twice is held once, but sent twice.
    for (PartitionKey key : keys) {
      RecordData record = getResult(key).record();
      records.add(record);
      sizeBytes += ReplicaReply.estimateRowBytes(record);
    }
    ReplyLimits limits = siteClient.replies().getLimits();
    Response response =
        sizeBytes > limits.maxResponseBytes()
            ? limits.createTooLargeFailure()
            : new Response.Records(records);
    callback.accept(response);
  }
}
