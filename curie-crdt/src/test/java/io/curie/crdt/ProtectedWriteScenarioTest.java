package io.curie.crdt;

import static io.curie.crdt.RecordScenarioTest.assertFailure;
import static io.curie.crdt.RecordScenarioTest.assertFields;
import static io.curie.crdt.RecordScenarioTest.listConflictValues;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ProtectedWriteScenarioTest {
  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);

  @ParameterizedTest
  @EnumSource(names = {"NONE", "VALUES"})
  void setOfTheValueThatWasReadConflictsWithAConcurrentSet(Mutation.Protection protection) {
    siteA.update(builder().set("result", "negative").set("lab", Map.of("result", "negative")));
    ReadContext context = siteA.getContext();
    for (String result : List.of("positive", "negative")) {
      Update update = builder().set("result", result).set("lab", Map.of("result", result)).build();
      siteA.write(Mutation.of(update, protection), context);
    }

    assertThat(listConflictValues(siteA, "result"))
        .containsExactly(Value.of("negative"), Value.of("positive"));
    assertThat(listConflictValues(siteA, "lab"))
        .map(lab -> lab.asMap().get("result"))
        .containsExactly(Value.of("negative"), Value.of("positive"));
  }

  @ParameterizedTest(name = "hasContext={0}")
  @ValueSource(booleans = {true, false})
  void setWritesUnchangedMembersElementsAndCounters(boolean hasContext) {
    siteA.update(builder().set("lab", Map.of("id", 1)).add("tags", "a").increment("doses", 2));
    converge();
    siteB.save(builder().unset("lab.id").remove("tags", "a").set("doses", 3), siteB.getContext());
    for (int count = 0; count < 2; count++) {
      siteA.save(
          builder().set("lab", Map.of("id", 1)).set("tags", List.of("a", "b")).set("doses", 2),
          hasContext ? siteA.getContext() : null);
    }
    converge();
    siteA.save(builder().add("tags", "c").increment("doses", 10), null);

    assertThat(siteA.readFields().asMap())
        .containsEntry("lab", Value.from(Map.of("id", 1)))
        .containsEntry("tags", Value.from(List.of("a", "b", "c")));
    assertThat(listConflictValues(siteA, "doses"))
        .containsExactlyInAnyOrder(Value.of(12), Value.of(13));
  }

  @ParameterizedTest(name = "usesForm={0}")
  @ValueSource(booleans = {true, false})
  void staleInputsOfAFormOrALoggedVersion3SetRevertNothing(boolean usesForm) {
    siteA.update(
        builder()
            .set("name", "Ana")
            .set("status", "open")
            .set("phone", "555")
            .set("address", Map.of("city", "Rome", "flat", 1))
            .add("symptoms", "cough", "fever")
            .increment("contacts", 2));
    converge();
    ReadContext context = siteA.getContext();
    Map<String, Object> inputs = new HashMap<>(siteA.readFields().asMap());
    siteB.update(
        builder()
            .set("status", "closed")
            .unset("phone")
            .set("address.city", "Oslo")
            .remove("symptoms", "cough")
            .add("symptoms", "ache")
            .increment("contacts", 10));
    converge();

    inputs.putAll(
        Map.of(
            "name",
            "Anna",
            "address",
            Map.of("city", "Rome", "flat", 2),
            "symptoms",
            List.of("rash", "cough"),
            "contacts",
            3));
    Update.Builder assignments = builder();
    inputs.forEach(assignments::set);
    siteA.rules = usesForm ? null : Mutation.Rules.VERSION_3;
    siteA.save(usesForm ? builder().form(inputs) : assignments, context);
    siteA.save(builder().add("symptoms", "zoster").increment("contacts", 1), null);

    assertFields(
        siteA,
        Map.of(
            "name",
            "Anna",
            "status",
            "closed",
            "address",
            Map.of("city", "Oslo", "flat", 2),
            "symptoms",
            List.of("ache", "rash", "zoster"),
            "contacts",
            14));
    assertThat(siteA.record.hasConflicts()).isFalse();
  }

  @ParameterizedTest(name = "lab={0}")
  @ValueSource(strings = {"absent", "null", "set", "other member", "concurrent text"})
  void setInsideAnObjectOfAFormIsASet(String lab) {
    siteA.update(
        switch (lab) {
          case "null" -> builder().set("lab", null);
          case "set" -> builder().add("lab.pcr.tags", "a", "old");
          case "other member" -> builder().set("lab.note", "x");
          default -> builder().set("name", "Ana");
        });
    ReadContext context = siteA.getContext();
    if (lab.equals("concurrent text")) {
      siteA.update(builder().set("lab", "pending"));
    }

    Map<String, ?> object = Map.of("pcr", Map.of("tags", Set.of("a")), "flags", Set.of(true));
    siteA.save(builder().form(Map.of("lab", object)), context);
    siteA.save(builder().add("lab.pcr.tags", "b"), null);

    assertThat(siteA.readFields().asMap().get("lab"))
        .isEqualTo(
            Value.from(Map.of("pcr", Map.of("tags", List.of("a", "b")), "flags", List.of(true))));
  }

  @Test
  void formIgnoresTrailingZerosThatAJsonLibraryDropped() {
    siteA.update(
        builder()
            .set("weight", new BigDecimal("61.50"))
            .set("dose", new BigDecimal("1.00"))
            .set("age", 10));
    siteA.save(builder().form(Map.of("weight", 61.5, "dose", 1, "age", 1)), siteA.getContext());
    assertFields(
        siteA, Map.of("weight", new BigDecimal("61.50"), "dose", new BigDecimal("1.00"), "age", 1));
  }

  @Test
  void formRemovesOnlyMembersThatItsReadDisplayed() {
    siteA.update(builder().set("address", Map.of("city", "Rome", "flat", 1, "unread", 0)));
    ReadContext context =
        siteA.record.getContext(
            siteA.sequences,
            Projection.of(FieldPath.parseAll(List.of("address.city", "address.flat"))));
    siteA.update(builder().set("address.newer", 0));
    siteA.save(builder().form(Map.of("address", Map.of("city", "Rome"))), context);
    assertFields(siteA, Map.of("address", Map.of("city", "Rome", "newer", 0, "unread", 0)));
  }

  @Test
  void formReplacesNoFieldThatItsReadDidNotSelect() {
    siteA.update(
        builder()
            .set("name", "Ana")
            .set("phone", "555")
            .set("lab.result", "positive")
            .add("symptoms", "fever")
            .increment("contacts", 2));
    Value before = siteA.readFields();
    ReadContext context =
        siteA.record.getContext(siteA.sequences, Projection.of(List.of(FieldPath.of("name"))));

    siteA.save(
        builder().form(Map.of("phone", "", "lab", Map.of("result", ""), "symptoms", List.of())),
        context);
    assertFailure(
        ErrorCode.PRECONDITION_FAILED,
        () -> siteA.save(builder().form(Map.of("contacts", 0)), context));
    assertThat(siteA.readFields()).isEqualTo(before);

    siteA.save(
        builder().form(Map.of("lab.result", "negative", "symptoms", List.of("rash"))), context);
    assertThat(siteA.readFields().asMap().get("symptoms"))
        .isEqualTo(Value.from(List.of("fever", "rash")));
    assertThat(listConflictValues(siteA, "lab.result"))
        .containsExactly(Value.of("negative"), Value.of("positive"));
  }

  @Test
  void setReplacesNoFieldThatItsReadDidNotSelect() {
    siteA.update(builder().set("name", "Ana").set("lab", "positive").set("home", Map.of("id", 1)));
    ReadContext context =
        siteA.record.getContext(siteA.sequences, Projection.of(List.of(FieldPath.of("name"))));

    siteA.save(
        builder().set("name", "Anna").set("lab", "negative").set("home", Map.of("id", 2)), context);

    assertThat(siteA.read().conflicts())
        .containsOnlyKeys(FieldPath.of("lab"), FieldPath.of("home"));
  }

  @Test
  void contextOfALostBranchDoesNotReplaceAValueThatReusesItsDot() {
    siteA.update(builder().set("lab", "pending"));
    Replica rolledBack = siteA.copy();
    siteA.update(builder().set("lab", "retest"));
    rolledBack.update(builder().set("lab", "positive"));

    rolledBack.save(builder().set("lab", "negative"), siteA.getContext());

    assertThat(listConflictValues(rolledBack, "lab"))
        .containsExactly(Value.of("negative"), Value.of("positive"));
  }

  @Test
  void formSkipsBlankInputsOfAbsentFieldsAndCreatesDeclaredSets() {
    siteA.update(builder().set("note", "old").increment("contacts", 1));
    ReadContext context = siteA.getContext();
    siteA.update(builder().set("phone", "555").add("tags", "newer"));
    siteA.save(
        builder()
            .form(
                Map.of(
                    "note",
                    "",
                    "contacts",
                    Value.NULL,
                    "phone",
                    "",
                    "tags",
                    List.of("mine"),
                    "symptoms",
                    Set.of("rash"))),
        context);
    siteA.save(builder().add("symptoms", "zoster"), null);
    assertFields(
        siteA,
        Map.of(
            "note",
            "",
            "phone",
            "555",
            "tags",
            List.of("mine", "newer"),
            "symptoms",
            List.of("rash", "zoster")));
  }

  @Test
  void inputThatALargeContextCannotClassifyIsRefused() {
    List<Integer> elements =
        new ArrayList<>(IntStream.range(0, ObservedValues.MAX_COUNT).boxed().toList());
    siteA.update(builder().add("ids", elements.toArray()).set("status", "open"));
    ReadContext context = siteA.getContext();
    List<Integer> extended = new ArrayList<>(elements);
    extended.add(-1);
    siteA.update(builder().add("ids", -2));
    siteA.save(builder().form(Map.of("ids", extended)), context);
    siteA.update(builder().remove("ids", 0));

    siteA.save(builder().form(Map.of("ids", elements, "status", "closed")), context);
    assertFailure(
        ErrorCode.PRECONDITION_FAILED,
        () -> siteA.save(builder().form(Map.of("ids", extended)), context));
    elements.set(0, -1);
    elements.addFirst(-2);
    assertFields(siteA, Map.of("ids", elements, "status", "closed"));
  }

  @Test
  void contextWithoutValuesComparesWithTheObservedEntriesThatRemain() {
    siteA.update(builder().set("a", 1).set("b", 1).set("c", 1));
    ReadContext context = siteA.getContext().withoutValues();
    siteA.update(builder().set("c", 2));
    assertFailure(
        ErrorCode.PRECONDITION_FAILED, () -> siteA.save(builder().form(Map.of("c", 1)), context));
    assertThat(siteA.save(builder().form(Map.of("a", 1, "b", 3)), context).listEntries())
        .hasSize(1);
    assertFields(siteA, Map.of("a", 1, "b", 3, "c", 2));
  }

  @Test
  void fieldsKeepTheirTypesAndTheirConflictingTypes() {
    siteA.update(builder().add("set", "x").increment("map.counter", 1).set("text", "t"));
    siteB.update(builder().set("set", "register"));
    converge();
    for (Update.Builder update :
        List.of(
            builder().set("map.counter", "2"),
            builder().set("map", Map.of("counter", 1.5)),
            builder().set("map", 1),
            builder().set("text", Map.of()))) {
      assertFailure(ErrorCode.TYPE_MISMATCH, () -> siteA.save(update, siteA.getContext()));
    }
    siteA.save(builder().add("set", "y"), null);
    assertThat(listConflictValues(siteA, "set"))
        .containsExactly(Value.from(List.of("x", "y")), Value.of("register"));
  }

  @Test
  void objectThatIsNotDisplayedStillEditsItsSetsAndCounters() {
    siteA.update(builder().add("lab.tests", "a").increment("lab.count", 5));
    converge();
    siteA.save(
        builder().set("lab", Map.of("name", "A", "tests", List.of("a", "b"), "count", 6)),
        siteA.getContext());
    siteB.clockMillis += 100;
    siteB.save(
        builder().set("lab", Map.of("name", "B", "tests", List.of("a"), "count", 7)),
        siteB.getContext());
    converge();
    assertFields(siteA, Map.of("lab", Map.of("name", "B", "tests", List.of("a", "b"), "count", 7)));
    assertThat(listConflictValues(siteA, "lab.count")).containsExactly(Value.of(7), Value.of(6));
  }

  @Test
  void formEditsARegisterThatIsAMapInAHiddenObject() {
    siteA.update(builder().set("lab", Map.of("result", Map.of("code", 1))));
    siteB.update(builder().set("lab", Map.of("result", "pending")));
    converge();
    siteA.save(builder().form(Map.of("lab", Map.of("result", "positive"))), siteA.getContext());
    assertThat(listConflictValues(siteA, "lab"))
        .containsExactly(
            Value.from(Map.of("result", "positive")),
            Value.from(Map.of("result", Map.of("code", 1))));
  }

  @Test
  void staleDiscardRestoresNothingAndSparesNewerValues() {
    siteA.update(builder().add("f", "x", "y"));
    siteB.update(builder().set("f", "first"));
    siteA.join(siteB);
    ReadContext context = siteA.getContext();
    Update.Builder discard = createDiscard("f", 1);
    siteA.save(builder().remove("f", "x"), null);
    assertThat(siteA.save(discard, context).listEntries())
        .allMatch(entry -> entry.isResolution() || entry.isRemoval());
    siteA.receive(siteB.update(builder().set("f", "second")));
    siteA.save(discard, context);
    assertThat(listConflictValues(siteA, "f"))
        .containsExactly(Value.from(List.of("y")), Value.of("second"));
  }

  @Test
  void keepingTheDisplayedValueDoesNotUndoAConcurrentRemoval() {
    siteA.update(builder().set("f", 1));
    siteB.update(builder().set("f", 2));
    converge();

    siteA.save(createDiscard("f", 1), siteA.getContext());
    siteB.update(builder().unset("f"));
    converge();

    assertFields(siteA, Map.of());
  }

  /** Both branches of a rollback give their value the same dot. */
  @Test
  void idFromBeforeARejoinNamesTheSameValueAfterIt() {
    siteB.update(builder().set("f", "remote"));
    Replica rolledBack = siteA.copy();
    rolledBack.clockMillis += 1000;
    rolledBack.update(builder().set("f", "salvaged"));
    rolledBack.join(siteB);
    String id = rolledBack.read().conflicts().get(FieldPath.of("f")).getFirst().id();
    siteA.update(builder().set("f", "replicated"));
    siteA.join(siteB);
    var fork = new Fork(siteA.actor, 0, Actor.getSalvageActor(siteA.actor));
    RecordDiff salvage = Fork.rename(List.of(fork), rolledBack.record, siteA.record, Map.of());
    siteA.record = siteA.record.join(siteA.sequences, salvage, fork.rename(rolledBack.sequences));

    siteA.save(builder().discard(FieldPath.of("f"), List.of(id)), siteA.getContext());

    assertThat(listConflictValues(siteA, "f"))
        .containsExactlyInAnyOrder(Value.of("remote"), Value.of("replicated"));
  }

  @Test
  void idOfAValueThatWasWrittenAgainBeforeTheContextIsRefused() {
    siteA.update(builder().set("f", 1));
    siteB.update(builder().set("f", 2));
    siteA.join(siteB);
    Update.Builder discard = createDiscard("f", 0);
    siteA.receive(siteB.update(builder().set("f", 2)));

    assertFailure(ErrorCode.PRECONDITION_FAILED, () -> siteA.save(discard, siteA.getContext()));
  }

  @Test
  void discardWithMistypedFieldOrIdIsRefused() {
    siteA.update(builder().add("f", "x"));
    siteB.update(builder().set("f", "negative"));
    converge();
    for (Update.Builder discard :
        List.of(
            builder().discard(FieldPath.of("g"), List.of("set")),
            builder().discard(FieldPath.of("f"), List.of("negative")))) {
      assertFailure(ErrorCode.INVALID_REQUEST, () -> siteA.save(discard, siteA.getContext()));
    }
  }

  @ParameterizedTest(name = "keptIndex={0}")
  @ValueSource(ints = {0, 1})
  void discardOfTheLastValueIsRefused(int keptIndex) {
    siteA.update(builder().set("f", 1));
    siteB.update(builder().set("f", 2));
    converge();
    ReadContext context = siteA.getContext();
    Update.Builder opposite = createDiscard("f", keptIndex);
    siteA.save(createDiscard("f", 1 - keptIndex), context);
    assertFailure(ErrorCode.PRECONDITION_FAILED, () -> siteA.save(opposite, context));
  }

  @Test
  void staleKeepDoesNotRecreateADeletedRecord() {
    siteA.update(builder().set("a", 1));
    ReadContext context = siteA.getContext();
    siteA.write(Mutation.DELETE, null);
    assertFailure(ErrorCode.PRECONDITION_FAILED, () -> siteA.save(builder().keep(true), context));
  }

  @Test
  void keepConcurrentWithDeleteStaysListedUntilConfirmed() {
    siteB.receive(siteA.update(builder().set("a", 1)));
    siteA.write(Mutation.DELETE, null);
    siteB.update(builder().set("b", 2));
    converge();
    siteA.save(builder().keep(true), siteA.getContext());
    assertThat(siteA.record.hasConflicts()).isFalse();
    Replica emptied = siteA.copy();
    emptied.save(builder().unset("b"), emptied.getContext());
    assertThat(emptied.record.hasConflicts()).isFalse();

    siteA.receive(siteB.write(Mutation.DELETE, siteB.getContext()));
    converge();
    for (Replica site : List.of(siteA, siteB)) {
      assertThat(site.record.hasConflicts()).isTrue();
      assertThat(siteA.read().deletedConcurrently()).isTrue();
    }
    siteB.receive(siteA.save(builder().keep(true), siteA.getContext()));
    assertThat(siteB.record.hasConflicts()).isFalse();
  }

  private Update.Builder createDiscard(String name, int index) {
    FieldPath path = FieldPath.of(name);
    return builder()
        .discard(
            path, List.of(siteA.read().conflicts().getOrDefault(path, List.of()).get(index).id()));
  }

  private void converge() {
    Replica.converge(siteA, siteB);
  }
}
