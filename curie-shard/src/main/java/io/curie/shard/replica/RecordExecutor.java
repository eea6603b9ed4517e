package io.curie.shard.replica;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.curie.crdt.ChangeCost;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Projection;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.partition.propose.BatchLeader;
import io.curie.partition.propose.LockWaiters;
import io.curie.partition.propose.WriteHolds;
import io.curie.partition.state.ApplyResult;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Worker;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.RecordStamp;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.StampedRecord;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.ReplyLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Executes writes and reads of named records on this shard's replicas. */
public final class RecordExecutor {
  public static final Failure NOT_FOUND =
      new Failure(ErrorCode.NOT_FOUND, "the record does not exist");

  static final ReplicaReply TOO_MANY_STORED_BYTES =
      new ReplicaReply.Failed(
          ErrorCode.TOO_LARGE,
          "the records have more than "
              + Limits.MAX_MULTI_GET_STORED_BYTES
              + " bytes, including the fields that are not selected; ask for fewer keys");

  private static final byte[] NO_VERSION = {};

  /** Rendering a smaller record costs at most a few times as much as receiving its request. */
  private static final int MIN_BUDGETED_GET_BYTES = 16 << 10;

  private final Clock clock;
  private final Worker worker;
  private final Partitions partitions;
  private final ReplicaMonitor monitor;
  private final ReadBatcher readBatcher;
  private final RecordRenderer versionSigner;
  private final ReplyLimits limits;
  private final RenderQueue renderQueue;
  private final Multiset<ReplicaRequest.GetRecord> largeGets;
  private final SharedGets sharedGets;
  private final RandomGenerator random;

  public RecordExecutor(
      Environment environment,
      Partitions partitions,
      ReplicaMonitor monitor,
      ReadBatcher readBatcher,
      RecordRenderer versionSigner,
      ReplyLimits limits) {
    clock = environment.clock();
    worker = environment.worker();
    renderQueue = readBatcher.getRenderQueue();
    largeGets = HashMultiset.create();
    sharedGets = new SharedGets(environment.scheduler(), this::readRecord);
    random = environment.random();
    this.monitor = monitor;
    this.partitions = partitions;
    this.readBatcher = readBatcher;
    this.versionSigner = versionSigner;
    this.limits = limits;
  }

  public void writeRecord(ReplicaRequest.WriteRecord request, Consumer<ReplicaReply> callback) {
    Partition replica = partitions.get(request.partition());
    if (replica == null) {
      callback.accept(new ReplicaReply.NotLeader(-1));
    } else {
      long deadlineNanos = clock.getMonotonicNanos() + request.maxQueueNanos();
      proposeWrite(replica, request, deadlineNanos, request.maxQueueNanos(), callback);
    }
  }

  private void proposeWrite(
      Partition replica,
      ReplicaRequest.WriteRecord request,
      long deadlineNanos,
      long maxQueueNanos,
      Consumer<ReplicaReply> callback) {
    replica.write(
        request.command(),
        maxQueueNanos,
        request.catalogEpoch(),
        result -> {
          if (result instanceof ApplyResult.Locked(RecordKey key)
              && clock.getMonotonicNanos() < deadlineNanos) {
            Runnable retry =
                () -> {
                  long remainingNanos = Math.max(0, deadlineNanos - clock.getMonotonicNanos());
                  proposeWrite(replica, request, deadlineNanos, remainingNanos, callback);
                };
            BatchLeader leader = replica.findBatchLeader();
            if (leader == null) {
              retry.run();
            } else {
              leader.getQueue().awaitWriteTurn(key, retry);
            }
          } else {
            callback.accept(toReply(replica, result));
          }
        });
  }

  private static void awaitUnlock(Partition replica, RecordKey key, Consumer<Boolean> callback) {
    LockWaiters waiters = replica.findLockWaiters(key);
    if (waiters == null) {
      callback.accept(true);
    } else {
      waiters.awaitUnlock(key, callback);
    }
  }

  /** Returns the reply to a write that {@code replica} has ended with {@code result}. */
  public ReplicaReply toReply(Partition replica, ApplyResult result) {
    return switch (result) {
      case ApplyResult.Applied applied ->
          new ReplicaReply.Written(
              versionSigner.signVersion(replica, applied.version()),
              replica.isAbsorbingBurst(),
              replica.getFollowerLagPercent());
      case ApplyResult.Acknowledged _ -> new ReplicaReply.Written(NO_VERSION);
      case ApplyResult.Locked _ ->
          new ReplicaReply.Failed(ErrorCode.OVERLOADED, "an atomic batch kept the key locked");
      case ApplyResult.Rejected(CurieException error) -> new ReplicaReply.Failed(Failure.of(error));
      case ApplyResult.NotLeader _, ApplyResult.NoQuorum _ ->
          new ReplicaReply.NotLeader(replica.getLeaderNode());
      case ApplyResult.Unknown _ -> new ReplicaReply.Unknown();
    };
  }

