package io.curie.cli;

import io.curie.runtime.ClusterConfig;
import io.curie.server.net.Endpoint;

/** Parses a node on the command line. Its peer listener has the port after its client listener. */
final class NodeSpecification {
  static final String SYNTAX = "HOST[:PORT][/ZONE]";
  static final int DEFAULT_CLIENT_PORT = 7100;

  private NodeSpecification() {}

  /** Parses {@link #SYNTAX}. Without a zone, the host is its own failure domain. */
  static ClusterConfig.Node parse(int nodeId, String text) {
    String[] parts = text.split("/", 2);
    boolean hasPort = parts[0].contains(":") && !parts[0].endsWith("]");
    Endpoint client;
    try {
      client = Endpoint.parse(hasPort ? parts[0] : parts[0] + ":" + DEFAULT_CLIENT_PORT);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("a node must be " + SYNTAX + ", but is " + text, e);
    }
    return new ClusterConfig.Node(
        nodeId,
        parts.length == 2 ? parts[1] : client.host(),
        new Endpoint(client.host(), client.port() + 1).toString(),
        client.toString());
  }
}
