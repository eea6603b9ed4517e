package io.curie.server.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.server.TestSupport;
import io.curie.server.net.Endpoint;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectionLimitsTest {
  private static final Duration TRANSFER_TIME = Duration.ofSeconds(3);

  private final CompletableFuture<List<Boolean>> openStates = new CompletableFuture<>();
  private final ShardLoop loop = new ShardLoop(0, openStates::completeExceptionally);
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void stopLoop() {
    loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
  }

  @Test
  void closesOnlyTheConnectionThatReadsNothing() throws Exception {
    loop.execute(
        () -> {
          fillResponseBudget();
          for (EmbeddedChannel channel : channels.subList(0, 2)) {
            loop.getScheduler().repeat(Duration.ofMillis(50), channel::flush);
          }
          recordOpenStatesAfter(TRANSFER_TIME);
        });
    assertThat(openStates.join()).startsWith(true, true);
    TestSupport.waitUntil(
        "the third connection is closed",
        () -> loop.submit(() -> !channels.getLast().isOpen()).get());
  }

  @Test
  void stallOfTheShardClosesNoConnection() {
    loop.execute(
        () -> {
          fillResponseBudget();
          Uninterruptibles.sleepUninterruptibly(TRANSFER_TIME);
          recordOpenStatesAfter(Duration.ofMillis(1));
        });
    assertThat(openStates.join()).containsOnly(true);
  }

  @Test
  void largeResponsesLeaveRoomForOrdinaryOnes() throws Exception {
    List<Boolean> capacities =
        loop.submit(
                () -> {
                  ConnectionLimits.Output output =
                      fillResponseBudget().createOutput(new EmbeddedChannel());
                  return List.of(output.hasCapacity(100_000), output.hasCapacity(64 << 20));
                })
            .get();
    assertThat(capacities).containsExactly(true, false);
  }

  @Test
  void largeResponsesLeaveRoomForAPageOfRecords() throws Exception {
    assertThat(
            loop.submit(
                    () ->
                        fillResponseBudget()
                            .createOutput(new EmbeddedChannel())
                            .hasCapacity(2 << 20))
                .get())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {100_000, 1 << 20, 2 << 20, 5 << 20, 20 << 20})
  void responsesOfAnySizeStayWithinTheReserve(int responseBytes) throws Exception {
    long totalBytes =
        loop.submit(
                () -> {
                  ConnectionLimits limits = fillResponseBudget();
                  long acceptedBytes = 0;
                  for (int index = 0; index < 1000; index++) {
                    ConnectionLimits.Output output = limits.createOutput(new EmbeddedChannel());
                    if (output.hasCapacity(responseBytes)) {
                      output.write(Unpooled.EMPTY_BUFFER, responseBytes);
                      acceptedBytes += responseBytes;
                    }
                  }
                  return acceptedBytes;
                })
            .get();
    assertThat(totalBytes).isLessThanOrEqualTo(17 << 20);
  }

  /** The kernel would otherwise take megabytes, and a slow reader would seem stalled. */
  @Test
  void kernelHoldsLittleOfAnUnreadResponse() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var endpoint =
        Endpoint.parse(
            TestSupport.createSites(1, 1).getFirst().nodes().getFirst().clientEndpoint());
    var takenBytes = new CompletableFuture<Long>();
    Sockets.listen(
        endpoint,
        List.of(loop),
        (channel, _) -> {
          new ConnectionLimits(loop, new MemoryBudget(256 << 20), Duration.ofHours(1))
              .createOutput(channel)
              .write(Unpooled.wrappedBuffer(new byte[16 << 20]), 16 << 20);
          channel.flush();
          loop.getScheduler()
              .schedule(
                  Duration.ofMillis(300),
                  () -> takenBytes.complete(channel.unsafe().outboundBuffer().currentProgress()));
        });
    try (var socket = new Socket()) {
      socket.setReceiveBufferSize(32 << 10);
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()));
      assertThat(takenBytes.get()).isBetween(1L, 512L << 10);
    }
  }

  /** Starts a large response on three channels, each of which sends one byte per flush. */
  private ConnectionLimits fillResponseBudget() {
    var limits = new ConnectionLimits(loop, new MemoryBudget(256 << 20), Duration.ofHours(1));
    for (int index = 0; index < 3; index++) {
      var channel =
          new EmbeddedChannel() {
            @Override
            protected void doWrite(ChannelOutboundBuffer buffer) {
              buffer.removeBytes(1);
            }
          };
      channels.add(channel);
      limits.createOutput(channel).write(Unpooled.wrappedBuffer(new byte[1 << 20]), 64 << 20);
      channel.flush();
    }
    return limits;
  }

  private void recordOpenStatesAfter(Duration delay) {
    loop.getScheduler()
        .schedule(
            delay,
            () -> openStates.complete(channels.stream().map(EmbeddedChannel::isOpen).toList()));
  }
}
