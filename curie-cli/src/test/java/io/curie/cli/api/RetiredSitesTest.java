package io.curie.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RetiredSitesTest {
  @ParameterizedTest
  @CsvSource({"retired, true", "down, false"})
  void skipsOnlySiteThatAllOthersListAsRetired(String secondLink, boolean isSkipped)
      throws ApiException {
    var sites = new RetiredSites();
    for (String link : new String[] {"retired", secondLink}) {
      sites.recordStatus(
          Json.parse("{\"peers\": [{\"site\": \"west\", \"link\": \"%s\"}]}".formatted(link)));
    }
    sites.recordFailure(
        "west", new ApiException(ApiException.UNREACHABLE, "unreachable", "cannot connect"));
    assertThat(sites.getSkippedNames().contains("west")).isEqualTo(isSkipped);
  }
}
