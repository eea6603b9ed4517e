package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Replays the pages of each site's consumer into a copy of the table. No page may take a key back
 * to an earlier phase, and the copy must end equal to the site's final records.
 */
final class ChangeFeedChecker {
  private ChangeFeedChecker() {}

  static void check(History history, Findings findings) {
    history.listOperations(Table.CASES).stream()
        .collect(Collectors.groupingBy(Operation::site, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(operations -> checkSite(operations, findings));
  }

  private static void checkSite(List<Operation> operations, Findings findings) {
    Map<String, JsonNode> statusesByKey = new HashMap<>();
    Map<String, CaseWorkload.Phase> phasesByKey = new HashMap<>();
    for (Operation page : operations) {
      if (page.kind() != Call.Kind.CHANGES || !page.isOk()) {
        continue;
      }
      if (!page.parseRequest().has("cursor")) {
        statusesByKey.clear();
      }
      for (JsonNode change : page.parseResponse().path("changes")) {
        String key = change.path("key").asText();
        JsonNode status = change.at("/record/fields/status");
        statusesByKey.put(key, status);
        // A key may be listed before it exists.
        if (IndexChecker.isOwnKey(key)
            && (!status.isMissingNode() || phasesByKey.containsKey(key))) {
          CaseWorkload.Phase phase = CaseWorkload.Phase.ofStatus(status);
          CaseWorkload.Phase previousPhase = phasesByKey.put(key, phase);
          findings.check(
              Guarantee.CHANGE_FEED,
              previousPhase == null || previousPhase.compareTo(phase) <= 0,
              () -> "key " + key + " went from " + previousPhase + " back to " + phase,
              page);
        }
      }
    }
    for (Operation read : operations) {
      if (read.isFinal() && read.kind() == Call.Kind.GET) {
        JsonNode status = statusesByKey.getOrDefault(read.target(), MissingNode.getInstance());
        findings.check(
            Guarantee.CHANGE_FEED,
            status.equals(read.parseResponse().at("/fields/status")),
            () -> "the consumer's copy has " + CaseWorkload.Phase.ofStatus(status),
            read);
      }
    }
  }
}
