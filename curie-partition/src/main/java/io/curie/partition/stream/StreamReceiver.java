package io.curie.partition.stream;

import io.curie.control.api.Epoch;
import io.curie.control.api.LagStage;
import io.curie.control.api.StageFrontier;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.partition.stream.StreamMessage.Unavailable;
import io.curie.protocol.ByteReader;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Obtains one remote actor's deltas, from its own site or through a relay, and stages them. */
final class StreamReceiver {
  /** The bound on one actor's deltas in a partition, as a multiple of the backlog bound. */
  private static final int STAGING_BOUND_FACTOR = 1024;

  /** Deltas that stay staged this long wait for something else than a new epoch. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** An epoch that exceeds the memory is merged from the disk after so long without a source. */
  private static final long SOURCE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long FENCE_TIMEOUT_NANOS = 2 * SOURCE_TIMEOUT_NANOS;

  /** A source that is further ahead than this is sending a backlog. */
  static final int MAX_LIVE_EPOCH_COUNT = 4;

  /** A run that ends at {@code lastSequence} has delayed its sender since {@code startNanos}. */
  private record Hold(long lastSequence, long startNanos) {}

  private final Environment environment;
  private final int actor;
  private final DeltaLogView deltas;
  private final ObjLongConsumer<DeltaRun> stager;
  private final AdmissionWindow window;
  private final SlowSourceDetector slowSources;

  /** The unacknowledged runs, which the sender's window bounds. */
  private final Deque<Hold> holds = new ArrayDeque<>();

  private @Nullable PeerLink source;

  /** The {@link #source}, or the last one while its link is briefly down . */
  private @Nullable PeerLink subscribedLink;

  private long lastSourceNanos;
  private long subscriptionId;
  private long proposedSequence;
  private long acknowledgedSequence;

  /** The size of the runs that were accepted since all earlier ones were staged. */
  private long unstagedBytes;

  private long unavailableSequence;
  private long sealedEpoch;

  /** The newest seal, which counts once the deltas up to {@link #pendingSequence} are staged. */
  private long pendingEpoch;

  private long pendingSequence;

  /** The newest seal from the actor's own site, which had verified the subscription's status. */
  private long originEpoch;

  /** The first delta that could be admitted, or 0 if there is none. */
  private long waitingSequence;

  private long waitingSinceNanos;

  private boolean wasOversized;
  private boolean followsOversizedEpoch;
  private long lastCatchUpSourceNanos;
  private long lastOriginNanos;

  StreamReceiver(
      Environment environment,
      int actor,
      DeltaLogView deltas,
      AdmissionBudget budget,
      ObjLongConsumer<DeltaRun> stager) {
    this.environment = environment;
    this.actor = actor;
    this.deltas = deltas;
    this.stager = stager;
    window = new AdmissionWindow(actor, deltas, budget);
    slowSources = new SlowSourceDetector(environment);
    // A random start keeps the subscription ids of successive leaders apart.
    subscriptionId = environment.random().nextInt(1 << 20);
  }

  @Nullable PeerLink getSource() {
    return source;
  }

  /** Returns the id of the subscription at {@code link}, or 0 if there is none. */
  long getSubscriptionId(PeerLink link) {
    return link.equals(subscribedLink) ? subscriptionId : 0;
  }

  /** Returns a site that has applied the deltas of a gap, or null. */
  @Nullable PeerLink findCatchUpSource(List<PeerLink> links) {
    // The delta that the source no longer holds is not the next one if its last batches were lost.
    if (source != null && unavailableSequence > deltas.getReceivedSequence(actor)) {
      return source;
    }
    if (!window.isGap()) {
      return null;
    }
    // A relay may only have staged the gap too.
    PeerLink best = null;
    long bestSequence = deltas.getAppliedSequences().get(actor);
    for (PeerLink link : links) {
      if (link.isUsable() && link.getAppliedSequence(actor) > bestSequence) {
        best = link;
        bestSequence = link.getAppliedSequence(actor);
      }
    }
    return best;
  }

