package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Requirement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A keep lifts the mark only of the deletes that its read saw. */
final class KeepTest {
  private final Replica site = new Replica(0);

  @Test
  void concurrentDeleteMarksTheEditOfAKeep() {
    createRecord(/* isMarked= */ false);
    assertDeleteMarksRecord("phone", Protection.VALUES);
  }

  @Test
  void secondDeleteMarksARecordWhoseKeepReplacedEveryField() {
    createRecord(/* isMarked= */ true);
    assertDeleteMarksRecord("name", Protection.VALUES);
  }

  @Test
  void keptRecordStaysUnmarkedWhenItsFieldsAreReplaced() {
    createRecord(/* isMarked= */ true);
    site.save(builder().keep(true), site.getContext());
    site.save(builder().set("name", "Anna"), site.getContext());
    assertThat(site.record.hasConflicts()).isFalse();
  }

  @Test
  void concurrentDeleteMarksAnEditOfTheLastConfirmedField() {
    createRecord(/* isMarked= */ true);
    site.save(builder().keep(true), site.getContext());
    site.save(builder().set("phone", "0100"), site.getContext());
    ReadContext context = site.getContext();
    site.save(builder().set("name", "Anna"), context);
    assertThat(site.record.hasConflicts()).isFalse();
    site.write(Mutation.DELETE, context);
    assertThat(site.read().deletedConcurrently()).isTrue();
  }

  @Test
  void concurrentEditsOfAKeptRecordDoNotMarkIt() {
    createRecord(/* isMarked= */ true);
    site.save(builder().set("phone", "0100"), site.getContext());
    site.save(builder().keep(true), site.getContext());
    var other = new Replica(1);
    other.join(site);
    site.save(builder().set("name", "Anna"), site.getContext());
    other.save(builder().set("phone", "0199"), other.getContext());
    site.join(other);
    assertThat(site.read().deletedConcurrently()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "VALUES"})
  void deleteInAnotherSiteMarksAKeptRecordUntilTheNextKeep(Protection protection) {
    createRecord(/* isMarked= */ true);
    var other = new Replica(1);
    other.join(site);
    Mutation keep = Mutation.of(builder().keep(true).set("name", "Anna").build(), protection);
    site.write(keep, site.getContext());
    other.write(Mutation.DELETE, other.getContext());
    assertThat(other.record.isPresent()).isFalse();
    Replica.converge(site, other);
    other.record = other.record.pruneFloors((_, _) -> true);
    assertThat(other.read().deletedConcurrently()).isTrue();

    other.receive(site.write(keep, site.getContext()));
    assertThat(other.record.hasConflicts()).isFalse();
    assertThat(other.record.hasOrphanFloors()).isFalse();
  }

  @Test
  void keepRemovesATombstoneThatOnlyItsOwnSiteHasPruned() {
    createRecord(/* isMarked= */ true);
    ReadContext context = site.getContext();
    site.write(Mutation.DELETE, context);
    var other = new Replica(1);
    other.join(site);
    site.record = site.record.pruneFloors((_, _) -> true);
    assertThat(site.record.isEmpty()).isTrue();

    other.receive(site.save(builder().set("phone", "0100"), context));
    other.receive(site.save(builder().keep(true), null));
    assertThat(other.record.hasConflicts()).isFalse();
  }

  @Test
  void keepIsRefusedAfterASecondDeleteThatLeftAReadField() {
    createRecord(/* isMarked= */ true);
    ReadContext first = site.getContext();
    site.save(builder().set("phone", "0100"), first);
    ReadContext second = site.getContext();
    site.write(Mutation.DELETE, first);
    assertThatThrownBy(() -> site.save(builder().keep(true), second))
        .hasMessageContaining("was deleted");
  }

  @Test
  void keepOverrulesOnlyOneOfTwoFirstDeletes() {
    site.update(builder());
    ReadContext context = site.getContext();
    site.update(builder().set("name", "Ann"));
    var other = new Replica(1);
    other.join(site);
    other.write(Mutation.DELETE, null);
    site.write(Mutation.DELETE, context);
    site.save(builder().keep(true).set("phone", "0100"), site.getContext());
    site.join(other);
    assertThat(site.read().deletedConcurrently()).isTrue();
  }

