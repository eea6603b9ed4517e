package io.curie.shard.replica;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.curie.protocol.ErrorCode;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.GetRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs one get of a large record per iteration, so that other requests run between them. */
final class LargeGetQueue {
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(4).toNanos();

  private record Get(
      GetRecord request,
      long deadlineNanos,
      Supplier<ReplicaReply> reader,
      Consumer<ReplicaReply> callback) {}

  private final Environment environment;
  private final Queue<Get> gets = new ArrayDeque<>();
  private final Multiset<GetRecord> requests = HashMultiset.create();

  LargeGetQueue(Environment environment) {
    this.environment = environment;
  }

  boolean containsRequest(GetRecord request) {
    return !gets.isEmpty() && requests.contains(request);
  }

  /** {@code reader} must not hold the record, because the queue has no bound in bytes. */
  void addGet(GetRecord request, Supplier<ReplicaReply> reader, Consumer<ReplicaReply> callback) {
    if (gets.isEmpty()) {
      environment.scheduler().schedule(Duration.ZERO, this::runNextGet);
    }
    long deadlineNanos = environment.clock().getMonotonicNanos() + MAX_WAIT_NANOS;
    gets.add(new Get(request, deadlineNanos, reader, callback));
    requests.add(request);
  }

  private void runNextGet() {
    Get get = gets.remove();
    requests.remove(get.request());
    if (!gets.isEmpty()) {
      environment.scheduler().schedule(Duration.ZERO, this::runNextGet);
    }
    boolean isShed =
        !gets.isEmpty() && environment.clock().getMonotonicNanos() > get.deadlineNanos();
    get.callback()
        .accept(
            isShed
                ? new ReplicaReply.Failed(
                    ErrorCode.OVERLOADED, "a replica has too many large reads")
                : get.reader().get());
  }
}
