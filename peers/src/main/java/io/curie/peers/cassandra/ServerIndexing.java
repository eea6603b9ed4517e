package io.curie.peers.cassandra;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Storage-attached indexes or materialized views. Either can index only one regular column, so the
 * client writes composite columns such as {@code postcode_status}.
 */
final class ServerIndexing implements Indexing {
  private static final List<String> STATUSES =
      List.of("open", "closed", "recovered", "transferred");
  private static final List<String> INDEXED_COLUMNS =
      List.of("postcode_status", "disease_status", "patient_id");

  private final boolean usesViews;

  ServerIndexing(boolean usesViews) {
    this.usesViews = usesViews;
  }

  @Override
  public List<String> listDefinitions() {
    String template =
        usesViews
            ? "CREATE MATERIALIZED VIEW by_%1$s AS SELECT %1$s, key FROM cases"
                + " WHERE %1$s IS NOT NULL AND key IS NOT NULL PRIMARY KEY (%1$s, key)"
                + Cql.INDEX_TABLE_OPTIONS
            : "CREATE INDEX ON cases (%s) USING 'sai'";
    return INDEXED_COLUMNS.stream().map(template::formatted).toList();
  }

  @Override
  public Set<String> getReadBeforeWriteColumns() {
    return Set.of("postcode", "disease", "status");
  }

  @Override
  public Map<String, String> deriveColumns(Map<String, String> values) {
    Map<String, String> columns = new HashMap<>();
    for (String column : CaseStore.COUNTED_COLUMNS) {
      if (values.containsKey(column) && values.containsKey("status")) {
        columns.put(column + "_status", values.get(column) + "|" + values.get("status"));
      }
    }
    return columns;
  }

  @Override
  public Cql.Call selectByPostcode(String postcode, String status, int limit) {
    return new Cql.Call(
        select("key", "postcode_status") + " LIMIT ?", postcode + "|" + status, limit);
  }

  @Override
  public Cql.Call selectByPatient(String patientId, int limit) {
    return new Cql.Call(select("key", "patient_id") + " LIMIT ?", patientId, limit);
  }

  @Override
  public CompletableFuture<Map<String, Long>> countByStatus(Cql cql, String column, String value) {
    String text = select("count(*)", column + "_status");
    return Cql.collect(
            STATUSES.stream()
                .map(status -> cql.execute(new Cql.Call(text, value + "|" + status)))
                .toList())
        .thenApply(ServerIndexing::readCounts);
  }

  private String select(String selector, String column) {
    String table = usesViews ? "by_" + column : "cases";
    return "SELECT " + selector + " FROM " + table + " WHERE " + column + " = ?";
  }

  private static Map<String, Long> readCounts(List<AsyncResultSet> results) {
    Map<String, Long> counts = new HashMap<>();
    for (int index = 0; index < STATUSES.size(); index++) {
      counts.put(STATUSES.get(index), Objects.requireNonNull(results.get(index).one()).getLong(0));
    }
    return counts;
  }
}
