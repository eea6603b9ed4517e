package io.curie.peers.cassandra;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.curie.bench.workload.Registry;
import io.curie.peers.Store;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Value;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates the registry's requests to CQL, in one data center. Thread-safe. */
final class CaseStore implements Store {
  static final List<String> COUNTED_COLUMNS = List.of("postcode", "disease");
  static final Set<String> INDEXED_COLUMNS = Set.of("postcode", "disease", "status", "patient_id");

  private static final List<String> TEXT_COLUMNS =
      Stream.concat(
              Stream.of("postcode", "disease", "status", "patient_id", "onset_date"),
              Stream.concat(
                  Stream.of("postcode_status", "disease_status"),
                  Registry.TEXT_FIELDS.stream().map(FieldPath::toString)))
          .toList();
  private static final String SELECT_INDEXED =
      "SELECT postcode, disease, status, patient_id FROM cases";

  /** A counter column cannot share a table with other columns, so the count is an integer. */
  static final String DEFINITION =
      "CREATE TABLE cases (key text PRIMARY KEY, %s text, symptoms set<text>, contact_count bigint)%s"
          .formatted(String.join(" text, ", TEXT_COLUMNS), Cql.RECORD_TABLE_OPTIONS);

  private final Cql cql;
  private final @Nullable Indexing indexing;
  private final PreparedStatement update;

  CaseStore(Cql cql, @Nullable Indexing indexing) {
    this.cql = cql;
    this.indexing = indexing;
    // Markers that stay unset write nothing, so one statement serves every update.
    update =
        cql.prepare(
                "UPDATE cases SET "
                    + String.join(" = ?, ", TEXT_COLUMNS)
                    + " = ?, contact_count = ?, symptoms = symptoms + :added,"
                    + " symptoms = symptoms - :removed WHERE key = ?")
            .join();
  }

  @Override
  public CompletableFuture<Integer> execute(Request request) {
    return switch (request) {
      case Request.Get get ->
          cql.execute(new Cql.Call("SELECT * FROM cases WHERE key = ?", get.key()))
              .thenApply(AsyncResultSet::remaining);
      case Request.UpdateRecord write ->
          updateCase(write.key(), write.update().edits()).thenApply(_ -> 0);
      case Request.DeleteRecord write -> deleteCase(write.key()).thenApply(_ -> 0);
      case Request.Query query ->
          cql.execute(selectKeys(query)).thenApply(AsyncResultSet::remaining);
      case Request.Count count -> {
        Map.Entry<String, String> filter =
            Store.readValues(count.where()).entrySet().iterator().next();
        yield getIndexing()
            .countByStatus(cql, filter.getKey(), filter.getValue())
            .thenApply(Map::size);
      }
      default -> throw new IllegalArgumentException("unsupported " + request.getClass().getName());
    };
  }

  /** Returns the sum of the absolute errors of all counts, against a full scan. */
  long sumCountErrors() {
    Map<List<String>, Map<String, Long>> expectedCounts = new HashMap<>();
    for (Row row : cql.getSession().execute(SELECT_INDEXED)) {
      Map<String, String> values = readValues(row);
      for (String column : COUNTED_COLUMNS) {
        if (values.containsKey(column) && values.containsKey("status")) {
          expectedCounts
              .computeIfAbsent(List.of(column, values.get(column)), _ -> new HashMap<>())
              .merge(values.get("status"), 1L, Long::sum);
        }
      }
    }
    long errorSum = 0;
    for (var entry : expectedCounts.entrySet()) {
      Map<String, Long> errors = entry.getValue();
      getIndexing()
          .countByStatus(cql, entry.getKey().getFirst(), entry.getKey().getLast())
          .join()
          .forEach((status, count) -> errors.merge(status, -count, Long::sum));
      errorSum += errors.values().stream().mapToLong(Math::abs).sum();
    }
    return errorSum;
  }

  private CompletableFuture<?> updateCase(String key, List<FieldEdit> edits) {
    BoundStatementBuilder statement = update.boundStatementBuilder().setString("key", key);
    Map<String, String> changes = new HashMap<>();
    for (FieldEdit edit : edits) {
      switch (edit) {
        case FieldEdit.SetValue(FieldPath path, Value value) ->
            changes.put(path.toString(), value.asString());
        case FieldEdit.Increment(_, long amount) ->
            statement = statement.setLong("contact_count", amount);
        case FieldEdit.EditElements(_, List<Value> added, List<Value> removed) ->
            statement = setElements(setElements(statement, "added", added), "removed", removed);
        default -> throw new IllegalArgumentException("unsupported " + edit.getClass().getName());
      }
    }
    BoundStatementBuilder write = setTexts(statement, changes);
    if (indexing == null
        || Collections.disjoint(changes.keySet(), indexing.getReadBeforeWriteColumns())) {
      return cql.execute(write.build());
    }
    // Only a create sets all indexed columns, and its key is new.
    CompletableFuture<Map<String, String>> previous =
        changes.keySet().containsAll(INDEXED_COLUMNS)
            ? CompletableFuture.completedFuture(Map.of())
            : readIndexedValues(key);
    return previous.thenCompose(
        before -> {
          Map<String, String> after = new HashMap<>(before);
          after.putAll(changes);
          return CompletableFuture.allOf(
              cql.execute(setTexts(write, getIndexing().deriveColumns(after)).build()),
              getIndexing().recordChange(cql, key, before, after));
        });
  }

  private CompletableFuture<?> deleteCase(String key) {
    var delete = new Cql.Call("DELETE FROM cases WHERE key = ?", key);
    if (!(indexing instanceof ClientIndexing tables)) {
      return cql.execute(delete);
    }
    return readIndexedValues(key)
        .thenCompose(
            before ->
                CompletableFuture.allOf(
                    cql.execute(delete), tables.recordChange(cql, key, before, Map.of())));
  }

  private Cql.Call selectKeys(Request.Query query) {
    Map<String, String> values = Store.readValues(query.where());
    String patientId = values.get("patient_id");
    return patientId != null
        ? getIndexing().selectByPatient(patientId, query.limit())
        : getIndexing()
            .selectByPostcode(
                Objects.requireNonNull(values.get("postcode")),
                Objects.requireNonNull(values.get("status")),
                query.limit());
  }

  private CompletableFuture<Map<String, String>> readIndexedValues(String key) {
    return cql.execute(new Cql.Call(SELECT_INDEXED + " WHERE key = ?", key))
        .thenApply(result -> readValues(result.one()));
  }

  private Indexing getIndexing() {
    return Objects.requireNonNull(indexing, "the layout has no indexes");
  }

  private static Map<String, String> readValues(@Nullable Row row) {
    Map<String, String> values = new HashMap<>();
    for (String column : INDEXED_COLUMNS) {
      if (row != null && !row.isNull(column)) {
        values.put(column, row.getString(column));
      }
    }
    return values;
  }

  private static BoundStatementBuilder setTexts(
      BoundStatementBuilder statement, Map<String, String> values) {
    for (Map.Entry<String, String> entry : values.entrySet()) {
      statement = statement.setString(entry.getKey(), entry.getValue());
    }
    return statement;
  }

  private static BoundStatementBuilder setElements(
      BoundStatementBuilder statement, String marker, List<Value> elements) {
    return elements.isEmpty()
        ? statement
        : statement.setSet(
            marker,
            elements.stream().map(Value::asString).collect(Collectors.toSet()),
            String.class);
  }
}
