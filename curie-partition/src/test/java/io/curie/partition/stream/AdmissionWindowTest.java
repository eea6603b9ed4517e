package io.curie.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Clock;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two leaders of a shard that needs 60 µs for each of their deltas, and may hold 16 MiB. */
final class AdmissionWindowTest implements Clock {
  private static final int LOCAL_ACTOR = 16;
  private static final int ACTOR = 17;
  private static final Tuning TUNING =
      Tuning.forHeap(768 << 20, Duration.ofDays(1), Duration.ofDays(1));

  private final AdmissionBudget budget = new AdmissionBudget(this, TUNING);
  private final List<Leader> leaders = List.of(new Leader(), new Leader());
  private long nowNanos;
  private long sealedEpoch;
  private long admittedEpoch;
  private CatchUp catchUp;

  @BeforeEach
  void recordInitialMerges() {
    recordMerges(Duration.ofNanos(20_000));
  }

  @Test
  void liveEpochsAreAdmittedAtOnceEvenInSmallBursts() {
    for (int burst = 0; burst < 30; burst++) {
      stageEpochs(1 + burst % 3, 500, 0);

      assertThat(admitEpochs()).isEqualTo(sealedEpoch);
    }
  }

  @Test
  void stagedEpochIsNotOfferedBeforeItsSeal() {
    stageEpochs(1, 1, 0);
    leaders.forEach(leader -> leader.stageDeltas(2, 1, 0));
    assertThat(admitEpochs()).isEqualTo(1);

    sealedEpoch = 2;

    assertThat(admitEpochs()).isEqualTo(2);
  }

  @Test
  void lagShrinksByOneWindowPerAdmission() {
    admitEmptyEpochsEachSecond();
    nowNanos += Duration.ofSeconds(1).toNanos();
    stageEpochs(35, 500, 0);
    List<Long> lags = new ArrayList<>();

    for (int count = 0; count < 4; count++) {
      lags.add(sealedEpoch - admitEpochs());
      nowNanos += Duration.ofSeconds(1).toNanos();
      stageEpochs(1, 500, 0);
    }

    assertThat(lags).containsExactly(25L, 16L, 7L, 0L);
  }

  @Test
  void lagOfACutLeavesABusyShardToItsRequests() {
    removeIdleTime();
    nowNanos += Duration.ofSeconds(3).toNanos();
    stageEpochs(30, 75, 0);
    List<Long> lags = new ArrayList<>();

    for (int count = 0; count < 5; count++) {
      lags.add(sealedEpoch - admitEpochs());
      nowNanos += Duration.ofMillis(100).toNanos();
      stageEpochs(1, 75, 0);
    }

    // One epoch keeps up, the second is the rounded half, and the third fits the spare time. The
    // first
    // interval counts twice.
    assertThat(lags).containsExactly(25L, 21L, 19L, 17L, 15L);
  }

  @Test
  void rareAdmissionsKeepUpWithoutSpareTime() {
    removeIdleTime();
    for (int count = 0; count < 12; count++) {
      nowNanos += Duration.ofSeconds(2).toNanos();
      stageEpochs(20, 50, 0);
      admitEpochs();
    }

    assertThat(admittedEpoch).isEqualTo(sealedEpoch);
  }

  @Test
  void shardThatLeadsAllItsReplicasOffersThreeTimesAsMuch() {
    budget.setReplicaCounts(2, 2);
    stageEpochs(35, 500, 0);

    assertThat(admitEpochs()).isEqualTo(30);
  }

  @Test
  void windowGrowsWithTheMeasuredMerges() {
    budget.resetEstimate();
    stageEpochs(100, 5, 0);
    assertThat(admitEpochs()).isEqualTo(2);

    budget.recordMerge(60, 60 * 20_000);

    assertThat(admitEpochs()).isEqualTo(12);
  }

  @Test
  void longCutWithFewDeltasIsNoGap() {
    stageEpochs(200, 1, 0);

    assertThat(List.of(admitEpochs(), admitEpochs())).containsExactly(128L, 200L);
  }

  @Test
  void longCutWithManyDeltasIsNoGap() {
    admitEmptyEpochsEachSecond();
    long firstEpoch = admittedEpoch;
    nowNanos += Duration.ofSeconds(20).toNanos();
    stageEpochs(100, 500, 0);

    for (int count = 1; count <= 10; count++) {
      assertThat(admitEpochs()).isEqualTo(firstEpoch + 10 * count);
      nowNanos += Duration.ofSeconds(1).toNanos();
    }
  }

  @Test
  void stalledEpochIsAGapUntilItsCatchUpIsAdmitted() {
    stageStalledEpoch();
    stageEpochs(99, 10, 0);
    verifyGap();

    catchUp = createCatchUp(0, 98);
    nowNanos += Duration.ofMinutes(1).toNanos();
    verifyGap();

    catchUp = createCatchUp(9, 98);
    applyAdmission(98);
    assertThat(admitEpochs()).isEqualTo(99);
  }

