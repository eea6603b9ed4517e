package io.curie.partition.state;

import com.google.common.collect.Iterables;
import io.curie.control.api.Epoch;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.ChangeIndex;
import io.curie.partition.catchup.PlannedChunk;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.state.ChangePlanner.WritePlan;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.DeltaRun;
import io.curie.records.RecordStore;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of each {@link Command}: it loads, plans and applies a partition's log entries. Every
 * decision that clients can see is made here, in log order, so all replicas make the same one.
 */
public final class CommandApplier {
  private final RecordStore records;
  private final int partition;
  private final int partitionCount;
  private final DeltaLog deltas;
  private final ChangeIndex changes;
  private final StagedRows rows;
  private final ChangeFeed feed;
  private final HistoryLog history;
  private final IdempotencyTable idempotency;
  private final PurgeTrigger purges;
  private final PartitionState state;
  private final EpochAdvancer epochs;
  private final ChangePlanner planner;
  private final LocalWrites writes;
  private final RecordMerger merger;
  private final AdmittedDeltas admittedDeltas;
  private final BatchTable batches;
  private final CommandLoader loader;

  private boolean isAwaitingPlan;

  CommandApplier(
      StateParts parts,
      PartitionState state,
      EpochAdvancer epochs,
      ChangePlanner planner,
      LocalWrites writes) {
    this.state = state;
    this.epochs = epochs;
    this.planner = planner;
    this.writes = writes;
    records = parts.records();
    partition = parts.partition();
    partitionCount = parts.partitionCount();
    deltas = parts.deltas();
    changes = parts.changes();
    rows = parts.rows();
    feed = parts.feed();
    history = parts.history();
    idempotency = parts.idempotency();
    purges = parts.purges();
    merger = state.getMerger();
    admittedDeltas = merger.getAdmittedDeltas();
    batches = state.getBatches();
    loader = new CommandLoader(records, partition, deltas, idempotency, planner.decodedCommands);
  }

  /** Returns whether {@link #continueCommand} has work, including work that no read can see. */
  public boolean hasRemainingWork() {
    return state.hasUnfinishedCommand() || rows.hasUnfinishedStep();
  }

  /** Continues the last command, and returns the number of merged deltas. */
  public int continueCommand(BooleanSupplier hasTime) {
    return continueCommand(hasTime, (_, _) -> true);
  }

  /** As above, but stops before a large merge, and then {@link #isAwaitingPlan}. */
  public int continueCommand(BooleanSupplier hasTime, PlanPool pool, Runnable onPlanned) {
    return continueCommand(
        hasTime,
        (key, keyDeltas) -> {
          isAwaitingPlan =
              merger.mayMergeInAnyOrder()
                  && !planner.planMerge(key, keyDeltas, admittedDeltas, pool, onPlanned);
          return !isAwaitingPlan;
        });
  }

  private int continueCommand(
      BooleanSupplier hasTime, BiPredicate<RecordKey, List<Delta>> isReady) {
    isAwaitingPlan = false;
    int deltaCount = 0;
    do {
      if (rows.hasUnfinishedStep()) {
        rows.continueStep();
      } else if (!epochs.tryContinueAdvance()) {
        deltaCount += admittedDeltas.merge(hasTime, isReady);
      }
    } while (hasRemainingWork() && !isAwaitingPlan && hasTime.getAsBoolean());
    return deltaCount;
  }

  /** Returns whether the last {@link #continueCommand} has started to plan a merge. */
  public boolean isAwaitingPlan() {
    return isAwaitingPlan;
  }

  /** Returns whether the encoded {@code command} may precede the rest of the running admission. */
  public boolean mayOvertake(byte[] command) {
    return merger.mayMergeInAnyOrder()
        && !state.isBetweenEpochs()
        && !rows.hasUnfinishedStep()
        && (Command.Write.isEncodedIn(command)
            ? !merger.prioritizeLargeMerge(Command.Write.readKey(command))
            : Command.mayOvertakeAdmission(command, epochs::needsAdvance));
  }

  /** See {@link CommandLoader#load}. */
  public void load(byte[] command, Runnable onLoaded) {
    loader.load(command, onLoaded);
  }

