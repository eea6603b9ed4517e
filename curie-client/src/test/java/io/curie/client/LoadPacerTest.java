package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Value;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LoadPacerTest {
  private long nowNanos;
  private int pollCount;
  private CompletableFuture<Value> status = new CompletableFuture<>();
  private final LoadPacer pacer =
      new LoadPacer(
          () -> {
            pollCount++;
            return status;
          },
          () -> nowNanos);

  @Test
  void pausesWhileTheLagExceedsTwoSeconds() {
    assertThat(pollAfterOneSecond(2000)).isFalse();
    assertThat(pollAfterOneSecond(2500)).isTrue();
    assertThat(pollAfterOneSecond(2900)).isTrue();
    assertThat(pollAfterOneSecond(1900)).isFalse();
  }

  @Test
  void steadyLagOfOtherWritesDoesNotStopTheLoad() {
    for (int cycle = 0; cycle < 2; cycle++) {
      assertThat(pollAfterOneSecond(3000)).isTrue();
      assertThat(pollAfterOneSecond(3000)).isTrue();
      assertThat(pollAfterOneSecond(3000)).isTrue();
      assertThat(pollAfterOneSecond(3000)).isFalse();
    }
  }

  @Test
  void stalledSitePausesTheLoadForThirtySeconds() {
    for (int second = 0; second < 30; second++) {
      assertThat(pollAfterOneSecond(3000 + 1000 * second)).isTrue();
    }
    assertThat(pollAfterOneSecond(33_000)).isFalse();
    assertThat(pollAfterOneSecond(34_000)).isFalse();

    assertThat(pollAfterOneSecond(30_000)).isTrue();
  }

  @Test
  void failedOrEarlierStatusEndsAPause() {
    assertThat(pollAfterOneSecond(3000)).isTrue();
    assertThat(pollAfterOneSecond(CompletableFuture.failedFuture(new IllegalStateException())))
        .isFalse();
    assertThat(pollAfterOneSecond(3000)).isTrue();
    assertThat(pollAfterOneSecond(CompletableFuture.completedFuture(Value.from(Map.of()))))
        .isFalse();
  }

  @Test
  void unansweredPollBlocksNothingAndIsNotRepeated() {
    assertThat(pollAfterOneSecond(new CompletableFuture<>())).isFalse();
    assertThat(pollAfterOneSecond(5000)).isFalse();

    assertThat(pollCount).isEqualTo(1);
  }

  private boolean pollAfterOneSecond(long lagMillis) {
    return pollAfterOneSecond(
        CompletableFuture.completedFuture(Value.from(Map.of("outbound_lag_ms", lagMillis))));
  }

  private boolean pollAfterOneSecond(CompletableFuture<Value> nextStatus) {
    nowNanos += Duration.ofSeconds(1).toNanos();
    status = nextStatus;
    return pacer.shouldPause();
  }
}
