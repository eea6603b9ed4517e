package io.curie.bench.check;

import io.curie.bench.run.FaultInjector.Link;
import io.curie.support.Parallel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults in rounds. A round has at most one link fault, and node faults in about half of
 * the sites. The next round starts soon after the heal, so its faults hit the catch-up. Every third
 * round cuts no link, so that they also hit live replication. Every third starts with an operation
 * on a whole site, if any is selected.
 */
final class FaultScheduler {
  private final ManagedCluster cluster;
  private final HttpTransport http;
  private final Recorder recorder;
  private final Findings findings;
  private final Random random;
  private int siteCount;
  private final List<FaultKind> linkFaults;
  private final List<FaultKind> nodeFaults;
  private final List<FaultKind> siteOperations;
  private final Queue<CheckReport.Failover> failovers = new ConcurrentLinkedQueue<>();

  FaultScheduler(
      ManagedCluster cluster,
      CheckOptions options,
      HttpTransport http,
      Recorder recorder,
      Findings findings)
      throws IOException {
    this.cluster = cluster;
    this.http = http;
    this.recorder = recorder;
    this.findings = findings;
    random = new Random(options.seed());
    siteCount = cluster.getEndpoints().urlsBySite().size();
    linkFaults = options.faults().stream().filter(FaultKind::isLinkFault).sorted().toList();
    nodeFaults =
        options.faults().stream()
            .filter(kind -> !kind.isLinkFault() && !kind.isSiteOperation())
            .sorted()
            .toList();
    siteOperations =
        new ArrayList<>(
            options.faults().stream().filter(FaultKind::isSiteOperation).sorted().toList());
  }

  List<CheckReport.Failover> listFailovers() {
    return List.copyOf(failovers);
  }

  /** Starts rounds until {@code endMicros}. Returns with all links and nodes restored. */
  void run(long endMicros) throws IOException, InterruptedException {
    Queue<FaultKind> linkQueue = new ArrayDeque<>();
    Queue<FaultKind> nodeQueue = new ArrayDeque<>();
    Queue<FaultKind> operationQueue = new ArrayDeque<>();
    for (int round = 1; recorder.getMicros() < endMicros; round++) {
      Thread.sleep(random.nextInt(3000));
      if (!siteOperations.isEmpty() && (round % 3 == 1 || nodeFaults.isEmpty())) {
        runSiteOperation(drawFault(operationQueue, siteOperations));
      }
      List<Integer> sites = shuffle(IntStream.range(0, siteCount).boxed().toList());
      List<Parallel.Action> tasks = new ArrayList<>();
      for (int site :
          nodeFaults.isEmpty() ? List.<Integer>of() : sites.subList(0, (siteCount + 1) / 2)) {
        FaultKind kind = drawFault(nodeQueue, nodeFaults);
        var siteFault = new SiteFault(cluster, site, http, recorder, findings, random.nextLong());
        tasks.add(
            () -> {
              long startMicros = recorder.getMicros();
              siteFault.inject(kind).ifPresent(failovers::add);
              if (kind == FaultKind.KILL || kind == FaultKind.WIPE) {
                recorder.addFault(Fault.Effect.NODE_RESTART, List.of(site), startMicros);
              } else if (kind != FaultKind.PAUSE) {
                recorder.addFault(Fault.Effect.REPLICA_LOSS, List.of(site), startMicros);
              }
            });
      }
      boolean cutsLinks = !linkFaults.isEmpty() && round % 3 != 0;
      runRound(tasks, cutsLinks ? drawFault(linkQueue, linkFaults) : null);
      for (int site : sites) {
        new SiteFault(cluster, site, http, recorder, findings, 0).restartCrashedNodes();
      }
    }
  }

  private void runSiteOperation(FaultKind kind) throws IOException, InterruptedException {
    int site = random.nextInt(siteCount);
    long startMicros = recorder.getMicros();
    if (kind == FaultKind.SITE_FAILOVER || kind == FaultKind.SITE_DRAIN) {
      new SiteOutage(cluster, site, http, recorder, findings).run(kind);
    } else {
      new SiteOperation(cluster, site, http, recorder, findings).run(kind);
    }
    List<Integer> restartedSites = List.of(site);
    if (kind == FaultKind.SITE_ADDITION) {
      restartedSites = IntStream.range(0, siteCount).boxed().toList();
      siteOperations.remove(kind);
      siteCount++;
    }
    recorder.addFault(Fault.Effect.REPLICA_LOSS, restartedSites, startMicros);
  }

  private void runRound(List<Parallel.Action> tasks, @Nullable FaultKind linkFault)
      throws IOException, InterruptedException {
    List<List<Integer>> separatedGroups = linkFault == null ? List.of() : cutLinks(linkFault);
    long startMicros = recorder.getMicros();
    int minimumMillis = random.nextInt(2000, 12_000);
    tasks.add(() -> Thread.sleep(minimumMillis));
    try {
      Parallel.runAll(tasks);
    } finally {
      separatedGroups.forEach(
          group -> recorder.addFault(Fault.Effect.SEPARATED, group, startMicros));
      cluster.getFaultInjector().healLinks();
      recorder.printProgress("all links are up");
    }
  }

  /** Returns the groups of sites that no longer have a link to any other site. */
  private List<List<Integer>> cutLinks(FaultKind kind) throws IOException {
    List<Integer> sites = shuffle(IntStream.range(0, siteCount).boxed().toList());
    List<List<Integer>> groups =
        kind == FaultKind.SPLIT
            ? List.of(sites.subList(0, siteCount / 2), sites.subList(siteCount / 2, siteCount))
            : sites.stream().map(List::of).toList();
    List<Link> links = Link.listBetween(groups);
    if (kind == FaultKind.ONE_WAY) {
      links = shuffle(links).subList(0, Math.ceilDiv(links.size(), 3));
      recorder.printProgress(
          kind
              + " "
              + links.stream().map(link -> link.sourceSite() + ":" + link.targetSite()).toList());
      groups = List.of();
    } else {
      recorder.printProgress(kind + " " + groups);
    }
    cluster.getFaultInjector().cutLinks(links);
    return groups;
  }

  /** Draws without replacement, so that a short run has every kind. */
  private FaultKind drawFault(Queue<FaultKind> queue, List<FaultKind> kinds) {
    if (queue.isEmpty()) {
      queue.addAll(shuffle(kinds));
    }
    return queue.remove();
  }

  private <T> List<T> shuffle(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
