package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A read, an acknowledged write, and a delete that is based on the read. */
final class RecordEstimateTest {
  private static final int ACTOR = 2;

  private final RecordEstimate estimate = new RecordEstimate(CrdtRecord.EMPTY, ACTOR, 0);

  @Test
  void entityTagIsCurrentOnlyOnce() {
    estimate.applyWrite(setField("status", Requirement.NONE), null, 0);
    ReadContext read = readRecord();
    ReadContext tag = ReadContext.ofStateDigest(read.getStateTag(), read.getScope());

    estimate.applyWrite(setField("lab", Requirement.UNCHANGED), tag, 0);
    estimate.applyWrite(
        new Mutation.Delete(Requirement.UNCHANGED, Mutation.Protection.NONE), tag, 0);

    assertThat(estimate.getRecord().isPresent()).isTrue();
  }

  @Test
  void refusedWriteLeavesItsEntityTagCurrent() {
    estimate.applyWrite(setField("status", Requirement.NONE), null, 0);
    ReadContext read = readRecord();
    // The true record has other dots, and so another tag.
    ReadContext tag = ReadContext.ofStateDigest(read.getStateTag() + 1, read.getScope());
    var wrongType =
        new Mutation.Edit(
            Update.builder().increment("status", 1).build().edits(),
            false,
            Requirement.UNCHANGED,
            Mutation.Protection.NONE);

    estimate.applyWrite(wrongType, tag, 0);
    estimate.applyWrite(
        new Mutation.Delete(Requirement.UNCHANGED, Mutation.Protection.NONE), tag, 0);

    assertThat(estimate.getRecord().isPresent()).isFalse();
  }

  @Test
  @ExpectedToFail("an estimated dot is too low, so an earlier context covers it")
  void deleteSparesAWriteAfterItsRead() {
    estimate.applyWrite(setField("status", Requirement.NONE), null, 0);
    ReadContext read = readRecord();

    estimate.applyWrite(setField("lab", Requirement.NONE), null, 0);
    estimate.applyWrite(Mutation.DELETE, read, 0);

    assertThat(estimate.getRecord().isPresent()).isTrue();
  }

  /** Writes of other keys have taken the dots up to 5. */
  private ReadContext readRecord() {
    return estimate.getRecord().getContext(VersionVector.EMPTY.with(ACTOR, 5), null);
  }

  private static Mutation setField(String name, Requirement requirement) {
    return new Mutation.Edit(
        Update.builder().set(name, "value").build().edits(),
        false,
        requirement,
        Mutation.Protection.NONE);
  }
}
