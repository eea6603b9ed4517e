package io.curie.client;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Frames;
import io.curie.protocol.Hello;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection to one shard of one node. Every call that it accepts gets exactly one
 * {@link Call#finishAttempt}. Calls are not written before the server has accepted the hello and
 * named its site, so a failed connection attempt never leaves a write's outcome unknown.
 */
final class Connection {
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final long PROBE_REQUEST_ID = -1;
  private static final long SITE_CHECK_REQUEST_ID = -2;

  /** Bulks can keep a healthy node from answering a probe, and resending them adds to its load. */
  private static final int BULK_TIMEOUT_FACTOR = 8;

  private static final int MAX_TIMEOUT_DOUBLINGS = 10;

  /** A smaller read has emptied the socket, since each transport offers more room. */
  private static final int LARGE_READ_BYTES = Transport.READ_BUFFER_BYTES / 4;

  /**
   * Exceeds the responses that one iteration of a busy loop requests from a hot key's leader.
   * Otherwise they would queue in the socket until their calls expire.
   */
  private static final int MAX_READ_BYTES_PER_EVENT = 2 << 20;

  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private final EventLoop loop;
  private final ClientOptions options;
  private final Node node;
  private final String token;
  private final Queue<Call> unsentCalls = new ArrayDeque<>();
  private final Map<Long, Call> sentCalls = new HashMap<>();
  private final FrameSplitter splitter = new FrameSplitter();
  private @Nullable SocketChannel channel;
  private @Nullable SelectionKey key;
  private @Nullable Transport transport;
  private ByteBuffer output;
  private boolean isEstablished;
  private boolean isClosed;
  private boolean isRetired;
  private boolean isFlushScheduled;
  private boolean isProbeDue;

  /** Whether the server owes a reply that it can give at once: to the hello or to a probe. */
  private boolean isProbing = true;

  private long silentSinceNanos = System.nanoTime();

  Connection(EventLoop loop, ClientOptions options, Node node, int shardIndex) {
    this.loop = loop;
    this.options = options;
    this.node = node;
    var hello = new ByteWriter();
    token = options.tokenSupplier().get();
    new Hello(token, shardIndex).encode(hello);
    output = ByteBuffer.wrap(hello.toByteArray());
    loop.resolve(node.getAddress(), this::connect);
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean acceptsCalls() {
    return !isClosed && !isRetired;
  }

  /** Accepts no more calls if the token has changed. The running calls continue. */
  void retireIfTokenChanged() {
    if (acceptsCalls() && !token.equals(options.tokenSupplier().get())) {
      isRetired = true;
      node.addRetiredConnection(this);
    }
  }

  void send(Call call) {
    if (isIdle()) {
      silentSinceNanos = System.nanoTime();
    }
    unsentCalls.add(call);
    scheduleFlush();
  }

  void handleReadyOperations(int operations) {
    try {
      if ((operations & SelectionKey.OP_CONNECT) != 0) {
        finishConnect();
      }
      if ((operations & SelectionKey.OP_READ) != 0) {
        read();
      }
      if ((operations & SelectionKey.OP_WRITE) != 0) {
        // The socket's buffer was full, so only the server can have made room.
        recordActivity();
      }
      scheduleFlush();
    } catch (IOException | MalformedDataException | CurieException e) {
      fail(e.toString());
    }
  }

  void flush() {
    isFlushScheduled = false;
    if (isClosed || transport == null || key == null) {
      return;
    }
    try {
      boolean isBlocked = transport.write(output);
      while (!isBlocked
          && !output.hasRemaining()
          && isEstablished
          && (isProbeDue || !unsentCalls.isEmpty())) {
        ByteBuffer batch = takeBatch();
        isBlocked = transport.write(batch);
        output =
            batch.hasRemaining() ? ByteBuffer.allocate(batch.remaining()).put(batch).flip() : EMPTY;
      }
      key.interestOps(SelectionKey.OP_READ | (isBlocked ? SelectionKey.OP_WRITE : 0));
    } catch (IOException e) {
      fail(e.toString());
    }
  }

  /**
   * Ends expired calls and detects an unresponsive server. Silence alone proves nothing, because a
   * request may be slow; so after a quarter of the node timeout a probe gets the rest to return.
   */
  void checkTimeouts(long nowNanos) {
    long probeDelayNanos = getProbeDelayNanos();
    long silenceNanos = nowNanos - silentSinceNanos;
    // The first TLS handshake of a JVM is slow.
    long timeoutNanos = options.nodeTimeoutNanos() * (isEstablished ? 1 : 2);
    if (isRetired) {
      if (sentCalls.isEmpty()) {
        close("connection is retired");
      }
    } else if (isProbing
        && silenceNanos > timeoutNanos
        && silenceNanos / getTimeoutFactor() > timeoutNanos) {
      sentCalls.values().forEach(Call::recordNodeTimeout);
      retire(
          markNodeDown(
              "no response within " + TimeUnit.NANOSECONDS.toMillis(silenceNanos) + " ms"));
    } else if (!isProbing && !isIdle() && silenceNanos > probeDelayNanos) {
      isProbing = true;
      isProbeDue = true;
      // If this thread stalled, the server still gets its full time to answer.
      silentSinceNanos = nowNanos - probeDelayNanos;
      scheduleFlush();
    }
    endCalls(call -> call.isExpired(nowNanos), "request timed out on node " + node);
  }

  /** Returns whether a request for one record has waited as long as it takes to send a probe. */
  boolean hasLateCall(long nowNanos) {
    return sentCalls.values().stream()
        .anyMatch(
            call ->
                call.getRequest() instanceof Request.RecordRequest
                    && nowNanos - call.getSentAtNanos() > getProbeDelayNanos());
  }

  /**
   * Ends the calls that another node can take. A slow node may still answer the others, whose
   * outcome would otherwise be unknown, so the socket stays open until their deadlines.
   */
  void retire(String reason) {
    if (!acceptsCalls()) {
      return;
    }
    if (sentCalls.values().stream().allMatch(Call::isRepeatable)) {
      close(reason);
    } else {
      isRetired = true;
      node.addRetiredConnection(this);
      endCalls(call -> call.isRepeatable() || !sentCalls.containsKey(call.getRequestId()), reason);
    }
  }

  void close(String reason) {
    isClosed = true;
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      // The descriptor is released regardless, and the calls below report the failure.
    }
    endCalls(call -> true, reason);
  }

  private void connect(InetSocketAddress address) {
    if (isClosed) {
      return;
    }
    try {
      if (address.isUnresolved()) {
        throw new UnknownHostException(address.getHostString());
      }
      channel = SocketChannel.open();
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      key = loop.register(channel, this);
      if (channel.connect(address)) {
        handleReadyOperations(SelectionKey.OP_CONNECT);
      }
    } catch (IOException e) {
      fail(e.toString());
    }
  }

  private void finishConnect() throws IOException {
    if (channel != null && channel.finishConnect()) {
      Supplier<SSLContext> context = options.sslContext();
      transport =
          context == null
              ? new Transport.Plain(channel)
              : new TlsTransport(channel, context.get(), node.getAddress());
      recordActivity();
    }
  }

  private void read() throws IOException {
    int byteCount;
    int totalBytes = 0;
    do {
      ByteBuffer input = ByteBuffer.wrap(loop.borrowReadBuffer());
      byteCount = Objects.requireNonNull(transport).read(input);
      splitter.split(input.array(), input.position(), this::handleFrame);
      totalBytes += byteCount;
    } while (byteCount >= LARGE_READ_BYTES && totalBytes < MAX_READ_BYTES_PER_EVENT && !isClosed);
    if (byteCount < 0) {
      throw new EOFException("server closed the connection");
    }
    recordActivity();
  }

  private void handleFrame(ByteReader frame) {
    long requestId = frame.readLong();
    Response response = Response.decode(frame);
    if (requestId != Frames.HELLO_REQUEST_ID && requestId != SITE_CHECK_REQUEST_ID) {
      Call call = sentCalls.remove(requestId);
      if (call != null) {
        call.finishAttempt(response);
      }
    } else if (response instanceof Response.Failure failure) {
      handleRejection(failure);
    } else if (requestId == Frames.HELLO_REQUEST_ID) {
      var check = new ByteWriter();
      Frames.writeRequest(SITE_CHECK_REQUEST_ID, new Request.GetTopology(), check);
      output = ByteBuffer.wrap(check.toByteArray());
    } else {
      if (response instanceof Topology topology) {
        node.getSite().checkTopology(topology);
      }
      isEstablished = true;
      node.markUp();
    }
  }

  private void handleRejection(Response.Failure failure) {
    if (failure.code() != ErrorCode.UNAUTHENTICATED) {
      throw failure.toException();
    }
    // The node works, and any other would reject this token too.
    node.markUp();
    List<Call> rejectedCalls = List.copyOf(unsentCalls);
    unsentCalls.clear();
    close(failure.message());
    rejectedCalls.forEach(call -> call.finishAttempt(failure));
  }

  private ByteBuffer takeBatch() {
    ByteWriter batch = loop.borrowWriteBuffer();
    if (isProbeDue) {
      isProbeDue = false;
      Frames.writeRequest(PROBE_REQUEST_ID, new Request.GetTopology(), batch);
    }
    long nowNanos = System.nanoTime();
    while (batch.size() < MAX_BATCH_BYTES && !unsentCalls.isEmpty()) {
      Call call = unsentCalls.remove();
      call.writeFrame(batch, nowNanos);
      sentCalls.put(call.getRequestId(), call);
    }
    return ByteBuffer.wrap(batch.array(), 0, batch.size());
  }

  private void endCalls(Predicate<Call> filter, String reason) {
    // Collected first, because finishing an attempt can send a call on this connection.
    List<Call> unsent = new ArrayList<>();
    List<Call> sent = new ArrayList<>();
    unsentCalls.removeIf(call -> filter.test(call) && unsent.add(call));
    sentCalls.values().removeIf(call -> filter.test(call) && sent.add(call));
    unsent.forEach(call -> call.finishAttempt(new Response.Failure(ErrorCode.NO_QUORUM, reason)));
    sent.forEach(call -> call.finishAttempt(call.createLostResponseFailure(reason)));
  }

  private void fail(String cause) {
    if (!isClosed) {
      close(markNodeDown(cause));
    }
  }

  /** Returns the reason for the connection's calls. */
  private String markNodeDown(String cause) {
    String reason = "connection to " + node + " failed: " + cause;
    if (!isRetired) {
      node.markDown(reason);
    }
    return reason;
  }

  private void recordActivity() {
    silentSinceNanos = System.nanoTime();
    isProbing = !isEstablished;
  }

  private long getProbeDelayNanos() {
    return options.nodeTimeoutNanos() / 4;
  }

  /** A probe waits behind a large call, which a slow link can take any time to deliver. */
  private int getTimeoutFactor() {
    int maxFactor = 1;
    for (Call call : sentCalls.values()) {
      int factor =
          call.getRequest() instanceof Request.Bulk bulk && !bulk.isAtomic()
              ? BULK_TIMEOUT_FACTOR
              : 1;
      int doublingCount =
          call.getSizeBytes() > MAX_BATCH_BYTES ? 2 * call.getNodeTimeoutCount() : 0;
      maxFactor = Math.max(maxFactor, factor << Math.min(doublingCount, MAX_TIMEOUT_DOUBLINGS));
    }
    return maxFactor;
  }

  private boolean isIdle() {
    return !isProbing && unsentCalls.isEmpty() && sentCalls.isEmpty();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.scheduleFlush(this);
    }
  }
}
