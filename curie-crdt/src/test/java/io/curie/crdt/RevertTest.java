package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RevertTest {
  private static final String JOB = "job";

  private final HistoryReplica east = new HistoryReplica(0);
  private final HistoryReplica west = new HistoryReplica(1);

  @Test
  void restoresTheFormerRecordOnceAlsoInTwoSites() {
    Seeds.runEach(
        1500,
        seed -> {
          var random = new Random(seed);
          var mutations = new RandomMutations(random, /* isLarge= */ seed % 100 == 0);
          var first = new HistoryReplica(0);
          var second = new HistoryReplica(1);
          writeRandomly(first, null, mutations, random.nextInt(6));
          first.converge(second);
          Value expected = first.getFields();
          writeRandomly(first, JOB, mutations, 1 + random.nextInt(5));
          first.converge(second);

          first.revert(JOB);
          assertThat(first.getFields()).isEqualTo(expected);
          assertThat(first.revert(JOB).isChanged()).isFalse();
          second.revert(JOB);
          first.converge(second);

          assertThat(second.revert(JOB).isChanged()).isFalse();
          assertThat(second.getFields()).isEqualTo(expected);
          assertThat(second.replica.record.hasConflicts()).isFalse();
        });
  }

  @Test
  void undoesAJobThatRanConcurrentlyInTwoSites() {
    Seeds.runEach(
        3000,
        seed -> {
          var random = new Random(seed);
          var mutations = new RandomMutations(random, /* isLarge= */ false);
          var first = new HistoryReplica(0);
          var second = new HistoryReplica(1);
          writeRandomly(first, null, mutations, random.nextInt(6));
          first.converge(second);
          Value expected = first.getFields();
          for (int round = 1 + random.nextInt(2); round > 0; round--) {
            writeRandomly(first, JOB, mutations, random.nextInt(4));
            writeRandomly(second, JOB, mutations, random.nextInt(4));
            first.converge(second);
          }

          RevertResult result = first.revert(JOB);
          second.revert(JOB);
          first.converge(second);

          assertThat(second.getFields()).isEqualTo(expected);
          assertThat(result.keptFields()).isEmpty();
        });
  }

  /** Each site restores its own copy of a value, and the next job replaces both. */
  @Test
  void repeatedRevertsInTwoSitesDoNotEnlargeTheRecord() {
    east.update(
        null,
        Update.builder()
            .set("status", "ok")
            .set("address", Value.from(Map.of("city", "Leeds", "zip", 1)))
            .add("symptoms", "fever")
            .increment("visits", 2));
    Value expected = east.getFields();
    List<Integer> entryCounts = new ArrayList<>();

    for (int round = 0; round < 6; round++) {
      east.update(
          JOB + round,
          Update.builder().set("status", "bad").unset("address").unset("symptoms").unset("visits"));
      east.converge(west);
      east.revert(JOB + round);
      west.revert(JOB + round);
      east.converge(west);
      assertThat(east.getFields()).isEqualTo(expected);
      assertThat(east.replica.record.hasConflicts()).isFalse();
      entryCounts.add(east.replica.record.listStoredEntries().size());
    }

    assertThat(entryCounts).containsOnly(entryCounts.getFirst());
  }

  @Test
  void concurrentDeleteOfAnotherWriterPrevailsInBothOrders() {
    for (int fillerCount : List.of(0, 5)) {
      var first = new HistoryReplica(0);
      var second = new HistoryReplica(1);
      first.update(null, Update.builder().set("name", "Ada").increment("visits", 100));
      first.converge(second);
      first.update(JOB, Update.builder().set("status", "wrong").increment("visits", 1));
      for (int count = 0; count < fillerCount; count++) {
        second.update(null, Update.builder().set("note", count));
      }
      second.write(null, Mutation.DELETE);
      first.converge(second);

      assertThat(first.revert(JOB).isDeleted()).isTrue();
      assertThat(first.getFields()).isNull();
    }
  }

  @Test
  void restoresARecordThatAnotherWriterHasCreatedConcurrentlyWithTheJob() {
    west.update(null, Update.builder().increment("visits", 128));
    east.update(JOB, Update.builder().set("status", "wrong"));
    east.converge(west);
    east.write(JOB, Mutation.DELETE);

    east.revert(JOB);

    assertThat(east.getFields()).isEqualTo(Value.from(Map.of("visits", 128)));
  }

  @Test
  void subtractsNoIncrementThatAWriteWithoutHistoryHasRemoved() {
    east.update(null, Update.builder().increment("visits", 1));
    east.update(JOB, Update.builder().increment("visits", 5));
    east.replica.update(Update.builder().unset("visits"));
    east.replica.update(Update.builder().increment("visits", 100));

    assertThat(east.revert(JOB).keptFields()).containsExactly(FieldPath.of("visits"));
    assertThat(east.getFields()).isEqualTo(Value.from(Map.of("visits", 100)));
  }

  @Test
  void changesNoFieldOfALaterEdit() {
    Seeds.runEach(
        3000,
        seed -> {
          var random = new Random(seed);
          var mutations = new RandomMutations(random, /* isLarge= */ false);
          var site = new HistoryReplica(0);
          for (int count = 1 + random.nextInt(6); count > 0; count--) {
            writeRandomly(site, random.nextBoolean() ? JOB : null, mutations, 1);
          }
          writeRandomly(site, JOB, mutations, 1);
          FieldPath path = mutations.createPath();
          int writeCount = site.listWrites().size();
          Update.Builder edit =
              random.nextBoolean()
                  ? Update.builder().unset(path)
                  : Update.builder().set(path, Value.from(Map.of("a", "edited")));
          tryWrite(site, null, Mutation.of(edit.build()));
          if (site.listWrites().size() == writeCount) {
            return;
          }
          Value expected = ((Value.ObjectValue) site.getFields()).get(path);

          site.revert(JOB);

          assertThat(((Value.ObjectValue) site.getFields()).get(path)).isEqualTo(expected);
          assertThat(site.replica.record.hasConflicts()).isFalse();
        });
  }

  @Test
  void keepsLaterIncrementsAndElements() {
    east.update(null, Update.builder().increment("old", 10).add("tags", "a", "b").set("x", 1));
    east.update(
        JOB,
        Update.builder()
            .increment("old", 5)
            .increment("new", 5)
            .remove("tags", "a")
            .add("tags", "c", "d")
            .set("x", 2));
    east.update(
        null,
        Update.builder().increment("old", 1).increment("new", 1).add("tags", "d").set("x", 2));

    RevertResult result = east.revert(JOB);

    assertThat(east.getFields())
        .isEqualTo(Value.from(Map.of("old", 11, "new", 1, "tags", List.of("a", "b", "d"), "x", 2)));
    assertThat(result.keptFields()).containsExactly(FieldPath.of("tags"), FieldPath.of("x"));
  }

  @Test
  void concurrentEditIsDisplayedEvenIfItIsOlderThanTheRevert() {
    east.update(null, Update.builder().set("status", "open").increment("visits", 1));
    east.update(JOB, Update.builder().set("status", "wrong").increment("visits", 5));
    east.converge(west);
    west.update(null, Update.builder().set("status", "closed").increment("visits", 2));
    east.replica.clockMillis += 60_000;
    east.revert(JOB);
    east.converge(west);

    assertThat(east.getFields()).isEqualTo(Value.from(Map.of("status", "closed", "visits", 3)));
  }

  @Test
  void restoresNoValueThatAConcurrentEditHasReplaced() {
    east.update(null, Update.builder().set("status", "open").set("note", "x"));
    east.converge(west);
    west.update(null, Update.builder().set("status", "closed").unset("note"));
    east.update(null, Update.builder().set("other", 1));
    east.update(JOB, Update.builder().set("status", "wrong").set("note", "wrong"));
    east.converge(west);

    east.revert(JOB);

    assertThat(east.getFields()).isEqualTo(Value.from(Map.of("status", "closed", "other", 1)));
    assertThat(east.replica.record.hasConflicts()).isFalse();
  }

  @Test
  void repetitionKeepsARemovalAfterTheFirstRevert() {
    east.update(null, Update.builder().set("phone", 1).set("name", "Ada"));
    east.update(JOB, Update.builder().unset("phone"));
    east.revert(JOB);
    east.update(null, Update.builder().unset("phone"));

    assertThat(east.revert(JOB).isChanged()).isFalse();
  }

  @Test
  void deleteIsNotUndoneInANewRecord() {
    east.update(null, Update.builder().set("name", "Ada"));
    east.write(JOB, Mutation.DELETE);
    east.update(null, Update.builder().set("phone", 1));

    assertThat(east.revert(JOB).keptFields()).containsExactly(FieldPath.of("name"));
    assertThat(east.getFields()).isEqualTo(Value.from(Map.of("phone", 1)));
  }

  @Test
  void planAppliesOnlyWhileItsFieldsAreUnchanged() {
    east.update(null, Update.builder().set("status", "open").increment("visits", 1));
    east.update(JOB, Update.builder().set("status", "wrong").increment("visits", 5));
    Mutation plan = east.planRevert(JOB).mutation();
    east.converge(west);

    east.update(null, Update.builder().set("status", "closed"));
    assertThatThrownBy(() -> east.write(JOB, plan)).hasMessageContaining("the record changed");

    west.update(null, Update.builder().set("note", "x"));
    west.write(JOB, plan);
    assertThat(west.getFields())
        .isEqualTo(Value.from(Map.of("status", "open", "visits", 1, "note", "x")));
  }

  private static void writeRandomly(
      HistoryReplica site, String job, RandomMutations mutations, int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      tryWrite(site, job, mutations.createMutation());
    }
  }

  private static void tryWrite(HistoryReplica site, String job, Mutation mutation) {
    try {
      site.write(job, mutation);
    } catch (CurieException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.TYPE_MISMATCH);
    }
  }
}
