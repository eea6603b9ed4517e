package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.BranchProgress;
import io.curie.control.api.CatchUp;
import io.curie.control.api.CatchUpProgress;
import io.curie.control.api.FullSyncStatus;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.TransferSize;
import io.curie.control.coordinator.CatchUpForecast.Estimate;
import io.curie.crdt.VersionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node n leads partition n. */
final class CatchUpForecastTest {
  private static final long ID = 7;
  private static final int PARTITION_COUNT = 4;
  private static final int SLOW_NODE = 2;

  private final List<Estimate> estimates = new ArrayList<>();
  private CatchUpForecast forecast = new CatchUpForecast(ID, PARTITION_COUNT, 0);
  private CatchUp catchUp = createRound(1);
  private long earlierRowCount;

  @Test
  void estimateFollowsTheSlowestNode() {
    runRound(/* seconds= */ 60, /* slowFactor= */ 2, /* changesPerSecond= */ 0);
    runWriteBack(20);

    // The mean fraction is 0.58 after 20 s, which would suggest 14 s more.
    assertThat(estimates.get(19).remainingSeconds()).isBetween(60L, 80L);
    assertThat(estimates.get(19).slowestNode()).isEqualTo(SLOW_NODE);
    verifyEstimates(/* firstIndex= */ 5, /* maxErrorSeconds= */ 6);
  }

  @Test
  void estimateIncludesTheRoundsThatLiveWritesCause() {
    for (int seconds : List.of(80, 36, 16, 7, 3)) {
      runRound(seconds, /* slowFactor= */ 1, /* changesPerSecond= */ 400);
      catchUp = createRound(catchUp.round().number() + 1);
    }
    runWriteBack(50);

    verifyEstimates(/* firstIndex= */ 5, /* maxErrorSeconds= */ 25);
  }

  @Test
  void stalledNodeIsNamedAndStopsThePercentage() {
    for (int second = 1; second <= 60; second++) {
      double fraction = Math.min(1, second / 40.0);
      recordSecond(node -> node == SLOW_NODE ? Math.min(0.25, fraction) : fraction, 0, 0, 0);
    }

    assertThat(estimates.getLast())
        .isEqualTo(new Estimate(estimates.get(35).percent(), null, SLOW_NODE));
    assertThat(estimates.getLast().percent()).isBetween(15, 35);
  }

  @Test
  void newCoordinatorContinuesNearTheLastPercentage() {
    runRound(/* seconds= */ 60, /* slowFactor= */ 1, /* changesPerSecond= */ 0);
    int percent = estimates.getLast().percent();
    forecast = new CatchUpForecast(ID, PARTITION_COUNT, estimates.size() * 1_000_000_000L);
    int firstIndex = estimates.size();

    runWriteBack(20);

    assertThat(estimates.get(firstIndex).percent()).isBetween(percent - 5, percent + 5);
  }

  private void verifyEstimates(int firstIndex, int maxErrorSeconds) {
    assertThat(estimates).map(Estimate::percent).isSorted().allMatch(percent -> percent < 100);
    for (int index = firstIndex; index < estimates.size(); index++) {
      long expectedSeconds = estimates.size() - 1L - index;
      assertThat(estimates.get(index).percent())
          .isBetween(100 * index / estimates.size() - 10, 100 * index / estimates.size() + 10);
      if (estimates.get(index).remainingSeconds() != null || index < estimates.size() / 4) {
        assertThat(estimates.get(index).remainingSeconds())
            .as("second=%d", index)
            .isBetween(expectedSeconds - maxErrorSeconds, expectedSeconds + maxErrorSeconds);
      }
    }
  }

  /** Each partition has 1,000 rows per second of the round, and then drains for an eighth. */
  private void runRound(int seconds, int slowFactor, int changesPerSecond) {
    for (int second = 1; second <= seconds + seconds / 8; second++) {
      double fraction = (double) second / seconds;
      recordSecond(
          node -> Math.min(1, node == SLOW_NODE ? fraction : slowFactor * fraction),
          1000L * seconds,
          (long) changesPerSecond * second,
          second == seconds + seconds / 8 ? catchUp.pinId() : 0);
    }
    earlierRowCount += 1000L * seconds;
  }

  private void runWriteBack(int seconds) {
    catchUp = new CatchUp(ID, 1, 100, VersionVector.EMPTY, VersionVector.EMPTY, catchUp.round());
    for (int second = 1; second <= seconds; second++) {
      double fraction = (double) second / seconds;
      recordSecond(_ -> fraction, 0, 0, 0);
    }
  }

  private void recordSecond(
      IntToDoubleFunction fractions, long roundRowCount, long nextRowCount, long stagedPinId) {
    List<PartitionProgress> reports =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                partition -> {
                  double fraction = fractions.applyAsDouble(partition);
                  long rowCount = earlierRowCount + (long) (fraction * roundRowCount);
                  var size = new TransferSize(rowCount, 0, nextRowCount);
                  return createReport(
                      partition,
                      new CatchUpProgress(
                          -1, true, stagedPinId, 0, 0, 0, size, fraction, FullSyncStatus.NONE));
                })
            .toList();
    long nowNanos = (estimates.size() + 1) * 1_000_000_000L;
    forecast.recordProgress(catchUp, reports, partition -> partition, nowNanos);
    estimates.add(forecast.getEstimate());
  }

  private static PartitionProgress createReport(int partition, CatchUpProgress progress) {
    var branches = new BranchProgress(List.of(), List.of(), List.of(), List.of(), List.of());
    return new PartitionProgress(
        partition, 1, 1, 1, VersionVector.EMPTY, false, progress, branches, List.of());
  }

  private static CatchUp createRound(int number) {
    var round = new CatchUp.Round(number, ID + number, VersionVector.EMPTY);
    return new CatchUp(ID, 1, 0, VersionVector.EMPTY, VersionVector.EMPTY, round);
  }
}
