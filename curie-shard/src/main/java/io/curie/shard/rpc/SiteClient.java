package io.curie.shard.rpc;

import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.protocol.Partitioner;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Environment;
import io.curie.shard.overload.LoadShedder;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The means of calling the shards of the local site, which the operations of a gateway share.
 *
 * @param isCancelled cancels the calls of each {@link Scatter} and broadcast
 * @param restriction what the replicas apply to each {@link #call}
 * @param snapshot unless null, what each {@link #call} reads
 */
public record SiteClient(
    Environment environment,
    CallClient calls,
    ReplicaSelector selector,
    ReplyBudget replies,
    LoadShedder admission,
    BooleanSupplier isCancelled,
    Restriction restriction,
    @Nullable SnapshotRef snapshot) {
  /** How long an operation retries. It spans several elections. */
  static final Duration RETRY_TIMEOUT = Duration.ofSeconds(4);

  public static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private static final int MAX_RETRY_DELAY_FACTOR = 5;

  /** The age of a route or a shared count. A query may miss the changes of the last second. */
  public static final Duration MAX_STALENESS = Duration.ofMillis(900);

  public SiteClient(
      Environment environment,
      CallClient calls,
      ReplicaSelector selector,
      ReplyBudget replies,
      LoadShedder admission) {
    this(
        environment,
        calls,
        selector,
        replies,
        admission,
        CallClient.NEVER_CANCELLED,
        Restriction.NONE,
        /* snapshot= */ null);
  }

  public SiteClient withCancellation(BooleanSupplier condition) {
    return new SiteClient(
        environment, calls, selector, replies, admission, condition, restriction, snapshot);
  }

  public SiteClient withRestriction(Restriction newRestriction) {
    return new SiteClient(
        environment, calls, selector, replies, admission, isCancelled, newRestriction, snapshot);
  }

  public SiteClient withSnapshot(SnapshotRef newSnapshot) {
    return new SiteClient(
        environment, calls, selector, replies, admission, isCancelled, restriction, newSnapshot);
  }

  /** Returns the client for calls without a restriction. A client's reads use {@link #call}. */
  @Override
  public CallClient calls() {
    if (!restriction.isEmpty()) {
      throw new IllegalStateException("a call would bypass the token's restriction");
    }
    return calls;
  }

  /** Starts a {@link CallClient#call} to which the replica applies the {@link #restriction}. */
  public void call(
      Address destination,
      ReplicaRequest request,
      long deadlineNanos,
      BooleanSupplier isCallCancelled,
      Consumer<ReplicaReply> callback) {
    calls.call(destination, wrapRequest(request), deadlineNanos, isCallCancelled, callback);
  }

  private ReplicaRequest wrapRequest(ReplicaRequest request) {
    ReplicaRequest inner =
        restriction.isEmpty() ? request : new ReplicaRequest.Restricted(restriction, request);
    return snapshot == null ? inner : new ReplicaRequest.AtSnapshot(snapshot.id(), inner);
  }

  public long getDeadlineNanos(Duration timeout) {
    return environment.clock().getMonotonicNanos() + timeout.toNanos();
  }

  public boolean hasPassed(long deadlineNanos) {
    return environment.clock().getMonotonicNanos() >= deadlineNanos;
  }

  public void schedule(Duration delay, Runnable task) {
    environment.scheduler().schedule(delay, task);
  }

  /** Sends an idempotent request to every shard of the site, and collects the replies. */
  public void broadcast(
      Function<Address, ReplicaRequest> requestFactory,
      Duration timeout,
      Consumer<Map<Address, ReplicaReply>> callback) {
    Set<Address> shards = new LinkedHashSet<>(selector.listShards());
    shards.add(environment.address());
    Map<Address, ReplicaReply> replies = new LinkedHashMap<>();
    for (Address shard : shards) {
      callAcrossRestart(
          shard,
          requestFactory.apply(shard),
          getDeadlineNanos(timeout),
          reply -> {
            replies.put(shard, reply);
            if (replies.size() == shards.size()) {
              callback.accept(replies);
            }
          });
    }
  }

  /** Repeats the call if {@code shard} has restarted since the last one, and so did not run it. */
  public void callAcrossRestart(
      Address shard, ReplicaRequest request, long deadlineNanos, Consumer<ReplicaReply> callback) {
    calls.callFixedShard(
        shard,
        wrapRequest(request),
        deadlineNanos,
        isCancelled,
        reply -> {
          if (reply instanceof ReplicaReply.Unknown
              && !calls.isSuspected(shard)
              && !hasPassed(deadlineNanos)) {
            calls.callFixedShard(shard, wrapRequest(request), deadlineNanos, isCancelled, callback);
          } else {
            callback.accept(reply);
          }
        });
  }

  /** Schedules {@code retry} after a delay that grows with {@code failureCount}. */
  void scheduleRetry(int failureCount, Runnable retry) {
    schedule(RETRY_DELAY.multipliedBy(Math.min(failureCount, MAX_RETRY_DELAY_FACTOR)), retry);
  }

  public int getPartition(String table, String key) {
    return Partitioner.getPartition(table, key, environment.cluster().partitionCount());
  }

  public PartitionKey getPartitionKey(String table, String key) {
    return new PartitionKey(getPartition(table, key), RecordKey.of(table, key));
  }

  public BitSet getAllPartitions() {
    return selector.getAllPartitions();
  }

  /** Returns the other sites' elements of {@code times} by name; a missing one is 0. */
  public Map<String, Long> nameOtherSites(List<Long> times) {
    List<ClusterConfig.Site> sites = environment.cluster().sites();
    Map<String, Long> timesByName = new LinkedHashMap<>();
    for (int site = 0; site < sites.size(); site++) {
      if (site != environment.address().site()) {
        timesByName.put(sites.get(site).name(), site < times.size() ? times.get(site) : 0L);
      }
    }
    return Collections.unmodifiableMap(timesByName);
  }
}
