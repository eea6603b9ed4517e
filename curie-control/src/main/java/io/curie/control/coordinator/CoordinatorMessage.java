package io.curie.control.coordinator;

import io.curie.control.api.ControlMessage;
import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.Epoch;
import io.curie.control.api.HostStatus;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.ScrubStatus;
import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteHealth;
import io.curie.control.api.StageFrontier;
import io.curie.crdt.VersionVector;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import io.curie.protocol.Encoded.Since;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The messages between a site's coordinator and its shards. */
public sealed interface CoordinatorMessage extends ControlMessage {
  /**
   * Tells every shard a published epoch, and that the sender is the coordinator.
   *
   * @param grantMillis the time after which the recipient releases {@code epoch}
   * @param terms the terms of {@code epoch}'s vector, and the earlier ones if {@code hasAllTerms}
   * @param leaderHints the leader's node of each partition that the preferred replica does not lead
   * @param downMillisByNode how long each node that is down has been silent
   * @param reducedWeights the weights that are not full
   * @param connectedSites the sites with which this one can merge, in both directions
   * @param divergedSites the sites that hold another branch of some rolled-back site
   * @param relaySites by site, the third site that relays its messages during a catch-up
   * @param siteMillis the wall time on which most nodes agree, or null
   */
  @Tag(7)
  record Announcement(
      Epoch epoch,
      long grantMillis,
      CoordinatorTermHistory terms,
      boolean hasAllTerms,
      long layoutVersion,
      Map<Integer, Integer> leaderHints,
      Map<Integer, Long> downMillisByNode,
      SiteHealth health,
      List<ShardWeight> reducedWeights,
      List<@Signed Integer> connectedSites,
      List<@Signed Integer> divergedSites,
      Map<Integer, Integer> relaySites,
      @Nullable Long siteMillis)
      implements CoordinatorMessage {
    Announcement withGrant(Duration duration) {
      return new Announcement(
          epoch,
          duration.toMillis(),
          terms,
          hasAllTerms,
          layoutVersion,
          leaderHints,
          downMillisByNode,
          health,
          reducedWeights,
          connectedSites,
          divergedSites,
          relaySites,
          siteMillis);
    }
  }

  /**
   * A shard's heartbeat, with the progress of the partitions that it leads.
   *
   * @param movedGroups the groups whose move, as listed in {@code layoutVersion}, is complete
   * @param laggingNodeIds the voters that do not keep up in some group that the shard leads
   * @param beyondLogNodeIds those of them that need or receive a spool or a snapshot
   * @param divergedNodeIds the nodes whose logs may contradict its own
   * @param relayedPeers the shards that it reaches only through a relay
   * @param isRecovering whether a replica is being refilled, other than the new one of a move
   * @param isDamaged whether it runs on a store with a bad block
   * @param isPurgeWaiting whether a purge, or its confirmation, waits for the end of a catch-up
   * @param indexedEpoch until the site opens, the last epoch whose indexes the shard has all built
   * @param delayMicros how long its thread, log, unapplied entries or links have lately kept work
   *     waiting
   * @param isClockConfirmed whether {@code wallMillis} agrees with an announced site time
   */
  @Tag(8)
  record ShardReport(
      @Fixed int actor,
      long layoutVersion,
      List<PartitionProgress> progress,
      List<@Signed Integer> movedGroups,
      List<@Signed Integer> laggingNodeIds,
      List<Integer> beyondLogNodeIds,
      List<Integer> divergedNodeIds,
      List<Address> relayedPeers,
      boolean isDiskFull,
      boolean isRecovering,
      boolean isDamaged,
      boolean isPurgeWaiting,
      long indexedEpoch,
      long delayMicros,
      ScrubStatus scrub,
      HostStatus host,
      long wallMillis,
      boolean isClockConfirmed)
      implements CoordinatorMessage {}

  /** For each stage and remote actor, the slowest of the partitions that a shard leads. */
  @Tag(45)
  @Since(FormatVersion.V6)
  record LagReport(List<StageFrontier> frontiers) implements CoordinatorMessage {}

  /** Says that the rows of a catch-up reach a shard faster than it stages them. */
  @Tag(49)
  @Since(FormatVersion.V6)
  record StagingBacklog() implements CoordinatorMessage {}

  /**
   * An administrative operation. All of them are idempotent.
   *
   * @param nonce that of the last {@link AdminRetry}, or 0
   */
  @Tag(9)
  record AdminRequest(@Fixed long id, @Fixed long nonce, AdminOperation operation, Value arguments)
      implements CoordinatorMessage {}

  /**
   * The terms of an {@link Announcement}, for a node that gets none because it is not in the
   * layout.
   */
  @Tag(13)
  record ForwardedTerms(VersionVector vector, CoordinatorTermHistory terms, boolean hasAllTerms)
      implements CoordinatorMessage {}

  /** Asks whether a node runs, or answers that. Shards send it while they have no coordinator. */
  @Tag(30)
  record NodeProbe(boolean isReply) implements CoordinatorMessage {}

  /**
   * Tells the coordinator of another site that all nodes of {@code actor} have the format {@code
   * version}, and asks for the same unless {@code isReply}.
   */
  @Tag(60)
  @Since(FormatVersion.V6)
  record SiteVersion(@Fixed int actor, int version, boolean isReply)
      implements CoordinatorMessage {}

  /** Asks a member of the control group about a mark that is older than the announced terms. */
  @Tag(20)
  record TermRequest(CoordinatorTermMark mark) implements CoordinatorMessage {}

  @Tag(21)
  record TermReply(CoordinatorTermMark mark, boolean isOtherBranch) implements CoordinatorMessage {}

  /** Asks the sender of the {@link AdminRequest} {@code id} to repeat it with {@code nonce}. */
  @Tag(12)
  record AdminRetry(@Fixed long id, @Fixed long nonce) implements CoordinatorMessage {}

  /** The outcome of an {@link AdminRequest}: {@code error}, or else {@code result}. */
  @Tag(10)
  record AdminReply(@Fixed long id, Value result, @Nullable CurieException error)
      implements CoordinatorMessage {}
}
