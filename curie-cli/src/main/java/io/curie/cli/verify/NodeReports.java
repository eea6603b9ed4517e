package io.curie.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.verify.Verifier.Site;
import io.curie.protocol.Limits;
import io.curie.protocol.ScanSegment;
import io.curie.records.HistoryRows;
import io.curie.support.Parallel;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of all sites found when they hashed their replicas and checked their indexes. Only
 * partitions whose hashes differ between sites are scanned, to name the keys.
 */
record NodeReports(Map<Site, JsonNode> resultsBySite) {
  private static final int PARTITIONS_IN_FLIGHT = 8;

  /** Returns null if the token may not start the check, or if a site of 0.1.0 sends no hashes. */
  static @Nullable NodeReports collect(List<Site> sites, List<String> tables) throws IOException {
    Map<Site, JsonNode> results = new ConcurrentHashMap<>();
    try {
      Parallel.runForEachIndex(
          sites,
          index ->
              results.put(
                  sites.get(index),
                  sites.get(index).client().send(ApiRequest.verifyReplicas(tables))));
    } catch (ApiException e) {
      if (!e.getCode().equals("forbidden")) {
        throw e;
      }
      return null;
    }
    return results.values().stream().allMatch(result -> result.has("partition_digests"))
        ? new NodeReports(results)
        : null;
  }

  /** Reports the records that differ between {@code sites}, and returns the number of records. */
  long compareTable(String table, List<Site> sites, Consumer<Difference> differenceListener)
      throws IOException {
    int partitionCount = getResult(sites.getFirst()).path("partition_digests").size();
    var recordCount = new LongAdder();
    Parallel.runForRange(
        partitionCount,
        PARTITIONS_IN_FLIGHT,
        partition -> {
          List<JsonNode> digests =
              sites.stream()
                  .map(site -> getResult(site).path("partition_digests").path(partition))
                  .toList();
          JsonNode firstDigest = digests.getFirst().path(table);
          if (digests.stream()
              .allMatch(tables -> tables.isObject() && tables.path(table).equals(firstDigest))) {
            recordCount.add(firstDigest.path("record_count").asLong());
          } else {
            var hasNamedKey = new AtomicBoolean();
            var records =
                new RecordComparison(
                    table,
                    sites,
                    differenceListener.andThen(_ -> hasNamedKey.set(true)),
                    (_, _) -> {});
            records.compareSegments(List.of(new ScanSegment(partition, partitionCount)));
            recordCount.add(records.getRecordCount());
            if (!hasNamedKey.get()) {
              compareDigests(table, partition, sites, differenceListener);
            }
          }
        });
    return recordCount.sum();
  }

  /** Reports each partition in which the hashes of {@code table} differ between {@code sites}. */
  void compareDigests(String table, List<Site> sites, Consumer<Difference> differenceListener) {
    int partitionCount = getResult(sites.getFirst()).path("partition_digests").size();
    for (int partition = 0; partition < partitionCount; partition++) {
      compareDigests(table, partition, sites, differenceListener);
    }
  }

  /** A scan shows neither types, nor erased keys, nor discarded values. */
  private void compareDigests(
      String table, int partition, List<Site> sites, Consumer<Difference> differenceListener) {
    if (hasDifferentDigests(table, partition, sites)) {
      differenceListener.accept(
          new Difference(
              table,
              null,
              "the sites' hashes of partition %d differ, as for another type or an erasure"
                  .formatted(partition)));
    }
  }

  /** Compares the histories of the records of {@code table}, which follow those after a heal. */
  void compareHistory(String table, List<Site> sites, Consumer<Difference> differenceListener) {
    long differingCount = countDifferingPartitions(HistoryRows.getTable(table), sites);
    if (differingCount > 0) {
      differenceListener.accept(
          new Difference(
              table,
              null,
              "the sites' histories differ in %d partitions".formatted(differingCount)));
    }
  }

