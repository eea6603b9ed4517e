package io.curie.partition.heal;

import io.curie.control.api.CatchUp;
import io.curie.control.api.CatchUpProgress;
import io.curie.control.api.Epoch;
import io.curie.control.api.TransferSize;
import io.curie.multiraft.Group;
import io.curie.partition.catchup.CatchUpMessage.PinLost;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpMessage.RowProbe;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.partition.catchup.CatchUpReceiver;
import io.curie.partition.catchup.CatchUpSource;
import io.curie.partition.catchup.ChunkProposer;
import io.curie.partition.catchup.PlannedChunk;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.catchup.StagedRowsView;
import io.curie.partition.catchup.StepProposer;
import io.curie.partition.propose.CommandProposer;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionView;
import io.curie.partition.stream.StreamExchange;
import io.curie.records.RecordStore;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.PartitionMessage;
import io.curie.runtime.work.WorkScheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One leadership's part in catch-ups and restores, as their receiver and as a source. */
public final class CatchUpLeader implements ChunkProposer.Host {
  private final Environment environment;
  private final WorkScheduler work;
  private final RecordStore records;
  private final Group<?> group;
  private final PartitionView state;
  private final CatchUpSource source;
  private final StreamExchange streams;
  private final CommandProposer proposer;
  private final StepProposer stepProposer;
  private @Nullable CatchUpReceiver receiver;

  /** The catch-up that the state last held. The latest epoch may already have aborted it. */
  private long lastCatchUpId;

  public CatchUpLeader(
      Environment environment,
      WorkScheduler work,
      RecordStore records,
      Group<?> group,
      PartitionView state,
      CatchUpSource source,
      StreamExchange streams,
      CommandProposer proposer) {
    this.environment = environment;
    this.work = work;
    this.records = records;
    this.group = group;
    this.state = state;
    this.source = source;
    this.streams = streams;
    this.proposer = proposer;
    lastCatchUpId = state.getRows().getCatchUpId();
    stepProposer = new StepProposer(state.getRows(), this::proposeStep);
  }

  public void close() {
    source.closeSenders();
  }

  /** Ignores a {@code message} that belongs to no running catch-up. */
  public void receive(Address sender, PartitionMessage message) {
    switch (message) {
      case RowRequest request -> source.receive(sender, request);
      case RowChunk chunk when receiver != null && group.hasDiskSpace() -> receiver.receive(chunk);
      case RowProbe probe when receiver != null && group.hasDiskSpace() -> receiver.receive(probe);
      case PinLost lost when receiver != null -> receiver.receive(lost);
      default -> {}
    }
  }

  public void sendHeartbeats() {
    source.sendProbes(streams::getLink);
    if (receiver != null) {
      receiver.sendHeartbeat();
    }
  }

  /** See {@link CatchUpReceiver#hasBacklog}. */
  public boolean hasStagingBacklog() {
    return receiver != null && receiver.hasBacklog();
  }

  public CatchUpProgress getProgress() {
    StagedRowsView rows = state.getRows();
    // The admission or the next round would run the remaining work ahead of all requests.
    boolean isJoined =
        rows.getPhase() == StagedRows.Phase.STAGED
            && !rows.hasDeferredWork()
            && !records.getIndexes().hasSpooledTags();
    return new CatchUpProgress(
        rows.getPhase() == StagedRows.Phase.STAGED ? -1 : streams.findCatchUpSource(),
        rows.getPhase() != StagedRows.Phase.IDLE,
        isJoined ? rows.getTransfer().getPinId() : 0,
        rows.getAppliedCatchUpId(),
        receiver != null && receiver.isPinLost() ? receiver.getPinId() : 0,
        state.getDeltas().getByteCount(),
        receiver == null ? TransferSize.NONE : receiver.getSize(),
        receiver == null ? 0 : receiver.getCompletedFraction(),
        state.getFullSyncStatus());
  }

  /** Stages a restore's chunk, and tells {@code callback} whether the state holds it. */
  public void stageRestoredChunk(Epoch latestEpoch, RowChunk chunk, Consumer<Boolean> callback) {
    CatchUp listed = latestEpoch.catchUp();
    Runnable reply = () -> callback.accept(state.getRows().hasStaged(chunk));
    if (listed != null
        && listed.isRestore()
        && listed.id() == chunk.catchUpId()
        && group.hasDiskSpace()
        && !claimsUnwrittenDeltas(latestEpoch.actor(), chunk)) {
      proposer.propose(
          new Command.StageRows(PlannedChunk.withoutPlans(chunk)).toBytes(),
          _ -> reply.run(),
          reply);
    } else {
      reply.run();
    }
  }

  private boolean claimsUnwrittenDeltas(int actor, RowChunk chunk) {
    return chunk.pinSequences() != null
        && chunk.pinSequences().get(actor) > state.getDeltas().getAppliedSequences().get(actor);
  }

  @Override
  public boolean hasUnmergedDeltas() {
    return state.hasUnfinishedCommand();
  }

  @Override
  public void proposeStage(PlannedChunk chunk, Runnable onApplied) {
    proposer.propose(new Command.StageRows(chunk).toBytes(), _ -> onApplied.run(), () -> {});
  }

  private void proposeStep(int keyCount, boolean isUrgent, Runnable onApplied) {
    proposer.propose(
        new Command.ApplyRows(keyCount, isUrgent).toBytes(), _ -> onApplied.run(), () -> {});
  }

  /** Starts and ends the receiver as {@code latestEpoch} and the state require. */
  public void update(Epoch latestEpoch) {
    StagedRowsView rows = state.getRows();
    long pinId = rows.getTransfer().getPinId();
    if (lastCatchUpId != 0
        && lastCatchUpId != rows.getCatchUpId()
        && lastCatchUpId != rows.getAppliedCatchUpId()) {
      streams.restartStreams();
    }
    lastCatchUpId = rows.getCatchUpId();
    if (receiver != null && receiver.getPinId() != pinId) {
      receiver = null;
    }
    CatchUp listed = latestEpoch.catchUp();
    if (receiver == null
        && listed != null
        && listed.pinId() == pinId
        && isSourceConfigured(listed)) {
      receiver =
          new CatchUpReceiver(
              environment,
              work,
              group.getId(),
              state.getDeltas(),
              rows,
              listed.isRestore() ? null : streams.getLink(listed.sourceSite()),
              this);
      receiver.sendHeartbeat();
    }
    stepProposer.proposeBatch();
  }

  /** While a site is being added, an epoch may name it before this node is restarted. */
  private boolean isSourceConfigured(CatchUp listed) {
    return listed.isRestore() || listed.sourceSite() < environment.cluster().sites().size();
  }
}
