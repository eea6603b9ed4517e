package io.curie.shard.rpc;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import io.curie.records.IndexQuery;
import io.curie.runtime.Address;
import io.curie.shard.rpc.ReplicaSelector.Assignment;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One read of a set of partitions, from any of their replicas. It succeeds only with replies that
 * cover each partition exactly once, and asks other replicas about the part of a failed call.
 */
public final class Scatter<R extends ReplicaReply> {
  /** A shard's reply about {@code partitions}. */
  public record Part<R>(BitSet partitions, R reply) {}

  /** Takes each part as it arrives. */
  public interface PartConsumer<R> {
    /** Returns null, or the failure that ends the read. */
    @Nullable Failure accept(Part<R> part);
  }

  /** Ends a call whose replica is alive but makes no progress. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

  /** Gives a suspected replica, which may have a snapshot or former terms, about 2 s to return. */
  private static final int MIN_EXPIRY_RETRY_COUNT = 20;

  private static final Failure INDEX_BUILDING =
      new Failure(ErrorCode.INDEX_BUILDING, "the index is still being built");

  private final SiteClient siteClient;

  private final Class<R> replyType;
  private final Function<BitSet, ReplicaRequest> requestFactory;
  private final PartConsumer<R> onPart;
  private final Runnable onSuccess;
  private final Consumer<? super Failure> onFailure;
  private final RetryDeadline deadline;
  private final BitSet unanswered;
  private final Map<Address, BitSet> excluded;
  private final Map<Address, BitSet> buildingByShard = new HashMap<>();
  private final Map<Address, BitSet> withoutSnapshotByShard = new HashMap<>(0);
  private final Map<Address, BitSet> withoutHistoryByShard = new HashMap<>(0);
  private final BitSet refusedForNow = new BitSet();

  /** Unlike {@link #refusedForNow}, it outlasts a retry. */
  private final BitSet everRefused = new BitSet();

  private int retryCount;
  private boolean hasFailed;

  private Scatter(
      SiteClient siteClient,
      BitSet partitions,
      Class<R> replyType,
      Function<BitSet, ReplicaRequest> requestFactory,
      PartConsumer<R> onPart,
      Runnable onSuccess,
      Consumer<? super Failure> onFailure) {
    this.siteClient = siteClient;
    this.replyType = replyType;
    this.requestFactory = requestFactory;
    this.onPart = onPart;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    deadline = new RetryDeadline(siteClient);
    // A retry lifts the exclusions, so these replicas are the last resort.
    excluded = siteClient.selector().listLeavingPartitions();
    unanswered = (BitSet) partitions.clone();
  }

  /**
   * Starts a read of {@code partitions}. One of the callbacks runs, once.
   *
   * @param reservation is charged with each reply; null if the replies are few and small
   * @param requestFactory returns the request for one shard's subset of {@code partitions}
   */
  public static <R extends ReplicaReply> void start(
      SiteClient siteClient,
      @Nullable Reservation reservation,
      BitSet partitions,
      Class<R> replyType,
      Function<BitSet, ReplicaRequest> requestFactory,
      Consumer<List<Part<R>>> onSuccess,
      Consumer<? super Failure> onFailure) {
    List<Part<R>> parts = new ArrayList<>();
    consume(
        siteClient,
        partitions,
        replyType,
        requestFactory,
        part -> {
          parts.add(part);
          return reservation == null ? null : reservation.tryAdd(part.reply().getSizeBytes());
        },
        () -> onSuccess.accept(parts),
        failure -> {
          parts.clear(); // Pending calls still refer to the list.
          onFailure.accept(failure);
        });
  }

  /**
   * Starts a read of {@code partitions} that keeps no reply. One of the last two callbacks runs.
   */
  public static <R extends ReplicaReply> void consume(
      SiteClient siteClient,
      BitSet partitions,
      Class<R> replyType,
      Function<BitSet, ReplicaRequest> requestFactory,
      PartConsumer<R> onPart,
      Runnable onSuccess,
      Consumer<? super Failure> onFailure) {
    if (partitions.isEmpty()) {
      onSuccess.run();
    } else {
      new Scatter<>(siteClient, partitions, replyType, requestFactory, onPart, onSuccess, onFailure)
          .dispatch(partitions);
    }
  }

