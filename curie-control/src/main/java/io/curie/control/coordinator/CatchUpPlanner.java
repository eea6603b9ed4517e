package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.control.api.TransferSize;
import io.curie.control.coordinator.CatchUpRounds.Step;
import io.curie.control.coordinator.PeerUpdate.ChainProgress;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the local site through one catch-up at a time: one or more rounds, each of which requests a
 * pin and transfers it, then the admission and the write-back. Only the request is volatile; the
 * other steps are in the epochs, so they survive a failover.
 */
final class CatchUpPlanner {
  private static final long MAX_REQUEST_ID = 1L << 62;

  /** A staged round is admitted if the request for the next pin has no answer for this long. */
  private static final long REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** Asks for the pin of {@code round}, to follow {@code previousPinId}, which is 0 at first. */
  private record PinRequest(
      long id, SiteLink source, long previousPinId, int round, long startNanos) {}

  private final Environment environment;
  private final ControlState state;
  private final ProgressTable progress;
  private final BackupOperations backups;
  private final List<SiteLink> links;
  private final InSyncSites inSyncSites;
  private final StallDetector stalls;
  private final NodeTracker nodes;
  private final SourceSelector sources;
  private final CatchUpRelays relays;

  /** The round with the pin {@code successorPinId} directly follows {@code staged}. */
  private record StagedRound(CatchUp staged, long successorPinId) {}

  private @Nullable PinRequest request;
  private @Nullable StagedRound lastStagedRound;
  private @Nullable CatchUpRounds rounds;
  private long roundsCatchUpId;

  CatchUpPlanner(
      Environment environment,
      ControlState state,
      ProgressTable progress,
      HistoryExchange exchange,
      BackupOperations backups,
      List<SiteLink> links,
      InSyncSites inSyncSites,
      StallDetector stalls,
      NodeTracker nodes) {
    this.nodes = nodes;
    this.stalls = stalls;
    this.backups = backups;
    this.environment = environment;
    this.state = state;
    this.progress = progress;
    this.links = links;
    this.inSyncSites = inSyncSites;
    sources = new SourceSelector(environment, state, exchange, links);
    relays = new CatchUpRelays(environment.clock(), links, inSyncSites);
  }

  /** Starts or withdraws the request for a pin; returns whether it did. */
  boolean updateRequest() {
    CatchUp catchUp = state.getEpoch().catchUp();
    relays.updateRelays(state.getEpoch().vector(), findPendingSource(catchUp));
    int round = state.isRolledBack() ? 0 : findRoundToPin(catchUp);
    if (request != null) {
      if (round == 0
          || request.previousPinId() != getPinId(catchUp)
          || request.source().findSourceUpdate() == null) {
        request = null;
      }
      return request == null;
    }
    if (round != 0) {
      SiteLink source =
          catchUp == null ? sources.chooseFirstSource() : sources.chooseNextSource(catchUp);
      if (source != null) {
        long id = environment.random().nextLong(1, MAX_REQUEST_ID);
        request = new PinRequest(id, source, getPinId(catchUp), round, getNowNanos());
      }
    }
    return request != null;
  }

  /** Returns the catch-up that the next epoch should list. */
  @Nullable CatchUp planCatchUp() {
    Epoch epoch = state.getEpoch();
    CatchUp catchUp = epoch.catchUp();
    if (catchUp == null) {
      CatchUp restore = backups.planRestore();
      return restore == null ? planRound(null) : restore;
    }
    if (catchUp.isAdmitted()) {
      // A listed restore is the only evidence on which a later coordinator could open the site.
      return progress.allMatch(report -> report.catchUp().appliedCatchUpId() == catchUp.id())
              && (!catchUp.isRestore() || state.getLayout().isOpen())
          ? null
          : catchUp;
    }
    SiteLink source = findSource(catchUp);
    if (state.isRolledBack()
        || epoch.vector().covers(catchUp.vectorAfter())
        || (source != null && source.hasDiverged())) {
      return null;
    }
    CatchUp next = planRound(catchUp);
    if (next != null) {
      boolean isRepeatable = isStaged(catchUp) && !catchUp.isFallback();
      lastStagedRound = isRepeatable ? new StagedRound(catchUp, next.pinId()) : null;
      return next;
    }
    if (!isStaged(catchUp) && catchUp.isFallback()) {
      // Some partition has rows of the lost pin, which no pin that covers this one need include.
      return isReportedLost(catchUp) ? null : catchUp;
    }
    if (!isStaged(catchUp)) {
      boolean isAborted =
          catchUp.isRestore()
              ? backups.isRestoreAbandoned()
              : isPinLost(catchUp)
                  && !mayGetNextPin(catchUp)
                  && !maySourceReconnect(source, catchUp);
      return isAborted ? findFallback(catchUp) : catchUp;
    }
    Step step = catchUp.isRestore() ? Step.ADMIT : chooseStep(catchUp);
    return step == Step.WAIT || (step == Step.REPEAT && mayGetNextPin(catchUp))
        ? catchUp
        : catchUp.admitAfter(epoch);
  }

