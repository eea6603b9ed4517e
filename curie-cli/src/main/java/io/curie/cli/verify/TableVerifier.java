package io.curie.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.verify.ExpectedIndex.Probe;
import io.curie.cli.verify.Verifier.Site;
import io.curie.protocol.ScanSegment;
import io.curie.support.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one table through the public API alone. The first site's scan yields the expected
 * content of each index, which is then compared with every site's answers.
 */
final class TableVerifier {
  private static final int PROBES_IN_FLIGHT_PER_SITE = 8;
  private static final int SEGMENT_COUNT = 4;

  private final String table;
  private final List<Site> sites;
  private final Consumer<Difference> differenceListener;
  private final Map<String, ExpectedIndex> expectedIndexes = new TreeMap<>();
  private final RecordComparison records;

  TableVerifier(
      String table,
      Map<String, List<String>> fieldsByIndex,
      List<Site> sites,
      Consumer<Difference> differenceListener) {
    this.table = table;
    this.sites = sites;
    this.differenceListener = differenceListener;
    fieldsByIndex.forEach((index, fields) -> expectedIndexes.put(index, new ExpectedIndex(fields)));
    records =
        new RecordComparison(
            table,
            sites,
            differenceListener,
            (key, fields) ->
                expectedIndexes.values().forEach(index -> index.addRecord(key, fields)));
  }

  /** Reports the differences, and returns the number of records. */
  long verifyTable() throws IOException {
    records.compareSegments(
        IntStream.range(0, SEGMENT_COUNT)
            .mapToObj(index -> new ScanSegment(index, SEGMENT_COUNT))
            .toList());
    List<String> indexes = List.copyOf(expectedIndexes.keySet());
    Parallel.runForEachIndex(indexes, position -> compareIndex(indexes.get(position)));
    return records.getRecordCount();
  }

  private void compareIndex(String index) throws IOException {
    List<Probe> probes = Objects.requireNonNull(expectedIndexes.get(index)).listProbes();
    Parallel.runForEachIndex(sites, site -> compareIndex(site, index, probes));
  }

  private void compareIndex(int site, String index, List<Probe> probes) throws IOException {
    try {
      Parallel.runForRange(
          probes.size(),
          PROBES_IN_FLIGHT_PER_SITE,
          probeIndex -> runProbe(site, index, probes.get(probeIndex)));
    } catch (ApiException e) {
      if (!e.getCode().equals("index_building")) {
        throw e;
      }
      report(null, describeIndex(site, index) + " is still building");
    }
  }

  private void runProbe(int site, String index, Probe probe) throws IOException {
    String subject = describeIndex(site, index);
    Set<String> ignoredKeys = records.getDivergentKeys(site);
    Set<String> missingKeys = probe.collectKeys();
    int expectedCount = missingKeys.size();
    ApiRequest query = ApiRequest.queryIndex(table, index, probe.where());
    sites
        .get(site)
        .client()
        .forEachPage(
            query,
            page -> {
              for (JsonNode key : page.path("keys")) {
                if (!missingKeys.remove(key.asText()) && !ignoredKeys.contains(key.asText())) {
                  report(key.asText(), subject + " returns the key twice or for a stale term");
                }
              }
            });
    missingKeys.stream()
        .filter(key -> !ignoredKeys.contains(key))
        .forEach(key -> report(key, subject + " does not return the key for one of its terms"));

    // Counts are stored apart from postings. Those of the first field include all the others.
    if (probe.where().size() <= 1 && ignoredKeys.isEmpty()) {
      JsonNode counts =
          sites.get(site).client().send(ApiRequest.countIndex(table, index, probe.where()));
      long actualCount = counts.path("count").asLong();
      if (actualCount != expectedCount) {
        report(
            null,
            "%s counts %d keys where the scan has %d"
                .formatted(subject, actualCount, expectedCount));
      }
    }
  }

  private String describeIndex(int site, String index) {
    return "index " + index + " of " + sites.get(site).name();
  }

  private void report(@Nullable String key, String description) {
    differenceListener.accept(new Difference(table, key, description));
  }
}
