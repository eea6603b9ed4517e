package io.curie.bench.check;

import io.curie.bench.run.FaultInjector.Link;
import io.curie.bench.run.FaultInjector.NodeFault;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;

/**
 * One operation on a whole site, while the other sites serve. As an operator would, it keeps the
 * site's clients away while the site would serve them without writes that it has acknowledged.
 */
record SiteOperation(
    ManagedCluster cluster, int site, HttpTransport http, Recorder recorder, Findings findings) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration LOAD_TIME = Duration.ofSeconds(5);

  /** Exceeds the time after which a silent site counts as down. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  /** Enough to reach each of a few dozen partitions, with high probability. */
  private static final int PROBE_KEY_COUNT = 128;

  void run(FaultKind kind) throws IOException, InterruptedException {
    recorder.printProgress(
        kind == FaultKind.SITE_ADDITION ? kind.toString() : kind + " of site " + site);
    long startMicros = recorder.getMicros();
    switch (kind) {
      case SITE_ADDITION -> {
        cluster.addSite();
        http.setEndpoints(cluster.getEndpoints());
      }
      case SITE_REBUILD -> rebuild();
      case SITE_SALVAGE -> {
        isolate();
        Thread.sleep(LOAD_TIME);
        loseMajority();
      }
      case SITE_ROLLBACK -> rollBack();
      default -> throw new IllegalArgumentException("kind=" + kind + " is not a site operation");
    }
    if (kind != FaultKind.SITE_ADDITION) {
      recorder.addFault(Fault.Effect.REBUILT, List.of(site), startMicros);
    }
    recorder.printProgress(kind + " is complete");
  }

  /** The clients return before the empty site starts, because it must refuse them by itself. */
  private void rebuild() throws IOException, InterruptedException {
    Lock gate = recorder.getGate(site).writeLock();
    gate.lockInterruptibly();
    long outageStartMicros = recorder.getMicros();
    try {
      waitForReplication(site);
      applyToSite(NodeFault.KILL);
      Thread.sleep(SILENCE);
      cluster.retireSite(site);
      applyToSite(NodeFault.WIPE);
      isolate();
    } finally {
      gate.unlock();
    }
    try {
      applyToSite(NodeFault.RESTART);
      Thread.sleep(LOAD_TIME);
      recorder.addFault(Fault.Effect.AWAITING_SYNC, List.of(site), outageStartMicros);
      cluster.getFaultInjector().healLinks();
      waitForRecovery();
    } finally {
      recorder.addFault(Fault.Effect.MAJORITY_AT_RISK, List.of(site), outageStartMicros);
    }
  }

  /**
   * Clients write until the majority is gone. After the first node's death each write needs a
   * surviving disk, so none may be lost.
   */
  private void loseMajority() throws IOException, InterruptedException {
    List<Integer> lostNodes = cluster.listNodes(site).subList(0, 2);
    cluster.getFaultInjector().injectFault(NodeFault.KILL, site, lostNodes.getFirst());
    Thread.sleep(LOAD_TIME);
    long outageStartMicros = recorder.getMicros();
    try {
      cluster.getFaultInjector().injectFault(NodeFault.KILL, site, lostNodes.getLast());
      for (int node : lostNodes) {
        cluster.getFaultInjector().injectFault(NodeFault.WIPE, site, node);
      }
      Thread.sleep(SILENCE);
      runWithoutClients(() -> cluster.salvageAndRejoin(site));
    } finally {
      recorder.addFault(Fault.Effect.MAJORITY_AT_RISK, List.of(site), outageStartMicros);
    }
  }

  /** The rolled-back site shows old records, so it gets only increments, which are checked here. */
  private void rollBack() throws IOException, InterruptedException {
    String prefix = "rollback" + recorder.getMicros() + "-";
    runWithoutClients(
        () -> {
          incrementProbes(prefix, 1);
          applyToSite(NodeFault.KILL);
          cluster.saveDisks(site);
          applyToSite(NodeFault.RESTART);
        });
    Thread.sleep(LOAD_TIME);
    runWithoutClients(
        () -> {
          incrementProbes(prefix, 20);
          waitForReplication(site);
          applyToSite(NodeFault.KILL);
          cluster.restoreDisks(site);
          isolate();
          applyToSite(NodeFault.RESTART);
          incrementProbes(prefix, 300);
          cluster.getFaultInjector().healLinks();
          Polling.waitUntil(
              "the rollback is detected",
              TIMEOUT,
              () -> http.readState(site).equals("rolled_back"));
          incrementProbes(prefix, 4000);
          cluster.salvageAndRejoin(site);
        });
    waitForReplication(site);
    for (int reader : listSites()) {
      for (int index = 0; index < PROBE_KEY_COUNT; index++) {
        String count =
            send(reader, Call.of(Call.Kind.GET, Table.BACKLOG, prefix + index))
                .getText("/fields/count");
        findings.check(
            Guarantee.EXACT_COUNTERS,
            count.equals("4321"),
            () ->
                "a counter of both branches of a rollback is %s in site %d, expected 4321"
                    .formatted(count, reader));
      }
    }
  }

  /** Clients return once the site has all that it can have shown them. */
  private void runWithoutClients(Parallel.Action task) throws IOException, InterruptedException {
    Lock gate = recorder.getGate(site).writeLock();
    gate.lockInterruptibly();
    try {
      task.run();
      waitForRecovery();
    } finally {
      gate.unlock();
    }
  }

  private void waitForRecovery() throws IOException, InterruptedException {
    Polling.waitUntil("site " + site + " is healthy", TIMEOUT, () -> http.isHealthy(site));
    for (int writer : listSites()) {
      waitForReplication(writer);
    }
  }

  private void incrementProbes(String prefix, int amount) throws IOException, InterruptedException {
    for (int index = 0; index < PROBE_KEY_COUNT; index++) {
      send(
          site,
          Call.of(Call.Kind.UPDATE, Table.BACKLOG, prefix + index)
              .with("/increment/count", amount));
    }
  }

  /** Waits until every site has all that {@code writer} has shown so far. */
  private void waitForReplication(int writer) throws IOException, InterruptedException {
    String key = "barrier" + writer;
    String version =
        send(
                writer,
                Call.of(Call.Kind.UPDATE, Table.BACKLOG, key)
                    .with("/set/value", recorder.getMicros()))
            .getText("/version");
    for (int reader : listSites()) {
      send(reader, Call.of(Call.Kind.GET, Table.BACKLOG, key).withAfter(version));
    }
  }

  /** Repeats {@code call}, which is not recorded, until it succeeds. */
  private Reply send(int targetSite, Call call) throws IOException, InterruptedException {
    String idempotencyKey = call.kind().isWrite() ? UUID.randomUUID().toString() : null;
    List<Reply> replies = new ArrayList<>();
    Polling.waitUntil(
        "site " + targetSite + " serves " + call.kind(),
        TIMEOUT,
        () -> {
          replies.add(http.send(targetSite, call, idempotencyKey));
          return replies.getLast().isOk();
        });
    return replies.getLast();
  }

  private void isolate() throws IOException {
    List<Integer> otherSites = listSites().stream().filter(other -> other != site).toList();
    cluster.getFaultInjector().cutLinks(Link.listBetween(List.of(List.of(site), otherSites)));
  }

  private void applyToSite(NodeFault fault) throws IOException {
    cluster.getFaultInjector().injectFault(fault, site, null);
  }

  private List<Integer> listSites() throws IOException {
    return IntStream.range(0, cluster.getEndpoints().urlsBySite().size()).boxed().toList();
  }
}