  public void getRecord(
      ReplicaRequest.GetRecord request, RecordRenderer renderer, Consumer<ReplicaReply> callback) {
    sharedGets.readRecord(request, renderer, callback);
  }

  private void readRecord(
      ReplicaRequest.GetRecord request, RecordRenderer renderer, Consumer<ReplicaReply> callback) {
    RecordKey key = request.key().key();
    monitor.awaitReplica(
        request.key().partition(),
        key,
        replica -> {
          if (replica == null) {
            callback.accept(createUnreadable(request.key()));
            return;
          }
          // The cache may not hold a large record, so even measuring it can take long.
          boolean isKnownLarge = !largeGets.isEmpty() && largeGets.contains(request);
          CrdtRecord record = isKnownLarge ? null : replica.borrowRecord(key);
          if (record == null || isLargeRead(record, request)) {
            submitLargeGet(replica, request, renderer, callback);
          } else {
            callback.accept(renderReply(replica, record, request, renderer));
          }
        });
  }

  private void submitLargeGet(
      Partition replica,
      ReplicaRequest.GetRecord request,
      RecordRenderer renderer,
      Consumer<ReplicaReply> callback) {
    largeGets.add(request);
    renderQueue.submitRead(
        new RenderQueue.Read(
            request.getClass(),
            List.of(request.key()),
            CallClient.NEVER_CANCELLED,
            reply -> {
              largeGets.remove(request);
              callback.accept(reply);
            }),
        _ -> replica,
        () ->
            renderReply(
                replica,
                renderQueue.chargeRecord(replica.getRecord(request.key().key())),
                request,
                renderer));
  }

  private static ReplicaReply renderReply(
      Partition replica,
      CrdtRecord record,
      ReplicaRequest.GetRecord request,
      RecordRenderer renderer) {
    return ReplicaCall.catchFailure(
        () -> {
          RecordData data =
              renderer.render(
                  replica,
                  request.key().key(),
                  record,
                  Projection.of(request.fields()),
                  request.omitsContext());
          return data == null ? new ReplicaReply.Failed(NOT_FOUND) : new ReplicaReply.Found(data);
        });
  }

  private boolean isLargeRead(CrdtRecord record, ReplicaRequest.GetRecord request) {

    return isLargeSize(record.getSizeBytes())
        && isLargeSize(ChangeCost.estimateReadBytes(record, request.fields()));
  }

  private boolean isLargeSize(long sizeBytes) {
    return sizeBytes >= MIN_BUDGETED_GET_BYTES || worker.isLarge(sizeBytes);
  }

  /** Replies once the older batches, and those that had locked the keys, have ended. */
  public void holdWrites(ReplicaRequest.HoldWrites request, Consumer<ReplicaReply> callback) {
    Partition replica = partitions.get(request.partition());
    BatchLeader batches = replica == null ? null : replica.findBatchLeader();
    if (batches == null) {
      startHold(request, true, callback);
    } else {
      batches
          .getQueue()
          .awaitReadTurn(
              request.priority(), request.keys(), isNext -> startHold(request, isNext, callback));
    }
  }

  private void startHold(
      ReplicaRequest.HoldWrites request, boolean isNext, Consumer<ReplicaReply> callback) {
    Partition replica = partitions.get(request.partition());
    WriteHolds holds = findWriteHolds(request.partition());
    if (replica == null || holds == null || !isNext) {
      callback.accept(createNotLeader(request.partition()));
      return;
    }
    holds.addHold(
        request.holdId(),
        request.priority(),
        request.keys(),
        Duration.ofNanos(request.timeoutNanos()));
    awaitUnlocks(
        replica,
        request.keys().stream().filter(key -> replica.findLockWaiters(key) != null).iterator(),
        isUnlocked ->
            callback.accept(
                isUnlocked ? new ReplicaReply.WritesHeld() : createNotLeader(request.partition())));
  }

  private static void awaitUnlocks(
      Partition replica, Iterator<RecordKey> keys, Consumer<Boolean> callback) {
    if (!keys.hasNext()) {
      callback.accept(true);
      return;
    }
    awaitUnlock(
        replica,
        keys.next(),
        isUnlocked -> {
          if (isUnlocked) {
            awaitUnlocks(replica, keys, callback);
          } else {
            callback.accept(false);
          }
        });
  }

  public void readRecords(
      ReplicaRequest.ReadRecords request, RecordRenderer renderer, ReplicaCall call) {
    Class<?> kind =
        request.holdId() == ReplicaRequest.ReadRecords.NO_HOLD
            ? ReplicaRequest.ReadRecords.class
            : RenderQueue.HELD_READ_KIND;
    readBatcher.readKeys(
        new RenderQueue.Read(
            kind,
            request.keys(),
            call::isCancelled,
            reply -> call.accept(releaseHold(request, reply))),
        replicas ->
            hasLostHold(request)
                ? createNotLeader(request.keys().getFirst().partition())
                : render(request, renderer, replicas::get));
  }

