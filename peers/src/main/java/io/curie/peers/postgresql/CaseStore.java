package io.curie.peers.postgresql;

import io.curie.bench.workload.Registry;
import io.curie.peers.Store;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Value;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.SqlClient;
import io.vertx.sqlclient.Tuple;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Translates each of the registry's requests to one prepared statement. Thread-safe.
 *
 * @param reader pipelines its statements on one connection
 * @param writer has a connection for each write in progress, because a commit blocks its backend
 */
record CaseStore(Layout layout, SqlClient reader, SqlClient writer) implements Store {
  private static final List<String> UNINDEXED_TEXT_COLUMNS =
      Registry.TEXT_FIELDS.stream().map(FieldPath::toString).toList();

  static final List<String> TEXT_COLUMNS =
      Stream.concat(
              Stream.of("postcode", "disease", "status", "patient_id", "onset_date"),
              UNINDEXED_TEXT_COLUMNS.stream())
          .toList();

  private static final List<String> COLUMNS =
      Stream.concat(TEXT_COLUMNS.stream(), Stream.of("symptoms", "contact_count")).toList();

  private static final String INSERT =
      "INSERT INTO cases VALUES ($1, %s)"
          .formatted(joinClauses(COLUMNS.size(), index -> "$" + (index + 2)));

  /** One statement serves all combinations of texts, so each backend plans few statements. */
  private static final String UPDATE_TEXTS =
      createUpdateText(
          joinClauses(
              UNINDEXED_TEXT_COLUMNS.size(),
              index ->
                  "%1$s = coalesce($%2$d, %1$s)"
                      .formatted(UNINDEXED_TEXT_COLUMNS.get(index), index + 2)));

  /** A statement and its parameters, in order. */
  record Call(String text, List<?> parameters) {}

  @Override
  public CompletableFuture<Integer> execute(Request request) {
    Call call = translateRequest(request, layout);
    boolean isWrite =
        request instanceof Request.UpdateRecord || request instanceof Request.DeleteRecord;
    return (isWrite ? writer : reader)
        .preparedQuery(call.text())
        .execute(Tuple.wrap(call.parameters()))
        .map(RowSet::size)
        .toCompletionStage()
        .toCompletableFuture();
  }

  static Call translateRequest(Request request, Layout layout) {
    return switch (request) {
      case Request.Get get -> new Call("SELECT * FROM cases WHERE key = $1", List.of(get.key()));
      case Request.UpdateRecord write -> translateEdits(write.key(), write.update().edits());
      case Request.DeleteRecord write ->
          new Call("DELETE FROM cases WHERE key = $1", List.of(write.key()));
      case Request.Query query -> translateQuery(query);
      case Request.Count count -> {
        Map.Entry<String, String> filter =
            Store.readValues(count.where()).entrySet().iterator().next();
        yield new Call(layout.getCountQuery(filter.getKey()), List.of(filter.getValue()));
      }
      default -> throw new IllegalArgumentException("unsupported " + request.getClass().getName());
    };
  }

  private static Call translateQuery(Request.Query query) {
    Map<String, String> values = Store.readValues(query.where());
    return values.containsKey("patient_id")
        ? createCall(
            "SELECT key FROM cases WHERE patient_id = $1 LIMIT " + query.limit(),
            List.of(),
            List.of("patient_id"),
            values)
        : createCall(
            "SELECT key FROM cases WHERE postcode = $1 AND status = $2 LIMIT " + query.limit(),
            List.of(),
            List.of("postcode", "status"),
            values);
  }

  /** The registry creates a whole case, edits unindexed texts, or edits one other field. */
  private static Call translateEdits(String key, List<FieldEdit> edits) {
    Map<String, Object> values = new HashMap<>();
    String assignment = "";
    for (FieldEdit edit : edits) {
      switch (edit) {
        case FieldEdit.SetValue(FieldPath path, Value value) -> {
          values.put(path.toString(), value.asString());
          assignment = path + " = $2";
        }
        case FieldEdit.Increment(_, long amount) -> {
          values.put("contact_count", amount);
          assignment = "contact_count = contact_count + $2";
        }
        case FieldEdit.EditElements(_, List<Value> added, List<Value> removed) -> {
          values.put(
              "symptoms",
              (added.isEmpty() ? removed : added)
                  .stream().map(Value::asString).toArray(String[]::new));
          assignment =
              "symptoms = array_remove(symptoms, ($2::text[])[1])"
                  + (added.isEmpty() ? "" : " || $2");
        }
        default -> throw new IllegalArgumentException("unsupported " + edit.getClass().getName());
      }
    }
    if (values.size() == COLUMNS.size()) {
      return createCall(INSERT, List.of(key), COLUMNS, values);
    }
    if (values.size() == 1) {
      return new Call(
          createUpdateText(assignment), List.of(key, values.values().iterator().next()));
    }
    if (!UNINDEXED_TEXT_COLUMNS.containsAll(values.keySet())) {
      throw new IllegalArgumentException("unsupported combination of edits: " + values.keySet());
    }
    return createCall(UPDATE_TEXTS, List.of(key), UNINDEXED_TEXT_COLUMNS, values);
  }

  /** The parameters are {@code keys}, and then the value of each column, or null. */
  private static Call createCall(
      String text, List<String> keys, List<String> columns, Map<String, ?> values) {
    return new Call(text, Stream.concat(keys.stream(), columns.stream().map(values::get)).toList());
  }

  private static String createUpdateText(String assignments) {
    return "UPDATE cases SET " + assignments + " WHERE key = $1";
  }

  private static String joinClauses(int count, IntFunction<String> createClause) {
    return IntStream.range(0, count).mapToObj(createClause).collect(Collectors.joining(", "));
  }
}
