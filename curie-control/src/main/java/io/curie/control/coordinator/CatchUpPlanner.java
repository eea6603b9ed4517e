package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.Pin;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes the local site through one catch-up at a time: request a pin, transfer, admit, apply. Only
 * the request is volatile; the later steps are in the epochs, so they survive a failover.
 */
final class CatchUpPlanner {
  /** Lets the other links come up after a heal, and outdated reports be replaced. */
  private static final long NEED_DELAY_NANOS = Duration.ofMillis(600).toNanos();

  private static final long MAX_ADMISSION_WAIT_NANOS = Duration.ofSeconds(60).toNanos();
  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(30);

  /** Replaces {@link #SOURCE_TIMEOUT} while another site could be the source. */
  private static final Duration SOURCE_SWITCH_TIMEOUT = Duration.ofSeconds(5);

  /** The wait for links that are still down, and so for a choice among all equivalent sources. */
  private static final long MAX_CHOICE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final double EQUIVALENT_SOURCE_RATIO = 0.95;

  private static final long MAX_REQUEST_ID = 1L << 62;

  /** Since {@code sinceNanos}, a site with {@code vector} has had data that no stream supplies. */
  private record Need(long sinceNanos, VersionVector vector) {}

  private record PinRequest(long id, SiteLink source) {}

  private final Environment environment;
  private final ControlState state;
  private final ProgressTable progress;
  private final HistoryExchange exchange;
  private final BackupOperations backups;
  private final List<SiteLink> links;
  private final Neighbors neighbors;
  private final Map<Integer, Need> needsBySite = new TreeMap<>();

  private @Nullable PinRequest request;
  private long lastAdmittedEpoch;
  private long stagedId;
  private long stagedNanos;

  CatchUpPlanner(
      Environment environment,
      ControlState state,
      ProgressTable progress,
      HistoryExchange exchange,
      BackupOperations backups,
      List<SiteLink> links,
      Neighbors neighbors) {
    this.backups = backups;
    this.environment = environment;
    this.state = state;
    this.progress = progress;
    this.exchange = exchange;
    this.links = links;
    this.neighbors = neighbors;
  }

  /** Starts or withdraws the request for a pin; returns whether it did. */
  boolean updateRequest() {
    CatchUp catchUp = state.getEpoch().catchUp();
    PinRequest previous = request;
    if (catchUp != null || state.isRolledBack()) {
      lastAdmittedEpoch =
          Math.max(lastAdmittedEpoch, catchUp == null ? 0 : catchUp.admittedEpoch());
      needsBySite.clear();
      request = null;
      return previous != null;
    }
    updateNeeds();
    if (previous != null && (needsBySite.isEmpty() || previous.source().findLiveUpdate() == null)) {
      request = null;
      return true;
    }
    SiteLink source = previous == null ? chooseSource() : null;
    if (source != null) {
      request = new PinRequest(environment.random().nextLong(1, MAX_REQUEST_ID), source);
      return true;
    }
    return false;
  }

  /** Returns the catch-up that the next epoch should list. */
  @Nullable CatchUp planCatchUp() {
    Epoch epoch = state.getEpoch();
    CatchUp catchUp = epoch.catchUp();
    if (catchUp == null) {
      CatchUp restore = backups.planRestore();
      return restore == null ? planTransfer() : restore;
    }
    if (catchUp.isAdmitted()) {
      return progress.allMatch(report -> report.appliedCatchUpId() == catchUp.id())
          ? null
          : catchUp;
    }
    if (state.isRolledBack()
        || epoch.vector().covers(catchUp.vectorAfter())
        || links.stream()
            .anyMatch(link -> link.getSite() == catchUp.sourceSite() && link.hasDiverged())) {
      return null;
    }
    if (!isStaged(catchUp)) {
      return hasFailed(catchUp) ? null : catchUp;
    }
    if (isWaitingForOtherTransfers(catchUp)) {
      return catchUp;
    }
    long number = epoch.number() + 1;
    VersionVector after = epoch.vector().max(catchUp.vectorAfter()).with(epoch.actor(), number);
    return new CatchUp(catchUp.id(), catchUp.sourceSite(), number, epoch.vector(), after);
  }

  /** Returns the id of the outstanding request for a pin from {@code site}, or 0. */
  long getPinRequestId(int site) {
    return request != null && request.source().getSite() == site ? request.id() : 0;
  }

  /** Returns the id of the pin of {@code site} that is being transferred, or 0. */
  long getHeldPinId(int site) {
    CatchUp catchUp = state.getEpoch().catchUp();
    return catchUp != null && !catchUp.isAdmitted() && catchUp.sourceSite() == site
        ? catchUp.id()
        : 0;
  }

  boolean isTransferring() {
    CatchUp catchUp = state.getEpoch().catchUp();
    return catchUp == null ? request != null : !catchUp.isAdmitted() && !isStaged(catchUp);
  }