  /** Returns the source's terms for the listed catch-up, or none if it has dropped them. */
  CoordinatorTermHistory getSourceTerms() {
    CatchUp catchUp = state.getEpoch().catchUp();
    SiteLink source = catchUp == null ? null : findSource(catchUp);
    PeerUpdate update = source == null ? null : source.findLastUpdate();
    return catchUp != null && update != null && update.catchUp().coversPinOf(catchUp)
        ? update.catchUp().terms()
        : CoordinatorTermHistory.EMPTY;
  }

  /** Returns the id of the outstanding request for a pin from {@code site}, or 0. */
  long getPinRequestId(int site) {
    return request != null && request.source().getSite() == site ? request.id() : 0;
  }

  /** Returns the id of the pin of {@code site} that is being transferred, or 0. */
  long getHeldPinId(int site) {
    CatchUp catchUp = state.getEpoch().catchUp();
    return catchUp != null && !catchUp.isAdmitted() && catchUp.sourceSite() == site
        ? catchUp.pinId()
        : 0;
  }

  /** Returns the sites that {@code site} may reach through this one. */
  List<Integer> listRelayedSites(int site) {
    return relays.listRelayedSites(site);
  }

  /** See {@link CatchUpRelays#selectRelaySites}. */
  Map<Integer, Integer> selectRelaySites() {
    return relays.selectRelaySites();
  }

  /** See {@link CatchUpRelays#listChainProgress}. */
  List<ChainProgress> listChainProgress(int recipientSite) {
    return relays.listChainProgress(recipientSite);
  }

  RoundStatus getRoundStatus() {
    CatchUp catchUp = state.getEpoch().catchUp();
    if (catchUp == null || catchUp.isRestore()) {
      return request == null
          ? RoundStatus.IDLE
          : new RoundStatus(request.round() - 1, request.round(), 0);
    }
    if (catchUp.isAdmitted()) {
      return new RoundStatus(catchUp.round().number(), 0, 0);
    }
    return isSuspended(catchUp) ? RoundStatus.IDLE : updateRounds(catchUp).getStatus();
  }

  /** Returns the number of the round that needs a pin now, or 0 if none does. */
  private int findRoundToPin(@Nullable CatchUp catchUp) {
    if (catchUp == null) {
      int lastRound =
          inSyncSites.getRoundStatuses().values().stream()
              .filter(RoundStatus::isTransferring)
              .mapToInt(RoundStatus::stagedRound)
              .max()
              .orElse(0);
      return sources.updateNeeds(progress.listCurrent()) ? lastRound + 1 : 0;
    }
    sources.clearNeeds(catchUp);
    if (catchUp.isAdmitted() || catchUp.isRestore()) {
      return 0;
    }
    updateRounds(catchUp);
    if (isStaged(catchUp)) {
      return chooseStep(catchUp) == Step.REPEAT ? catchUp.round().number() + 1 : 0;
    }
    return isPinLost(catchUp) && !catchUp.isFallback() ? catchUp.round().number() : 0;
  }

  /** Returns {@code current}, or a new catch-up, with the requested pin once that is granted. */
  private @Nullable CatchUp planRound(@Nullable CatchUp current) {
    if (request == null || request.previousPinId() != getPinId(current)) {
      return null;
    }
    PeerUpdate update = request.source().findLiveUpdate();
    Pin pin = update == null ? null : update.catchUp().grantedPin();
    if (update == null
        || pin == null
        || !PinPlanner.answersRequest(pin, request.id())
        || (current == null
            ? awaitsLiveStream(request, pin)
            : !update.catchUp().coversPinOf(current))) {
      return null;
    }
    return new CatchUp(
        current == null ? pin.catchUpId() : current.id(),
        request.source().getSite(),
        0,
        VersionVector.EMPTY,
        pin.vector(),
        new CatchUp.Round(
            request.round(), pin.catchUpId(), update.catchUp().terms().getTermIds(pin.vector())));
  }

  /**
   * The streams continue only after the first pin. One of an in-sync site that is behind it would
   * therefore stop until the admission, so it first gets some time to catch up.
   */
  private boolean awaitsLiveStream(PinRequest pending, Pin pin) {
    VersionVector staged = progress.getStagedVector().max(state.getEpoch().vector());
    return state.getLayout().isOpen()
        && getNowNanos() - pending.startNanos() < InSyncSites.SETTLING_TIME.toNanos()
        && inSyncSites.listLinks().stream()
            .filter(link -> !link.equals(pending.source()))
            .map(SiteLink::findLiveUpdate)
            .filter(Objects::nonNull)
            // The stream of a rolled-back site cannot supply the epochs that it has lost.
            .filter(peer -> peer.getEpoch() >= pin.vector().get(peer.actor()))
            .anyMatch(peer -> staged.get(peer.actor()) < pin.vector().get(peer.actor()));
  }

