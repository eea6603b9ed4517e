package io.curie.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.server.net.Endpoint;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.Sockets;
import io.curie.server.net.StallDetector;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class AcceptBatchTest {
  private final CompletableFuture<Integer> result = new CompletableFuture<>();
  private final ShardLoop loop = new ShardLoop(0, result::completeExceptionally);
  private final Endpoint endpoint =
      Endpoint.parse(TestSupport.createSites(1, 1).getFirst().nodes().getFirst().clientEndpoint());
  private final AtomicInteger acceptedCount = new AtomicInteger();
  private final List<Socket> sockets = new ArrayList<>();

  AcceptBatchTest() throws IOException {}

  @AfterEach
  void closeSockets() throws IOException {
    loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void oneIterationAcceptsAllWaitingConnections() throws Exception {
    Sockets.listen(
        endpoint,
        List.of(loop),
        (_, _) -> {
          acceptedCount.incrementAndGet();
          loop.schedule(() -> result.complete(acceptedCount.get()), 0, SECONDS);
        });
    connectDuringPause(100, () -> {});
    assertThat(result.get()).isEqualTo(100);
  }

  @Test
  void wholeBacklogOfAPauseIsStaleOnABusyShard() throws Exception {
    int connectionCount = Math.min(400, NetUtil.SOMAXCONN);
    var skippedNanos = new AtomicLong();
    var stalls =
        new StallDetector(
            List.of(loop), Duration.ofHours(1), () -> System.nanoTime() + skippedNanos.get());
    var staleCount = new AtomicInteger();
    Sockets.listen(
        endpoint,
        List.of(loop),
        (channel, _) -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
          stalls.trackChannel(channel);
          staleCount.addAndGet(StallDetector.isStale(channel) ? 1 : 0);
          if (acceptedCount.incrementAndGet() == connectionCount) {
            result.complete(staleCount.get());
          }
        });
    connectDuringPause(
        connectionCount,
        () -> {
          skippedNanos.set(Duration.ofHours(2).toNanos());
          // The detector's heartbeat becomes due.
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1100));
        });
    assertThat(result.get()).isEqualTo(connectionCount);
  }

  private void connectDuringPause(int connectionCount, Runnable beforeResume) throws Exception {
    loop.submit(
            () -> {
              for (int index = 0; index < connectionCount; index++) {
                sockets.add(new Socket(endpoint.host(), endpoint.port()));
              }
              beforeResume.run();
              return null;
            })
        .get();
  }
}
