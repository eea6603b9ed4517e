package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.protocol.AdminOperation;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one erasure in each site, by site name.
 *
 * @param positions by table, the opaque position of the key's partition in each site
 */
public record ErasureReport(Map<String, SiteState> sites, Map<String, List<String>> positions) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** The least time that the sites get to reach each other's positions. */
  private static final Duration MIN_CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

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

  /**
   * Sends the requests of one report, with the positions {@code after}, and collects the new ones.
   */
  private record StatusReader(
      String key, Map<String, List<String>> after, Map<String, List<String>> positions) {
    JsonNode readStatus(ApiClient site, String table, @Nullable String source) throws IOException {
      Map<String, Object> arguments = new HashMap<>(Map.of("table", table, "key", key));
      if (source != null) {
        arguments.put("source", source);
      }
      if (after.containsKey(table)) {
        arguments.put("after", after.get(table));
      }
      JsonNode result = site.send(ApiRequest.administer(AdminOperation.ERASURE_STATUS, arguments));
      // A site of release 0.3.0 has no position.
      if (result.has("position")) {
        positions
            .computeIfAbsent(table, _ -> new ArrayList<>())
            .add(result.path("position").asText());
      }
      return result;
    }
  }

  /** Asks every site, except unreachable ones that all others list as retired. */
  private static ErasureReport read(
      Map<String, ApiClient> clients, String table, String key, Map<String, List<String>> after)
      throws IOException {
    var reader = new StatusReader(key, after, new HashMap<>());
    Map<String, SiteState> sites = new LinkedHashMap<>();
    var retiredSites = new RetiredSites();
    for (Map.Entry<String, ApiClient> site : clients.entrySet()) {
      try {
        JsonNode result = reader.readStatus(site.getValue(), table, /* source= */ null);
        JsonNode nodes = result.path("pending_nodes");
        List<String> details = new ArrayList<>();
        if (!nodes.isEmpty()) {
          details.add("pending on nodes " + nodes);
        }
        if (result.path("awaits_writes").asBoolean()) {
          details.add("awaits the earlier writes of another site");
        }
        String state = result.path("state").asText();
        // Naming the source starts a purge in the copy.
        String source = state.equals("not_erased") ? null : table;
        boolean isCopied = false;
        for (JsonNode copy : result.path("copies")) {
          String copyState = readCopyState(site.getValue(), copy.asText(), reader, source);
          details.add("copy " + copy.asText() + ": " + copyState);
          isCopied |= !copyState.equals("purged");
        }
        for (Map.Entry<String, JsonNode> copy : result.path("possible_copies").properties()) {
          String copyState =
              source == null
                  ? "purged"
                  : readCopyState(site.getValue(), copy.getKey(), reader, source);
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
    return new ErasureReport(sites, reader.positions());
  }

  /** A delete or a drop is not enough, since it leaves the values in histories and files. */
  private static String readCopyState(
      ApiClient site, String copy, StatusReader reader, @Nullable String source)
      throws IOException {
    try {
      String state = reader.readStatus(site, copy, source).path("state").asText();
      if (!state.equals("not_erased")) {
        return state;
      }
      // The field is arbitrary: the selection only keeps the record's data out of the response.
      site.send(ApiRequest.getRecord(copy, reader.key()).withParameter("fields", "_"));
      return HOLDS_RECORD;
    } catch (ApiException e) {
      return switch (e.getCode()) {
        case "forbidden" -> "not checked, because the token has no access to it";
        case "not_found", "unknown_table" -> NOT_ERASED;
        default -> throw e;
      };
    }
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
   * row, because a concurrent write may be in transit during the first. The second is complete only
   * if each site has reached the positions of the first.
   */
  public static ErasureReport awaitPurge(
      Map<String, ApiClient> clients, String table, String key, Duration timeout)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean wasComplete = false;
    Map<String, List<String>> after = new HashMap<>();
    while (true) {
      ErasureReport report = read(clients, table, key, after);
      if (report.isComplete() && !after.keySet().containsAll(report.positions().keySet())) {
        report.positions().forEach(after::putIfAbsent);
        deadlineNanos =
            Math.max(deadlineNanos, System.nanoTime() + MIN_CONFIRMATION_TIMEOUT.toNanos());
        wasComplete = false;
      }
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
