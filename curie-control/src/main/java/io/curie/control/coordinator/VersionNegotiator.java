package io.curie.control.coordinator;

import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.SiteVersion;
import io.curie.control.layout.LayoutMessage.LayoutReply;
import io.curie.crdt.Actor;
import io.curie.protocol.FormatVersion;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.Environment;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the {@link SiteLayout#formatVersions}: that of this site once the handshakes of all its
 * nodes have shown a later one, and those of other sites as their coordinators report them.
 */
final class VersionNegotiator {
  private static final Logger LOG = LoggerFactory.getLogger(VersionNegotiator.class);

  private final Environment environment;
  private final ControlState state;
  private final LayoutManager layoutManager;
  private final NodeTracker nodes;
  private final LeadershipTerm term;
  private final List<SiteLink> links;
  private final int ownSite;

  VersionNegotiator(
      Environment environment,
      ControlState state,
      LayoutManager layoutManager,
      NodeTracker nodes,
      LeadershipTerm term,
      List<SiteLink> links) {
    this.environment = environment;
    this.state = state;
    this.layoutManager = layoutManager;
    this.nodes = nodes;
    this.term = term;
    this.links = links;
    ownSite = environment.address().site();
  }

  void tick() {
    SiteLayout proposed = layoutManager.getProposedLayout();
    if (proposed.getFormatVersion(ownSite) < FormatVersion.CURRENT) {
      raiseVersion(ownSite, environment.getLowestHandshakeVersion(proposed.nodes()));
    }
    int ownVersion = state.getLayout().getFormatVersion(ownSite);
    for (SiteLink link : links) {
      if (proposed.getFormatVersion(link.getSite()) < ownVersion && link.isInboundLinkUp()) {
        sendVersion(link.getSite(), /* isReply= */ false);
      }
    }
  }

  /** Ignores {@code message} while this site has version 5, whose layout cannot hold it. */
  void receive(SiteVersion message) {
    SiteLayout layout = state.getLayout();
    if (layout.getFormatVersion(ownSite) < FormatVersion.V6
        || layout.endedActors().isFenced(message.actor())) {
      return;
    }
    int site = Actor.getSite(message.actor());
    raiseVersion(site, Math.min(message.version(), FormatVersion.CURRENT));
    if (!message.isReply()) {
      sendVersion(site, /* isReply= */ true);
    }
  }

  private void raiseVersion(int site, int version) {
    if (version > layoutManager.getProposedLayout().getFormatVersion(site)) {
      layoutManager.commitEdit(
          editor -> editor.raiseFormatVersion(site, version),
          term.createListener(
              () -> {
                LOG.info("All nodes of site={} have format_version={}", site, version);
                var update = new LayoutReply(0, state.getLayout());
                nodes
                    .listShards(update.layout())
                    .forEach(shard -> environment.network().send(shard, update));
              }));
    }
  }

  /** Sends to a random node of {@code site} that can decode the message, if there is one. */
  private void sendVersion(int site, boolean isReply) {
    SiteLayout layout = state.getLayout();
    List<Address> candidates =
        layout.siteNodes().get(site).stream()
            .map(Node::id)
            .map(nodeId -> new Address(site, nodeId, 0))
            .filter(shard -> environment.network().getHandshakeVersion(shard) >= FormatVersion.V6)
            .toList();
    if (!candidates.isEmpty()) {
      environment
          .network()
          .send(
              candidates.get(environment.random().nextInt(candidates.size())),
              new SiteVersion(layout.actor(), layout.getFormatVersion(ownSite), isReply));
    }
  }
}
