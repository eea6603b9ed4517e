package io.curie.partition.stream;

import io.curie.crdt.VersionVector;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.partition.stream.StreamMessage.Unavailable;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Serves one other site's subscriptions, to the local actor's deltas and to relayed ones alike. */
final class StreamSender {
  /** Above the target of catch-ups, which yield to streams, and below the link timeout. */
  private static final Duration TARGET_DELAY = Duration.ofMillis(300);

  /** The most chunks in a burst of all partitions: 24 MiB by default, or 200 ms at 1 Gbit/s. */
  private static final int SITE_CHUNK_COUNT = 384;

  /** A partition with a hot key may exceed its share, up to 4 MiB by default, while it uses it. */
  private static final int BUSY_CHUNK_COUNT = 64;

  /** About 2 s, which a change of the receiver's leader can take. */
  private static final int MAX_LIVE_LAG_EPOCH_COUNT = 20;

  private static final int MIN_CHUNK_COUNT = 2;
  private static final int SHARE_TO_MIN_WINDOW_RATIO = 64;

  private static final class Subscription {
    final long subscriptionId;
    final SendWindow.Flow window;
    long sentSequence;
    long sentEpoch = -1;
    long sealedSequence;
    boolean hasSealSinceStatus;
    long acknowledgedSequence;
    boolean hasGap;

    /** The start of a run that the limit has refused, which is not read again until it has room. */
    long refusedSequence;

    /**
     * The receiver has almost certainly dropped such a subscription, but a status that was queued
     * at the cut still names it. Deltas sent for it would be sent again for the next subscription
     * id.
     */
    boolean predatesCut;

    Subscription(long subscriptionId, SendWindow.Flow window) {
      this.subscriptionId = subscriptionId;
      this.window = window;
    }
  }

  private final Environment environment;
  private final int partition;
  private final DeltaLogView deltas;
  private final StatusVerifier verifier;
  private final PeerLink link;
  private final LargeMessageLimit largeMessages;
  private final TreeMap<Integer, Subscription> subscriptions = new TreeMap<>();

  StreamSender(
      Environment environment,
      int partition,
      DeltaLogView deltas,
      StatusVerifier verifier,
      PeerLink link,
      LargeMessageLimit largeMessages) {
    this.environment = environment;
    this.partition = partition;
    this.deltas = deltas;
    this.verifier = verifier;
    this.link = link;
    this.largeMessages = largeMessages;
  }

  private long getMinWindowBytes() {
    int chunkCount =
        Math.max(MIN_CHUNK_COUNT, SITE_CHUNK_COUNT / environment.cluster().partitionCount());
    return Math.ceilDiv(
        (long) chunkCount * environment.tuning().chunkBytes(), SHARE_TO_MIN_WINDOW_RATIO);
  }

  void receiveStatus(Status status) {
    VersionVector subscriptionIds = status.subscriptions();
    subscriptions
        .entrySet()
        .removeIf(entry -> entry.getValue().subscriptionId != subscriptionIds.get(entry.getKey()));
    for (int index = 0; index < subscriptionIds.size(); index++) {
      int actor = subscriptionIds.getActor(index);
      long subscriptionId = subscriptionIds.getCounter(index);
      Subscription subscription =
          subscriptions.computeIfAbsent(
              actor, _ -> new Subscription(subscriptionId, openFlow(status, actor)));
      long receivedSequence = status.receivedSequences().get(actor);
      subscription.window.release(receivedSequence);
      subscription.acknowledgedSequence =
          Math.max(subscription.acknowledgedSequence, receivedSequence);
      subscription.hasGap = status.hasGap(actor);
      subscription.sentSequence = Math.max(subscription.sentSequence, receivedSequence);
      // Repeating the seal repairs its loss, and reveals the loss of the last deltas as a gap.
      if (!subscription.hasSealSinceStatus
          || subscription.sentSequence < subscription.sealedSequence) {
        subscription.sentEpoch = Math.min(subscription.sentEpoch, status.sealedEpochs().get(actor));
      }
      subscription.hasSealSinceStatus = false;
    }
  }

