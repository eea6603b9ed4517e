package io.curie.partition.state;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.ChangeIndex;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.state.PendingAdvance.Stage;
import io.curie.partition.stream.DeltaLog;
import io.curie.records.RecordStore;
import io.curie.records.TermHistory;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a partition from epoch to epoch: it takes their pins, and admits their deltas and
 * catch-ups.
 */
final class EpochAdvancer {
  private final RecordStore records;
  private final int partition;
  private final ReplicaListener listener;
  private final DeltaLog deltas;
  private final ChangeIndex changes;
  private final StagedRows rows;
  private final ChangeFeed feed;
  private final HistoryLog history;
  private final AdmittedDeltas admittedDeltas;
  private final TermHistory termHistory;

  /**
   * The epoch of the current log position. It lags behind the site's while nothing happens here.
   */
  private @Nullable Epoch epoch;

  private @Nullable PendingAdvance pendingAdvance;

  EpochAdvancer(StateParts parts, RecordMerger merger) {
    records = parts.records();
    partition = parts.partition();
    listener = parts.listener();
    deltas = parts.deltas();
    changes = parts.changes();
    rows = parts.rows();
    feed = parts.feed();
    history = parts.history();
    admittedDeltas = merger.getAdmittedDeltas();
    termHistory = merger.getTermHistory();
  }

  void load(PartitionState.Saved saved) {
    pendingAdvance = saved.pendingAdvance();
    if (saved.epoch() != null) {
      setEpoch(saved.epoch());
    }
  }

  /** Returns the epoch of the current log position, or null before the first. */
  @Nullable Epoch findEpoch() {
    return epoch;
  }

  @Nullable PendingAdvance findPendingAdvance() {
    return pendingAdvance;
  }

  /** Runs the next stages of the pending advance, and returns false if none can run yet. */
  boolean tryContinueAdvance() {
    if (pendingAdvance == null || !admittedDeltas.isEmpty()) {
      return false;
    }
    runStages(pendingAdvance.next(), pendingAdvance.stageIndex());
    return true;
  }

  boolean isChangedBy(Epoch next) {
    return next.number() > getEpochNumber()
        && (deltas.hasStagedWithin(next.vector()) || rows.mayBeAdmittedBy(next));
  }

  boolean needsAdvance(Epoch next) {
    return isChangedBy(next)
        || !next.closedActors().equals(getClosedActors())
        || !next.pins().equals(getPins())
        || !Objects.equals(next.catchUp(), epoch == null ? null : epoch.catchUp());
  }

  VersionVector getVersion() {
    if (pendingAdvance != null) {
      return pendingAdvance.vector();
    }
    return epoch == null ? VersionVector.EMPTY : epoch.vector();
  }

  long getCatalogEpoch() {
    Epoch started = pendingAdvance == null ? epoch : pendingAdvance.next();
    return started == null ? 0 : started.catalogEpoch();
  }

  long getEpochNumber() {
    return epoch == null ? 0 : epoch.number();
  }

  List<Integer> getClosedActors() {
    return epoch == null ? List.of() : epoch.closedActors();
  }

  /**
   * Skipped epochs only admit deltas, and a union of closed admissions is closed, so they merge.
   * Pins and catch-ups name the exact vectors at which they happen.
   */
  void advance(Epoch next) {
    if (next.number() > getEpochNumber()) {
      runStages(next, 0);
    }
  }

  private void runStages(Epoch next, int firstIndex) {
    List<Stage> stages = PendingAdvance.listStages(next, getPins(), getEpochNumber());
    BooleanSupplier hasBudget = rows.createPartBudget();
    VersionVector vector = getVersion();
    if (!history.removeAbortedRows(next.catchUp(), deltas.getAppliedSequences())) {
      pendingAdvance = new PendingAdvance(next, firstIndex, vector);
      return;
    }
    for (int index = firstIndex; index < stages.size(); index++) {
      Stage stage = stages.get(index);
      // An advance that admits nothing may overtake the running admission, and must not wait.
      boolean isAdmitting = stage.vector().size() > 0;
      boolean isListing = isAdmitting && !admittedDeltas.admitDeltas(stage.vector());
      if (isAdmitting && !isListing) {
        vector = vector.max(stage.vector());
        admittedDeltas.merge(hasBudget);
      }
      if ((isAdmitting && (isListing || !admittedDeltas.isEmpty()))
          || (stage.endsRound(next, rows) && !rows.drainJoins())
          || (stage.needsChangeIndex() && !changes.indexBacklogPart())
          || (stage.publishesRows() && !records.getPrepared().drainSpooledTags(partition))) {
        pendingAdvance = new PendingAdvance(next, index, vector);
        return;
      }
      switch (stage) {
        case Stage.TakePin(Pin pin) -> takePin(pin);
        case Stage.AdmitCatchUp(CatchUp catchUp) -> admitCatchUp(catchUp);
        case Stage.StartTransfer _ -> startTransfer(next.catchUp());
      }
    }
    pendingAdvance = null;
    if (!admittedDeltas.admitDeltas(next.vector())) {
      pendingAdvance = new PendingAdvance(next, stages.size(), vector);
      return;
    }
    if (!next.closedActors().equals(getClosedActors())) {
      dropUnapplied(next.closedActors());
    }
    setEpoch(next);
  }

  private void admitCatchUp(CatchUp admitted) {
    listener.onCatchUpAdmitting();
    VersionVector before = deltas.getAppliedSequences();
    rows.admit(admitted.id());
    history.recordCatchUp(admitted.id(), before, deltas.getAppliedSequences(), getClosedActors());
    // A pin has every delta of its epochs, so any others are of a rolled-back site's other branch.
    dropUnapplied(deltas.listActorsStagedWithin(admitted.vectorAfter()));
    feed.publish();
    feed.getMarks()
        .recordCatchUp(
            admitted.vectorAfter(), admitted.isRestore() || rows.getTransfer().isFullSync());
    termHistory.publishPrepared();
  }

  private void startTransfer(@Nullable CatchUp listed) {
    long id = listed == null ? 0 : listed.id();
    if (id != rows.getCatchUpId() && rows.getTransfer().getByteCount() > 0) {
      feed.discardPrepared();
      listener.onErasedData(); // Rows of version 1 are never joined, and may name an erased key.
    }
    rows.startTransfer(
        id, listed == null ? 0 : listed.pinId(), listed != null && listed.isFallback());
  }

  private void dropUnapplied(List<Integer> actors) {
    if (deltas.dropUnapplied(actors)) {
      listener.onErasedData(); // The dropped deltas may name an erased key.
    }
  }

  private void takePin(Pin pin) {
    if (rows.hasUnjoinedRows()) {
      return;
    }
    if (pin.isSnapshot()) {
      listener.onSnapshotReached(pin);
    } else {
      var pinned =
          new PinnedState(
              records.getStore(), partition, deltas, changes, feed.getPosition(), history);
      listener.onPinReached(pin.catchUpId(), pinned);
    }
  }

  private List<Pin> getPins() {
    return epoch == null ? List.of() : epoch.pins();
  }

  private void setEpoch(Epoch next) {
    epoch = next;
    listener.onPinsChanged(next.pins());
  }
}
