package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * Checks that each counter of {@link MergeWorkload} is the sum of the increments that its record
 * lists. {@link EditChecker} checks that list. An increment that is applied twice, or an update
 * that is applied in part, changes only one of the two.
 */
final class CounterChecker {
  private CounterChecker() {}

  /** Returns the amount of the increment {@code id}, which is from 1 to 1000. */
  static long getAmount(String id) {
    return 1L + Math.floorMod(id.hashCode(), 1000);
  }

  static void check(History history, Findings findings) {
    for (Operation read : history.listOperations(Table.MERGES)) {
      if (read.kind() == Call.Kind.GET && read.isOk()) {
        JsonNode fields = read.parseResponse().path("fields");
        long expectedTotal =
            Json.listTexts(fields.path("increments")).stream()
                .mapToLong(CounterChecker::getAmount)
                .sum();
        findings.check(
            Guarantee.EXACT_COUNTERS,
            fields.path("total").asLong() == expectedTotal,
            () ->
                "total is "
                    + fields.path("total")
                    + ", but its increments add up to "
                    + expectedTotal,
            read);
      }
    }
  }
}