  void close() {
    window.removeAddedDeltas();
  }

  /** Returns the last epoch whose deltas are all applied or staged. */
  long getSealedEpoch() {
    long stagedSequence = deltas.getStagedSequence(actor);
    if (stagedSequence >= pendingSequence) {
      sealedEpoch = Math.max(sealedEpoch, pendingEpoch);
    }
    if (stagedSequence > deltas.getAppliedSequences().get(actor)) {
      // Epochs never decrease along a log, so each delta seals the epochs before its own.
      sealedEpoch = Math.max(sealedEpoch, deltas.getEpoch(actor, stagedSequence) - 1);
    }
    return sealedEpoch;
  }

  /** Returns the last epoch whose deltas have all arrived, although some may not be durable. */
  private long getReceivedEpoch() {
    return Math.max(getSealedEpoch(), proposedSequence >= pendingSequence ? pendingEpoch : 0);
  }

  List<StageFrontier> listFrontiers(int partition) {
    long sentEpoch = getReceivedEpoch();
    long sourceEpoch = Math.max(pendingEpoch, source == null ? 0 : source.getSealedEpoch(actor));
    return List.of(
        new StageFrontier(LagStage.SEALED, actor, Math.max(sentEpoch, sourceEpoch), partition),
        new StageFrontier(LagStage.SENT, actor, sentEpoch, partition),
        new StageFrontier(LagStage.STAGED, actor, getSealedEpoch(), partition));
  }

  /** Returns the last sealed epoch that has the same deltas as in the actor's own site. */
  long getOriginEpoch() {
    return Math.min(originEpoch, getSealedEpoch());
  }

  /** Returns the last epoch that the coordinator may admit. */
  long pollAdmissibleEpoch(Epoch latest, List<PeerLink> links) {
    watchOversizedEpoch(latest.vector().get(actor), links);
    return window.pollAdmissibleEpoch(
        latest, getSealedEpoch(), source == null ? 0 : source.getSealedEpoch(actor));
  }

  /** A site that has admitted more of the actor can be the source of a catch-up. */
  private void watchOversizedEpoch(long admittedEpoch, List<PeerLink> links) {
    long nowNanos = environment.clock().getMonotonicNanos();
    boolean isOversized = window.isOversized();
    if (!isOversized || !wasOversized) {
      lastCatchUpSourceNanos = nowNanos;
    }
    wasOversized = isOversized;
    if (isOversized) {
      followsOversizedEpoch = true;
      for (PeerLink link : links) {
        Status status = link.isUsable() ? link.getStatus() : null;
        if (status != null && status.actor() == actor) {
          lastCatchUpSourceNanos = nowNanos;
          lastOriginNanos = nowNanos;
        } else if (status != null && status.admittedEpochs().get(actor) > admittedEpoch) {
          lastCatchUpSourceNanos = nowNanos;
        }
      }
    } else if (!followsOversizedEpoch) {
      lastOriginNanos = nowNanos;
    }
    window.setMayMergeFromDisk(nowNanos - lastCatchUpSourceNanos >= SOURCE_TIMEOUT_NANOS);
  }

  /**
   * Returns whether an epoch that exceeds the memory still holds back sealed deltas, which a fence
   * would drop. The wait is bounded, because other partitions may lack their parts.
   */
  boolean isDelayingFence() {
    if (!followsOversizedEpoch) {
      return false;
    }
    updateWait();
    followsOversizedEpoch = waitingSequence != 0;
    return followsOversizedEpoch
        && environment.clock().getMonotonicNanos() - Math.max(waitingSinceNanos, lastOriginNanos)
            < FENCE_TIMEOUT_NANOS;
  }

  /**
   * Returns whether admissible deltas should make the site start an epoch early. Those of a site
   * that went away before all partitions had their epoch could otherwise do so forever.
   */
  boolean isAwaitingAdmission() {
    updateWait();
    return waitingSequence != 0
        && environment.clock().getMonotonicNanos() - waitingSinceNanos < STALL_TIMEOUT_NANOS;
  }

