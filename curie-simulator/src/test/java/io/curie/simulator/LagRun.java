package io.curie.simulator;

import static io.curie.simulator.Schema.INDEX;
import static io.curie.simulator.Schema.TABLE;

import io.curie.control.register.RegisterMessage.RegisterRequest;
import io.curie.protocol.Request;
import io.curie.simulator.ReplicationFrontiers.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs one {@link LagScenario}, and measures its replication lag by stage. */
final class LagRun {
  /**
   * @param lagSeconds the age of the oldest invisible write at the end of each printed interval
   * @param visibilitySeconds the p99 of the time until a write is visible in another site
   * @param ungrantedFraction the part of the writes that have to ask the register
   */
  record Result(
      List<Double> lagSeconds,
      double visibilitySeconds,
      double ungrantedFraction,
      int catchUpCount,
      int writeCount,
      Map<String, Integer> failureCounts) {
    int countFailures(String operation) {
      return failureCounts.entrySet().stream()
          .filter(entry -> entry.getKey().startsWith(operation + ":"))
          .mapToInt(Map.Entry::getValue)
          .sum();
    }
  }

  /** The counters at the start of a measured interval. */
  private final class Interval {
    final long startNanos = events.getNowNanos();
    final long[] startBusyNanos = listBusyNanos();
    final long startEpochCount = frontiers.getEpochCount();
    final long startAdmissionCount = frontiers.getAdmissionCount();
    final long startRegisterCount = registerRequestCount;

    String describeRates() {
      long[] busyNanos = listBusyNanos();
      double capacityNanos =
          (events.getNowNanos() - startNanos) * (double) options.getInt("shards");
      DoubleSummaryStatistics utilization =
          IntStream.range(0, busyNanos.length)
              .mapToDouble(index -> (busyNanos[index] - startBusyNanos[index]) / capacityNanos)
              .summaryStatistics();
      return ("epochs=%.1f admissions=%.1f ungranted=%.0f%% register=%.0f busy=%.0f%%/%.0f%%"
              + " catch_ups=%d")
          .formatted(
              getRatePerSite(frontiers.getEpochCount() - startEpochCount),
              getRatePerSite(frontiers.getAdmissionCount() - startAdmissionCount),
              100 * load.getUngrantedFraction(),
              getRatePerSite(registerRequestCount - startRegisterCount),
              100 * utilization.getAverage(),
              100 * utilization.getMax(),
              frontiers.getCatchUpCount());
    }

    private double getRatePerSite(long count) {
      return count * 1e9 / (events.getNowNanos() - startNanos) / cluster.getSiteCount();
    }
  }

  private static final int WARM_UP_SECONDS = 1;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  private final LagOptions options;
  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final ReplicationFrontiers frontiers;
  private final LagLoad load;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private long registerRequestCount;
  private boolean hasFaults;

