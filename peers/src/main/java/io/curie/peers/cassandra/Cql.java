package io.curie.peers.cassandra;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A thread-safe session in one keyspace, which prepares each statement once. */
public final class Cql implements AutoCloseable {
  /** The options of lookup tables, counter tables and views. */
  static final String INDEX_TABLE_OPTIONS =
      " WITH compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 4}"
          + " AND compaction = {'class': 'UnifiedCompactionStrategy',"
          + " 'scaling_parameters': 'L10', 'base_shard_count': 1}"
          + " AND read_repair = 'NONE' AND speculative_retry = 'NONE'";

  /** The options of tables of records, which use the row cache if the nodes have one. */
  public static final String RECORD_TABLE_OPTIONS =
      INDEX_TABLE_OPTIONS + " AND caching = {'rows_per_partition': 'ALL'}";

  private final CqlSession session;
  private final Map<String, CompletableFuture<PreparedStatement>> statementsByText =
      new ConcurrentHashMap<>();

  /** A statement and the values of its markers. */
  record Call(String text, List<Object> values) {
    Call(String text, Object... values) {
      this(text, List.of(values));
    }
  }

  Cql(CqlSession session) {
    this.session = session;
  }

  CqlSession getSession() {
    return session;
  }

  CompletableFuture<PreparedStatement> prepare(String text) {
    return statementsByText.computeIfAbsent(
        text, _ -> session.prepareAsync(text).toCompletableFuture());
  }

  CompletableFuture<AsyncResultSet> execute(Call call) {
    return bind(call).thenCompose(this::execute);
  }

  CompletableFuture<AsyncResultSet> execute(Statement<?> statement) {
    return session.executeAsync(statement).toCompletableFuture();
  }

  /** Sends the writes to each partition as one mutation, and all partitions in parallel. */
  CompletableFuture<?> executeWrites(List<Call> writes, BatchType batchType) {
    return collect(writes.stream().map(this::bind).toList())
        .thenCompose(
            statements -> {
              Map<ByteBuffer, List<BoundStatement>> byPartition = new LinkedHashMap<>();
              for (BoundStatement statement : statements) {
                byPartition
                    .computeIfAbsent(statement.getRoutingKey(), _ -> new ArrayList<>())
                    .add(statement);
              }
              return collect(
                  byPartition.values().stream()
                      .map(batch -> execute(createBatch(batch, batchType)))
                      .toList());
            });
  }

  /** Returns a future of the results of all {@code futures}, in order. */
  static <T> CompletableFuture<List<T>> collect(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public void close() {
    session.close();
  }

  private CompletableFuture<BoundStatement> bind(Call call) {
    return prepare(call.text()).thenApply(statement -> statement.bind(call.values().toArray()));
  }

  private static Statement<?> createBatch(List<BoundStatement> statements, BatchType batchType) {
    return statements.size() == 1
        ? statements.getFirst()
        : BatchStatement.newInstance(batchType).addAll(statements);
  }
}
