package io.curie.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.cli.text.TextTable;
import io.curie.cli.verify.Report;
import io.curie.cli.verify.Verifier;
import io.curie.support.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Takes five sites through a split, a site crash and a heal, and checks every result. */
public final class Demo {
  public static final int SITE_COUNT = 5;
  public static final String TABLE = "cases";

  private static final String INDEX = "by_postcode";
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);
  private static final int SHOWN_CASE = 0;

  private final DevCluster cluster;
  private final Consumer<String> output;
  private final List<ApiClient> sites = new ArrayList<>();
  private final long startNanos = System.nanoTime();

  /** Creates a demo for a new cluster of {@link #SITE_COUNT} sites that is not running yet. */
  public Demo(DevCluster cluster, Consumer<String> output) {
    this.cluster = cluster;
    this.output = output;
  }

  /** Runs the demo. Any mismatch is an {@link IOException}. The cluster keeps running. */
  public void run() throws IOException {
    announce("Starting 5 sites of 3 nodes, with an 80 ms round trip between sites");
    cluster.start(RunOptions.SMALL);
    for (int site = 0; site < SITE_COUNT; site++) {
      sites.add(cluster.connectToSite(site));
    }

    announce("Loading " + Cases.COUNT + " cases in site0, indexed by postcode and status");
    sites.getFirst().send(ApiRequest.createTable(TABLE, /* requireContext= */ null));
    sites.getFirst().send(ApiRequest.createIndex(TABLE, INDEX, List.of("postcode", "status")));
    writeCases(0, _ -> true, Cases::createRegistration);
    waitForConvergence();
    showSites();

    announce("Cutting the links: site0, site1 | site2, site3, site4");
    cluster.cutGroups(List.of(List.of(0, 1), List.of(2, 3, 4)));
    announce(
        "Editing the same " + Cases.EDITED_COUNT + " cases on both sides, and deleting others");
    output.accept("site0: " + Cases.FIRST_EDIT + "\nsite3: " + Cases.SECOND_EDIT);
    writeCases(0, Cases::isEdited, _ -> Cases.FIRST_EDIT);
    writeCases(3, Cases::isEdited, _ -> Cases.SECOND_EDIT);
    writeCases(1, Cases::isDeleted, _ -> Json.parse("{\"delete\": true}"));

    announce("Killing all nodes of site0 with SIGKILL while it is cut off, and restarting them");
    cluster.restart(cluster.listNodes(0));
    check("site0 kept its edit", readShownCase(0).at("/fields/status").asText().equals("closed"));
    check("site3 is cut off", readShownCase(3).at("/fields/status").asText().equals("confirmed"));
    showSites();

    announce("Restoring the links");
    cluster.heal();
    waitForConvergence();
    showSites();
    JsonNode mergedCase = readShownCase(0);
    output.accept("\nThe merged record in all sites:\n" + mergedCase.path("fields"));
    output.accept("Its conflict keeps both concurrent values:\n" + mergedCase.path("conflicts"));

    Parallel.runForEachIndex(sites, this::checkSite);
    announce("Verified: no edit was lost, no deleted case came back, and all five sites agree");
  }

  /** Reads the cases, and writes each that exists with the context of its read. */
  private void writeCases(int site, IntPredicate filter, IntFunction<JsonNode> createUpdate)
      throws IOException {
    List<Integer> numbers = IntStream.range(0, Cases.COUNT).filter(filter).boxed().toList();
    Map<String, String> contextsByKey = new HashMap<>();
    scanCases(site)
        .forEach(
            record ->
                contextsByKey.put(record.path("key").asText(), record.path("context").asText()));
    List<JsonNode> operations = new ArrayList<>();
    for (int number : numbers) {
      String key = Cases.getKey(number);
      operations.add(
          Json.createObject()
              .put("key", key)
              .put("context", contextsByKey.get(key))
              .setAll(createUpdate.apply(number).withObject("")));
    }
    sites.get(site).writeAll(TABLE, operations);
  }

  private void waitForConvergence() throws IOException {
    var verifier =
        new Verifier(
            Verifier.listSites(cluster.describe(), ApiClient.DEFAULT_TIMEOUT),
            List.of(),
            Verifier.Method.CLIENT_SCAN);
    Report report = verifier.verifyUntilConsistent(CONVERGENCE_TIMEOUT);
    report.differences().stream().limit(10).map(Object::toString).forEach(output);
    announce(report.summarize());
    check("the sites converged", report.isConsistent());
  }

  private void showSites() throws IOException {
    var table =
        new TextTable(
            "SITE",
            Cases.getKey(SHOWN_CASE),
            "SYMPTOMS",
            "CONTACTS",
            "OPEN IN " + Cases.SHOWN_POSTCODE);
    for (int site = 0; site < SITE_COUNT; site++) {
      JsonNode fields = readShownCase(site).path("fields");
      table.addRow(
          "site" + site,
          fields.path("status").asText(),
          fields.path("symptoms"),
          fields.path("contact_count"),
          queryOpenCases(site).size());
    }
    output.accept(table.toString());
  }

  private List<JsonNode> scanCases(int site) throws IOException {
    List<JsonNode> records = new ArrayList<>();
    sites
        .get(site)
        .forEachPage(
            ApiRequest.scanRecords(TABLE), page -> page.path("records").forEach(records::add));
    return records;
  }

  /** Compares a site with the outcome that the edits imply. */
  private void checkSite(int site) throws IOException {
    List<JsonNode> records = scanCases(site);
    for (JsonNode record : records) {
      check(
          record.path("key") + " merged as expected in site" + site,
          Cases.isMergedCorrectly(record));
    }
    check("site" + site + " has every case", records.size() == Cases.COUNT - Cases.DELETED_COUNT);
    check(
        "the index of site" + site + " returns the open cases",
        queryOpenCases(site).equals(Cases.listKeysLeftOpen()));
  }

  private Set<String> queryOpenCases(int site) throws IOException {
    JsonNode where = Json.toTree(Map.of("postcode", Cases.SHOWN_POSTCODE, "status", "open"));
    Set<String> keys = new TreeSet<>();
    sites
        .get(site)
        .forEachPage(
            ApiRequest.queryIndex(TABLE, INDEX, where),
            page -> page.path("keys").forEach(key -> keys.add(key.asText())));
    return keys;
  }

  private JsonNode readShownCase(int site) throws IOException {
    return sites.get(site).send(ApiRequest.getRecord(TABLE, Cases.getKey(SHOWN_CASE)));
  }

  private void announce(String message) {
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    output.accept(String.format(Locale.ROOT, "%n[%4.1f s] %s", elapsedSeconds, message));
  }

  private static void check(String expectation, boolean isMet) throws IOException {
    if (!isMet) {
      throw new IOException("mismatch: expected that " + expectation);
    }
  }
}
