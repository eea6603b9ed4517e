package io.curie.bench.check;

/**
 * For how long after a write became visible in a site a query there may miss it.
 *
 * @param localMicros for that site's own writes
 * @param remoteMicros for the writes of other sites
 */
record Staleness(long localMicros, long remoteMicros) {
  /** Returns the time such that {@code query} must reflect {@code write} if its site did before. */
  long getHorizonMicros(Operation query, Operation write) {
    long stalenessMicros = write.site() == query.site() ? localMicros : remoteMicros;
    return query.startMicros() - (query.isAfter() || query.isFinal() ? 0 : stalenessMicros);
  }
}
