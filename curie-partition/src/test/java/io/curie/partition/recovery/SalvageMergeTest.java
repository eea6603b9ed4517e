package io.curie.partition.recovery;

import static io.curie.partition.recovery.PartitionCopy.SALVAGED_ACTOR;
import static io.curie.partition.recovery.PartitionCopy.SECOND_DEAD_ACTOR;
import static io.curie.partition.recovery.PartitionCopy.SHARED_KEY;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Actor;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RemovedEntries;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SalvageMergeTest {
  private static final RecordKey SUFFIX_KEY = RecordKey.of("cases", "suffix-only");

  @ParameterizedTest(name = "isRetried={0}")
  @ValueSource(booleans = {true, false})
  void replacedSuffixIsDroppedButASecondDeadSiteIsMerged(boolean isRetried) {
    var deposed = new PartitionCopy();
    var cluster = new PartitionCopy();
    var secondSite = new PartitionCopy();
    deposed.startBranch(SALVAGED_ACTOR, 1);
    deposed.update(SALVAGED_ACTOR, SUFFIX_KEY, builder().set("status", "new").set("phone", "555"));
    deposed.update(
        SALVAGED_ACTOR,
        SHARED_KEY,
        builder()
            .increment("count", 1)
            .set("status", "new")
            .set("lab", "pending")
            .set("phone", "555")
            .set("ward", "A")
            .add("tags", "old"));
    cluster.join(deposed);
    secondSite.join(deposed);

    Update.Builder write =
        builder()
            .increment("count", 20)
            .increment("visits", 20)
            .set("status", "open")
            .unset("phone")
            .set("ward", "B")
            .add("tags", "retried");
    var removed = new RemovedEntries();
    deposed.update(SALVAGED_ACTOR, SHARED_KEY, write);
    removed.recordWrite(4, cluster.getRecord(SHARED_KEY), deposed.getRecord(SHARED_KEY));
    deposed.update(SALVAGED_ACTOR, SUFFIX_KEY, builder().unset("phone"));
    secondSite.startBranch(SECOND_DEAD_ACTOR, 2);
    Delta remoteDelta =
        secondSite.update(
            SECOND_DEAD_ACTOR,
            SHARED_KEY,
            builder()
                .increment("count", 300)
                .increment("visits", 300)
                .set("lab", "positive")
                .unset("ward")
                .remove("tags", "old")
                .add("tags", "second"));
    deposed.join(secondSite);
    removed.recordRemoteDelta(remoteDelta);
    deposed.records.put(
        SalvagedRemovals.RECORDS.findKey("0", 0, 1),
        SalvagedRemovals.createRecord(removed.listRemovals(), new Dot(SALVAGED_ACTOR, 5)));
    cluster.startBranch(SALVAGED_ACTOR, 3);
    if (isRetried) {
      cluster.update(SALVAGED_ACTOR, SHARED_KEY, write);
    }

    cluster.rejoin(deposed, /* committedSequence= */ 3);

    assertThat(cluster.read(SHARED_KEY).conflicts()).isEmpty();
    assertThat(cluster.read(SHARED_KEY).fields())
        .isEqualTo(
            Value.from(
                Map.of(
                    "count",
                    isRetried ? 321 : 301,
                    "visits",
                    isRetried ? 320 : 300,
                    "status",
                    isRetried ? "open" : "new",
                    "lab",
                    "positive",
                    isRetried ? "ward" : "phone",
                    isRetried ? "B" : "555",
                    "tags",
                    isRetried ? List.of("retried", "second") : List.of("second"))));
    assertThat(cluster.read(SUFFIX_KEY).fields().asMap()).containsKey("phone");
  }

  @ParameterizedTest(name = "isSameBranch={0}")
  @ValueSource(booleans = {true, false})
  void secondSalvageAddsWhatTheFirstLacks(boolean isSameBranch) {
    var cluster = new PartitionCopy();
    var first = new PartitionCopy();
    var second = new PartitionCopy();
    cluster.startBranch(SALVAGED_ACTOR, 1);
    first.join(cluster);
    first.startBranch(SALVAGED_ACTOR, 2);
    first.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 20));
    second.join(isSameBranch ? first : cluster);
    if (!isSameBranch) {
      second.startBranch(SALVAGED_ACTOR, 3);
    }
    second.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 300));
    cluster.rejoin(first, Long.MAX_VALUE);

    cluster.rejoin(second, Long.MAX_VALUE);
    cluster.rejoin(second, Long.MAX_VALUE);
    cluster.rejoin(first, Long.MAX_VALUE);

    assertThat(cluster.read(SHARED_KEY).fields().get("count")).isEqualTo(Value.of(320));
  }

  @Test
  void salvageThatReplacedUncommittedWritesCountsNoRetryTwice() {
    var cluster = new PartitionCopy();
    var deposed = new PartitionCopy();
    var successor = new PartitionCopy();
    deposed.startBranch(SALVAGED_ACTOR, 1);
    successor.join(deposed);
    deposed.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 20));
    successor.startBranch(SALVAGED_ACTOR, 2);
    successor.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 20));
    successor.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("visits", 3).set("lab", "A"));
    successor.update(SALVAGED_ACTOR, SUFFIX_KEY, builder().increment("count", 7));

    cluster.rejoin(deposed, /* committedSequence= */ 1);
    assertThat(cluster.rejoin(successor, 5)).containsExactly(SHARED_KEY);
    assertThat(cluster.rejoin(successor, 5)).isEmpty();
    assertThat(cluster.read(SHARED_KEY).fields())
        .isEqualTo(Value.from(Map.of("count", 20, "visits", 3, "lab", "A")));
    assertThat(cluster.read(SUFFIX_KEY).fields().get("count")).isEqualTo(Value.of(7));

    var otherCluster = new PartitionCopy();
    otherCluster.rejoin(successor, /* committedSequence= */ 5);
    otherCluster.rejoin(deposed, /* committedSequence= */ 1);
    assertThat(otherCluster.read(SHARED_KEY).fields().get("count")).isEqualTo(Value.of(20));
  }

  @Test
  void supersededSalvageBringsTheWritesOfAnotherSite() {
    var cluster = new PartitionCopy();
    var deposed = new PartitionCopy();
    var successor = new PartitionCopy();
    deposed.startBranch(SALVAGED_ACTOR, 1);
    deposed.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 100));
    successor.join(deposed);
    deposed.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 20));
    deposed.startBranch(SECOND_DEAD_ACTOR, 3);
    deposed.update(SECOND_DEAD_ACTOR, SHARED_KEY, builder().increment("count", 3));
    successor.startBranch(SALVAGED_ACTOR, 2);
    successor.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 20));
    cluster.rejoin(successor, /* committedSequence= */ 4);

    assertThat(cluster.rejoin(deposed, /* committedSequence= */ 2)).containsExactly(SHARED_KEY);

    assertThat(cluster.read(SHARED_KEY).fields().get("count")).isEqualTo(Value.of(123));
  }

  /** The cluster has replicated a random part of the increments before the nodes diverged. */
  @ParameterizedTest(name = "hasHistory={0}")
  @ValueSource(booleans = {false, true})
  void counterOfDivergedNodesIsAddedUpFromItsHistoryOrListed(boolean hasHistory) {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      var cluster = new PartitionCopy();
      List<PartitionCopy> sides = List.of(new PartitionCopy(), new PartitionCopy());
      sides.forEach(side -> side.hasHistory = hasHistory);
      PartitionCopy first = sides.getFirst();
      first.startBranch(SALVAGED_ACTOR, 1);
      int[] sums = new int[3];
      for (int step = 0; step < 10; step++) {
        if (step == 3) {
          sides.getLast().join(first);
          sides.getLast().startBranch(SALVAGED_ACTOR, 2);
        }
        int index = step < 3 ? 0 : random.nextInt(2);
        PartitionCopy side = sides.get(index);
        side.timestampMillis = step;
        if (index == 1 && random.nextInt(5) == 0) {
          side.update(SALVAGED_ACTOR, SHARED_KEY, builder().unset("count").set("step", step));
          sums[1] = 0;
          sums[2] = 0;
        }
        side.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 1 << step));
        sums[step < 3 ? 2 : index] += 1 << step;
        if (index == 0 && random.nextInt(4) == 0) {
          cluster.join(first);
        }
      }

      List<RecordKey> listedKeys = new ArrayList<>(cluster.rejoin(first, Long.MAX_VALUE));
      listedKeys.addAll(cluster.rejoin(sides.getLast(), Long.MAX_VALUE));

      if (hasHistory || listedKeys.isEmpty()) {
        assertThat(listedKeys).as("seed=%d", seed).isEmpty();
        assertThat(cluster.read(SHARED_KEY).fields().get("count"))
            .as("seed=%d", seed)
            .isEqualTo(Value.of(Arrays.stream(sums).sum()));
      }
    }
  }

  /** Two clusters rejoin salvages of one incarnation, write, and are then merged by a rejoin. */
  @ParameterizedTest(name = "hasForms={0}")
  @ValueSource(booleans = {false, true})
  void salvageWithRejoinsGivesTheSameFieldsAsAHeal(boolean hasForms) {
    int listedCount = 0;
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      var lost = new PartitionCopy();
      lost.startBranch(SALVAGED_ACTOR, 1);
      List<PartitionCopy> images = new ArrayList<>(List.of(new PartitionCopy()));
      for (int step = 0; step < 6; step++) {
        writeRandomly(List.of(lost), SALVAGED_ACTOR, random, step, hasForms);
        images.add(new PartitionCopy());
        images.getLast().join(lost);
      }
      List<PartitionCopy> clusters = List.of(new PartitionCopy(), new PartitionCopy());
      List<PartitionCopy> twins = List.of(new PartitionCopy(), new PartitionCopy());
      for (int index = 0; index < 2; index++) {
        int writer = index == 0 ? Actor.create(2, new Random(2)) : SECOND_DEAD_ACTOR;
        List<PartitionCopy> copies = List.of(clusters.get(index), twins.get(index));
        PartitionCopy replicated = images.get(random.nextInt(images.size()));
        copies.forEach(copy -> copy.join(replicated));
        copies.forEach(copy -> copy.startBranch(writer, writer));
        for (int step = 6 + 5 * index; step < 11 + 5 * index; step++) {
          if (random.nextInt(3) == 0) {
            PartitionCopy salvage = images.get(random.nextInt(images.size()));
            assertThat(clusters.get(index).rejoin(salvage, Long.MAX_VALUE)).isEmpty();
            twins.get(index).join(salvage);
          } else {
            writeRandomly(copies, writer, random, step, hasForms);
          }
        }
      }
      PartitionCopy cluster = clusters.getFirst();
      boolean isListed = false;

      for (PartitionCopy salvage : List.of(clusters.getLast(), clusters.getLast(), lost)) {
        isListed |= !cluster.rejoin(salvage, Long.MAX_VALUE).isEmpty();
        twins.getFirst().join(salvage.equals(lost) ? lost : twins.getLast());

        var actual = cluster.read(SHARED_KEY).fields();
        var expected = twins.getFirst().read(SHARED_KEY).fields();
        // Only the counter of a listed record may differ.
        assertThat(isListed ? actual.get("steps") : actual)
            .as("seed=%d", seed)
            .isEqualTo(isListed ? expected.get("steps") : expected);
      }
      listedCount += isListed ? 1 : 0;
    }
    assertThat(listedCount).isLessThan(hasForms ? 300 : 1);
  }

  @ParameterizedTest(name = "isErased={0}")
  @ValueSource(booleans = {false, true})
  void removalIsMergedWithoutTheAmountOfAContinuedRun(boolean isErased) {
    var lost = new PartitionCopy();
    var later = new PartitionCopy();
    var cluster = new PartitionCopy();
    lost.startBranch(SALVAGED_ACTOR, 1);
    later.join(lost);
    lost.update(SALVAGED_ACTOR, SHARED_KEY, builder().set("name", "A").increment("count", 1));
    later.rejoin(lost, Long.MAX_VALUE);
    lost.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 2));
    later.startBranch(SECOND_DEAD_ACTOR, 2);
    later.update(SECOND_DEAD_ACTOR, SHARED_KEY, builder().unset("name").unset("count"));
    later.archiveFloors(Actor.getSalvageActor(SALVAGED_ACTOR));
    if (isErased) {
      later.write(SECOND_DEAD_ACTOR, SHARED_KEY, new Mutation.Erase());
    }
    cluster.rejoin(lost, Long.MAX_VALUE);

    assertThat(cluster.rejoin(later, Long.MAX_VALUE).contains(SHARED_KEY)).isEqualTo(!isErased);
    assertThat(cluster.getRecord(SHARED_KEY).isErased()).isEqualTo(isErased);
    if (!isErased) {
      assertThat(cluster.read(SHARED_KEY).fields().asMap()).containsOnlyKeys("count");
    }
  }

  @Test
  void untranslatableCounterKeepsItsValueAndTheOtherFieldsAreMerged() {
    var lost = new PartitionCopy();
    var later = new PartitionCopy();
    var cluster = new PartitionCopy();
    lost.startBranch(SALVAGED_ACTOR, 1);
    lost.update(SALVAGED_ACTOR, SHARED_KEY, builder().set("name", "A").increment("count", 2));
    later.join(lost);
    lost.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 64));
    later.startBranch(SECOND_DEAD_ACTOR, 2);
    later.update(SECOND_DEAD_ACTOR, SHARED_KEY, builder().unset("name").unset("count"));
    later.rejoin(lost, Long.MAX_VALUE);
    later.archiveFloors(SALVAGED_ACTOR);
    later.update(SECOND_DEAD_ACTOR, SHARED_KEY, builder().set("lab", "B").increment("visits", 3));
    cluster.rejoin(lost, Long.MAX_VALUE);

    assertThat(cluster.rejoin(later, Long.MAX_VALUE)).containsExactly(SHARED_KEY);
    assertThat(cluster.read(SHARED_KEY).fields())
        .isEqualTo(Value.from(Map.of("count", 66, "lab", "B", "visits", 3)));
  }

  @Test
  @ExpectedToFail("the translation of a rejoin needs its writes to continue one branch")
  void salvageWithTheRejoinOfAnotherBranchMergesAfterTheEarlierSalvage() {
    var cluster = new PartitionCopy();
    var restored = new PartitionCopy();
    var later = new PartitionCopy();
    later.startBranch(SALVAGED_ACTOR, 1);
    restored.join(later);
    later.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 100));
    restored.startBranch(SALVAGED_ACTOR, 2);
    restored.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 20));
    later.rejoin(restored, Long.MAX_VALUE);
    later.startBranch(SECOND_DEAD_ACTOR, 3);
    later.update(SECOND_DEAD_ACTOR, SHARED_KEY, builder().increment("count", 3));

    cluster.rejoin(restored, Long.MAX_VALUE);
    cluster.rejoin(later, Long.MAX_VALUE);

    assertThat(cluster.read(SHARED_KEY).fields().get("count")).isEqualTo(Value.of(123));
  }

  private static void writeRandomly(
      List<PartitionCopy> copies, int actor, Random random, int step, boolean hasForms) {
    int choice = random.nextInt(6);
    Update.Builder update = builder().add("steps", step);
    switch (choice) {
      case 0 -> update.unset("count");
      case 1 -> update.remove("steps", random.nextInt(step + 1) - 1);
      default -> update.increment("count", 1 << step);
    }
    for (PartitionCopy copy : copies) {
      copy.timestampMillis = step;
      copy.update(actor, SHARED_KEY, update);
      if (hasForms && choice == 2) {
        copy.saveForm(actor, 100_000 * step + 1);
      }
    }
  }

  /** Two sites write on one side of a split, and copies of them are rejoined in any order. */
  @Test
  void rejoinsGiveTheSameFieldsAsAHeal() {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      List<Integer> actors = List.of(SALVAGED_ACTOR, SECOND_DEAD_ACTOR);
      List<PartitionCopy> sites = List.of(new PartitionCopy(), new PartitionCopy());
      sites.getFirst().startBranch(SALVAGED_ACTOR, 1);
      sites.getLast().startBranch(SECOND_DEAD_ACTOR, 2);
      sites
          .getFirst()
          .update(SALVAGED_ACTOR, SHARED_KEY, builder().set("name", "A").increment("count", 100));
      sites.getLast().join(sites.getFirst());
      var cluster = new PartitionCopy();
      cluster.join(sites.getLast());
      List<PartitionCopy> salvages = new ArrayList<>(sites);
      for (int step = 0; step < 10; step++) {
        int index = random.nextInt(2);
        PartitionCopy site = sites.get(index);
        switch (random.nextInt(6)) {
          case 0 -> site.join(sites.get(1 - index));
          case 1 ->
              site.update(
                  actors.get(index), SHARED_KEY, builder().unset("count").set("step", step));
          case 2 -> site.update(actors.get(index), SHARED_KEY, builder().add("steps", step));
          case 3 -> {
            salvages.add(new PartitionCopy());
            salvages.getLast().join(site);
          }
          default ->
              site.update(
                  actors.get(index), SHARED_KEY, builder().increment("count", 1000 << step));
        }
      }
      Collections.shuffle(salvages, random);
      var healed = new PartitionCopy();

      for (PartitionCopy salvage : salvages) {
        assertThat(cluster.rejoin(salvage, Long.MAX_VALUE)).isEmpty();
        healed.join(salvage);
        assertThat(cluster.read(SHARED_KEY).fields())
            .as("seed=%d", seed)
            .isEqualTo(healed.read(SHARED_KEY).fields());
      }
    }
  }

  @Test
  void incrementAfterAFloorThatWasNotArchivedIsOmittedAndReported() {
    var cluster = new PartitionCopy();
    PartitionCopy salvage = createSalvageWithUnarchivedFloor(cluster, 100, 5);
    salvage.update(SALVAGED_ACTOR, SHARED_KEY, builder().set("name", "B"));

    assertThat(cluster.rejoin(salvage, Long.MAX_VALUE)).containsExactly(SHARED_KEY);

    assertThat(cluster.read(SHARED_KEY).fields()).isEqualTo(Value.from(Map.of("name", "B")));
    assertThat(salvage.read(SHARED_KEY).fields().get("count")).isEqualTo(Value.of(105));
  }

  @Test
  void unarchivedFloorLeavesNoTraceOfItsAmount() {
    var cluster = new PartitionCopy();
    var otherCluster = new PartitionCopy();

    assertThat(createSalvageWithUnarchivedFloor(cluster, 100, 5).encodeRecords())
        .isEqualTo(createSalvageWithUnarchivedFloor(otherCluster, 5, 100).encodeRecords());
    assertThat(cluster.encodeRecords()).isEqualTo(otherCluster.encodeRecords());
  }

  private static PartitionCopy createSalvageWithUnarchivedFloor(
      PartitionCopy cluster, int removedAmount, int laterAmount) {
    var salvage = new PartitionCopy();
    salvage.startBranch(SALVAGED_ACTOR, 1);
    salvage.update(
        SALVAGED_ACTOR, SHARED_KEY, builder().set("name", "A").increment("count", removedAmount));
    cluster.join(salvage);
    salvage.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", laterAmount));
    cluster.update(SECOND_DEAD_ACTOR, SHARED_KEY, builder().unset("count"));
    cluster.records.replaceAll((_, record) -> record.pruneFloors((_, _) -> true));
    return salvage;
  }

  @Test
  void salvageWithATrimmedHistoryIsMerged() {
    var salvage = new PartitionCopy();
    var cluster = new PartitionCopy();
    salvage.startBranch(SALVAGED_ACTOR, 1);
    cluster.join(salvage);
    salvage.trimHistory(SALVAGED_ACTOR);
    salvage.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 5));

    cluster.rejoin(salvage, Long.MAX_VALUE);

    assertThat(cluster.read(SHARED_KEY).fields().get("count")).isEqualTo(Value.of(5));
  }

  /** With a rollback, the cluster has writes of a lost branch under the dots of the salvage. */
  @ParameterizedTest(name = "isRolledBack={0}")
  @ValueSource(booleans = {false, true})
  void trimmedHistoryLosesNoWriteAndListsEachInexactRecord(boolean isRolledBack) {
    int exactCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var salvage = new PartitionCopy();
      var cluster = new PartitionCopy();
      Map<RecordKey, List<Integer>> stepsByKey = new TreeMap<>();
      salvage.startBranch(SALVAGED_ACTOR, 1);
      for (int step = 0; step < 24; step++) {
        if (step == 12) {
          cluster.join(salvage);
          salvage.restartSequence = isRolledBack ? salvage.sequences.get(SALVAGED_ACTOR) + 1 : 0;
          salvage.startBranch(SALVAGED_ACTOR, 2);
        }
        var key = RecordKey.of("cases", "case-" + random.nextInt(12));
        PartitionCopy writer = isRolledBack && step >= 12 && step % 2 == 0 ? cluster : salvage;
        writer.timestampMillis = step;
        writer.update(
            SALVAGED_ACTOR, key, builder().increment("count", 1 << step).set("step", step));
        stepsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(step);
      }
      salvage.trimHistory(SALVAGED_ACTOR);

      List<RecordKey> inexactKeys = cluster.listForkDependentKeys(salvage);
      assertThat(cluster.rejoin(salvage, Long.MAX_VALUE)).isEqualTo(inexactKeys);
      cluster.rejoin(salvage, Long.MAX_VALUE);

      exactCount += inexactKeys.isEmpty() ? 1 : 0;
      for (var steps : stepsByKey.entrySet()) {
        if (isRolledBack || !inexactKeys.contains(steps.getKey())) {
          assertThat(cluster.read(steps.getKey()).fields().get("count"))
              .as("seed=%d", seed)
              .isEqualTo(Value.of(steps.getValue().stream().mapToInt(step -> 1 << step).sum()));
        }
      }
    }
    assertThat(exactCount > 50).isEqualTo(!isRolledBack);
  }

  @Test
  void lastReplicatedCounterOfATrimmedHistoryIsReportedBeforeTheMerge() {
    var salvage = new PartitionCopy();
    var cluster = new PartitionCopy();
    salvage.startBranch(SALVAGED_ACTOR, 1);
    salvage.update(SALVAGED_ACTOR, SHARED_KEY, builder().set("name", "A"));
    salvage.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 100));
    cluster.join(salvage);
    salvage.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 5));
    salvage.trimHistory(SALVAGED_ACTOR);

    assertThat(cluster.listForkDependentKeys(salvage)).containsExactly(SHARED_KEY);
  }

  @Test
  void backupWithATrimmedHistoryCountsAsAnotherBranchThanItsEarlierTip() {
    var backup = new PartitionCopy();
    var tip = new BranchTip(SALVAGED_ACTOR, 1, 1);
    backup.startBranch(SALVAGED_ACTOR, 1);
    assertThat(backup.toCopy().containsTip(tip)).isTrue();

    backup.trimHistory(SALVAGED_ACTOR);

    assertThat(backup.toCopy().containsTip(tip)).isFalse();
  }

  @Test
  void salvageIsMergedAfterARunningSiteTrimmedItsHistory() {
    var salvage = new PartitionCopy();
    var cluster = new PartitionCopy();
    int runningActor = Actor.create(2, new Random(2));
    cluster.startBranch(runningActor, 1);
    cluster.update(runningActor, SHARED_KEY, builder().increment("count", 100));
    salvage.join(cluster);
    salvage.startBranch(SALVAGED_ACTOR, 2);
    salvage.update(SALVAGED_ACTOR, SHARED_KEY, builder().increment("count", 5));
    cluster.trimHistory(runningActor);

    assertThat(cluster.rejoin(salvage, Long.MAX_VALUE)).isEmpty();

    assertThat(cluster.read(SHARED_KEY).fields().get("count")).isEqualTo(Value.of(105));
  }
}
