package io.curie.simulator;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Tuning;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.LocalCaller;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sites of nodes that run the production protocol code. The seed determines every event. */
final class SimulatedCluster {
  /** Exceeds the time for which a node retries a request. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(7);

  private static final Response.Failure TIMED_OUT =
      new Response.Failure(ErrorCode.OUTCOME_UNKNOWN, "the node did not respond");

  private final EventQueue events = new EventQueue();
  private final RandomSource random;
  private final ClusterSettings settings;

  private final SimulatedNetwork network;
  private final List<List<SimulatedNode>> sites = new ArrayList<>();
  private final int[] wipeCounts;
  private final Incarnation[] incarnations;
  private final BitSet restoredSites = new BitSet();
  private final Map<Integer, Tuning> tuningsBySite = new HashMap<>();
  private ClusterConfig config;
  private int siteCount;
  private int pendingRequestCount;
  private boolean hasHadRollback;
  private @Nullable PrintStream log;
  private long recordCacheBytes = 16 << 10;

  SimulatedCluster(long seed, ClusterSettings settings) {
    this.settings = settings;
    random = new RandomSource(seed);
    siteCount = settings.siteCount();
    config = settings.createConfig(siteCount);
    network = new SimulatedNetwork(events, random.split(), settings, this::deliver);
    wipeCounts = new int[settings.getMaxSiteCount()];
    incarnations = new Incarnation[wipeCounts.length];
    Arrays.setAll(incarnations, site -> new Incarnation(site >= siteCount));
    IntStream.range(0, siteCount).forEach(this::createSite);
  }

  /** Returns the number of sites that have been started. */
  int getSiteCount() {
    return siteCount;
  }

  /** Lists one more site in the configuration, which each node reads at its next start. */
  void configureSite() {
    createSite(siteCount);
    config = settings.createConfig(siteCount + 1);
  }

  /** Starts the site of {@link #configureSite}, and returns its index. */
  int startConfiguredSite() {
    getNodes(siteCount).forEach(SimulatedNode::start);
    return siteCount++;
  }