  /**
   * Returns whether the encoded {@code command}, which must be the next, is ready for {@link
   * #decodeCommand}. Otherwise {@code onPlanned} runs later.
   */
  public boolean planCommand(byte[] command, PlanPool pool, Runnable onPlanned) {
    if (!Command.Write.isEncodedIn(command)
        || epochs.findEpoch() == null
        || rows.hasUnjoinedRows()) {
      return true;
    }
    if (!admittedDeltas.isEmpty()) {
      admittedDeltas.mergeKey(Command.Write.readKey(command));
    }
    return planner.planWrite(command, writes.createEvaluator(), pool, onPlanned);
  }

  public EarlyPlanner createEarlyPlanner(PlanPool pool) {
    return new EarlyPlanner(state, writes, planner, pool);
  }

  /** Decodes the command that is applied next, and retains its plan for that. */
  public Command decodeCommand(byte[] command) {
    WritePlan writePlan = planner.takeWritePlan(command);
    writes.setPlan(writePlan);
    return writePlan == null ? planner.decodedCommands.takeCommand(command) : writePlan.command();
  }

  /** Must precede any change of the partition's records that no command makes. */
  public void cancelPlans() {
    planner.cancelPlans();
  }

  /** Applies {@code command}, and returns its result if it is a write. */
  public @Nullable ApplyResult apply(Command command) {
    switch (command) {
      case Command.Write(WriteCommand write, long timestampMillis) -> {
        return batches.applyWrite(write, timestampMillis);
      }
      case Command.Batch batch -> {
        return batches.apply(batch.command());
      }
      case Command.Advance(Epoch next, boolean isVersion1) -> {
        merger.setVersion1Admission(isVersion1);
        epochs.advance(next);
      }
      case Command.StartFeedBranch(long id) -> feed.startBranch(id);
      case Command.MarkFeed(long elapsedMillis) ->
          feed.addMark(
              elapsedMillis, epochs.getVersion(), state.getLocalActor(), rows.getCatchUpId() != 0);
      case Command.StartBranch start -> writes.startBranch(start, partition, partitionCount);
      case Command.StageDeltas(DeltaRun run, long branchId) -> {
        long receivedSequence = deltas.getReceivedSequence(run.actor());
        if (!epochs.getClosedActors().contains(run.actor())) {
          deltas.stage(run, branchId);
        }
        purges.discardDeltasOutside(run, receivedSequence, deltas.getReceivedSequence(run.actor()));
      }
      case Command.StageRows(PlannedChunk planned) -> {
        HistoryEffects.addRestoredRows(history, epochs.findEpoch(), planned.chunk(), deltas);
        rows.stage(planned);
      }
      case Command.AddHistory add -> history.addItems(add.items(), add.filledGap());
      case Command.EndHistoryPull end -> end.applyTo(history);
      case Command.ExpireHistory(int day) -> history.removeExpired(day);
      case Command.RemoveDroppedHistory removal -> history.removeDropped(removal.step());
      case Command.RemoveHiddenHistory removal ->
          removal.applyTo(history, epochs.findEpoch(), deltas);
      case Command.StageVersion1Rows stage -> rows.stageVersion1(stage.chunk());
      case Command.ApplyRows step -> rows.runStep(step.keyCount());
      case Command.PruneBacklog prune -> pruneBacklog(prune);
      case Command.PruneFloors prune -> pruneFloors(prune);
      case Command.RotateIdempotency _ -> idempotency.rotate();
      case Command.Scrub _, Command.Discard _ -> {}
    }
    return null;
  }

  private void pruneBacklog(Command.PruneBacklog prune) {
    changes.prune(prune.acknowledged(), prune.delivered());
    Epoch epoch = epochs.findEpoch();
    writes.pruneRestarts(epoch == null ? 0 : prune.acknowledged().get(epoch.actor()));
  }

  private void pruneFloors(Command.PruneFloors prune) {
    for (RecordKey key : Iterables.filter(prune.keys(), each -> batches.findLock(each) == null)) {
      rows.readForUpdate(key);
      records.transform(partition, key, prune::prune);
    }
  }

  /** Handles a {@code command} that was logged, but is never applied. */
  public void discardCommand(Command command) {
    purges.discardCommand(command);
  }
}
