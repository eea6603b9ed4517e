package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A number that is assigned to a counter does not become a difference from a removed value. */
final class CounterAssignmentTest {
  private static final FieldPath FIELD = FieldPath.of("count");

  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);

  @ParameterizedTest
  @CsvSource({"7", "2"})
  void setOfAConflictSurvivesADiscardOfItsCounter(int value) {
    ReadContext context = createConflict();
    siteA.save(builder().discard(FIELD, List.of("counter")), context);
    siteA.save(builder().set("count", value), context);
    siteB.save(builder().set("count", value), context);
    assertOnlyValue(value);
  }

  @ParameterizedTest
  @CsvSource({"3,4", "-5,0", "3,3"})
  void resolutionsOfDifferentReadsKeepEveryIncrement(int amountA, int amountB) {
    createConflict();
    siteA.save(builder().increment("count", amountA), null);
    siteB.save(builder().increment("count", amountB), null);
    siteA.save(builder().set("count", 2 + amountA), siteA.getContext());
    siteB.save(builder().set("count", 2 + amountB), siteB.getContext());
    assertOnlyValue(2 + amountA + amountB);
  }

  @Test
  void setOfTheRegisterThatADiscardKeptSucceeds() {
    ReadContext context = createConflict();
    siteA.save(builder().discard(FIELD, List.of("counter")), context);
    siteA.save(builder().set("count", 7), context);
    assertOnlyValue(7);
  }

  @ParameterizedTest
  @CsvSource({"set,form,7,7", "form,set,7,7", "form,form,7,7", "form,form,3,4"})
  void formThatChoosesTheConflictingNumberCountsOnce(
      String first, String second, int value, int expected) {
    ReadContext context = createConflict();
    for (String part : List.of(first, second)) {
      siteA.save(
          part.equals("set")
              ? builder().set("count", value)
              : builder().form(Map.of("count", value)),
          context);
    }
    assertThat(siteA.read().fields().get(FIELD)).isEqualTo(Value.of(expected));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formsNumberSurvivesAConcurrentRemoval(boolean isAssigned) {
    createCounter(isAssigned);
    siteA.save(builder().form(Map.of("count", 3)), siteA.getContext());
    siteB.save(builder().form(Map.of("count", Value.NULL)), siteB.getContext());
    assertOnlyValue(3);

    siteA.save(builder().form(Map.of("count", 4)), siteA.getContext());
    siteB.save(builder().increment("count", 10), null);
    assertOnlyValue(14);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formsDifferenceAddsToOtherFormsAndToAnAssignment(boolean isAssigned) {
    createCounter(isAssigned);
    ReadContext context = siteA.getContext();
    for (Replica site : List.of(siteA, siteA, siteB)) {
      site.save(builder().form(Map.of("count", 6)), context);
    }
    assertOnlyValue(8);

    siteB.save(builder().set("count", 20), siteB.getContext());
    siteA.clockMillis += 1000;
    siteA.save(builder().form(Map.of("count", 10)), siteA.getContext());
    assertOnlyValue(22);
    assertThat(siteA.record.listStoredEntries()).filteredOn(Counters::isBase).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"VERSION_4,6", "VERSION_5,3"})
  void formsThatEnterOneNumberInANewCounterAssignIt(Mutation.Rules rules, int expected) {
    siteA.update(builder().keep(true));
    siteB.join(siteA);
    for (Replica site : List.of(siteA, siteB)) {
      site.rules = rules;
      var input = new TypedValue(TypedValue.Type.COUNTER, Value.of(3));
      site.save(builder().formInput(FIELD, input), site.getContext());
    }
    assertOnlyValue(expected);
  }

  @Test
  void baseDoesNotHideAnAssignmentSinceTheRead() {
    createCounter(/* isAssigned= */ false);
    ReadContext first = siteA.getContext();
    siteA.save(builder().form(Map.of("count", 49)), first);
    ReadContext second = siteA.getContext();
    siteA.save(builder().set("count", 1000), first);

    assertThatThrownBy(() -> siteA.save(builder().form(Map.of("count", 25)), second))
        .hasMessageContaining("since its read");
  }

  /** Gives both sites the counter 5. */
  private void createCounter(boolean isAssigned) {
    siteA.update(builder().increment("count", 5));
    if (isAssigned) {
      siteA.save(builder().set("count", 5), siteA.getContext());
    }
    siteB.join(siteA);
  }

  @Test
  void formChoosesAListedNumberByValue() {
    siteA.update(builder().increment("count", 2));
    siteB.update(builder().set("count", new BigDecimal("70.0")));
    Replica.converge(siteA, siteB);

    for (Replica site : List.of(siteA, siteB)) {
      site.save(builder().form(Map.of("count", 70)), site.getContext());
    }

    assertOnlyValue(70);
  }

  @Test
  void formWithAContextOfVersion2CannotEditACounterInConflict() {
    ReadContext context = ReadScopeTest.removeScope(createConflict());

    assertThatThrownBy(() -> siteA.save(builder().form(Map.of("count", 7)), context))
        .hasMessageContaining("earlier release");
  }

  @Test
  void editOfAReplacedCounterIsRefused() {
    ReadContext context = createConflict();
    siteA.save(builder().set("count", 7), context);

    assertThatThrownBy(() -> siteA.save(builder().form(Map.of("count", 9)), context))
        .hasMessageContaining("read the record again");

    assertOnlyValue(7);
  }

  @ParameterizedTest
  @CsvSource({"false,7", "true,7", "false,2", "true,2"})
  void resolutionSurvivesConcurrentRemovals(boolean isSameSite, int value) {
    ReadContext context = createConflict();
    Replica other = isSameSite ? siteA : siteB;
    siteA.save(builder().set("count", value), context);

    other.save(builder().form(Map.of("count", Value.NULL)), context);
    other.save(builder().unset("count"), context);
    other.write(Mutation.DELETE, context);
    siteA.join(other);

    assertThat(siteA.readFields()).isEqualTo(Value.from(Map.of("count", value)));
  }

  @ParameterizedTest
  @CsvSource({"false,9", "true,9", "false,2", "true,2"})
  void differentResolutionsLeaveTheChosenNumbers(boolean isSameSite, int value) {
    ReadContext context = createConflict();
    siteA.save(builder().set("count", 7), context);
    (isSameSite ? siteA : siteB).save(builder().set("count", value), context);

    siteA.join(siteB);

    assertThat(siteA.read().conflicts().get(FIELD))
        .map(RecordBody.Candidate::value)
        .containsExactlyInAnyOrder(Value.of(7), Value.of(value));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsOfOneAssignmentEachDoNotLeaveTheirIncrementsAsAValue(boolean isSameSite) {
    ReadContext first = createConflict();
    List.of("none", 7, 9).forEach(value -> siteA.save(builder().set("count", value), first));
    siteA.save(builder().increment("count", 3), null);
    siteB.join(siteA);
    ReadContext second = siteA.getContext();
    List<RecordBody.Candidate> listed = siteA.read().conflicts().get(FIELD);

    siteA.save(builder().discard(FIELD, List.of(listed.get(0).id())), second);
    (isSameSite ? siteA : siteB)
        .save(builder().discard(FIELD, List.of(listed.get(1).id())), second);
    siteA.join(siteB);

    assertThat(siteA.record.toContent().fields().get(FIELD))
        .map(TypedValue::value)
        .isEqualTo(Value.from(isSameSite ? List.of("none") : List.of(12, 10, "none")).asList());
  }

  @Test
  void salvagedResolutionIncludesBothPartsOfARunThatSpansTheFork() {
    createConflict();
    Replica lost = siteA.copy();
    lost.save(builder().increment("count", 10), null);
    lost.save(builder().set("count", 12), lost.getContext());
    lost.save(builder().increment("count", 100), null);
    siteB.save(builder().increment("count", 1000), null);
    var fork = new Fork(siteA.actor, 1, Actor.getSalvageActor(siteA.actor));

    RecordDiff renamed = Fork.rename(List.of(fork), lost.record, siteA.record, Map.of());
    siteA.record = siteA.record.join(siteA.sequences, renamed, fork.rename(lost.sequences));
    siteA.sequences = siteA.sequences.max(fork.rename(lost.sequences));

    assertOnlyValue(1112);
  }

  @Test
  void copiesOnBothBranchesOfARollbackStayAssignments() {
    siteA.update(builder().increment("count", 5));
    Replica lost = siteA.copy();
    copyCounter(lost, 7);
    lost.update(builder().increment("count", 100));
    copyCounter(siteA, 9);
    var fork = new Fork(siteA.actor, 1, Actor.getSalvageActor(siteA.actor));

    RecordDiff renamed = Fork.rename(List.of(fork), lost.record, siteA.record, Map.of());
    siteA.record = siteA.record.join(siteA.sequences, renamed, fork.rename(lost.sequences));

    assertThat(siteA.read().conflicts().get(FIELD))
        .map(RecordBody.Candidate::value)
        .containsExactlyInAnyOrder(Value.of(107), Value.of(109));
  }

  @Test
  void equalResolutionsCountOnceAndKeepAConcurrentIncrement() {
    ReadContext context = createConflict();
    siteA.save(builder().increment("count", 100), null);
    siteA.save(builder().set("count", 7), context);
    siteB.save(builder().set("count", 7), context);
    assertOnlyValue(107);
  }

  @Test
  void editOfARemovedCounterIsRefused() {
    siteA.update(builder().increment("count", 5));
    ReadContext context = siteA.getContext();
    siteA.save(builder().unset("count"), context);
    assertThat(siteA.save(builder().form(Map.of("count", 5)), context).isEmpty()).isTrue();
    assertThatThrownBy(() -> siteA.save(builder().form(Map.of("count", 3)), context))
        .hasMessageContaining("read the record again");
  }

  @Test
  void editIsRefusedAfterACopyHasRecreatedTheCounter() {
    siteA.update(builder().increment("count", 5));
    ReadContext context = siteA.getContext();
    siteA.save(builder().unset("count"), context);
    copyCounter(siteA, 1);
    assertThatThrownBy(() -> siteA.save(builder().form(Map.of("count", 3)), context))
        .hasMessageContaining("read the record again");
  }

  @Test
  void setsOfTheReadNumberChangeNoSum() {
    Seeds.runEach(
        300,
        seed -> {
          var random = new Random(seed * 0x9E3779B97F4A7C15L);
          Replica[] sites = {new Replica(0), new Replica(1), new Replica(2)};
          var registerSite = new Replica(3);
          long sum = 0;
          for (int step = 0; step < 20; step++) {
            Replica site = sites[random.nextInt(sites.length)];
            int amount = random.nextInt(-5, 10);
            sum += amount;
            site.save(builder().increment("count", amount), null);
            registerSite.update(builder().set("count", "unknown"));
            site.join(registerSite);
            Replica read = site.copy();
            site.join(sites[random.nextInt(sites.length)]);
            site.save(builder().set("count", read.read().fields().get(FIELD)), read.getContext());
          }
          Replica.converge(sites);
          assertThat(sites[0].read().fields().get(FIELD)).isEqualTo(Value.of(sum));
        });
  }

  @Test
  void formAddsItsDifferenceToAnImportedEdit() {
    siteA.update(builder().increment("count", 5));
    ReadContext context = siteA.getContext();
    FieldEdit imported = new FieldEdit.IdempotentIncrement(FIELD, 75, 1);
    siteA.write(Mutation.of(new Update(List.of(imported), false, null, Requirement.NONE)), null);
    siteA.save(builder().form(Map.of("count", 6)), context);
    assertOnlyValue(81);
  }

  @Test
  void numberForAnAbsentFieldConflictsWithANewerCounter() {
    siteA.update(builder());
    ReadContext context = siteA.getContext();
    siteA.update(builder().increment("count", 3));
    siteA.save(builder().set("count", 5), context);
    assertThat(siteA.read().conflicts().getOrDefault(FIELD, List.of()))
        .map(RecordBody.Candidate::value)
        .containsExactly(Value.of(3), Value.of(5));
  }

  private static void copyCounter(Replica site, int value) {
    var put =
        new FieldEdit.Put(FIELD, new TypedValue(TypedValue.Type.COUNTER, Value.of(value)), false);
    site.write(
        new Mutation.Edit(List.of(put), false, Requirement.NONE, Mutation.Protection.VALUES),
        site.getContext());
  }

  private ReadContext createConflict() {
    siteA.update(builder().increment("count", 2));
    siteB.update(builder().set("count", 7));
    Replica.converge(siteA, siteB);
    return siteA.getContext();
  }

  private void assertOnlyValue(int expected) {
    Replica.converge(siteA, siteB);
    assertThat(siteB.readFields()).isEqualTo(Value.from(Map.of("count", expected)));
    assertThat(siteB.record.hasConflicts()).isFalse();
  }

  @Test
  void assignmentOfAFormsNumberIncludesTheDiscardedIncrementsThatReturn() {
    var first = new Replica(0);
    var second = new Replica(1);
    var other = new Replica(2);
    FieldPath path = FieldPath.of("count");
    first.update(Update.builder().increment("count", 1));
    other.update(Update.builder().set("count", "text"));
    first.join(other);
    second.join(first);
    second.save(Update.builder().form(Map.of("count", 3)), second.getContext());
    first.save(Update.builder().discard(path, List.of("counter")), first.getContext());
    first.join(second);
    ReadContext read = first.getContext();
    String textId = second.read().conflicts().get(path).getLast().id();
    second.save(Update.builder().discard(path, List.of(textId)), second.getContext());
    second.join(first);

    second.save(Update.builder().set("count", 3), read);

    assertThat(second.read().fields().get(path)).isEqualTo(Value.of(3));
  }
}