  EventQueue getEvents() {
    return events;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  ClusterSettings getSettings() {
    return settings;
  }

  Tuning getTuning(int site) {
    return tuningsBySite.getOrDefault(site, settings.tuning());
  }

  /** Applies to the shards of {@code site} that start later. */
  void setTuning(int site, Tuning tuning) {
    tuningsBySite.put(site, tuning);
  }

  long getRecordCacheBytes() {
    return recordCacheBytes;
  }

  /** Applies to the shards that start later. The default is small, to cause evictions. */
  void setRecordCacheBytes(long newBytes) {
    recordCacheBytes = newBytes;
  }

  ClusterConfig getConfig() {
    return config;
  }

  RandomSource splitRandom() {
    return random.split();
  }

  /** Returns the nodes of {@code site} that are not decommissioned. */
  List<SimulatedNode> getNodes(int site) {
    return sites.get(site).stream().filter(node -> !node.isDecommissioned()).toList();
  }

  /** Returns the format version of the machine of {@code address}, which may not exist yet. */
  int getFormatVersion(Address address) {
    List<SimulatedNode> nodes = sites.get(address.site());
    return address.node() < nodes.size()
        ? nodes.get(address.node()).getFormatVersion()
        : FormatVersion.OLDEST_PEER;
  }

  /** Returns a machine with an unused id, which is neither running nor a member of its site. */
  SimulatedNode createNode(int site) {
    sites.get(site).add(new SimulatedNode(this, site, sites.get(site).size()));
    return sites.get(site).getLast();
  }

  /** Starts every node that is down, and returns whether all become ready in time. */
  boolean startNodes() {
    List<SimulatedNode> nodes =
        IntStream.range(0, siteCount).mapToObj(this::getNodes).flatMap(List::stream).toList();
    nodes.forEach(SimulatedNode::start);
    return events.runUntil(
        () -> nodes.stream().allMatch(SimulatedNode::isReady), Duration.ofSeconds(30));
  }

  /** Replaces the machines of {@code site} with empty, stopped ones as in the configuration. */
  void wipeSite(int site) {
    wipeCounts[site]++;
    restoredSites.clear(site);
    incarnations[site] = new Incarnation(/* awaitsFirstSync= */ true);
    for (SimulatedNode node : sites.get(site)) {
      node.wipe();
      node.setDecommissioned(node.getId() >= settings.nodeCount());
    }
  }

  /** Returns the disks of each node of {@code site}, by its id. */
  Map<Integer, List<SimulatedNode.ShardDisk>> copySite(int site) {
    return getNodes(site).stream()
        .collect(Collectors.toMap(SimulatedNode::getId, SimulatedNode::copyDisks));
  }

  /**
   * Replaces the machines of {@code site} with stopped ones that hold a result of {@link
   * #copySite}.
   */
  void restoreSite(int site, Map<Integer, List<SimulatedNode.ShardDisk>> image) {
    hasHadRollback = true;
    wipeSite(site);
    restoredSites.set(site);
    incarnations[site] = new Incarnation(/* awaitsFirstSync= */ false);
    for (SimulatedNode node : sites.get(site)) {
      List<SimulatedNode.ShardDisk> disks = image.get(node.getId());
      node.setDecommissioned(disks == null);
      if (disks != null) {
        node.restoreDisks(disks);
      }
    }
    // A connection ends with its process, so a restored node never receives these messages.
    events.runFor(Duration.ofNanos(2 * settings.localDelayNanos()));
  }

  /** Sends {@code node} no more requests, and stops it once those in flight are due. */
  void decommissionNode(SimulatedNode node) {
    node.setDecommissioned(true);
    events.schedule(
        REQUEST_TIMEOUT,
        () -> {
          if (node.isDecommissioned()) {
            node.crash();
          }
        });
  }

  Incarnation getIncarnation(int site) {
    return incarnations[site];
  }

  boolean hasHadRollback() {
    return hasHadRollback;
  }

  /** Returns whether {@code site} runs from the image of {@link #restoreSite}. */
  boolean isRestored(int site) {
    return restoredSites.get(site);
  }

  int getWipeCount(int site) {
    return wipeCounts[site];
  }

  void submit(int site, Request request, Consumer<Response> callback) {
    submit(site, request, LocalCaller.NODE, callback);
  }

  /** Sends {@code request} to a random running node, and calls {@code callback} once, later. */
  void submit(int site, Request request, Caller caller, Consumer<Response> callback) {
    List<SimulatedNode> nodes =
        getNodes(site).stream().filter(SimulatedNode::acceptsRequests).toList();
    if (nodes.isEmpty()) {
      var refusal = new Response.Failure(ErrorCode.NO_QUORUM, "no node is running");
      events.schedule(0, () -> callback.accept(refusal));
    } else {
      submit(random.chooseElement(nodes), request, caller, callback);
    }
  }

  void submit(SimulatedNode node, Request request, Consumer<Response> callback) {
    submit(node, request, LocalCaller.NODE, callback);
  }

  /** Calls {@code callback} once, with {@code outcome_unknown} if the node does not respond. */
  void submit(SimulatedNode node, Request request, Caller caller, Consumer<Response> callback) {
    pendingRequestCount++;
    Queue<Consumer<Response>> pending = new ArrayDeque<>(List.of(callback));
    Consumer<Response> completion =
        response -> {
          if (!pending.isEmpty()) {
            pendingRequestCount--;
            pending.remove().accept(response);
          }
        };
    node.submit(request, caller, response -> events.schedule(0, () -> completion.accept(response)));
    events.schedule(REQUEST_TIMEOUT, () -> completion.accept(TIMED_OUT));
  }

  /** Runs the simulation until no request is in flight, or all present ones have timed out. */
  void awaitResponses() {
    events.runUntil(() -> pendingRequestCount == 0, REQUEST_TIMEOUT);
  }

  /** Runs the simulation until a node of {@code site} has answered {@code request}. */
  Response call(int site, Request request) {
    return awaitResponse(callback -> submit(site, request, callback));
  }

  Response call(SimulatedNode node, Request request) {
    return awaitResponse(callback -> submit(node, request, callback));
  }

  private Response awaitResponse(Consumer<Consumer<Response>> submission) {
    List<Response> responses = new ArrayList<>();
    submission.accept(responses::add);
    events.runUntil(() -> !responses.isEmpty(), REQUEST_TIMEOUT);
    return responses.getFirst();
  }

  void setLog(@Nullable PrintStream newLog) {
    log = newLog;
  }

  /** Prints {@code message} with the simulated time, if a log is set. */
  void log(Supplier<String> message) {
    if (log != null) {
      log.printf(Locale.ROOT, "%10.6f %s%n", events.getNowNanos() / 1e9, message.get());
    }
  }

  private void createSite(int site) {
    sites.add(new ArrayList<>());
    while (sites.get(site).size() < settings.nodeCount()) {
      createNode(site);
    }
  }

  private void deliver(Address source, Address destination, byte[] message) {
    sites
        .get(destination.site())
        .get(destination.node())
        .receive(source, destination.shard(), message);
  }
}
