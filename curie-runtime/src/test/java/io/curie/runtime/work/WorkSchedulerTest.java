package io.curie.runtime.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard on a virtual clock, whose loop alternates between requests and its tasks. */
final class WorkSchedulerTest implements Clock {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final long ROW_NANOS = 50_000;

  private final Scheduler scheduler = new Scheduler(this);
  private final Map<WorkClass, Long> workNanos = new EnumMap<>(WorkClass.class);
  private long nowNanos;
  private boolean isStoreBehind;
  private final WorkScheduler work = new WorkScheduler(this, scheduler, () -> isStoreBehind);

  @Test
  void takesAllOfAnIdleShard() {
    submitEndlessWork(WorkClass.SCRUB);
    assertThat(runLoop(1, () -> nowNanos += 1000)).isGreaterThan(0.99);
  }

  @Test
  void laterStepWaitsForAllPartsOfAnOrderedStep() {
    List<String> events = new ArrayList<>();
    work.submitInOrder(
        WorkClass.CATCH_UP_RECEIVE,
        () -> events.add("part") && events.size() == 3,
        () -> events.add("done"));
    work.submit(WorkClass.CATCH_UP_RECEIVE, () -> events.add("grant"));

    runLoop(1, () -> nowNanos += MILLISECOND_NANOS);

    assertThat(events).containsExactly("part", "part", "part", "done", "grant");
  }

  @Test
  void aFewSlowRequestsDoNotReduceTheShare() {
    submitEndlessWork(WorkClass.CATCH_UP_RECEIVE);
    scheduler.repeat(
        Duration.ofMillis(100), () -> work.recordRequestDelay(nowNanos - 50 * MILLISECOND_NANOS));
    assertThat(runLoop(5, () -> nowNanos += 1000)).isGreaterThan(0.99);
  }

  @Test
  void yieldsUntilTheRequestDelayIsNearNormal() {
    runRequests(20, () -> 5);
    submitEndlessWork(WorkClass.CATCH_UP_RECEIVE);
    // The delay exceeds the tolerated 6.5 ms above a share of 0.5.
    assertThat(runRequests(20, () -> 5 + 3 * work.getShare())).isBetween(0.35, 0.5);
  }

  @Test
  void delayOfAnEarlierLoadDoesNotCountAsNormal() {
    runRequests(20, () -> 200);
    runLoop(2, () -> nowNanos += MILLISECOND_NANOS);
    submitEndlessWork(WorkClass.CATCH_UP_RECEIVE);

    assertThat(runRequests(20, () -> 5 + 3 * work.getShare())).isBetween(0.35, 0.6);
  }

  @Test
  void keysOfOnePageAreOneRequest() {
    submitEndlessWork(WorkClass.WRITE_BACK);
    scheduler.repeat(
        Duration.ofMillis(250),
        () -> {
          for (int keyCount = 0; keyCount < 800; keyCount++) {
            work.recordRequestDelay(nowNanos - 50 * MILLISECOND_NANOS);
          }
        });

    assertThat(runLoop(5, () -> nowNanos += 1000)).isGreaterThan(0.99);
  }

  @Test
  void shortBurstsOfLateRequestsDoNotStarveTheWork() {
    // Every 500 ms, the requests of 10 ms are late, with or without background work.
    DoubleSupplier delayMillis = () -> nowNanos / MILLISECOND_NANOS % 500 < 10 ? 50 : 5;
    runRequests(20, delayMillis);
    submitEndlessWork(WorkClass.CATCH_UP_RECEIVE);
    assertThat(runRequests(20, delayMillis)).isGreaterThan(0.6);
  }

