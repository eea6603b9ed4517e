package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldChange;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a history shows of a write, and to whom. */
final class RecordedWriteTest {
  private static final Restriction NORTH =
      new Restriction(
          List.of(new Restriction.Limit(FieldPath.of("region"), List.of(Value.of("north")))),
          List.of(FieldPath.of("name")));

  private final HistoryReplica site = new HistoryReplica(0);

  @Test
  void listsEachFieldWithItsFormerValue() {
    site.update(
        null,
        Update.builder()
            .set("status", "open")
            .set("address", Map.of("city", "Ames", "zip", 1))
            .set("note", null)
            .add("symptoms", "cough", 7)
            .increment("visits", 2));
    site.update(
        null,
        Update.builder()
            .set("status", "closed")
            .set("address", Map.of())
            .unset("note")
            .add("symptoms", "fever")
            .remove("symptoms", 7)
            .increment("visits", 3));
    site.write(null, Mutation.DELETE);

    List<HistoryEntry> entries = site.listEntries(Restriction.NONE);
    assertThat(entries)
        .extracting(entry -> entry.operation().getWireName())
        .containsExactly("delete", "update", "create");
    assertThat(entries.get(1).changes())
        .containsExactly(
            createChange("address.city", List.of("Ames"), List.of()),
            createChange("address.zip", List.of(1), List.of()),
            createChange("note", List.of(Value.NULL), List.of()),
            createChange("status", List.of("open"), List.of("closed")),
            new FieldChange(
                FieldPath.of("symptoms"),
                List.of(),
                List.of(),
                List.of(Value.of("fever")),
                List.of(Value.of(7))),
            createChange("visits", List.of(2), List.of(5)));
    assertThat(entries.getFirst().changes())
        .contains(
            createChange("address", List.of(Map.of()), List.of()),
            createChange("visits", List.of(5), List.of()));
  }

  @Test
  void listsTheValuesOfAConflictAndOfItsDiscard() {
    site.update(null, Update.builder().set("status", "new"));
    ReadContext stale = site.replica.getContext();
    site.update(null, Update.builder().set("status", "open"));
    site.write(null, Mutation.of(Update.builder().set("status", "closed").build()), stale);
    var status = FieldPath.of("status");
    RecordBody body = RecordBody.fromBytes(site.replica.record.render(null, Replica.SITE_NAMES));
    List<String> ids = List.of(body.conflicts().get(status).getFirst().id());
    Update discard = Update.builder().discard(status, ids).context(new byte[0]).build();
    site.write(null, Mutation.of(discard), site.replica.getContext());

    assertThat(site.listEntries(Restriction.NONE).subList(0, 2))
        .flatExtracting(HistoryEntry::changes)
        .containsExactly(
            createChange("status", List.of("closed", "open"), List.of("open")),
            createChange("status", List.of("open"), List.of("closed", "open")));
  }

  @Test
  void restrictedTokenSeesNeitherHiddenFieldsNorTheRecordOutsideItsWhere() {
    site.update("outside", Update.builder().set("region", "south").set("phone", 1));
    site.update("moves-in", Update.builder().set("region", "north").set("phone", 2));
    site.update("inside", Update.builder().set("name", "Ada").set("phone", 3));
    site.update("hidden", Update.builder().set("name", "Eve"));
    site.update("rewrites", Update.builder().set("region", "north"));

    List<HistoryEntry> entries = site.listEntries(NORTH);
    assertThat(entries).extracting(HistoryEntry::job).containsExactly("rewrites", "inside");
    assertThat(entries.getLast().changes())
        .containsExactly(createChange("phone", List.of(2), List.of(3)));

    site.update("moves-out", Update.builder().set("region", "south"));
    assertThat(site.listEntries(NORTH)).isEmpty();
  }

  @Test
  void creatingADeletedKeyRevealsNoFormerRecord() {
    site.update("outside", Update.builder().set("region", "south").set("phone", 1));
    site.write("deletes", Mutation.DELETE);
    site.update("creates", Update.builder().set("region", "north"));

    assertThat(site.listEntries(NORTH)).extracting(HistoryEntry::job).containsExactly("creates");
  }

  @Test
  void restrictedTokenSeesNoWriteThatWasConcurrentWithTheMove() {
    var other = new HistoryReplica(1);
    site.update("outside", Update.builder().set("region", "south").set("phone", 1));
    site.converge(other);
    site.update("moves-in", Update.builder().set("region", "north"));
    for (int phone = 2; phone < 5; phone++) {
      other.update("concurrent", Update.builder().set("phone", phone));
    }
    site.converge(other);
    other.update("inside", Update.builder().set("phone", 5));

    assertThat(other.listEntries(NORTH)).extracting(HistoryEntry::job).containsExactly("inside");
  }

  @Test
  void restrictedTokenSeesNoWriteAfterAConcurrentMoveOut() {
    var other = new HistoryReplica(1);
    site.update("creates", Update.builder().set("region", "north"));
    site.converge(other);
    other.update("moves-out", Update.builder().set("region", "south"));
    other.update("outside", Update.builder().set("phone", 1));
    for (int index = 0; index < 3; index++) {
      site.update("inside", Update.builder().set("note", index));
    }
    site.update("rewrites", Update.builder().set("region", "north"));
    site.converge(other);

    assertThat(site.listEntries(NORTH))
        .extracting(HistoryEntry::job)
        .containsExactly("rewrites", "inside", "inside", "inside", "creates");
  }

  @Test
  void omitsTheValuesOfAnOversizedMerge() {
    for (int index = 1; index < 4; index++) {
      var other = new HistoryReplica(index);
      other.update(null, Update.builder().set("scan", Integer.toString(index).repeat(7 << 19)));
      site.converge(other);
    }
    site.write("cleanup", Mutation.DELETE);

    assertThat(site.listEntries(Restriction.NONE).getFirst().valuesOmitted()).isTrue();
    assertThat(site.revert("cleanup").failure().code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  private static FieldChange createChange(String field, List<?> before, List<?> after) {
    return new FieldChange(
        FieldPath.parse(field),
        Value.from(before).asList(),
        Value.from(after).asList(),
        List.of(),
        List.of());
  }
}
