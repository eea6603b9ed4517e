package io.curie.partition.stream;

import io.curie.control.api.SiteDirectory;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.PartitionMessage;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a partition's leader knows about the same partition's leader in one other site. */
public final class PeerLink {
  /**
   * Silence after which streams are requested from other sites and the leader is looked up anew.
   */
  private static final long LINK_TIMEOUT_NANOS = Duration.ofMillis(700).toNanos();

  /** Silence after which the site counts as cut off. */
  static final long DISCONNECT_TIMEOUT_NANOS = Tuning.MIN_BACKLOG_TIMEOUT.toNanos();

  /** The time in which the links that a cut has affected normally all return. */
  private static final long RECONNECTION_NANOS = Duration.ofSeconds(2).toNanos();

  private final Environment environment;
  private final SiteDirectory directory;
  private final StreamOutbox outbox;
  private final int site;
  private @Nullable Status status;
  private VersionVector comparedEpochs = VersionVector.EMPTY;
  private long lastHeardNanos;
  private long lastStatusNanos;
  private long reconnectionEndNanos = Long.MIN_VALUE;
  private int lookupCount;
  private @Nullable Status sentStatus;
  private boolean isLastStatusRefused;

  PeerLink(Environment environment, SiteDirectory directory, StreamOutbox outbox, int site) {
    this.outbox = outbox;
    this.environment = environment;
    this.directory = directory;
    this.site = site;
    lastHeardNanos = environment.clock().getMonotonicNanos();
    lookupCount = environment.random().nextInt(1 << 16);
  }

  public int getSite() {
    return site;
  }

  /** Returns the site's last status, or null if this leader has received none. */
  public @Nullable Status getStatus() {
    return status;
  }

  /** Sends {@code message} to the site's leader, or to one of its nodes if that is unknown. */
  public void send(PartitionMessage message) {
    environment.network().send(getDestination(), message);
  }

  void sendPart(BatchPart part) {
    outbox.addPart(getDestination(), part);
  }

  /** Sends {@code message} behind the parts that are still in the outbox. */
  void sendAfterParts(PartitionMessage message) {
    outbox.sendBatches();
    send(message);
  }

  void sendAcknowledgment(TimedAcknowledgment acknowledgment) {
    outbox.addAcknowledgment(getDestination(), acknowledgment);
  }

  private Address getDestination() {
    if (status != null && isInboundLinkUp()) {
      return status.sender();
    }
    List<Integer> nodeIds = directory.getNodeIds(site);
    int node = nodeIds.get(Math.floorMod(lookupCount, nodeIds.size()));
    return new Address(site, node, environment.address().shard());
  }

  void sendStatus(Status newStatus) {
    sentStatus = newStatus;
    send(newStatus);
  }

  @Nullable Status getSentStatus() {
    return sentStatus;
  }

  void recordRefusedStatus() {
    isLastStatusRefused = true;
  }

  /** After a cut or a refused status, only a status can show that the sites still match. */
  void recordKeepAlive(Address sender) {
    if (!isLastStatusRefused && !isDisconnected()) {
      recordMessage(sender);
    }
  }

  /** Makes {@link #send} try another node while the leader is unknown. */
  void rotateLookup() {
    lookupCount++;
  }

  /** Returns whether the sender does not know this leader yet, so that it needs a prompt reply. */
  boolean recordStatus(Status newStatus, VersionVector newComparedEpochs) {
    if (isDisconnected()) {
      reconnectionEndNanos = environment.clock().getMonotonicNanos() + RECONNECTION_NANOS;
    }
    boolean isNew =
        !isInboundLinkUp() || status == null || !status.sender().equals(newStatus.sender());
    status = newStatus;
    isLastStatusRefused = false;
    comparedEpochs = newComparedEpochs;
    lastHeardNanos = environment.clock().getMonotonicNanos();
    lastStatusNanos = lastHeardNanos;
    return isNew;
  }

  /**
   * Returns whether a newer status has recently overtaken {@code other}, whose subscriptions would
   * restart the streams. The time limit admits a restarted sender.
   */
  boolean isOutdated(Status other) {
    return status != null
        && status.sender().equals(other.sender())
        && other.sendMillis() < status.sendMillis()
        && environment.clock().getMonotonicNanos() - lastStatusNanos < LINK_TIMEOUT_NANOS;
  }

  VersionVector getComparedEpochs() {
    return comparedEpochs;
  }

  /** Returns the epochs that either side has compared. Only the one with more deltas can. */
  VersionVector getMatchedEpochs() {
    return status != null && status.isInboundLinkUp()
        ? comparedEpochs.max(status.comparedEpochs())
        : comparedEpochs;
  }

  void recordMessage(Address sender) {
    if (status != null && status.sender().equals(sender)) {
      lastHeardNanos = environment.clock().getMonotonicNanos();
    }
  }

  boolean isInboundLinkUp() {
    return status != null && getSilenceNanos() < LINK_TIMEOUT_NANOS;
  }

  /** Returns whether statuses pass in both directions, and each side has accepted the other's. */
  public boolean isUsable() {
    return status != null && status.isInboundLinkUp() && isInboundLinkUp();
  }

  public boolean isRetired() {
    return !isInboundLinkUp() && directory.getLayout().isRetired(site);
  }

  /** Returns whether {@code actor} sent the last status, and the site is not cut off. */
  boolean isStreamActive(int actor) {
    return status != null && status.actor() == actor && !isDisconnected();
  }

  /** Returns whether a cut has just ended, so that other links may be about to return. */
  boolean isReconnecting() {
    return environment.clock().getMonotonicNanos() < reconnectionEndNanos;
  }

  boolean isDisconnected() {
    return getSilenceNanos() >= DISCONNECT_TIMEOUT_NANOS;
  }

  /**
   * Returns whether the site's backlog is no longer retained. A shorter silence may be that of one
   * stalled partition, and a stream repairs it for less than a catch-up.
   */
  boolean hasBacklogExpired() {
    return getSilenceNanos() >= environment.tuning().backlogTimeout().toNanos();
  }

  long getSealedEpoch(int actor) {
    return status == null ? 0 : status.sealedEpochs().get(actor);
  }

  long getAppliedSequence(int actor) {
    return status == null ? 0 : status.appliedSequences().get(actor);
  }

  private long getSilenceNanos() {
    return environment.clock().getMonotonicNanos() - lastHeardNanos;
  }
}