  private void updateWait() {
    long nextSequence = deltas.getAppliedSequences().get(actor) + 1;
    boolean isAdmissible =
        deltas.getStagedSequence(actor) >= nextSequence
            && deltas.getEpoch(actor, nextSequence) <= getSealedEpoch();
    long sequence = isAdmissible ? nextSequence : 0;
    if (sequence != waitingSequence) {

      waitingSequence = sequence;
      waitingSinceNanos = environment.clock().getMonotonicNanos();
    }
  }

  /** Records that the site has admitted {@code epoch}, so that this partition holds all of it. */
  void recordAdmission(long epoch) {
    sealedEpoch = Math.max(sealedEpoch, epoch);
  }

  /** Makes the next {@link #selectSource} avoid a source whose link is too slow for the stream. */
  void compareSources(List<PeerLink> links) {
    if (source == null
        || source.isReconnecting()
        || unavailableSequence > deltas.getReceivedSequence(actor)) {
      slowSources.dropSample();
    } else if (holds.isEmpty()) { // Otherwise the sender may be waiting for this site's log.
      long otherEpoch = 0;
      for (PeerLink link : links) {
        if (!link.equals(source) && link.isUsable()) {
          otherEpoch = Math.max(otherEpoch, link.getSealedEpoch(actor));
        }
      }
      slowSources.compareSource(source, getReceivedEpoch(), otherEpoch);
    }
  }

  /** Subscribes at the best of {@code links}, and returns whether the subscription changed. */
  boolean selectSource(List<PeerLink> links) {
    boolean isFull = isFull();
    PeerLink selected = isFull ? null : findSource(links);
    boolean isSuspended = !isFull && shouldSuspend(selected);
    if (isSuspended) {
      selected = null;
    } else {
      lastSourceNanos = environment.clock().getMonotonicNanos();
    }
    PeerLink subscribed = isSuspended ? subscribedLink : selected;
    boolean hasChanged = !Objects.equals(subscribed, subscribedLink);
    if (!hasChanged && Objects.equals(selected, source)) {
      return false;
    }
    if (subscribed != null) {
      // After a rollback, the new source may fill the pending seal's sequences with other deltas.
      pendingEpoch = getSealedEpoch();
      originEpoch = getOriginEpoch();
    }
    source = selected;
    subscribedLink = subscribed;
    unavailableSequence = 0;
    if (hasChanged) {
      restart();
    }
    return hasChanged;
  }

  /**
   * Returns whether to keep a subscription whose link has timed out. That proves no loss, and a new
   * one would repeat the deltas in flight. So a relay takes over at once only if those are few.
   */
  private boolean shouldSuspend(@Nullable PeerLink replacement) {
    return subscribedLink != null
        && !subscribedLink.isUsable()
        && !subscribedLink.isDisconnected()
        && environment.clock().getMonotonicNanos() - lastSourceNanos
            < PeerLink.DISCONNECT_TIMEOUT_NANOS
        && (replacement == null
            || subscribedLink.isReconnecting()
            || subscribedLink.getSealedEpoch(actor) > getSealedEpoch() + MAX_LIVE_EPOCH_COUNT);
  }

  /** Requests the stream again from the last delta that is durable here. */
  void restart() {
    subscriptionId++;
    proposedSequence = 0;
    acknowledgedSequence = 0;
    holds.clear();
  }

