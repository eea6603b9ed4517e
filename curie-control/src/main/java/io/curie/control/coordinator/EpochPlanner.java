package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.control.coordinator.ControlCommand.StartEpoch;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides what the next epoch admits, pins and drops. */
final class EpochPlanner {
  private final Environment environment;
  private final ControlState state;
  private final ProgressTable progress;
  private final ReceivedHistory received;
  private final HistoryExchange exchange;
  private final CatchUpPlanner catchUpPlanner;
  private final BackupOperations backups;
  private final SnapshotLeases snapshots;
  private final Retirements retirements;
  private final List<SiteLink> links;
  private final InSyncSites inSyncSites;
  private final AsOfPlanner asOfPlanner;
  private final int termId;
  private long noticedCatchUpId;
  private long noticeEndNanos;

  EpochPlanner(
      Environment environment,
      ControlState state,
      ProgressTable progress,
      ReceivedHistory received,
      HistoryExchange exchange,
      CatchUpPlanner catchUpPlanner,
      BackupOperations backups,
      SnapshotLeases snapshots,
      Retirements retirements,
      List<SiteLink> links,
      InSyncSites inSyncSites,
      AsOfPlanner asOfPlanner) {
    this.environment = environment;
    this.state = state;
    this.progress = progress;
    this.received = received;
    this.exchange = exchange;
    this.catchUpPlanner = catchUpPlanner;
    this.backups = backups;
    this.snapshots = snapshots;
    this.retirements = retirements;
    this.links = links;
    this.inSyncSites = inSyncSites;
    this.asOfPlanner = asOfPlanner;
    termId = environment.random().nextInt(1, Integer.MAX_VALUE);
  }

  /** Returns whether so many epochs wait that one admission a second would lag for long. */
  boolean hasLargeAdmission() {
    return getAdmissibleVector().getSum() - state.getEpoch().vector().getSum()
        >= HistorySpan.MAX_EPOCH_COUNT / 4;
  }

  /** Returns whether the next epoch would list other pins or another catch-up than the last. */
  boolean isCatchUpStepDue() {
    Epoch current = state.getEpoch();
    CatchUp catchUp = planCatchUp();
    return !Objects.equals(catchUp, current.catchUp())
        || !planPins(current, catchUp).equals(current.pins());
  }

  /** Returns the command that starts the epoch after the last committed one. */
  StartEpoch planEpoch() {
    int actor = state.getLayout().actor();
    Epoch current = state.findEpoch();
    if (current == null) {
      return createCommand(actor, VersionVector.EMPTY.with(actor, 1), List.of(), null, List.of());
    }
    received.dropAdmitted(current.vector());
    progress.dropAdmitted(current.vector());
    long number = current.number() + 1;
    CatchUp catchUp = planCatchUp();
    List<Pin> pins = planPins(current, catchUp);
    if (catchUp != null && catchUp.admittedEpoch() == number) {
      return createCommand(actor, catchUp.vectorAfter(), pins, catchUp, List.of());
    }
    VersionVector closed = getAdmissibleVector();
    return createCommand(
        actor, closed.with(actor, number), pins, catchUp, listSpans(current.vector(), closed));
  }

  /** A new coordinator admits a restore only once its client has named the closed actors again. */
  private @Nullable CatchUp planCatchUp() {
    CatchUp listed = state.getEpoch().catchUp();
    CatchUp planned = catchUpPlanner.planCatchUp();
    if (planned != null && listed != null && backups.lacksClosedActors(listed)) {
      return backups.isRestoreAbandoned() ? null : listed;
    }
    boolean isNoticeRunning = listed != null && pollNotice(listed);
    return isNoticeRunning && planned != null && planned.isAdmitted() ? listed : planned;
  }

  /** Returns whether {@code listed}, of a published epoch, is within {@link CatchUp#MIN_NOTICE}. */
  private boolean pollNotice(CatchUp listed) {
    long nowNanos = environment.clock().getMonotonicNanos();
    if (listed.id() != noticedCatchUpId) {
      noticedCatchUpId = listed.id();
      noticeEndNanos = nowNanos + CatchUp.MIN_NOTICE.toNanos();
    }
    return nowNanos < noticeEndNanos
        && !listed.isAdmitted()
        && state.getLayout().nodes().size() >= environment.tuning().largeSiteNodeCount();
  }