  /**
   * Compares all that the nodes hold besides {@code listedTables} and their histories: the
   * definitions, the dropped tables, and the internal records.
   */
  void compareOtherTables(
      Set<String> listedTables, List<Site> sites, Consumer<Difference> differenceListener) {
    Set<String> tables = new TreeSet<>();
    for (Site site : sites) {
      for (JsonNode digests : getResult(site).path("partition_digests")) {
        digests.fieldNames().forEachRemaining(tables::add);
      }
    }
    tables.removeAll(listedTables);
    listedTables.forEach(table -> tables.remove(HistoryRows.getTable(table)));
    for (String table : tables) {
      long differingCount = countDifferingPartitions(table, sites);
      if (differingCount > 0) {
        String description =
            table.equals(Limits.SYSTEM_TABLE)
                ? "the sites' stored definitions or tokens differ"
                : "the sites differ in %d partitions of the dropped or internal table %s"
                    .formatted(differingCount, table);
        differenceListener.accept(new Difference(null, null, description));
      }
    }
  }

  private long countDifferingPartitions(String table, List<Site> sites) {
    return IntStream.range(0, getResult(sites.getFirst()).path("partition_digests").size())
        .filter(partition -> hasDifferentDigests(table, partition, sites))
        .count();
  }

  boolean hasDifferentDigests(String table, List<Site> sites) {
    return !sites.isEmpty() && countDifferingPartitions(table, sites) > 0;
  }

  private boolean hasDifferentDigests(String table, int partition, List<Site> sites) {
    return sites.stream()
            .map(site -> getResult(site).path("partition_digests").path(partition))
            .filter(JsonNode::isObject)
            .map(tables -> tables.path(table))
            .distinct()
            .count()
        > 1;
  }

  /** Adds the faults that {@code site} found in itself, and what it could not check. */
  void addFindings(Site site, Collection<Difference> differences, Collection<String> warnings) {
    JsonNode result = getResult(site);
    for (JsonNode partition : result.path("diverged_partitions")) {
      String description =
          "the replicas of partition %s differ in %s".formatted(partition, site.name());
      differences.add(new Difference(null, null, description));
    }
    for (JsonNode mismatch : result.path("index_mismatches")) {
      String table = mismatch.path("table").asText();
      String description =
          "index %s on node %s of %s disagrees with the node's records"
              .formatted(mismatch.path("index").asText(), mismatch.path("node"), site.name());
      differences.add(new Difference(table, null, description));
      mismatch
          .path("keys")
          .forEach(key -> differences.add(new Difference(table, key.asText(), description)));
    }
    for (JsonNode index : result.path("building_indexes")) {
      String description =
          "index %s of %s is still building".formatted(index.path("index").asText(), site.name());
      differences.add(new Difference(index.path("table").asText(), null, description));
    }
    int unverifiedCount = result.path("unverified_partitions").size();
    if (unverifiedCount > 0) {
      warnings.add(
          "%d partitions of %s have a replica that is down or behind, and was not compared"
              .formatted(unverifiedCount, site.name()));
    }
  }

  /** Adds a fault if {@code site} has compared the indexes of some partitions with no replica. */
  void addUncheckedIndexes(Site site, Collection<Difference> differences) {
    JsonNode result = getResult(site);
    long partitionCount =
        result
            .path("unverified_partitions")
            .valueStream()
            .filter(partition -> result.path("partition_digests").path(partition.asInt()).isNull())
            .count();
    if (partitionCount > 0) {
      String description =
          "no replica of %d partitions of %s was readable, so their indexes were not checked"
              .formatted(partitionCount, site.name());
      differences.add(new Difference(null, null, description));
    }
  }

  /** Says in how many partitions the sites' hashes of all tables are equal, and in how many not. */
  String describeAgreement() {
    List<JsonNode> results = List.copyOf(resultsBySite.values());
    int partitionCount = results.getFirst().path("partition_digests").size();
    int equalCount = 0;
    int differingCount = 0;
    for (int index = 0; index < partitionCount; index++) {
      int partition = index;
      List<JsonNode> digests =
          results.stream()
              .map(result -> result.path("partition_digests").path(partition))
              .filter(JsonNode::isObject)
              .toList();
      if (digests.stream().distinct().count() > 1) {
        differingCount++;
      } else if (digests.size() == results.size()) {
        equalCount++;
      }
    }
    return "%d of %d partitions have equal hashes in %d sites, and %d differ"
        .formatted(equalCount, partitionCount, results.size(), differingCount);
  }

  private JsonNode getResult(Site site) {
    return Objects.requireNonNull(resultsBySite.get(site));
  }
}