  private void updateNeeds() {
    Set<Integer> sites = exchange.listSitesBeyondGap();
    for (PartitionProgress report : progress.listCurrent()) {
      if (report.catchUpSourceSite() >= 0 && report.epoch() >= lastAdmittedEpoch) {
        sites.add(report.catchUpSourceSite());
      }
    }
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update != null && sites.contains(link.getSite())) {
        needsBySite.putIfAbsent(link.getSite(), new Need(getNowNanos(), update.vector()));
      } else {
        needsBySite.remove(link.getSite());
      }
    }
  }

  /**
   * Returns a site with nearly the most unseen epochs among those that satisfy some need. Without
   * that restriction, sites that all lack the same deltas could choose each other forever. The
   * choice depends on the local site's index, so that the receivers spread over their sources.
   */
  private @Nullable SiteLink chooseSource() {
    List<SiteLink> candidates = new ArrayList<>(links);
    candidates.removeIf(link -> countOfferedEpochs(link) == 0);
    long bestCount = candidates.stream().mapToLong(this::countOfferedEpochs).max().orElse(0);
    candidates.removeIf(link -> countOfferedEpochs(link) < EQUIVALENT_SOURCE_RATIO * bestCount);
    return candidates.isEmpty() || isAwaitingCandidates(candidates, bestCount)
        ? null
        : candidates.get(environment.address().site() % candidates.size());
  }

  private boolean isAwaitingCandidates(List<SiteLink> candidates, long bestCount) {
    long latestStartNanos = getNowNanos() - MAX_CHOICE_DELAY_NANOS;
    if (needsBySite.values().stream().anyMatch(need -> need.sinceNanos() <= latestStartNanos)) {
      return false;
    }
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (!candidates.contains(link)
          && (update == null
              || countUnseenEpochs(update.vector()) >= EQUIVALENT_SOURCE_RATIO * bestCount)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the unseen epochs of {@code link}'s site, or 0 if it satisfies no need. */
  private long countOfferedEpochs(SiteLink link) {
    PeerUpdate update = link.findLiveUpdate();
    if (update == null) {
      return 0;
    }
    VersionVector merged = state.getEpoch().vector().max(update.vector());
    long latestStartNanos = getNowNanos() - NEED_DELAY_NANOS;
    boolean satisfiesNeed =
        needsBySite.values().stream()
            .anyMatch(
                need -> need.sinceNanos() <= latestStartNanos && merged.covers(need.vector()));
    return satisfiesNeed ? countUnseenEpochs(update.vector()) : 0;
  }

  private @Nullable CatchUp planTransfer() {
    if (request == null) {
      return null;
    }
    PeerUpdate update = request.source().findLiveUpdate();
    Pin pin = update == null ? null : update.catchUp().grantedPin();
    if (pin == null || !PinPlanner.answersRequest(pin, request.id())) {
      return null;
    }
    return new CatchUp(
        pin.catchUpId(), request.source().getSite(), 0, VersionVector.EMPTY, pin.vector());
  }

  private boolean isStaged(CatchUp catchUp) {
    return progress.allMatch(report -> report.stagedCatchUpId() == catchUp.id());
  }

  private boolean hasFailed(CatchUp catchUp) {
    if (catchUp.isRestore()) {
      return backups.isRestoreAbandoned();
    }
    for (SiteLink link : links) {
      if (link.getSite() == catchUp.sourceSite()
          && (link.isDisconnectedFor(SOURCE_TIMEOUT)
              || (link.isDisconnectedFor(SOURCE_SWITCH_TIMEOUT) && hasOtherSource(catchUp))
              || hasReleasedPin(link, catchUp))) {
        return true;
      }
    }
    return progress.listCurrent().stream()
        .anyMatch(report -> report.failedCatchUpId() == catchUp.id());
  }

  /**
   * Returns whether a connected site offers at least half as many unseen epochs as {@code catchUp}.
   * Its link must be stable: after a flap of all links, the source's may just be the last to
   * return.
   */
  private boolean hasOtherSource(CatchUp catchUp) {
    long expectedCount = countUnseenEpochs(catchUp.vectorAfter());
    return links.stream()
        .filter(link -> link.isConnectedFor(SOURCE_SWITCH_TIMEOUT))
        .map(SiteLink::findLiveUpdate)
        .anyMatch(
            update -> update != null && 2 * countUnseenEpochs(update.vector()) >= expectedCount);
  }

  private long countUnseenEpochs(VersionVector vector) {
    VersionVector local = state.getEpoch().vector();
    return local.max(vector).getSum() - local.getSum();
  }

  private static boolean hasReleasedPin(SiteLink source, CatchUp catchUp) {
    PeerUpdate update = source.findLastUpdate();
    if (update == null || update.getEpoch() <= catchUp.vectorAfter().get(update.actor())) {
      return false;
    }
    Pin pin = update.catchUp().grantedPin();
    return pin == null || pin.catchUpId() != catchUp.id();
  }

  /**
   * Writes made after the admission are invisible to a neighbor that is still transferring. And
   * applying rows would slow the transfers from this site, and overload it.
   */
  private boolean isWaitingForOtherTransfers(CatchUp catchUp) {
    if (stagedId != catchUp.id()) {
      stagedId = catchUp.id();
      stagedNanos = getNowNanos();
    }
    return getNowNanos() - stagedNanos < MAX_ADMISSION_WAIT_NANOS
        && (neighbors.isAnyTransferring() || isSendingRows());
  }

  private boolean isSendingRows() {
    return links.stream()
        .map(SiteLink::findLiveUpdate)
        .anyMatch(
            update ->
                update != null
                    && update.catchUp().heldPinId() != 0
                    && update.catchUp().isTransferring());
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
