package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry.Operation;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reverts that meet old contexts, conflicts, marks, imports, expiry and limits. */
final class RevertScenarioTest {
  private static final String JOB = "job";

  private final HistoryReplica east = new HistoryReplica(0);
  private final HistoryReplica west = new HistoryReplica(1);

  @Test
  void restoresTheIncrementsBeforeTheReadOfAReset() {
    save(east, null, builder().increment("count", 500), null);
    ReadContext read = east.replica.getContext();
    save(east, null, builder().increment("count", 1), null);
    save(east, JOB, builder().set("count", 0), read);

    east.revert(JOB);

    assertFields(east, Map.of("count", 501));
  }

  @Test
  void restoresAValueThatTwoIncarnationsHaveRestoredWithEqualSequences() {
    var rebuilt = new HistoryReplica(new Replica(1, /* incarnationSeed= */ 77));
    save(east, null, builder().set("status", "open"), null);
    for (HistoryReplica site : List.of(west, rebuilt, east)) {
      site.converge(east);
      save(site, JOB, builder().set("status", "wrong"), site.replica.getContext());
      site.revert(JOB);
      site.converge(east);

      assertFields(east, Map.of("status", "open"));
    }
  }

  @Test
  void restoresOneCopyOfTheConcurrentRevertsOfTwoIncarnations() {
    var rebuilt = new HistoryReplica(new Replica(1, /* incarnationSeed= */ 77));
    save(east, null, builder().set("status", "open"), null);
    save(east, JOB, builder().set("status", "wrong"), east.replica.getContext());
    List.of(west, rebuilt).forEach(east::converge);
    List.of(west, rebuilt).forEach(site -> site.revert(JOB));
    List.of(west, rebuilt).forEach(east::converge);
    save(east, "other", builder().set("status", "wrong"), east.replica.getContext());

    east.revert("other");

    assertFields(east, Map.of("status", "open"));
    assertThat(east.read().conflicts()).isEmpty();
    assertThat(east.planRevert("other").mutation()).isNull();
  }

  @Test
  void refusesTheWritesThatARevertAfterTheirReadWouldDefeat() {
    save(east, null, builder().set("phone", 1).increment("count", 5).add("tags", "a"), null);
    save(east, JOB, builder().set("phone", 2).increment("count", 100).add("tags", "a"), null);
    ReadContext read = east.replica.getContext();
    east.revert(JOB);

    for (Update.Builder update :
        List.of(
            builder().unset("phone"),
            builder().unset("count"),
            builder().set("count", 7),
            builder().remove("tags", "a"),
            builder().form(Map.of("count", 5)),
            builder().form(Map.of("phone", "")))) {
      assertRefused(() -> save(east, null, update, read));
    }
    assertRefused(() -> east.write(null, Mutation.DELETE, read));

    save(east, null, builder().set("phone", 3).increment("count", 1).add("tags", "b"), read);
    assertFields(east, Map.of("phone", 3, "count", 6, "tags", List.of("a", "b")));
    save(east, null, builder().unset("phone").set("count", 7), east.replica.getContext());
    assertFields(east, Map.of("count", 7, "tags", List.of("a", "b")));
  }

  @Test
  void refusesOnlyTheFormsThatChangeARestoredMember() {
    var address = Map.of("city", "Rome", "street", "A", "zip", 1);
    save(east, null, builder().set("address", address), null);
    save(east, JOB, builder().set("address.city", "wrong").unset("address.zip"), null);
    ReadContext read = east.replica.getContext();
    east.revert(JOB);

    for (Map<String, ?> input :
        List.of(Map.of("city", "Oslo", "street", "A"), Map.of("street", "A"))) {
      assertRefused(() -> save(east, null, builder().form(Map.of("address", input)), read));
    }
    var input = Map.of("city", "wrong", "street", "B");
    save(east, null, builder().form(Map.of("address", input)), read);

    assertFields(east, Map.of("address", Map.of("city", "Rome", "street", "B", "zip", 1)));
  }

