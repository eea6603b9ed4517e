package io.curie.cli.dev;

import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Membership;
import io.curie.cli.proxy.LinkId;
import io.curie.cli.proxy.LinkStatus;
import io.curie.cli.proxy.ProxyProcess;
import io.curie.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import io.curie.server.PrivateFiles;
import io.curie.support.FileTrees;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Several sites of node processes on loopback, connected through a link proxy.
 *
 * <p>All state is in the cluster's directory, so any number of threads and processes may control
 * the same cluster. The processes run until {@link #stop} or {@link #close}.
 */
public final class DevCluster implements AutoCloseable {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(15);

  private final DevDirectory directory;
  private final Launcher launcher;
  private final NodeMonitor monitor;

  private DevCluster(Path root) throws IOException {
    directory = new DevDirectory(root.toRealPath());
    launcher = new Launcher(directory);
    monitor = new NodeMonitor(directory);
  }

  public static boolean exists(Path root) {
    return new DevDirectory(root).hasState();
  }

  /** Writes the files of a new cluster to {@code root}. It starts nothing. */
  public static DevCluster create(Path root, ClusterShape requestedShape) throws IOException {
    ClusterShape shape = PortPlan.assignBasePort(requestedShape);
    var ports = new PortPlan(shape, 0);
    List<NodeId> nodes = new ArrayList<>();
    List<ClusterConfig.Site> sites = new ArrayList<>();
    for (int site = 0; site < shape.siteCount(); site++) {
      nodes.addAll(shape.listInitialNodes(site));
      sites.add(ports.describeSite(site));
    }
    var cluster = new DevCluster(PrivateFiles.createDirectories(root));
    String token =
        ClusterInitializer.initialize(
                cluster.getDirectory(),
                sites,
                shape.partitionCount(),
                shape.shardCount(),
                shape.tls())
            .adminToken();
    cluster.directory.writeState(
        new DevState(shape, RunOptions.getDefault(shape), token, nodes, Set.of(), 0));
    return cluster;
  }

  /** Opens an existing cluster, whether or not it is running. */
  public static DevCluster open(Path root) throws IOException {
    if (!exists(root)) {
      throw new NoSuchFileException(
          root.toString(), null, "holds no local cluster; `curie dev up` creates one");
    }
    return new DevCluster(root);
  }

  public Path getDirectory() {
    return directory.root();
  }

  public ClusterShape getShape() throws IOException {
    return directory.readState().shape();
  }

  public RunOptions getOptions() throws IOException {
    return directory.readState().options();
  }

  /** Returns the addresses, the token and the present state of the processes. */
  public ClusterFile describe() throws IOException {
    return directory.describeCluster(directory.readState());
  }

  public List<NodeId> listNodes(int site) throws IOException {
    return directory.readState().listNodes(site);
  }

  /** Returns a client that fails over between the nodes of {@code site}. */
  public ApiClient connectToSite(int site) throws IOException {
    directory.readState().checkSite(site);
    return describe().connectToSite(site, ApiClient.DEFAULT_TIMEOUT);
  }

  /** Returns a client for one node. */
  public ApiClient connectToNode(NodeId id, Duration timeout) throws IOException {
    return monitor.connectToNode(id, timeout);
  }

  public NodeState getNodeState(NodeId id) throws IOException {
    return monitor.getNodeState(id);
  }

  /** Returns whether the cluster has been started and not stopped. */
  public boolean isRunning() throws IOException {
    return directory.getProxyProcess().isRunning();
  }

  /** Returns the state and byte count of each link, or nothing if the proxy is not running. */
  public List<LinkStatus> listLinks() throws IOException {
    return isRunning()
        ? ProxyProcess.requestReload(directory.readState().getPorts().getControlPort())
        : List.of();
  }

  /**
   * Starts or resumes every process, and returns when all nodes are ready. The link settings apply
   * at once; the others apply to each node at its next start.
   */
  public void start(RunOptions options) throws IOException {
    directory.update(
        previousState -> {
          DevState state = previousState.withOptions(options);
          launcher.configureProxy(state);
          for (DetachedProcess process : getProcesses(state, state.nodes())) {
            if (process.isPaused()) {
              process.sendSignal("CONT");
            }
          }
          launcher.startNodes(state, state.nodes());
          return state;
        });
    monitor.waitUntilStarted(directory.readState().nodes());
  }

  /** Stops all processes gracefully and forgets the cuts. The data remains. */
  public void stop() throws IOException {
    stopAll(GRACE_PERIOD);
  }

  /** Kills all processes and forgets the cuts. The data remains. */
  @Override
  public void close() throws IOException {
    stopAll(Duration.ZERO);
  }

  /** Cuts the links of {@link LinkId#listBetween}, in addition to earlier cuts. */
  public void cutGroups(List<List<Integer>> groups) throws IOException {
    cutLinks(LinkId.listBetween(groups, getShape().siteCount()));
  }

  /** Cuts the given directions, in addition to earlier cuts. */
  public void cutLinks(Collection<LinkId> links) throws IOException {
    directory.update(
        state -> {
          Set<LinkId> cuts = new HashSet<>(state.cuts());
          for (LinkId link : links) {
            state.checkSite(link.sourceSite());
            state.checkSite(link.targetSite());
            if (link.sourceSite() == link.targetSite()) {
              throw new IllegalArgumentException("link " + link + " needs two different sites");
            }
            cuts.add(link);
          }
          return applyCuts(state, cuts);
        });
  }

  /** Restores all links. */
  public void heal() throws IOException {
    directory.update(state -> applyCuts(state, Set.of()));
  }

  /** Sends SIGKILL to {@code nodes}, and returns when they have exited. */
  public void kill(List<NodeId> nodes) throws IOException {
    directory.update(
        state -> {
          DetachedProcess.stopAll(getProcesses(state, nodes), Duration.ZERO);
          return state;
        });
  }

  /**
   * Kills {@code nodes} if they are running, and starts them. It returns when they are ready, or,
   * if other nodes of their site are down, as soon as they respond.
   */
  public void restart(List<NodeId> nodes) throws IOException {
    directory.update(
        state -> {
          DetachedProcess.stopAll(getProcesses(state, nodes), Duration.ZERO);
          launcher.configureProxy(state);
          launcher.startNodes(state, nodes);
          return state;
        });
    monitor.waitUntilRejoined(nodes);
  }

  /** Kills {@code nodes} and deletes their data. Those that were running start again. */
  public void wipe(List<NodeId> nodes) throws IOException {
    List<NodeId> runningNodes = new ArrayList<>();
    directory.update(
        state -> {
          List<DetachedProcess> processes = getProcesses(state, nodes);
          for (NodeId id : nodes) {
            if (directory.getNodeProcess(id).isRunning()) {
              runningNodes.add(id);
            }
          }
          DetachedProcess.stopAll(processes, Duration.ZERO);
          for (NodeId id : nodes) {
            FileTrees.deleteTree(directory.getDataDirectory(id));
          }
          for (int site = 0; site < state.shape().siteCount(); site++) {
            List<NodeId> siteNodes = state.listNodes(site);
            if (nodes.containsAll(siteNodes)) {
              ClusterInitializer.setFounders(
                  siteNodes.stream().map(directory::getConfigFile).toList());
            }
          }
          launcher.startNodes(state, runningNodes);
          return state;
        });
    monitor.waitUntilLive(runningNodes);
  }

  /** Sends SIGSTOP to {@code nodes}. */
  public void pause(List<NodeId> nodes) throws IOException {
    sendSignal(nodes, "STOP");
  }

  /** Sends SIGCONT to {@code nodes}. */
  public void resume(List<NodeId> nodes) throws IOException {
    sendSignal(nodes, "CONT");
  }

  /** Returns the lowest node id that {@code site} has never used. */
  public NodeId findUnusedNodeId(int site) throws IOException {
    directory.readState().checkSite(site);
    var id = new NodeId(site, 0);
    while (Files.exists(directory.getConfigFile(id))) {
      id = new NodeId(site, id.node() + 1);
    }
    return id;
  }

  /** Starts a new node and adds it to its site. Replicas move to it in the background. */
  public void addNode(NodeId id) throws IOException {
    ApiClient site = connectToSite(id.site());
    PortPlan ports = directory.readState().getPorts();
    if (id.node() < 0 || id.node() >= ports.getNodeIdLimit()) {
      throw new IllegalArgumentException(
          "node is %d; the maximum is %d".formatted(id.node(), ports.getNodeIdLimit() - 1));
    }
    directory.update(
        previousState -> {
          if (Files.exists(directory.getConfigFile(id))) {
            throw new IllegalArgumentException(id + " exists or was removed; ids are not reused");
          }
          new Membership(site).addNode(ports.describeNode(id));
          NodeConfig template =
              NodeConfig.read(directory.getConfigFile(previousState.nodes().getFirst()));
          ClusterInitializer.addNode(getDirectory(), template, id.site(), ports.describeNode(id));
          DevState state =
              previousState.withNodes(
                  Stream.concat(previousState.nodes().stream(), Stream.of(id)).toList());
          launcher.configureProxy(state);
          launcher.startNodes(state, List.of(id));
          return state;
        });
    monitor.waitUntilReady(List.of(id));
  }

  /**
   * Stops each of {@code nodes} gracefully once {@code node.ok_to_stop} allows it, and starts it
   * again.
   */
  public void restartInTurn(List<NodeId> nodes) throws IOException {
    for (NodeId id : nodes) {
      var membership = new Membership(connectToSite(id.site()));
      Polling.waitUntil(
          id + " can stop",
          Launcher.START_TIMEOUT,
          () -> membership.checkStop(id.node()).path("ok").asBoolean());
      directory.update(
          state -> {
            DetachedProcess.stopAll(getProcesses(state, List.of(id)), GRACE_PERIOD);
            launcher.startNodes(state, List.of(id));
            return state;
          });
      monitor.waitUntilReady(List.of(id));
    }
  }

  /**
   * Adds a site, and returns its index once it has had its first sync. The existing nodes learn of
   * it by a rolling restart.
   */
  public int addSite() throws IOException {
    if (!isRunning()) {
      throw new IOException("the cluster is not running; `curie dev up` starts it");
    }
    DevState before = directory.readState();
    int site = before.shape().siteCount();
    List<NodeId> siteNodes = before.shape().listInitialNodes(site);
    directory.update(
        previousState -> {
          DevState state = previousState.withSite(siteNodes);
          state.getPorts().checkAddedSite();
          ClusterInitializer.addSite(
              getDirectory(),
              previousState.nodes().stream().map(directory::getConfigFile).toList(),
              state.getPorts().describeSite(site));
          launcher.configureProxy(state);
          return state;
        });
    restartInTurn(before.nodes());
    restart(siteNodes);
    monitor.waitUntilReady(siteNodes);
    return site;
  }

  /** Moves a node's replicas to the other nodes, removes it from its site, and deletes its data. */
  public void removeNode(NodeId id) throws IOException {
    List<DetachedProcess> processes = getProcesses(directory.readState(), List.of(id));
    new Membership(connectToSite(id.site())).removeNode(id.node());
    directory.update(
        state -> {
          DetachedProcess.stopAll(processes, GRACE_PERIOD);
          FileTrees.deleteTree(directory.getDataDirectory(id));
          return state.withNodes(state.nodes().stream().filter(node -> !node.equals(id)).toList());
        });
  }

  private void stopAll(Duration gracePeriod) throws IOException {
    directory.update(
        state -> {
          DetachedProcess.stopAll(getProcesses(state, state.nodes()), gracePeriod);
          DetachedProcess.stopAll(List.of(directory.getProxyProcess()), Duration.ZERO);
          return state.withCuts(Set.of());
        });
  }

  private DevState applyCuts(DevState previousState, Set<LinkId> cuts) throws IOException {
    if (!isRunning()) {
      throw new IOException("the link proxy is not running; `curie dev up` starts it");
    }
    DevState state = previousState.withCuts(cuts);
    launcher.configureProxy(state);
    return state;
  }

  private void sendSignal(List<NodeId> nodes, String signalName) throws IOException {
    int signalledCount = 0;
    for (DetachedProcess process : getProcesses(directory.readState(), nodes)) {
      if (process.isRunning()) {
        process.sendSignal(signalName);
        signalledCount++;
      }
    }
    if (signalledCount == 0) {
      throw new IOException("none of " + nodes + " is running");
    }
  }

  private List<DetachedProcess> getProcesses(DevState state, List<NodeId> nodes) {
    for (NodeId id : nodes) {
      if (!state.nodes().contains(id)) {
        throw new IllegalArgumentException(id + " does not exist");
      }
    }
    return nodes.stream().map(directory::getNodeProcess).toList();
  }
}