  /** Divides all of {@code partitions} among the shards that a new read would ask first. */
  public static List<Assignment> assignPartitions(SiteClient siteClient, BitSet partitions) {
    ReplicaSelector selector = siteClient.selector();
    List<Assignment> assignments =
        selector.selectReplicas(partitions, selector.listLeavingPartitions(), Integer.MAX_VALUE);
    BitSet unassigned = findUnassigned(partitions, assignments);
    if (!unassigned.isEmpty()) {
      // Its refusal starts the retries.
      assignments.add(new Assignment(siteClient.environment().address(), unassigned));
    }
    return assignments;
  }

  /** Like {@link #consume}, for one element of {@link #assignPartitions}. */
  public static <R extends ReplicaReply> void consumeAssignment(
      SiteClient siteClient,
      Assignment assignment,
      Class<R> replyType,
      Function<BitSet, ReplicaRequest> requestFactory,
      PartConsumer<R> onPart,
      Runnable onSuccess,
      Consumer<? super Failure> onFailure) {
    new Scatter<>(
            siteClient,
            assignment.partitions(),
            replyType,
            requestFactory,
            onPart,
            onSuccess,
            onFailure)
        .startCall(assignment);
  }

  /**
   * Like {@link #start}, for the partitions of {@code slow}, but asks other shards first, and
   * reports no failure.
   */
  public static <R extends ReplicaReply> void startElsewhere(
      SiteClient siteClient,
      Assignment slow,
      Class<R> replyType,
      Function<BitSet, ReplicaRequest> requestFactory,
      Consumer<List<Part<R>>> onSuccess) {
    List<Part<R>> parts = new ArrayList<>();
    PartConsumer<R> onPart =
        part -> {
          parts.add(part);
          return null;
        };
    var scatter =
        new Scatter<>(
            siteClient,
            slow.partitions(),
            replyType,
            requestFactory,
            onPart,
            () -> onSuccess.accept(parts),
            _ -> {});
    scatter.excluded.computeIfAbsent(slow.shard(), _ -> new BitSet()).or(slow.partitions());
    scatter.dispatch(slow.partitions());
  }

  /** Starts a read of one partition. */
  public static <R extends ReplicaReply> void start(
      SiteClient siteClient,
      int partition,
      Class<R> replyType,
      ReplicaRequest request,
      Consumer<R> onSuccess,
      Consumer<? super Failure> onFailure) {
    var partitions = new BitSet();
    partitions.set(partition);
    start(
        siteClient,
        /* reservation= */ null,
        partitions,
        replyType,
        _ -> request,
        parts -> onSuccess.accept(parts.getFirst().reply()),
        onFailure);
  }

  private void dispatch(BitSet partitions) {
    if (hasFailed) {
      return;
    }
    if (siteClient.isCancelled().getAsBoolean()) {
      fail(CallClient.CANCELLED);
      return;
    }
    int unavailablePartition = siteClient.selector().findUnavailablePartition(partitions);
    if (unavailablePartition >= 0 && requestFactory.apply(partitions).needsMajority()) {
      fail(createNoQuorumFailure(unavailablePartition));
      return;
    }
    List<Assignment> assignments =
        siteClient.selector().selectReplicas(partitions, excluded, Integer.MAX_VALUE);
    BitSet unassigned = findUnassigned(partitions, assignments);
    if (!unassigned.isEmpty()) {
      retryLater(unassigned);
    }
    // The local call is first in the list. It starts last, so that the others overlap with it.
    for (int index = assignments.size() - 1; index >= 0 && !hasFailed; index--) {
      startCall(assignments.get(index));
    }
  }

  private static BitSet findUnassigned(BitSet partitions, List<Assignment> assignments) {
    BitSet unassigned = (BitSet) partitions.clone();
    assignments.forEach(assignment -> unassigned.andNot(assignment.partitions()));
    return unassigned;
  }

  private void startCall(Assignment assignment) {
    siteClient.call(
        assignment.shard(),
        requestFactory.apply(assignment.partitions()),
        siteClient.getDeadlineNanos(CALL_TIMEOUT),
        () -> hasFailed || siteClient.isCancelled().getAsBoolean(),
        reply -> onReply(assignment, reply));
  }

  /** Handles {@code partitions}, none of whose replicas has served them. */
  private void retryLater(BitSet partitions) {
    // A replica that has refused may have the index.
    if (isBuilding(partitions) && !partitions.intersects(refusedForNow)) {
      fail(INDEX_BUILDING);
    } else if (retryCount >= MIN_EXPIRY_RETRY_COUNT && isSnapshotLost(partitions, refusedForNow)) {
      fail(SnapshotRef.LOST);
    } else {
      excluded.values().forEach(refused -> refused.andNot(partitions));
      refusedForNow.andNot(partitions);
      siteClient.scheduleRetry(++retryCount, () -> dispatch(partitions));
    }
  }

