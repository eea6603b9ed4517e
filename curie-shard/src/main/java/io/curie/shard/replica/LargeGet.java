package io.curie.shard.replica;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Projection;
import io.curie.crdt.ReadCache;
import io.curie.crdt.VersionVector;
import io.curie.partition.Partition;
import io.curie.protocol.ErrorCode;
import io.curie.runtime.Clock;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * A get that has passed its barrier, and whose record the worker renders. It reads that record only
 * when its task starts, so a queue of them holds no records.
 */
final class LargeGet {
  /** Half of the gateway's timeout. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Clock clock;
  private final RecordRenderer renderer;
  private final Partition replica;
  private final ReplicaRequest.GetRecord request;
  private final VersionVector barrierSequences;
  private final long deadlineNanos;

  LargeGet(
      Clock clock, RecordRenderer renderer, Partition replica, ReplicaRequest.GetRecord request) {
    this.clock = clock;
    this.renderer = renderer;
    this.replica = replica;
    this.request = request;
    barrierSequences = replica.getSequences();
    deadlineNanos = clock.getMonotonicNanos() + MAX_WAIT_NANOS;
  }

  /** Returns the worker's task, whose result creates the reply on the shard's thread. */
  Supplier<Supplier<ReplicaReply>> createTask() {
    if (clock.getMonotonicNanos() > deadlineNanos) {
      return () -> LargeGet::createOverloadReply;
    }
    if (!isReadable()) {
      return () -> this::createUnreadableReply;
    }
    CrdtRecord record = replica.getRecord(request.key().key());
    if (!record.isPresent()) {
      return () -> () -> new ReplicaReply.Failed(RecordExecutor.NOT_FOUND);
    }
    VersionVector sequences = replica.getSequences();
    return () -> {
      ReadCache.Result result =
          renderer.readCache().computeResult(record, sequences, Projection.of(request.fields()));
      return () ->
          isReadable()
              ? new ReplicaReply.Found(
                  renderer.signResult(replica, request.key().key(), record, result))
              : createUnreadableReply();
    };
  }

  /** A snapshot may have replaced the replica's state since the barrier. */
  private boolean isReadable() {
    return replica.isIntact() && replica.getSequences().covers(barrierSequences);
  }

  private ReplicaReply createUnreadableReply() {
    return RecordExecutor.createUnreadable(request.key());
  }

  private static ReplicaReply createOverloadReply() {
    return new ReplicaReply.Failed(ErrorCode.OVERLOADED, "a replica has too many large reads");
  }
}
