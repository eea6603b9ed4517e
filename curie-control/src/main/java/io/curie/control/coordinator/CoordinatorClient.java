package io.curie.control.coordinator;

import io.curie.control.api.ControlMessage;
import io.curie.control.api.HostStatus;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.ScrubStatus;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** One shard's connection to its site's coordinator. It coalesces the shard's reports. */
public final class CoordinatorClient {

  private static final long HEARTBEAT_INTERVAL_NANOS = Duration.ofMillis(400).toNanos();

  /** The parts of a partition's progress whose changes are reported at once. */
  private record UrgentProgress(long releasedEpoch, List<Integer> divergedActors) {}

  private final Environment environment;
  private final SiteDirectory directory;
  private final GrantTimer grantTimer;
  private final Runnable expeditedReport;
  private final Map<Integer, PartitionProgress> unsentProgress = new TreeMap<>();

  private final Map<Integer, UrgentProgress> urgentProgress = new TreeMap<>();

  private List<Integer> movedGroups = List.of();
  private List<Integer> laggingNodeIds = List.of();
  private List<Integer> beyondLogNodeIds = List.of();
  private List<Integer> divergedNodeIds = List.of();
  private List<Address> relayedPeers = List.of();
  private boolean isDiskFull;

  /** True until the replicas have been inspected. */
  private boolean isRecovering = true;

  private boolean isDamaged;
  private boolean isPurgeWaiting;

  private long indexedEpoch;
  private long delayMicros;
  private ScrubStatus scrub = ScrubStatus.EMPTY;
  private HostStatus host = HostStatus.UNKNOWN;
  private int coordinatorNode = -1;
  private long reportNanos = -HEARTBEAT_INTERVAL_NANOS;
  private boolean isReportScheduled;

  /** Whether anything has changed since the last report. */
  private boolean isReportDue;

  public CoordinatorClient(
      Environment environment, SiteDirectory directory, GrantTimer grantTimer) {
    this.environment = environment;
    this.directory = directory;
    this.grantTimer = grantTimer;
    expeditedReport = environment.scheduler().createTrigger(this::sendDueReport);
    // Deferred, so that the report carries the leaders' releases.
    grantTimer.addListener(() -> environment.scheduler().defer(this::scheduleReport));
  }

  public void setCoordinatorNode(int node) {
    if (node != coordinatorNode) {
      coordinatorNode = node;
      scheduleReport();
    }
  }

  public boolean hasCoordinatorNode() {
    return coordinatorNode >= 0;
  }

  /** Sends {@code message} to the last known coordinator; drops it if none is known. */
  public void send(ControlMessage message) {
    if (coordinatorNode >= 0) {
      environment
          .network()
          .send(new Address(environment.address().site(), coordinatorNode, 0), message);
    }
  }

  public void reportProgress(PartitionProgress progress) {
    unsentProgress.put(progress.partition(), progress);
    // The next epoch may be waiting only for this release. And the coordinator exchanges epochs
    // with another branch until it learns of the divergence.
    var urgent = new UrgentProgress(progress.releasedEpoch(), progress.branches().divergedActors());
    if (urgent.equals(urgentProgress.put(progress.partition(), urgent))) {
      scheduleReport();
    } else {
      expediteReport();
    }
  }

  /** Sends a report at the end of this batch of events, however recent the last one is. */
  private void expediteReport() {
    isReportDue = true;
    expeditedReport.run();
  }

  /** Sets the scrub's status for the following reports. */
  public void reportScrub(ScrubStatus status) {
    scrub = status;
  }

  public void reportHost(HostStatus status) {
    host = status;
  }

  public void reportDivergedNodes(List<Integer> nodeIds) {
    divergedNodeIds = nodeIds;
  }

  /** Sets {@link ShardReport#relayedPeers} for the following reports. */
  public void reportRelayedPeers(List<Address> peers) {
    relayedPeers = peers;
  }

  /** Reports that this shard has built all indexes that {@code epoch} defines. */
  public void reportIndexedEpoch(long epoch) {
    if (epoch > indexedEpoch) {
      indexedEpoch = epoch;
      scheduleReport();
    }
  }

  /** Sets the shard's {@link ShardReport#delayMicros} for the following reports. */
  public void reportDelay(Duration delay) {
    delayMicros = TimeUnit.MICROSECONDS.convert(delay);
  }

  public void reportPurgeWaiting(boolean isWaiting) {
    isPurgeWaiting = isWaiting;
  }

  public void reportDamage(boolean hasDamagedStore) {
    isDamaged = hasDamagedStore;
  }

  /** Sets the state of the groups that this shard leads, and sends a heartbeat if one is due. */
  public void reportGroups(
      List<Integer> newMovedGroups,
      List<Integer> newLaggingNodeIds,
      List<Integer> newBeyondLogNodeIds,
      boolean hasDiskSpace,
      boolean hasRecoveringReplica) {
    movedGroups = newMovedGroups;
    laggingNodeIds = newLaggingNodeIds;
    beyondLogNodeIds = newBeyondLogNodeIds;
    isDiskFull = !hasDiskSpace;
    isRecovering = hasRecoveringReplica;
    if (environment.clock().getMonotonicNanos() - reportNanos >= HEARTBEAT_INTERVAL_NANOS) {
      expediteReport();
    } else if (!movedGroups.isEmpty()) {
      scheduleReport();
    }
  }

  /** Forgets the completed moves, which a report would attribute to the new layout. */
  public void onLayoutChanged() {
    movedGroups = List.of();
  }

  /**
   * Sends a report soon, or with the release of the running grant, before which no epoch can start.
   * The coordinator answers a report from an outdated shard with the layout.
   */
  public void scheduleReport() {
    isReportDue = true;
    if (isReportScheduled || grantTimer.isRunning()) {
      return;
    }
    isReportScheduled = true;
    // The first report after a pause is not delayed.
    int nodeCount = directory.hasLayout() ? directory.getLayout().nodes().size() : 1;
    Duration interval = EpochPace.getReportInterval(nodeCount, environment.cluster().shardCount());
    long delayNanos = reportNanos + interval.toNanos() - environment.clock().getMonotonicNanos();
    if (delayNanos > 0) {
      environment.scheduler().schedule(Duration.ofNanos(delayNanos), this::sendScheduledReport);
    } else {
      environment.scheduler().defer(this::sendScheduledReport);
    }
  }

  private void sendScheduledReport() {
    isReportScheduled = false;
    if (!grantTimer.isRunning()) {
      sendDueReport();
    }
  }

  private void sendDueReport() {
    if (isReportDue && coordinatorNode >= 0 && directory.hasLayout()) {
      isReportDue = false;
      SiteLayout layout = directory.getLayout();
      reportNanos = environment.clock().getMonotonicNanos();
      long wallMillis = environment.clock().getWallMillis();
      send(
          new ShardReport(
              layout.actor(),
              layout.version(),
              List.copyOf(unsentProgress.values()),
              movedGroups,
              laggingNodeIds,
              beyondLogNodeIds,
              divergedNodeIds,
              relayedPeers,
              isDiskFull,
              isRecovering,
              isDamaged,
              isPurgeWaiting,
              indexedEpoch,
              delayMicros,
              scrub,
              host,
              Math.max(0, wallMillis),
              environment.siteClock().confirmsNodeTime(wallMillis)));
      unsentProgress.clear();
    }
  }
}
