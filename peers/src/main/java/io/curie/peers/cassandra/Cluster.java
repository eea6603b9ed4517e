package io.curie.peers.cassandra;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import io.curie.bench.measure.CpuMeter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** A running cluster that {@code cluster.sh} started on this machine. */
public final class Cluster implements CpuMeter {
  private static final int CQL_PORT = 9042;
  private static final int MAX_CPU = 1023;
  private static final int MAX_PIN_ATTEMPTS = 5;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final List<String> WRITE_POOLS =
      List.of("MutationStage", "CounterMutationStage", "ViewMutationStage");
  private static final List<String> BACKGROUND_POOLS =
      List.of("MemtableFlushWriter", "CompactionExecutor");

  private record Node(ProcessHandle process, MBeanServerConnection metrics) {}

  private final Path directory;
  private final List<Node> nodes = new ArrayList<>();
  private final int siteCount;

  /** Opens the state directory of {@code cluster.sh}. */
  public Cluster(Path directory) throws IOException {
    this.directory = directory;
    int site = 0;
    for (; Files.exists(getNodeDirectory(site, 0)); site++) {
      for (int node = 0; Files.exists(getNodeDirectory(site, node)); node++) {
        nodes.add(openNode(getNodeDirectory(site, node)));
      }
    }
    siteCount = site;
    if (siteCount == 0) {
      throw new IOException(directory + " has no Cassandra nodes");
    }
  }

  int getSiteCount() {
    return siteCount;
  }

  /** Returns a builder of sessions whose local data center is {@code site}. */
  public CqlSessionBuilder createSessionBuilder(int site) throws IOException {
    String address = Files.readString(getNodeDirectory(site, 0).resolve("address")).strip();
    return CqlSession.builder()
        .addContactPoint(new InetSocketAddress(address, CQL_PORT))
        .withLocalDatacenter("dc" + (site + 1));
  }

  /** Creates a keyspace with three replicas in each data center, and runs definitions in it. */
  public void createKeyspace(String keyspace, List<String> definitions)
      throws IOException, InterruptedException {
    // The replication factor applies only to the data centers that the coordinator knows.
    waitUntil(
        () ->
            readStorageAttribute("LiveNodes")
                .allMatch(live -> ((List<?>) live).size() == nodes.size()));
    try (CqlSession session = createSessionBuilder(0).build()) {
      changeSchema(
          session,
          "CREATE KEYSPACE %s WITH replication =".formatted(keyspace)
              + " {'class': 'NetworkTopologyStrategy', 'replication_factor': 3}");
      session.execute("USE " + keyspace);
      for (String definition : definitions) {
        changeSchema(session, definition);
      }
    }
  }

  void dropKeyspace(String keyspace) throws IOException, InterruptedException {
    try (CqlSession session = createSessionBuilder(0).build()) {
      changeSchema(session, "DROP KEYSPACE " + keyspace);
    }
  }

  @Override
  public Map<String, Double> readCpuSeconds() {
    return nodes.stream()
        .map(Node::process)
        .collect(
            Collectors.toMap(
                ProcessHandle::toString,
                process -> process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3));
  }

  /** Gives each node {@code cpusPerNode} CPUs of its own, from CPU 0; with 0, all share all. */
  void pinNodes(int cpusPerNode) throws IOException, InterruptedException {
    for (int index = 0; index < nodes.size(); index++) {
      int lastCpu = cpusPerNode == 0 ? MAX_CPU : (index + 1) * cpusPerNode - 1;
      String cpus = index * cpusPerNode + "-" + lastCpu;
      String pid = Long.toString(nodes.get(index).process().pid());
      var taskset =
          new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", cpus, pid)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD);
      // A pass fails if a thread exits during it.
      for (int attempt = 1; taskset.start().waitFor() != 0; attempt++) {
        if (attempt == MAX_PIN_ATTEMPTS) {
          throw new IOException("taskset cannot pin process " + pid + " to CPUs " + cpus);
        }
      }
    }
  }