  @Test
  void workOnOtherThreadsPausesOnlyItsOwnClass() {
    runRequests(20, () -> 5);
    work.runOffThread(
        WorkClass.BACKUP,
        (task, onResult) -> onResult.accept(task.get()),
        () -> nowNanos += 20 * MILLISECOND_NANOS,
        _ -> submitEndlessWork(WorkClass.BACKUP));
    work.submit(WorkClass.SCRUB, () -> processRow(WorkClass.SCRUB));
    scheduler.runTasks();
    assertThat(workNanos).containsOnlyKeys(WorkClass.SCRUB);
    runRequests(1, () -> 5);
    assertThat(workNanos).containsOnlyKeys(WorkClass.BACKUP);
  }

  @Test
  void slicesDoNotGrowWithTheirOwnPauses() {
    var random = new Random(1);
    long[] maxGapNanos = {0};
    long[] lastInputNanos = {0};
    work.submitUntilDone(
        WorkClass.INDEX_BUILD,
        () -> {
          nowNanos += random.nextLong(100_000, 500_000);
          return false;
        },
        () -> {});

    runRequests(
        5,
        () -> {
          maxGapNanos[0] = Math.max(maxGapNanos[0], nowNanos - lastInputNanos[0]);
          lastInputNanos[0] = nowNanos;
          return 1;
        });

    assertThat(maxGapNanos[0]).isLessThan(MILLISECOND_NANOS);
  }

  @Test
  void keepsTheLeastShareOfASaturatedShard() {
    submitEndlessWork(WorkClass.SNAPSHOT_SEND);
    Runnable longIteration =
        () -> {
          nowNanos += 20 * MILLISECOND_NANOS;
          for (int count = 0; count < 100; count++) {
            work.recordRequestDelay(0);
          }
        };
    assertThat(runLoop(10, longIteration)).isBetween(0.07, 0.11);
  }

  @ParameterizedTest
  @CsvSource({"CATCH_UP_RECEIVE, 0.25, 0.35", "BACKUP, 0.07, 0.11"})
  void onlyACatchUpKeepsHalfOfTheSpareTimeWhileRequestsAreLate(
      WorkClass workClass, double minShare, double maxShare) {
    submitEndlessWork(workClass);
    long[] foregroundNanos = {0};
    Runnable handleInput =
        () -> {
          nowNanos += ROW_NANOS;
          if (foregroundNanos[0] < 0.4 * nowNanos) {
            foregroundNanos[0] += ROW_NANOS;
            work.recordRequestDelay(nowNanos - 50 * MILLISECOND_NANOS);
          } else {
            scheduler.recordIdleTime(ROW_NANOS);
          }
        };
    runLoop(5, handleInput);

    assertThat(runLoop(20, handleInput)).isBetween(minShare, maxShare);
  }

  @ParameterizedTest
  @CsvSource({"8, 0.24, 0.31", "50, 0.07, 0.11"})
  void catchUpGetsAThirdOfABusyShardUnlessAQueueStands(
      double delayMillis, double minShare, double maxShare) {
    runRequests(20, () -> 5);
    submitEndlessWork(WorkClass.CATCH_UP_RECEIVE);

    assertThat(runRequests(20, () -> delayMillis)).isBetween(minShare, maxShare);
  }

  @Test
  void yieldsToALongQueueUntilThatProvesToBeTheRequestsOwn() {
    runRequests(20, () -> 5);
    submitEndlessWork(WorkClass.CATCH_UP_RECEIVE);
    runRequests(1, () -> 90);

    assertThat(runRequests(8, () -> 90)).isBetween(0.015, 0.025);
    runRequests(3, () -> 90);
    assertThat(runRequests(8, () -> 90)).isBetween(0.07, 0.11);
  }

  @Test
  void longRequestsGetTheTimeThatOtherWorkYields() {
    runRequests(20, () -> 5);
    submitEndlessWork(WorkClass.CATCH_UP_RECEIVE);
    submitEndlessWork(WorkClass.LONG_REQUEST);
    runRequests(1, () -> 90);

    assertThat(runRequests(8, () -> 90)).isBetween(0.07, 0.11);
    assertThat(workNanos.get(WorkClass.LONG_REQUEST))
        .isGreaterThan(3 * workNanos.get(WorkClass.CATCH_UP_RECEIVE));
  }

