package io.curie.server;

import com.google.common.collect.EvictingQueue;
import io.curie.runtime.ClusterConfig;
import io.curie.server.net.TlsContexts;
import io.curie.support.FreePorts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;

/** Loopback cluster layouts and polling, for the tests of all packages. */
public final class TestSupport {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** These may belong to nodes that are down or have not started yet. */
  private static final Queue<Integer> RECENT_PORTS = EvictingQueue.create(100);

  private TestSupport() {}

  /** Returns sites whose nodes have distinct loopback ports that were free a moment ago. */
  public static List<ClusterConfig.Site> createSites(int siteCount, int nodeCount)
      throws IOException {
    List<ClusterConfig.Site> sites = new ArrayList<>();
    for (int site = 0; site < siteCount; site++) {
      List<ClusterConfig.Node> nodes = new ArrayList<>();
      for (int id = 0; id < nodeCount; id++) {
        nodes.add(new ClusterConfig.Node(id, "zone" + id, reserveEndpoint(), reserveEndpoint()));
      }
      sites.add(new ClusterConfig.Site("site" + site, nodes));
    }
    return sites;
  }

  private static String reserveEndpoint() throws IOException {
    int port;
    do {
      port = FreePorts.findRange(1);
    } while (RECENT_PORTS.contains(port));
    RECENT_PORTS.add(port);
    return "127.0.0.1:" + port;
  }

  public static TlsContexts loadTls(NodeConfig config) throws IOException {
    NodeConfig.Tls files = config.tls();
    return files == null
        ? null
        : new TlsContexts(files.caCertificate(), files.certificate(), files.privateKey());
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("timed out waiting until " + description);
      }
      Thread.sleep(20);
    }
  }
}
