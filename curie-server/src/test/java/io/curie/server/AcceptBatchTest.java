package io.curie.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.server.net.Endpoint;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.Sockets;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class AcceptBatchTest {
  @Test
  @ExpectedToFail(
      value = "an iteration accepts 16 connections, and can take a second on a busy shard",
      withExceptions = AssertionError.class)
  void oneIterationAcceptsAllWaitingConnections() throws Exception {
    var firstBatchSize = new CompletableFuture<Integer>();
    var loop = new ShardLoop(0, firstBatchSize::completeExceptionally);
    Endpoint endpoint =
        Endpoint.parse(
            TestSupport.createSites(1, 1).getFirst().nodes().getFirst().clientEndpoint());
    var acceptedCount = new AtomicInteger();
    List<Socket> sockets = new ArrayList<>();
    try {
      Sockets.listen(
          endpoint,
          List.of(loop),
          (_, _) -> {
            acceptedCount.incrementAndGet();
            loop.execute(() -> firstBatchSize.complete(acceptedCount.get()));
          });
      loop.submit(
              () -> {
                for (int index = 0; index < 100; index++) {
                  sockets.add(new Socket(endpoint.host(), endpoint.port()));
                }
                return null;
              })
          .get();
      assertThat(firstBatchSize.get()).isEqualTo(100);
    } finally {
      loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
