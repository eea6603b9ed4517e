package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The revert of a job after one counter has changed in both sites of a split. */
final class SplitFormRevertTest {
  private static final String JOB = "job";

  @Test
  void undoesAnIncrementBeforeAFormThatWasConcurrentWithARemoval() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    east.update(null, builder().increment("count", 76));
    east.converge(west);
    save(east, JOB, builder().increment("count", 55));
    save(east, JOB, builder().form(Map.of("count", 58)));
    save(west, JOB, builder().unset("count"));
    east.converge(west);

    west.revert(JOB);

    assertThat(west.getFields()).isEqualTo(Value.from(Map.of("count", 76)));
  }

  @ParameterizedTest
  @CsvSource({"job, other, 0", "other, job, 0", "job, other, 7", "other, job, 7"})
  void revertsOfAJobsFormAndOfAnotherJobsRemovalListTheCounterAndLeaveIt(
      String firstJob, String secondJob, int unobservedAmount) {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    saveFormsOfUserAndJob(east, west);
    if (unobservedAmount != 0) {
      west.update(null, builder().increment("count", unobservedAmount));
    }
    save(west, "other", builder().unset("count"));
    east.converge(west);

    Value expected = west.getFields();

    for (String job : List.of(firstJob, secondJob)) {
      assertThat(east.revert(job).keptFields()).containsExactly(FieldPath.of("count"));
      east.converge(west);

      assertThat(west.getFields()).isEqualTo(expected);
    }
  }

  @Test
  void removalThatIsConcurrentWithARevertKeepsTheNumberOfAUsersForm() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    saveFormsOfUserAndJob(east, west);
    east.revert(JOB);
    save(west, null, builder().unset("count"));

    east.converge(west);

    assertThat(west.getFields()).isEqualTo(Value.from(Map.of("count", 102)));
  }

  @Test
  void removalThatHasReadTheUsersFormLeavesNothingOfItAfterARevert() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    save(west, null, builder().set("name", "Ann").increment("count", 100));
    save(west, null, builder().form(Map.of("count", 102)));
    east.converge(west);
    save(east, JOB, builder().form(Map.of("count", 142)));
    east.revert(JOB);
    save(west, null, builder().unset("count"));

    east.converge(west);

    assertThat(west.getFields()).isEqualTo(Value.from(Map.of("name", "Ann")));
  }

  @Test
  void formsOfManyJobsKeepOnlyAFewBases() {
    var site = new HistoryReplica(0);
    saveFormsOfUserAndJob(site, new HistoryReplica(1));
    for (int index = 0; index < 40; index++) {
      save(site, JOB + index / 2, builder().form(Map.of("count", index)));
    }

    assertThat(site.getFields()).isEqualTo(Value.from(Map.of("count", 39)));
    assertThat(site.read().conflicts()).isEmpty();
    assertThat(site.replica.record.listStoredEntries()).filteredOn(Counters::isBase).hasSize(3);
  }

  @Test
  void revertOfARemovalRestoresNoIncrementThatAnotherSiteHasReverted() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    save(east, null, builder().increment("count", 100));
    save(east, JOB, builder().increment("count", 1));
    east.converge(west);
    west.revert(JOB);
    save(east, "other", builder().unset("count"));
    east.revert("other");

    east.converge(west);

    assertThat(west.getFields()).isEqualTo(Value.from(Map.of("count", 100)));
  }

  /** Both sites have the count 100, and only {@code east} has the forms with 102 and 142. */
  private static void saveFormsOfUserAndJob(HistoryReplica east, HistoryReplica west) {
    east.update(null, builder().increment("count", 100));
    east.converge(west);
    save(east, null, builder().form(Map.of("count", 102)));
    save(east, JOB, builder().form(Map.of("count", 142)));
  }

  private static void save(HistoryReplica site, @Nullable String job, Update.Builder update) {
    Update built = update.context(new byte[0]).build();
    site.write(job, Mutation.of(built, Protection.TYPES), site.replica.getContext());
  }
}
