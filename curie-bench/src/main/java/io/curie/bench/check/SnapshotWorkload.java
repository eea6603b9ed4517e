package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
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

  /** A read that found a snapshot expired within its lease, and the time of its opening. */
  private record Expiry(int site, long openMicros, long endMicros) {}

  private final Queue<Expiry> expiries = new ConcurrentLinkedQueue<>();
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
    long openMicros = recorder.getMicros();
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
      checkReport(session, new Reader(session, opened.getText("/snapshot"), openMicros), marker);
      http.closeSnapshot(site, opened.getText("/snapshot"));
    }
    Thread.sleep(READ_DELAY);
  }

  /** Requires the loss of two replicas for each expiry, if {@code history} has all faults. */
  void checkExpiries(History history, boolean areFaultsKnown) {
    if (!areFaultsKnown) {
      return;
    }
    for (Expiry expiry : expiries) {
      findings.check(
          Guarantee.SNAPSHOTS,
          countFaults(history, Fault.Effect.REPLICA_LOSS, expiry) > 0
              || countFaults(history, Fault.Effect.NODE_RESTART, expiry) > 1,
          () -> "a snapshot ended within its lease, but at most one node restarted: " + expiry);
    }
  }

  private static long countFaults(History history, Fault.Effect effect, Expiry expiry) {
    return history.listFaults(effect, expiry.site()).stream()
        .filter(fault -> fault.overlaps(expiry.openMicros(), expiry.endMicros()))
        .count();
  }

  private void checkReport(CheckSession session, Reader reader, String marker)
      throws InterruptedException {
    Reply scan = reader.moveAndRead(Call.of(Call.Kind.SCAN, Table.REPORTS, ""));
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
          reader.moveAndRead(
              Call.of(Call.Kind.COUNT, Table.REPORTS, INDEX).with("/where/region", region));
      findings.check(
          Guarantee.SNAPSHOTS,
          !count.isOk() || count.body().path("count").asLong() == expectedCount,
          () ->
              "site=%d counts %s in %s, but its snapshot's scan has %d"
                  .formatted(session.getSite(), count, region, expectedCount));
    }
    Reply again =
        reader.moveAndRead(Call.of(Call.Kind.MULTI_GET, Table.REPORTS, "").with("/keys", KEYS));
    findings.check(
        Guarantee.SNAPSHOTS,
        !again.isOk() || Set.copyOf(again.body().findValues("fields")).equals(Set.copyOf(records)),
        () ->
            "site=%d has a snapshot that changed from %s to %s"
                .formatted(session.getSite(), scan, again));
  }

  private final class Reader {
    final CheckSession session;
    final String snapshot;
    final long openMicros;

    /** The start of the last request that has certainly extended the lease. */
    long renewalMicros;

    Reader(CheckSession session, String snapshot, long openMicros) {
      this.session = session;
      this.snapshot = snapshot;
      this.openMicros = openMicros;
      renewalMicros = openMicros;
    }

    Reply moveAndRead(Call read) throws InterruptedException {
      session.sendGated(
          Call.of(Call.Kind.UPDATE, Table.REPORTS, session.drawElement(KEYS))
              .with("/set/region", session.drawElement(REGIONS)));
      Thread.sleep(READ_DELAY);
      long startMicros = recorder.getMicros();
      Reply reply = http.readSnapshot(session.getSite(), read, snapshot);
      long endMicros = recorder.getMicros();
      boolean isWithinLease = endMicros - renewalMicros < TimeUnit.SECONDS.toMicros(LEASE_SECONDS);
      if (isWithinLease && reply.isOk()) {
        renewalMicros = startMicros;
      } else if (isWithinLease && reply.error().equals("snapshot_expired")) {
        expiries.add(new Expiry(session.getSite(), openMicros, endMicros));
      }
      return reply;
    }
  }
}
