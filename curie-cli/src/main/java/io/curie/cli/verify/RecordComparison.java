package io.curie.cli.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.verify.Verifier.Site;
import io.curie.protocol.ScanSegment;
import io.curie.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Names the keys that differ between sites, by scanning all sites at once. It keeps only a digest
 * of each record, so memory grows with the number of keys but not with their size.
 */
final class RecordComparison {
  private static final long ABSENT = 0;

  private final String table;
  private final List<Site> sites;
  private final Consumer<Difference> differenceListener;
  private final BiConsumer<String, JsonNode> firstSiteListener;
  private final Map<String, long[]> digestsByKey = new ConcurrentHashMap<>();
  private final List<Set<String>> divergentKeys = new ArrayList<>();

  /**
   * Creates a comparison whose listeners are called from several threads.
   *
   * @param firstSiteListener receives the key and the fields of each record of the first site
   */
  RecordComparison(
      String table,
      List<Site> sites,
      Consumer<Difference> differenceListener,
      BiConsumer<String, JsonNode> firstSiteListener) {
    this.table = table;
    this.sites = sites;
    this.differenceListener = differenceListener;
    this.firstSiteListener = firstSiteListener;
    sites.forEach(_ -> divergentKeys.add(new HashSet<>()));
  }

  void compareSegments(List<ScanSegment> segments) throws IOException {
    Parallel.runForEachIndex(
        sites,
        site ->
            Parallel.runForEachIndex(segments, index -> scanSegment(site, segments.get(index))));
    digestsByKey.forEach(this::compareRecord);
  }

  /** Returns the number of keys that at least one site holds. */
  int getRecordCount() {
    return digestsByKey.size();
  }

  /** Returns the keys whose record in {@code site} is not the first site's. */
  Set<String> getDivergentKeys(int site) {
    return divergentKeys.get(site);
  }

  private void scanSegment(int site, ScanSegment segment) throws IOException {
    sites
        .get(site)
        .client()
        .forEachPage(
            ApiRequest.scanRecords(table)
                .withParameter("segment", segment.index())
                .withParameter("segment_count", segment.count()),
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
      firstSiteListener.accept(key, record.path("fields"));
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

  private void report(String key, String description) {
    differenceListener.accept(new Difference(table, key, description));
  }
}
