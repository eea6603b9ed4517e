package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A keep lifts the mark only of the deletes that its read saw. */
final class KeepTest {
  private final Replica site = new Replica(0);

  @ParameterizedTest(name = "isMarked={0} protection={1}")
  @CsvSource({"false, VALUES", "false, NONE", "true, VALUES", "true, NONE"})
  void concurrentDeleteMarksTheEditOfAKeep(boolean isMarked, Protection protection) {
    createRecord(isMarked);
    assertDeleteMarksRecord("phone", protection);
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