  LagRun(LagOptions options) {
    this.options = options;
    cluster = new SimulatedCluster(options.getInt("seed"), options.createSettings());
    cluster.setRecordCacheBytes(2 << 20);
    events = cluster.getEvents();
    frontiers = new ReplicationFrontiers(cluster);
    cluster.getNetwork().addObserver(frontiers);
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> registerRequestCount += message instanceof RegisterRequest ? 1 : 0);
    if (!cluster.startNodes()) {
      throw new Violation("liveness", "the nodes did not become ready");
    }
    cluster.call(0, new Request.PutTable(TABLE, false));
    cluster.call(0, new Request.PutIndex(TABLE, INDEX, List.of(Schema.STATUS)));
    events.runFor(Duration.ofSeconds(2));
    if (options.getInt("megabits") > 0) {
      cluster.getNetwork().limitBandwidth(options.getInt("megabits"));
    }
    IntStream.range(0, cluster.getSiteCount()).mapToObj(cluster::getNodes).forEach(nodes::addAll);
    load = new LagLoad(options, cluster);
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  /** Passes one line per interval to {@code printer}, and a last one for the whole run. */
  Result measureLag(Consumer<String> printer) {
    load.sendRequests(WARM_UP_SECONDS);
    startFaults();
    load.sendRequests(options.getInt("settleSeconds"));
    load.resetStatistics();
    int secondCount = options.getInt("seconds");
    long endNanos = events.getNowNanos() + secondCount * 1_000_000_000L;
    frontiers.sampleVisibility(events.getNowNanos(), endNanos);
    var whole = new Interval();
    List<Double> lagSeconds = new ArrayList<>();
    int printSeconds = options.getInt("printSeconds");
    for (int second = printSeconds; second <= secondCount; second += printSeconds) {
      var interval = new Interval();
      load.sendRequests(printSeconds);
      lagSeconds.add(frontiers.getLagSeconds(Stage.ADMITTED));
      printer.accept(
          "t=%d %s %s failed=%s"
              .formatted(
                  second,
                  frontiers.describeLags(),
                  interval.describeRates(),
                  load.getFailureCounts()));
    }
    String summary = whole.describeRates() + " " + load.describeLatencies();
    double ungrantedFraction = load.getUngrantedFraction();
    stopFaults();
    // The samples of the visibility need the admission of the last writes.
    events.runUntil(() -> frontiers.hasSampledUntil(endNanos), DRAIN_TIMEOUT);
    printer.accept(
        "RESULT lag=%.1f visibility=%.2f/%.2f %s writes=%d bulk_writes=%d failed=%s"
            .formatted(
                lagSeconds.getLast(),
                frontiers.getVisibilitySeconds(0.5),
                frontiers.getVisibilitySeconds(0.99),
                summary,
                load.countSuccesses("write"),
                load.getBulkWriteCount(),
                load.getFailureCounts()));
    return new Result(
        lagSeconds,
        frontiers.getVisibilitySeconds(0.99),
        ungrantedFraction,
        frontiers.getCatchUpCount(),
        load.countSuccesses("write"),
        load.getFailureCounts());
  }

  private void startFaults() {
    hasFaults = true;
    var random = new RandomSource(-options.getInt("seed"));
    int faultySiteCount = Math.min(options.getInt("faultySites"), cluster.getSiteCount());
    for (int site = 0; site < faultySiteCount; site++) {
      listNodes(site, "slow").forEach(node -> node.setCpuSlowdown(options.getInt("slowdown")));
      listNodes(site, "stalled").forEach(node -> scheduleStall(node, random.split()));
      long logDelayNanos = 1_000_000L * options.getInt("logDelayMillis");
      listNodes(site, "slowDisk").forEach(node -> node.setLogDelayNanos(logDelayNanos));
      for (SimulatedNode node : listNodes(site, "down")) {
        node.setPaused(true);
        events.schedule(
            Duration.ofSeconds(options.getInt("downSeconds")), () -> node.setPaused(false));
      }
    }
    if (options.getInt("linkKibibytes") > 0) {
      int lastSite = cluster.getSiteCount() - 1;
      limitLink(lastSite - 1, lastSite);
      limitLink(lastSite, lastSite - 1);
    }
    load.startBulks();
    if (options.getInt("cutSeconds") > 0) {
      Runnable heal = cluster.getNetwork().cut((from, to) -> from.site() < 2 != to.site() < 2);
      events.schedule(Duration.ofSeconds(options.getInt("cutSeconds")), heal);
    }
  }

  private void limitLink(int sourceSite, int destinationSite) {
    cluster
        .getNetwork()
        .addBottleneck(
            new Bottleneck(
                (from, to) -> from.site() == sourceSite && to.site() == destinationSite,
                Duration.ZERO,
                1024L * options.getInt("linkKibibytes")));
  }

  private void stopFaults() {
    hasFaults = false;
    load.stopBulks();
    if (options.getInt("bulks") == 0) {
      nodes.forEach(node -> node.setCpuSlowdown(1));
    }
  }

  /** {@code schedule} is used for nothing else, so all builds see the same stalls. */
  private void scheduleStall(SimulatedNode node, RandomSource schedule) {
    events.schedule(
        (long) (schedule.nextExponential() * options.getInt("stallIntervalMillis") * 1e6),
        () -> {
          node.setPaused(hasFaults);
          events.schedule(
              schedule.nextMillis(100, options.getInt("maxStallMillis")),
              () -> {
                node.setPaused(false);
                scheduleStall(node, schedule);
              });
        });
  }

  private List<SimulatedNode> listNodes(int site, String optionName) {
    return options.listInts(optionName).stream().map(cluster.getNodes(site)::get).toList();
  }

  private long[] listBusyNanos() {
    return nodes.stream().mapToLong(SimulatedNode::getTotalBusyNanos).toArray();
  }
}
