package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read, an acknowledged write, and a delete that is based on the read. */
final class RecordEstimateTest {
  private static final int ACTOR = 2;

  private final RecordEstimate estimate = new RecordEstimate(CrdtRecord.EMPTY, ACTOR, 0);

  @Test
  void entityTagIsCurrentOnlyOnce() {
    applyWrite(setField("status", Requirement.NONE), null);
    ReadContext read = readRecord();
    ReadContext tag = ReadContext.ofStateDigest(read.getStateTag(), read.getScope());

    applyWrite(setField("lab", Requirement.UNCHANGED), tag);
    applyWrite(new Mutation.Delete(Requirement.UNCHANGED, Mutation.Protection.NONE), tag);

    assertThat(estimate.getRecord().isPresent()).isTrue();
  }

  @Test
  void refusedWriteLeavesItsEntityTagCurrent() {
    applyWrite(setField("status", Requirement.NONE), null);
    ReadContext read = readRecord();
    // The true record has other dots, and so another tag.
    ReadContext tag = ReadContext.ofStateDigest(read.getStateTag() + 1, read.getScope());
    var wrongType =
        new Mutation.Edit(
            Update.builder().increment("status", 1).build().edits(),
            false,
            Requirement.UNCHANGED,
            Mutation.Protection.NONE);

    applyWrite(wrongType, tag);
    applyWrite(new Mutation.Delete(Requirement.UNCHANGED, Mutation.Protection.NONE), tag);

    assertThat(estimate.getRecord().isPresent()).isFalse();
  }

  @Test
  void deleteSparesAWriteAfterItsRead() {
    applyWrite(setField("status", Requirement.NONE), null);
    ReadContext read = readRecord();

    applyWrite(setField("lab", Requirement.NONE), null);
    applyWrite(Mutation.DELETE, read);

    assertThat(estimate.getRecord().isPresent()).isTrue();
  }

  @Test
  void deleteWithAnEntityTagInDoubtRemovesNothing() {
    applyWrite(setField("status", Requirement.NONE), null);
    ReadContext tag = ReadContext.ofStateDigest(1, ReadScope.ALL);
    applyWrite(setField("lab", Requirement.NONE), null);

    applyWrite(new Mutation.Delete(Requirement.UNCHANGED, Mutation.Protection.NONE), tag);

    assertThat(listFields(estimate.getRecord())).containsOnly("status", "lab");
  }

  /** The first three entries are lost. A refused write of another key takes no dot. */
  @ParameterizedTest(name = "hasRefusals={0}")
  @ValueSource(booleans = {false, true})
  void estimateHasEveryFieldThatWasWrittenAfterTheGapAndSurvived(boolean hasRefusals) {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      var replay = new RecordEstimate(CrdtRecord.EMPTY, ACTOR, 0);
      List<ReadContext> reads = new ArrayList<>();
      CrdtRecord actual = CrdtRecord.EMPTY;
      long sequence = 0;
      for (int index = 1; index <= 20; index++) {
        if (random.nextInt(3) == 0) {
          sequence += hasRefusals ? random.nextInt(2) : 1;
          continue;
        }
        boolean isDelete = !reads.isEmpty() && random.nextInt(3) == 0;
        Mutation mutation =
            isDelete
                ? Mutation.DELETE
                : setField(index <= 3 ? "lost" : "field" + index, Requirement.NONE);
        ReadContext context = isDelete ? reads.get(random.nextInt(reads.size())) : null;
        Delta delta = actual.evaluate(mutation, context, new Dot(ACTOR, sequence + 1), 0);
        actual = actual.apply(delta);
        sequence += delta.isEmpty() ? 0 : 1;
        if (actual.isPresent()) {
          reads.add(actual.getContext(VersionVector.EMPTY.with(ACTOR, sequence), null));
        }
        if (index > 3) {
          replay.applyWrite(mutation, context, 0, new RecordEstimate.SequenceBounds(index, 3));
        }
      }

      assertThat(Sets.difference(listFields(actual), listFields(replay.getRecord())))
          .as("seed=%d", seed)
          .isSubsetOf("lost");
    }
  }

  private void applyWrite(Mutation mutation, @Nullable ReadContext context) {
    estimate.applyWrite(mutation, context, 0, new RecordEstimate.SequenceBounds(Long.MAX_VALUE, 0));
  }

  private static Set<String> listFields(CrdtRecord record) {
    return record.isPresent()
        ? RecordBody.fromBytes(record.render(null, List.of())).fields().asMap().keySet()
        : Set.of();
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
