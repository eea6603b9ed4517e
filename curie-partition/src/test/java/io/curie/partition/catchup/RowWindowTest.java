package io.curie.partition.catchup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RowWindowTest implements Clock {
  private static final int CHUNK_BYTES = 64 << 10;

  private long nowNanos;
  private boolean isReserved;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a slow receiver gets several chunks, 0, 300, 4, 64",
    "a queue on the link stops the growth, 300, 0, 1, 1",
    "so does a long queue at the receiver, 0, 1500, 1, 1"
  })
  void windowFollowsTheDelay(
      String scenario, long linkMillis, long holdMillis, int minCount, int maxCount) {
    RowWindow.Flow flow = new RowWindow(this, CHUNK_BYTES).openFlow(() -> isReserved = true);
    long sequence = sendChunks(flow, 0);
    nowNanos += MILLISECONDS.toNanos(80);
    flow.acknowledge(sequence, 0);

    long chunkCount = 0;
    for (int round = 0; round < 8; round++) {
      chunkCount = sendChunks(flow, sequence) - sequence;
      sequence += chunkCount;
      nowNanos += MILLISECONDS.toNanos(80 + linkMillis + holdMillis);
      flow.acknowledge(sequence, MILLISECONDS.toNanos(holdMillis));
    }

    assertThat((int) chunkCount).isBetween(minCount, maxCount);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  /** Fills the window, and returns the last sequence. */
  private long sendChunks(RowWindow.Flow flow, long previousSequence) {
    long sequence = previousSequence;
    for (flow.requestReservation(); isReserved; flow.requestReservation()) {
      isReserved = false;
      flow.recordTransmission(++sequence, CHUNK_BYTES);
      flow.releaseReservation();
    }
    return sequence;
  }
}
