package io.curie.shard.record;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.crdt.VersionVector;
import io.curie.partition.propose.BatchPriorities;
import io.curie.partition.propose.WriteHolds;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.RecordStamp;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads records that are causally consistent with each other.
 *
 * <p>It reads all keys, then checks that none has changed. If so, all values held together at the
 * instant between the two rounds, and the site's state is causally closed at every instant. If a
 * retry finds changes in only one partition, its read of that partition is such an instant, and it
 * checks only that the others have not changed since the previous attempt. Keys that keep changing
 * in several partitions get a {@link HeldRead} instead.
 */
public final class MultiGet {
  private static final int OPTIMISTIC_ATTEMPT_COUNT = 2;

  /** Optimistic attempts may wait for lagging followers, whereas a held read asks only leaders. */
  private static final Duration OPTIMISTIC_TIMEOUT = Duration.ofMillis(500);

  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private final SiteClient siteClient;
  private final EpochService epochs;
  private final Request.MultiGet request;
  private final Consumer<Response> callback;
  private final Reservation reservation;
  private final long optimisticDeadlineNanos;
  private final long deadlineNanos;
  private final List<PartitionKey> keys;
  private final List<PartitionKey> distinctKeys;
  private final BitSet partitions;
  private final Map<PartitionKey, StampedRecord> results = new HashMap<>();
  private int attemptCount;

  /** The stamps that the last optimistic attempt has read. */
  private Map<PartitionKey, RecordStamp> lastStamps = Map.of();

  /** Its age among the batches, from its first held read on, or 0. */
  private long priority;

  private Duration holdTimeout = WriteHolds.FIRST_TIMEOUT;
  private VersionVector knownVersion = VersionVector.EMPTY;

  public MultiGet(
      EpochService epochs,
      Request.MultiGet request,
      RequestContext context,
      Consumer<Response> callback) {
    siteClient = context.createCancellableClient();
    this.epochs = epochs;
    this.request = request;
    reservation = siteClient.replies().createBoundedReservation();
    this.callback =
        reservation.releaseBefore(
            response -> {
              results.clear(); // Pending calls still refer to this object.
              callback.accept(response);
            });
    optimisticDeadlineNanos = siteClient.getDeadlineNanos(OPTIMISTIC_TIMEOUT);
    deadlineNanos = siteClient.getDeadlineNanos(TIMEOUT);
    keys = new ArrayList<>(request.keys().size());
    for (String key : request.keys()) {
      keys.add(siteClient.getPartitionKey(request.table(), key));
    }
    distinctKeys = ImmutableSet.copyOf(keys).asList();
    partitions = RecordExecutor.getPartitions(distinctKeys);
  }

  public void startAttempt() {
    results.clear();
    reservation.shrinkTo(0);
    if (keys.isEmpty()) {
      respond();
    } else if (siteClient.hasPassed(deadlineNanos)) {
      callback.accept(
          new Failure(
              siteClient.selector().lacksAnyMajority() ? ErrorCode.NO_QUORUM : ErrorCode.OVERLOADED,
              "the keys keep changing, and their leaders did not answer in time"));
    } else if (++attemptCount % (OPTIMISTIC_ATTEMPT_COUNT + 1) == 0) {
      startHeldRead();
    } else {
      Scatter.start(
          siteClient,
          reservation,
          partitions,
          ReplicaReply.Records.class,
          this::createRead,
          this::onRead,
          callback);
    }
  }

  private void onRead(List<Part<ReplicaReply.Records>> parts) {
    parts.forEach(part -> addResults(selectKeys(part.partitions()), part.reply()));
    // A batch can lock a key after that key's barrier, while the read waits for another key.
    boolean hasLock = results.values().stream().anyMatch(each -> each.stamp().wasLocked());
    if ((partitions.cardinality() == 1 && !hasLock) || siteClient.snapshot() != null) {
      respond(); // One partition is read in one step, and a snapshot does not change.
      return;
    }
    Map<PartitionKey, RecordStamp> previousStamps = lastStamps;
    lastStamps = Map.copyOf(Maps.transformValues(results, StampedRecord::stamp));
    BitSet changedPartitions = findChangedPartitions(previousStamps);
    boolean hasOneChange = changedPartitions.cardinality() == 1 && !hasLock;
    Map<PartitionKey, RecordStamp> stamps = hasOneChange ? previousStamps : lastStamps;
    var checkedPartitions = (BitSet) partitions.clone();
    if (hasOneChange) {
      checkedPartitions.andNot(changedPartitions);
    }
    Scatter.start(
        siteClient,
        reservation,
        checkedPartitions,
        ReplicaReply.Checked.class,
        subset -> createCheck(subset, stamps),
        checks -> {
          if (checks.stream().allMatch(check -> check.reply().isUnchanged())) {
            respond();
          } else if (siteClient.hasPassed(optimisticDeadlineNanos)) {
            skipToHeldRead();
          } else {
            startAttempt();
          }
        },
        callback);
  }

