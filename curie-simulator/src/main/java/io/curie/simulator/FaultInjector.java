package io.curie.simulator;

import static java.util.Objects.requireNonNull;

import io.curie.runtime.Address;
import io.curie.simulator.SimulatedNetwork.LinkFault;
import io.curie.simulator.SimulatedNode.ShardDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends random, overlapping faults within the fault model. Each run uses a random subset
 * of the kinds, because a mix of all kinds hides the bugs that need a long run of one.
 */
final class FaultInjector {
  /** The time after which every peer has seen and persisted a node's log position. */
  private static final Duration MARK_OBSERVATION_DELAY = Duration.ofMillis(2500);

  private static final Duration MAX_MESSAGE_DELAY = Duration.ofMillis(1500);

  private static final List<Fault> RESTARTS =
      List.of(
          Fault.CRASH, Fault.CRASH, Fault.CORRUPT_DISK, Fault.EMPTY_DISK, Fault.ROLLED_BACK_DISK);

  private static final List<Traffic> PROTOCOLS =
      List.of(
          Traffic.RAFT,
          Traffic.CONTROL,
          Traffic.COORDINATION,
          Traffic.PARTITION,
          Traffic.STREAMS,
          Traffic.CALLS);

  private static final class SiteState {
    /** The only node whose disk may lose data until the next call of {@link #start}. */
    @Nullable SimulatedNode damageableNode;

    @Nullable List<ShardDisk> diskImage;

    /** Whether an operator depends on the site's nodes, so that only its remote links may fail. */
    boolean isSpared;

    int activeFaultCount;
    long lastFaultNanos;
  }

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final RandomSource random;
  private final MembershipChanges membership;
  private final IntConsumer wipeListener;
  private final List<Fault> kinds = new ArrayList<>();
  private final List<SiteState> sites = new ArrayList<>();
  private final List<Runnable> repairs = new ArrayList<>();
  private final long meanIntervalNanos;
  private final double transitionProbability;
  private boolean mayWipeSites;
  private long startNanos;
  private long endNanos;

  FaultInjector(SimulatedCluster cluster, MembershipChanges membership, IntConsumer wipeListener) {
    this.cluster = cluster;
    this.membership = membership;
    this.wipeListener = wipeListener;
    events = cluster.getEvents();
    random = cluster.splitRandom();
    meanIntervalNanos = random.nextMillis(150, 2000).toNanos();
    transitionProbability = random.nextDouble(0.8);
    double probability = random.nextDouble(0.1, 0.7);
    for (Fault kind : Fault.values()) {
      if (random.nextBoolean(
          kind == Fault.SPLIT || kind == Fault.JITTER
              ? 0.7
              : kind == Fault.SITE_WIPE ? 0.08 : probability)) {
        kinds.add(kind);
      }
    }
    if (kinds.isEmpty()) {
      kinds.add(Fault.CRASH);
    }
    for (int site = 0; site < cluster.getSettings().getMaxSiteCount(); site++) {
      sites.add(new SiteState());
    }
  }