  /** The result of such a request would be discarded, so it is not rendered. */
  private boolean hasLostHold(ReplicaRequest.ReadRecords request) {
    if (request.holdId() == ReplicaRequest.ReadRecords.NO_HOLD || request.keys().isEmpty()) {
      return false;
    }
    WriteHolds holds = findWriteHolds(request.keys().getFirst().partition());
    return holds == null || !holds.hasHold(request.holdId());
  }

  /** Returns {@code reply}, or a refusal if the request's hold ended before the read. */
  private ReplicaReply releaseHold(ReplicaRequest.ReadRecords request, ReplicaReply reply) {
    if (request.holdId() == ReplicaRequest.ReadRecords.NO_HOLD || request.keys().isEmpty()) {
      return reply;
    }
    int partition = request.keys().getFirst().partition();
    WriteHolds holds = findWriteHolds(partition);
    return holds != null && holds.releaseHold(request.holdId())
        ? reply
        : createNotLeader(partition);
  }

  private @Nullable WriteHolds findWriteHolds(int partition) {
    Partition replica = partitions.get(partition);
    return replica == null ? null : replica.findWriteHolds();
  }

  private ReplicaReply createNotLeader(int partition) {
    Partition replica = partitions.get(partition);
    return new ReplicaReply.NotLeader(replica == null ? -1 : replica.getLeaderNode());
  }

  private ReplicaReply render(
      ReplicaRequest.ReadRecords request,
      RecordRenderer renderer,
      IntFunction<Partition> replicas) {
    List<StampedRecord> records = new ArrayList<>(request.keys().size());
    Projection projection = Projection.of(request.fields());
    long storedBytes = 0;
    long maxStoredBytes = drawStoredLimit(renderer, Limits.MAX_MULTI_GET_STORED_BYTES);
    VersionVector version = VersionVector.EMPTY;
    long sizeBytes = 0;
    for (PartitionKey key : request.keys()) {
      Partition replica = replicas.apply(key.partition());
      CrdtRecord record = renderQueue.chargeRecord(replica.borrowRecord(key.key()));
      storedBytes += record.getSizeBytes();
      if (storedBytes > maxStoredBytes) {
        return TOO_MANY_STORED_BYTES;
      }
      RecordData data =
          renderer.render(replica, key.key(), record, projection, request.omitsContext());
      records.add(new StampedRecord(data, RecordStamp.of(replica, key.key(), record)));
      version = version.max(replica.getVersion());
      sizeBytes += ReplicaReply.estimateRowBytes(data);
      if (sizeBytes > limits.maxResponseBytes()) {
        return new ReplicaReply.Failed(limits.createTooLargeFailure());
      }
    }
    return new ReplicaReply.Records(records, version);
  }

  /**
   * Returns a limit on whole records. It is random for a restricted token, which could otherwise
   * bisect it, and so measure hidden fields and other records.
   */
  long drawStoredLimit(RecordRenderer renderer, long minBytes) {
    return renderer.access() == null ? minBytes : minBytes + random.nextLong(minBytes / 2);
  }

  public void previewImports(
      ReplicaRequest.PreviewImports request, RecordRenderer renderer, ReplicaCall call) {
    new PreviewExecutor(
            readBatcher,
            limits,
            drawStoredLimit(renderer, limits.maxResponseBytes()),
            renderer.access())
        .previewImports(request, call);
  }

  public void checkRecords(ReplicaRequest.CheckRecords request, ReplicaCall call) {
    readBatcher.readKeys(
        new RenderQueue.Read(request.getClass(), request.keys(), call::isCancelled, call),
        replicas -> new ReplicaReply.Checked(areUnchanged(request, replicas)));
  }

  /** Applied deltas are committed, so only a negative result needs a barrier. */
  public void checkTip(ReplicaRequest.CheckTip request, Consumer<ReplicaReply> callback) {
    Partition replica = partitions.get(request.partition());
    if (replica != null && replica.isIntact() && replica.containsTip(request.tip())) {
      callback.accept(new ReplicaReply.Checked(true));
      return;
    }
    var required = new BitSet();
    required.set(request.partition());
    readBatcher.read(
        required,
        callback,
        replicas ->
            new ReplicaReply.Checked(replicas.get(request.partition()).containsTip(request.tip())));
  }

  private boolean areUnchanged(ReplicaRequest.CheckRecords request, ReadBatcher.Replicas replicas) {
    for (int index = 0; index < request.keys().size(); index++) {
      PartitionKey key = request.keys().get(index);
      Partition replica = replicas.get(key.partition());
      CrdtRecord record = renderQueue.chargeRecord(replica.borrowRecord(key.key()));
      if (!request.stamps().get(index).isCurrent(replica, key.key(), record)) {
        return false;
      }
    }
    return true;
  }

  public static BitSet getPartitions(List<PartitionKey> keys) {
    var partitions = new BitSet();
    keys.forEach(key -> partitions.set(key.partition()));
    return partitions;
  }

  private static ReplicaReply createUnreadable(PartitionKey key) {
    return new ReplicaReply.Unreadable(getPartitions(List.of(key)));
  }
}
