package io.curie.bench.check;

import io.curie.bench.driver.Endpoints;
import io.curie.bench.run.FaultInjector.NodeFault;
import io.curie.client.CurieClient;
import io.curie.client.CurieClientBuilder;
import io.curie.client.FailoverEvent;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Takes a site out of service while a Java client with failover sites increments a counter. The
 * client must leave, keep writing, return once, and then read each increment exactly once.
 */
final class SiteOutage {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Long enough for the site to return as {@code catching_up}. */
  private static final Duration DOWNTIME = Duration.ofSeconds(11);

  private final ManagedCluster cluster;
  private final int site;
  private final HttpTransport http;
  private final Recorder recorder;
  private final Findings findings;
  private final String key;
  private final List<FailoverEvent> events = new CopyOnWriteArrayList<>();
  private final List<ErrorCode> errors = new ArrayList<>();
  private long acknowledgedCount;
  private long maxLatencyMicros;
  private volatile boolean isFinished;

  SiteOutage(
      ManagedCluster cluster, int site, HttpTransport http, Recorder recorder, Findings findings) {
    this.cluster = cluster;
    this.site = site;
    this.http = http;
    this.recorder = recorder;
    this.findings = findings;
    key = "outage" + recorder.getMicros();
  }

  void run(FaultKind kind) throws IOException, InterruptedException {
    boolean isPlanned = kind == FaultKind.SITE_DRAIN;
    recorder.printProgress(kind + " of site " + site);
    awaitAvailability("ready");
    try (CurieClient client = createClient()) {
      Parallel.runAll(
          List.of(
              () -> incrementUntilFinished(client),
              () -> {
                try {
                  injectOutage(isPlanned, client);
                } finally {
                  isFinished = true;
                }
              }));
      long count =
          client
              .getTable(http.getTableName(Table.BACKLOG))
              .get(key)
              .flatMap(record -> record.getField("count"))
              .map(Value::asLong)
              .orElse(0L);
      findings.check(
          Guarantee.EXACT_COUNTERS,
          count >= acknowledgedCount && count <= acknowledgedCount + errors.size(),
          () -> "after %s, count=%d but acknowledged=%d".formatted(kind, count, acknowledgedCount));
    }
    long moveCount =
        events.stream().filter(event -> event.type() == FailoverEvent.Type.SITE_CHANGED).count();
    boolean isAsPromised =
        isPlanned
            ? errors.isEmpty() && events.size() == moveCount
            : errors.isEmpty() || errors.equals(List.of(ErrorCode.OUTCOME_UNKNOWN));
    findings.check(
        Guarantee.SITE_FAILOVER,
        isAsPromised && moveCount == 2,
        () -> "in %s, the client had errors=%s and events=%s".formatted(kind, errors, events));
    recorder.printProgress(
        "the client is back in site %d; its longest write took %d ms"
            .formatted(site, maxLatencyMicros / 1000));
  }

  private void injectOutage(boolean isPlanned, CurieClient client)
      throws IOException, InterruptedException {
    Thread.sleep(1000);
    List<Integer> nodes = cluster.listNodes(site);
    if (isPlanned) {
      Polling.waitUntil("the site is drained", TIMEOUT, () -> http.administer(site, "site.drain"));
      Polling.waitUntil("the client has left", TIMEOUT, () -> client.getCurrentSiteIndex() != 0);
      Thread.sleep(5000);
    }
    long startMicros = recorder.getMicros();
    List<Integer> stoppedNodes = nodes.subList(isPlanned ? 0 : 1, nodes.size());
    injectFaults(NodeFault.KILL, stoppedNodes);
    Thread.sleep(DOWNTIME);
    findings.check(
        Guarantee.SITE_FAILOVER,
        client.getCurrentSiteIndex() != 0,
        () -> "the client stayed in a site without a majority");
    injectFaults(NodeFault.RESTART, stoppedNodes);
    if (isPlanned) {
      awaitAvailability("drained");
      Polling.waitUntil("the site resumes", TIMEOUT, () -> http.administer(site, "site.resume"));
    }
    Polling.waitUntil("the site is healthy", TIMEOUT, () -> http.isHealthy(site));
    recorder.addFault(Fault.Effect.MAJORITY_AT_RISK, List.of(site), startMicros);
    Polling.waitUntil("the client has returned", TIMEOUT, () -> client.getCurrentSiteIndex() == 0);
  }

  /** A restart waits until its node is ready, which needs the others. */
  private void injectFaults(NodeFault fault, List<Integer> nodes)
      throws IOException, InterruptedException {
    Parallel.runAll(
        nodes.stream()
            .<Parallel.Action>map(
                node -> () -> cluster.getFaultInjector().injectFault(fault, site, node))
            .toList());
  }

  private void awaitAvailability(String expected) throws IOException {
    String url = http.listUrls(site).getFirst();
    Polling.waitUntil(
        "the site is " + expected, TIMEOUT, () -> http.readAvailability(url).equals(expected));
  }

  private void incrementUntilFinished(CurieClient client) throws InterruptedException {
    Update update = Update.builder().increment("count", 1).build();
    while (!isFinished) {
      long startMicros = recorder.getMicros();
      try {
        client.getTable(http.getTableName(Table.BACKLOG)).update(key, update);
        acknowledgedCount++;
      } catch (CurieException e) {
        errors.add(e.getCode());
      }
      maxLatencyMicros = Math.max(maxLatencyMicros, recorder.getMicros() - startMicros);
      Thread.sleep(50);
    }
  }

  private CurieClient createClient() throws IOException {
    Endpoints endpoints = cluster.getEndpoints();
    List<List<String>> urls = endpoints.urlsBySite();
    CurieClientBuilder builder =
        CurieClient.builder(urls.get(site)).token(endpoints.token()).onFailover(events::add);
    for (int offset = 1; offset < urls.size(); offset++) {
      builder.addFailoverSite(urls.get((site + offset) % urls.size()));
    }
    if (endpoints.caCertificate() != null) {
      builder.trustedCertificates(endpoints.caCertificate());
    }
    return builder.build();
  }
}
