package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.protocol.AdminOperation;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** The progress of one erasure in each site, by site name. */
public record ErasureReport(Map<String, SiteState> sites) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * The progress in one site.
   *
   * @param state {@code not_erased}, {@code purging}, {@code purged} or {@code unreachable}
   * @param detail the nodes that have not confirmed the purge, or why the site is unreachable
   */
  public record SiteState(String state, String detail) {}

  /** Asks every site, except unreachable ones that all others list as retired. */
  public static ErasureReport read(Map<String, ApiClient> clients, String table, String key)
      throws IOException {
    ApiRequest request =
        ApiRequest.administer(AdminOperation.ERASURE_STATUS, Map.of("table", table, "key", key));
    Map<String, SiteState> sites = new LinkedHashMap<>();
    var retiredSites = new RetiredSites();
    for (Map.Entry<String, ApiClient> site : clients.entrySet()) {
      try {
        JsonNode result = site.getValue().send(request);
        JsonNode nodes = result.path("pending_nodes");
        sites.put(
            site.getKey(),
            new SiteState(
                result.path("state").asText(), nodes.isEmpty() ? "" : "pending on nodes " + nodes));
        retiredSites.readStatus(site.getValue());
      } catch (ApiException e) {
        retiredSites.recordFailure(site.getKey(), e);
        sites.put(site.getKey(), new SiteState("unreachable", String.valueOf(e.getMessage())));
      }
    }
    sites.keySet().removeAll(retiredSites.getSkippedNames());
    return new ErasureReport(sites);
  }

  /**
   * Polls until the purge is complete or {@code timeout} passes. It takes two complete reports in a
   * row, because a concurrent write may move from a site not yet asked to one already asked.
   */
  public static ErasureReport awaitPurge(
      Map<String, ApiClient> clients, String table, String key, Duration timeout)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean wasComplete = false;
    while (true) {
      ErasureReport report = read(clients, table, key);
      if (report.isComplete() ? wasComplete : System.nanoTime() - deadlineNanos >= 0) {
        return report;
      }
      wasComplete = report.isComplete();
      Polling.sleep(POLL_INTERVAL);
    }
  }

  public boolean isComplete() {
    return sites.values().stream().allMatch(site -> site.state().equals("purged"));
  }
}
