package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;

/**
 * Moves records between regions in all sites, before and during reports on a snapshot. Each report
 * is checked on its own, so the history does not hold these calls.
 */
final class SnapshotWorkload {
  private static final String INDEX = "by_region";
  private static final List<String> REGIONS = List.of("north", "east", "south", "west");
  private static final List<String> KEYS =
      IntStream.range(0, 30).mapToObj(index -> "k" + index).toList();
  private static final Duration READ_DELAY = Duration.ofMillis(200);
  private static final int LEASE_SECONDS = 10;

  private final HttpTransport http;
  private final Recorder recorder;
  private final Findings findings;

  SnapshotWorkload(HttpTransport http, Recorder recorder, Findings findings) {
    this.http = http;
    this.recorder = recorder;
    this.findings = findings;
  }

  static void createIndex(CheckSession session) throws IOException, InterruptedException {
    session
        .sendUnrecorded(
            Call.of(Call.Kind.PUT_INDEX, Table.REPORTS, INDEX).with("/fields", List.of("region")))
        .requireBody();
  }

  void runStep(CheckSession session) throws InterruptedException {
    int site = session.getSite();
    String marker = session.createUniqueValue();
    String key = session.drawElement(KEYS);
    Reply opened;
    // No fault may lose the site's writes between these two calls.
    Lock gate = recorder.getGate(site).readLock();
    gate.lock();
    try {
      Reply written =
          http.send(
              site,
              Call.of(Call.Kind.UPDATE, Table.REPORTS, key).with("/add/markers", List.of(marker)),
              null);
      opened = written.isOk() ? http.openSnapshot(site, LEASE_SECONDS) : written;
    } finally {
      gate.unlock();
    }
    if (opened.isOk()) {
      checkReport(session, opened.getText("/snapshot"), marker);
      http.closeSnapshot(site, opened.getText("/snapshot"));
    }
    Thread.sleep(READ_DELAY);
  }

  private void checkReport(CheckSession session, String snapshot, String marker)
      throws InterruptedException {
    Reply scan = moveAndRead(session, snapshot, Call.of(Call.Kind.SCAN, Table.REPORTS, ""));
    if (!scan.isOk()) {
      return;
    }
    List<JsonNode> records = scan.body().findValues("fields");
    findings.check(
        Guarantee.SNAPSHOTS,
        records.stream()
            .anyMatch(fields -> Json.listTexts(fields.path("markers")).contains(marker)),
        () ->
            "site=%d has a snapshot without its earlier write %s"
                .formatted(session.getSite(), marker));
    for (String region : REGIONS) {
      long expectedCount =
          records.stream().filter(fields -> fields.path("region").asText().equals(region)).count();
      Reply count =
          moveAndRead(
              session,
              snapshot,
              Call.of(Call.Kind.COUNT, Table.REPORTS, INDEX).with("/where/region", region));
      findings.check(
          Guarantee.SNAPSHOTS,
          !count.isOk() || count.body().path("count").asLong() == expectedCount,
          () ->
              "site=%d counts %s in %s, but its snapshot's scan has %d"
                  .formatted(session.getSite(), count, region, expectedCount));
    }
    Reply again =
        moveAndRead(
            session, snapshot, Call.of(Call.Kind.MULTI_GET, Table.REPORTS, "").with("/keys", KEYS));
    findings.check(
        Guarantee.SNAPSHOTS,
        !again.isOk() || Set.copyOf(again.body().findValues("fields")).equals(Set.copyOf(records)),
        () ->
            "site=%d has a snapshot that changed from %s to %s"
                .formatted(session.getSite(), scan, again));
  }

  private Reply moveAndRead(CheckSession session, String snapshot, Call read)
      throws InterruptedException {
    session.sendGated(
        Call.of(Call.Kind.UPDATE, Table.REPORTS, session.drawElement(KEYS))
            .with("/set/region", session.drawElement(REGIONS)));
    Thread.sleep(READ_DELAY);
    return http.readSnapshot(session.getSite(), read, snapshot);
  }
}
