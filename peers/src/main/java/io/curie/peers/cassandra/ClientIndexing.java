package io.curie.peers.cassandra;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Lookup tables, and optionally counters, that the client writes beside the case. The writes are
 * not atomic, and concurrent changes of one case leave stale rows and wrong counts.
 */
final class ClientIndexing implements Indexing {
  private static final String ADD_TO_COUNT =
      "UPDATE counts SET case_count = case_count + ? WHERE value = ? AND status = ?";
  private static final int WRITES_PER_WINDOW = 2000;
  private static final int LOAD_BATCH_SIZE = 64;
  private static final int MAX_DEFERRED_PARTITION_COUNT = 100_000;

  /** A table whose primary key is {@code columns} and then the case's key. */
  private record Lookup(List<String> columns, String definition, String insert, String delete) {
    static Lookup of(String... columns) {
      String table = "by_" + columns[0];
      List<String> names = Stream.concat(Stream.of(columns), Stream.of("key")).toList();
      String nameList = String.join(", ", names);
      return new Lookup(
          List.of(columns),
          "CREATE TABLE %s (%s text, PRIMARY KEY (%s))%s"
              .formatted(table, String.join(" text, ", names), nameList, Cql.INDEX_TABLE_OPTIONS),
          "INSERT INTO %s (%s) VALUES (%s)"
              .formatted(
                  table, nameList, String.join(", ", Collections.nCopies(names.size(), "?"))),
          "DELETE FROM %s WHERE %s = ?".formatted(table, String.join(" = ? AND ", names)));
    }
  }

  private final boolean usesCounters;
  private final List<Lookup> lookups = new ArrayList<>();

  /** The sums of a load's increments by counter, since each counter write reads and locks. */
  private final Map<List<Object>, Long> deferredCounts = new ConcurrentHashMap<>();

  /** A load's lookup rows by partition key, least recently used first. */
  private final SequencedMap<Object, List<Cql.Call>> deferredWrites =
      new LinkedHashMap<>(16, 0.75f, true);

  private volatile boolean isLoading;

  ClientIndexing(boolean usesCounters) {
    this.usesCounters = usesCounters;
    lookups.add(Lookup.of("postcode", "status"));
    lookups.add(Lookup.of("patient_id"));
    // The workload only counts by disease, so counters make this table unnecessary.
    if (!usesCounters) {
      lookups.add(Lookup.of("disease", "status"));
    }
  }

  @Override
  public List<String> listDefinitions() {
    List<String> definitions = new ArrayList<>(lookups.stream().map(Lookup::definition).toList());
    if (usesCounters) {
      definitions.add(
          "CREATE TABLE counts (value text, status text, case_count counter,"
              + " PRIMARY KEY (value, status))"
              + Cql.INDEX_TABLE_OPTIONS);
    }
    return definitions;
  }

  @Override
  public Set<String> getReadBeforeWriteColumns() {
    return CaseStore.INDEXED_COLUMNS;
  }

  @Override
  public CompletableFuture<?> recordChange(
      Cql cql, String key, Map<String, String> before, Map<String, String> after) {
    List<Cql.Call> writes = listLookupWrites(key, before, after);
    List<Cql.Call> increments = listCounterWrites(before, after);
    if (!isLoading) {
      return CompletableFuture.allOf(
          cql.executeWrites(writes, BatchType.UNLOGGED),
          cql.executeWrites(increments, BatchType.COUNTER));
    }
    for (Cql.Call increment : increments) {
      List<Object> values = increment.values();
      deferredCounts.merge(values.subList(1, 3), (Long) values.getFirst(), Long::sum);
    }
    return cql.executeWrites(deferWrites(writes), BatchType.UNLOGGED);
  }

  /** Adds {@code writes} to their partitions' batches, and returns those that are due. */
  private synchronized List<Cql.Call> deferWrites(List<Cql.Call> writes) {
    List<Cql.Call> dueWrites = new ArrayList<>();
    for (Cql.Call write : writes) {
      Object partition = write.values().getFirst();
      List<Cql.Call> batch = deferredWrites.computeIfAbsent(partition, _ -> new ArrayList<>());
      batch.add(write);
      if (batch.size() == LOAD_BATCH_SIZE) {
        dueWrites.addAll(deferredWrites.remove(partition));
      } else if (deferredWrites.size() > MAX_DEFERRED_PARTITION_COUNT) {
        dueWrites.addAll(deferredWrites.pollFirstEntry().getValue());
      }
    }
    return dueWrites;
  }