  @Test
  void concurrentUnsetsOfAKeptRecordDoNotMarkIt() {
    createRecord(/* isMarked= */ true);
    site.save(builder().keep(true).set("phone", "0100"), site.getContext());
    var other = new Replica(1);
    other.join(site);
    site.save(builder().unset("name"), site.getContext());
    other.save(builder().unset("phone"), other.getContext());
    site.join(other);
    assertThat(site.read().deletedConcurrently()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void secondFirstDeleteMarksAKeptRecordThatItEmptiesAfterAnUnset(int elementCount) {
    site.update(builder());
    ReadContext context = site.getContext();
    site.update(
        builder()
            .set("name", "Ann")
            .add("symptoms", IntStream.range(0, elementCount).boxed().toArray()));
    var other = new Replica(1);
    other.join(site);
    other.write(Mutation.DELETE, null);
    site.write(Mutation.DELETE, context);
    site.save(builder().keep(true), site.getContext());

    for (String name : List.of("name", "symptoms")) {
      Replica edited = site.copy();
      edited.save(builder().unset(name), edited.getContext());
      edited.join(other);
      assertThat(edited.read().deletedConcurrently()).isTrue();
    }
  }

  /** Under version 3, the second delete shows only if the edits left it a field. */
  @ParameterizedTest
  @EnumSource(names = {"VERSION_3", "VERSION_4"})
  void unreadDeleteMarksAKeptRecordThatItLeavesEmpty(Mutation.Rules rules) {
    Seeds.runEach(
        300,
        seed -> {
          var random = new Random(seed * 0x9E3779B97F4A7C15L);
          Replica[] sites = {new Replica(0), new Replica(1), new Replica(2)};
          sites[0].update(builder());
          ReadContext creation = sites[0].getContext();
          sites[0].update(builder().set("f0", 0).add("f1", 1).increment("f2", 2));
          var deleter = new Replica(3);
          deleter.rules = rules;
          List.of(sites).forEach(each -> each.rules = rules);
          deleter.join(sites[0]);
          deleter.write(Mutation.DELETE, null);
          sites[0].write(Mutation.DELETE, creation);
          Replica.converge(sites);
          Set<String> unsetNames = new HashSet<>();
          boolean isRecreated = false;
          int keepStep = random.nextInt(3);
          for (int step = 0; step < 4; step++) {
            if (step == keepStep) {
              sites[0].save(builder().keep(true), sites[0].getContext());
            }
            Replica editor = sites[random.nextInt(sites.length)];
            editor.join(sites[random.nextInt(sites.length)]);
            String name = "f" + random.nextInt(3);
            unsetNames.add(name);
            isRecreated |= !editor.record.isPresent();
            editor.update(builder().unset(name));
          }

          Replica.converge(sites[0], sites[1], sites[2], deleter);

          assertThat(deleter.read().deletedConcurrently())
              .isEqualTo(!rules.isBeforeVersion4() ? !isRecreated : unsetNames.size() < 3);
        });
  }

  @Test
  void concurrentKeepsOfDifferentFieldsDoNotMarkTheRecord() {
    createRecord(/* isMarked= */ true);
    site.update(builder().set("phone", "0100"));
    var other = new Replica(1);
    other.join(site);
    site.save(builder().keep(true).unset("name"), site.getContext());
    other.save(builder().unset("phone"), other.getContext());
    other.save(builder().keep(true), other.getContext());

    site.join(other);

    assertThat(site.read().deletedConcurrently()).isFalse();
  }

  @Test
  void unsetOfAMarkedRecordDoesNotVoidAConcurrentKeep() {
    createRecord(/* isMarked= */ true);
    var other = new Replica(1);
    other.join(site);
    site.save(builder().keep(true), site.getContext());

    site.receive(other.save(builder().unset("name"), other.getContext()));

    assertThat(site.record.hasConflicts()).isFalse();
  }

  @Test
  void unsetsOfARecordKeptUnderVersion3LeaveOneTombstoneThatSurvivesNoDelete() {
    site.rules = Mutation.Rules.VERSION_3;
    createRecord(/* isMarked= */ true);
    site.save(builder().keep(true).set("phone", "0100"), site.getContext());
    site.rules = null;
    ReadContext context = site.getContext();
    var other = new Replica(1);
    other.join(site);
    site.save(builder().unset("name"), context);
    site.save(builder().unset("phone"), context);
    assertThat(Existence.listTombstones(site.record.openReader())).hasSize(1);
    assertThat(site.record.getSummary().orphanCount()).as("with the removal entry").isEqualTo(2);
    assertThat(site.read().deletedConcurrently()).isFalse();

    site.receive(other.write(Mutation.DELETE, context));

    assertThat(site.record.pruneFloors((_, _) -> true).isEmpty()).isTrue();
  }

  @Test
  void keepRemovesATombstoneOfVersion3() {
    site.rules = Mutation.Rules.VERSION_3;
    site.write(Mutation.DELETE, createRecord(/* isMarked= */ true));
    assertThat(site.record.hasTombstone()).isTrue();
    site.rules = null;

    site.save(builder().keep(true), site.getContext());

    assertThat(site.record.hasTombstone()).isFalse();
    assertThat(site.record.hasConflicts()).isFalse();
  }

  @Test
  void contextOfVersion2KeepsARecordOnlyIfItsReadSawTheDelete() {
    site.update(builder());
    ReadContext creation = site.getContext();
    site.update(builder().set("name", "Ann"));
    ReadContext unmarked = ReadScopeTest.removeScope(site.getContext());
    site.write(Mutation.DELETE, creation);
    ReadContext marked = ReadScopeTest.removeScope(site.getContext());
    site.update(builder().increment("count", 1));

    assertThatThrownBy(() -> site.save(builder().keep(true), unmarked))
        .hasMessageContaining("was deleted");
    site.save(builder().keep(true), marked);

    assertThat(site.record.hasConflicts()).isFalse();
  }

  @Test
  void unsetInASiteThatLacksTheDeleteDoesNotVoidAKeep() {
    site.update(builder());
    ReadContext context = site.getContext();
    site.update(builder().set("name", "Ann"));
    var other = new Replica(1);
    other.join(site);
    other.update(builder().unset("name"));
    site.write(Mutation.DELETE, context);
    site.save(builder().keep(true), site.getContext());

    site.join(other);

    assertThat(site.read().deletedConcurrently()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesThatRemoveNothingFromAMarkedRecordAreNoChange(boolean usesEntityTag) {
    site.update(builder());
    ReadContext creation = site.getContext();
    site.update(builder().set("name", "Ann"));
    site.write(Mutation.DELETE, creation);
    var other = new Replica(1);
    other.join(site);
    ReadContext read = usesEntityTag ? site.getEntityTag(List.of()) : site.getContext();

    for (int round = 0; round < 3; round++) {
      other.receive(site.write(Mutation.DELETE, creation));
      assertThat(acceptsConditionalWrite(read)).isTrue();
      site.receive(other.write(Mutation.DELETE, creation));
      assertThat(acceptsConditionalWrite(read)).isTrue();
    }

    assertThat(Existence.listTombstones(site.record.openReader())).hasSize(2);
    assertThat(site.record.getSummary().orphanCount()).as("with the removal entry").isEqualTo(3);
    site.update(builder().add("symptoms", "fever"));
    site.update(builder().remove("symptoms", "fever"));
    site.write(Mutation.DELETE, creation);
    assertThat(acceptsConditionalWrite(read)).as("after an undone write").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteThatOnlyVoidsAConcurrentKeepIsAChange(boolean usesEntityTag) {
    createRecord(/* isMarked= */ true);
    ReadContext replaced = site.getContext();
    site.save(builder().set("name", "Anna"), replaced);
    var other = new Replica(1);
    other.join(site);
    site.save(builder().keep(true), site.getContext());
    ReadContext read = usesEntityTag ? site.getEntityTag(List.of()) : site.getContext();

    site.receive(other.write(Mutation.DELETE, replaced));

    assertThat(site.read().deletedConcurrently()).isTrue();
    assertThat(acceptsConditionalWrite(read)).isFalse();
  }

  @Test
  void tombstoneOfARecreatedKeyIsInvisibleAndPruned() {
    createRecord(/* isMarked= */ false);
    ReadContext context = site.getContext();
    site.write(Mutation.DELETE, context);
    assertThat(site.record.hasTombstone()).isTrue();
    site.save(builder().set("name", "Bob").require(Requirement.ABSENT), null);
    ReadContext entityTag = site.getEntityTag(List.of());
    assertThat(site.write(Mutation.DELETE, context).isEmpty()).isTrue();
    assertThat(site.record.hasConflicts()).isFalse();
    assertThat(site.record.hasPruningCandidates()).isTrue();

    site.record = site.record.pruneFloors((_, _) -> true);

    assertThat(site.record.hasTombstone()).isFalse();
    assertThat(acceptsConditionalWrite(entityTag)).isTrue();
  }

  @Test
  void markedRecordIsNoPruningCandidate() {
    createRecord(/* isMarked= */ true);
    assertThat(site.record.hasPruningCandidates()).isFalse();
  }

  @Test
  void erasureSupersedesAConcurrentTombstone() {
    createRecord(/* isMarked= */ false);
    var other = new Replica(1);
    other.join(site);
    site.write(Mutation.DELETE, null);
    Replica receiver = site.copy();
    receiver.receive(other.write(Mutation.ERASE, null));
    Replica.converge(other, site);

    for (Replica replica : List.of(site, other, receiver)) {
      assertThat(replica.record.isErased()).isTrue();
      assertThat(replica.record.listStoredEntries()).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void prunedDeleteOfASalvageVoidsAKeepThatReplacedEveryField(
      boolean isMarked, boolean arrivesAfterRejoin) {
    ReadContext creation = createRecord(isMarked);
    var salvaged = new Replica(1);
    var target = new Replica(2);
    Replica.converge(site, salvaged, target);
    Dot delete = salvaged.write(Mutation.DELETE, null).getDot();
    if (!isMarked) {
      site.write(Mutation.DELETE, creation);
    }
    site.save(builder().keep(true).set("name", "Anna"), site.getContext());
    if (!arrivesAfterRejoin) {
      target.join(site);
    }

    RecordDiff diff =
        new PrunedRemovals(RecordDiff.EMPTY, target.record, delete)
            .restoreEntries(
                Map.of(), salvaged.sequences, _ -> false, actor -> actor != salvaged.actor, true);
    target.record = target.record.join(target.sequences, diff, salvaged.sequences);
    target.join(site);

    assertThat(target.read().deletedConcurrently()).isTrue();
  }

  /** After pruning, the unset of a marked record's last field cannot be told from a delete. */
  @Test
  void rejoinMarksAKeptRecordThatMayHaveBeenDeleted() {
    createRecord(/* isMarked= */ true);
    var salvaged = new Replica(1);
    salvaged.join(site);
    site.save(builder().unset("name"), site.getContext());
    site.record = site.record.pruneFloors((_, _) -> true);
    Dot keep = salvaged.save(builder().keep(true), salvaged.getContext()).getDot();

    RecordDiff diff =
        new PrunedRemovals(salvaged.record.diff(VersionVector.EMPTY), site.record, keep)
            .restoreEntries(Map.of(), salvaged.sequences, keep::equals, _ -> false, false);
    site.record = site.record.join(site.sequences, diff, salvaged.sequences);
    site.sequences = site.sequences.max(salvaged.sequences);

    assertThat(site.read().deletedConcurrently()).isTrue();
    site.save(builder().keep(true), site.getContext());
    assertThat(site.read().deletedConcurrently()).isFalse();
  }

  private boolean acceptsConditionalWrite(ReadContext read) {
    try {
      site.copy().write(new Mutation.Delete(Requirement.UNCHANGED, Protection.VALUES), read);
      return true;
    } catch (CurieException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
      return false;
    }
  }

  /** Returns the context of the record without fields. */
  private ReadContext createRecord(boolean isMarked) {
    site.update(builder());
    ReadContext context = site.getContext();
    site.update(builder().set("name", "Ann"));
    if (isMarked) {
      site.write(Mutation.DELETE, context);
    }
    return context;
  }

  private void assertDeleteMarksRecord(String editedField, Protection protection) {
    ReadContext context = site.getContext();
    site.write(
        Mutation.of(builder().keep(true).set(editedField, "new").build(), protection), context);
    assertThat(site.record.hasConflicts()).isFalse();
    site.write(Mutation.DELETE, context);
    assertThat(site.read().deletedConcurrently()).isTrue();
  }
}
