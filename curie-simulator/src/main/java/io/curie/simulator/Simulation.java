package io.curie.simulator;

import io.curie.protocol.FormatVersion;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One random run: rounds of requests under faults, each followed by convergence. */
final class Simulation {
  /** The share of rounds with an operation on a whole site. */
  private static final double OPERATION_PROBABILITY =
      Double.parseDouble(System.getProperty("siteOperationProbability", "0.25"));

  private static final List<SiteOperations.Kind> OPERATIONS =
      Stream.of(SiteOperations.Kind.values())
          .filter(kind -> kind.name().matches(System.getProperty("siteOperations", ".*")))
          .toList();

  /** Leaves time for a request to start after the recovery time, and to fail. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(16);

  /** Several times the event count of the longest run that has passed. */
  private static final long MAX_EVENT_COUNT = 50_000_000;

  /** One seed of this many has large sites. */
  private static final int LARGE_SEED_PERIOD = 20;

  private final RandomSource random;
  private final SimulatedCluster cluster;
  private final History history;
  private final MembershipChanges membership;
  private final FaultInjector faults;
  private final Workload workload;
  private final SiteOperations operations;
  private final Map<Integer, FeedConsumer> feeds = new TreeMap<>();
  private @Nullable FeedConsumer movingFeed;
  private @Nullable RecordHistoryChecker recordHistory;
  private @Nullable RevertWorkload reverts;
  private boolean hasEvacuation;

  /** Creates the simulation that {@code seed} determines, settings included. */
  Simulation(long seed) {
    this(
        new SimulatedCluster(
            seed, ClusterSettings.draw(new RandomSource(~seed), hasLargeSites(seed))));
    if (seed % 2 == 1 || Boolean.getBoolean("recordHistory")) {
      recordHistory = new RecordHistoryChecker(cluster, history);
      workload.enableHistory(recordHistory);
    }
    if (seed % 4 == 2 || seed % 8 == 1 || Boolean.getBoolean("upgrade")) {
      scheduleUpgrade(new RandomSource(seed + 1));
    }
    hasEvacuation = Boolean.getBoolean("evacuation") && cluster.getSettings().nodeCount() > 3;
    if (Boolean.getBoolean("reverts")) {
      var _ = enableReverts();
    }
  }

  Simulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.splitRandom();
    history = new History(cluster);
    membership = new MembershipChanges(cluster);
    faults = new FaultInjector(cluster, membership, this::recordWipe);
    workload = new Workload(cluster, history, faults);
    operations = new SiteOperations(cluster, history, faults, workload, this::recordWipe);
    cluster.getNetwork().addObserver(new TransitionDetector(cluster, this::disturbTransition));
    cluster.getNetwork().addObserver(new SealChecker(cluster));
    cluster.getNetwork().addObserver(this::observeRefill);
  }

  /** Starts all nodes with the previous format version, and upgrades them at random times. */
  private void scheduleUpgrade(RandomSource upgradeRandom) {
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      long endMillis = upgradeRandom.nextLogUniform(3000, 25_000);
      for (SimulatedNode node : cluster.getNodes(site)) {
        node.setFormatVersion(FormatVersion.OLDEST_PEER);
        cluster
            .getEvents()
            .schedule(
                Duration.ofMillis(upgradeRandom.nextLong(endMillis)),
                () -> node.setFormatVersion(FormatVersion.CURRENT));
      }
    }
  }

  private static boolean hasLargeSites(long seed) {
    // The remainder alternates, so that both odd and even seeds have large sites.
    return seed % LARGE_SEED_PERIOD == LARGE_SEED_PERIOD - 1 - seed / LARGE_SEED_PERIOD % 2
        || Boolean.getBoolean("largeSites");
  }

  /** Adds a job and its reverts to the workload, which gives the seed another run. */
  RevertWorkload enableReverts() {
    reverts = new RevertWorkload(cluster, cluster.splitRandom(), workload::isRunning);
    return reverts;
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  int getWriteCount() {
    return history.getWriteCount();
  }

  /** Runs the simulation, and throws {@link Violation} at the first broken invariant. */
  void run() {
    cluster.getEvents().setMaxEventCount(MAX_EVENT_COUNT);
    start();
    if (hasEvacuation) {
      new SlowNodePhase(cluster, membership).runUntilEvacuation();
    }
    do {
      Duration duration = random.nextMillis(5000, 20_000);
      if (random.nextBoolean(OPERATION_PROBABILITY)) {
        runOperation(random.chooseElement(OPERATIONS), duration);
      } else {
        faults.start(duration, /* mayWipe= */ true);
        // Writes continue after the faults, so that healing overlaps with them.
        runWorkload(duration.plus(random.nextMillis(100, 4000)));
      }
      checkConvergence();
    } while (random.nextBoolean(0.15));
    if (random.nextBoolean(0.25)) {
      faults.startNodeOutages(OUTAGE_DURATION);
      runWorkload(OUTAGE_DURATION);
      checkConvergence();
    }
  }

  void start() {
    cluster.log(() -> cluster.getSettings().toString());
    Schema.createTable(
        cluster,
        recordHistory == null
            ? new Request.PutTable(Schema.TABLE, workload.hasSafeWrites())
            : RecordHistoryChecker.createDefinition(workload.hasSafeWrites()),
        new Request.PutIndex(Schema.TABLE, Schema.NOTE_INDEX, List.of(Schema.NOTE)));
    if (reverts != null) {
      reverts.start();
    }
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      startFeed(site);
    }
    restartMovingFeed();
  }

  /** Runs an operation under load, and with faults for {@code faultDuration} at most. */
  void runOperation(SiteOperations.Kind kind, Duration faultDuration) {
    workload.start(Duration.ofMinutes(1));
    operations.run(kind, () -> faults.start(faultDuration, /* mayWipe= */ false));
    cluster.getEvents().runFor(random.nextMillis(100, 4000));
    cluster.getEvents().runUntil(faults::hasEnded, faultDuration);
    workload.start(Duration.ZERO);
  }

  void runWorkload(Duration duration) {
    workload.start(duration);
    cluster.getEvents().runFor(duration);
  }

  /** Waits until every site holds all that any client has seen, and returns the records. */
  Map<String, RecordBody> checkConvergence() {
    cluster.awaitResponses();
    operations.retireFormerIncarnations();
    Map<String, RecordBody> records =
        new ConvergenceChecker(cluster).awaitConvergence(this::findPendingWork);
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      checkDurability(site);
    }
    workload.checkConvergedQueries(records);
    return records;
  }

  private @Nullable String findPendingWork(Map<String, RecordBody> records) {
    for (Map.Entry<Integer, FeedConsumer> feed : feeds.entrySet()) {
      if (membership.isPending(feed.getKey())) {
        return "a membership change is pending in site=" + feed.getKey();
      }
      if (!feed.getValue().getRecords().equals(records)) {
        return "the change feed differs from the scan in site=" + feed.getKey();
      }
    }
    if (movingFeed != null && !movingFeed.getRecords().equals(records)) {
      return "the change feed that moves between sites differs from the scan";
    }
    String difference =
        recordHistory == null ? null : recordHistory.findDifference(workload.getKeys());
    return difference != null || reverts == null ? difference : reverts.findPendingWork();
  }

  private void checkDurability(int site) {
    History.Read read = history.startConvergedRead(site);
    List<String> keys = workload.getKeys();
    Response response = cluster.call(site, new Request.MultiGet(Schema.TABLE, keys, null));
    if (!(response instanceof Response.Records result)) {
      throw new Violation("availability", "site=" + site + " answered " + response);
    }
    history.checkBatches(read, keys, result.records());
    history.checkRecords(read, keys, result.records());
  }

  private void observeRefill(Address source, Address destination, Message message) {
    if (Traffic.STATE_TRANSFER_OFFERS.includes(message)) {
      cluster
          .getIncarnation(source.site())
          .recordRefill(destination.node(), cluster.getEvents().getNowNanos());
    }
  }

  private void disturbTransition(Address shard) {
    faults.maybeStartFault(shard);
    workload.startBurst(shard.site());
  }

  private void recordWipe(int site) {
    history.recordWipe(site);
    startFeed(site);
    // Its copy may hold a write that was lost with the site.
    restartMovingFeed();
  }

  private void startFeed(int site) {
    var client = new SiteClient(cluster, faults, site);
    feeds.put(
        site, new FeedConsumer(cluster.getEvents(), history, 1 + site % 2, false, () -> client));
  }

  private void restartMovingFeed() {
    if (movingFeed != null) {
      movingFeed.stop();
    }
    long periodNanos = random.nextMillis(500, 5000).toNanos();
    Supplier<SiteClient> clients =
        () ->
            new SiteClient(
                cluster,
                faults,
                (int) (cluster.getEvents().getNowNanos() / periodNanos % cluster.getSiteCount()));
    movingFeed = new FeedConsumer(cluster.getEvents(), history, 1, true, clients);
  }
}
