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
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.jspecify.annotations.Nullable;

/** A running cluster that {@code cluster.sh} started. */
public final class Cluster implements CpuMeter {
  private static final int CQL_PORT = 9042;
  private static final int REMOTE_JMX_PORT = 7199;
  private static final int MAX_CPU = 1023;
  private static final int MAX_PIN_ATTEMPTS = 5;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final List<String> WRITE_POOLS =
      List.of("MutationStage", "CounterMutationStage", "ViewMutationStage");
  private static final List<String> BACKGROUND_POOLS =
      List.of("MemtableFlushWriter", "CompactionExecutor");

  /** A node, whose {@code pid} is null if it runs on another machine. */
  private record Node(String address, MBeanServerConnection metrics, @Nullable String pid) {}

  private final List<List<Node>> sites;
  private final List<Node> nodes;

  private Cluster(List<List<Node>> sites) {
    this.sites = sites;
    nodes = sites.stream().flatMap(List::stream).toList();
  }

  /** Opens the state directory of {@code cluster.sh up}. */
  public static Cluster openLocal(Path directory) throws IOException {
    List<List<Node>> sites = new ArrayList<>();
    for (int site = 0; Files.exists(getNodeDirectory(directory, site, 0)); site++) {
      sites.add(new ArrayList<>());
      for (int node = 0; Files.exists(getNodeDirectory(directory, site, node)); node++) {
        sites.getLast().add(openLocalNode(getNodeDirectory(directory, site, node)));
      }
    }
    if (sites.isEmpty()) {
      throw new IOException(directory + " has no Cassandra nodes");
    }
    return new Cluster(sites);
  }

  /** Opens the data center that {@code cluster.sh join} started on {@code hosts}. */
  static Cluster openRemote(List<String> hosts) throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (String host : hosts) {
      nodes.add(new Node(host, connectToJmx(host + ":" + REMOTE_JMX_PORT), null));
    }
    return new Cluster(List.of(nodes));
  }

  int getSiteCount() {
    return sites.size();
  }

  /** Returns a builder of sessions whose local data center is {@code site}. */
  public CqlSessionBuilder createSessionBuilder(int site) {
    return CqlSession.builder()
        .addContactPoint(new InetSocketAddress(sites.get(site).getFirst().address(), CQL_PORT))
        .withLocalDatacenter("dc" + (site + 1));
  }

  /** Creates a keyspace with three replicas in each data center, and runs definitions in it. */
  public void createKeyspace(String keyspace, List<String> definitions)
      throws InterruptedException {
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

  /** Turns the commit log of {@code keyspace} on or off. */
  void setDurableWrites(String keyspace, boolean isDurable) throws InterruptedException {
    try (CqlSession session = createSessionBuilder(0).build()) {
      changeSchema(
          session, "ALTER KEYSPACE %s WITH durable_writes = %s".formatted(keyspace, isDurable));
    }
  }

  void dropKeyspace(String keyspace) throws InterruptedException {
    try (CqlSession session = createSessionBuilder(0).build()) {
      changeSchema(session, "DROP KEYSPACE " + keyspace);
    }
  }

  @Override
  public Map<String, Double> readCpuSeconds() {
    return Map.of("all", sumAttribute("java.lang:type=OperatingSystem", "ProcessCpuTime") / 1e9);
  }

  /**
   * Gives each local node {@code cpusPerNode} CPUs of its own, from CPU 0; with 0, all share all.
   */
  void pinNodes(int cpusPerNode) throws IOException, InterruptedException {
    for (int index = 0; index < nodes.size(); index++) {
      int lastCpu = cpusPerNode == 0 ? MAX_CPU : (index + 1) * cpusPerNode - 1;
      String cpus = index * cpusPerNode + "-" + lastCpu;
      String pid = nodes.get(index).pid();
      if (pid == null) {
        continue;
      }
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

  /** Returns the elapsed time of all nodes' JIT compilations, which bounds their CPU time. */
  double readCompilerSeconds() {
    return sumAttribute("java.lang:type=Compilation", "TotalCompilationTime") / 1e3;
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
    return sumAttribute("org.apache.cassandra.metrics:" + pattern, attribute);
  }

  private long sumAttribute(String pattern, String attribute) {
    return readAttribute(pattern, attribute).mapToLong(value -> ((Number) value).longValue()).sum();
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

  private static Path getNodeDirectory(Path directory, int site, int node) {
    return directory.resolve("dc%d-node%d".formatted(site + 1, node + 1));
  }

  private static Node openLocalNode(Path nodeDirectory) throws IOException {
    return new Node(
        Files.readString(nodeDirectory.resolve("address")).strip(),
        connectToJmx("127.0.0.1:" + Files.readString(nodeDirectory.resolve("jmx_port")).strip()),
        Files.readString(nodeDirectory.resolve("pid")).strip());
  }

  // The JNDI address is that of a node that the user started with cluster.sh.
  @SuppressWarnings("BanJNDI")
  private static MBeanServerConnection connectToJmx(String endpoint) throws IOException {
    var url = new JMXServiceURL("service:jmx:rmi:///jndi/rmi://" + endpoint + "/jmxrmi");
    return JMXConnectorFactory.connect(url).getMBeanServerConnection();
  }
}