  private VersionVector getAdmissibleVector() {
    Epoch current = state.getEpoch();
    VersionVector staged = state.isRolledBack() ? VersionVector.EMPTY : progress.getStagedVector();
    for (int actor : current.closedActors()) {
      staged = staged.with(actor, 0);
    }
    CatchUp listed = current.catchUp();
    if (listed != null && listed.isRestore()) {
      // The client has compared the backup's branches only with the admitted deltas.
      VersionVector restored = listed.vectorAfter();
      for (int index = 0; index < restored.size(); index++) {
        if (restored.getCounter(index) > current.vector().get(restored.getActor(index))) {
          staged = staged.with(restored.getActor(index), 0);
        }
      }
    }
    return received.getClosedVector(
        current.vector(),
        inSyncSites.limitReplay(current, staged).min(exchange.getConfirmedVector()),
        current.actor());
  }

  private List<Pin> planPins(Epoch current, @Nullable CatchUp catchUp) {
    List<Pin> pins = PinPlanner.planPins(current, state.isRolledBack() ? List.of() : links);
    Pin backupPin = backups.planPin(current);
    if (backupPin != null) {
      pins.add(backupPin);
    }
    // Before an admission, each partition would have to freeze its shard's indexes by itself.
    boolean admitsCatchUp = catchUp != null && catchUp.admittedEpoch() > current.number();
    pins.addAll(snapshots.planPins(current, !admitsCatchUp));
    return pins;
  }

  private List<HistorySpan> listSpans(VersionVector before, VersionVector after) {
    List<HistorySpan> spans = new ArrayList<>();
    for (int index = 0; index < after.size(); index++) {
      int actor = after.getActor(index);
      List<byte[]> summaries = new ArrayList<>();
      for (long epoch = before.get(actor) + 1; epoch <= after.getCounter(index); epoch++) {
        summaries.add(received.getSummary(actor, epoch).toBytes());
      }
      if (!summaries.isEmpty()) {
        spans.add(new HistorySpan(actor, before.get(actor) + 1, summaries));
      }
    }
    return spans;
  }

  /** Every catch-up or restore counts as a change, because its keys are not reported. */
  private long planCatalogEpoch(long number, VersionVector vector, @Nullable CatchUp catchUp) {
    boolean admitsCatchUp = catchUp != null && catchUp.admittedEpoch() == number;
    return admitsCatchUp || progress.hasCatalogChange(vector)
        ? number
        : state.getEpoch().catalogEpoch();
  }

  private StartEpoch createCommand(
      int actor,
      VersionVector vector,
      List<Pin> pins,
      @Nullable CatchUp catchUp,
      List<HistorySpan> admitted) {
    long number = vector.get(actor);
    long wallMillis = Math.max(0, environment.clock().getWallMillis());
    List<HistorySpan> spans = new ArrayList<>(admitted);
    spans.add(
        new HistorySpan(
            actor, number, List.of(new EpochSummary(vector, wallMillis, termId).toBytes())));
    CoordinatorTermHistory terms =
        state.getTerms().trimAcknowledged(exchange.getAdmittedEverywhere(vector));
    for (HistorySpan span : spans) {
      terms = terms.append(span);
    }
    VersionVector floors = exchange.planFloors(vector);
    List<Integer> inheritedActors = List.of();
    if (catchUp != null && catchUp.admittedEpoch() == number) {
      inheritedActors =
          catchUp.isRestore()
              ? backups.listClosedByBackup(catchUp)
              : retirements.listClosedBySource(catchUp);
      terms =
          terms.append(
              catchUp,
              catchUp.isRestore() ? backups.getBackupTerms() : catchUpPlanner.getSourceTerms(),
              actor);
      // A catch-up brings no summaries, so those before it would precede a gap.
      for (int index = 0; index < vector.size(); index++) {
        int origin = vector.getActor(index);
        if (origin != actor && vector.getCounter(index) > catchUp.vectorBefore().get(origin)) {
          floors = floors.with(origin, vector.getCounter(index));
        }
      }
    }
    var epoch =
        new Epoch(
            number,
            actor,
            vector,
            pins,
            catchUp,
            number == 1 ? List.of() : retirements.planClosedActors(inheritedActors),
            asOfPlanner.planAsOfMillis(number, vector, wallMillis),
            number == 1 ? 0 : planCatalogEpoch(number, vector, catchUp));
    return new StartEpoch(epoch, spans, floors, terms.equals(state.getTerms()) ? null : terms);
  }
}
