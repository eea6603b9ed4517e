package io.curie.shard.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.memory.MemoryLimit;
import org.junit.jupiter.api.Test;

final class AdmissionControlTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long MAX_BYTES = 128 << 20;

  private final AdmissionControl admission = new AdmissionControl(MemoryLimit.of(MAX_BYTES, 10));
  private long nowNanos;

  /** Keeps the gateway full for ten seconds, and returns the number of requests that it admits. */
  private int measureLimit(long... latenciesMillis) {
    int count = 0;
    for (int step = 0; step < 10_000; step++) {
      nowNanos += MILLISECOND;
      if (count > 0) {
        for (int released = 0; released < 100; released++, count--) {
          admission.release(1, false);
        }
        long latencyNanos = latenciesMillis[step % latenciesMillis.length] * MILLISECOND;
        admission.recordLatency(nowNanos - latencyNanos, nowNanos);
      }
      while (admission.tryAcquire(1, false)) {
        count++;
      }
    }
    for (int released = 0; released < count; released++) {
      admission.release(1, false);
    }
    return count;
  }

  @Test
  void onlyAStandingQueueShrinksTheLimit() {
    assertThat(measureLimit(3000, 3000, 2)).isEqualTo(AdmissionControl.MAX_COUNT_LIMIT);
    assertThat(measureLimit(500)).isEqualTo(AdmissionControl.MIN_COUNT_LIMIT);
    assertThat(measureLimit(2)).isEqualTo(AdmissionControl.MAX_COUNT_LIMIT);
  }

  @Test
  void oversizedRequestExcludesAllButSmallOnes() {
    assertThat(admission.tryAcquire(10, false)).isTrue();
    assertThat(admission.tryAcquire(2 * MAX_BYTES, false)).isTrue();
    assertThat(admission.tryAcquire(11, false)).isFalse();
    assertThat(admission.tryAcquire(10, false)).isTrue();
    admission.release(2 * MAX_BYTES, false);
    assertThat(admission.tryAcquire(11, false)).isTrue();
  }
}
