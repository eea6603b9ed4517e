package io.curie.server.binary;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Frames;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the layout of table descriptions for clients whose hello names none. Release 0.2.0 reads
 * only the short layout, 0.3.0 needs the full one, and both send the same bytes.
 *
 * <p>Either release closes its connection at the other's layout and repeats the request, so a wrong
 * choice costs a reconnection and never causes a wrong answer. A client gets the short layout once
 * it has closed a connection right after the full one, and has then sent a later request.
 * Thread-safe.
 */
public final class TableLayouts {
  private static final long MAX_REACTION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Duration RETRY_WINDOW = Duration.ofSeconds(15);
  private static final Duration SHORT_LAYOUT_LIFETIME = Duration.ofMinutes(10);
  private static final int MAX_CLIENT_COUNT = 4096;

  /** Both releases decode a response with this id, and then discard it. */
  private static final long PROBE_REQUEST_ID = -1;

  private record Client(InetAddress address, int tokenHash) {}

  private final Cache<Client, Long> lastRequestIdsOfClosedConnections = createCache(RETRY_WINDOW);
  private final Cache<Client, Boolean> shortLayoutClients = createCache(SHORT_LAYOUT_LIFETIME);

  private static <V> Cache<Client, V> createCache(Duration lifetime) {
    return CacheBuilder.newBuilder()
        .maximumSize(MAX_CLIENT_COUNT)
        .expireAfterWrite(lifetime)
        .build();
  }

  /** The state of one connection. It is confined to that connection's thread. */
  final class Selector {
    private final Client client;
    private final LongSupplier clock;
    private boolean hasDescribedTable;
    private boolean usedShortLayout;
    private long lastRequestId;
    private long lastResponseNanos;

    Selector(InetAddress address, String token, LongSupplier clock) {
      client = new Client(address, token.hashCode());
      this.clock = clock;
    }

    /** Returns what to write instead of {@code response}, after any frame that it has appended. */
    Response selectLayout(long requestId, Response response, ByteWriter output) {
      if (response instanceof Topology) {
        recordTopologyRequest(requestId);
      }
      Response shortResponse = removeTableOptions(response);
      if (shortResponse == null || shortResponse.equals(response)) {
        return response;
      }
      hasDescribedTable = true;
      usedShortLayout = shortLayoutClients.getIfPresent(client) != null;
      lastRequestId = requestId;
      lastResponseNanos = clock.getAsLong();
      if (!usedShortLayout) {
        return response;
      }
      writeTopologyWithoutAvailability(output);
      return shortResponse;
    }

    /** The Java clients number their requests upward, and refresh the topology after a failure. */
    private void recordTopologyRequest(long requestId) {
      Long earlierId = lastRequestIdsOfClosedConnections.getIfPresent(client);
      if (earlierId != null && requestId > earlierId) {
        lastRequestIdsOfClosedConnections.invalidate(client);
        shortLayoutClients.put(client, true);
      }
    }

    void recordClose() {
      if (!hasDescribedTable || clock.getAsLong() - lastResponseNanos > MAX_REACTION_NANOS) {
        return;
      }
      if (usedShortLayout) {
        shortLayoutClients.invalidate(client);
      } else {
        lastRequestIdsOfClosedConnections.put(client, lastRequestId);
      }
    }
  }

  /** Returns null if {@code response} describes no table. */
  private static @Nullable Response removeTableOptions(Response response) {
    return switch (response) {
      case Response.TableInfo table -> removeOptions(table);
      case Response.Tables list ->
          new Response.Tables(list.tables().stream().map(TableLayouts::removeOptions).toList());
      default -> null;
    };
  }

  private static Response.TableInfo removeOptions(Response.TableInfo table) {
    return new Response.TableInfo(table.name(), table.requireContext());
  }

  /** Release 0.3.0 finds this frame malformed, so it never reads the short layout that follows. */
  private static void writeTopologyWithoutAvailability(ByteWriter output) {
    var frame = new ByteWriter();
    var topology = new Topology("", 1, List.of(), new int[] {-1}, SiteAvailability.READY);
    Frames.writeResponse(PROBE_REQUEST_ID, topology, frame);
    int length = frame.size() - Frames.LENGTH_BYTES - Byte.BYTES;
    output.writeInt(length).writeRaw(frame.array(), Frames.LENGTH_BYTES, length);
  }
}
