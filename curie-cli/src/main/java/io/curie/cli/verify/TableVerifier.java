package io.curie.cli.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.verify.ExpectedIndex.Probe;
import io.curie.cli.verify.Verifier.Site;
import io.curie.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one table. It scans all sites at once and keeps only a digest of each record, so memory
 * grows with the number of keys but not with their size. The first site's scan also yields the
 * expected content of each index, which is then compared with every site's answers.
 */
final class TableVerifier {
  private static final int PROBES_IN_FLIGHT_PER_SITE = 8;
  private static final int SEGMENT_COUNT = 4;
  private static final long ABSENT = 0;

  private final String table;
  private final List<Site> sites;
  private final Map<String, ExpectedIndex> expectedIndexes = new TreeMap<>();
  private final Map<String, long[]> digestsByKey = new ConcurrentHashMap<>();
  private final Set<Difference> differences = ConcurrentHashMap.newKeySet();

  /** For each site, the keys whose record is not the first site's, and so has other terms. */
  private final List<Set<String>> divergentKeys = new ArrayList<>();

  TableVerifier(String table, Map<String, List<String>> fieldsByIndex, List<Site> sites) {
    this.table = table;
    this.sites = sites;
    fieldsByIndex.forEach((index, fields) -> expectedIndexes.put(index, new ExpectedIndex(fields)));
    sites.forEach(_ -> divergentKeys.add(new HashSet<>()));
  }

  Set<Difference> findDifferences() throws IOException {
    Parallel.runForEachIndex(sites, this::scanSite);
    digestsByKey.forEach(this::compareRecord);
    List<String> indexes = List.copyOf(expectedIndexes.keySet());
    Parallel.runForEachIndex(indexes, position -> compareIndex(indexes.get(position)));
    return differences;
  }

  int getRecordCount() {
    return digestsByKey.size();
  }

  private void scanSite(int site) throws IOException {
    Parallel.runForRange(SEGMENT_COUNT, SEGMENT_COUNT, segment -> scanSegment(site, segment));
  }

  private void scanSegment(int site, int segment) throws IOException {
    sites
        .get(site)
        .client()
        .forEachPage(
            ApiRequest.scanRecords(table)
                .withParameter("segment", segment)
                .withParameter("segment_count", SEGMENT_COUNT),
            page -> page.path("records").forEach(record -> addRecord(site, record)));
  }

  private void addRecord(int site, JsonNode record) {
    String key = record.path("key").asText();
    long[] digests = digestsByKey.computeIfAbsent(key, _ -> new long[sites.size()]);
    long digest = computeDigest(record);
    boolean isRepeated;
    synchronized (digests) {
      isRepeated = digests[site] != ABSENT;
      digests[site] = digest;
    }
    if (isRepeated) {
      report(key, "the scan of " + sites.get(site).name() + " returns the key twice");
    } else if (site == 0) {
      expectedIndexes.values().forEach(index -> index.addRecord(key, record.path("fields")));
    }
  }

  /** Hashes the members that are the same in converged sites; contexts and versions are not. */
  private static long computeDigest(JsonNode record) {
    String content =
        "" + record.path("fields") + record.path("conflicts") + record.path("deleted_concurrently");
    // The UUID's version bits are set, so the digest never equals ABSENT.
    return UUID.nameUUIDFromBytes(content.getBytes(UTF_8)).getMostSignificantBits();
  }

  private void compareRecord(String key, long[] digests) {
    if (Arrays.stream(digests).allMatch(digest -> digest == digests[0])) {
      return;
    }
    Map<Long, List<String>> siteNamesByDigest = new LinkedHashMap<>();
    for (int site = 0; site < digests.length; site++) {
      siteNamesByDigest
          .computeIfAbsent(digests[site], _ -> new ArrayList<>())
          .add(sites.get(site).name());
      if (digests[site] != digests[0]) {
        divergentKeys.get(site).add(key);
      }
    }
    String groups =
        siteNamesByDigest.entrySet().stream()
            .map(
                group ->
                    String.join(",", group.getValue())
                        + (group.getKey() == ABSENT ? " (absent)" : ""))
            .collect(Collectors.joining(" | "));
    report(key, "the record differs: " + groups);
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
    Set<String> ignoredKeys = divergentKeys.get(site);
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
    differences.add(new Difference(table, key, description));
  }
}