  @Test
  void refusesOnlyTheUnsetsOfFieldsThatARevertHasRestored() {
    save(east, null, builder().set("city", "Rome").set("zip", 1), null);
    save(east, JOB, builder().set("city", "wrong"), null);
    save(east, "second", builder().set("zip", 2), null);
    ReadContext read = east.replica.getContext();
    save(east, null, builder().set("before", 1), null);
    east.revert(JOB);
    save(east, null, builder().set("between", 1), null);
    east.revert("second");
    save(east, null, builder().set("after", 1), null);

    assertRefused(() -> save(east, null, builder().unset("city"), read));
    assertRefused(() -> save(east, null, builder().unset("zip"), read));
    save(east, null, builder().unset("before").unset("between").unset("after").set("x", 1), read);

    assertFields(
        east, Map.of("city", "Rome", "zip", 1, "before", 1, "between", 1, "after", 1, "x", 1));
  }

  @Test
  void repetitionKeepsTheMarkOfAnEditThatFollowedTheRevertsDelete() {
    save(east, JOB, builder().set("name", "Ann"), null);
    ReadContext read = east.replica.getContext();
    east.revert(JOB);
    save(east, null, builder().set("phone", 1), read);
    assertThat(east.read().deletedConcurrently()).isTrue();

    assertThat(east.planRevert(JOB).mutation()).isNull();

    save(east, null, builder().unset("phone"), null);
    east.revert(JOB);
    assertThat(east.read()).isNull();
  }

  @Test
  void deletesARecordThatAJobOfFormatVersion4HasCreatedAndKept() {
    east.isVersion4 = true;
    save(east, JOB, builder().set("name", "Ann"), null);
    save(east, JOB, builder().set("phone", 1).keep(true), null);
    east.isVersion4 = false;

    assertThat(east.revert(JOB).isDeleted()).isTrue();
    assertThat(east.read()).isNull();
  }

  @Test
  void restoresAMemberIntoItsOwnObject() {
    save(east, null, builder().set("lab", Map.of("test", "measles", "result", "positive")), null);
    west.replica.clockMillis += 1000;
    save(west, null, builder().set("lab", Map.of("test", "mumps")), null);
    east.converge(west);
    List<Value> expected = listValues(east, "lab");
    save(east, JOB, builder().unset("lab.result"), null);

    east.revert(JOB);

    assertThat(listValues(east, "lab")).isEqualTo(expected);
  }

  @Test
  void restoresNothingInARecordThatWasCreatedAgainWithoutHistory() {
    save(east, null, builder().set("name", "Ann").set("diagnosis", "measles"), null);
    save(east, "unset", builder().unset("diagnosis"), null);
    east.write(JOB, Mutation.DELETE);
    east.replica.update(builder().set("phone", 1));

    east.revert(JOB);
    east.revert("unset");

    assertFields(east, Map.of("phone", 1));
  }

  @Test
  void restoresNothingAfterADeleteWithoutHistory() {
    save(east, null, builder().set("name", "Ann").set("diagnosis", "measles"), null);
    save(east, JOB, builder().unset("diagnosis"), null);
    east.replica.write(Mutation.DELETE, null);

    assertThat(east.revert(JOB).keptFields()).containsExactly(FieldPath.of("diagnosis"));
    assertThat(east.getFields()).isNull();
  }

  @Test
  void repetitionUndoesTheWritesBetweenAPlanAndItsApplication() {
    save(east, null, builder().set("status", "open").increment("count", 5), null);
    save(east, JOB, builder().set("status", "wrong").increment("count", 1), null);
    Mutation plan = east.planRevert(JOB).mutation();
    save(east, JOB, builder().set("step", 1).increment("count", 1), null);
    east.write(JOB, plan);

    east.revert(JOB);

    assertFields(east, Map.of("status", "open", "count", 5));
  }

  @Test
  void keepsTheJobsValueThatAUserHasChosen() {
    save(east, null, builder().set("status", "open"), null);
    save(west, JOB, builder().set("status", Map.of("code", 1)), null);
    east.converge(west);
    var status = FieldPath.of("status");
    List<String> ids = List.of(east.read().conflicts().get(status).getLast().id());
    save(east, null, builder().discard(status, ids), east.replica.getContext());

    assertThat(east.revert(JOB).keptFields()).isNotEmpty();
    assertFields(east, Map.of("status", Map.of("code", 1)));
  }

