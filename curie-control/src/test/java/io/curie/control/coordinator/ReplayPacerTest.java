package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.PartitionProgress;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Clock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplayPacerTest implements Clock {
  private static final int ACTOR = 1;
  private static final int EPOCH_COUNT = 5000;

  private final ReceivedHistory received = new ReceivedHistory();
  private final ReplayPacer pacer = new ReplayPacer(this, received);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"20, 20", "20, 100", "100, 100", "100, 20"})
  void replaysFasterThanTheOriginByTheSameFactor(int originMillis, int localMillis) {
    receiveSummaries(originMillis);
    VersionVector admitted = VersionVector.EMPTY;

    for (int millis = 0; millis < 20_000; millis += localMillis) {
      nowNanos += localMillis * 1_000_000L;
      long stagedEpoch = admitted.get(ACTOR) + PartitionProgress.WINDOW_EPOCH_COUNT;
      VersionVector next = pacer.limitAdmission(admitted, createVector(stagedEpoch));
      pacer.recordAdmission(admitted, next);
      admitted = next;
    }

    assertThat(admitted.get(ACTOR) * originMillis / 20_000.0).isBetween(1.35, 1.5);
  }

  @Test
  void admitsEpochsBeyondTheWindowAtOnce() {
    receiveSummaries(20);

    assertThat(pacer.limitAdmission(VersionVector.EMPTY, createVector(EPOCH_COUNT)))
        .isEqualTo(createVector(EPOCH_COUNT - PartitionProgress.WINDOW_EPOCH_COUNT));
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private void receiveSummaries(int intervalMillis) {
    received.addSegment(
        new HistorySegment(
            ACTOR,
            1,
            IntStream.rangeClosed(1, EPOCH_COUNT)
                .mapToObj(
                    epoch ->
                        new EpochSummary(createVector(epoch), (long) epoch * intervalMillis, 1)
                            .toBytes())
                .toList()),
        0);
  }

  private static VersionVector createVector(long epoch) {
    return VersionVector.EMPTY.with(ACTOR, epoch);
  }
}
