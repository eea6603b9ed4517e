package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final RetryBudget budget = new RetryBudget(0);

  @Test
  void refillsWithSuccessesAndTimeUpToItsBound() {
    assertThat(drainRetries(Duration.ZERO)).isEqualTo(RetryBudget.MAX_RETRY_COUNT);

    for (int index = 0; index < 55; index++) {
      budget.recordSuccess();
    }
    assertThat(drainRetries(Duration.ZERO)).isEqualTo(5);
    assertThat(drainRetries(Duration.ofSeconds(1))).isEqualTo(100);
    assertThat(drainRetries(Duration.ofHours(1))).isEqualTo(RetryBudget.MAX_RETRY_COUNT);
  }

  private int drainRetries(Duration now) {
    int retryCount = 0;
    while (budget.tryAcquire(now.toNanos())) {
      retryCount++;
    }
    return retryCount;
  }
}
