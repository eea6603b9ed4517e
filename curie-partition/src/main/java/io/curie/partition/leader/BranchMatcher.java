package io.curie.partition.leader;

import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.BarrierListener;
import io.curie.multiraft.Group;
import io.curie.partition.state.PartitionView;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.DeltaLogView;
import io.curie.partition.stream.StatusVerifier;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Raft's log matching between the copies of a partition in two sites. It finds the rollbacks that
 * the coordinators' term ids miss: those whose lost deltas are only staged, or are in an epoch that
 * had begun before the disk image was taken.
 */
final class BranchMatcher implements StatusVerifier, BarrierListener {
  private static final long REPORT_NANOS = Duration.ofSeconds(3).toNanos();

  private final Clock clock;
  private final Group<?> group;
  private final int localActor;
  private final PartitionView state;
  private final BranchIndex branches;
  private final LongSupplier writeEpoch;
  private final Set<Integer> matchedActors = new TreeSet<>();

  /** The time of the last mismatch, by the actor of the site that cannot be merged. */
  private final Map<Integer, Long> mismatchNanos = new TreeMap<>();

  /** A local sequence that another site holds and this replica lacks, or 0. */
  private long missingSequence;

  /** The actor of the site that holds {@link #missingSequence}. */
  private int holderActor;

  BranchMatcher(
      Clock clock,
      Group<?> group,
      int localActor,
      PartitionView state,
      BranchIndex branches,
      LongSupplier writeEpoch) {
    this.writeEpoch = writeEpoch;
    this.clock = clock;
    this.group = group;
    this.localActor = localActor;
    this.state = state;
    this.branches = branches;
  }

  /** Returns the actors of the sites that have another branch, and the local one if it lost one. */
  List<Integer> listDivergedActors() {
    mismatchNanos.values().removeIf(nanos -> clock.getMonotonicNanos() - nanos > REPORT_NANOS);
    return List.copyOf(mismatchNanos.keySet());
  }

  /** Returns the actors of the sites that were found to hold nothing of a lost local branch. */
  List<Integer> listMatchedActors() {
    return List.copyOf(matchedActors);
  }

  @Override
  public List<BranchTip> listTips() {
    List<BranchTip> tips = new ArrayList<>();
    for (int actor : List.copyOf(state.getDeltas().getActors())) {
      if (isComparable(actor)) {
        long sequence = state.getDeltas().getStagedSequence(actor);
        tips.add(new BranchTip(actor, sequence, branches.findBranchId(actor, sequence)));
      }
    }
    return tips;
  }

  @Override
  public long findBranchId(int actor, long sequence) {
    return branches.findBranchId(actor, sequence);
  }

  @Override
  public VersionVector getAdmittedEpochs() {
    return state.getVersion();
  }

  @Override
  public List<Integer> getClosedActors() {
    return state.getClosedActors();
  }

  @Override
  public boolean verifyStatus(Status status) {
    boolean isValid = true;
    for (BranchTip tip : status.tips()) {
      if (!verifyTip(tip, status.actor())) {
        isValid = false;
      } else if (isComparable(tip.actor())
          ? hasDeltaAfter(tip, status)
          : contradictsClosedActor(tip, status)) {
        recordMismatch(tip.actor(), status.actor());
        isValid = false;
      }
    }
    for (BranchTip tip : status.tipsBeyondGap()) {
      isValid &= verifyTip(tip, status.actor());
    }
    if (isValid
        && status.hasAllSeals()
        && status.sealedEpochs().get(localActor) < writeEpoch.getAsLong()) {
      matchedActors.add(status.actor());
    }
    return isValid;
  }

  @Override
  public void onReady(long readTag) {
    if (missingSequence > state.getLocalSequence()) {
      recordMismatch(localActor, holderActor);
    }
    missingSequence = 0;
  }

  @Override
  public void onFailed() {
    missingSequence = 0;
  }

  private boolean verifyTip(BranchTip tip, int peerActor) {
    if (tip.actor() == localActor && tip.sequence() > state.getLocalSequence()) {
      confirmMissing(tip.sequence(), peerActor);
      return false;
    }
    if (isComparable(tip.actor()) && isOtherBranch(tip)) {
      recordMismatch(tip.actor(), peerActor);
      return false;
    }
    return true;
  }

  private void recordMismatch(int writerActor, int peerActor) {
    mismatchNanos.put(peerActor, clock.getMonotonicNanos());
    if (writerActor == localActor) {
      mismatchNanos.put(localActor, clock.getMonotonicNanos());
    }
  }

  /** A deposed leader also lacks deltas that other sites have, but not after a read barrier. */
  private void confirmMissing(long sequence, int peerActor) {
    if (missingSequence == 0) {
      missingSequence = sequence;
      holderActor = peerActor;
      group.awaitReadBarrier(this);
    }
  }

  /** A closed actor's staged deltas are dropped, and each rejoin may extend a salvage actor. */
  private boolean isComparable(int actor) {
    return !Actor.isSalvageActor(actor) && !state.getClosedActors().contains(actor);
  }

  /**
   * Returns whether the sender has applied deltas of a closed actor that this site lacks, as after
   * the restore of a backup into a site that was cut off. A rejoin may have merged them under other
   * dots.
   */
  private boolean contradictsClosedActor(BranchTip tip, Status status) {
    long appliedSequence = status.appliedSequences().get(tip.actor());
    if (Actor.isSalvageActor(tip.actor())) {
      return false;
    }
    return appliedSequence > state.getDeltas().getAppliedSequences().get(tip.actor())
        ? state.getVersion().covers(Actor.selectSalvageActors(status.admittedEpochs()))
        : tip.sequence() == appliedSequence && isOtherBranch(tip);
  }

  private boolean isOtherBranch(BranchTip tip) {
    return BranchTip.areDifferent(
        branches.findBranchId(tip.actor(), tip.sequence()), tip.branchId());
  }

  /**
   * Returns whether a delta after {@code tip} belongs to an epoch that {@code status} has sealed.
   */
  private boolean hasDeltaAfter(BranchTip tip, Status status) {
    DeltaLogView deltas = state.getDeltas();
    int actor = tip.actor();
    long sealedEpoch = status.sealedEpochs().get(actor);
    if (actor == localActor && state.hasRestartedWithin(tip.sequence(), sealedEpoch)) {
      return hasEverySalvage(status);
    }
    if (tip.sequence() < deltas.getAppliedSequences().get(actor)) {
      return state.getVersion().get(actor) <= sealedEpoch && hasEverySalvage(status);
    }
    return tip.sequence() < deltas.getStagedSequence(actor)
        && deltas.getEpoch(actor, tip.sequence() + 1) <= sealedEpoch;
  }

  /** A salvage may bring deltas of any actor without the epochs that they belong to. */
  private boolean hasEverySalvage(Status status) {
    return status.admittedEpochs().covers(Actor.selectSalvageActors(state.getVersion()));
  }
}
