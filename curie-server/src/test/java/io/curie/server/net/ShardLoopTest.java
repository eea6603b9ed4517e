package io.curie.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.server.net.ShardLoop.Output;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShardLoopTest {
  private static final int SOCKET_COUNT = 50;

  @ParameterizedTest(name = "{0} with {1} messages")
  @CsvSource({"PEER, 1, true", "CLIENT, 2, true", "CLIENT, 1, false"})
  void pausesOnlyForOutputWhosePacketsCanMerge(
      Output output, int messageCount, boolean isPauseExpected) throws Exception {
    var pacer = new FlushPacer();
    pacer.recordRoundTrip(Duration.ofMillis(1).toNanos());
    var loop = new ShardLoop(0, Throwable::printStackTrace, pacer);
    var flushes = new CountDownLatch(SOCKET_COUNT);
    try {
      loop.execute(
          () -> {
            for (int socket = 0; socket < SOCKET_COUNT; socket++) {
              Runnable trigger = loop.createFlushTrigger(output, flushes::countDown);
              for (int message = 0; message < messageCount; message++) {
                trigger.run();
              }
            }
          });
      assertThat(flushes.await(10, SECONDS)).isTrue();

      assertThat(loop.submitGuarded(pacer::getNextFlushNanos).get() > 0).isEqualTo(isPauseExpected);
    } finally {
      loop.shutdownGracefully(0, 1, SECONDS).sync();
    }
  }
}