  /** Stages {@code part}, and returns whether its sender needs a status without delay. */
  boolean receivePart(BatchPart part) {
    SealedRun content = part.content();
    DeltaRun run = content.run();
    long receivedSequence = deltas.getReceivedSequence(actor);
    if (receivedSequence >= proposedSequence) {
      proposedSequence = receivedSequence;
      unstagedBytes = 0;
    }
    if (run.firstSequence() > proposedSequence + 1) {
      if (part.subscriptionId() != subscriptionId) {
        return false;
      }
      restart();
      return true;
    }
    if (run.getLastSequence() > proposedSequence) {
      byte[] firstNewEntry = run.entries().get((int) (proposedSequence + 1 - run.firstSequence()));
      if (StreamEntry.readEpoch(new ByteReader(firstNewEntry)) <= getSealedEpoch()) {
        // Only a site that was rolled back writes in a sealed epoch, which may be admitted already.
        return false;
      }
      proposedSequence = run.getLastSequence();
      unstagedBytes += run.getByteCount();
      long delayNanos = environment.scheduler().estimateExchangeDelayNanos();
      holds.add(new Hold(proposedSequence, environment.clock().getMonotonicNanos() - delayNanos));
      stager.accept(run, content.branchId());
    }
    if (source != null && content.sealedEpoch() > getSealedEpoch()) {
      pendingEpoch = content.sealedEpoch();
      pendingSequence = content.sealedSequence();
      if (part.subscriptionId() == subscriptionId && source.isStreamActive(actor)) {
        originEpoch = pendingEpoch;
      }
    }
    return false;
  }

  void receiveUnavailable(Unavailable unavailable) {
    unavailableSequence = unavailable.sequence();
  }

  /** Acknowledges the new deltas that are staged, and the others while they are few. */
  void sendAcknowledgment(int partition) {
    if (source == null || acknowledgedSequence >= proposedSequence) {
      return;
    }
    long sequence =
        unstagedBytes <= environment.tuning().getSmallRunBytes()
            ? proposedSequence
            : deltas.getReceivedSequence(actor);
    if (sequence > acknowledgedSequence) {
      acknowledgedSequence = sequence;
      var content = new Acknowledgment(partition, actor, subscriptionId, sequence);
      source.sendAcknowledgment(new TimedAcknowledgment(content, endHolds(sequence)));
    }
  }

  /** Returns for how many microseconds the last run up to {@code sequence} has been held. */
  private long endHolds(long sequence) {
    long nowNanos = environment.clock().getMonotonicNanos();
    long startNanos = nowNanos;
    while (!holds.isEmpty() && holds.getFirst().lastSequence() <= sequence) {
      startNanos = holds.removeFirst().startNanos();
    }
    return TimeUnit.NANOSECONDS.toMicros(nowNanos - startNanos);
  }

  /** A single epoch may exceed the bound, because it can only be admitted whole. */
  private boolean isFull() {
    long appliedSequence = deltas.getAppliedSequences().get(actor);
    long stagedSequence = deltas.getStagedSequence(actor);
    return deltas.getByteCount(actor) > STAGING_BOUND_FACTOR * environment.tuning().backlogBytes()
        && (deltas.getReceivedSequence(actor) > stagedSequence
            || (stagedSequence > appliedSequence
                && deltas.getEpoch(actor, appliedSequence + 1) <= getSealedEpoch()));
  }

  /** Takes a link that has been too slow only if no other site has anything to send. */
  private @Nullable PeerLink findSource(List<PeerLink> links) {
    PeerLink best = findSource(links, link -> link.isUsable() && !slowSources.isAvoided(link));
    return best != null ? best : findSource(links, PeerLink::isUsable);
  }

  /** Prefers the actor's own site. A relay is replaced only by one that is further ahead. */
  private @Nullable PeerLink findSource(List<PeerLink> links, Predicate<PeerLink> isEligible) {
    PeerLink best = source != null && isEligible.test(source) ? source : null;
    long knownEpoch = getSealedEpoch();
    boolean isSourceAhead = best != null && best.getSealedEpoch(actor) > knownEpoch;
    for (PeerLink link : links) {
      Status status = link.getStatus();
      if (status == null || !isEligible.test(link)) {
        continue;
      }
      if (status.actor() == actor) {
        return link;
      }
      if (!isSourceAhead && !link.isReconnecting() && link.getSealedEpoch(actor) > knownEpoch) {
        best = link;
        knownEpoch = link.getSealedEpoch(actor);
      }
    }
    return best;
  }
}
