package io.curie.peers.cassandra;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ClientIndexingTest {
  private final ClientIndexing indexing = new ClientIndexing(true);

  @Test
  void writesOnlyTheTermsThatChanged() {
    assertThat(indexing.listLookupWrites("case-1", createCase("1"), createCase("2")))
        .extracting(call -> call.text().substring(0, 6) + call.values())
        .containsExactly("DELETE[1, open, case-1]", "INSERT[2, open, case-1]");
    assertThat(indexing.listCounterWrites(createCase("1"), createCase("2")))
        .extracting(Cql.Call::values)
        .containsExactly(List.of(-1L, "1", "open"), List.of(1L, "2", "open"));
  }

  @Test
  void skipsACaseWithoutAWholeTerm() {
    Map<String, String> partialCase = Map.of("status", "open");

    assertThat(indexing.listLookupWrites("case-1", Map.of(), partialCase)).isEmpty();
    assertThat(indexing.listCounterWrites(Map.of(), partialCase)).isEmpty();
  }

  private static Map<String, String> createCase(String postcode) {
    return Map.of("postcode", postcode, "status", "open", "disease", "flu", "patient_id", "p");
  }
}
