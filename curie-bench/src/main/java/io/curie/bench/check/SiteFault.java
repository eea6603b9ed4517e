package io.curie.bench.check;

import io.curie.bench.run.FaultInjector.Link;
import io.curie.bench.run.FaultInjector.NodeFault;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One fault of the nodes of one site, from its injection until the site is healthy again. */
final class SiteFault {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_PROBE_COUNT = 100;

  /** Enough to reach each of a few dozen partitions, with high probability. */
  private static final int PROBE_KEY_COUNT = 128;

  private final ManagedCluster cluster;
  private final int site;
  private final HttpTransport http;
  private final Recorder recorder;
  private final Findings findings;
  private final Random random;

  SiteFault(
      ManagedCluster cluster,
      int site,
      HttpTransport http,
      Recorder recorder,
      Findings findings,
      long seed) {
    this.cluster = cluster;
    this.site = site;
    this.http = http;
    this.recorder = recorder;
    this.findings = findings;
    random = new Random(seed);
  }

  /** Returns the failover time if {@code kind} stops a single node. */
  Optional<CheckReport.Failover> inject(FaultKind kind) throws IOException, InterruptedException {
    List<Integer> nodes = new ArrayList<>(cluster.listNodes(site));
    Collections.shuffle(nodes, random);
    Thread.sleep(random.nextInt(2000));
    restartCrashedNodes();
    recorder.printProgress(kind + " in site " + site + ", nodes in the order " + nodes);
    long startMicros = recorder.getMicros();
    CheckReport.Failover failover = null;
    switch (kind) {
      case KILL, PAUSE -> failover = stopNode(kind, nodes.get(0), nodes.get(1));
      case WIPE -> apply(NodeFault.WIPE, nodes.subList(0, 1));
      case SITE_CRASH -> crashSite();
      case MAJORITY_LOSS -> removeMajority(nodes.subList(1, nodes.size()));
      case STALE_MAJORITY -> leaveStaleMajority(nodes);
      case INTERRUPTED_REFILL -> interruptRefill(nodes.get(0), nodes.get(1));
      case MEMBERSHIP -> replaceNode(nodes.getFirst());
      case ROLLING_RESTART -> cluster.restartInTurn(site);
      default -> throw new IllegalArgumentException("kind=" + kind + " is not a fault of nodes");
    }
    // The status is healthy during a refill. None of these kinds wipes nodes.get(1).
    boolean needsRefill =
        Set.of(FaultKind.WIPE, FaultKind.STALE_MAJORITY, FaultKind.INTERRUPTED_REFILL)
            .contains(kind);
    boolean isHealthy =
        Polling.pollUntil(
            RECOVERY_TIMEOUT,
            () -> {
              restartCrashedNodes();
              return http.isHealthy(site) && (!needsRefill || http.isOkToStop(site, nodes.get(1)));
            });
    if (Set.of(
            FaultKind.SITE_CRASH,
            FaultKind.MAJORITY_LOSS,
            FaultKind.STALE_MAJORITY,
            FaultKind.INTERRUPTED_REFILL)
        .contains(kind)) {
      recorder.addFault(Fault.Effect.MAJORITY_AT_RISK, List.of(site), startMicros);
    }
    if (!isHealthy) {
      // Another wipe would exceed the fault model.
      throw new IOException(
          "site " + site + " is not healthy " + RECOVERY_TIMEOUT + " after " + kind);
    }
    recorder.printProgress("site " + site + " is healthy");
    return Optional.ofNullable(failover);
  }

  /** Reports and restarts the nodes that are not running. No fault may be in effect. */
  void restartCrashedNodes() throws IOException {
    for (int node : cluster.listNodes(site)) {
      boolean isRunning = cluster.isRunning(site, node);
      long micros = recorder.getMicros();
      findings.check(
          Guarantee.RECOVERY,
          isRunning,
          () ->
              "node %d of site %d exited by itself before %d s; see its log"
                  .formatted(node, site, micros / 1_000_000 + 1));
      if (!isRunning) {
        recorder.printProgress("node " + node + " of site " + site + " has crashed");
        apply(NodeFault.RESTART, List.of(node));
      }
    }
  }

  private CheckReport.Failover stopNode(FaultKind kind, int node, int survivor)
      throws IOException, InterruptedException {
    String survivorUrl = http.listUrls(site).get(cluster.listNodes(site).indexOf(survivor));
    long startMicros = recorder.getMicros();
    apply(kind == FaultKind.KILL ? NodeFault.KILL : NodeFault.PAUSE, List.of(node));
    long servedMicros = probeUntilServed(survivorUrl);
    holdFault();
    apply(kind == FaultKind.KILL ? NodeFault.RESTART : NodeFault.RESUME, List.of(node));
    return new CheckReport.Failover(kind, site, node, (servedMicros - startMicros) / 1000);
  }

