package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.FieldPath;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A revert treats a form's difference as an increment. */
final class FormRevertTest {
  private static final String JOB = "job";
  private static final FieldPath COUNT = FieldPath.of("count");

  /** How a job adds to a counter that had {@code formerValue}, or was absent if that is 0. */
  enum JobWrite {
    CONTINUED_RUN(5),
    OWN_RUN(5),
    DIFFERENCE(5),
    NEW_BY_INCREMENT(0),
    NEW_BY_FORM(0);

    final int formerValue;

    JobWrite(int formerValue) {
      this.formerValue = formerValue;
    }
  }

  @Test
  void formsAndIncrementsAreRevertedAlike() {
    Seeds.runEach(
        500,
        seed ->
            assertThat(runHistory(seed, /* usesForms= */ true)).isEqualTo(runHistory(seed, false)));
  }

  @Test
  void revertOfARemovalKeepsAConcurrentFormsNumber() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    save(east, null, builder().increment("count", 5).set("name", "Ann"));
    east.converge(west);
    save(east, JOB, builder().unset("count"));
    save(west, null, builder().form(Map.of("count", 3)));
    east.converge(west);

    east.revert(JOB);

    assertThat(east.read().fields().get(COUNT)).isEqualTo(Value.of(3));
    assertThat(east.read().conflicts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void repeatedRevertUndoesWhatAConcurrentFormHasKept(JobWrite write) {
    HistoryReplica site = revertConcurrentlyWithAForm(write);

    for (int count = 0; count < 2; count++) {
      site.revert(JOB);
      assertThat(site.read().fields().get(COUNT)).isEqualTo(Value.of(write.formerValue + 1));
      assertThat(site.read().conflicts()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void concurrentFormKeepsNoWriteOfTheJob(JobWrite write) {
    HistoryReplica site = revertConcurrentlyWithAForm(write);

    assertThat(site.read().fields().get(COUNT)).isEqualTo(Value.of(write.formerValue + 1));
    assertThat(site.planRevert(JOB).mutation()).isNull();
  }

  @Test
  void formThatSurvivesTheRevertsDeleteKeepsNoIncrementOfTheJob() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    save(east, JOB, builder().increment("count", 100));
    east.converge(west);
    assertThat(east.revert(JOB).isDeleted()).isTrue();
    save(west, null, builder().form(Map.of("count", 101)));
    east.converge(west);

    assertThat(east.read().fields().get(COUNT)).isEqualTo(Value.of(1));
  }

  @Test
  void concurrentFormKeepsNoRevertedIncrement() {
    HistoryReplica site = revertConcurrentlyWithAForm(JobWrite.CONTINUED_RUN);

    assertThat(site.read().fields().get(COUNT)).isEqualTo(Value.of(6));
  }

  @Test
  void repeatedRevertKeepsANumberThatSurvivedARemoval() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    save(east, null, builder().increment("count", 5).set("name", "Ann"));
    east.converge(west);
    save(east, null, builder().unset("count"));
    save(west, null, builder().form(Map.of("count", 3)));
    east.converge(west);
    save(east, JOB, builder().increment("count", 100));

    for (int count = 0; count < 2; count++) {
      east.revert(JOB);
      assertThat(east.read().fields().get(COUNT)).isEqualTo(Value.of(3));
    }
  }

  @Test
  void revertAfterARemovalReachesAConcurrentForm() {
    for (Mutation removal :
        List.of(Mutation.DELETE, Mutation.of(builder().unset("count").build()))) {
      var east = new HistoryReplica(0);
      var west = new HistoryReplica(1);
      save(east, null, builder().increment("count", 1));
      save(east, JOB, builder().increment("count", 100));
      east.converge(west);
      save(west, null, builder().form(Map.of("count", 105)));
      east.write(null, removal);

      assertThat(east.revert(JOB).isChanged()).isFalse();
      assertThat(east.planRevert(JOB).mutation()).isNull();
      east.converge(west);

      assertThat(east.read().fields().get(COUNT)).isEqualTo(Value.of(5));
    }
  }

  @Test
  void revertsOfTwoJobsRemoveTheirCommonCounter() {
    var site = new HistoryReplica(0);
    save(site, null, builder().set("name", "Ann"));
    save(site, "first", builder().increment("count", 1));
    save(site, JOB, builder().increment("count", 2));

    site.revert(JOB);
    site.revert("first");

    assertThat(site.read().fields().get(COUNT)).isNull();
  }

  /** The job adds 100, and the form adds 1. */
  private static HistoryReplica revertConcurrentlyWithAForm(JobWrite write) {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    save(east, null, builder().set("name", "Ann"));
    if (write.formerValue != 0) {
      save(write == JobWrite.OWN_RUN ? west : east, null, builder().increment("count", 5));
    }
    east.converge(west);
    var number = new TypedValue(TypedValue.Type.COUNTER, Value.of(write.formerValue + 100));
    save(
        east,
        JOB,
        switch (write) {
          case DIFFERENCE, NEW_BY_FORM -> builder().formInput(COUNT, number);
          case CONTINUED_RUN, OWN_RUN, NEW_BY_INCREMENT -> builder().increment("count", 100);
        });
    east.converge(west);
    east.revert(JOB);
    save(west, null, builder().form(Map.of("count", write.formerValue + 101)));
    east.converge(west);
    return east;
  }

  private static Value runHistory(long seed, boolean usesForms) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var sites = new HistoryReplica[] {new HistoryReplica(0), new HistoryReplica(1)};
    save(sites[0], null, builder().increment("count", 1).set("name", "Ann"));
    for (int step = 1; step < 8; step++) {
      sites[0].converge(sites[1]);
      HistoryReplica site = sites[random.nextInt(2)];
      String job = random.nextBoolean() ? JOB : null;
      Value count = site.read().fields().get(COUNT);
      int choice = random.nextInt(8);
      long amount = 1L << step;
      if (count != null && choice < 2) {
        save(site, job, choice == 0 ? builder().unset("count") : builder().set("count", amount));
      } else if (count != null && choice > 2 && usesForms) {
        save(site, job, builder().form(Map.of("count", count.asLong() + amount)));
      } else {
        save(site, job, builder().increment("count", amount));
      }
    }
    sites[0].converge(sites[1]);
    sites[0].revert(JOB);
    assertThat(sites[0].read().conflicts()).isEmpty();
    return sites[0].getFields();
  }

  private static void save(HistoryReplica site, @Nullable String job, Update.Builder update) {
    ReadContext read = site.replica.record.isPresent() ? site.replica.getContext() : null;
    Update built = update.context(read == null ? null : new byte[0]).build();
    site.write(job, Mutation.of(built, Protection.TYPES), read);
  }
}
