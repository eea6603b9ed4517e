package io.curie.shard.record;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Response.WriteResult;
import io.curie.shard.overload.RequestSize;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Runs the operations of one bulk: those on different keys concurrently, those on one key in order.
 *
 * <p>After a transient failure the key's later operations are not attempted, because the failed one
 * may still be applied, by the log or by the client's retry of the bulk.
 *
 * <p>Other clients' writes queue behind the operations in flight, so those are bounded by their
 * expanded size. An operation's cost also depends on its record and indexes, which only the
 * completion rate shows.
 *
 * <p>Two replicas commit a write, so a sustained load would leave a slower third one behind, until
 * it needed whole snapshots. The response is therefore delayed in proportion to that lag.
 */
final class BulkWrite {
  /** Starts the operation at {@code index}. */
  interface OperationWriter {
    void write(
        int index, RequestSize size, IntConsumer onFollowerLag, Consumer<WriteResult> callback);
  }

  private static final int MIN_WINDOW_OPERATION_COUNT = 8;
  private static final int MAX_WINDOW_OPERATION_COUNT = 1024;

  /**
   * The window holds the operations that complete, at the bulk's rate so far, in this time plus
   * twice the latency of its first result. The second term lets it grow on a slow disk.
   */
  private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  /** The delay of the response rises from 0 to its maximum between these lags. */
  private static final int MIN_DELAYING_LAG_PERCENT = 15;

  private static final int FULL_DELAY_LAG_PERCENT = 60;

  /** It is far below the clients' timeouts, so a very slow follower is still left behind. */
  private static final Duration MAX_RESPONSE_DELAY = Duration.ofSeconds(1);

  private static final int NO_SUCCESSOR = 0;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SiteClient siteClient;
  private final Request.Bulk bulk;
  private final RequestSize bulkSize;
  private final OperationWriter writer;
  private final Consumer<Response> callback;
  private final long startNanos;
  private final long deadlineNanos;
  private final Runnable startTrigger;
  private final WriteResult[] results;

  /** For each operation, the index of the next one on the same key. */
  private final int[] successors;

  private final Queue<Integer> readyIndexes = new ArrayDeque<>();

  /** Spares the other operations of an unavailable partition a timeout each. */
  private final Map<Integer, Failure> failuresByPartition = new HashMap<>();

  private int runningCount;
  private long runningBytes;
  private int completedCount;
  private int followerLagPercent;
  private long firstLatencyNanos;

  BulkWrite(
      SiteClient siteClient,
      Request.Bulk bulk,
      RequestSize bulkSize,
      OperationWriter writer,
      Consumer<Response> callback) {
    this.siteClient = siteClient;
    this.bulk = bulk;
    this.bulkSize = bulkSize;
    this.writer = writer;
    this.callback = callback;
    startNanos = siteClient.environment().clock().getMonotonicNanos();
    deadlineNanos = siteClient.getDeadlineNanos(TIMEOUT);
    startTrigger = siteClient.environment().scheduler().createTrigger(this::startOperations);
    results = new WriteResult[bulk.operations().size()];
    successors = new int[results.length];
    Map<String, Integer> lastIndexByKey = HashMap.newHashMap(results.length);
    for (int index = 0; index < results.length; index++) {
      Integer predecessor = lastIndexByKey.put(bulk.operations().get(index).key(), index);
      if (predecessor == null) {
        readyIndexes.add(index);
      } else {
        successors[predecessor] = index;
      }
    }
  }

  /** Returns whether {@code bulk} exceeds the first window, so that its results pace it. */
  static boolean isPaced(Request.Bulk bulk) {
    return bulk.operations().size() > MIN_WINDOW_OPERATION_COUNT;
  }

  void startOperations() {
    if (runningCount == 0 && readyIndexes.isEmpty()) {
      sendResponse();
      return;
    }
    int windowCount = getWindowOperationCount();
    while (runningCount < windowCount
        && runningBytes < RequestSize.BULK_WINDOW_BYTES
        && !readyIndexes.isEmpty()) {
      int index = readyIndexes.remove();
      runningCount++;
      Failure failure =
          failuresByPartition.isEmpty() ? null : failuresByPartition.get(getPartition(index));
      if (failure != null) {
        onResult(index, failure);
      } else if (siteClient.hasPassed(deadlineNanos)) {
        onResult(index, new Failure(ErrorCode.OVERLOADED, "the bulk timed out before this write"));
      } else {
        startOperation(index);
      }
    }
  }

  private void sendResponse() {
    int excessPercent =
        Math.min(followerLagPercent, FULL_DELAY_LAG_PERCENT) - MIN_DELAYING_LAG_PERCENT;
    if (excessPercent <= 0) {
      callback.accept(createResponse());
      return;
    }
    Duration delay =
        MAX_RESPONSE_DELAY
            .multipliedBy(excessPercent)
            .dividedBy(FULL_DELAY_LAG_PERCENT - MIN_DELAYING_LAG_PERCENT);
    siteClient.environment().scheduler().schedule(delay, () -> callback.accept(createResponse()));
  }

  private int getWindowOperationCount() {
    long elapsedNanos = siteClient.environment().clock().getMonotonicNanos() - startNanos;
    if (firstLatencyNanos == 0 && completedCount > 0) {
      firstLatencyNanos = elapsedNanos;
    }
    return Math.clamp(
        completedCount * (WINDOW_NANOS + 2 * firstLatencyNanos) / Math.max(1, elapsedNanos),
        MIN_WINDOW_OPERATION_COUNT,
        MAX_WINDOW_OPERATION_COUNT);
  }

  private void startOperation(int index) {
    RequestSize size = bulkSize.getOperationSize(index);
    Failure violation = size.findViolation();
    if (violation != null) {
      onResult(index, violation);
      return;
    }
    runningBytes += bulkSize.getWindowBytes(index);
    writer.write(
        index,
        size,
        percent -> followerLagPercent = Math.max(followerLagPercent, percent),
        result -> {
          runningBytes -= bulkSize.getWindowBytes(index);
          onResult(index, result);
        });
  }

  private void onResult(int index, WriteResult result) {
    runningCount--;
    completedCount++;
    results[index] = result;
    if (result instanceof Failure failure && LeaderWrite.isTransient(failure.code())) {
      skipSuccessors(index, failure.code());
    } else if (successors[index] != NO_SUCCESSOR) {
      readyIndexes.add(successors[index]);
    }
    startTrigger.run();
  }

  private void skipSuccessors(int failedIndex, ErrorCode code) {
    ErrorCode skippedCode = code.isOutcomeUnknown() ? ErrorCode.NO_QUORUM : code;
    if (skippedCode == ErrorCode.NO_QUORUM) {
      failuresByPartition.computeIfAbsent(
          getPartition(failedIndex), Scatter::createNoQuorumFailure);
    }
    var skipped = new Failure(skippedCode, "not attempted: an earlier operation on its key failed");
    for (int index = successors[failedIndex]; index != NO_SUCCESSOR; index = successors[index]) {
      results[index] = skipped;
    }
  }

  private int getPartition(int index) {
    return siteClient.getPartition(bulk.table(), bulk.operations().get(index).key());
  }

  private Response createResponse() {
    List<WriteResult> resultList = Arrays.asList(results);
    return results.length > 0 && resultList.stream().allMatch(BulkWrite::isKeyReuse)
        ? results[0]
        : new Response.BulkResults(resultList);
  }

  private static boolean isKeyReuse(WriteResult result) {
    return result instanceof Failure failure && failure.code() == ErrorCode.IDEMPOTENCY_KEY_REUSED;
  }
}