  /** Returns the CPU time that the JIT compiler threads of all nodes have used. */
  double readCompilerSeconds() throws IOException {
    double seconds = 0;
    for (Node node : nodes) {
      try (Stream<Path> threads = Files.list(Path.of("/proc/" + node.process().pid(), "task"))) {
        seconds += threads.mapToDouble(Cluster::readCompilerThreadSeconds).sum();
      }
    }
    return seconds;
  }

  /** Counts the writes that a replica did not get in time, and the messages that were dropped. */
  long countHintsAndDroppedMessages() {
    return sumMetrics("type=Storage,name=TotalHints", "Count")
        + sumMetrics("type=DroppedMessage,name=Dropped,*", "Count");
  }

  /** Waits until no replica has a queued write. */
  void awaitWrites() throws InterruptedException {
    awaitIdlePools(WRITE_POOLS);
  }

  /** Waits until no node is flushing or compacting. */
  void awaitBackgroundWork() throws InterruptedException {
    awaitIdlePools(BACKGROUND_POOLS);
  }

  private void awaitIdlePools(List<String> pools) throws InterruptedException {
    waitUntil(() -> pools.stream().allMatch(pool -> countTasks(pool) == 0));
  }

  /** The driver's own check for agreement can pass before the change has been gossiped. */
  private void changeSchema(CqlSession session, String statement) throws InterruptedException {
    session.execute(statement);
    waitUntil(() -> readStorageAttribute("SchemaVersion").distinct().count() == 1);
  }

  private Stream<Object> readStorageAttribute(String attribute) {
    return readAttribute("org.apache.cassandra.db:type=StorageService", attribute);
  }

  private long countTasks(String pool) {
    String prefix = "type=ThreadPools,scope=" + pool;
    return sumMetrics(prefix + ",name=PendingTasks,*", "Value")
        + sumMetrics(prefix + ",name=ActiveTasks,*", "Value");
  }

  private long sumMetrics(String pattern, String attribute) {
    return readAttribute("org.apache.cassandra.metrics:" + pattern, attribute)
        .mapToLong(value -> ((Number) value).longValue())
        .sum();
  }

  /** Reads an attribute of every management bean that matches {@code pattern}, on all nodes. */
  private Stream<Object> readAttribute(String pattern, String attribute) {
    return nodes.parallelStream()
        .mapMulti(
            (node, values) -> {
              try {
                for (ObjectName name : node.metrics().queryNames(new ObjectName(pattern), null)) {
                  values.accept(node.metrics().getAttribute(name, attribute));
                }
              } catch (IOException | JMException e) {
                throw new UncheckedIOException(new IOException("cannot read " + pattern, e));
              }
            });
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private static double readCompilerThreadSeconds(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).contains("CompilerThre")
          ? Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]) / 1e9
          : 0;
    } catch (IOException e) {
      // The thread has exited, which compiler threads never do.
      return 0;
    }
  }

  private Path getNodeDirectory(int site, int node) {
    return directory.resolve("dc%d-node%d".formatted(site + 1, node + 1));
  }

  // The JNDI address is that of a node that cluster.sh started, on the loopback interface.
  @SuppressWarnings("BanJNDI")
  private static Node openNode(Path nodeDirectory) throws IOException {
    long pid = Long.parseLong(Files.readString(nodeDirectory.resolve("pid")).strip());
    String jmxPort = Files.readString(nodeDirectory.resolve("jmx_port")).strip();
    var url = new JMXServiceURL("service:jmx:rmi:///jndi/rmi://127.0.0.1:" + jmxPort + "/jmxrmi");
    return new Node(
        ProcessHandle.of(pid).orElseThrow(() -> new IOException(nodeDirectory + " is not running")),
        JMXConnectorFactory.connect(url).getMBeanServerConnection());
  }
}
