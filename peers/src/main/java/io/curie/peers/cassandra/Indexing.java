package io.curie.peers.cassandra;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One way to serve the registry's pages and counts. A case's values are given by column name. */
interface Indexing {
  /** Returns the statements that follow the creation of table {@code cases}. */
  List<String> listDefinitions();

  /** Returns the columns whose change needs a read of the case's previous values. */
  Set<String> getReadBeforeWriteColumns();

  /** Returns further columns to write to the case. */
  default Map<String, String> deriveColumns(Map<String, String> values) {
    return Map.of();
  }

  /** Writes to other tables after a case's change. The values of an absent case are empty. */
  default CompletableFuture<?> recordChange(
      Cql cql, String key, Map<String, String> before, Map<String, String> after) {
    return CompletableFuture.completedFuture(null);
  }

  /** Allows {@link #recordChange} to defer writes until {@link #endLoad}. */
  default void beginLoad() {}

  default void endLoad(Cql cql) {}

  Cql.Call selectByPostcode(String postcode, String status, int limit);

  Cql.Call selectByPatient(String patientId, int limit);

  /**
   * Counts the cases of each status whose {@code column}, postcode or disease, is {@code value}.
   */
  CompletableFuture<Map<String, Long>> countByStatus(Cql cql, String column, String value);
}
