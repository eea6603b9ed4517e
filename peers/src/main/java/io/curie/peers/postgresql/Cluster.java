package io.curie.peers.postgresql;

import io.curie.bench.measure.CpuMeter;
import io.vertx.core.Vertx;
import io.vertx.pgclient.PgBuilder;
import io.vertx.pgclient.PgConnectOptions;
import io.vertx.sqlclient.PoolOptions;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The primary and the two standbys that {@code cluster.sh} started. */
final class Cluster implements CpuMeter, AutoCloseable {
  private static final int NODE_COUNT = 3;
  private static final int PID_LINE_INDEX = 0;
  private static final int PORT_LINE_INDEX = 3;
  private static final long POLL_INTERVAL_MILLIS = 20;

  private final List<ProcessHandle> postmasters = new ArrayList<>();
  private final List<SqlClient> nodeClients = new ArrayList<>();
  private final List<PgConnectOptions> nodeOptions = new ArrayList<>();
  private final Vertx vertx = Vertx.vertx();

  /** Opens the state directory of {@code cluster.sh up}, whose node 0 is the primary. */
  Cluster(Path directory) throws IOException {
    for (int node = 0; node < NODE_COUNT; node++) {
      Path pidFile = directory.resolve("node" + node, "postmaster.pid");
      List<String> lines = Files.readAllLines(pidFile);
      postmasters.add(
          ProcessHandle.of(Long.parseLong(lines.get(PID_LINE_INDEX)))
              .orElseThrow(() -> new IOException("the process in " + pidFile + " has exited")));
      nodeOptions.add(
          new PgConnectOptions()
              .setHost("127.0.0.1")
              .setPort(Integer.parseInt(lines.get(PORT_LINE_INDEX)))
              .setUser("postgres")
              .setDatabase("postgres")
              .setCachePreparedStatements(true));
      nodeClients.add(createPool(nodeOptions.getLast(), 1));
    }
  }

  /** Connects to the primary, since a standby may not have replayed an acknowledged write. */
  CaseStore connectStore(Layout layout, int writeConnectionCount) {
    SqlClient reader =
        PgBuilder.client()
            .with(new PoolOptions().setMaxSize(1))
            .connectingTo(nodeOptions.getFirst())
            .using(vertx)
            .build();
    return new CaseStore(layout, reader, createPool(nodeOptions.getFirst(), writeConnectionCount));
  }

  /** Runs {@code statements} on the primary, and waits for their result. */
  RowSet<Row> execute(String statements) {
    return nodeClients.getFirst().query(statements).execute().await();
  }

  /** Waits until both standbys have replayed the log that the primary has flushed. */
  void awaitReplay() throws InterruptedException {
    String position =
        execute("SELECT pg_current_wal_flush_lsn()::text").iterator().next().getString(0);
    String query = "SELECT WHERE pg_last_wal_replay_lsn() >= '" + position + "'";
    for (SqlClient standby : nodeClients.subList(1, NODE_COUNT)) {
      while (standby.query(query).execute().await().size() == 0) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }

  /** Omits the processes that have exited since the last reading, such as autovacuum workers. */
  @Override
  public Map<String, Double> readCpuSeconds() {
    Map<String, Double> secondsByPid = new HashMap<>();
    postmasters.stream()
        .flatMap(postmaster -> Stream.concat(Stream.of(postmaster), postmaster.children()))
        .forEach(
            process ->
                process
                    .info()
                    .totalCpuDuration()
                    .map(Duration::toNanos)
                    .ifPresent(nanos -> secondsByPid.put("" + process.pid(), nanos / 1e9)));
    return secondsByPid;
  }

  @Override
  public void close() {
    vertx.close().await();
  }

  private SqlClient createPool(PgConnectOptions options, int connectionCount) {
    return PgBuilder.pool()
        .with(new PoolOptions().setMaxSize(connectionCount))
        .connectingTo(options)
        .using(vertx)
        .build();
  }
}
