package io.curie.server.peer;

import static java.util.Objects.requireNonNullElse;

import io.curie.server.net.Endpoint;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.Sockets;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Establishes connections for one link. At most two attempts run: the older one has the whole
 * handshake timeout, which a slow path needs, and the newer one is restarted often, so that a heal
 * is noticed without waiting for TCP's exponential backoff.
 */
final class Dialer {
  private static final long RETRY_AFTER_FAILURE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long RETRY_AFTER_SILENCE_NANOS = Duration.ofMillis(700).toNanos();
  private static final int MAX_ATTEMPT_COUNT = 2;

  private final PeerTransport transport;
  private final ShardLoop loop;
  private final Route route;
  private final Runnable onAttemptFailed;
  private final List<OutboundConnection> attempts = new ArrayList<>();
  private long lastAttemptNanos = -RETRY_AFTER_SILENCE_NANOS;
  private boolean isResolving;

  /** The attempts since the last established connection. Each tries the next known endpoint. */
  private int attemptCount;

  Dialer(PeerTransport transport, ShardLoop loop, Route route, Runnable onAttemptFailed) {
    this.transport = transport;
    this.loop = loop;
    this.route = route;
    this.onAttemptFailed = onAttemptFailed;
  }

  /** Starts an attempt, unless the last one is too recent. */
  void dial() {
    long nowNanos = loop.getMonotonicNanos();
    long intervalNanos = attempts.isEmpty() ? RETRY_AFTER_FAILURE_NANOS : RETRY_AFTER_SILENCE_NANOS;
    if (isResolving || nowNanos - lastAttemptNanos < intervalNanos) {
      return;
    }
    lastAttemptNanos = nowNanos;
    if (attempts.size() >= MAX_ATTEMPT_COUNT) {
      attempts.getLast().close();
    }
    PeerNode peer = transport.getPeer(route.remote());
    Endpoint advertised = peer.chooseEndpoint(attemptCount++);
    if (advertised == null) {
      onAttemptFailed.run();
      return;
    }
    Endpoint dialed = requireNonNullElse(peer.getDialOverride(), advertised);
    if (dialed.isIpAddress()) {
      connect(advertised, dialed.resolve());
    } else {
      isResolving = true;
      CompletableFuture.supplyAsync(dialed::resolve, Thread::startVirtualThread)
          .thenAcceptAsync(address -> connect(advertised, address), loop.getGuardedExecutor());
    }
  }

  /** Closes all attempts. */
  void cancel() {
    while (!attempts.isEmpty()) {
      attempts.removeLast().close();
    }
  }

  private void connect(Endpoint advertised, InetSocketAddress address) {
    isResolving = false;
    if (address.isUnresolved()) {
      onAttemptFailed.run();
      return;
    }
    Sockets.connect(
        loop,
        address,
        channel -> {
          var attempt =
              new OutboundConnection(transport, channel, route, advertised, this::finishAttempt);
          attempts.add(attempt);
          transport.secureOutbound(channel, advertised);
          channel.pipeline().addLast(attempt);
          channel
              .closeFuture()
              .addListener(
                  closed -> {
                    if (attempts.remove(attempt)) {
                      onAttemptFailed.run();
                    }
                  });
        });
  }

  private void finishAttempt(OutboundConnection established) {
    attempts.remove(established);
    attemptCount = 0;
    cancel();
  }
}
