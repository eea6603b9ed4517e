package io.curie.partition.recovery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.curie.crdt.ChangeCost;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordEstimate;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.partition.stream.StreamEntry;
import io.curie.protocol.ByteReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the records that a stopped replica's writes after a gap in its log have produced. Their
 * true dots and outcomes depend on the lost entries, so these records must never be merged.
 */
public final class DetachedWrites {
  /** The log bounds the size of the changes, but not that of their records. */
  private final ListMultimap<RecordKey, Consumer<RecordEstimate>> changes =
      ArrayListMultimap.create();

  private final NavigableSet<RecordKey> writtenKeys = new TreeSet<>();
  private final Set<WriteId> writeIds = new HashSet<>();
  private final Map<WriteId, BatchIntent> intents = new HashMap<>();
  private @Nullable PartitionState stoppedState;

  /** The entries so far that may have taken dots, and their number at the end of the last gap. */
  private long entryCount;

  private long gapEndCount;

  public void addGap(long lostCount) {
    entryCount += lostCount;
    gapEndCount = entryCount;
  }

  public void addCommand(PartitionState state, Command command) {
    switch (command) {
      case Command.Write(WriteCommand write, long timestampMillis) ->
          addWrites(state, write.id(), List.of(write), timestampMillis);
      case Command.Batch(BatchCommand.Prepare(BatchIntent intent)) when intent.isWholeBatch() ->
          addParts(state, Objects.requireNonNull(intent.manifest()).batchId(), intent);
      case Command.Batch(BatchCommand.Prepare(BatchIntent intent)) ->
          intents.put(intent.attempt(), intent);
      case Command.Batch(BatchCommand.Commit(WriteId attempt, _, _)) -> {
        BatchIntent intent = intents.remove(attempt);
        if (intent != null) {
          addParts(state, attempt, intent);
        }
      }
      case Command.StartBranch _ -> entryCount++;
      case Command.StageDeltas stage -> addDeltas(stage);
      default -> {}
    }
  }

  private void addParts(PartitionState state, WriteId id, BatchIntent intent) {
    List<WriteCommand> writes = intent.parts().stream().map(BatchIntent.Part::write).toList();
    addWrites(state, id, writes, intent.timestampMillis());
  }

  private void addWrites(
      PartitionState state, WriteId id, List<WriteCommand> writes, long timestampMillis) {
    stoppedState = state;
    boolean isNew = !state.hasOutcome(id) && writeIds.add(id);
    for (WriteCommand write : writes) {
      entryCount += ChangeCost.estimateDeltaCount(write.mutation());
      entryCount += write.mutation() instanceof Mutation.Recorded ? 1 : 0;
      var bounds =
          new RecordEstimate.SequenceBounds(
              state.getLocalSequence() + entryCount, state.getLocalSequence() + gapEndCount);
      if (isNew) {
        writtenKeys.add(write.key());
        changes.put(
            write.key(),
            estimate ->
                estimate.applyWrite(write.mutation(), write.context(), timestampMillis, bounds));
      }
    }
  }

  private void addDeltas(Command.StageDeltas command) {
    for (byte[] bytes : command.run().entries()) {
      StreamEntry entry = StreamEntry.decode(new ByteReader(bytes));
      changes.put(entry.key(), estimate -> estimate.applyDelta(entry.delta()));
    }
  }

  /** Returns the written records that follow {@code after}. An absent one has an empty row. */
  public BackupPage readPage(@Nullable RecordKey after) {
    return BackupPage.readAll(
        Maps.asMap(listKeys(after), this::estimateRecord), VersionVector.EMPTY);
  }

  NavigableSet<RecordKey> listKeys(@Nullable RecordKey after) {
    return after == null ? writtenKeys : writtenKeys.tailSet(after, false);
  }

  CrdtRecord estimateRecord(RecordKey key) {
    PartitionState state = Objects.requireNonNull(stoppedState);
    var estimate =
        new RecordEstimate(state.getRecord(key), state.getLocalActor(), state.getLocalSequence());
    changes.get(key).forEach(change -> change.accept(estimate));
    return estimate.getRecord();
  }
}
