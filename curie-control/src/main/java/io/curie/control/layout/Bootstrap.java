package io.curie.control.layout;

import io.curie.control.api.ControlCodecs;
import io.curie.control.api.SiteLayout;
import io.curie.control.layout.LayoutMessage.BootstrapProposal;
import io.curie.control.layout.LayoutMessage.LayoutReply;
import io.curie.control.layout.LayoutMessage.LayoutRequest;
import io.curie.crdt.Actor;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.Environment;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the first layout of a shard that has none, from a shard that has one or by founding the
 * site.
 *
 * <p>Shard 0 of the first configured node, the proposer, waits for a request from every configured
 * shard and then proposes a new actor. A shard accepts only if its nonce is unchanged, so unanimous
 * acceptance proves that all disks were empty at one instant. Acceptance is durable and changes the
 * nonce, which voids replies in flight from an earlier incarnation. A shard that accepted the
 * layout's actor is a founder; any other shard may have lost data.
 */
public final class Bootstrap {
  /** Receives the first layout, once. */
  public interface Listener {
    void onLayoutObtained(SiteLayout layout, boolean isFounder);
  }

  private static final byte[] ACCEPTED_ACTORS_KEY = {'c', 'b'};
  private static final StoredFormat<List<Integer>> ACCEPTED_ACTORS_FORMAT =
      new StoredFormat<>("accepted_actors", 1, ControlCodecs::writeIds, ControlCodecs::readIds);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_ACCEPTED_ACTOR_COUNT = 64;

  /** A proposal, with the nonces of the shards that have not accepted it yet. */
  private record Attempt(int actor, Map<Address, Long> pendingNonces) {}

  private final Environment environment;
  private final Store store;
  private final Consumer<Runnable> checkpointer;
  private final Listener listener;
  private final List<Node> nodes;
  private final List<Integer> acceptedActors = new ArrayList<>();
  private final Map<Address, Long> requestNonces = new LinkedHashMap<>();

  private @Nullable Attempt attempt;
  private long nonce;
  private int pollCount;
  private boolean isPersisting;
  private boolean isFinished;

  /** {@code checkpointer} persists {@code store} and then runs its argument. */
  public Bootstrap(
      Environment environment, Store store, Consumer<Runnable> checkpointer, Listener listener) {
    this.environment = environment;
    this.store = store;
    this.checkpointer = checkpointer;
    this.listener = listener;
    nodes = environment.cluster().sites().get(environment.address().site()).nodes();
    byte[] row = store.get(StoreTable.METADATA, ACCEPTED_ACTORS_KEY);
    if (row != null) {
      acceptedActors.addAll(ACCEPTED_ACTORS_FORMAT.fromBytes(row));
    }
    nonce = drawNonce();
  }

  /** Polls until a layout is obtained. */
  public void pollLayout() {
    if (isFinished) {
      return;
    }
    environment.scheduler().schedule(POLL_INTERVAL, this::pollLayout);
    sendRequest(getConfiguredShard(0));
    if (getConfiguredShardCount() > 1) {
      // Once the proposer is wiped, any one shard may be the only one with the layout.
      sendRequest(getConfiguredShard(1 + pollCount++ % (getConfiguredShardCount() - 1)));
    }
  }

  public void receive(Address source, LayoutMessage message) {
    if (isFinished) {
      return;
    }
    if (message instanceof LayoutRequest request && isProposer() && isConfigured(source.node())) {
      recordRequest(source, request);
    } else if (message instanceof BootstrapProposal proposal && proposal.nonce() == nonce) {
      acceptProposal(proposal.actor());
    } else if (message instanceof LayoutReply reply && reply.nonce() == nonce) {
      finish(reply.layout());
    } else if (message instanceof LayoutReply update && update.nonce() == 0) {
      // It may come from an earlier incarnation, so it only shows whom to ask.
      Node sender = update.layout().findNode(source.node());
      if (sender != null && !nodes.contains(sender)) {
        environment.network().setEndpoint(source.site(), sender.id(), sender.peerEndpoint());
      }
      sendRequest(source);
    }
  }

  private void sendRequest(Address destination) {
    if (!isPersisting && !isFinished) {
      int preparedActor = acceptedActors.isEmpty() ? -1 : acceptedActors.getLast();

      environment.network().send(destination, new LayoutRequest(nonce, preparedActor));
    }
  }

  private void recordRequest(Address source, LayoutRequest request) {
    requestNonces.put(source, request.nonce());
    Attempt current = attempt;
    Long proposedNonce = current == null ? null : current.pendingNonces().get(source);
    if (current != null && request.preparedActor() == current.actor()) {
      current.pendingNonces().remove(source);
      if (current.pendingNonces().isEmpty()) {
        finish(createFirstLayout(current.actor()));
      }
    } else if (current != null && proposedNonce != null && proposedNonce == request.nonce()) {
      environment.network().send(source, new BootstrapProposal(proposedNonce, current.actor()));
    } else if ((current == null || proposedNonce != null)
        && requestNonces.size() == getConfiguredShardCount()) {
      int actor = Actor.create(environment.address().site(), environment.random());
      attempt = new Attempt(actor, new LinkedHashMap<>(requestNonces));
      requestNonces.forEach(
          (shard, shardNonce) ->
              environment.network().send(shard, new BootstrapProposal(shardNonce, actor)));
      // The next attempt waits for requests that are likely to postdate these proposals.
      requestNonces.clear();
    }
  }

  private SiteLayout createFirstLayout(int actor) {
    SiteLayout layout = Placement.createLayout(environment.cluster(), actor);
    var editor = new LayoutEditor(layout);
    editor.raiseFormatVersion(
        environment.address().site(), environment.getLowestHandshakeVersion(nodes));
    return editor.buildVersion(layout.version());
  }

  private void acceptProposal(int actor) {
    nonce = drawNonce();
    acceptedActors.add(actor);
    if (acceptedActors.size() > MAX_ACCEPTED_ACTOR_COUNT) {
      acceptedActors.removeFirst();
    }
    store.put(
        StoreTable.METADATA, ACCEPTED_ACTORS_KEY, ACCEPTED_ACTORS_FORMAT.toBytes(acceptedActors));
    isPersisting = true;
    checkpointer.accept(
        () -> {
          isPersisting = false;
          sendRequest(getConfiguredShard(0));
        });
  }

  private void finish(SiteLayout layout) {
    isFinished = true;
    store.delete(StoreTable.METADATA, ACCEPTED_ACTORS_KEY);
    listener.onLayoutObtained(layout, acceptedActors.contains(layout.actor()));
  }

  /** Returns one of the site's configured shards; {@code index} 0 is the proposer. */
  private Address getConfiguredShard(int index) {
    int node = nodes.get(index % nodes.size()).id();
    return new Address(environment.address().site(), node, index / nodes.size());
  }

  private int getConfiguredShardCount() {
    return nodes.size() * environment.cluster().shardCount();
  }

  private boolean isProposer() {
    return environment.address().equals(getConfiguredShard(0));
  }

  private boolean isConfigured(int nodeId) {
    return nodes.stream().anyMatch(node -> node.id() == nodeId);
  }

  private long drawNonce() {
    return environment.random().nextLong(1, Long.MAX_VALUE);
  }
}
