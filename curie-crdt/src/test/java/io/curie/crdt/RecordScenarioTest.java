package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordScenarioTest {
  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);
  private final Replica siteC = new Replica(2);

  @Test
  void interleavedClientsWithContextsCauseNoSiblingExplosion() {
    siteA.update(builder().set("f", 0));
    List<ReadContext> contexts = new ArrayList<>(Collections.nCopies(7, siteA.getContext()));
    var random = new Random(1);
    int[] maxBytesPerThousand = new int[7];
    for (int value = 1; value <= 7000; value++) {
      int client = random.nextInt(7);
      siteA.update(builder().set("f", value), contexts.get(client));
      contexts.set(client, siteA.getContext());
      int valueCount = Math.max(1, listConflictValues(siteA, "f").size());
      assertThat(valueCount).isLessThanOrEqualTo(7);
      assertThat(siteA.record.getSizeBytes()).isLessThanOrEqualTo(24 + 21 * valueCount);
      int thousand = (value - 1) / 1000;
      maxBytesPerThousand[thousand] =
          Math.max(maxBytesPerThousand[thousand], siteA.record.getSizeBytes());
    }
    // From the second thousand on, each value has four digits, so any growth is metadata.
    assertThat(Arrays.copyOfRange(maxBytesPerThousand, 2, 7)).containsOnly(maxBytesPerThousand[1]);
    siteA.update(builder().set("f", "last"), siteA.getContext());
    assertFields(siteA, Map.of("f", "last"));
    assertThat(siteA.record.hasConflicts()).isFalse();
    assertThat(siteA.record.getSizeBytes()).isLessThanOrEqualTo(24 + 21);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void contextNamesDeleteThatLeftNoTrace(int elementCount) {
    Delta creation = siteB.update(builder().set("f", "old").set("g", "old"));
    siteA.receive(creation);
    siteC.receive(creation);
    Delta deletion = siteA.write(Mutation.DELETE, null);
    Update.Builder edit = builder().set("f", "new");
    IntStream.range(0, elementCount).forEach(element -> edit.add("set", element));
    siteA.receive(siteB.update(edit));
    ReadContext context = siteA.getContext();

    assertThat(siteB.isBehind(context)).isTrue();
    siteC.join(siteB);
    assertThat(siteC.isBehind(context)).isTrue();
    siteB.receive(deletion);
    assertThat(siteB.isBehind(context)).isFalse();
    siteB.write(Mutation.DELETE, context);
    assertThat(siteB.record.pruneFloors((_, _) -> true).isEmpty()).isTrue();
  }

  @Test
  void contextIsUsableInSiteThatLacksOnlyChangesToOtherRecords() {
    siteA.update(builder().set("f", "deleted"));
    siteA.write(Mutation.DELETE, null);
    siteA.update(builder().set("f", "read"));
    converge();
    siteA.sequences = siteA.sequences.with(siteA.actor, 100);
    ReadContext context = siteA.getContext();
    siteB.update(builder().set("f", "concurrent"));

    assertThat(siteB.isBehind(context)).isFalse();
    siteB.update(builder().set("f", "last"), context);
    assertThat(listConflictValues(siteB, "f"))
        .containsExactly(Value.of("last"), Value.of("concurrent"));
  }

  @Test
  void concurrentTypeChangeKeepsBothEditsUntilDisplayedValueIsEdited() {
    siteA.update(builder().increment("f", 5));
    converge();
    siteA.update(builder().unset("f"));
    siteA.update(builder().add("f", "x"));
    siteC.update(builder().increment("f", 2));
    converge();
    for (Replica replica : List.of(siteA, siteB, siteC)) {
      assertThat(listConflictValues(replica, "f"))
          .containsExactly(Value.from(List.of("x")), Value.of(2));
    }
    siteB.update(builder().add("f", "y"));
    assertFields(siteB, Map.of("f", List.of("x", "y")));
    assertThat(siteB.record.hasConflicts()).isFalse();
  }

  @Test
  void incrementConcurrentWithUnsetBringsBackOnlyItself() {
    siteA.update(builder().increment("f", 10));
    converge();
    Delta unset = siteB.update(builder().unset("f"));
    Delta increment = siteA.update(builder().increment("f", 1));
    siteA.receive(unset);
    siteB.receive(increment);
    assertFields(siteA, Map.of("f", 1));
    assertFields(siteB, Map.of("f", 1));
  }

  @Test
  void laterWriteReplacesValueFromClockInFuture() {
    siteA.clockMillis += 8 * 3_600_000;
    siteB.receive(siteA.update(builder().set("k", "skewed")));
    siteA.receive(siteB.update(builder().set("k", "second")));
    assertFields(siteA, Map.of("k", "second"));
    siteA.clockMillis -= 8 * 3_600_000;
    siteB.receive(siteA.update(builder().set("k", "third")));
    assertFields(siteB, Map.of("k", "third"));
    assertThat(siteB.record.hasConflicts()).isFalse();
  }

  @Test
  void concurrentObjectsAreNeverMixed() {
    Map<String, ?> first = Map.of("street", "Elm", "flat", 2);
    Map<String, ?> second = Map.of("street", "Oak", "postcode", "30019");
    siteA.update(builder().set("address", first));
    siteB.update(builder().set("address", second));
    converge();
    assertFields(siteC, Map.of("address", second));
    assertThat(listConflictValues(siteC, "address"))
        .containsExactly(Value.from(second), Value.from(first));
  }

  @Test
  void equalConcurrentObjectsStayFreeOfConflictsAfterNestedEdit() {
    siteA.update(builder().set("address", Map.of("street", "Elm", "flat", 2)));
    siteB.update(builder().set("address", Map.of("street", "Elm", "flat", 2)));
    converge();
    siteC.update(builder().set("address.flat", 3));
    assertFields(siteC, Map.of("address", Map.of("street", "Elm", "flat", 3)));
    assertThat(siteC.record.hasConflicts()).isFalse();
  }

  @Test
  void objectThatIsNotDisplayedStillRemovesIncrementsThatItObserved() {
    siteB.receive(siteA.update(builder().increment("lab.count", 10)));
    siteB.update(builder().set("lab", Map.of("name", "hidden")));
    siteC.update(builder().set("lab", Map.of()));
    siteA.update(builder().increment("lab.count", 1));
    converge();
    assertFields(siteA, Map.of("lab", Map.of("count", 1)));
  }

  @Test
  void editSurvivesConcurrentDeleteUntilKeep() {
    siteA.update(builder().set("a", 1).set("b", 1));
    converge();
    siteA.write(Mutation.DELETE, null);
    assertThat(siteA.record.pruneFloors((_, _) -> true)).isSameAs(CrdtRecord.EMPTY);
    siteB.update(builder().set("b", 2));
    converge();
    assertFields(siteA, Map.of("b", 2));
    assertThat(siteA.read().deletedConcurrently()).isTrue();
    siteA.update(builder().keep(true));
    assertThat(siteA.record.hasConflicts()).isFalse();
  }

  @Test
  void erasureDefeatsConcurrentAndLaterWrites() {
    siteA.update(builder().set("name", "synthetic").increment("count", 1));
    converge();
    Delta erasure = siteA.write(Mutation.ERASE, null);
    Delta edit = siteB.update(builder().set("name", "concurrent"));
    siteC.write(Mutation.ERASE, null);
    siteA.receive(edit);
    siteB.receive(erasure);
    assertThat(siteB.record.getDigest()).isEqualTo(siteA.record.getDigest());
    converge();
    for (Replica replica : List.of(siteA, siteB, siteC)) {
      assertThat(replica.record.isErased()).isTrue();
      assertThat(replica.record.isPresent()).isFalse();
      assertThat(replica.record.openReader().listAll())
          .singleElement()
          .returns(1, Entry::getLength);
      assertThat(replica.record.getDigest()).isEqualTo(siteA.record.getDigest());
      assertFailure(ErrorCode.ERASED, () -> replica.update(builder().keep(true)));
      assertThat(replica.write(Mutation.ERASE, null).isEmpty()).isTrue();
    }
  }

  @Test
  void erasureSurvivesJoinWithStateThatClaimsToHaveSeenIt() {
    siteB.receive(siteA.update(builder().set("name", "synthetic")));
    siteA.write(Mutation.ERASE, null);
    siteB.sequences = siteA.sequences;
    converge();
    assertThat(siteA.record.isErased()).isTrue();
    assertThat(siteB.record.isErased()).isTrue();
  }

  @Test
  void requirementsAreCheckedAgainstCurrentRecord() {
    var unchanged =
        new Mutation.Edit(
            builder().set("c", 1).build().edits(),
            false,
            Requirement.UNCHANGED,
            Mutation.Protection.NONE);
    assertFailure(
        ErrorCode.PRECONDITION_FAILED, () -> siteA.update(builder().require(Requirement.EXISTS)));
    siteA.update(builder().set("a", 1).increment("b", 1).require(Requirement.ABSENT));
    assertFailure(
        ErrorCode.PRECONDITION_FAILED, () -> siteA.update(builder().require(Requirement.ABSENT)));
    ReadContext beforeUnset = siteA.getContext();
    siteA.update(builder().unset("a").require(Requirement.EXISTS));
    assertFailure(ErrorCode.PRECONDITION_FAILED, () -> siteA.write(unchanged, beforeUnset));
    siteA.update(builder().unset("b"));
    ReadContext beforePruning = siteA.getContext();
    siteA.record = siteA.record.pruneFloors((_, _) -> true);
    siteA.write(unchanged, beforePruning);
    assertFields(siteA, Map.of("c", 1));
  }

  @Test
  void counterRefusesOverflowButMergeExceedsRange() {
    siteA.update(builder().increment("f", Long.MAX_VALUE));
    assertFailure(ErrorCode.INVALID_REQUEST, () -> siteA.update(builder().increment("f", 1)));
    siteB.update(builder().increment("f", Long.MAX_VALUE));
    converge();
    siteA.update(builder().increment("f", -1));
    assertFields(siteA, Map.of("f", BigInteger.TWO.pow(64).subtract(BigInteger.valueOf(3))));
    siteC.update(builder().increment("g", Long.MIN_VALUE));
    assertFailure(ErrorCode.INVALID_REQUEST, () -> siteC.update(builder().increment("g", -1)));
  }

  @Test
  void oversizedRecordComesOnlyFromMergeAndCanShrink() {
    String text = "x".repeat(Limits.MAX_RECORD_BYTES * 3 / 4);
    siteA.update(builder().set("a", text));
    assertFailure(ErrorCode.TOO_LARGE, () -> siteA.update(builder().set("b", text)));
    siteB.update(builder().set("b", text));
    converge();
    assertFields(siteA, Map.of("a", text, "b", text));
    assertFailure(ErrorCode.TOO_LARGE, () -> siteA.update(builder().set("c", 1)));
    siteA.update(builder().set("a", text.substring(1)));
    siteA.update(builder().unset("b").set("c", 1));
    assertFields(siteA, Map.of("a", text.substring(1), "c", 1));
  }

  @Test
  void longPathRepeatedInManyEntriesIsRefused() {
    Map<String, Integer> members = new HashMap<>();
    for (int index = 0; index < 100_000; index++) {
      members.put("m" + index, index);
    }
    String name = "n".repeat(1 << 20);
    assertFailure(ErrorCode.TOO_LARGE, () -> siteA.update(builder().set(name, members)));
    assertFailure(
        ErrorCode.TOO_LARGE,
        () -> siteA.update(builder().remove(name, members.values().toArray())));
  }

  private void converge() {
    Replica.converge(siteA, siteB, siteC);
  }

  static List<Value> listConflictValues(Replica replica, String name) {
    return replica.read().conflicts().getOrDefault(FieldPath.parse(name), List.of()).stream()
        .map(Candidate::value)
        .toList();
  }

  static void assertFields(Replica replica, Map<String, ?> expected) {
    assertThat(replica.readFields()).isEqualTo(Value.from(expected));
  }

  static void assertFailure(ErrorCode expected, Runnable write) {
    assertThatThrownBy(write::run)
        .isInstanceOfSatisfying(
            CurieException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }
}
