package io.curie.cli.dev;

import io.curie.cli.proxy.LinkId;
import io.curie.cli.proxy.ProxyConfig;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a local cluster remembers between commands.
 *
 * @param nodes the members, in the order of their creation
 * @param addedSiteCount the sites of {@code shape} that were added after the creation
 */
record DevState(
    ClusterShape shape,
    RunOptions options,
    String token,
    List<NodeId> nodes,
    Set<LinkId> cuts,
    int addedSiteCount) {
  PortPlan getPorts() {
    return new PortPlan(shape, addedSiteCount);
  }

  /** Returns the state with one more site, which has {@code siteNodes}. */
  DevState withSite(List<NodeId> siteNodes) {
    return new DevState(
        shape.withSiteCount(shape.siteCount() + 1),
        options,
        token,
        Stream.concat(nodes.stream(), siteNodes.stream()).toList(),
        cuts,
        addedSiteCount + 1);
  }

  DevState withOptions(RunOptions newOptions) {
    return new DevState(shape, newOptions, token, nodes, cuts, addedSiteCount);
  }

  DevState withNodes(List<NodeId> newNodes) {
    return new DevState(shape, options, token, newNodes, cuts, addedSiteCount);
  }

  DevState withCuts(Set<LinkId> newCuts) {
    return new DevState(shape, options, token, nodes, newCuts, addedSiteCount);
  }

  ProxyConfig toProxyConfig() {
    PortPlan ports = getPorts();
    return new ProxyConfig(
        ports.getControlPort(),
        options.roundTripMillis(),
        options.linkMbit(),
        nodes.stream().flatMap(node -> ports.listRoutes(node).stream()).toList(),
        cuts);
  }

  List<NodeId> listNodes(int site) {
    checkSite(site);
    return nodes.stream().filter(id -> id.site() == site).toList();
  }

  void checkSite(int site) {
    int siteCount = shape.siteCount();
    if (site < 0 || site >= siteCount) {
      throw new IllegalArgumentException(
          "site is %d, but the sites are 0 to %d".formatted(site, siteCount - 1));
    }
  }
}