  /** Returns whether two replicas lack a partition's snapshot, or one while none asks for time. */
  private boolean isSnapshotLost(BitSet partitions, BitSet delayed) {
    return partitions.stream()
        .anyMatch(
            partition ->
                countShards(withoutSnapshotByShard, partition) > (delayed.get(partition) ? 1 : 0));
  }

  private static long countShards(Map<Address, BitSet> partitionsByShard, int partition) {
    return partitionsByShard.values().stream().filter(listed -> listed.get(partition)).count();
  }

  /** One replica's answer proves nothing, because a refilled node builds its indexes alone. */
  private boolean isBuilding(BitSet partitions) {
    return partitions.stream().anyMatch(partition -> countShards(buildingByShard, partition) > 1);
  }

  private void onReply(Assignment assignment, ReplicaReply reply) {
    if (hasFailed) {
      return;
    }
    deadline.recordReply(reply);
    switch (reply) {
      case ReplicaReply.Failed(Failure failure) -> {
        // Another replica may have built the index earlier. If none has, this one is asked again.
        if (failure.equals(IndexQuery.HISTORY_MISSING)
            && (recordMissingHistory(assignment) || awaitsOtherReplicas(assignment.partitions()))
            && !deadline.hasPassed()) {
          reassign(assignment, assignment.partitions());
        } else {
          fail(failure);
        }
      }
      case ReplicaReply.Unreadable(BitSet refused) -> onRefusal(assignment, refused);
      case ReplicaReply.TimedOut(BitSet refused) -> onRefusal(assignment, refused);
      case ReplicaReply.SnapshotMissing(BitSet missing) -> {
        withoutSnapshotByShard.computeIfAbsent(assignment.shard(), _ -> new BitSet()).or(missing);
        reassign(assignment, missing);
      }
      case ReplicaReply.Unknown _, ReplicaReply.NotSent _ ->
          reassign(assignment, assignment.partitions());
      case ReplicaReply.IndexBuilding _ -> {
        buildingByShard
            .computeIfAbsent(assignment.shard(), _ -> new BitSet())
            .or(assignment.partitions());
        reassign(assignment, assignment.partitions());
      }
      default -> addPart(new Part<>(assignment.partitions(), replyType.cast(reply)));
    }
  }

  /** Returns false if the shard had already lacked the history of all those partitions. */
  private boolean recordMissingHistory(Assignment assignment) {
    BitSet refused = withoutHistoryByShard.computeIfAbsent(assignment.shard(), _ -> new BitSet());
    int oldCount = refused.cardinality();
    refused.or(assignment.partitions());
    return refused.cardinality() > oldCount;
  }

  /** One replica may have been refilled, while the others are busy or briefly unreachable. */
  private boolean awaitsOtherReplicas(BitSet partitions) {
    return retryCount < MIN_EXPIRY_RETRY_COUNT
        && partitions.stream()
            .allMatch(
                partition ->
                    countShards(withoutHistoryByShard, partition) == 1
                        && siteClient.selector().countReplicas(partition) > 1);
  }

  private void addPart(Part<R> part) {
    Failure refusal = onPart.accept(part);
    if (refusal != null) {
      fail(refusal);
      return;
    }
    unanswered.andNot(part.partitions());
    if (unanswered.isEmpty()) {
      onSuccess.run();
    }
  }

  private void onRefusal(Assignment assignment, BitSet refused) {
    refusedForNow.or(refused);
    everRefused.or(refused);
    reassign(assignment, refused);
  }

  private void reassign(Assignment assignment, BitSet refused) {
    excluded.computeIfAbsent(assignment.shard(), _ -> new BitSet()).or(refused);
    // One slow call can outlast the deadline, so each replica is asked once in any case.
    if (deadline.hasPassed() && retryCount > 0) {
      Failure timeout =
          isSnapshotLost(refused, everRefused)
              ? SnapshotRef.LOST
              : deadline.createFailure(refused.nextSetBit(0));
      fail(isBuilding(refused) ? INDEX_BUILDING : timeout);
    } else {
      dispatch(assignment.partitions());
    }
  }

  private void fail(Failure failure) {
    hasFailed = true;
    onFailure.accept(failure);
  }

  public static Failure createNoQuorumFailure(int partition) {
    return new Failure(
        ErrorCode.NO_QUORUM, "partition " + partition + " has no reachable majority in this site");
  }
}
