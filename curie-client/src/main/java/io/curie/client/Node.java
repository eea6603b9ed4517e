package io.curie.client;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A server, with one connection for each shard in use. A node that is down gets no calls. */
final class Node {
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final ClientOptions options;
  private final Site site;
  private final InetSocketAddress address;
  private final List<Connection> retiredConnections = new CopyOnWriteArrayList<>();
  private @Nullable Connection[] connectionsByShard = new Connection[1];
  private @Nullable String failureReason;
  private long reconnectAtNanos;
  private boolean hasLateCall;

  Node(EventLoop loop, ClientOptions options, Site site, InetSocketAddress address) {
    this.site = site;
    this.loop = loop;
    this.options = options;
    this.address = address;
  }

  Site getSite() {
    return site;
  }

  /** Returns the unresolved address. */
  InetSocketAddress getAddress() {
    return address;
  }

  boolean isUp() {
    return failureReason == null;
  }

  @Nullable String getFailureReason() {
    return failureReason;
  }

  /** Returns whether the last {@link #checkTimeouts} found a {@link Connection#hasLateCall}. */
  boolean hasLateCall() {
    return hasLateCall;
  }

  void markUp() {
    failureReason = null;
  }

  void markDown(String reason) {
    failureReason = reason;
    reconnectAtNanos = System.nanoTime() + RECONNECT_INTERVAL_NANOS;
  }

  Connection getConnection(int shardIndex) {
    if (shardIndex >= connectionsByShard.length) {
      connectionsByShard = Arrays.copyOf(connectionsByShard, shardIndex + 1);
    }
    Connection connection = connectionsByShard[shardIndex];
    if (connection != null) {
      connection.retireIfTokenChanged();
    }
    if (connection == null || !connection.acceptsCalls()) {
      connection = new Connection(loop, options, this, shardIndex);
      connectionsByShard[shardIndex] = connection;
    }
    return connection;
  }

  /** Checks each connection and, while the node is down, reopens those that failed. */
  void checkTimeouts(long nowNanos) {
    retiredConnections.forEach(connection -> connection.checkTimeouts(nowNanos));
    retiredConnections.removeIf(Connection::isClosed);
    hasLateCall = false;
    for (int shardIndex = 0; shardIndex < connectionsByShard.length; shardIndex++) {
      Connection connection = connectionsByShard[shardIndex];
      if (connection == null) {
        continue;
      }
      if (connection.acceptsCalls()) {
        connection.checkTimeouts(nowNanos);
        hasLateCall |= connection.hasLateCall(nowNanos);
      } else if (!isUp() && nowNanos - reconnectAtNanos >= 0) {
        connectionsByShard[shardIndex] = new Connection(loop, options, this, shardIndex);
      }
    }
  }

  void addRetiredConnection(Connection connection) {
    retiredConnections.add(connection);
  }

  /** See {@link Connection#retire}. */
  void retireConnections(String reason) {
    for (Connection connection : connectionsByShard) {
      if (connection != null) {
        connection.retire(reason);
      }
    }
  }

  void close(String reason) {
    retireConnections(reason);
    retiredConnections.forEach(connection -> connection.close(reason));
  }

  @Override
  public String toString() {
    return address.getHostString() + ":" + address.getPort();
  }
}
