package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.protocol.AdminOperation;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The progress of one erasure in each site, by site name. */
public record ErasureReport(Map<String, SiteState> sites) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final String COPIED = "copied";
  private static final String NOT_ERASED =
      "may hold former values; erase the key there with --allow-absent";
  private static final String HOLDS_RECORD = "holds the record";
  private static final String HAS_HISTORY = HOLDS_RECORD + "'s history";
  private static final String POSSIBLE_COPY = "possible copy";

  /**
   * The progress in one site.
   *
   * @param state {@code not_erased}, {@code purging}, {@code purged}, {@code unreachable}, or
   *     {@code copied} if only a copy by {@code restore-table} is not purged
   * @param detail the nodes that have not confirmed the purge, or why the site is unreachable
   */
  public record SiteState(String state, String detail) {}

  /** Asks every site, except unreachable ones that all others list as retired. */
  public static ErasureReport read(Map<String, ApiClient> clients, String table, String key)
      throws IOException {
    ApiRequest request = createRequest(table, key, /* source= */ null);
    Map<String, SiteState> sites = new LinkedHashMap<>();
    var retiredSites = new RetiredSites();
    for (Map.Entry<String, ApiClient> site : clients.entrySet()) {
      try {
        JsonNode result = site.getValue().send(request);
        JsonNode nodes = result.path("pending_nodes");
        List<String> details = new ArrayList<>();
        if (!nodes.isEmpty()) {
          details.add("pending on nodes " + nodes);
        }
        String state = result.path("state").asText();
        // Naming the source starts a purge in the copy.
        String source = state.equals("not_erased") ? null : table;
        boolean isCopied = false;
        for (JsonNode copy : result.path("copies")) {
          String copyState = readCopyState(site.getValue(), copy.asText(), key, source);
          details.add("copy " + copy.asText() + ": " + copyState);
          isCopied |= !copyState.equals("purged");
        }
        for (Map.Entry<String, JsonNode> copy : result.path("possible_copies").properties()) {
          String copyState =
              source == null
                  ? "purged"
                  : readCopyState(site.getValue(), copy.getKey(), key, source);
          if (!copyState.equals("purged")) {
            details.add(
                "%s %s (origin of %s undeclared): %s"
                    .formatted(
                        POSSIBLE_COPY,
                        copy.getKey(),
                        copy.getValue().asText(),
                        copyState.equals(NOT_ERASED) ? HAS_HISTORY : copyState));
            isCopied = true;
          }
        }
        sites.put(
            site.getKey(),
            new SiteState(
                isCopied && state.equals("purged") ? COPIED : state, String.join("; ", details)));
        retiredSites.readStatus(site.getValue());
      } catch (ApiException e) {
        retiredSites.recordFailure(site.getKey(), e);
        sites.put(site.getKey(), new SiteState("unreachable", String.valueOf(e.getMessage())));
      }
    }
    sites.keySet().removeAll(retiredSites.getSkippedNames());
    return new ErasureReport(sites);
  }

  /** A delete or a drop is not enough, since it leaves the values in histories and files. */
  private static String readCopyState(
      ApiClient site, String copy, String key, @Nullable String source) throws IOException {
    try {
      String state = site.send(createRequest(copy, key, source)).path("state").asText();
      if (!state.equals("not_erased")) {
        return state;
      }
      // The field is arbitrary: the selection only keeps the record's data out of the response.
      site.send(ApiRequest.getRecord(copy, key).withParameter("fields", "_"));
      return HOLDS_RECORD;
    } catch (ApiException e) {
      return switch (e.getCode()) {
        case "forbidden" -> "not checked, because the token has no access to it";
        case "not_found", "unknown_table" -> NOT_ERASED;
        default -> throw e;
      };
    }
  }

  private static ApiRequest createRequest(String table, String key, @Nullable String source) {
    return ApiRequest.administer(
        AdminOperation.ERASURE_STATUS,
        source == null
            ? Map.of("table", table, "key", key)
            : Map.of("table", table, "key", key, "source", source));
  }

  /** Returns whether the purge is complete, except in a copy in which the key is not erased. */
  public boolean needsErasureInCopy() {
    return sites.values().stream().allMatch(site -> site.state().equals(COPIED))
        && sites.values().stream()
            .allMatch(
                site -> site.detail().contains(HOLDS_RECORD) || site.detail().contains(NOT_ERASED));
  }

  /** Returns whether a table that an earlier release may have copied delays the completion. */
  public boolean hasPossibleCopy() {
    return sites.values().stream()
        .flatMap(site -> Stream.of(site.detail().split("; ", -1)))
        .anyMatch(detail -> detail.startsWith(POSSIBLE_COPY) && !detail.endsWith("purging"));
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
      boolean isFinal = report.needsErasureInCopy() || System.nanoTime() - deadlineNanos >= 0;
      if (report.isComplete() ? wasComplete : isFinal) {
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
