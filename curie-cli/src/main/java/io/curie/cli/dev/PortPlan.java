package io.curie.cli.dev;

import io.curie.cli.proxy.LinkId;
import io.curie.cli.proxy.ProxyConfig.Route;
import io.curie.runtime.ClusterConfig;
import io.curie.server.NodeConfig.DialOverride;
import io.curie.support.FreePorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Derives every port of a local cluster from its base port, which is the proxy's control port. Each
 * node then has one client port, and one port for each site through which that site reaches it: the
 * peer listener itself for its own site, and a proxy listener for the others. Each added site gets
 * a further range, with the ports of its nodes and those through which it reaches the earlier
 * sites.
 */
record PortPlan(ClusterShape shape, int addedSiteCount) {
  /** Running nodes must already have a proxy route to a node that is added later. */
  private static final int SPARE_NODE_COUNT = 12;

  private static final String HOST = "127.0.0.1";
  private static final int MAX_PORT = 65_535;

  /** Returns {@code shape} with a base port at which the ports of its initial nodes are free. */
  static ClusterShape assignBasePort(ClusterShape shape) throws IOException {
    var plan = new PortPlan(shape, 0);
    int reservedCount = countPorts(plan.getNodeIdLimit(), shape.siteCount());
    if (shape.basePort() != ClusterShape.ANY_PORT) {
      if (shape.basePort() > MAX_PORT - reservedCount) {
        throw new IllegalArgumentException(
            "base-port is %d; the maximum is %d"
                .formatted(shape.basePort(), MAX_PORT - reservedCount));
      }
      int portCount = countPorts(shape.nodeCount(), shape.siteCount());
      if (!FreePorts.areFree(shape.basePort(), portCount)) {
        throw new IOException(
            "base-port is %d, but a port up to %d is in use"
                .formatted(shape.basePort(), shape.basePort() + portCount - 1));
      }
      return shape;
    }
    return shape.withBasePort(FreePorts.findRange(reservedCount));
  }

  /** Throws unless the ports of the last site, which is being added, are free. */
  void checkAddedSite() throws IOException {
    int firstPort = getAddedRangeStart(shape.siteCount() - 1, 0);
    int endPort = getAddedRangeStart(shape.siteCount(), 0);
    if (endPort > MAX_PORT || !FreePorts.areFree(firstPort, endPort - firstPort)) {
      throw new IOException(
          "a new site needs the ports %d to %d, which are not all free"
              .formatted(firstPort, endPort - 1));
    }
  }

  /** Returns the exclusive upper bound of node ids. */
  int getNodeIdLimit() {
    return shape.nodeCount() + SPARE_NODE_COUNT;
  }

  int getControlPort() {
    return shape.basePort();
  }

  String getClientUrl(NodeId id) {
    return (shape.tls() ? "https://" : "http://") + describeNode(id).clientEndpoint();
  }

  /** Returns {@code site} with its initial nodes. */
  ClusterConfig.Site describeSite(int site) {
    return new ClusterConfig.Site(
        NodeId.getSiteName(site),
        shape.listInitialNodes(site).stream().map(this::describeNode).toList());
  }

  ClusterConfig.Node describeNode(NodeId id) {
    return new ClusterConfig.Node(
        id.node(),
        "zone" + id.node() % 3,
        HOST + ":" + getPeerPort(id.site(), id),
        HOST + ":" + getClientPort(id));
  }

  /** Returns the proxy's routes from all other sites to {@code target}. */
  List<Route> listRoutes(NodeId target) {
    return listOtherSites(target.site())
        .mapToObj(
            site ->
                new Route(
                    new LinkId(site, target.site()),
                    getPeerPort(site, target),
                    getPeerPort(target.site(), target)))
        .toList();
  }

  /** Returns the proxy endpoints through which {@code sourceSite} reaches all other sites. */
  List<DialOverride> listDialOverrides(int sourceSite) {
    List<DialOverride> overrides = new ArrayList<>();
    for (int site : listOtherSites(sourceSite).toArray()) {
      for (int node = 0; node < getNodeIdLimit(); node++) {
        int port = getPeerPort(sourceSite, new NodeId(site, node));
        overrides.add(new DialOverride(site, node, HOST + ":" + port));
      }
    }
    return overrides;
  }

  private IntStream listOtherSites(int excludedSite) {
    return IntStream.range(0, shape.siteCount()).filter(site -> site != excludedSite);
  }

  private int getClientPort(NodeId id) {
    int initialCount = getInitialSiteCount();
    return id.site() < initialCount
        ? shape.basePort() + countPorts(id.node(), initialCount) + id.site() * (initialCount + 1)
        : getAddedRangeStart(id.site(), id.node());
  }

  private int getPeerPort(int sourceSite, NodeId target) {
    return sourceSite < getInitialSiteCount() || sourceSite <= target.site()
        ? getClientPort(target) + 1 + sourceSite
        : getAddedRangeStart(sourceSite, target.node()) + sourceSite + 2 + target.site();
  }

  private int getAddedRangeStart(int site, int node) {
    return shape.basePort() + countPorts(getNodeIdLimit(), site) + node * 2 * (site + 1);
  }

  private int getInitialSiteCount() {
    return shape.siteCount() - addedSiteCount;
  }

  private static int countPorts(int nodeCount, int siteCount) {
    return 1 + nodeCount * siteCount * (siteCount + 1);
  }
}
