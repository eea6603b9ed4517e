package io.curie.partition.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryGap;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Since;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.FormatVersion;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.runtime.PartitionMessage;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** The messages of the streams. Those of each epoch cover all partitions of a pair of shards. */
@Encoded
public sealed interface StreamMessage extends Message {

  /**
   * A leader's heartbeat, acknowledgment and subscription. A node that does not lead the partition
   * forwards it, which is how leaders in different sites find each other.
   *
   * @param sendMillis the sender's monotonic time
   * @param isInboundLinkUp whether the sender has recently heard from the destination's site
   * @param minPrunableRun see {@link StreamExchange#getMinPrunableRun}
   * @param hasAllSeals whether the sender's site can admit no epoch on an earlier leader's seals
   * @param sealedEpochs per actor, the last epoch whose deltas the sender holds completely
   * @param subscriptions for each actor whose deltas the destination shall send, a subscription id.
   *     A new subscription id restarts the stream after {@code receivedSequences}.
   * @param comparedEpochs per actor, the last epoch up to which the sender has found the same
   *     deltas in the destination's last status
   * @param missingHistory the ranges whose history the sender lacks
   * @param siteDay the day of the clock of the sender's site, or 0 if that is unconfirmed
   */
  @Tag(0)
  record Status(
      int partition,
      Address sender,
      int hopCount,
      long sendMillis,
      @Fixed int actor,
      boolean isInboundLinkUp,
      long minPrunableRun,
      VersionVector appliedSequences,
      VersionVector receivedSequences,
      boolean hasAllSeals,
      VersionVector sealedEpochs,
      VersionVector subscriptions,
      VersionVector admittedEpochs,
      VersionVector comparedEpochs,
      List<BranchTip> tips,
      List<BranchTip> tipsBeyondGap,
      List<HistoryGap> missingHistory,
      int siteDay)
      implements StreamMessage, PartitionMessage {

    /** Returns whether the sender awaits a catch-up for deltas before those that it receives. */
    boolean hasGap(int origin) {
      return tips.stream()
          .anyMatch(tip -> tip.actor() == origin && tip.sequence() < receivedSequences.get(origin));
    }

    /** Returns the copy that a node which is not the leader passes on. */
    public Status forward() {
      return new Status(
          partition,
          sender,
          hopCount + 1,
          sendMillis,
          actor,
          isInboundLinkUp,
          minPrunableRun,
          appliedSequences,
          receivedSequences,
          hasAllSeals,
          sealedEpochs,
          subscriptions,
          admittedEpochs,
          comparedEpochs,
          tips,
          tipsBeyondGap,
          missingHistory,
          siteDay);
    }
  }

  /**
   * The deltas and seals of several subscriptions. Sites that are due the same runs get the same
   * message, which the transport compresses once.
   *
   * @param subscriptionIdsBySite for each destination, the id of each run's subscription
   */
  @Tag(1)
  record Batch(List<SealedRun> runs, Map<Integer, List<Long>> subscriptionIdsBySite)
      implements StreamMessage {
    /** Returns whether this message has a subscription id of {@code site} for each run. */
    public boolean isAddressedTo(int site) {
      return subscriptionIdsBySite.getOrDefault(site, List.of()).size() == runs.size();
    }

    public BatchPart getPart(int site, int index) {
      return new BatchPart(
          requireNonNull(subscriptionIdsBySite.get(site)).get(index), runs.get(index));
    }

    @Override
    public boolean isMulticast() {
      return subscriptionIdsBySite.size() > 1;
    }

    /** A status that waited behind megabytes of deltas would make the link count as down. */
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Says that the sender has applied the delta at {@code sequence} but no longer holds it. */
  @Tag(2)
  record Unavailable(int partition, @Fixed int actor, long sequence)
      implements StreamMessage, PartitionMessage {
    /** It must not overtake the last {@link Batch}. */
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** The {@link Acknowledgments} of format version 5, which have no times. */
  @Tag(3)
  record UntimedAcknowledgments(List<Acknowledgment> items) implements StreamMessage {
    public Acknowledgments addTimes() {
      return new Acknowledgments(
          items.stream().map(item -> new TimedAcknowledgment(item, /* holdMicros= */ 0)).toList());
    }
  }

  /** Opens the windows of several subscriptions. */
  @Tag(5)
  @Since(FormatVersion.V6)
  record Acknowledgments(List<TimedAcknowledgment> items) implements StreamMessage {
    UntimedAcknowledgments removeTimes() {
      return new UntimedAcknowledgments(Lists.transform(items, TimedAcknowledgment::content));
    }
  }

  /**
   * Replaces the periodic statuses of {@code partitions}. The sender still leads them, and accepts
   * the statuses of the destination's leaders.
   */
  @Tag(4)
  record KeepAlive(BitSet partitions) implements StreamMessage {}
}