  @Override
  public void beginLoad() {
    isLoading = true;
  }

  @Override
  public synchronized void endLoad(Cql cql) {
    isLoading = false;
    List<Cql.Call> increments = new ArrayList<>();
    deferredCounts.forEach(
        (term, sum) -> increments.add(new Cql.Call(ADD_TO_COUNT, sum, term.get(0), term.get(1))));
    executeInWindows(cql, increments.stream(), BatchType.COUNTER);
    executeInWindows(
        cql, deferredWrites.values().stream().flatMap(List::stream), BatchType.UNLOGGED);
  }

  private static void executeInWindows(Cql cql, Stream<Cql.Call> writes, BatchType batchType) {
    writes
        .gather(Gatherers.windowFixed(WRITES_PER_WINDOW))
        .forEach(window -> cql.executeWrites(window, batchType).join());
  }

  List<Cql.Call> listLookupWrites(
      String key, Map<String, String> before, Map<String, String> after) {
    List<Cql.Call> writes = new ArrayList<>();
    for (Lookup lookup : lookups) {
      List<String> oldTerm = getTerm(before, lookup.columns());
      List<String> newTerm = getTerm(after, lookup.columns());
      if (!oldTerm.isEmpty() && !oldTerm.equals(newTerm)) {
        writes.add(createRowWrite(lookup.delete(), oldTerm, key));
      }
      if (!newTerm.isEmpty() && !oldTerm.equals(newTerm)) {
        writes.add(createRowWrite(lookup.insert(), newTerm, key));
      }
    }
    return writes;
  }

  List<Cql.Call> listCounterWrites(Map<String, String> before, Map<String, String> after) {
    List<Cql.Call> writes = new ArrayList<>();
    for (String column : usesCounters ? CaseStore.COUNTED_COLUMNS : List.<String>of()) {
      List<String> oldTerm = getTerm(before, List.of(column, "status"));
      List<String> newTerm = getTerm(after, List.of(column, "status"));
      if (!oldTerm.isEmpty() && !oldTerm.equals(newTerm)) {
        writes.add(new Cql.Call(ADD_TO_COUNT, -1L, oldTerm.getFirst(), oldTerm.getLast()));
      }
      if (!newTerm.isEmpty() && !oldTerm.equals(newTerm)) {
        writes.add(new Cql.Call(ADD_TO_COUNT, 1L, newTerm.getFirst(), newTerm.getLast()));
      }
    }
    return writes;
  }

  @Override
  public Cql.Call selectByPostcode(String postcode, String status, int limit) {
    return new Cql.Call(
        "SELECT key FROM by_postcode WHERE postcode = ? AND status = ? LIMIT ?",
        postcode,
        status,
        limit);
  }

  @Override
  public Cql.Call selectByPatient(String patientId, int limit) {
    return new Cql.Call(
        "SELECT key FROM by_patient_id WHERE patient_id = ? LIMIT ?", patientId, limit);
  }

  @Override
  public CompletableFuture<Map<String, Long>> countByStatus(Cql cql, String column, String value) {
    String text =
        usesCounters
            ? "SELECT status, case_count FROM counts WHERE value = ?"
            : "SELECT status, count(*) FROM by_%1$s WHERE %1$s = ? GROUP BY status"
                .formatted(column);
    return cql.execute(new Cql.Call(text, value)).thenApply(ClientIndexing::readCounts);
  }

  /** Returns the values of {@code columns}, or an empty list if one of them is missing. */
  private static List<String> getTerm(Map<String, String> values, List<String> columns) {
    return values.keySet().containsAll(columns)
        ? columns.stream().map(values::get).toList()
        : List.of();
  }

  private static Cql.Call createRowWrite(String text, List<String> term, String key) {
    return new Cql.Call(text, Stream.concat(term.stream(), Stream.of(key)).toArray());
  }

  private static Map<String, Long> readCounts(AsyncResultSet result) {
    Map<String, Long> counts = new HashMap<>();
    result.currentPage().forEach(row -> counts.put(row.getString(0), row.getLong(1)));
    return counts;
  }
}
