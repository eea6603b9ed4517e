package io.curie.cli.api;

import io.curie.replication.runtime.ClusterConfig;
import java.io.IOException;
import java.util.Map;

/** Changes the set of nodes of a site. */
public final class Membership {
  private Membership() {}

  public static void addNode(ApiClient site, ClusterConfig.Node node) throws IOException {
    site.send(ApiRequest.administer("node.add", Map.of("id", node.id())));
  }

  public static void removeNode(ApiClient site, int nodeId) throws IOException {
    site.send(ApiRequest.administer("node.remove", Map.of("id", nodeId)));
  }
}
