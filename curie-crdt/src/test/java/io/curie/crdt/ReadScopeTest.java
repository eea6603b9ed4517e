package io.curie.crdt;

import static io.curie.crdt.RecordScenarioTest.assertFailure;
import static io.curie.crdt.RecordScenarioTest.assertFields;
import static io.curie.crdt.RecordScenarioTest.listConflictValues;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write removes only what its read returned, and a form writes exactly what its user changed. */
final class ReadScopeTest {
  private final Replica site = new Replica(0);

  /** Returns {@code context} as format version 2 encoded it. */
  static ReadContext removeScope(ReadContext context) {
    var writer = new ByteWriter();
    context.encode(writer);
    writer.array()[0] = 2;
    return ReadContext.decode(new ByteReader(writer.toByteArray()));
  }

  @Test
  void blankInputConflictsWithAnEarlierEdit() {
    site.update(builder().set("phone", "0100"));
    ReadContext context = site.getContext();
    site.update(builder().set("phone", "0199"));
    site.save(builder().form(Map.of("phone", "")), context);
    assertThat(listConflictValues(site, "phone")).containsExactly(Value.of(""), Value.of("0199"));
  }

  @Test
  void editOfARegisterConflictsWithTheCounterThatReplacedIt() {
    site.update(builder().set("doses", 5));
    ReadContext context = site.getContext();
    site.update(builder().unset("doses"));
    site.update(builder().increment("doses", 5));
    site.save(builder().form(Map.of("doses", 6)), context);
    assertThat(listConflictValues(site, "doses")).containsExactly(Value.of(5), Value.of(6));
  }

  @Test
  void editOfASelectedMemberSparesThatOfAHiddenObject() {
    setConcurrently("lab", Map.of("result", "positive"), Map.of("result", "pending"));
    var receiver = new Replica(1);
    receiver.join(site);
    receiver.receive(
        site.save(builder().form(Map.of("lab.result", "negative")), readContext("lab.result")));
    assertThat(listConflictValues(receiver, "lab"))
        .containsExactly(
            Value.from(Map.of("result", "negative")), Value.from(Map.of("result", "positive")));
  }

  @Test
  void editOfASelectedMemberLeavesEqualObjectsEqual() {
    setConcurrently("lab", Map.of("result", "pending"), Map.of("result", "pending"));
    site.save(builder().set("lab.result", "negative"), readContext("lab.result"));
    assertThat(site.record.hasConflicts()).isFalse();
  }

  @Test
  void removalOfUnselectedValuesIsRefused() {
    site.update(builder().set("address", Map.of("postcode", "30019", "street", "Elm St")));
    ReadContext context = readContext("address.postcode");
    assertFailure(
        ErrorCode.PRECONDITION_FAILED,
        () -> site.save(builder().set("address", Map.of("postcode", "30020")), context));
    assertFailure(
        ErrorCode.PRECONDITION_FAILED, () -> site.save(builder().unset("address.street"), context));
    assertFailure(ErrorCode.PRECONDITION_FAILED, () -> site.write(Mutation.DELETE, context));

    site.write(Mutation.DELETE, readContext("address.postcode", "address.street"));
    assertThat(site.record.listStoredEntries()).singleElement().matches(Entry::isTombstone);
  }

  @Test
  void nullForAPartlyReadObjectKeepsItsConflict() {
    setConcurrently(
        "contact", Map.of("city", "Rome", "phone", "0100"), Map.of("city", "Rome", "name", "Bob"));
    site.save(builder().form(Map.of("contact", Value.NULL)), readContext("contact.city"));
    assertThat(listConflictValues(site, "contact"))
        .containsExactly(Value.from(Map.of("name", "Bob")), Value.from(Map.of("phone", "0100")));
  }

  @ParameterizedTest(name = "usesEntityTag={0}")
  @ValueSource(booleans = {true, false})
  void blankInputSparesAnUnselectedFieldWithoutFingerprints(boolean usesEntityTag) {
    site.update(builder().set("phone", "0100").set("status", "open"));
    List<FieldPath> fields = List.of(FieldPath.of("status"));
    site.save(
        builder().form(Map.of("phone", "", "status", "closed")).require(Requirement.UNCHANGED),
        usesEntityTag ? site.getEntityTag(fields) : site.getContext(fields).withoutValues());
    assertFields(site, Map.of("phone", "0100", "status", "closed"));
    assertThat(site.record.hasConflicts()).isFalse();
  }

