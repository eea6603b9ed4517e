package io.curie.control.coordinator;

import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A coordinator's view of one other site: its last update, and how to reach its coordinator. */
final class SiteLink {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Includes the search for a running node of the site. */
  private static final long FIRST_UPDATE_TIMEOUT_NANOS = 2 * TIMEOUT_NANOS;

  /** After this silence, updates also go to other nodes, in case the coordinator has moved. */
  private static final long PROBE_DELAY_NANOS = Duration.ofMillis(600).toNanos();

  /** A shorter interruption never makes a site drop its backlog. */
  private static final Duration CUT_DURATION = Duration.ofSeconds(3);

  private static final Duration EPOCH_TIMEOUT = Duration.ofSeconds(10);

  private final Environment environment;
  private final int site;
  private @Nullable PeerUpdate lastUpdate;
  private boolean seesDivergence;
  private long lastUpdateNanos;
  private long lastConnectedNanos;
  private long reconnectionNanos;
  private long lastNewEpochNanos;
  private boolean followsCut;
  private int probeIndex;
  private @Nullable Long firstSendNanos;

  SiteLink(Environment environment, int site) {
    this.environment = environment;
    this.site = site;
    lastUpdateNanos = getNowNanos();
    lastConnectedNanos = lastUpdateNanos;
    probeIndex = environment.random().nextInt(1 << 16);
  }

  int getSite() {
    return site;
  }

  /**
   * Records {@code update} and returns true, unless a later one has arrived recently.
   *
   * @param hasOtherTerms whether it has another term id than this site for some epoch
   */
  boolean recordUpdate(PeerUpdate update, boolean hasOtherTerms) {
    if (lastUpdate != null && isInboundLinkUp() && update.precedes(lastUpdate)) {
      return false;
    }
    boolean wasCutOff = isDisconnectedFor(CUT_DURATION);
    boolean wasHeard = isInboundLinkUp();
    boolean wasLive = findLiveUpdate() != null;
    if (lastUpdate == null || lastUpdate.getEpoch() != update.getEpoch()) {
      lastNewEpochNanos = getNowNanos();
    }
    lastUpdate = update;
    seesDivergence = hasOtherTerms;
    lastUpdateNanos = getNowNanos();
    if (findLiveUpdate() != null) {
      lastConnectedNanos = lastUpdateNanos;
    }
    if (!wasHeard || (!wasLive && findLiveUpdate() != null)) {
      reconnectionNanos = lastUpdateNanos;
      followsCut = wasCutOff;
    }
    return true;
  }

  void forgetActor(int actor) {
    if (lastUpdate != null && lastUpdate.actor() == actor) {
      lastUpdate = null;
    }
  }

  /** Returns the last update of this coordinator term, however old. */
  @Nullable PeerUpdate findLastUpdate() {
    return lastUpdate;
  }

  /** Returns the last update if the link works in both directions and the site can be merged. */
  @Nullable PeerUpdate findLiveUpdate() {
    PeerUpdate update = findMergeableUpdate();
    return update != null && isInboundLinkUp() && update.isInboundLinkUp() ? update : null;
  }

  /** Returns the last update, however old, if the site could be merged when it arrived. */
  @Nullable PeerUpdate findMergeableUpdate() {
    PeerUpdate update = lastUpdate;
    return update == null || update.isRolledBack() || update.seesDivergence() || seesDivergence
        ? null
        : update;
  }

  /** Only the site that has more of an actor can compare its terms, so it tells the other. */
  boolean seesDivergence() {
    return isInboundLinkUp() && seesDivergence;
  }

  boolean hasDiverged() {
    return lastUpdate != null
        && isInboundLinkUp()
        && (seesDivergence || lastUpdate.seesDivergence());
  }

  /**
   * Returns a lower bound of the site's wall clock minus the local monotonic one, or null. It is
   * too low by the last update's delay.
   */
  @Nullable Long findMinClockOffsetMillis() {
    return lastUpdate == null
        ? null
        : lastUpdate.wallMillis() - TimeUnit.NANOSECONDS.toMillis(lastUpdateNanos);
  }

  boolean isUpdateOverdue() {
    return getNowNanos() - lastUpdateNanos > PROBE_DELAY_NANOS;
  }

  boolean isInboundLinkUp() {
    return lastUpdate != null && getNowNanos() - lastUpdateNanos < TIMEOUT_NANOS;
  }

  /**
   * Returns whether this term is too young to tell a silent site from one that has not answered
   * yet.
   */
  boolean isAwaitingFirstUpdate() {
    return lastUpdate == null
        && (firstSendNanos == null || getNowNanos() - firstSendNanos < FIRST_UPDATE_TIMEOUT_NANOS);
  }

  /** Returns whether a cut ended, in one direction or in both, within {@code duration}. */
  boolean hasReturnedWithin(Duration duration) {
    return followsCut
        && isInboundLinkUp()
        && getNowNanos() - reconnectionNanos < duration.toNanos();
  }

  /**
   * Returns whether the site's updates have long shown the same epoch, as when one of its
   * partitions has no majority. It can then grant no pin, and may not finish a transfer.
   */
  boolean hasStoppedEpochs() {
    return hasStoppedEpochsFor(EPOCH_TIMEOUT);
  }

  boolean hasStoppedEpochsFor(Duration duration) {
    return lastUpdate != null && lastUpdateNanos - lastNewEpochNanos >= duration.toNanos();
  }

  /** Like {@link #findLiveUpdate}, but null if the site cannot be the source of a catch-up. */
  @Nullable PeerUpdate findSourceUpdate() {
    return hasStoppedEpochs() ? null : findLiveUpdate();
  }

  boolean isConnectedFor(Duration duration) {
    return findLiveUpdate() != null && getNowNanos() - reconnectionNanos >= duration.toNanos();
  }

  boolean isDisconnectedFor(Duration duration) {
    return getNowNanos() - lastConnectedNanos >= duration.toNanos();
  }

  /**
   * Sends {@code update} to the site's coordinator and, if that may be lost, to one of {@code
   * nodeIds}.
   */
  void send(PeerUpdate update, List<Integer> nodeIds) {
    firstSendNanos = Objects.requireNonNullElse(firstSendNanos, getNowNanos());
    int coordinatorNode =
        lastUpdate != null && isInboundLinkUp() ? lastUpdate.coordinatorNode() : -1;
    if (coordinatorNode >= 0) {
      environment.network().send(new Address(site, coordinatorNode, 0), update);
    }
    if (findLiveUpdate() == null || isUpdateOverdue()) {
      int probedNode = nodeIds.get(Math.floorMod(probeIndex++, nodeIds.size()));
      if (probedNode != coordinatorNode) {
        environment.network().send(new Address(site, probedNode, 0), update);
      }
    }
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
