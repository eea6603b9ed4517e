package io.curie.peers.ycsb;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.atomic.AtomicInteger;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.workloads.CoreWorkload;

/** What the bindings have in common. YCSB creates one instance for each of its threads. */
abstract class Binding<C> extends DB {
  /** The threads share a few pipelined connections, which stay open until the process exits. */
  private static final int CONNECTION_COUNT = 4;

  private static final AtomicInteger INSTANCE_COUNT = new AtomicInteger();

  private final Map<Integer, C> connections;
  private final int connectionIndex = INSTANCE_COUNT.getAndIncrement() % CONNECTION_COUNT;

  Binding(Map<Integer, C> connections) {
    this.connections = connections;
  }

  /** Connects, and creates {@code table} if {@code createsTable} is set. */
  abstract C connect(Path directory, String table, boolean createsTable)
      throws IOException, InterruptedException;

  C getConnection() {
    return Objects.requireNonNull(connections.get(connectionIndex));
  }

  @Override
  public void init() throws DBException {
    String directory = getProperties().getProperty("directory");
    if (directory == null) {
      throw new DBException("the property directory is not set");
    }
    String table =
        getProperties()
            .getProperty(CoreWorkload.TABLENAME_PROPERTY, CoreWorkload.TABLENAME_PROPERTY_DEFAULT);
    boolean isLoading = "false".equals(getProperties().getProperty("dotransactions"));
    synchronized (connections) {
      try {
        if (!connections.containsKey(connectionIndex)) {
          connections.put(
              connectionIndex,
              connect(Path.of(directory), table, isLoading && connections.isEmpty()));
        }
      } catch (IOException | InterruptedException e) {
        throw new DBException(e);
      }
    }
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return update(table, key, values);
  }

  /** Neither store keeps its records in key order. */
  @Override
  @SuppressWarnings("NonApiType") // YCSB declares the parameter types.
  public Status scan(
      String table,
      String startKey,
      int recordCount,
      Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return Status.NOT_IMPLEMENTED;
  }
}