  @Test
  void contextWithoutAScopeRemovesOnlyValuesWithFingerprints() {
    setConcurrently("lab", Map.of("result", "positive"), Map.of("result", "pending"));
    ReadContext context = removeScope(readContext("lab.result", "status"));
    assertFailure(
        ErrorCode.PRECONDITION_FAILED,
        () -> site.save(builder().set("lab.result", "negative"), context));
    assertFailure(ErrorCode.PRECONDITION_FAILED, () -> site.write(Mutation.DELETE, context));

    site.save(builder().unset("status"), context.withoutValues());
    assertFields(site, Map.of("lab", Map.of("result", "pending")));
  }

  @Test
  void unchangedInputsUndoNoRemoval() {
    site.update(
        builder()
            .set("phone", "0100")
            .set("readings", List.of(Map.of("value", new BigDecimal("38.50")))));
    ReadContext context = site.getContext();
    site.update(builder().unset("phone").unset("readings"));

    site.update(builder().form(Map.of("phone", "0100")).context(new byte[0]), context);
    site.save(builder().form(Map.of("readings", List.of(Map.of("value", 38.5)))), context);
    assertFailure(
        ErrorCode.PRECONDITION_FAILED,
        () -> site.save(builder().form(Map.of("phone", "0100")), context.withoutValues()));
    assertFields(site, Map.of());
  }

  @Test
  void blankMembersOfANullFieldWriteNothing() {
    site.update(builder().set("home", null).set("work", null));
    assertThat(
            site.save(
                    builder().form(Map.of("home.city", "", "work", Map.of("city", ""))),
                    site.getContext())
                .isEmpty())
        .isTrue();
  }

  @ParameterizedTest(name = "stored={0} input={1}")
  @CsvSource({
    "38, 38.0",
    "0.00001, 1e-05",
    "1.25E7, 12500000",
    "1e30, 1000000000000000000000000000000",
    "-0.0, 0"
  })
  void reformattedNumberIsUnchanged(String stored, String input) {
    site.update(builder().set("value", new Value.NumberValue(stored)));
    assertThat(
            site.save(
                    builder().form(Map.of("value", new Value.NumberValue(input))),
                    site.getContext())
                .isEmpty())
        .isTrue();
  }

  @Test
  void keepDoesNotClearAMarkThatItsReadLacked() {
    site.update(builder().set("status", "open"));
    ReadContext deleteContext = site.getContext();
    site.update(builder().set("phone", "0100"));
    ReadContext keepContext = site.getContext();
    site.write(Mutation.DELETE, deleteContext);
    assertFailure(
        ErrorCode.PRECONDITION_FAILED, () -> site.save(builder().keep(true), keepContext));
  }

  @ParameterizedTest(name = "usesEntityTag={0}")
  @ValueSource(booleans = {true, false})
  void additionAndItsRemovalAreAChange(boolean usesEntityTag) {
    site.update(builder().set("status", "open"));
    ReadContext context = usesEntityTag ? site.getEntityTag(List.of()) : site.getContext();
    site.update(builder().add("flags", "isolated"));
    site.update(builder().remove("flags", "isolated"));
    assertFailure(
        ErrorCode.PRECONDITION_FAILED,
        () -> site.save(builder().set("status", "closed").require(Requirement.UNCHANGED), context));
  }

  @Test
  void siteIsBehindIfItHasAValueWhoseRemovalTheReaderJoined() {
    var reader = new Replica(1);
    reader.receive(site.update(builder().set("status", "open")));
    site.update(builder().set("phone", "0100"));
    Replica lagging = site.copy();
    site.update(builder().unset("phone"));
    reader.join(site);
    assertThat(lagging.isBehind(reader.getContext())).isTrue();
  }

  @Test
  void keepWithAnEditUndoesNoDelete() {
    site.update(builder().set("status", "open"));
    ReadContext context = site.getContext();
    site.write(Mutation.DELETE, null);
    Update.Builder keep = builder().keep(true).set("name", "Ann");
    assertFailure(ErrorCode.PRECONDITION_FAILED, () -> site.save(keep, context));

    site.save(builder().set("phone", "0100"), context);
    assertFailure(ErrorCode.PRECONDITION_FAILED, () -> site.save(keep, context));
  }

  private ReadContext readContext(String... fields) {
    return site.getContext(FieldPath.parseAll(List.of(fields)));
  }

  private void setConcurrently(String name, Object hidden, Object displayed) {
    site.update(builder().set("status", "open"));
    ReadContext context = site.getContext();
    site.save(builder().set(name, hidden), context);
    site.save(builder().set(name, displayed), context);
  }
}
