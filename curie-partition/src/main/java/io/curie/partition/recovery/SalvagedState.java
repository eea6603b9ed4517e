package io.curie.partition.recovery;

import io.curie.control.api.Epoch;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.BatchManifest;
import io.curie.partition.state.BatchTable;
import io.curie.partition.state.BranchHistory;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.WriteId;
import io.curie.protocol.Limits;
import io.curie.records.RecordCursor;
import io.curie.records.RecordStore;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.UnreadableFileException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a replica that stops for a salvage keeps beside its state, and how it completes that. */
public final class SalvagedState {
  private final Supplier<PartitionState> stateSupplier;
  private final RecordStore records;
  private final int partition;
  private final int partitionCount;
  private final SalvagedRemovals removals = new SalvagedRemovals();
  private final DetachedWrites detachedWrites = new DetachedWrites();

  /** Whether the log has reached entries that cannot have been committed. */
  private boolean isInReplacedSuffix;

  public SalvagedState(
      Supplier<PartitionState> stateSupplier,
      RecordStore records,
      int partition,
      int partitionCount) {
    this.stateSupplier = stateSupplier;
    this.records = records;
    this.partition = partition;
    this.partitionCount = partitionCount;
  }

  public DetachedWrites getDetachedWrites() {
    return detachedWrites;
  }

  /** Handles a command after the stop. Returns false if it must be applied as usual. */
  public boolean tryApply(Command command) {
    PartitionState state = getState();
    isInReplacedSuffix |=
        command instanceof Command.Advance(Epoch next, _) && !state.canAdvanceTo(next);
    if (isInReplacedSuffix) {
      return true;
    }
    switch (command) {
      case Command.Write write -> removals.applyWrite(state, write);
      case Command.Batch batch -> removals.applyBatch(state, batch.command());
      case Command.StageRows stage -> removals.applyRows(state, stage);
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Completes the state, once the whole log is applied. */
  public void finishStop() {
    removals.saveRecords(getState(), records, partition, partitionCount);
  }

  /** Returns the records after {@code after} of a state that is whole. */
  public BackupPage readPage(@Nullable RecordKey after) {
    PartitionState state = getState();
    return BackupPage.readVisible(
            state.getRows().listKeys(after, BackupPage.MAX_ROW_COUNT),
            state.getRows()::read,
            state.getDeltas().getAppliedSequences())
        .withMissingHistory(
            state.getHistory().listMissingRanges(), state.getHistory().getMissingJobs());
  }

  /**
   * Returns the records after {@code after} that a state with bad blocks can still read or
   * estimate. They must never be merged, because a missing one would count as deleted.
   */
  public BackupPage readDamagedPage(@Nullable RecordKey after) {
    NavigableSet<RecordKey> writtenKeys = detachedWrites.listKeys(after);
    int limit = BackupPage.MAX_ROW_COUNT;
    NavigableSet<RecordKey> keys =
        new TreeSet<>(RecordCursor.listReadableKeys(records.getStore(), partition, after, limit));
    writtenKeys.stream().limit(limit).forEach(keys::add);
    return BackupPage.readVisible(
        List.copyOf(keys),
        key -> {
          if (key.getTable().startsWith("_") && !key.getTable().equals(Limits.SYSTEM_TABLE)) {
            return CrdtRecord.EMPTY;
          }
          try {
            return writtenKeys.contains(key)
                ? detachedWrites.estimateRecord(key)
                : getState().getRows().read(key);
          } catch (StoreCorruptedException | UnreadableFileException _) {
            return CrdtRecord.EMPTY;
          }
        },
        VersionVector.EMPTY);
  }

  /** Returns the status of {@code attempts} and of all prepared ones, except the unknown. */
  public List<AttemptStatus> listBatchStatuses(List<WriteId> attempts) {
    BatchTable table = getState().getBatches();
    return Stream.concat(attempts.stream(), table.getIntents().stream().map(BatchIntent::attempt))
        .distinct()
        .map(
            attempt -> {
              BatchIntent intent = table.findIntent(attempt);
              BatchManifest manifest = intent == null ? null : intent.manifest();
              return new AttemptStatus(
                  attempt,
                  table.getStatus(attempt),
                  manifest == null ? 0 : manifest.partitions().size(),
                  table.isRestarted(attempt));
            })
        .filter(each -> each.status() != BatchTable.Status.UNKNOWN)
        .toList();
  }

  /**
   * Commits the intents of {@code attempts}. A lost replica may have used the same dots, so they go
   * into a branch of their own, which a rejoin treats as an uncommitted suffix.
   */
  public void commitIntents(List<WriteId> attempts) {
    getState().getApplier().cancelPlans();
    for (BatchIntent intent : List.copyOf(getState().getBatches().getIntents())) {
      WriteId attempt = intent.attempt();
      if (attempts.contains(attempt)) {
        // The same id in each salvage lets a second rejoin recognize the writes.
        long branchId =
            BranchHistory.createBranchId(
                attempt.group().high() + 2L * attempt.slot(), /* mayFollowRollback= */ false);
        getState()
            .getApplier()
            .apply(
                new Command.StartBranch(
                    branchId, /* mayFollowRollback= */ false, /* isSinglePage= */ false));
        removals.applyBatch(getState(), new BatchCommand.Commit(attempt, /* isDecided= */ true));
        finishStop();
      }
    }
  }

  private PartitionState getState() {
    return stateSupplier.get();
  }
}
