package io.curie.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SendWindowTest implements Clock {
  private static final int MIN_BYTES = 1 << 10;
  private static final int MAX_BYTES = 1 << 20;

  private final SendWindow window =
      new SendWindow(this, Duration.ofMillis(100), MIN_BYTES, MAX_BYTES);
  private long nowNanos;

  @Test
  void stalledFlowKeepsOnlyItsShareAndTheLastFlowGetsTheWholeWindow() {
    SendWindow.Flow stalled = window.openFlow();
    SendWindow.Flow flow = window.openFlow();
    stalled.recordTransmission(1, MAX_BYTES);
    runRoundTrips(flow, 80);
    assertThat(flow.getAvailableBytes()).isEqualTo(MAX_BYTES / 2);

    stalled.close();
    assertThat(flow.getAvailableBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void queueingDelayShrinksTheWindow() {
    SendWindow.Flow flow = window.openFlow();
    runRoundTrips(flow, 80);
    runRoundTrips(flow, 200);

    assertThat(flow.getAvailableBytes()).isEqualTo(MIN_BYTES);
  }

  @Test
  void queueingDelayRemovesTheUnusedPartOfTheWindow() {
    SendWindow.Flow flow = window.openFlow();
    runRoundTrips(flow, 80);
    flow.recordTransmission(nowNanos, 8 * MIN_BYTES);
    nowNanos += Duration.ofMillis(200).toNanos();

    flow.acknowledge(nowNanos, 0);

    assertThat(flow.getAvailableBytes()).isEqualTo(4 * MIN_BYTES);
  }

  @Test
  void delayInTheShardsKeepsTheWindowOpen() {
    SendWindow.Flow flow = window.openFlow();
    runRoundTrips(flow, 80);
    runHeldRoundTrips(flow, 580, 500);

    assertThat(flow.getAvailableBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void queueOnTheLinkShrinksTheWindowBesideADelayInTheShards() {
    SendWindow.Flow flow = window.openFlow();
    runRoundTrips(flow, 80);
    runHeldRoundTrips(flow, 300, 100);

    assertThat(flow.getAvailableBytes()).isEqualTo(MIN_BYTES);
  }

  @Test
  void overestimatedHoldDoesNotMakeThePathLookCongested() {
    SendWindow.Flow flow = window.openFlow();
    runRoundTrips(flow, 200);
    runHeldRoundTrips(flow, 200, 210);
    runRoundTrips(flow, 200);

    assertThat(flow.getAvailableBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void windowRecoversOnALongerPath() {
    SendWindow.Flow flow = window.openFlow();
    runRoundTrips(flow, 80);
    runRoundTrips(flow, 480);
    runRoundTrips(flow, 480);
    assertThat(flow.getAvailableBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void unusedWindowShrinksToItsIdleBound() {
    int maxIdleBytes = MAX_BYTES / 32;
    SendWindow.Flow flow =
        new SendWindow(this, Duration.ofMillis(100), MIN_BYTES, maxIdleBytes, MAX_BYTES).openFlow();
    runRoundTrips(flow, 80);
    assertThat(flow.getAvailableBytes()).isEqualTo(MAX_BYTES);

    for (int index = 0; index < 30; index++) {
      flow.acknowledge(nowNanos, 0);
    }
    assertThat(flow.getAvailableBytes()).isEqualTo(maxIdleBytes);
  }

  @Test
  void windowOutlastsOnlyAShortPause() {
    SendWindow.Flow first = window.openFlow();
    runRoundTrips(first, 80);
    first.close();
    SendWindow.Flow second = window.openFlow();
    assertThat(second.getAvailableBytes()).isEqualTo(MAX_BYTES);

    second.close();
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(window.openFlow().getAvailableBytes()).isEqualTo(MIN_BYTES);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private void runHeldRoundTrips(SendWindow.Flow flow, int roundTripMillis, int holdMillis) {
    for (int index = 0; index < 15; index++) {
      flow.recordTransmission(nowNanos, (int) flow.getAvailableBytes());
      nowNanos += Duration.ofMillis(roundTripMillis).toNanos();
      flow.acknowledgeWithEstimate(nowNanos, Duration.ofMillis(holdMillis).toNanos());
    }
  }

  private void runRoundTrips(SendWindow.Flow flow, int roundTripMillis) {
    for (int index = 0; index < 30; index++) {
      flow.recordTransmission(nowNanos, (int) flow.getAvailableBytes());
      nowNanos += Duration.ofMillis(roundTripMillis).toNanos();
      flow.acknowledge(nowNanos, 0);
    }
  }
}
