package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.getTime;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A timed remove of an absent element leaves its time, but is no change of its record. */
final class UnchangedRemoveTest {
  private final HistoryReplica site = new HistoryReplica(0);

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"job", "other"})
  void hasNoHistoryEntryAndBlocksNoRevert(@Nullable String job) {
    site.update("job", builder().set("name", "Ada"));
    removeElement(job, "a");

    assertThat(site.listEntries(Restriction.NONE)).hasSize(1);
    site.revert("job");
    assertThat(site.read()).isNull();
  }

  @Test
  void failsNoRequirementOfAnUnchangedRecord() {
    site.update(null, builder().set("name", "Ada"));
    ReadContext context = site.replica.getContext();
    removeElement(null, "a");
    removeElement(null, "b");

    site.replica.save(builder().set("name", "Eve").require(Requirement.UNCHANGED), context);

    assertThat(send(site.replica, 1, builder().add("tags", "a")))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void hidesNoEarlierChange() {
    site.update(null, builder().set("name", "Ada"));
    ReadContext context = site.replica.getContext();
    send(site.replica, 1, builder().add("tags", "a"));
    removeElement(null, "a");
    removeElement(null, "b");

    assertThatThrownBy(
            () ->
                site.replica.save(
                    builder().set("name", "Eve").require(Requirement.UNCHANGED), context))
        .hasMessageContaining("require=unchanged");
  }

  @ParameterizedTest
  @CsvSource({",7", ",5", "other,7", "other,5"})
  void keepsItsTimeAfterTheRevertOfALaterRemove(@Nullable String job, int revertedDay) {
    send(site.replica, 1, builder().set("name", "Ada"));
    site.update("job", builder().remove("tags", "a").eventTime(getTime(revertedDay)));
    removeElement(job, "a");
    pruneFloors();
    site.revert("job");

    assertThat(send(site.replica, 1, builder().add("tags", "a")))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(send(site.replica, 6, builder().add("tags", "a"))).isNull();
  }

  @Test
  void repetitionsByAJobDisplaceNoOtherTime() {
    send(site.replica, 1, builder().set("name", "Ada"));
    send(site.replica, 2, builder().remove("tags", "b"));
    for (int count = 0; count <= ElementTombstones.MAX_ELEMENT_COUNT; count++) {
      removeElement("job", "a");
    }
    pruneFloors();

    assertThat(send(site.replica, 1, builder().add("tags", "a", "b")))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(site.replica.record.getSizeBytes()).isLessThan(200);
    site.revert("job");
    assertThat(send(site.replica, 1, builder().add("tags", "a"))).isNull();
  }

  private void pruneFloors() {
    site.replica.record = site.replica.record.pruneFloors((_, _) -> true);
  }

  private void removeElement(@Nullable String job, String element) {
    Update update = builder().remove("tags", element).eventTime(getTime(5)).build();
    site.write(job, Mutation.of(update, Protection.TYPES));
  }
}
