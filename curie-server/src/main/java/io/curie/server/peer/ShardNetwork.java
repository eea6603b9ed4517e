package io.curie.server.peer;

import io.curie.protocol.MalformedDataException;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.runtime.memory.MemoryLimit;
import io.curie.runtime.memory.MemoryPool;
import io.curie.server.net.ShardLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One shard's links to all other shards. It has sockets only to the shards of its own index, which
 * forward messages within their nodes. Confined to the shard's loop.
 */
public final class ShardNetwork implements Network {
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration VERSION_MISMATCH_LIFETIME = Duration.ofSeconds(5);

  /** Each acknowledgment wakes its receiver, which is a large part of an idle node's work. */
  private static final Duration ACKNOWLEDGMENT_PERIOD = Duration.ofMillis(500);

  private final PeerTransport transport;
  private final Address address;
  private final ShardLoop loop;
  private final MemoryPool peerOutput;
  private final MulticastEncoder multicastEncoder;
  private final MemoryLimit siblingOutputLimit;
  private final AtomicLong siblingOutputBytes = new AtomicLong();
  private final Map<Integer, Long> versionMismatchNanosBySite = new TreeMap<>();
  private final Map<Address, Link> liveLinks = new HashMap<>();
  private final Map<Address, Link> bulkLinks = new HashMap<>();
  private final Map<Integer, SiblingLink> siblingLinks = new HashMap<>();
  private BiConsumer<Address, Message> receiver = (source, message) -> {};
  private Consumer<Address> unreachableListener = peer -> {};
  private boolean isStarted;

  ShardNetwork(PeerTransport transport, Address address, ShardLoop loop, MemoryBudget memory) {
    this.transport = transport;
    this.address = address;
    this.loop = loop;
    multicastEncoder = new MulticastEncoder(transport.getCodec());
    peerOutput = new MemoryPool(memory.getPeerOutputLimit());
    siblingOutputLimit = memory.getSiblingOutputLimit();
  }

  void recordVersionMismatch(int site) {
    versionMismatchNanosBySite.put(site, loop.getMonotonicNanos());
  }

  /** Returns the sites in which a node has recently refused this one's wire version. */
  public List<Integer> listIncompatibleSites() {
    long oldestNanos = loop.getMonotonicNanos() - VERSION_MISMATCH_LIFETIME.toNanos();
    versionMismatchNanosBySite.values().removeIf(nanos -> nanos < oldestNanos);
    return List.copyOf(versionMismatchNanosBySite.keySet());
  }

  /** Delivers all later messages to {@code newReceiver}, whose exceptions are fatal. */
  public void start(BiConsumer<Address, Message> newReceiver) {
    receiver = newReceiver;
    if (isStarted) {
      return;
    }
    isStarted = true;
    loop.getScheduler().repeat(TICK, this::tickLinks);
    loop.getScheduler().repeat(ACKNOWLEDGMENT_PERIOD, this::acknowledgeProgress);
  }

  /** Tells {@code listener} of each shard that has no connection after an attempt to open one. */
  public void setUnreachableListener(Consumer<Address> listener) {
    unreachableListener = listener;
  }

  @Override
  public void send(Address destination, Message message) {
    if (message.isMulticast()) {
      getLink(destination, message.isBulk())
          .sendMulticast(destination.shard(), message, multicastEncoder);
    } else if (destination.site() != address.site() || destination.node() != address.node()) {
      getLink(destination, message.isBulk()).send(destination.shard(), message);
    } else if (destination.shard() == address.shard()) {
      loop.getScheduler().defer(() -> receiver.accept(address, message));
    } else {
      getSiblingLink(destination.shard()).send(address, message, message.getHeldBytes());
    }
  }

  /** Passes a message of {@code encodedBytes} from another node to a sibling of this shard. */
  void forward(Address source, int destinationShard, Message message, int encodedBytes) {
    if (destinationShard < 0 || destinationShard >= transport.getShardCount()) {
      throw new MalformedDataException("destinationShard=" + destinationShard + " does not exist");
    }
    getSiblingLink(destinationShard)
        .send(source, message, Math.max(encodedBytes, message.getHeldBytes()));
  }

  private SiblingLink getSiblingLink(int destinationShard) {
    return siblingLinks.computeIfAbsent(
        destinationShard,
        shard ->
            new SiblingLink(
                this, transport.getNetwork(shard), siblingOutputLimit, siblingOutputBytes));
  }

  @Override
  public void setEndpoint(int site, int node, String endpoint) {
    transport.setEndpoint(PeerNode.EndpointSource.LAYOUT, site, node, endpoint);
  }

  @Override
  public int getHandshakeVersion(Address destination) {
    return transport.getHandshakeVersion(destination);
  }

  @Override
  public void setSiteVersion(int site, int version) {
    transport.raiseMinVersion(site, version);
  }

  public Address getAddress() {
    return address;
  }

  ShardLoop getLoop() {
    return loop;
  }

  void deliver(Address source, List<Message> messages) {
    loop.runGuarded(
        () -> {
          for (Message message : messages) {
            receiver.accept(source, message);
          }
        });
  }

  /** The caller must be a guarded task of the loop. */
  void deliver(Address source, Message message) {
    receiver.accept(source, message);
  }

  void reportUnreachable(Address peer) {
    // An attempt can fail during a call of send.
    loop.getGuardedExecutor().execute(() -> unreachableListener.accept(peer));
  }

  Link getLink(Address destination, boolean isBulk) {
    Map<Address, Link> links = isBulk ? bulkLinks : liveLinks;
    Address remote = destination.withShard(address.shard());
    Link link = links.get(remote);
    if (link == null) {
      link = new Link(transport, this, new Route(address, remote, isBulk), peerOutput);
      links.put(remote, link);
    }
    return link;
  }

  private void acknowledgeProgress() {
    liveLinks.values().forEach(Link::acknowledgeProgress);
    bulkLinks.values().forEach(Link::acknowledgeProgress);
  }

  private void tickLinks() {
    liveLinks.values().forEach(Link::tick);
    bulkLinks.values().forEach(Link::tick);
  }
}
