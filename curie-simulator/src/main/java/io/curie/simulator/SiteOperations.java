package io.curie.simulator;

import static io.curie.simulator.AdminCalls.getMember;

import io.curie.control.coordinator.PeerUpdate;
import io.curie.partition.state.BatchCommand;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Operations on whole sites, as an operator runs them. Each runs the simulation until it ends. */
final class SiteOperations {
  /** The operations. Some site always keeps its data, so that the table and its index survive. */
  enum Kind {
    ROLLING_RESTART,
    SITE_ADDITION,
    /** A site is destroyed and retired, and rebuilt later. */
    RETIREMENT,
    /** A site is wiped, and restored from a backup of any site. */
    RESTORE,
    /** A site runs from old disks for a while, and is then salvaged, rebuilt and rejoined. */
    ROLLBACK,
    /** A rolled-back site first merges with one that was cut off, and both must rejoin. */
    DIVERGENCE,
    /** Two nodes of a site lose their disks, and the site is salvaged, rebuilt and rejoined. */
    MAJORITY_LOSS
  }

  /** Exceeds the time for which the network can hold a message. */
  private static final Duration DOWNTIME = Duration.ofSeconds(2);

  /** Without faults, every site admits an epoch within this time of its start. */
  private static final Duration ADMISSION_TIME = Duration.ofSeconds(4);

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final RandomSource random;
  private final History history;
  private final FaultInjector faults;
  private final Workload workload;
  private final IntConsumer incarnationListener;
  private final AdminCalls admin;
  private final Backups backups;
  private boolean isRollingBack;

  /** {@code incarnationListener} receives each site whose clients must start afresh. */
  SiteOperations(
      SimulatedCluster cluster,
      History history,
      FaultInjector faults,
      Workload workload,
      IntConsumer incarnationListener) {
    this.cluster = cluster;
    this.history = history;
    this.faults = faults;
    this.workload = workload;
    this.incarnationListener = incarnationListener;
    events = cluster.getEvents();
    random = cluster.splitRandom();
    admin = new AdminCalls(cluster);
    backups = new Backups(cluster, admin);
    cluster.getNetwork().addObserver(this::checkDivergenceReport);
  }

  /**
   * Runs {@code kind} on a converged cluster, and calls {@code startFaults} once faults may overlap
   * it.
   */
  void run(Kind kind, Runnable startFaults) {
    int site = random.nextInt(1, cluster.getSiteCount());
    cluster.log(() -> kind + " of site" + site);
    isRollingBack = kind == Kind.ROLLBACK || kind == Kind.DIVERGENCE;
    Runnable start =
        () -> {
          startFaults.run();
          runForRandomTime();
        };
    switch (kind) {
      case ROLLING_RESTART -> {
        start.run();
        restartNodes(site);
      }
      case SITE_ADDITION -> {
        start.run();
        addSite();
      }
      case RETIREMENT -> retireAndRebuild(site, start);
      case RESTORE -> restore(site, start);
      case ROLLBACK -> rollBack(site, start);
      case DIVERGENCE -> {
        if (cluster.getSiteCount() > 2) {
          diverge(site, site % (cluster.getSiteCount() - 1) + 1, start);
        }
      }
      case MAJORITY_LOSS -> loseMajority(site, start);
    }
    isRollingBack = false;
  }

