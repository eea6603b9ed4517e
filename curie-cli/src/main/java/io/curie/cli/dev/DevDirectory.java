package io.curie.cli.dev;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Json;
import io.curie.server.ClusterInitializer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The files of a local cluster, next to those of {@link ClusterInitializer}.
 *
 * <pre>
 * cluster.json                     addresses and token, for users and tools
 * dev.json, dev.lock               {@link DevState} and the lock that serializes commands
 * proxy/{config.json,output.log,pid}
 * SITE/nodeID/{curie.yaml,data/,output.log,pid}
 * </pre>
 */
record DevDirectory(Path root) {
  /** File locks exclude other processes, but not other threads. */
  private static final Object PROCESS_LOCK = new Object();

  /** A step that acts on the cluster and returns its new state. */
  @FunctionalInterface
  interface Transition {
    DevState apply(DevState state) throws IOException;
  }

  boolean hasState() {
    return Files.exists(getStateFile());
  }

  DevState readState() throws IOException {
    return Json.readFile(getStateFile(), DevState.class);
  }

  /** Writes the state, and {@code cluster.json} with the present state of the processes. */
  void writeState(DevState state) throws IOException {
    Json.writeFile(getStateFile(), state);
    describeCluster(state).write(root);
  }

  /** Runs {@code transition} exclusively. {@code cluster.json} is refreshed even if it fails. */
  void update(Transition transition) throws IOException {
    synchronized (PROCESS_LOCK) {
      try (var lockFile = FileChannel.open(root.resolve("dev.lock"), CREATE, WRITE);
          var _ = lockFile.lock()) {
        DevState state = readState();
        try {
          state = transition.apply(state);
        } finally {
          writeState(state);
        }
      }
    }
  }

  ClusterFile describeCluster(DevState state) throws IOException {
    PortPlan ports = state.getPorts();
    List<ClusterFile.Site> sites = new ArrayList<>();
    for (int site = 0; site < state.shape().siteCount(); site++) {
      sites.add(new ClusterFile.Site(NodeId.getSiteName(site), new ArrayList<>()));
    }
    for (NodeId id : state.nodes()) {
      DetachedProcess process = getNodeProcess(id);
      var node =
          new ClusterFile.Node(
              id.node(),
              ports.getClientUrl(id),
              process.getLastPid(),
              process.isRunning(),
              getDataDirectory(id).toString(),
              process.getLogFile().toString());
      sites.get(id.site()).nodes().add(node);
    }
    String caCertificate = state.shape().tls() ? root.resolve("ca.pem").toString() : null;
    return new ClusterFile(state.token(), caCertificate, sites);
  }

  Path getConfigFile(NodeId id) {
    return ClusterInitializer.getConfigFile(root, NodeId.getSiteName(id.site()), id.node());
  }

  Path getDataDirectory(NodeId id) {
    return getConfigFile(id).resolveSibling("data");
  }

  DetachedProcess getNodeProcess(NodeId id) {
    return new DetachedProcess(getConfigFile(id).resolveSibling(".").normalize());
  }

  DetachedProcess getProxyProcess() {
    return new DetachedProcess(root.resolve("proxy"));
  }

  Path getProxyConfigFile() {
    return getProxyProcess().directory().resolve("config.json");
  }

  private Path getStateFile() {
    return root.resolve("dev.json");
  }
}
