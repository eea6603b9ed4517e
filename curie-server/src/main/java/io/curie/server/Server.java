package io.curie.server;

import java.io.IOException;

/** One running node. */
@SuppressWarnings("DoNotCallSuggester")
public final class Server implements AutoCloseable {
  private Server() {}

  /**
   * Opens the data directory and both listeners, and returns once they accept connections. {@code
   * /readyz} tells when the node can serve. A fatal error in a shard halts the process.
   *
   * @throws ConfigurationException if a setting is unusable, a port is taken, or the data directory
   *     is locked or belongs to another node
   */
  public static Server start(NodeConfig config) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Runs a node as the main job of this process, until SIGTERM or SIGINT stops it gracefully. */
  public static void run(NodeConfig config) throws IOException, InterruptedException {
    throw new UnsupportedOperationException();
  }

  /** Stops the node and releases its ports and its data directory. */
  @Override
  public void close() {}
}
