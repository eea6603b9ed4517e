package io.curie.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.MemoryStorage;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** An origin writes 50 deltas in each epoch of 100 ms. */
final class AdmissionWindowTest implements Clock {
  private static final int ACTOR = 16;
  private static final int DELTAS_PER_EPOCH = 50;
  private static final long EPOCH_NANOS = 100_000_000;

  private final Scheduler scheduler = new Scheduler(this);
  private boolean isCreditWithheld = true;
  private final WorkScheduler work = new WorkScheduler(this, scheduler, () -> isCreditWithheld);
  private final AdmissionBudget budget = new AdmissionBudget();
  private final ReplayCredit credit = new ReplayCredit(work, budget, () -> {});
  private final DeltaLog deltas =
      new DeltaLog(new MemoryStorage().openStore(Runnable::run), 0, 4096, null);
  private final AdmissionWindow window = new AdmissionWindow(this, ACTOR, deltas);
  private long nowNanos;
  private long sealedEpoch;

  @Test
  void liveEpochsNeedNoCreditEvenInSmallBursts() {
    for (int burst = 0; burst < 30; burst++) {
      int epochCount = 1 + burst % 3;
      nowNanos += epochCount * EPOCH_NANOS;
      stageEpochs(epochCount);

      assertThat(admitEpochs()).isEqualTo(sealedEpoch);
    }
  }

  @Test
  void backlogNeitherGrowsNorShrinksWithoutCredit() {
    stageEpochs(500);
    long backlogEpochCount = runLiveEpochs(5);

    assertThat(runLiveEpochs(50)).isEqualTo(backlogEpochCount).isGreaterThan(490);
  }

  @Test
  void creditReplaysABacklogAndIsChargedForThreeReplicas() {
    isCreditWithheld = false;
    stageEpochs(500);

    assertThat(runLiveEpochs(50)).isZero();
    assertThat(work.getWorkNanos(WorkClass.REPLAY) / (500 * DELTAS_PER_EPOCH))
        .isBetween(55_000L, 66_000L);
  }

  @Test
  void newLeaderNeedsCreditForOnlyOneAdmissionOfALargeEpoch() {
    isCreditWithheld = false;
    sealedEpoch = 1000;
    stageDeltas(1, 133_000);
    // The leader first sees the epoch before its seal, so none of its deltas count as live.
    assertThat(window.pollAdmissibleEpoch(sealedEpoch - 1, credit)).isLessThan(sealedEpoch);

    while (window.pollAdmissibleEpoch(sealedEpoch, credit) < sealedEpoch) {
      nowNanos += EPOCH_NANOS / 100;
      scheduler.runTasks();
      assertThat(nowNanos).isLessThan(10 * EPOCH_NANOS);
    }
    assertThat(work.getWorkNanos(WorkClass.REPLAY)).isGreaterThan(4096 * 40_000L);
  }

  @Test
  void closedCreditDoesNotServeAPendingRequest() {
    stageEpochs(500);
    long epoch = window.pollAdmissibleEpoch(sealedEpoch, credit);
    credit.close();
    isCreditWithheld = false;

    for (int step = 0; step < 100; step++) {
      nowNanos += EPOCH_NANOS;
      scheduler.runTasks();
      assertThat(window.pollAdmissibleEpoch(sealedEpoch, credit)).isEqualTo(epoch);
    }
  }

  @Test
  void windowStopsGrowingWhileAdmissionsStall() {
    for (int count = 0; count < 100; count++) {
      runEpoch();
    }

    assertThat(admitEpochs()).isEqualTo(16);
  }

  @Test
  void leadersOfALargeShardDivideOneAdmission() {
    var otherLeaders = new ReplayCredit(work, budget, () -> {});
    otherLeaders.updateBudget(ACTOR, 340 * 500 * DELTAS_PER_EPOCH);
    isCreditWithheld = false;
    stageEpochs(500);
    runEpoch();

    assertThat(admitEpochs()).isEqualTo(1);

    otherLeaders.close();
    runEpoch();
    assertThat(admitEpochs()).isEqualTo(17);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  /** Returns the number of epochs that remain to be admitted. */
  private long runLiveEpochs(int epochCount) {
    long admittedEpoch = 0;
    for (int count = 0; count < epochCount; count++) {
      runEpoch();
      admittedEpoch = admitEpochs();
    }
    return sealedEpoch - admittedEpoch;
  }

  private void runEpoch() {
    stageEpochs(1);
    for (int step = 0; step < 100; step++) {
      window.pollAdmissibleEpoch(sealedEpoch, credit);
      nowNanos += EPOCH_NANOS / 100;
      scheduler.runTasks();
    }
  }

  private void stageEpochs(int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      stageDeltas(sealedEpoch * DELTAS_PER_EPOCH + 1, DELTAS_PER_EPOCH);
    }
  }

  /** Stages and seals the next epoch. */
  private void stageDeltas(long firstSequence, int deltaCount) {
    var header = new ByteWriter().writeVarLong(++sealedEpoch).writeVarLong(0);
    RecordKey.of("cases", "case-1").encode(header);
    deltas.stage(
        new DeltaRun(ACTOR, firstSequence, Collections.nCopies(deltaCount, header.toByteArray())));
  }

  private long admitEpochs() {
    long epoch = window.pollAdmissibleEpoch(sealedEpoch, credit);
    deltas.closeGap(VersionVector.EMPTY.with(ACTOR, epoch * DELTAS_PER_EPOCH));
    return epoch;
  }
}
