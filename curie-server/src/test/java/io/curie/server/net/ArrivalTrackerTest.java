package io.curie.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ArrivalTrackerTest {
  private static final int BUFFER_BYTES = 64;

  private long nowNanos;
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ArrivalTracker tracker = ArrivalTracker.install(channel, () -> nowNanos);

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void pausesAddUpUntilTheSocketBufferIsEmpty() {
    pauseReading(40);
    assertThat(readAgeSeconds(BUFFER_BYTES)).isEqualTo(40);
    pauseReading(40);
    assertThat(readAgeSeconds(1)).isEqualTo(80);
    pauseReading(5);
    assertThat(readAgeSeconds(1)).isEqualTo(5);
    assertThat(readAgeSeconds(1)).isZero();
  }

  @Test
  void inputAfterAnIdlePeriodIsNew() {
    pauseReading(100);
    advanceSeconds(1);
    assertThat(readAgeSeconds(BUFFER_BYTES)).isEqualTo(101);
    advanceSeconds(1);
    assertThat(readAgeSeconds(BUFFER_BYTES)).isZero();
  }

  private void pauseReading(int seconds) {
    tracker.setReading(false);
    advanceSeconds(seconds);
    tracker.setReading(true);
  }

  private void advanceSeconds(int seconds) {
    nowNanos += SECONDS.toNanos(seconds);
    channel.advanceTimeBy(seconds, SECONDS);
    channel.runPendingTasks();
  }

  private long readAgeSeconds(int byteCount) {
    channel.writeInbound(Unpooled.buffer(BUFFER_BYTES).writeZero(byteCount));
    return (nowNanos - tracker.getArrivalNanos()) / SECONDS.toNanos(1);
  }
}