  /** Returns whether sealed deltas were waiting for the window. */
  boolean receiveAcknowledgment(TimedAcknowledgment timed) {
    Acknowledgment acknowledgment = timed.content();
    Subscription subscription = subscriptions.get(acknowledgment.actor());
    if (subscription == null || subscription.subscriptionId != acknowledgment.subscriptionId()) {
      return false;
    }
    subscription.window.acknowledgeWithEstimate(
        acknowledgment.sequence(),
        TimeUnit.MICROSECONDS.toNanos(timed.holdMicros())
            + environment.scheduler().estimateExchangeDelayNanos());
    subscription.acknowledgedSequence =
        Math.max(subscription.acknowledgedSequence, acknowledgment.sequence());
    if (subscription.sentSequence >= subscription.sealedSequence) {
      return false;
    }
    subscription.sentEpoch = -1;
    return true;
  }

  /** Returns whether the site subscribes to another actor than {@code localActor}. */
  boolean isRelaying(int localActor) {
    return subscriptions.size() > (subscriptions.containsKey(localActor) ? 1 : 0);
  }

  /** Sends each subscription its next deltas, if its actor's seal is news to the receiver. */
  void sendBatches(IntToLongFunction sealedEpochs, RunReader reader) {
    if (link.isDisconnected()) {
      subscriptions.values().forEach(subscription -> subscription.predatesCut = true);
    } else if (link.isUsable()) {
      subscriptions.forEach(
          (actor, subscription) ->
              sendBatches(actor, subscription, sealedEpochs.applyAsLong(actor), reader));
    }
  }

  private SendWindow.Flow openFlow(Status status, int actor) {
    long minBytes = getMinWindowBytes();
    long shareBytes = SHARE_TO_MIN_WINDOW_RATIO * minBytes;
    long maxBytes =
        Math.max(shareBytes, (long) BUSY_CHUNK_COUNT * environment.tuning().chunkBytes());
    var window = new SendWindow(environment.clock(), TARGET_DELAY, minBytes, shareBytes, maxBytes);
    SendWindow.Flow flow = window.openFlow();
    // After a cut or on a slow link, all partitions subscribe together, each with a backlog.
    long lagEpochCount = verifier.getAdmittedEpochs().get(actor) - status.sealedEpochs().get(actor);
    if (!link.isReconnecting() && lagEpochCount <= MAX_LIVE_LAG_EPOCH_COUNT) {
      window.openToIdleSize();
    }
    return flow;
  }

  private void sendBatches(
      int actor, Subscription subscription, long sealedEpoch, RunReader reader) {
    if (sealedEpoch <= subscription.sentEpoch
        || (subscription.predatesCut && link.isReconnecting())) {
      return;
    }
    subscription.sentEpoch = sealedEpoch;
    long stagedSequence = deltas.getStagedSequence(actor);
    subscription.sealedSequence = stagedSequence;
    subscription.hasSealSinceStatus = true;
    do {
      DeltaRun run = readRun(actor, subscription, reader);
      if (run == null) {
        link.sendAfterParts(new Unavailable(partition, actor, subscription.sentSequence + 1));
        return;
      }
      long branchId =
          subscription.hasGap && !run.entries().isEmpty()
              ? verifier.findBranchId(actor, run.getLastSequence())
              : BranchTip.UNKNOWN_BRANCH;
      var content = new SealedRun(partition, run, sealedEpoch, stagedSequence, branchId);
      link.sendPart(new BatchPart(subscription.subscriptionId, content));
      if (run.entries().isEmpty()) {
        return;
      }
      subscription.sentSequence = run.getLastSequence();
      subscription.window.recordTransmission(run.getLastSequence(), run.getByteCount());
    } while (subscription.sentSequence < stagedSequence && subscription.window.isOpen());
  }

  /** Returns the run to send now, which may be empty, or null if its first delta is trimmed. */
  private @Nullable DeltaRun readRun(int actor, Subscription subscription, RunReader reader) {
    long firstSequence = subscription.sentSequence + 1;
    if (firstSequence != subscription.refusedSequence || !largeMessages.isReached(link.getSite())) {
      long maxBytes =
          Math.min(subscription.window.getAvailableBytes(), environment.tuning().chunkBytes());
      DeltaRun run = reader.readRun(actor, firstSequence, maxBytes);
      if (run == null || !LargeMessageLimit.isLarge(run.getByteCount())) {
        return run;
      }
      long lastSequence = run.getLastSequence();
      if (!largeMessages.isReached(link.getSite())) {
        largeMessages.recordMessage(
            link.getSite(),
            run.getByteCount(),
            () -> subscription.acknowledgedSequence >= lastSequence,
            () -> !subscription.equals(subscriptions.get(actor)) || link.isDisconnected());
        return run;
      }
      subscription.refusedSequence = firstSequence;
    }
    return deltas.read(actor, firstSequence, /* maxBytes= */ 0);
  }
}
