package io.curie.shard;

import io.curie.partition.stream.StreamMessage;
import io.curie.protocol.FormatVersion;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.shard.RelayMessage.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes the messages of all protocols around cut links between nodes. A peer that stays silent is
 * pinged: first directly, then also through another node of this site, of its site, or of both. Its
 * messages take the first route that answers, until a direct ping does. Within a site, peers are
 * also pinged periodically, and a link whose round trip exceeds a tick yields to a faster route. A
 * route passes through a third site only while that site offers to relay a catch-up.
 */
final class RelayNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(RelayNetwork.class);

  /** Silence is counted in ticks, so that a pause of this process changes no route. */
  private static final Duration TICK = Duration.ofMillis(250);

  /** The ticks with unanswered messages or pings after which a route counts as cut. */
  private static final int MAX_SILENT_TICK_COUNT = 3;

  /** Pings continue this long after the last message to a peer. */
  private static final int MAX_PROBED_IDLE_TICK_COUNT = 8;

  /** After this many attempts, a peer is probably down, and only every so many ticks has one. */
  private static final int QUICK_ATTEMPT_COUNT = 4;

  /**
   * The peers that one tick pings through a share of all relays. In an overloaded site every link
   * seems cut, and a search for each would send messages in proportion to the cube of its size.
   */
  private static final int MAX_SEARCHED_PEER_COUNT = 2;

  /** The ticks between two pings of a peer in this site that answers. */
  private static final int PING_PERIOD_TICK_COUNT = 8;

  /** Each peer that answers is pinged in this many ticks. */
  private static final int ROUND_TRIP_PERIOD_TICK_COUNT = PING_PERIOD_TICK_COUNT + 2;

  /** Pauses of the peers can cause a few longer round trips, so those are checked by more pings. */
  private static final long MAX_NORMAL_ROUND_TRIP_NANOS = Duration.ofMillis(20).toNanos();

  private static final int MAX_IDLE_TICK_COUNT = 240;

  /**
   * A shard of another site that is silent for longer is sent no statuses. A connection that
   * outlives a cut would deliver millions of them, and stall the heal. Pings detect the link's
   * return.
   */
  private static final int MAX_STATUS_TICK_COUNT = 8;

  /** A route may be in use briefly while the connections return after a restart or a split. */
  private static final int UNLOGGED_TICK_COUNT = 20;

  private static final class Peer {
    final Address address;

    /** Null while messages are sent directly. */
    @Nullable List<Address> route;

    /** The process that answered the last direct ping, unless it has since missed some. */
    @Nullable Long directProcessId;

    boolean isProbed;

    /** Whether a direct ping has been answered late, which overload of either end also causes. */
    boolean isSlow;

    int ageTickCount;
    int idleTickCount;

    /** The ticks with a message to the peer, since the last direct one from it. */
    int silentTickCount;

    int unansweredDirectPingCount;
    int unansweredRoutePingCount;
    int attemptCount;
    int searchedRelayCount;
    int routeTickCount;

    Peer(Address address) {
      this.address = address;
    }
  }

  private final Environment host;
  private final Address address;
  private final long processId;
  private final IntFunction<List<Integer>> nodeIdsBySite;
  private final Supplier<Map<Integer, Integer>> relaySites;
  private final BiConsumer<Address, Message> receiver;
  private final Map<Address, Peer> peers = new LinkedHashMap<>();
  private final int[] siteVersions;

  /** The relay of the last route to a peer of this site that worked. */
  private @Nullable Address lastRelay;

  /** The peers for which this tick has searched a relay. */
  private int searchedPeerCount;

  private long tickCount;

  // The least direct round trips within the site, in the running period and in the one before.
  private long leastRoundTripNanos = Long.MAX_VALUE;
  private long previousRoundTripNanos = Long.MAX_VALUE;

  /** {@code receiver} gets each message for this shard, with its original sender. */
  RelayNetwork(
      Environment host,
      IntFunction<List<Integer>> nodeIdsBySite,
      Supplier<Map<Integer, Integer>> relaySites,
      BiConsumer<Address, Message> receiver) {
    this.host = host;
    this.nodeIdsBySite = nodeIdsBySite;
    this.relaySites = relaySites;
    this.receiver = receiver;
    address = host.address();
    processId = host.clock().getMonotonicNanos();
    siteVersions = new int[host.cluster().sites().size()];
    Arrays.fill(siteVersions, FormatVersion.OLDEST_PEER);
  }

  /** Starts the pings, and periodically reports the relayed peers and the link delay. */
  void start(BiConsumer<List<Address>, Duration> listener) {
    host.scheduler()
        .repeat(
            TICK,
            () -> {
              tick();
              listener.accept(listRelayedPeers(), getLinkDelay());
            });
  }

  /** Returns the shards to which messages have been relayed for several seconds. */
  private List<Address> listRelayedPeers() {
    return peers.values().stream()
        .filter(peer -> peer.route != null && peer.routeTickCount >= UNLOGGED_TICK_COUNT)
        .map(peer -> peer.address)
        .toList();
  }

  /**
   * Returns half of the least round trip of the last seconds. It is high only if all links of this
   * shard are slow all the time, and not beside slow or stalling peers.
   */
  private Duration getLinkDelay() {
    return previousRoundTripNanos == Long.MAX_VALUE
        ? Duration.ZERO
        : Duration.ofNanos(Math.min(leastRoundTripNanos, previousRoundTripNanos) / 2);
  }

  boolean isRelayed(Address destination) {
    Peer peer = peers.get(destination);
    return peer != null && peer.route != null;
  }

  @Override
  public void send(Address destination, Message message) {
    if (destination.site() != address.site() || destination.node() != address.node()) {
      Peer peer = peers.computeIfAbsent(destination, Peer::new);
      peer.idleTickCount = 0;
      if (peer.route != null) {
        sendOnRoute(peer.route, message);
        return;
      }
      if (message instanceof StreamMessage.Status && peer.silentTickCount > MAX_STATUS_TICK_COUNT) {
        return;
      }
    }
    host.network().send(destination, message);
  }

  @Override
  public void setEndpoint(int site, int node, String endpoint) {
    host.network().setEndpoint(site, node, endpoint);
  }

  @Override
  public int getHandshakeVersion(Address destination) {
    return isRelayed(destination)
        ? FormatVersion.OLDEST_PEER
        : host.network().getHandshakeVersion(destination);
  }

  @Override
  public void setSiteVersion(int site, int version) {
    if (version > siteVersions[site]) {
      siteVersions[site] = version;
      host.network().setSiteVersion(site, version);
    }
  }

  @Override
  public int getSiteVersion(int site) {
    return siteVersions[site];
  }

  /** A relay decodes what it forwards, so the version of a third site counts too. */
  @Override
  public int getRouteVersion(Address destination) {
    int version = Math.min(siteVersions[address.site()], siteVersions[destination.site()]);
    Peer peer = destination.site() == address.site() ? null : peers.get(destination);
    if (peer != null && peer.route != null) {
      for (Address relay : peer.route) {
        version = Math.min(version, siteVersions[relay.site()]);
      }
    }
    return version;
  }

  /** Handles a message from the authenticated shard {@code sender}. */
  void receive(Address sender, Message message) {
    if (message instanceof RelayMessage relayed) {
      receiveRelayed(sender, relayed);
      return;
    }
    Peer peer = peers.get(sender);
    if (peer != null) {
      peer.silentTickCount = 0;
    }
    receiver.accept(sender, message);
  }

  private void receiveRelayed(Address sender, RelayMessage message) {
    List<Address> route = message.route();
    int index = route.lastIndexOf(address);
    if (index < 1
        || !route.get(index - 1).equals(sender)
        || !route.stream().allMatch(this::isInCluster)) {
      return;
    }
    if (index < route.size() - 1) {
      List<Address> extended =
          message.content() instanceof Probe probe && !probe.isReply()
              ? extendRoute(route, index)
              : route;
      host.network()
          .send(
              extended.get(index + 1),
              new RelayMessage(extended, message.processId(), message.content()));
      return;
    }
    Address source = route.getFirst();
    boolean isDirect = route.size() == 2;
    if (!isDirect && isFromSecondProcess(source, message.processId())) {
      return;
    }
    if (!(message.content() instanceof Probe probe)) {
      receiver.accept(source, message.content());
    } else if (!probe.isReply()) {
      sendOnRoute(route.reversed(), new Probe(/* isReply= */ true, probe.sendNanos()));
      if (!isDirect) {
        // If only this shard's direction is cut, the source is not silent.
        peers.computeIfAbsent(source, Peer::new).isProbed = true;
      }
    } else if (isDirect) {
      if (source.site() == address.site()) {
        long roundTripNanos = host.clock().getMonotonicNanos() - probe.sendNanos();
        leastRoundTripNanos = Math.clamp(roundTripNanos, 0, leastRoundTripNanos);
      }
      recordDirectReply(source, message.processId(), isLate(source, probe));
    } else {
      recordWorkingRoute(route.reversed(), isLate(source, probe));
    }
  }

  /** The transport refuses such a process, but knows only its direct connections. */
  private boolean isFromSecondProcess(Address source, long sourceProcessId) {
    Peer peer = peers.get(source);
    if (peer == null || peer.directProcessId == null || peer.directProcessId == sourceProcessId) {
      return false;
    }
    // The first process may have ended.
    peer.isProbed = true;
    peer.idleTickCount = 0;
    return true;
  }

  private boolean isLate(Address source, Probe reply) {
    return source.site() == address.site()
        && host.clock().getMonotonicNanos() - reply.sendNanos() > TICK.toNanos();
  }

  private void recordDirectReply(Address source, long sourceProcessId, boolean isLate) {
    Peer peer = peers.get(source);
    if (peer != null && isLate) {
      peer.silentTickCount = 0;
      peer.isSlow = true;
    } else if (peer != null) {
      var direct = new Peer(source);
      direct.directProcessId = sourceProcessId;
      direct.idleTickCount = peer.idleTickCount;
      peers.put(source, direct);
    }
  }

  private void recordWorkingRoute(List<Address> route, boolean isLate) {
    Peer peer = peers.get(route.getLast());
    if (peer != null
        && peer.unansweredDirectPingCount >= MAX_SILENT_TICK_COUNT
        && (!isLate || peer.silentTickCount >= MAX_SILENT_TICK_COUNT)) {
      peer.route = route;
      peer.unansweredRoutePingCount = 0;
      peer.attemptCount = 0;
      peer.searchedRelayCount = 0;
      if (peer.address.site() == address.site()) {
        lastRelay = route.get(1);
      }
    }
  }

  private void tick() {
    peers.values().removeIf(peer -> peer.idleTickCount > MAX_IDLE_TICK_COUNT);
    searchedPeerCount = 0;
    if (++tickCount % ROUND_TRIP_PERIOD_TICK_COUNT == 0) {
      previousRoundTripNanos = leastRoundTripNanos;
      leastRoundTripNanos = Long.MAX_VALUE;
    }
    if (leastRoundTripNanos > MAX_NORMAL_ROUND_TRIP_NANOS
        && leastRoundTripNanos != Long.MAX_VALUE) {
      peers.values().stream()
          .filter(peer -> peer.address.site() == address.site() && !peer.isProbed)
          .filter(peer -> peer.idleTickCount <= MAX_PROBED_IDLE_TICK_COUNT)
          .max(Comparator.comparingInt(peer -> peer.ageTickCount))
          .ifPresent(peer -> peer.isProbed = true);
    }
    for (Peer peer : peers.values()) {
      if (peer.idleTickCount++ == 0 && ++peer.silentTickCount >= MAX_SILENT_TICK_COUNT) {
        peer.isProbed = true;
      }
      if (peer.address.site() == address.site() && ++peer.ageTickCount >= PING_PERIOD_TICK_COUNT) {
        peer.isProbed = true;
      }
      // A congested shard would find every link slow, and add to the congestion.
      boolean isMeasurable =
          !host.scheduler().isCongested() || peer.silentTickCount >= MAX_SILENT_TICK_COUNT;
      if (peer.route != null
          || (peer.isProbed && isMeasurable && peer.idleTickCount <= MAX_PROBED_IDLE_TICK_COUNT)) {
        sendPings(peer);
      }
    }
  }

  private void sendPings(Peer peer) {
    var ping = new Probe(/* isReply= */ false, host.clock().getMonotonicNanos());
    sendOnRoute(List.of(address, peer.address), ping);
    int pingCount = ++peer.unansweredDirectPingCount;
    if (pingCount >= MAX_SILENT_TICK_COUNT) {
      peer.directProcessId = null;
    }
    Integer relaySite = findRelaySite(peer.address.site());
    if (peer.route != null
        && isPermitted(peer.route, relaySite)
        && peer.unansweredRoutePingCount++ < MAX_SILENT_TICK_COUNT) {
      sendOnRoute(peer.route, ping);
      if (++peer.routeTickCount == UNLOGGED_TICK_COUNT) {
        LOG.warn("The link to {} is cut; messages take the route {}", peer.address, peer.route);
      }
      return;
    }
    peer.route = null;
    if (relaySite != null) {
      List<Integer> nodeIds = nodeIdsBySite.apply(relaySite);
      int node = nodeIds.get(Math.floorMod(address.node() + pingCount, nodeIds.size()));
      var relay = new Address(relaySite, node, address.shard());
      sendOnRoute(extendRoute(List.of(address, relay, peer.address), 0), ping);
    }
    if (pingCount < MAX_SILENT_TICK_COUNT) {
      return;
    }
    boolean isCutInSite = peer.address.site() == address.site() && !peer.isSlow;
    if (peer.attemptCount < QUICK_ATTEMPT_COUNT || pingCount % QUICK_ATTEMPT_COUNT == 0) {
      sendOnRoute(chooseRoute(peer.address, peer.attemptCount++), ping);
      if (isCutInSite && lastRelay != null && lastRelay.node() != peer.address.node()) {
        sendOnRoute(List.of(address, lastRelay, peer.address), ping);
      }
    }
    if (isCutInSite) {
      searchRelays(peer, ping);
    }
  }

  /** Pings {@code peer} through the next share of the relays that its quick attempts leave out. */
  private void searchRelays(Peer peer, Probe ping) {
    int relayCount = nodeIdsBySite.apply(address.site()).size() - 2 - QUICK_ATTEMPT_COUNT;
    if (peer.searchedRelayCount < relayCount && searchedPeerCount++ < MAX_SEARCHED_PEER_COUNT) {
      int shareCount = Math.ceilDiv(relayCount, QUICK_ATTEMPT_COUNT);
      int endCount = Math.min(relayCount, peer.searchedRelayCount + shareCount);
      while (peer.searchedRelayCount < endCount) {
        int attempt = QUICK_ATTEMPT_COUNT + peer.searchedRelayCount++;
        sendOnRoute(chooseRoute(peer.address, attempt), ping);
      }
    }
  }

  private @Nullable Integer findRelaySite(int site) {
    Integer relaySite = relaySites.get().get(site);
    // While a site is being added, only the restarted nodes know it.
    return relaySite != null && relaySite < host.cluster().sites().size() ? relaySite : null;
  }

  /**
   * Inserts a relay after {@code index}, the position of this shard, if {@code route} passes
   * through a third site and its next link needs a relay too. No site is inserted twice, so no
   * route loops.
   */
  private List<Address> extendRoute(List<Address> route, int index) {
    Address next = route.get(index + 1);
    Integer relaySite = findRelaySite(next.site());
    Peer peer = peers.get(next);
    List<Integer> sites = listSites(route);
    if (relaySite == null
        || sites.size() <= 2
        || sites.contains(relaySite)
        || (peer != null && peer.route == null && peer.silentTickCount < MAX_SILENT_TICK_COUNT)) {
      return route;
    }
    List<Integer> nodeIds = nodeIdsBySite.apply(relaySite);
    int node = nodeIds.get(host.random().nextInt(nodeIds.size()));
    List<Address> extended = new ArrayList<>(route);
    extended.add(index + 1, new Address(relaySite, node, address.shard()));
    return extendRoute(extended, index);
  }

  private static boolean isPermitted(List<Address> route, @Nullable Integer relaySite) {
    List<Integer> sites = listSites(route);
    return sites.size() <= 2 || (relaySite != null && sites.contains(relaySite));
  }

  private static List<Integer> listSites(List<Address> route) {
    return route.stream().map(Address::site).distinct().toList();
  }

  /** Successive values of {@code attempt} enumerate all routes with at most one relay per site. */
  private List<Address> chooseRoute(Address destination, int attempt) {
    Stream<Address> relays;
    if (destination.site() == address.site()) {
      relays = Stream.of(chooseRelay(address, destination.node(), attempt));
    } else {
      int round = attempt / 3;
      int localCount = Math.max(1, nodeIdsBySite.apply(address.site()).size() - 1);
      Address local = chooseRelay(address, address.node(), round);
      relays =
          switch (attempt % 3) {
            case 0 -> Stream.of(local);
            case 1 -> Stream.of(chooseRelay(destination, destination.node(), round));
            default ->
                Stream.of(local, chooseRelay(destination, destination.node(), round / localCount));
          };
    }
    return Stream.of(Stream.of(address), relays, Stream.of(destination))
        .flatMap(part -> part)
        .distinct()
        .toList();
  }

  /** Returns the same shard as {@code end} on another node of its site, if there is one. */
  private Address chooseRelay(Address end, int excludedNode, int index) {
    List<Integer> nodeIds =
        nodeIdsBySite.apply(end.site()).stream()
            .filter(id -> id != end.node() && id != excludedNode)
            .toList();
    // The offset spreads the shards of a site over the relays.
    int offset = end.node() + end.shard();
    return nodeIds.isEmpty()
        ? end
        : end.withNode(nodeIds.get(Math.floorMod(index + offset, nodeIds.size())));
  }

  private void sendOnRoute(List<Address> route, Message content) {
    host.network().send(route.get(1), new RelayMessage(route, processId, content));
  }

  private boolean isInCluster(Address shard) {
    return shard.site() < host.cluster().sites().size()
        && shard.shard() < host.cluster().shardCount();
  }
}