  @Test
  void subtractsAnyNumberOfIncrementsWithOneSmallEntry() {
    for (int count = 0; count < 2000; count++) {
      save(east, count % 2 == 0 ? null : JOB, builder().increment("count", 1), null);
    }

    east.revert(JOB);

    assertFields(east, Map.of("count", 1000));
    assertThat(east.replica.record.getSizeBytes()).isLessThan(300);
  }

  @Test
  void doesNotLowerACounterThatAnotherSiteHasAssignedConcurrently() {
    for (int number : List.of(10, 105)) {
      var first = new HistoryReplica(0);
      var second = new HistoryReplica(1);
      save(first, null, builder().increment("count", 100), null);
      save(first, JOB, builder().increment("count", 5), null);
      first.converge(second);
      save(first, JOB, builder().increment("count", 1000), null);
      save(second, null, builder().set("count", number), second.replica.getContext());
      first.revert(JOB);
      first.converge(second);

      assertFields(second, Map.of("count", number));
    }
  }

  @Test
  void revertsOfTwoJobsInTwoSitesBothCount() {
    save(east, null, builder().increment("count", 1), null);
    save(east, "first", builder().increment("count", 10), null);
    save(east, "second", builder().increment("count", 100), null);
    east.converge(west);
    east.revert("first");
    west.revert("second");
    east.converge(west);
    assertFields(east, Map.of("count", 1));

    save(east, JOB, builder().unset("count"), null);
    east.revert(JOB);
    assertFields(east, Map.of("count", 1));
  }

  @Test
  void removesAnImportedIncrementSoThatItCanBeImportedAgain() {
    save(east, null, builder().increment("doses", 1), null);
    List<FieldEdit> edits = List.of(new FieldEdit.IdempotentIncrement(FieldPath.of("doses"), 2, 7));
    east.write(JOB, new Mutation.Edit(edits, false, Requirement.NONE, Protection.TYPES));

    east.revert(JOB);

    assertFields(east, Map.of("doses", 1));
    assertThat(
            Counters.collectIdempotentFloors(east.replica.record.openReader().listCounterEntries()))
        .isEmpty();
  }

  @Test
  void undoesTheWritesOfASecondSalvageOnce() {
    save(east, null, builder().set("status", "open").increment("count", 10), null);
    east.converge(west);
    int salvageActor = Actor.getNextSalvageActor(Actor.getSalvageActor(east.replica.actor));
    save(east, JOB, builder().set("duplicate", true).increment("count", 5), null);
    east.write(JOB, Mutation.DELETE);
    west.rejoin(east, salvageActor);

    west.revert(JOB);

    assertThat(west.revert(JOB).isChanged()).isFalse();
    assertFields(west, Map.of("status", "open", "count", 10));
  }

  @Test
  void listsAndUndoesADeleteThatAnEditHasSurvived() {
    save(east, null, builder().set("name", "Ann"), null);
    ReadContext read = east.replica.getContext();
    save(east, null, builder().set("phone", 1), null);
    east.write(JOB, Mutation.DELETE, read);
    assertThat(east.listWrites().getFirst().operation()).isEqualTo(Operation.DELETE);

    east.revert(JOB);

    assertFields(east, Map.of("name", "Ann", "phone", 1));
    assertThat(east.read().deletedConcurrently()).isFalse();
  }

  @Test
  void restoredElementKeepsItsEventTime() {
    Instant time = Instant.ofEpochMilli(east.replica.clockMillis);
    east.update(null, builder().add("tags", "a").eventTime(time));
    east.update(JOB, builder().unset("tags"));
    east.revert(JOB);

    assertRefused(() -> east.update(null, builder().unset("tags").eventTime(time.minusSeconds(1))));
  }

  @Test
  void repetitionFailsOnceAWriteOfTheJobHasExpired() {
    save(east, null, builder().set("status", "open"), null);
    save(east, JOB, builder().set("status", "first"), null);
    save(east, JOB, builder().set("status", "second"), null);
    east.revert(JOB);
    east.expireOldestEntries(2);

    assertThat(east.revert(JOB).failure().code()).isEqualTo(ErrorCode.NOT_FOUND);
    assertFields(east, Map.of("status", "open"));
  }