  /** Retires every incarnation that is not running. Each site must run, or be about to. */
  void retireFormerIncarnations() {
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      if (cluster.getWipeCount(site) > 0) {
        retireFormerIncarnations(cluster, site);
      }
    }
  }

  static void retireFormerIncarnations(SimulatedCluster cluster, int site) {
    var admin = new AdminCalls(cluster);
    Value name = Value.of("site" + site);
    Set<Value> running =
        Set.copyOf(
            getMember(admin.call(site, "site.describe", Map.of("name", name)), "running_actors")
                .asList());
    for (int other = 0; other < cluster.getSiteCount(); other++) {
      List<Value> actors =
          getMember(admin.call(other, "site.describe", Map.of("name", name)), "actors").asList();
      admin.call(
          other,
          "site.retire",
          Map.of("actors", actors.stream().filter(actor -> !running.contains(actor)).toList()));
    }
  }

  private void checkDivergenceReport(Address source, Address destination, Message message) {
    if (isRollingBack || !(message instanceof PeerUpdate update)) {
      return;
    }
    if (update.seesDivergence()) {
      throw new Violation(
          "divergence",
          "site=" + source.site() + " reports site=" + destination.site() + " without a rollback");
    }
    if (update.isRolledBack()) {
      throw new Violation(
          "verdict", "site=" + source.site() + " is rolled_back without a rollback");
    }
  }

  private void restartNodes(int site) {
    for (SimulatedNode node : cluster.getNodes(site)) {
      admin
          .repeat(
              "the restart of " + node,
              () -> {
                Map<String, Value> answer =
                    admin.tryCall(site, "node.ok_to_stop", Map.of("id", node.getId()));
                return node.isDecommissioned()
                        || (answer != null && getMember(answer, "ok").asBoolean())
                    ? node
                    : null;
              })
          .restartGracefully(random.nextMillis(10, 3000));
    }
  }

  private void addSite() {
    if (cluster.getSiteCount() < cluster.getSettings().getMaxSiteCount()) {
      cluster.configureSite();
      IntStream.range(0, cluster.getSiteCount()).forEach(this::restartNodes);
      int site = cluster.getSiteCount();
      faults.startOutage(site).run();
      incarnationListener.accept(cluster.startConfiguredSite());
      faults.releaseSite(site);
    }
  }

  private void retireAndRebuild(int site, Runnable startFaults) {
    faults.suspendFaults(site);
    startFaults.run();
    Runnable endOutage = wipe(site);
    Map<String, ?> name = Map.of("name", "site" + site);
    for (int other = 0; other < cluster.getSiteCount(); other++) {
      if (other != site) {
        Value actors = getMember(admin.call(other, "site.describe", name), "actors");
        admin.call(other, "site.retire", Map.of("name", "site" + site, "actors", actors));
      }
    }
    runForRandomTime();
    rebuild(site, endOutage);
  }

  private void restore(int site, Runnable startFaults) {
    faults.suspendFaults(site);
    startFaults.run();
    int source = random.nextBoolean() ? site : random.nextInt(cluster.getSiteCount());
    new IncrementalBackupCheck(backups, source).run(this::runForRandomTime);
    History.Read start = history.startRead(source, null);
    Backups.Image backup = backups.createBackup(source);
    long[] heardNanos = cluster.getNetwork().getHeardNanos(source);
    runForRandomTime();
    Runnable heal = mayIsolate(site);
    rebuild(site, wipe(site));
    cluster.getNetwork().recordHeard(site, heardNanos);
    backups.restore(site, backup);
    history.recordRestore(site, start);
    runForRandomTime();
    heal.run();
  }

  private void rollBack(int site, Runnable startFaults) {
    runForRandomTime();
    boolean isShort = random.nextBoolean(0.7);
    faults.suspendFaults(site);
    if (isShort) {
      startFaults.run();
      workload.startBurst(site);
    }
    var image = copySite(site);
    events.runFor(isShort ? random.nextMillis(10, 300) : ADMISSION_TIME);
    if (!isShort) {
      startFaults.run();
    }
    Runnable endOutage = faults.startOutage(site);
    cluster.restoreSite(site, image);
    incarnationListener.accept(site);
    events.runFor(DOWNTIME);
    Runnable heal = mayIsolate(site);
    cluster.getNodes(site).forEach(SimulatedNode::start);
    runForRandomTime();
    if (random.nextBoolean()) {
      cluster.getNodes(site).forEach(SimulatedNode::crash);
      cluster.getNodes(site).forEach(SimulatedNode::start);
      runForRandomTime();
    }
    heal.run();
    if (isShort) {
      // Perhaps no lost write has left the site, which then rightly goes on merging.
      events.runFor(ADMISSION_TIME);
    } else {
      waitUntilRolledBack(site);
    }
    if (isShort && cluster.getSiteCount() > 2) {
      rejoinWithDivergedSites(site, endOutage);
    } else {
      salvageAndRejoin(/* followsRollback= */ false, List.of(site), endOutage);
    }
  }

  /**
   * Keeps the sites that hold the lost branch, and those that can merge with them. The faults
   * decide which these are, so the links are read once the faults have ended.
   */
  private void rejoinWithDivergedSites(int site, Runnable endOutage) {
    events.runUntil(faults::hasEnded, Duration.ofMinutes(1));
    events.runFor(ADMISSION_TIME.multipliedBy(2));
    List<String> keptNames = listDivergedPeers(site);
    List<Integer> followers =
        IntStream.range(0, cluster.getSiteCount())
            .filter(
                other ->
                    other != site
                        && !keptNames.contains("site" + other)
                        && !Collections.disjoint(keptNames, listDivergedPeers(other)))
            .boxed()
            .toList();
    List<Runnable> outageEnds = followers.stream().map(faults::startOutage).toList();
    salvageAndRejoin(
        /* followsRollback= */ true,
        Stream.concat(Stream.of(site), followers.stream()).toList(),
        () -> {
          endOutage.run();
          outageEnds.forEach(Runnable::run);
        });
  }

  private List<String> listDivergedPeers(int site) {
    return getMember(admin.call(site, "status", Map.of()), "peers").asList().stream()
        .map(Value::asMap)
        .filter(peer -> getMember(peer, "link").asString().equals("diverged"))
        .map(peer -> getMember(peer, "site").asString())
        .toList();
  }

  private void diverge(int site, int follower, Runnable startFaults) {
    List<Integer> side = List.of(site, follower);
    Runnable healFollower = isolate(List.of(follower));
    events.runFor(DOWNTIME);
    var image = copySite(site);
    events.runFor(ADMISSION_TIME);
    runForRandomTime();
    Runnable endOutage = faults.startOutage(site);
    cluster.restoreSite(site, image);
    incarnationListener.accept(site);
    events.runFor(DOWNTIME);
    Runnable heal = isolate(side);
    healFollower.run();
    cluster.getNodes(site).forEach(SimulatedNode::start);
    events.runFor(ADMISSION_TIME.multipliedBy(2));
    side.forEach(faults::suspendFaults);
    startFaults.run();
    heal.run();
    waitUntilRolledBack(site);
    Runnable endFollowerOutage = faults.startOutage(follower);
    salvageAndRejoin(
        /* followsRollback= */ false,
        side,
        () -> {
          endOutage.run();
          endFollowerOutage.run();
        });
  }

  /** Half of the images are taken while the partitions commit a batch, if one starts in time. */
  private Map<Integer, List<SimulatedNode.ShardDisk>> copySite(int site) {
    if (random.nextBoolean()) {
      BatchWorkload.runUntilReplicated(
          cluster, site, BatchCommand.Commit.class::isInstance, ADMISSION_TIME);
      events.runFor(Duration.ofNanos(random.nextLong(2 * cluster.getSettings().syncNanos())));
    }
    workload.getBatches().recordImage(site);
    return cluster.copySite(site);
  }

  private void waitUntilRolledBack(int site) {
    admin.callUntil(
        site,
        "status",
        Map.of(),
        status -> getMember(status, "state").asString().equals("rolled_back"));
    runForRandomTime();
  }

  /**
   * The two nodes are first cut off from the others, so that they may depose a surviving leader,
   * and commit or replace its last entries. Clients write throughout.
   */
  private void loseMajority(int site, Runnable startFaults) {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes(site));
    Collections.shuffle(nodes, random);
    List<Integer> lostIds = List.of(nodes.get(0).getId(), nodes.get(1).getId());
    var survivingLogs = new SurvivingLogs(site, lostIds);
    Runnable removeObserver = cluster.getNetwork().addObserver(survivingLogs);
    faults.suspendFaults(site);
    startFaults.run();
    Runnable heal = mayIsolate(site);
    runForRandomTime();
    Runnable endOutage = faults.startOutage(site);
    if (random.nextBoolean(0.8)) {
      runLocalSplit(site, lostIds);
    }
    nodes.subList(0, 2).forEach(SimulatedNode::wipe);
    runForRandomTime();
    if (random.nextBoolean()) {
      nodes.getLast().crash();
      nodes.getLast().start();
      runForRandomTime();
    }
    heal.run();
    Backups.Salvage salvage = backups.createSalvage(site);
    removeObserver.run();
    history.recordLoss(survivingLogs::mayHaveLost, survivingLogs::mayHaveRetried);
    rejoin(/* followsRollback= */ false, List.of(site), List.of(salvage), endOutage);
  }

  /** Drops the Raft messages from {@code nodeIds} to the rest of the site, and then all of both. */
  private void runLocalSplit(int site, List<Integer> nodeIds) {
    BiPredicate<Address, Address> outbound =
        (from, to) ->
            from.site() == site
                && to.site() == site
                && nodeIds.contains(from.node())
                && !nodeIds.contains(to.node());
    SimulatedNetwork network = cluster.getNetwork();
    Runnable restoreReplies = network.drop(Traffic.RAFT, outbound);
    workload.startBurst(site);
    events.runFor(random.nextMillis(10, 500));
    Runnable heal = network.cut(outbound.or((from, to) -> outbound.test(to, from)));
    events.runFor(Duration.ofMillis(random.nextInt(5000)));
    restoreReplies.run();
    heal.run();
  }

  private void salvageAndRejoin(boolean followsRollback, List<Integer> sites, Runnable endOutage) {
    rejoin(followsRollback, sites, sites.stream().map(backups::createSalvage).toList(), endOutage);
  }

  private void rejoin(
      boolean followsRollback,
      List<Integer> sites,
      List<Backups.Salvage> salvages,
      Runnable endOutage) {
    rebuildSalvagedSites(sites, endOutage);
    // The rolled-back site's status can miss a site that has merged its new branch.
    List<Integer> followers = backups.findDivergedSites(sites.getFirst(), salvages.getFirst());
    if (!followsRollback && !followers.isEmpty()) {
      throw new Violation("rejoin", "sites=" + followers + " are diverged without a rollback");
    }
    List<Runnable> outageEnds = followers.stream().map(faults::startOutage).toList();
    List<Backups.Salvage> followerSalvages =
        followers.stream().map(backups::createSalvage).toList();
    rebuildSalvagedSites(followers, () -> outageEnds.forEach(Runnable::run));
    mergeSalvages(sites, salvages);
    mergeSalvages(followers, followerSalvages);
  }

  private void rebuildSalvagedSites(List<Integer> sites, Runnable endOutage) {
    for (int site : sites) {
      history.recordSalvage(site);
      wipe(site).run();
    }
    sites.forEach(site -> rebuild(site, () -> {}));
    endOutage.run();
  }

  private void mergeSalvages(List<Integer> sites, List<Backups.Salvage> salvages) {
    for (int index = 0; index < sites.size(); index++) {
      backups.rejoin(sites.get(index), salvages.get(index), workload.getBatches()::checkInexactKey);
    }
  }

  /** Returns the action that ends the site's outage. */
  private Runnable wipe(int site) {
    cluster.wipeSite(site);
    incarnationListener.accept(site);
    return faults.startOutage(site);
  }

  private void rebuild(int site, Runnable endOutage) {
    cluster.getNodes(site).forEach(SimulatedNode::start);
    endOutage.run();
    faults.releaseSite(site);
  }

  /** Cuts {@code site} off half of the time, and returns the action that heals it. */
  private Runnable mayIsolate(int site) {
    return random.nextBoolean() ? () -> {} : isolate(List.of(site));
  }

  private Runnable isolate(List<Integer> side) {
    return cluster
        .getNetwork()
        .cut((from, to) -> side.contains(from.site()) != side.contains(to.site()));
  }

  private void runForRandomTime() {
    events.runFor(random.nextMillis(100, 5000));
  }
}
