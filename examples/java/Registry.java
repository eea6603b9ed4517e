import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.curie.client.CurieClient;
import io.curie.client.CurieRecord;
import io.curie.client.Index;
import io.curie.client.Table;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** A case registry with the Java client. See examples/README.md. */
public final class Registry {
  private static final int PAGE_SIZE = 100;

  private final CurieClient client;
  private final Table cases;
  private final Index byArea;

  private Registry(CurieClient client) {
    this.client = client;
    cases = client.getTable("cases_" + UUID.randomUUID().toString().substring(0, 8));
    byArea = cases.getIndex("by_area");
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (CurieClient client =
        CurieClient.builder(getVariable("CURIE_URL"))
            .addFailoverSite(List.of(getVariable("CURIE_FAILOVER_URL")))
            .onFailover(event -> System.err.println("failover: " + event))
            .token(getVariable("CURIE_TOKEN"))
            .build()) {
      var registry = new Registry(client);
      registry.createTable();
      registry.registerCase("case-1", "fever", 2);
      registry.registerCase("case-2", "cough", 3);
      registry.editCase("case-1");
      registry.resolveConflict("case-1");
      registry.mergeDuplicate("case-1", "case-2");
      registry.driveDashboard();
      registry.failOver("case-1");
    }
  }

  private void createTable() throws InterruptedException {
    cases.create();
    byArea.create("postcode", "status");
    byArea.waitUntilReady(Duration.ofMinutes(1));
  }

  private void registerCase(String key, String symptom, int contactCount) {
    cases.update(
        key,
        Update.builder()
            .set("postcode", "02134")
            .set("status", "open")
            .add("symptoms", symptom)
            .increment("contact_count", contactCount)
            .require(Requirement.ABSENT)
            .build());
    System.out.println("registered " + key);
  }

  /** Two users edit the same read. Its context keeps either from erasing the other. */
  private void editCase(String key) {
    CurieRecord record = getRecord(key);
    record.edit().set("status", "confirmed").save();
    System.out.println("edited: status is " + getField(getRecord(key), "status").asString());
    record.edit().set("status", "closed").save();
  }

  private void resolveConflict(String key) {
    CurieRecord record = getRecord(key);
    List<RecordBody.Candidate> candidates = record.getConflicts().get(FieldPath.of("status"));
    String values =
        candidates.stream()
            .map(candidate -> candidate.value().asString())
            .sorted()
            .collect(joining(", "));
    System.out.println("conflict: " + values);
    RecordBody.Candidate confirmed =
        candidates.stream()
            .filter(candidate -> candidate.value().asString().equals("confirmed"))
            .findFirst()
            .orElseThrow();
    record.edit().resolve("status", confirmed).save();
    System.out.println("resolved: " + getRecord(key).getConflicts().size() + " conflicts");
  }

  /** Both records get both fields, so opposite merges in two sites have one winner. */
  private void mergeDuplicate(String key, String duplicateKey) {
    CurieRecord record = getRecord(key);
    CurieRecord duplicate = getRecord(duplicateKey);
    Value status = getField(record, "status");
    if (!List.of(status, getField(duplicate, "status")).contains(Value.of("duplicate"))) {
      cases
          .createBulk()
          .save(
              record
                  .edit()
                  .set("status", status)
                  .set("merged_into", key)
                  .add("symptoms", getField(duplicate, "symptoms").asList().toArray())
                  .increment("contact_count", getField(duplicate, "contact_count").asLong())
                  .requireUnchanged())
          .save(
              duplicate
                  .edit()
                  .set("status", "duplicate")
                  .set("merged_into", key)
                  .requireUnchanged())
          .executeAtomically();
    }
    CurieRecord merged = getRecord(key);
    System.out.printf(
        "merged: %d contacts; %s%n",
        getField(merged, "contact_count").asLong(),
        getField(merged, "symptoms").asList().stream().map(Value::asString).collect(joining(", ")));
  }

  /** Counts again whenever the change feed reports a change. */
  private void driveDashboard() {
    Response.ChangePage page = cases.readChanges(null, PAGE_SIZE, Duration.ZERO);
    printCounts();
    registerCase("case-3", "rash", 1);
    do {
      page = cases.readChanges(page.cursor(), PAGE_SIZE, Duration.ofSeconds(5));
    } while (page.changes().stream().noneMatch(change -> change.key().equals("case-3")));
    printCounts();
  }

  private void printCounts() {
    Response.Counts counts = byArea.count(Where.equal("postcode", "02134"), "status");
    String groups =
        counts.groups().stream()
            .map(group -> group.value().asString() + "=" + group.count())
            .collect(joining(", "));
    System.out.println("dashboard: " + groups);
    System.err.println("other sites are included as of " + counts.asOfMillis());
  }

  /** The client changes sites by itself, and reports if the new site lacks what it has seen. */
  private void failOver(String key) throws IOException {
    System.out.println("Stop the first site, then press Enter.");
    new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    getRecord(key).edit().increment("contact_count", 1).save();
    long contactCount = getField(getRecord(key), "contact_count").asLong();
    System.out.printf("site %d: %d contacts%n", client.getCurrentSiteIndex(), contactCount);
  }

  private CurieRecord getRecord(String key) {
    return cases.get(key).orElseThrow();
  }

  private static Value getField(CurieRecord record, String name) {
    return record.getField(name).orElseThrow();
  }

  private static String getVariable(String name) {
    return Objects.requireNonNull(System.getenv(name), name + " is not set");
  }
}
