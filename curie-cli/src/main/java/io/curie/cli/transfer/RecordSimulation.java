package io.curie.cli.transfer;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy of a record in memory, which shows whether a site would accept a series of updates. */
final class RecordSimulation {
  private CrdtRecord record = CrdtRecord.EMPTY;
  private long sequence;

  RecordSimulation(@Nullable RecordContent stored) {
    if (stored != null) {
      stored.toEditSteps().forEach(this::addValues);
    }
  }

  /** Applies {@code edits} that replace no value, without a limit on the record's size. */
  void addValues(List<FieldEdit> edits) {
    applyMutation(new Mutation.Edit(edits, false, Requirement.NONE, Protection.RESTORE));
  }

  /** Throws the {@link CurieException} with which a site would refuse {@code update}. */
  void applyUpdate(Update update, boolean keepsTypes) {
    applyMutation(Mutation.of(update, keepsTypes ? Protection.TYPES : Protection.NONE));
  }

  @Nullable RecordContent getContent() {
    return record.isPresent() ? RecordContent.fromBody(record.render(null, List.of())) : null;
  }

  private void applyMutation(Mutation mutation) {
    sequence++;
    record = record.apply(record.evaluate(mutation, null, new Dot(0, sequence), sequence));
  }
}
