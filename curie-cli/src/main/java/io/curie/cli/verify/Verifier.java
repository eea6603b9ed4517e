package io.curie.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ClusterFile;
import io.curie.protocol.AdminOperation;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Checks that all sites hold the same definitions and records, and that each site's indexes agree
 * with a full scan. Scans are not snapshots, so a key that is written during the check may be
 * reported.
 */
public final class Verifier {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** A site's name in reports, and its client. */
  public record Site(String name, ApiClient client) {}

  /** Where the records are read. */
  public enum Method {
    /** The nodes hash their replicas and check their indexes. Needs an admin token. */
    NODE_DIGESTS,
    /** This process reads all records and queries all terms, so it trusts no check of the nodes. */
    CLIENT_SCAN
  }

  /** The {@code options} are all that the site reports of the table. */
  private record TableDefinition(JsonNode options, Map<String, List<String>> fieldsByIndex) {}

  private final List<Site> sites;
  private final List<String> selectedTables;
  private final Method method;

  /**
   * Creates a verifier for {@code selectedTables}, or for all tables and replicas if that is empty.
   */
  public Verifier(List<Site> sites, List<String> selectedTables, Method method) {
    this.method = method;
    this.sites = List.copyOf(sites);
    this.selectedTables = List.copyOf(selectedTables);
  }

  /** Returns every site of {@code cluster}. */
  public static List<Site> listSites(ClusterFile cluster, Duration timeout) throws IOException {
    List<Site> sites = new ArrayList<>();
    for (ClusterFile.Site site : cluster.sites()) {
      sites.add(new Site(site.name(), cluster.connectToSite(sites.size(), timeout)));
    }
    return sites;
  }

  /**
   * Repeats the check until it finds no difference or the timeout ends; returns the last report.
   * Only the check after the timeout scans partitions with unequal hashes. While a site lags, those
   * are all of them.
   */
  public Report verifyUntilConsistent(Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      boolean isLast = System.nanoTime() - deadlineNanos >= 0;
      try {
        Report report = runCheck(/* namesKeys= */ isLast);
        if (report.isConsistent() || isLast) {
          return report;
        }
      } catch (ApiException e) {
        if (!e.isTransient() || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
      Polling.sleep(RETRY_DELAY);
    }
  }

  public Report verifyOnce() throws IOException {
    return runCheck(/* namesKeys= */ true);
  }

  private Report runCheck(boolean namesKeys) throws IOException {
    List<Map<String, TableDefinition>> catalogs = new ArrayList<>();
    SortedSet<String> tables = new TreeSet<>(selectedTables);
    for (Site site : sites) {
      catalogs.add(readCatalog(site.client()));
      if (selectedTables.isEmpty()) {
        tables.addAll(catalogs.getLast().keySet());
      }
    }
    tables.forEach(table -> findDefinition(catalogs, table));
    NodeReports nodeReports = NodeReports.collect(sites, selectedTables);
    Set<Difference> differences =
        new ConcurrentSkipListSet<>(Comparator.comparing(Difference::toString));
    List<String> warnings = new ArrayList<>();
    if (nodeReports != null) {
      sites.forEach(site -> nodeReports.addFindings(site, differences, warnings));
      if (method == Method.NODE_DIGESTS) {
        sites.forEach(site -> nodeReports.addUncheckedIndexes(site, differences));
      }
      if (selectedTables.isEmpty()) {
        compareTokens(differences);
        nodeReports.compareOtherTables(tables, sites, differences::add);
      } else {
        differences.removeIf(found -> found.table() != null && !tables.contains(found.table()));
      }
    } else {
      warnings.add(
          "comparing the replicas and histories needs an admin token and nodes of this version");
    }
    int indexCount = 0;
    long recordCount = 0;
    for (String table : tables) {
      TableDefinition definition = findDefinition(catalogs, table);
      List<Site> agreeingSites = new ArrayList<>();
      for (int site = 0; site < sites.size(); site++) {
        TableDefinition siteDefinition = catalogs.get(site).get(table);
        if (definition.equals(siteDefinition)) {
          agreeingSites.add(sites.get(site));
        } else {
          String fault =
              siteDefinition == null ? "lacks the table" : "has other indexes or options";
          differences.add(new Difference(table, null, sites.get(site).name() + " " + fault));
        }
      }
      if (!namesKeys
          && nodeReports != null
          && nodeReports.hasDifferentDigests(table, agreeingSites)) {
        nodeReports.compareDigests(table, agreeingSites, differences::add);
      } else if (method == Method.NODE_DIGESTS && nodeReports != null) {
        recordCount += nodeReports.compareTable(table, agreeingSites, differences::add);
      } else {
        int differenceCount = differences.size();
        recordCount +=
            new TableVerifier(table, definition.fieldsByIndex(), agreeingSites, differences::add)
                .verifyTable();
        if (nodeReports != null && differences.size() == differenceCount) {
          nodeReports.compareDigests(table, agreeingSites, differences::add);
        }
      }
      if (nodeReports != null) {
        nodeReports.compareHistory(table, agreeingSites, differences::add);
      }
      indexCount += definition.fieldsByIndex().size();
    }
    return new Report(
        sites.size(), tables.size(), indexCount, recordCount, List.copyOf(differences), warnings);
  }

  private void compareTokens(Set<Difference> differences) throws IOException {
    ApiRequest request = ApiRequest.administer(AdminOperation.CREDENTIAL_LIST, Map.of());
    JsonNode expected = sites.getFirst().client().send(request);
    for (Site site : sites.subList(1, sites.size())) {
      JsonNode actual = site.client().send(request);
      boolean hasDigests = expected.has("digest") && actual.has("digest");
      if (!listTokens(actual).equals(listTokens(expected))
          || (hasDigests && !actual.path("digest").equals(expected.path("digest")))) {
        differences.add(
            new Difference(
                null, null, site.name() + " has other tokens than " + sites.getFirst().name()));
      }
    }
  }

  /**
   * Omits the state, which depends on a site's clock and restores, and the members that older
   * releases lack.
   */
  private static Multiset<JsonNode> listTokens(JsonNode response) {
    Multiset<JsonNode> tokens = HashMultiset.create();
    for (JsonNode token : response.path("credentials")) {
      tokens.add(((ObjectNode) token).retain("name", "role", "tables"));
    }
    return tokens;
  }

  private static TableDefinition findDefinition(
      List<Map<String, TableDefinition>> catalogs, String table) {
    for (Map<String, TableDefinition> catalog : catalogs) {
      TableDefinition definition = catalog.get(table);
      if (definition != null) {
        return definition;
      }
    }
    throw new IllegalArgumentException("no site has the table " + table);
  }

  private static Map<String, TableDefinition> readCatalog(ApiClient client) throws IOException {
    Map<String, TableDefinition> catalog = new TreeMap<>();
    for (JsonNode table : client.send(ApiRequest.listTables()).path("tables")) {
      String name = table.path("name").asText();
      Map<String, List<String>> fieldsByIndex = new TreeMap<>();
      for (JsonNode index : client.send(ApiRequest.listIndexes(name)).path("indexes")) {
        List<String> fields = index.path("fields").valueStream().map(JsonNode::asText).toList();
        fieldsByIndex.put(index.path("name").asText(), fields);
      }
      catalog.put(name, new TableDefinition(table, fieldsByIndex));
    }
    return catalog;
  }
}