  /**
   * Returns when the first bulk succeeded for all its keys, or the last one failed. Bulks start at
   * a fixed rate, so that one that waits for the stopped node does not delay the next.
   */
  private long probeUntilServed(String url) throws InterruptedException {
    Call bulk =
        Call.of(Call.Kind.BULK, Table.BACKLOG, "")
            .with(
                "/operations",
                IntStream.range(0, PROBE_KEY_COUNT)
                    .mapToObj(index -> Map.of("key", "probe" + index, "set", Map.of("value", site)))
                    .toList());
    var servedMicros = new AtomicLong(Long.MAX_VALUE);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int count = 0;
          count < MAX_PROBE_COUNT && servedMicros.get() == Long.MAX_VALUE;
          count++) {
        var _ =
            executor.submit(
                () -> {
                  if (http.sendToNode(url, bulk, null).getText("/failed").equals("0")) {
                    servedMicros.accumulateAndGet(recorder.getMicros(), Math::min);
                  }
                  return null;
                });
        Thread.sleep(PROBE_INTERVAL);
      }
    }
    return Math.min(servedMicros.get(), recorder.getMicros());
  }

  private void crashSite() throws IOException, InterruptedException {
    List<Integer> otherSites =
        IntStream.range(0, cluster.getEndpoints().urlsBySite().size())
            .filter(other -> other != site)
            .boxed()
            .toList();
    cluster.getFaultInjector().cutLinks(Link.listBetween(List.of(List.of(site), otherSites)));
    holdFault();
    restartCrashedNodes();
    cluster.getFaultInjector().injectFault(NodeFault.KILL, site, null);
    cluster.getFaultInjector().injectFault(NodeFault.RESTART, site, null);
  }

  private void removeMajority(List<Integer> nodes) throws IOException, InterruptedException {
    boolean isKill = random.nextBoolean();
    apply(isKill ? NodeFault.KILL : NodeFault.PAUSE, nodes);
    long startMicros = recorder.getMicros();
    // Long enough for refusals to arrive while the fault is in effect.
    Thread.sleep(random.nextInt(5000, 9000));
    recorder.addFault(Fault.Effect.NO_MAJORITY, List.of(site), startMicros);
    apply(isKill ? NodeFault.RESTART : NodeFault.RESUME, nodes);
  }

  private void leaveStaleMajority(List<Integer> nodes) throws IOException, InterruptedException {
    List<Integer> staleNode = nodes.subList(0, 1);
    List<Integer> currentNode = nodes.subList(1, 2);
    // Unlike a suspended node, a killed one has no appends waiting in its socket buffers.
    apply(NodeFault.KILL, staleNode);
    holdFault();
    apply(NodeFault.KILL, currentNode);
    apply(NodeFault.WIPE, nodes.subList(2, 3));
    // A restart waits until its node is ready, which may need the current node.
    Parallel.runAll(
        List.of(
            () -> apply(NodeFault.RESTART, staleNode),
            () -> {
              Thread.sleep(random.nextInt(6000, 10_000));
              apply(NodeFault.RESTART, currentNode);
            }));
  }

  /** A wipe returns only when its node is ready, so the second fault waits for its first answer. */
  private void interruptRefill(int wipedNode, int sourceNode)
      throws IOException, InterruptedException {
    String url = http.listUrls(site).get(cluster.listNodes(site).indexOf(wipedNode));
    apply(NodeFault.KILL, List.of(wipedNode));
    Parallel.runAll(
        List.of(
            () -> {
              apply(NodeFault.WIPE, List.of(wipedNode));
              apply(NodeFault.RESTART, List.of(wipedNode));
            },
            () -> {
              Polling.waitUntil(
                  "the wiped node answers", RECOVERY_TIMEOUT, () -> http.isReachable(url));
              Thread.sleep(random.nextInt(1000));
              apply(NodeFault.KILL, List.of(sourceNode));
              apply(NodeFault.RESTART, List.of(sourceNode));
            }));
  }

  private void replaceNode(int node) throws IOException, InterruptedException {
    cluster.addNode(site);
    http.setEndpoints(cluster.getEndpoints());
    holdFault();
    cluster.removeNode(site, node);
    http.setEndpoints(cluster.getEndpoints());
  }

  private void holdFault() throws InterruptedException {
    Thread.sleep(random.nextInt(1000, 5000));
  }

  private void apply(NodeFault fault, List<Integer> nodes) throws IOException {
    for (int node : nodes) {
      cluster.getFaultInjector().injectFault(fault, site, node);
    }
  }
}
