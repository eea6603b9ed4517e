package io.curie.crdt;

import static io.curie.crdt.RecordScenarioTest.assertFields;
import static io.curie.crdt.RecordScenarioTest.listConflictValues;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Requirement;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every member of concurrent objects is visible, and a discard removes only what it names. */
final class ObjectConflictTest {
  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);

  @ParameterizedTest(name = "otherTest={0}")
  @ValueSource(strings = {"PCR", "antigen"})
  void editOfAMemberDoesNotMaskThatOfAConcurrentObject(String otherTest) {
    Map<String, String> positive = Map.of("test", "PCR", "result", "positive");
    siteA.update(builder().set("lab", positive));
    siteB.update(builder().set("lab", Map.of("test", otherTest, "result", "pending")));
    siteB.update(builder().set("lab.result", "negative"));
    converge();
    assertThat(listConflictValues(siteA, "lab"))
        .containsExactly(
            Value.from(Map.of("test", otherTest, "result", "negative")), Value.from(positive));
    assertThat(new ConflictFilter(FieldPath.parse("lab.result")).test(siteA.record)).isTrue();
    assertThat(
            new IndexTerms(List.of(FieldPath.parse("lab.result")))
                .extract(siteA.record)
                .conflicting())
        .hasSize(2);

    discardValue(siteA, "lab", Map.of("test", otherTest, "result", "negative"));
    assertFields(siteA, Map.of("lab", positive));
    assertThat(siteA.record.hasConflicts()).isFalse();
  }

  @Test
  void discardInsideEqualObjectsAppliesToAll() {
    setConcurrently(
        "lab",
        Map.of("result", "pending"),
        "lab",
        Map.of("result", "pending"),
        "lab.result",
        "negative");
    discardValue(siteA, "lab.result", "pending");
    assertThat(siteA.record.hasConflicts()).isFalse();
  }

  @Test
  void discardDoesNotRepeatAnOverruledOne() {
    setConcurrently(
        "home",
        Map.of("street", "Elm"),
        "home",
        Map.of("street", "Oak", "flat", 1),
        "home.flat",
        2);
    discardValue(siteA, "home", Map.of("street", "Oak", "flat", 2));
    discardValue(siteB, "home", Map.of("street", "Elm", "flat", 2));
    discardValue(siteB, "home.flat", 1);
    converge();
    discardValue(siteA, "home", Map.of("street", "Elm", "flat", 2));
    assertFields(siteA, Map.of("home", Map.of("street", "Oak", "flat", 2)));
  }

  @Test
  void secondDiscardKeepsACounterWhoseSiblingWasDiscarded() {
    siteA.update(builder().increment("contacts.home", 2).increment("contacts.work", 1));
    siteB.update(builder().set("contacts", "unknown"));
    converge();
    discardValue(siteB, "contacts", Map.of("home", 2, "work", 1));
    siteA.update(builder().increment("contacts.home", 17));
    converge();
    discardValue(siteA, "contacts", "unknown");
    assertFields(siteA, Map.of("contacts", Map.of("home", 17)));
  }

  @Test
  void unsetRemovesTheReadIncrementsOfADiscardedCounter() {
    siteA.update(builder().increment("contacts", 2));
    ReadContext context = siteA.getContext();
    siteA.update(builder().increment("contacts", 8));
    siteB.update(builder().set("contacts", "unknown"));
    converge();
    discardValue(siteA, "contacts", 10);
    siteA.save(builder().unset("contacts"), context);
    discardValue(siteB, "contacts", "unknown");
    converge();
    assertFields(siteA, Map.of("contacts", 8));
  }

  @Test
  void formRemovesTheReadElementsOfADiscardedSet() {
    siteA.update(builder().add("allergies", "latex", "nuts"));
    ReadContext context = siteA.getContext();
    siteB.update(builder().set("allergies", "unknown"));
    converge();
    discardValue(siteA, "allergies", List.of("latex", "nuts"));
    siteA.save(builder().form(Map.of("allergies", List.of("nuts"))), context);
    discardValue(siteB, "allergies", "unknown");
    converge();
    assertFields(siteA, Map.of("allergies", List.of("nuts")));
  }

  @Test
  void concurrentDiscardsThatKeepACommonValueBothApply() {
    setConcurrently("status", "a", "status", "b", "status", "c");
    discardValue(siteA, "status", "b");
    discardValue(siteB, "status", "c");
    converge();
    assertFields(siteA, Map.of("status", "a"));
    assertThat(siteA.record.hasConflicts()).isFalse();
  }

  @Test
  void keptObjectKeepsAMemberThatLostToThatOfADiscardedObject() {
    setConcurrently(
        "lab",
        Map.of("test", "PCR"),
        "lab",
        Map.of("result", "negative"),
        "lab.result",
        "positive");
    discardValue(siteA, "lab", Map.of("result", "positive"));
    discardValue(siteB, "lab.result", "positive");
    converge();
    assertFields(siteB, Map.of("lab", Map.of("test", "PCR", "result", "positive")));
  }

  @Test
  void memberThatBothSitesDiscardedStaysDiscarded() {
    setConcurrently(
        "lab",
        Map.of("result", "open"),
        "lab",
        Map.of("result", "negative"),
        "lab.result",
        "positive");
    discardValue(siteA, "lab.result", "positive");
    discardValue(siteA, "lab", Map.of("result", "open"));
    discardValue(siteB, "lab", Map.of("result", "positive"));
    converge();
    assertThat(siteB.read().conflicts()).containsOnlyKeys(FieldPath.of("lab"));
  }

  @Test
  void discardsLeaveAValueAfterTheKeptOneWasReplaced() {
    siteA.update(builder().set("status", "a"));
    ReadContext context = siteA.getContext();
    siteB.update(builder().set("status", "b"));
    converge();
    discardValue(siteA, "status", "b");
    siteB.save(builder().set("status", "c"), context);
    discardValue(siteB, "status", "c");
    converge();
    assertThat(siteA.read().fields().get("status")).isNotNull();
  }

  @Test
  void discardOfAMapThatHasBecomeAnObjectIsRefused() {
    siteA.update(builder().set("lab.result", "positive"));
    siteB.update(builder().set("lab", "unknown"));
    converge();
    FieldPath path = FieldPath.of("lab");
    ReadContext context = siteA.getContext();
    siteA.receive(new Replica(2).update(builder().set("lab", Map.of("test", "PCR"))));
    assertThatThrownBy(() -> siteA.save(builder().discard(path, List.of("map")), context))
        .hasMessageContaining("read the record again");
  }

  @Test
  void blankMemberOfANullObjectWritesNothing() {
    siteA.update(builder().set("lab", null));
    assertThat(siteA.save(builder().form(Map.of("lab.result", "")), siteA.getContext()).isEmpty())
        .isTrue();
  }

  @Test
  void survivingEditOfAnEmptyRecordIsTheDiscardedWrite() {
    siteA.update(builder().set("status", "a"));
    ReadContext context = siteA.getContext();
    siteB.join(siteA);
    siteA.save(builder().set("status", "b"), context);
    context = siteA.getContext();
    Delta edit = siteB.update(builder().set("status", "c"));
    converge();
    siteA.clockMillis += 1000;
    discardValue(siteA, "status", "c");
    siteA.write(Mutation.DELETE, context);
    assertThat(siteA.read().survivingEdit())
        .isEqualTo(new RecordBody.SurvivingEdit("site1", edit.getTimestampMillis()));
  }

  @ParameterizedTest(name = "survivedDelete={0}")
  @ValueSource(booleans = {true, false})
  void flagsOfAConcurrentKeepAndUnsetConverge(boolean survivedDelete) {
    siteA.update(builder());
    ReadContext context = siteA.getContext();
    if (survivedDelete) {
      siteA.write(Mutation.DELETE, null);
    }
    siteA.save(builder().set("phone", "0100"), context);
    converge();
    Delta keep = siteA.save(builder().keep(true), siteA.getContext());
    siteA.receive(siteB.save(builder().unset("phone"), siteB.getContext()));
    siteB.receive(keep);
    assertThat(List.of(siteA.record.hasConflicts(), siteB.record.hasConflicts()))
        .containsOnly(false);
  }

  @Test
  void flagsConvergeAfterAKeepOfVersion2() {
    siteB.receive(siteA.update(builder().set("phone", "0100")));
    Delta keep =
        siteA.write(
            new Mutation.Edit(
                List.of(), true, Requirement.NONE, Protection.VALUES, Mutation.Rules.VERSION_2),
            null);
    siteA.receive(siteB.update(builder().unset("phone")));
    siteB.receive(keep);
    assertThat(siteB.record.hasConflicts()).isEqualTo(siteA.record.hasConflicts());
  }

  @Test
  void survivingEditIsNotADiscard() {
    siteA.update(builder());
    ReadContext context = siteA.getContext();
    siteA.write(Mutation.DELETE, null);
    siteA.save(builder().set("status", "a"), context);
    Delta edit = siteA.save(builder().set("status", "b"), context);
    converge();
    siteB.clockMillis += 1000;
    discardValue(siteB, "status", "a");
    assertThat(siteB.read().survivingEdit())
        .isEqualTo(new RecordBody.SurvivingEdit("site0", edit.getTimestampMillis()));
  }

  /** The arguments alternate between a dotted name and its value. */
  private void setConcurrently(Object... namesAndValues) {
    siteA.update(builder());
    ReadContext context = siteA.getContext();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      siteA.save(builder().set((String) namesAndValues[index], namesAndValues[index + 1]), context);
    }
    converge();
  }

  private static void discardValue(Replica site, String name, Object value) {
    FieldPath path = FieldPath.parse(name);
    List<String> ids =
        site.read().conflicts().getOrDefault(path, List.of()).stream()
            .filter(each -> each.value().equals(Value.from(value)))
            .map(Candidate::id)
            .toList();
    assertThat(ids).hasSize(1);
    site.save(builder().discard(path, ids), site.getContext());
  }

  private void converge() {
    Replica.converge(siteA, siteB);
  }
}
