package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A run that does not end is a failure. */
final class TerminationTest {
  private final EventQueue events = new EventQueue();

  @Test
  void eventsThatDoNotAdvanceTimeExceedTheEventLimit() {
    events.setMaxEventCount(1000);
    scheduleForever();

    assertThatThrownBy(() -> events.runFor(Duration.ofSeconds(1)))
        .hasMessageStartingWith("termination: the run exceeds maxEventCount=1000");
  }

  @Test
  void loopInsideOneEventExceedsTheWallTimeout() {
    Runnable loop =
        () -> {
          while (!Thread.interrupted()) {
            LockSupport.park();
          }
        };

    assertThat(Watchdog.findFailure(loop, () -> 0, Duration.ofMillis(10)))
        .hasMessageStartingWith("termination: the run exceeds timeout=");
  }

  @Test
  void slowRunThatAdvancesHasNoWallTimeout() {
    var remainingChecks = new CountDownLatch(10);
    var progress = new AtomicLong();

    assertThat(
            Watchdog.findFailure(
                () -> Uninterruptibles.awaitUninterruptibly(remainingChecks),
                () -> {
                  remainingChecks.countDown();
                  return progress.incrementAndGet();
                },
                Duration.ofMillis(1)))
        .isNull();
  }

  private void scheduleForever() {
    events.schedule(0, this::scheduleForever);
  }
}
