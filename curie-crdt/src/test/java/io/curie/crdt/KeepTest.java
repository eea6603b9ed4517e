package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A keep lifts the mark only of the deletes that its read saw. */
final class KeepTest {
  private final Replica site = new Replica(0);

  @Test
  @ExpectedToFail("a keep lifts the mark while the record has any field")
  void concurrentDeleteMarksTheEditOfAKeep() {
    createRecord(/* isMarked= */ false);
    assertDeleteMarksRecord("phone", Protection.VALUES);
  }

  @Test
  @ExpectedToFail("a delete that finds nothing to remove leaves no trace")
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

  private void createRecord(boolean isMarked) {
    site.update(builder());
    ReadContext context = site.getContext();
    site.update(builder().set("name", "Ann"));
    if (isMarked) {
      site.write(Mutation.DELETE, context);
    }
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
