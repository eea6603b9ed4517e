package io.curie.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class LargeMessageLimitTest implements Clock {
  private final LargeMessageLimit limit = new LargeMessageLimit(this);
  private long nowNanos;
  private boolean isReleased;

  @Test
  void largeMessageSuspendsItsSiteUntilItIsReleased() {
    limit.recordMessage(1, 4 << 20, () -> isReleased, () -> false);
    assertThat(limit.isReached(1)).isTrue();
    assertThat(limit.isReached(2)).isFalse();
    isReleased = true;
    assertThat(limit.isReached(1)).isFalse();
  }

  @Test
  void abandonedMessageTimesOut() {
    limit.recordMessage(1, 4 << 20, () -> false, () -> true);
    nowNanos = Duration.ofSeconds(5).toNanos();
    assertThat(limit.isReached(1)).isTrue();
    nowNanos++;
    assertThat(limit.isReached(1)).isFalse();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }
}
