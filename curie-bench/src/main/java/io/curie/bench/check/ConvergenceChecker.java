package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares the final records of all sites, and each site's indexes with its records. */
final class ConvergenceChecker {
  private ConvergenceChecker() {}

  static void check(List<SiteSnapshot> sites, Findings findings) {
    for (int site = 0; site < sites.size(); site++) {
      checkSite("site " + site, sites.get(site), sites.getFirst(), findings);
    }
  }

  private static void checkSite(
      String name, SiteSnapshot site, SiteSnapshot firstSite, Findings findings) {
    for (Table table : Table.values()) {
      Map<String, JsonNode> records = site.getRecords(table);
      Map<String, JsonNode> expectedRecords = firstSite.getRecords(table);
      Set<String> keys = new TreeSet<>(records.keySet());
      keys.addAll(expectedRecords.keySet());
      for (String key : keys) {
        findings.check(
            Guarantee.CONVERGENCE,
            Objects.equals(records.get(key), expectedRecords.get(key)),
            () ->
                "%s %s is %.2000s in %s, and %.2000s in site 0"
                    .formatted(table, key, records.get(key), name, expectedRecords.get(key)));
      }
      checkKeys(
          "the conflict list of " + table + " in " + name,
          site.conflictKeys().getOrDefault(table, List.of()),
          selectKeys(
              records,
              record ->
                  !record.path("conflicts").isEmpty()
                      || record.path("deleted_concurrently").asBoolean()),
          findings);
    }
    for (SiteSnapshot.Term term : site.terms()) {
      String description = "%s=%s in %s".formatted(term.index(), term.status(), name);
      Set<String> expectedKeys =
          selectKeys(
              site.getRecords(Table.CASES),
              record -> record.at("/fields/status").asText().equals(term.status()));
      checkKeys(description, term.keys(), expectedKeys, findings);
      findings.check(
          Guarantee.INDEX_EQUALS_SCAN,
          term.count() == expectedKeys.size(),
          () ->
              "%s counts %d, and a scan %d"
                  .formatted(description, term.count(), expectedKeys.size()));
    }
    JsonNode report = site.replicaReport();
    findings.check(
        Guarantee.CONVERGENCE,
        report.path("consistent").asBoolean() && report.path("unverified_partitions").isEmpty(),
        () -> "the replicas of " + name + " report " + report);
  }

  private static Set<String> selectKeys(Map<String, JsonNode> records, Predicate<JsonNode> filter) {
    return records.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static void checkKeys(
      String description, List<String> keys, Set<String> expectedKeys, Findings findings) {
    Set<String> missingKeys = new TreeSet<>(expectedKeys);
    List<String> extraKeys = new ArrayList<>();
    for (String key : keys) {
      if (!missingKeys.remove(key)) {
        extraKeys.add(key);
      }
    }
    findings.check(
        Guarantee.INDEX_EQUALS_SCAN,
        missingKeys.isEmpty() && extraKeys.isEmpty(),
        () -> "%s lacks %s and has in excess %s".formatted(description, missingKeys, extraKeys));
  }
}