  private BitSet findChangedPartitions(Map<PartitionKey, RecordStamp> previousStamps) {
    var changed = new BitSet();
    previousStamps.forEach(
        (key, stamp) -> {
          if (!stamp.equals(getResult(key).stamp())) {
            changed.set(key.partition());
          }
        });
    return changed;
  }

  private void skipToHeldRead() {
    attemptCount = OPTIMISTIC_ATTEMPT_COUNT;
    startAttempt();
  }

  private void startHeldRead() {
    Epoch epoch = epochs.getLatestEpoch();
    if (epoch != null) {
      knownVersion = knownVersion.max(epoch.vector());
    }
    // Waiting for its turn again would take as long as the whole backlog of batches.
    priority =
        priority == 0
            ? BatchPriorities.createReadPriority(epoch, siteClient.environment().random())
            : BatchPriorities.promotePriority(priority);
    long holdId = siteClient.environment().random().nextLong() | 1;
    List<ReplicaRequest.ReadRecords> reads =
        distinctKeys.stream()
            .collect(Collectors.groupingBy(PartitionKey::partition))
            .values()
            .stream()
            .map(
                group ->
                    new ReplicaRequest.ReadRecords(
                        group, request.fields(), request.omitsContext(), holdId))
            .toList();
    new HeldRead(siteClient, knownVersion, this::tryAddResults, this::onHeldRead)
        .start(reads, priority, holdTimeout);
  }

  private @Nullable Failure tryAddResults(
      ReplicaRequest.ReadRecords read, ReplicaReply.Records reply) {
    Failure refusal = reservation.tryAdd(reply.getSizeBytes());
    if (refusal == null) {
      addResults(read.keys(), reply);
    }
    return refusal;
  }

  private void onHeldRead(HeldRead.Outcome outcome) {
    boolean hasNewEpoch = !outcome.version().equals(knownVersion);
    knownVersion = outcome.version();
    holdTimeout = outcome.nextHoldTimeout();
    if (outcome.failure() != null) {
      callback.accept(outcome.failure());
    } else if (outcome.isConsistent()) {
      respond();
    } else if (hasNewEpoch || holdTimeout.compareTo(WriteHolds.FIRST_TIMEOUT) > 0) {
      // The keys are known to change, so only another held read is likely to succeed.
      skipToHeldRead();
    } else {
      startAttempt();
    }
  }

  private ReplicaRequest createRead(BitSet subset) {
    return new ReplicaRequest.ReadRecords(
        selectKeys(subset),
        request.fields(),
        request.omitsContext(),
        ReplicaRequest.ReadRecords.NO_HOLD);
  }

  private ReplicaRequest createCheck(BitSet subset, Map<PartitionKey, RecordStamp> stampsByKey) {
    List<PartitionKey> selectedKeys = selectKeys(subset);
    List<RecordStamp> stamps = new ArrayList<>(selectedKeys.size());
    for (PartitionKey key : selectedKeys) {
      stamps.add(Objects.requireNonNull(stampsByKey.get(key)));
    }
    return new ReplicaRequest.CheckRecords(selectedKeys, stamps);
  }

  private List<PartitionKey> selectKeys(BitSet subset) {
    List<PartitionKey> selectedKeys = new ArrayList<>();
    for (PartitionKey key : distinctKeys) {
      if (subset.get(key.partition())) {
        selectedKeys.add(key);
      }
    }
    return selectedKeys;
  }

  private void addResults(List<PartitionKey> selectedKeys, ReplicaReply.Records reply) {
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