  @Test
  void lagThatGrowsDuringAdmissionsIsNoGap() {
    for (int count = 1; count <= 25; count++) {
      stageEpochs(3, 6000, 0);

      assertThat(admitEpochs()).isEqualTo(count);
    }
  }

  @Test
  void slowEpochIsAdmittedIfNoCatchUpStarts() {
    stageStalledEpoch();
    verifyGap();

    nowNanos += Duration.ofSeconds(5).toNanos();

    assertThat(admitEpochs()).isEqualTo(1);
  }

  @Test
  void slowEpochDoesNotWaitForACatchUpThatLacksIt() {
    catchUp = createCatchUp(0, 0);
    stageStalledEpoch();

    assertThat(admitEpochs()).isEqualTo(1);
  }

  @Test
  void measuredMergesDecideWhetherAnEpochIsSlow() {
    stageEpochs(2, 600, 0);
    recordMerges(Duration.ofNanos(800_000));
    assertThat(admitEpochs()).isEqualTo(1);

    recordMerges(Duration.ofMillis(1));

    verifyGap();
  }

  @Test
  void epochBeyondTheMemoryOfAllLeadersTogetherIsNeverAdmitted() {
    stageEpochs(1, 1, 0);
    stageEpochs(1, 9, 1 << 20);
    assertThat(admitEpochs()).isEqualTo(1);
    verifyGap();

    nowNanos += Duration.ofHours(1).toNanos();

    verifyGap();
  }

  @Test
  void formerLeaderDoesNotCount() {
    stageEpochs(1, 9, 1 << 20);
    verifyGap();

    leaders.getFirst().window.removeAddedDeltas();

    assertThat(leaders.getLast().pollOffer()).isEqualTo(1);
  }

  @Test
  void largeEpochsOfDifferentLeadersAreAdmittedInTurn() {
    leaders.forEach(leader -> leader.stageDeltas(++sealedEpoch, 9, 1 << 20));

    assertThat(List.of(admitEpochs(), admitEpochs())).containsExactly(1L, 2L);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  /** Replaces the estimate with {@code deltaDuration} for each of the three replicas. */
  private void recordMerges(Duration deltaDuration) {
    budget.resetEstimate();
    for (int count = 0; count < 1000; count++) {
      budget.recordMerge(20, 20 * deltaDuration.toNanos());
    }
  }

  private void verifyGap() {
    long expectedEpoch = admittedEpoch;
    assertThat(admitEpochs()).isEqualTo(expectedEpoch);
    assertThat(leaders.getLast().window.isGap()).isTrue();
  }

  /** Lets the shard expect a second between two admissions, in which it can merge a window. */
  private void admitEmptyEpochsEachSecond() {
    for (int count = 0; count < 4; count++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      sealedEpoch++;
      admitEpochs();
    }
  }

  private void removeIdleTime() {
    for (int count = 0; count < 10; count++) {
      budget.recordIdleTime(0);
    }
  }

  private void stageStalledEpoch() {
    nowNanos += Duration.ofSeconds(3).toNanos();
    stageEpochs(1, 4097, 0);
  }

  /** Stages and seals epochs with {@code deltaCount} deltas in each leader. */
  private void stageEpochs(int epochCount, int deltaCount, int deltaBytes) {
    for (int count = 0; count < epochCount; count++) {
      sealedEpoch++;
      leaders.forEach(leader -> leader.stageDeltas(sealedEpoch, deltaCount, deltaBytes));
    }
  }

  private long admitEpochs() {
    applyAdmission(leaders.stream().mapToLong(Leader::pollOffer).min().orElseThrow());
    return admittedEpoch;
  }

  private void applyAdmission(long epoch) {
    admittedEpoch = epoch;
    leaders.forEach(leader -> leader.deltas.admit(createVector(epoch)));
  }

  private static CatchUp createCatchUp(long admittingEpoch, long pinnedEpoch) {
    return new CatchUp(7, 1, admittingEpoch, VersionVector.EMPTY, createVector(pinnedEpoch));
  }

  private static VersionVector createVector(long epoch) {
    return VersionVector.EMPTY.with(ACTOR, epoch);
  }

  private final class Leader {
    final DeltaLog deltas =
        new DeltaLog(new MemoryStorage().openStore(Runnable::run), 0, 4096, null);
    final AdmissionWindow window = new AdmissionWindow(ACTOR, deltas, budget);

    void stageDeltas(long epoch, int deltaCount, int deltaBytes) {
      var entry = new ByteWriter().writeVarLong(epoch).writeVarLong(0);
      RecordKey.of("cases", "case-1").encode(entry);
      byte[] bytes = entry.writeRaw(new byte[deltaBytes]).toByteArray();
      long sequence = deltas.getStagedSequence(ACTOR) + 1;
      deltas.stage(new DeltaRun(ACTOR, sequence, Collections.nCopies(deltaCount, bytes)));
    }

    long pollOffer() {
      VersionVector vector = createVector(admittedEpoch);
      var latest = new Epoch(1, LOCAL_ACTOR, vector, List.of(), catchUp, List.of(), List.of(), 0);
      return window.pollAdmissibleEpoch(latest, sealedEpoch, 0);
    }
  }
}
