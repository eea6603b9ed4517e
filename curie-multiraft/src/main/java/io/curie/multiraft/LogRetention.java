package io.curie.multiraft;

import io.curie.raft.Leader;
import io.curie.raft.RaftLog;
import java.util.List;

/** Bounds the applied entries that a shard keeps in memory for lagging members. */
final class LogRetention {
  private LogRetention() {}

  /**
   * Drops the entries that every member has, and those beyond {@code budgetBytes}. It also sets
   * each replica's {@link Group#getFollowerLagPercent}.
   */
  static void compactLogs(
      List<GroupReplica<?>> replicas, SnapshotSenders snapshotSenders, long budgetBytes) {
    long retainedBytes = 0;
    for (GroupReplica<?> replica : replicas) {
      RaftLog log = replica.raft.getLog();
      long appliedIndex = replica.getAppliedIndex();
      log.compact(Math.min(appliedIndex, replica.raft.getReplicatedIndex()));
      retainedBytes += log.getSizeBytes(0, appliedIndex);
    }
    long groupBytes = budgetBytes / Math.max(1, replicas.size());
    snapshotSenders.spoolEntries(groupBytes);
    int lagPercent = computeLagPercent(replicas, groupBytes);
    for (GroupReplica<?> replica : replicas) {
      replica.followerLagPercent = lagPercent;
      // Spooling starts early, so that it proceeds in small steps.
      if (retainedBytes > budgetBytes / 2) {
        snapshotSenders.spoolLaggedEntries(replica, groupBytes, retainedBytes > budgetBytes);
      }
      if (retainedBytes > budgetBytes) {
        Leader leader = replica.raft.getLeader();
        long maxIndex = leader == null ? Long.MAX_VALUE : leader.getCompactableIndex();
        replica.raft.getLog().compact(Math.min(maxIndex, replica.findRetainedStart(groupBytes)));
      }
    }
  }

  /** Averages over the led groups, since one large entry can exceed a single group's share. */
  private static int computeLagPercent(List<GroupReplica<?>> replicas, long groupBytes) {
    long lagBytes = 0;
    long ledBytes = 0;
    for (GroupReplica<?> replica : replicas) {
      Leader leader = replica.raft.getLeader();
      if (leader != null) {
        lagBytes += leader.getMaxLagBytes();
        ledBytes += groupBytes;
      }
    }
    return Math.clamp(100 * lagBytes / Math.max(1, ledBytes), 0, 100);
  }
}
