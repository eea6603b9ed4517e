package io.curie.shard.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.memory.MemoryBudget;
import io.curie.runtime.memory.MemoryLimit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "isWrite={0}")
@ValueSource(booleans = {false, true})
final class LoadShedderTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long MAX_BYTES = 128 << 20;

  private final LoadShedder admission = new LoadShedder(MemoryLimit.of(MAX_BYTES, 10));
  @Parameter private boolean isWrite;
  private long nowNanos;

  /** Keeps the gateway full for ten seconds, and returns the number of requests that it admits. */
  private int measureLimit(long... latenciesMillis) {
    int count = 0;
    for (int step = 0; step < 10_000; step++) {
      nowNanos += MILLISECOND;
      if (count > 0) {
        for (int released = 0; released < 100; released++, count--) {
          admission.release(1, isWrite);
        }
        long latencyNanos = latenciesMillis[step % latenciesMillis.length] * MILLISECOND;
        admission.recordLatency(nowNanos - latencyNanos, nowNanos);
      }
      while (admission.tryAcquire(1, isWrite)) {
        count++;
      }
    }
    for (int released = 0; released < count; released++) {
      admission.release(1, isWrite);
    }
    return count;
  }

  @Test
  void smallRequestsTogetherHoldASixthOfASmallHeapAtMost() {
    var memory = new MemoryBudget(256 << 20);
    var smallHeapShedder = new LoadShedder(memory.getRequestLimit());
    long requestBytes = memory.getRequestLimit().guaranteedBytes();
    long heldBytes = 0;

    while (smallHeapShedder.tryAcquire(requestBytes, /* isWrite= */ true)) {
      heldBytes += requestBytes;
    }

    assertThat(heldBytes).isBetween(memory.heapBytes() / 8, memory.heapBytes() / 6);
    smallHeapShedder.release(requestBytes, /* isWrite= */ true);
    assertThat(smallHeapShedder.tryAcquire(requestBytes, /* isWrite= */ true)).isTrue();
  }

  @Test
  void onlyAStandingQueueShrinksTheLimit() {
    assertThat(measureLimit(3000, 3000, 2)).isEqualTo(LoadShedder.MAX_COUNT_LIMIT);
    assertThat(measureLimit(500)).isEqualTo(LoadShedder.MIN_COUNT_LIMIT);
    assertThat(measureLimit(2)).isEqualTo(LoadShedder.MAX_COUNT_LIMIT);
  }

  @Test
  void fewLateSuccessesDoNotRaiseTheLimit() {
    assertThat(measureLimit(500)).isEqualTo(LoadShedder.MIN_COUNT_LIMIT);
    int count = 0;
    for (int step = 0; step < 200; step++) {
      while (admission.tryAcquire(1, isWrite)) {
        count++;
      }
      nowNanos += 50 * MILLISECOND;
      admission.release(1, isWrite);
      count--;
      admission.recordLatency(nowNanos - 3000 * MILLISECOND, nowNanos);
    }
    assertThat(count).isLessThan(LoadShedder.MIN_COUNT_LIMIT);
  }

  @Test
  void oversizedRequestExcludesAllButSmallOnes() {
    assertThat(admission.tryAcquire(10, isWrite)).isTrue();
    assertThat(admission.tryAcquire(2 * MAX_BYTES, isWrite)).isTrue();
    assertThat(admission.tryAcquire(11, isWrite)).isFalse();
    assertThat(admission.tryAcquire(10, isWrite)).isTrue();
    admission.release(2 * MAX_BYTES, isWrite);
    assertThat(admission.tryAcquire(11, isWrite)).isTrue();
  }
}