  /** Injects faults for {@code duration}, then ends them all. Every replica must be intact. */
  void start(Duration duration, boolean mayWipe) {
    mayWipeSites = mayWipe;
    cluster.log(() -> "faults " + kinds);
    boolean mayRollBack = kinds.contains(Fault.ROLLED_BACK_DISK);
    startNanos = events.getNowNanos() + (mayRollBack ? MARK_OBSERVATION_DELAY.toNanos() : 0);
    endNanos = events.getNowNanos() + duration.toNanos();
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      SiteState state = sites.get(site);
      state.damageableNode = random.chooseElement(cluster.getNodes(site));
      state.diskImage = mayRollBack ? state.damageableNode.copyDisks() : null;
    }
    events.schedule(startNanos - events.getNowNanos(), this::scheduleFault);
    events.schedule(duration, () -> List.copyOf(repairs).forEach(Runnable::run));
  }

  boolean hasEnded() {
    return events.getNowNanos() >= endNanos && repairs.isEmpty();
  }

  /** Starts no fault that affects the availability of {@code site}, until {@link #releaseSite}. */
  void suspendFaults(int site) {
    sites.get(site).isSpared = true;
  }

  /** Allows all faults in {@code site}, whose machines have been replaced. */
  void releaseSite(int site) {
    SiteState state = sites.get(site);
    state.isSpared = false;
    state.diskImage = null;
    state.damageableNode = random.chooseElement(cluster.getNodes(site));
  }

  /** Lets requests to {@code site} fail until the returned action runs. */
  Runnable startOutage(int site) {
    SiteState state = sites.get(site);
    state.activeFaultCount++;
    return () -> {
      state.activeFaultCount--;
      state.lastFaultNanos = events.getNowNanos();
    };
  }

  /**
   * Crashes one node of each site for most of {@code duration}, often during a membership change.
   * The crash counts as a fault only at its instant, so the site must recover without that node.
   */
  void startNodeOutages(Duration duration) {
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      SimulatedNode node = random.chooseElement(cluster.getNodes(site));
      if (random.nextBoolean(0.7)) {
        Fault change = random.nextBoolean() ? Fault.NODE_ADDITION : Fault.NODE_REMOVAL;
        startFault(change, random.chooseElement(cluster.getNodes(site)), Duration.ZERO);
      }
      events.schedule(
          random.nextMillis(0, 2000),
          () -> {
            cluster.log(() -> "outage of " + node);
            node.crash();
            recordFault(node.getSite());
          });
      events.schedule(duration, node::start);
    }
  }

  /** Returns whether {@code site} has had no local fault since {@code sinceNanos}. */
  boolean isHealthySince(int site, long sinceNanos) {
    SiteState state = sites.get(site);
    return state.activeFaultCount == 0 && state.lastFaultNanos <= sinceNanos;
  }

  /** May start a fault at the node of {@code shard}, unless faults have ended. */
  void maybeStartFault(Address shard) {
    long nowNanos = events.getNowNanos();
    if (nowNanos >= startNanos
        && nowNanos < endNanos
        && random.nextBoolean(transitionProbability)) {
      cluster.getNodes(shard.site()).stream()
          .filter(node -> node.hasAddress(shard))
          .forEach(this::startFault);
    }
  }

  private void recordFault(int site) {
    sites.get(site).lastFaultNanos = events.getNowNanos();
  }

  private void scheduleFault() {
    long delayNanos = random.nextLong(2 * meanIntervalNanos);
    if (events.getNowNanos() + delayNanos < endNanos) {
      events.schedule(
          delayNanos,
          () -> {
            startFault(
                random.chooseElement(cluster.getNodes(random.nextInt(cluster.getSiteCount()))));
            scheduleFault();
          });
    }
  }

  private void startFault(SimulatedNode target) {
    Fault kind = random.chooseElement(kinds);
    SiteState state = sites.get(target.getSite());
    if (state.damageableNode == null || (state.isSpared && kind.affectsAvailability())) {
      return;
    }
    SimulatedNode node =
        switch (kind) {
          case CORRUPT_DISK, EMPTY_DISK, ROLLED_BACK_DISK -> requireNonNull(state.damageableNode);
          default -> target;
        };
    Duration duration =
        switch (kind) {
          case SPLIT, REMOTE_CUT, JITTER -> random.nextMillis(500, 8000);
          // A site needs several seconds to recognize a slow component.
          case SLOW_LOGS, SLOW_MACHINE, SLOW_LOCAL_LINK, SLOW_REMOTE_LINK ->
              random.nextMillis(2000, 16_000);
          default -> random.nextMillis(20, 4000);
        };
    startFault(kind, node, duration);
  }

  private void startFault(Fault kind, SimulatedNode node, Duration duration) {
    SiteState state = sites.get(node.getSite());
    Runnable undo = applyFault(kind, node);
    if (undo == null) {
      return;
    }
    cluster.log(() -> kind + " at " + node + " for " + duration.toMillis() + " ms");
    int faultCount = kind.affectsAvailability() ? 1 : 0;
    state.activeFaultCount += faultCount;
    var repair =
        new Runnable() {
          @Override
          public void run() {
            if (repairs.remove(this)) {
              cluster.log(() -> "end of " + kind + " at " + node);
              undo.run();
              state.activeFaultCount -= faultCount;
              state.lastFaultNanos = faultCount > 0 ? events.getNowNanos() : state.lastFaultNanos;
            }
          }
        };
    repairs.add(repair);
    events.schedule(duration, repair);
  }

  /** Returns the action that ends the fault, or null if it cannot start now. */
  private @Nullable Runnable applyFault(Fault kind, SimulatedNode node) {
    int site = node.getSite();
    SimulatedNetwork network = cluster.getNetwork();
    return switch (kind) {
      case CRASH -> stopNode(node, random.nextBoolean() ? node::crash : node::kill);
      case FAILING_DISK -> stopNode(node, node::failDisk);
      case CORRUPT_DISK -> stopNode(node, node::corruptLog);
      case EMPTY_DISK -> stopNode(node, node::wipe);
      case ROLLED_BACK_DISK -> rollBackDisk(node);
      case POWER_LOSS -> stopSite(site, () -> cluster.getNodes(site).forEach(SimulatedNode::crash));
      case SITE_WIPE -> wipeSite(site);
      case PAUSE -> setProperty(node::setPaused, true, false);
      case FULL_DISK -> setProperty(node::setDiskFull, true, false);
      case SLOW_DISK ->
          setProperty(
              node::setSyncNanos,
              random.nextMillis(30, 1000).toNanos(),
              cluster.getSettings().syncNanos());
      case SLOW_LOGS -> delayLogs(node);
      case SLOW_MACHINE ->
          cluster.getSettings().costs().equals(CostModel.FREE)
              ? null
              : setProperty(node::setCpuSlowdown, (int) random.nextLogUniform(3, 100), 1);
      case SLOW_LOCAL_LINK -> addBottleneck(drawLocalLinks(node));
      case SLOW_REMOTE_LINK -> addBottleneck(drawRemoteLinks(node));
      case CLOCK_JUMP ->
          setProperty(
              node::setClockOffset,
              random.nextMillis(100, 86_400_000).multipliedBy(random.nextBoolean() ? 1 : -1),
              Duration.ZERO);
      case PROTOCOL_LOSS ->
          network.addFault(
              new LinkFault(
                  drawDirections((from, to) -> node.hasAddress(from) && !node.hasAddress(to)),
                  random.chooseElement(PROTOCOLS),
                  1,
                  0,
                  0,
                  0));
      case ISOLATION -> isolateNode(node);
      case STALE_MAJORITY -> startStaleMajority(node);
      case FAILED_CONNECTION -> {
        node.reportUnreachable();
        yield () -> {};
      }
      case LOCAL_CUT -> network.cut(drawDirections(drawLocalLinks(node)));
      case LOCAL_PACKET_FAULTS -> network.addFault(drawPacketFault(drawLocalLinks(node)));
      case JITTER ->
          network.addFault(
              new LinkFault(
                  (from, to) -> from.site() == site && to.site() == site,
                  Traffic.ALL,
                  0,
                  0,
                  random.nextDouble(0.3),
                  random.nextMillis(5, 100).toNanos()));
      case SPLIT -> network.cut(drawSplit());
      case REMOTE_CUT -> network.cut(drawDirections(drawRemoteLinks(node)));
      case REMOTE_PACKET_FAULTS -> network.addFault(drawPacketFault(drawRemoteLinks(node)));
      case NODE_ADDITION ->
          changeMembership(
              site,
              cluster.getNodes(site).size() < Math.max(8, cluster.getSettings().nodeCount() + 2),
              // The node gets requests from its start, but can serve them only once it is added.
              () -> membership.addNode(site, () -> recordFault(site)));
      case NODE_REMOVAL ->
          changeMembership(
              site, cluster.getNodes(site).size() > 3, () -> membership.removeNode(node));
    };
  }

  private static Runnable stopNode(SimulatedNode node, Runnable stop) {
    stop.run();
    return node::start;
  }

  private Runnable stopSite(int site, Runnable stop) {
    stop.run();
    return () -> cluster.getNodes(site).forEach(SimulatedNode::start);
  }

  private static <T> Runnable setProperty(Consumer<T> setter, T faultyValue, T normalValue) {
    setter.accept(faultyValue);
    return () -> setter.accept(normalValue);
  }

  /** Delays the log of {@code node}, and that of a random node of its site. */
  private Runnable delayLogs(SimulatedNode node) {
    List<SimulatedNode> nodes =
        List.of(node, random.chooseElement(cluster.getNodes(node.getSite())));
    return setProperty(
        delayNanos -> nodes.forEach(slowNode -> slowNode.setLogDelayNanos(delayNanos)),
        random.nextMillis(10, 500).toNanos(),
        0L);
  }

  private Runnable addBottleneck(BiPredicate<Address, Address> links) {
    return cluster
        .getNetwork()
        .addBottleneck(
            new Bottleneck(
                drawDirections(links),
                random.nextMillis(2, 500),
                random.nextLogUniform(10 << 10, 10 << 20)));
  }

  /** Site 0 is never wiped, so that the table and its index survive. */
  private @Nullable Runnable wipeSite(int site) {
    if (site == 0 || !mayWipeSites) {
      return null;
    }
    SiteState state = sites.get(site);
    state.diskImage = null;
    cluster.wipeSite(site);
    state.damageableNode = random.chooseElement(cluster.getNodes(site));
    wipeListener.accept(site);
    return stopSite(site, () -> {});
  }

  private @Nullable Runnable rollBackDisk(SimulatedNode node) {
    List<ShardDisk> image = sites.get(node.getSite()).diskImage;
    return image == null ? null : stopNode(node, () -> node.restoreDisks(image));
  }

  /**
   * Isolates {@code staleNode}. When that ends, the only other node that it can reach restarts,
   * possibly without its data, so that the two must not form a majority that forgets a write.
   */
  private Runnable startStaleMajority(SimulatedNode staleNode) {
    Runnable heal = isolateNode(staleNode);
    SimulatedNode damaged = requireNonNull(sites.get(staleNode.getSite()).damageableNode);
    if (random.nextBoolean()) {
      startFault(Fault.SLOW_DISK, damaged, random.nextMillis(500, 4000));
    }
    return () -> {
      heal.run();
      if (events.getNowNanos() < endNanos
          && damaged.equals(sites.get(staleNode.getSite()).damageableNode)) {
        startFault(random.chooseElement(RESTARTS), damaged, random.nextMillis(1, 50));
        Duration duration = random.nextMillis(1000, 3000);
        cluster.getNodes(staleNode.getSite()).stream()
            .filter(node -> !node.equals(staleNode) && !node.equals(damaged))
            .forEach(node -> startFault(Fault.ISOLATION, node, duration));
      }
    };
  }

  private Runnable isolateNode(SimulatedNode node) {
    return cluster
        .getNetwork()
        .cut(
            (from, to) -> from.site() == to.site() && node.hasAddress(from) != node.hasAddress(to));
  }

  private @Nullable Runnable changeMembership(int site, boolean isAllowed, Runnable change) {
    if (!isAllowed || membership.isPending(site)) {
      return null;
    }
    change.run();
    return () -> {};
  }

  /** Returns the links from {@code node} to one or all other nodes of its site. */
  private BiPredicate<Address, Address> drawLocalLinks(SimulatedNode node) {
    SimulatedNode peer = random.chooseElement(cluster.getNodes(node.getSite()));
    boolean isPartial = !peer.equals(node) && random.nextBoolean();
    return (from, to) ->
        node.hasAddress(from)
            && to.site() == from.site()
            && (isPartial ? peer.hasAddress(to) : !node.hasAddress(to));
  }

  /** Returns the links from {@code node}, or from all of its site, to one or all other sites. */
  private BiPredicate<Address, Address> drawRemoteLinks(SimulatedNode node) {
    int peerSite = random.nextInt(cluster.getSiteCount());
    boolean isWholeSite = random.nextBoolean(0.8);
    return (from, to) ->
        (isWholeSite ? from.site() == node.getSite() : node.hasAddress(from))
            && to.site() != from.site()
            && (peerSite == node.getSite() || to.site() == peerSite);
  }

  private BiPredicate<Address, Address> drawSplit() {
    int siteBits = random.nextInt(1, (1 << cluster.getSiteCount()) - 1);
    return (from, to) -> (siteBits >> from.site() & 1) != (siteBits >> to.site() & 1);
  }

  private BiPredicate<Address, Address> drawDirections(BiPredicate<Address, Address> links) {
    return switch (random.nextInt(4)) {
      case 0 -> links;
      case 1 -> (from, to) -> links.test(to, from);
      default -> (from, to) -> links.test(from, to) || links.test(to, from);
    };
  }

  private LinkFault drawPacketFault(BiPredicate<Address, Address> links) {
    return new LinkFault(
        drawDirections(links),
        Traffic.ALL,
        random.nextBoolean() ? random.nextDouble(0.4) : 0,
        random.nextBoolean() ? random.nextDouble(0.4) : 0,
        random.nextDouble(),
        random.nextMillis(2, MAX_MESSAGE_DELAY.toMillis()).toNanos());
  }
}
