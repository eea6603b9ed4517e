package io.curie.shard.query;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.records.IndexDefinition;
import io.curie.shard.catalog.cache.ReplacedIndexes;
import io.curie.shard.gateway.RequestContext;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a query or count to the definition of its index that serves; see {@link ReplacedIndexes}.
 *
 * @param servingPredecessor the former definition that answers new queries, if any
 * @param predecessors the former definitions whose cursors work
 */
public record IndexSelection(
    QueryService queries,
    IndexDefinition index,
    @Nullable IndexDefinition servingPredecessor,
    List<IndexDefinition> predecessors) {
  public static IndexSelection ofCurrent(
      QueryService queries, IndexDefinition index, ReplacedIndexes replaced) {
    return new IndexSelection(
        queries, index, replaced.findServingPredecessor(index), replaced.listPredecessors(index));
  }

  /** {@code serving} is the definition that was in force in the snapshot, if that is known. */
  public static IndexSelection ofSnapshot(
      QueryService queries, IndexDefinition index, @Nullable IndexDefinition serving) {
    return serving == null || serving.equals(index)
        ? new IndexSelection(queries, index, null, List.of())
        : new IndexSelection(queries, index, serving, List.of(serving));
  }

  public void query(Request.Query request, RequestContext context, Consumer<Response> callback) {
    execute(
        request.cursor() == null
            ? servingPredecessor
            : predecessors.stream()
                .filter(predecessor -> queries.hasCursorOf(predecessor, request, context))
                .findFirst()
                .orElse(null),
        request.cursor() != null,
        (selected, onResponse) -> queries.query(selected, request, context, onResponse),
        context,
        callback);
  }

  public void count(Request.Count request, RequestContext context, Consumer<Response> callback) {
    execute(
        servingPredecessor,
        /* hasCursor= */ false,
        (selected, onResponse) -> queries.count(selected, request, context, onResponse),
        context,
        callback);
  }

  private void execute(
      @Nullable IndexDefinition predecessor,
      boolean hasCursor,
      BiConsumer<IndexDefinition, Consumer<Response>> operation,
      RequestContext context,
      Consumer<Response> callback) {
    if (predecessor == null
        || predecessor.fields().stream().anyMatch(context.getRestriction()::hidesField)) {
      operation.accept(index, callback);
      return;
    }
    Consumer<Response> onResponse =
        response -> {
          // The predecessor may be unbuilt, if it was replaced early or the site has just switched.
          boolean isDropped =
              response instanceof Response.Failure failure
                  && failure.code() == ErrorCode.INDEX_BUILDING;
          if (isDropped && hasCursor) {
            callback.accept(QueryService.INDEX_REPLACED);
          } else if (!isDropped || !tryStart(() -> operation.accept(index, callback))) {
            callback.accept(response);
          }
        };
    if (!tryStart(() -> operation.accept(predecessor, onResponse))) {
      operation.accept(index, callback);
    }
  }

  /** Returns false if the definition that {@code operation} uses cannot answer its request. */
  private static boolean tryStart(Runnable operation) {
    try {
      operation.run();
      return true;
    } catch (CurieException _) {
      return false;
    }
  }
}
