package io.curie.crdt;

import static io.curie.crdt.RecordScenarioTest.assertFailure;
import static io.curie.crdt.RecordScenarioTest.assertFields;
import static io.curie.crdt.RecordScenarioTest.listConflictValues;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Discards that are concurrent with each other and with other writes. */
final class ResolutionTest {
  private static final FieldPath FIELD = FieldPath.of("f");

  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);

  @Test
  void oppositeChoicesRestoreTheConflictUntilItIsResolvedAgain() {
    siteA.update(builder().set("f", "negative"));
    siteB.update(builder().set("f", "positive"));
    converge();
    RecordBody conflict = siteA.read();
    for (int round = 0; round < 2; round++) {
      keepValue(siteA, round);
      keepValue(siteB, 1 - round);
      converge();
      assertThat(siteA.read()).isEqualTo(conflict);
    }

    keepValue(siteA, 1);
    converge();
    assertFields(siteB, Map.of("f", "negative"));
    assertThat(siteB.record.hasConflicts()).isFalse();
  }

  @Test
  void oppositeChoicesOfAMapAndACounterRestoreInnerCountersAndConflicts() {
    var siteC = new Replica(2);
    siteA.update(builder().increment("f.doses", 2).set("f.lot", "x"));
    siteB.update(builder().increment("f", 5));
    siteC.update(builder().set("f.lot", "y"));
    Replica.converge(siteA, siteB, siteC);
    RecordBody conflict = siteA.read();

    keepValue(siteA, 0);
    keepValue(siteB, 1);
    keepValue(siteC, 1);
    Replica.converge(siteA, siteB, siteC);

    assertThat(siteC.read()).isEqualTo(conflict);
  }

  @Test
  void keepingAHiddenValueDoesNotUndoAConcurrentReplacement() {
    siteA.update(builder().set("f", 1));
    siteB.update(builder().set("f", 2));
    converge();

    keepValue(siteA, 1);
    siteB.save(builder().set("f", 3), siteB.getContext());
    converge();

    assertFields(siteA, Map.of("f", 3));
    assertThat(siteA.record.hasConflicts()).isFalse();
    assertThat(siteA.record.getSuppressedEntries().entries()).isEmpty();
  }

  @Test
  void writeReplacesAValueThatWasRestoredAfterItsRead() {
    siteA.update(builder().set("f", 1));
    siteB.update(builder().set("f", 2));
    converge();
    ReadContext beforeThirdValue = siteB.getContext();
    var siteC = new Replica(2);
    siteC.update(builder().set("f", 3));
    Replica.converge(siteA, siteB, siteC);
    keepValue(siteA, listConflictValues(siteA, "f").indexOf(Value.of(1)));
    ReadContext context = siteA.getContext();
    siteB.save(builder().set("f", 4), beforeThirdValue);
    keepValue(siteB, listConflictValues(siteB, "f").indexOf(Value.of(3)));
    converge();
    assertFields(siteA, Map.of("f", 3));

    siteA.save(builder().set("f", 5), context);

    assertFields(siteA, Map.of("f", 5));
    assertThat(siteA.record.hasConflicts()).isFalse();
  }

  @Test
  void writeReplacesAValueThatWasRestoredAfterItReadNone() {
    siteA.update(builder().set("f", 1).set("g", 1));
    ReadContext beforeConflict = siteA.getContext();
    siteB.update(builder().set("f", 2));
    converge();
    keepValue(siteA, listConflictValues(siteA, "f").indexOf(Value.of(1)));
    siteA.save(builder().unset("f"), beforeConflict);
    assertFields(siteA, Map.of("g", 1));
    ReadContext context = siteA.getContext();
    keepValue(siteB, listConflictValues(siteB, "f").indexOf(Value.of(2)));
    converge();
    assertFields(siteA, Map.of("f", 2, "g", 1));

    siteA.save(builder().set("f", 3), context);

    assertFields(siteA, Map.of("f", 3, "g", 1));
    assertThat(siteA.record.hasConflicts()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"register", "object", "set", "counter"})
  void deleteThatSawOnlyTheKeptValueLeavesAListedRecord(String discardedType) {
    var siteC = new Replica(2);
    siteA.update(builder().set("name", "Ann"));
    Replica.converge(siteA, siteB, siteC);
    siteC.receive(siteA.update(builder().set("f", "kept")));
    Update.Builder discarded =
        switch (discardedType) {
          case "register" -> builder().set("f", "discarded");
          case "object" -> builder().set("f", Map.of("result", "discarded"));
          case "set" -> builder().add("f", "discarded");
          default -> builder().increment("f", 5);
        };
    siteB.update(discarded);
    converge();
    keepValue(siteA, listConflictValues(siteA, "f").indexOf(Value.of("kept")));
    siteA.receive(siteC.write(Mutation.DELETE, null));
    Replica.converge(siteA, siteB, siteC);

    assertFields(siteC, Map.of());
    assertThat(siteC.read().deletedConcurrently()).isTrue();
    assertThat(siteC.record.hasConflicts()).isTrue();
    siteB.save(builder().keep(true), siteB.getContext());
    assertThat(siteB.record.hasConflicts()).isFalse();
    siteA.receive(siteC.write(Mutation.DELETE, siteC.getContext()));
    assertThat(siteA.record.isPresent()).isFalse();
    assertThat(siteA.record.listStoredEntries()).allMatch(Entry::isFloor);
  }

  @Test
  void twoDiscardsFromOneReadBothTakeEffect() {
    var siteC = new Replica(2);
    siteA.update(builder().set("f", 1));
    siteB.update(builder().set("f", 2));
    siteC.update(builder().set("f", 3));
    Replica.converge(siteA, siteB, siteC);
    ReadContext context = siteA.getContext();

    for (String id : listIds(siteA).subList(0, 2)) {
      siteA.save(builder().discard(FIELD, List.of(id)), context);
    }

    assertFields(siteA, Map.of("f", 1));
    assertThat(siteA.record.hasConflicts()).isFalse();
  }

  @Test
  void concurrentIncrementOfADiscardedCounterSurvivesAlone() {
    siteA.update(builder().set("f", "none"));
    siteB.update(builder().increment("f", 5));
    converge();
    keepValue(siteA, 1);
    siteA.receive(siteB.save(builder().increment("f", 2), null));
    assertThat(listConflictValues(siteA, "f")).containsExactly(Value.of(2), Value.of("none"));

    keepValue(siteA, 0);
    siteA.receive(siteB.save(builder().increment("f", 1), null));
    converge();
    assertFields(siteB, Map.of("f", 3));
  }

  @Test
  void replacingTheFieldRemovesADiscardedCounterForGood() {
    siteA.update(builder().set("f", "none"));
    siteB.update(builder().increment("f", 5));
    converge();
    keepValue(siteA, 1);
    ReadContext context = siteA.getContext();
    Delta increment = siteB.save(builder().increment("f", 2), null);
    Replica early = siteA.copy();

    early.save(builder().set("f", "unknown"), context);
    early.receive(increment);
    siteA.receive(increment);
    siteA.save(builder().set("f", "unknown"), context);

    for (Replica site : List.of(early, siteA)) {
      assertThat(listConflictValues(site, "f")).containsExactly(Value.of(2), Value.of("unknown"));
      assertThat(site.record.getSuppressedEntries().entries()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "only a replacement of its field removes a discarded value",
      withExceptions = AssertionError.class)
  void discardedValueIsPrunedOnceAllSitesHaveTheResolution() {
    siteA.update(builder().set("f", "negative"));
    siteB.update(builder().set("f", "positive"));
    converge();
    keepValue(siteA, 1);
    converge();

    assertThat(siteA.record.pruneFloors((_, _) -> true).getSuppressedEntries().entries()).isEmpty();
  }

  @Test
  void discardedValuesCountTowardTheSizeLimitOnlyBeyondTheirOwn() {
    String text = "x".repeat(Limits.MAX_RECORD_BYTES * 3 / 4);
    siteA.update(builder().set("f", Map.of("text", text)));
    siteB.update(builder().set("f", 1));
    converge();
    keepValue(siteA, 1);
    assertThat(siteA.copy().save(builder().set("g", text), null).isEmpty()).isFalse();

    siteA.receive(new Replica(2).update(builder().set("f", Map.of("other", text))));
    keepValue(siteA, 1);
    assertFailure(ErrorCode.TOO_LARGE, () -> siteA.save(builder().set("g", text), null));

    siteA.save(builder().set("f", 2).set("g", text), siteA.getContext());
    assertThat(siteA.record.getSizeBytes()).isLessThan(Limits.MAX_RECORD_BYTES);
  }

  @Test
  void forkRenamesTheDotsInsideAResolution() {
    siteB.update(builder().set("f", "kept"));
    siteA.update(builder().increment("f", 5));
    converge();
    siteA.save(builder().increment("f", 2), null);
    keepValue(siteA, 1);
    var fork = new Fork(siteA.actor, 1, Actor.getSalvageActor(siteA.actor));

    RecordDiff diff = Fork.rename(List.of(fork), siteA.record, siteB.record, Map.of());
    siteB.record = siteB.record.join(siteB.sequences, diff, fork.rename(siteA.sequences));

    assertFields(siteB, Map.of("f", "kept"));
    assertThat(siteB.record.hasConflicts()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void forkKeepsTheDiscardOfAnAssignment(int keptIndex) {
    siteA.update(builder().increment("f", 5));
    converge();
    siteB.save(builder().set("f", 40), siteB.getContext());
    siteA.save(builder().set("f", 60), siteA.getContext());
    converge();
    long lastCommonSequence = siteA.sequences.get(siteA.actor);
    keepValue(siteA, keptIndex);
    Value expected = siteA.read().fields();
    var fork = new Fork(siteA.actor, lastCommonSequence, Actor.getSalvageActor(siteA.actor));

    RecordDiff diff = Fork.rename(List.of(fork), siteA.record, siteB.record, Map.of());
    siteB.record = siteB.record.join(siteB.sequences, diff, fork.rename(siteA.sequences));

    assertThat((Value) siteB.read().fields()).isEqualTo(expected);
    assertThat(siteB.record.hasConflicts()).isFalse();
  }

  @Test
  void keptCounterIncludesTheIncrementsThatAForkSplitsOff() {
    siteB.update(builder().set("f", "text"));
    siteA.update(builder().increment("f", 100));
    converge();
    siteA.save(builder().increment("f", 5), null);
    keepValue(siteA, 1);
    keepValue(siteB, 0);
    var fork = new Fork(siteA.actor, 1, Actor.getSalvageActor(siteA.actor));

    RecordDiff diff = Fork.rename(List.of(fork), siteA.record, siteB.record, Map.of());
    siteB.record = siteB.record.join(siteB.sequences, diff, fork.rename(siteA.sequences));

    assertFields(siteB, Map.of("f", 105));
  }

  @Test
  void contentRepeatsLargeSharedMembersInEachObject() {
    siteA.update(builder().set("f", Map.of("result", "A")));
    siteB.update(builder().set("f", Map.of("result", "B")));
    converge();
    siteA.update(builder().set("f.scanA", "a".repeat(5 << 19)));
    siteB.update(builder().set("f.scanB", "b".repeat(5 << 19)));
    converge();

    assertThat(
            siteA.record.toContent().fields().get(FIELD).stream()
                .map(object -> object.value().asMap().keySet()))
        .hasSize(2)
        .containsOnly(Set.of("result", "scanA", "scanB"));
  }

  private static void keepValue(Replica site, int index) {
    List<String> ids = new ArrayList<>(listIds(site));
    ids.remove(index);
    site.save(builder().discard(FIELD, ids), site.getContext());
  }

  private static List<String> listIds(Replica site) {
    return site.read().conflicts().getOrDefault(FIELD, List.of()).stream()
        .map(RecordBody.Candidate::id)
        .toList();
  }

  private void converge() {
    Replica.converge(siteA, siteB);
  }
}