  @Test
  void slowDiskOfAnIdleShardLeavesTheLeastShare() {
    submitEndlessWork(WorkClass.BACKUP);
    Runnable handleInput =
        () -> {
          nowNanos += ROW_NANOS;
          scheduler.recordIdleTime(ROW_NANOS / 2);
          work.recordRequestDelay(nowNanos - 90 * MILLISECOND_NANOS);
        };

    assertThat(runLoop(8, handleInput)).isGreaterThan(0.07);
  }

  @Test
  void resultOfAnotherThreadCountsTowardTheShare() {
    runRequests(20, () -> 5);
    submitEndlessResults();
    runRequests(5, () -> 50);

    assertThat(runRequests(10, () -> 50)).isBetween(0.07, 0.11);
  }

  private void submitEndlessResults() {
    work.submitOffThread(
        WorkClass.WRITE_BACK,
        (task, onResult) -> scheduler.schedule(Duration.ZERO, () -> onResult.accept(task.get())),
        () -> 20,
        rowCount -> {
          for (int count = 0; count < rowCount; count++) {
            processRow(WorkClass.WRITE_BACK);
          }
          submitEndlessResults();
        });
  }

  @Test
  void classesDivideTheTimeByWeightWhateverTheirStepCount() {
    submitEndlessWork(WorkClass.WRITE_BACK);
    runLoop(5, () -> nowNanos += 1000);
    for (int count = 0; count < 10; count++) {
      submitEndlessWork(WorkClass.CATCH_UP_SEND);
    }
    runLoop(1, () -> nowNanos += 1000);
    assertThat(workNanos.get(WorkClass.CATCH_UP_SEND))
        .isCloseTo(4 * workNanos.get(WorkClass.WRITE_BACK), withinPercentage(2));
  }

  @Test
  void outputPrecedesOneSlicePerIteration() {
    submitEndlessWork(WorkClass.BACKUP);
    List<String> events = new ArrayList<>();
    scheduler.defer(() -> events.add("reply at " + nowNanos));
    scheduler.runTasks(() -> events.add("flush at " + nowNanos));
    assertThat(events).containsExactly("reply at 0", "flush at 0", "flush at 300000");
  }

  @Test
  void onlyClassesThatWriteWaitForCheckpoints() {
    isStoreBehind = true;
    submitEndlessWork(WorkClass.WRITE_BACK);
    work.submit(WorkClass.BACKUP, () -> processRow(WorkClass.BACKUP));
    runRequests(1, () -> 1);
    assertThat(workNanos).containsOnlyKeys(WorkClass.BACKUP);
    isStoreBehind = false;
    runRequests(1, () -> 1);
    assertThat(workNanos).containsOnlyKeys(WorkClass.WRITE_BACK);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private void submitEndlessWork(WorkClass workClass) {
    work.submitUntilDone(workClass, () -> processRow(workClass), () -> {});
  }

  private boolean processRow(WorkClass workClass) {
    nowNanos += ROW_NANOS;
    workNanos.merge(workClass, ROW_NANOS, Long::sum);
    return false;
  }

  private double runRequests(int seconds, DoubleSupplier delayMillis) {
    return runLoop(
        seconds,
        () -> {
          nowNanos += ROW_NANOS;
          work.recordRequestDelay(
              nowNanos - (long) (delayMillis.getAsDouble() * MILLISECOND_NANOS));
        });
  }

  /** Returns the fraction of the time that the steps took. */
  private double runLoop(int seconds, Runnable handleInput) {
    long startNanos = nowNanos;
    workNanos.clear();
    while (nowNanos - startNanos < seconds * 1000 * MILLISECOND_NANOS) {
      handleInput.run();
      scheduler.runTasks();
    }
    return workNanos.values().stream().mapToDouble(Long::doubleValue).sum()
        / (nowNanos - startNanos);
  }
}