  @Test
  void refusesARecordThatWouldExceedItsSizeLimit() {
    for (int index = 0; index < 2; index++) {
      save(east, null, builder().set("scan" + index, "x".repeat(3 << 20)), null);
      save(east, JOB, builder().unset("scan" + index), null);
    }

    assertThat(east.revert(JOB).failure().code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void refusesAHistoryWithMoreValuesThanThePlanMayHold() {
    save(east, null, builder().add("tags", IntStream.range(0, 1000).boxed().toArray()), null);
    east.write(JOB, Mutation.DELETE);

    assertThat(east.planRevert(JOB, 900).report().failure().code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(east.planRevert(JOB, 1100).report().failure()).isNull();
  }

  @Test
  void undoesTheEntriesOfFormatVersion4() {
    east.isVersion4 = true;
    save(east, "creates", builder().set("name", "Ann").increment("count", 1), null);
    east.converge(west);
    save(east, null, builder().increment("count", 2), null);
    save(east, JOB, builder().set("name", "Eve").increment("count", 10), null);
    east.write(JOB, Mutation.DELETE);
    east.isVersion4 = false;

    east.revert(JOB);
    west.revert("creates");

    assertFields(east, Map.of("name", "Ann", "count", 3));
    assertThat(east.read().deletedConcurrently()).isFalse();
    assertThat(east.planRevert(JOB).mutation()).isNull();
    assertThat(west.getFields()).isNull();
  }

  @Test
  void repetitionReplacesTheSubtractionsOfFormatVersion4() {
    east.isVersion4 = true;
    save(east, null, builder().increment("count", 5), null);
    save(east, JOB, builder().increment("count", 10), null);
    String writeId = east.listWrites().getFirst().getId();
    var subtraction =
        new RevertPlan.CounterEdit(
            EntryKey.encodePath(FieldPath.of("count")),
            new byte[] {-10},
            Hashing.sha256().hashUnencodedChars(writeId).asLong() >>> 1);
    save(east, JOB, builder().increment("count", 100), null);
    long guard = RevertPlan.computeGuard(east.replica.record, List.of());
    var plan =
        new RevertPlan(List.of(), guard, false, false, List.of(), List.of(), List.of(subtraction));
    east.write(JOB, new Mutation.Revert(plan.toBytes(), 1, null));
    assertFields(east, Map.of("count", 105));
    east.isVersion4 = false;

    east.revert(JOB);

    assertFields(east, Map.of("count", 5));
    assertThat(east.replica.record.pruneFloors((_, _) -> true).openReader().listCounterEntries())
        .hasSize(2);
  }

  @Test
  void doesNotLowerAConcurrentAssignmentAmidManyIncrements() {
    assignAmidManyIncrements();
    assertFields(west, Map.of("count", 7));
  }

  @Test
  void repetitionCorrectsAConcurrentAssignmentAmidManyIncrements() {
    assignAmidManyIncrements();
    west.revert(JOB);
    assertFields(west, Map.of("count", 7));
  }

  @Test
  void listOfIrregularIncrementsIsPrunedAndInNoContext() {
    for (int count = 0; count < 2000; count++) {
      save(east, count % 2 == 0 ? null : JOB, builder().increment("count", count), null);
    }

    east.revert(JOB);

    assertThat(east.replica.getContext().listCounterEntries(EntryKey.ROOT_PATH)).hasSize(2);
    CrdtRecord record = east.replica.record;
    assertThat(record.pruneFloors((owner, _) -> owner != CrdtRecord.ALL_OWNERS)).isSameAs(record);
    east.replica.record = record.pruneFloors((_, _) -> true);
    assertThat(east.replica.record.getSizeBytes()).isLessThan(300);
    assertThat(east.replica.record.getDigest()).isEqualTo(record.getDigest());
    assertFields(east, Map.of("count", 999_000));
  }

  @Test
  void undoesAJobThatRemovesACounterAndIncrementsItToTheSameNumber() {
    save(east, null, builder().increment("count", 96), null);
    save(east, JOB, builder().unset("count"), null);
    save(east, JOB, builder().increment("count", 96), null);
    east.revert(JOB);
    save(east, null, builder().increment("count", 80), null);
    save(west, null, builder().set("count", "unknown"), null);
    east.converge(west);

    east.revert(JOB);

    assertFields(east, Map.of("count", 176));
  }

  @Test
  void restoresAConfirmedRecordThatAJobHasKeptAndDeleted() {
    createMarkedRecord();
    save(east, null, builder().keep(true), null);
    save(east, JOB, builder().keep(true), null);
    east.write(JOB, Mutation.DELETE);

    east.revert(JOB);

    assertThat(east.read().deletedConcurrently()).isFalse();
  }

  @Test
  void markedRecordEndsWithItsLastFieldAfterARevert() {
    createMarkedRecord();
    save(east, JOB, builder().set("phone", 2), null);
    east.revert(JOB);

    save(east, null, builder().unset("phone"), null);

    assertThat(east.read()).isNull();
  }

  @Test
  void restoresACounterWhoseRunTheRevertOfAnotherJobHasEnded() {
    save(east, null, builder().increment("count", 500), null);
    east.converge(west);
    save(west, JOB, builder().set("count", 79), null);
    save(east, "second", builder().increment("count", 4), null);
    east.converge(west);

    east.revert("second");
    east.revert(JOB);

    assertFields(east, Map.of("count", 500));
  }

  @Test
  void keepsACounterThatAUserHasCorrectedAfterARevertOfFormatVersion4() {
    east.isVersion4 = true;
    save(east, null, builder().increment("count", 16), null);
    save(east, JOB, builder().increment("count", 10), null);
    String writeId = east.listWrites().getFirst().getId();
    var subtraction =
        new RevertPlan.CounterEdit(
            EntryKey.encodePath(FieldPath.of("count")),
            new byte[] {-20},
            Hashing.sha256().hashUnencodedChars(writeId).asLong() >>> 1);
    long guard = RevertPlan.computeGuard(east.replica.record, List.of());
    var plan =
        new RevertPlan(List.of(), guard, false, false, List.of(), List.of(), List.of(subtraction));
    east.write(JOB, new Mutation.Revert(plan.toBytes(), 1, null));
    save(east, null, builder().increment("count", 10), null);
    east.isVersion4 = false;

    assertThat(east.revert(JOB).keptFields()).containsExactly(FieldPath.of("count"));
    assertFields(east, Map.of("count", 16));
  }

  @Test
  void undoesADeleteOfFormatVersion4ThatAnEditHasSurvivedButNotARecreation() {
    for (HistoryReplica site : List.of(east, west)) {
      site.isVersion4 = true;
      save(site, null, builder().set("name", "Ann"), null);
      ReadContext read = site.replica.getContext();
      site.write(JOB, Mutation.DELETE);
      save(site, null, builder().set("phone", 2), site.equals(east) ? read : null);
      site.isVersion4 = false;
      site.revert(JOB);
      assertThat(site.planRevert(JOB).mutation()).isNull();
    }

    assertFields(east, Map.of("name", "Ann", "phone", 2));
    assertFields(west, Map.of("phone", 2));
  }

  @Test
  void doesNotAddIncrementsToAnImportOfTheirSum() {
    var number = new TypedValue(TypedValue.Type.COUNTER, Value.of(13));
    List<FieldEdit> edits =
        List.of(new FieldEdit.Put(FieldPath.of("count"), number, /* isConcurrent= */ false));
    save(east, null, builder().increment("count", 13), null);
    ReadContext read = east.replica.getContext();
    for (HistoryReplica site : List.of(east, west)) {
      site.write(null, new Mutation.Edit(edits, false, Requirement.NONE, Protection.TYPES));
    }
    east.converge(west);
    save(east, JOB, builder().unset("count"), read);

    east.revert(JOB);

    assertFields(east, Map.of("count", 13));
  }

  @Test
  void liftsTheMarkOfAnEditedRecordThatAJobOfFormatVersion4HasCreatedAndDeleted() {
    east.isVersion4 = true;
    save(east, JOB, builder().set("name", "Ann"), null);
    ReadContext read = east.replica.getContext();
    save(east, null, builder().set("phone", 1), null);
    east.write(JOB, Mutation.DELETE, read);
    east.isVersion4 = false;

    east.revert(JOB);

    assertFields(east, Map.of("phone", 1));
    assertThat(east.read().deletedConcurrently()).isFalse();
    assertThat(east.planRevert(JOB).mutation()).isNull();
  }

  @Test
  void removesACounterWhoseRunARejoinHasSplitAtItsFloor() {
    save(east, null, builder().set("name", "Ann").increment("count", 5), null);
    east.converge(west);
    ReadContext read = east.replica.getContext();
    save(east, JOB, builder().increment("count", 1), null);
    save(east, null, builder().unset("count"), read);
    west.rejoin(east, Actor.getSalvageActor(east.replica.actor));

    west.revert(JOB);

    assertFields(west, Map.of("name", "Ann"));
  }

  @Test
  @ExpectedToFail(
      value = "neither site knows that the other cancels the rest of the counter",
      withExceptions = AssertionError.class)
  void concurrentRevertsOfTwoJobsRemoveTheirCounter() {
    save(east, null, builder().set("name", "Ann"), null);
    save(east, JOB, builder().increment("count", 1), null);
    save(east, "other", builder().increment("count", 2), null);
    east.converge(west);

    east.revert(JOB);
    west.revert("other");
    east.converge(west);

    assertFields(east, Map.of("name", "Ann"));
  }

  @Test
  void keepsACounterThatAFormOfFormatVersion4HasCreatedAfterAnUnset() {
    east.isVersion4 = true;
    save(east, null, builder().set("name", "Ann").increment("count", 5), null);
    save(east, JOB, builder().unset("count"), east.replica.getContext());
    save(east, null, builder().increment("count", 7), null);
    east.isVersion4 = false;

    List<FieldPath> keptFields = east.revert(JOB).keptFields();

    assertFields(east, Map.of("name", "Ann", "count", 7));
    assertThat(keptFields).containsExactly(FieldPath.of("count"));
    assertThat(east.planRevert(JOB).mutation()).isNull();
  }

  @Test
  void undoesAnUnsetThatNoIncrementOfFormatVersion4HasDirectlyFollowed() {
    east.isVersion4 = true;
    west.isVersion4 = true;
    List<String> fields = List.of("concurrent", "recreated", "upgraded");
    fields.forEach(field -> save(east, null, builder().increment(field, 5), null));
    east.converge(west);
    fields.forEach(field -> save(east, JOB, builder().unset(field), east.replica.getContext()));
    save(west, null, builder().increment("concurrent", 7), null);
    save(east, JOB, builder().increment("recreated", 100), null);
    save(east, null, builder().increment("recreated", 7), null);
    east.converge(west);
    east.isVersion4 = false;
    save(east, null, builder().increment("upgraded", 7), null);

    assertThat(east.revert(JOB).keptFields()).isEmpty();
    assertFields(east, Map.of("concurrent", 12, "recreated", 12, "upgraded", 12));
  }

  private void createMarkedRecord() {
    save(east, null, builder().set("name", "Ann"), null);
    ReadContext read = east.replica.getContext();
    save(east, null, builder().set("phone", 1), null);
    east.write(null, Mutation.DELETE, read);
  }

  private void assignAmidManyIncrements() {
    save(east, null, builder().increment("count", 100), null);
    save(east, JOB, builder().increment("count", 1), null);
    east.converge(west);
    save(west, null, builder().set("count", 7), west.replica.getContext());
    for (int count = 0; count < 16; count++) {
      save(east, JOB, builder().increment("count", 1), null);
    }
    east.revert(JOB);
    east.converge(west);
  }

  private static void save(
      HistoryReplica site,
      @Nullable String job,
      Update.Builder update,
      @Nullable ReadContext read) {
    Update built = update.context(read == null ? null : new byte[0]).build();
    site.write(job, Mutation.of(built, Protection.TYPES), read);
  }

  private static List<Value> listValues(HistoryReplica site, String field) {
    return site.read().conflicts().get(FieldPath.of(field)).stream()
        .map(RecordBody.Candidate::value)
        .toList();
  }

  private static void assertFields(HistoryReplica site, Map<String, ?> expected) {
    assertThat(site.getFields()).isEqualTo(Value.from(expected));
  }

  private static void assertRefused(Runnable write) {
    assertThatThrownBy(write::run)
        .isInstanceOfSatisfying(
            CurieException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.PRECONDITION_FAILED));
  }
}
