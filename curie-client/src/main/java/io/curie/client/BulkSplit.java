package io.curie.client;

import io.curie.protocol.AttributedWrite;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one bulk, one for each node that leads some of its keys. A node then forwards no
 * operation to another. All operations on one key are in one part, in their order.
 */
final class BulkSplit {
  /** For a smaller average part, its request costs more than forwarding its operations. */
  private static final int MIN_AVERAGE_OPERATION_COUNT = 4;

  private final Request request;
  private final Request.Bulk bulk;
  private final List<List<Integer>> indexesByPart;
  private final Response[] responses;
  private final AtomicInteger pendingCount;

  private BulkSplit(Request request, Request.Bulk bulk, List<List<Integer>> indexesByPart) {
    this.request = request;
    this.bulk = bulk;
    this.indexesByPart = indexesByPart;
    responses = new Response[indexesByPart.size()];
    pendingCount = new AtomicInteger(responses.length);
  }

  /** Returns null if {@code request} is to be sent whole. */
  static @Nullable BulkSplit trySplit(Request request, int[] leaderNodeIds) {
    // A serial key numbers the operations by their indexes in the request.
    if (!(request.unwrap() instanceof Request.Bulk bulk)
        || bulk.isAtomic()
        || bulk.idempotencyKey() instanceof IdempotencyKey.Serial) {
      return null;
    }
    // A token without role admin must get none of such a bulk's operations applied.
    if (bulk.operations().stream().anyMatch(Update::isRestoreWrite)) {
      return null;
    }
    Map<Integer, List<Integer>> indexesByNodeId = new HashMap<>();
    for (int index = 0; index < bulk.operations().size(); index++) {
      String key = bulk.operations().get(index).key();
      int nodeId = leaderNodeIds[Partitioner.getPartition(bulk.table(), key, leaderNodeIds.length)];
      indexesByNodeId.computeIfAbsent(nodeId, unused -> new ArrayList<>()).add(index);
    }
    int partCount = indexesByNodeId.size();
    return partCount > 1 && bulk.operations().size() >= partCount * MIN_AVERAGE_OPERATION_COUNT
        ? new BulkSplit(request, bulk, List.copyOf(indexesByNodeId.values()))
        : null;
  }

  int getPartCount() {
    return responses.length;
  }

  Request createPart(int partIndex) {
    Request part =
        new Request.Bulk(
            bulk.table(),
            indexesByPart.get(partIndex).stream().map(bulk.operations()::get).toList(),
            bulk.idempotencyKey());
    part = AttributedWrite.getAttribution(request).applyTo(part);
    return request instanceof Request.After after
        ? new Request.After(after.versions(), part)
        : part;
  }

  /** Passes the bulk's response to {@code callback} once all parts have one. Thread-safe. */
  void completePart(int partIndex, Response response, Consumer<Response> callback) {
    responses[partIndex] = response;
    if (pendingCount.decrementAndGet() == 0) {
      callback.accept(combineResponses());
    }
  }

  /** The failure of a part is the result of each of its operations, unless all parts share it. */
  private Response combineResponses() {
    if (responses[0] instanceof Response.Failure first
        && Arrays.stream(responses)
            .allMatch(
                other ->
                    other instanceof Response.Failure failure && failure.code() == first.code())) {
      return first;
    }
    var results = new Response.WriteResult[bulk.operations().size()];
    for (int partIndex = 0; partIndex < responses.length; partIndex++) {
      List<Integer> indexes = indexesByPart.get(partIndex);
      for (int offset = 0; offset < indexes.size(); offset++) {
        results[indexes.get(offset)] =
            (Response.WriteResult) RetryPolicy.getResult(responses[partIndex], offset);
      }
    }
    return new Response.BulkResults(List.of(results));
  }
}
