package io.curie.cli.dev;

import io.curie.cli.proxy.LinkId;
import io.curie.cli.proxy.ProxyConfig;
import java.util.List;
import java.util.Set;

/**
 * What a local cluster remembers between commands.
 *
 * @param nodes the members, in the order of their creation
 */
record DevState(
    ClusterShape shape, RunOptions options, String token, List<NodeId> nodes, Set<LinkId> cuts) {
  DevState withOptions(RunOptions newOptions) {
    return new DevState(shape, newOptions, token, nodes, cuts);
  }

  DevState withNodes(List<NodeId> newNodes) {
    return new DevState(shape, options, token, newNodes, cuts);
  }

  DevState withCuts(Set<LinkId> newCuts) {
    return new DevState(shape, options, token, nodes, newCuts);
  }

  ProxyConfig toProxyConfig() {
    var ports = new PortPlan(shape);
    return new ProxyConfig(
        ports.getControlPort(),
        options.roundTripMillis(),
        options.linkMbit(),
        nodes.stream().flatMap(node -> ports.listRoutes(node).stream()).toList(),
        cuts);
  }
}
