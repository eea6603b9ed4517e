package io.curie.partition.scrub;

import io.curie.crdt.RecordKey;
import io.curie.multiraft.Group;
import io.curie.partition.state.Command;
import io.curie.runtime.Environment;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the comparison of a partition's replicas. The leader puts each step in the
 * log, so all replicas hash the same range in the same state while writes continue, and all know
 * where a new leader resumes.
 *
 * <p>Two replicas never discard their state at once: a verdict needs the digest of every voter, and
 * a replica applies an earlier {@link Command.Discard} before it could answer a later step.
 */
public final class ReplicaScrub {
  /** About 32 records of 2 KiB. */
  private static final int STEP_BYTES = 128 << 10;

  private static final long STEP_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MIN_VOTER_COUNT = 3;

  /** The step whose digests the leader collects. */
  private record Step(Command.Scrub command, long startNanos, Map<Integer, Long> digestsByNode) {}

  private final Store store;
  private final ScrubFindings findings;
  private final Environment environment;
  private final Group<?> group;
  private final ScrubSchedule schedule;
  private @Nullable RecordKey position;
  private @Nullable Step step;
  private boolean isDiscarded;

  public ReplicaScrub(
      Environment environment, Store store, ScrubFindings findings, Group<?> group) {
    this.store = store;
    this.findings = findings;
    this.group = group;
    this.environment = environment;
    schedule = new ScrubSchedule(environment);
  }

  boolean isDue() {
    return step != null || position != null || schedule.isDue();
  }

  /** Proposes the next step, or repeats an unanswered one; returns whether it did. */
  boolean proposeStep() {
    long nowNanos = environment.clock().getMonotonicNanos();
    if (!group.isLeader()
        || !isDue()
        || (step != null && nowNanos - step.startNanos() < STEP_TIMEOUT_NANOS)
        || !isGroupHealthy()) {
      return false;
    }
    var command =
        new Command.Scrub(
            environment.random().nextLong(),
            environment.address().node(),
            step == null ? position : step.command().after());
    step = new Step(command, nowNanos, new TreeMap<>());
    group.propose(command.toBytes(), null);
    return true;
  }

  /** Forgets the step in flight, whose verdict only the leadership that proposed it may give. */
  public void cancelStep() {
    step = null;
  }

  public void applyStep(Command.Scrub command) {
    // The range may have the bad block, and each start replays this step.
    if (isDiscarded || group.isDamaged()) {
      return;
    }
    RangeDigest range = RangeDigest.compute(store, group.getId(), command.after(), STEP_BYTES);
    position = range.lastKey();
    if (position == null) {
      schedule.finishPass();
    } else {
      prefetchStep(position);
    }
    environment
        .network()
        .send(
            environment.address().withNode(command.leaderNode()),
            new ScrubDigest(group.getId(), command.stepId(), range.sumDigests()));
  }

  public void applyDiscard(Command.Discard command) {
    if (command.node() == environment.address().node() && !isDiscarded) {
      isDiscarded = true;
      environment.scheduler().defer(() -> findings.onWrongReplica(group));
    }
  }

  public void receive(int node, ScrubDigest message) {
    if (step == null || step.command().stepId() != message.stepId()) {
      return;
    }
    Map<Integer, Long> digestsByNode = step.digestsByNode();
    digestsByNode.put(node, message.digest());
    List<Integer> voters = group.getLatestMembership().voters();
    if (digestsByNode.keySet().containsAll(voters)) {
      step = null;
      compareDigests(voters, voters.stream().map(digestsByNode::get).toList());
    }
  }

  private void prefetchStep(RecordKey after) {
    byte[] prefix = StoreKeys.getPartitionPrefix(group.getId());
    byte[] start = StoreKeys.concatenate(prefix, after.toBytes());
    store.prefetchRange(
        StoreTable.RECORDS, start, StoreKeys.getPrefixEnd(prefix), STEP_BYTES, () -> {});
  }

  private void compareDigests(List<Integer> voters, List<Long> digests) {
    if (digests.stream().distinct().count() == 1) {
      return;
    }
    List<Long> unique =
        digests.stream().filter(digest -> Collections.frequency(digests, digest) == 1).toList();
    if (unique.size() == 1 && isGroupHealthy()) {
      int wrongNode = voters.get(digests.indexOf(unique.getFirst()));
      group.propose(new Command.Discard(wrongNode).toBytes(), null);
    } else {
      findings.onUnresolvedMismatch(group.getId());
    }
  }

  private boolean isGroupHealthy() {
    int localNode = environment.address().node();
    List<Integer> voters = group.getLatestMembership().voters();
    return group.hasDiskSpace()
        && !group.isDamaged()
        && voters.size() >= MIN_VOTER_COUNT
        && group.getMembership().equals(group.getLatestMembership())
        && voters.stream().allMatch(node -> node == localNode || group.isCaughtUp(node));
  }
}