  private Step chooseStep(CatchUp catchUp) {
    if (state.getLayout().isOpen() && inSyncSites.isMeasuring(catchUp.sourceSite())) {
      return Step.WAIT;
    }
    return updateRounds(catchUp).chooseStep(relays.getRoundStatuses());
  }

  private CatchUpRounds updateRounds(CatchUp catchUp) {
    int number = catchUp.round().number();
    if (rounds == null || roundsCatchUpId != catchUp.id()) {
      roundsCatchUpId = catchUp.id();
      // Without a request, the pin is that of an earlier coordinator, and its age is unknown.
      rounds =
          new CatchUpRounds(environment.clock(), number, request == null ? number + 1 : number);
    }
    rounds.recordProgress(number, isStaged(catchUp), TransferSize.sum(progress.listCurrent()));
    return rounds;
  }

  private boolean isStaged(CatchUp catchUp) {
    return progress.allMatch(report -> report.catchUp().stagedPinId() == catchUp.pinId());
  }

  private boolean isPinLost(CatchUp catchUp) {
    SiteLink source = findSource(catchUp);
    return (source != null
            && (sources.hasTimedOut(source, catchUp, updateRounds(catchUp).getIdleDuration())
                || hasReleasedPin(source, catchUp)))
        || isReportedLost(catchUp);
  }

  private boolean isReportedLost(CatchUp catchUp) {
    return progress.listCurrent().stream()
        .anyMatch(report -> report.catchUp().lostPinId() == catchUp.pinId());
  }

  /** Returns the round before {@code lost}, if this coordinator has seen it staged, or null. */
  private @Nullable CatchUp findFallback(CatchUp lost) {
    return lastStagedRound != null && lastStagedRound.successorPinId() == lost.pinId()
        ? lastStagedRound.staged().toFallback()
        : null;
  }

  /**
   * A restarted source's partitions can report a lost pin before it has a coordinator. After that
   * time, the staged rows are kept for the source's return unless they are in the way.
   */
  private boolean maySourceReconnect(@Nullable SiteLink source, CatchUp catchUp) {
    return source != null
        && source.findLiveUpdate() == null
        && (!source.isDisconnectedFor(Duration.ofNanos(REQUEST_TIMEOUT_NANOS))
            || !isBlockingOtherWork(catchUp));
  }

  /** Returns whether the rows are only kept for the source's return, which no neighbor awaits. */
  private boolean isSuspended(CatchUp catchUp) {
    SiteLink source = findSource(catchUp);
    return request == null
        && source != null
        && source.isDisconnectedFor(Duration.ofNanos(REQUEST_TIMEOUT_NANOS))
        && !isStaged(catchUp)
        && isPinLost(catchUp);
  }

  /**
   * Returns whether a connected site's changes, a purge, a retirement or a restore waits for the
   * end of {@code catchUp}.
   */
  private boolean isBlockingOtherWork(CatchUp catchUp) {
    return sources.hasOtherSource(catchUp)
        || !stalls.getStalls().isEmpty()
        || nodes.isAnyPurgeWaiting(state.getLayout())
        || !state.getEpoch().closedActors().containsAll(state.getLayout().endedActors().fenced())
        || backups.isRestoreRequested();
  }

  /** A pin of another branch of a rolled-back site is never accepted, so its request times out. */
  private boolean mayGetNextPin(CatchUp catchUp) {
    return (request != null && request.previousPinId() == catchUp.pinId())
        ? getNowNanos() - request.startNanos() < REQUEST_TIMEOUT_NANOS
        : sources.chooseNextSource(catchUp) != null;
  }

  private @Nullable SiteLink findPendingSource(@Nullable CatchUp catchUp) {
    if (request != null) {
      return request.source();
    }
    return catchUp == null || catchUp.isAdmitted() || isSuspended(catchUp)
        ? null
        : findSource(catchUp);
  }

  private @Nullable SiteLink findSource(CatchUp catchUp) {
    return links.stream()
        .filter(link -> link.getSite() == catchUp.sourceSite())
        .findFirst()
        .orElse(null);
  }

  private static long getPinId(@Nullable CatchUp catchUp) {
    return catchUp == null ? 0 : catchUp.pinId();
  }

  private static boolean hasReleasedPin(SiteLink source, CatchUp catchUp) {
    PeerUpdate update = source.findLastUpdate();
    if (update == null || update.getEpoch() <= catchUp.vectorAfter().get(update.actor())) {
      return false;
    }
    Pin pin = update.catchUp().grantedPin();
    return pin == null || pin.catchUpId() != catchUp.pinId();
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
