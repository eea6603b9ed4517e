package io.curie.multiraft;

import io.curie.raft.LogPrefix;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the replicas whose states have halted a damaged shard from reading them again. They apply
 * nothing and serve no request, but they vote and store a bounded log, so another replica can lead.
 */
public final class ReplicaSuspension {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSuspension.class);

  /** The entries that each replica with a state had applied at the start. */
  private final Map<GroupReplica<?>, LogRun> startRuns = new LinkedHashMap<>();

  private Set<Integer> groupIds = Set.of();

  ReplicaSuspension() {}

  /** It must precede {@link GroupHost#start}. */
  public void setGroupIds(Set<Integer> suspendedGroupIds) {
    groupIds = suspendedGroupIds;
  }

  /** The suspended ones among {@code replicas} may together add {@code maxBytes} to their logs. */
  void suspendReplicas(List<GroupReplica<?>> replicas, long maxBytes) {
    for (GroupReplica<?> replica : replicas) {
      if (!groupIds.isEmpty() && replica.hasState()) {
        int id = replica.getId();
        LogPrefix applied = replica.raft.getLog().getPrefix(replica.getAppliedIndex());
        startRuns.put(replica, new LogRun(id, 0, applied.index(), applied.term()));
        if (groupIds.contains(id) && id != GroupHost.CONTROL_GROUP) {
          LOGGER.error("The replica of group={} has a bad block, and only votes", id);
          replica.suspend(maxBytes / groupIds.size());
        }
      }
    }
  }

  /**
   * Returns whether a replica is suspended, and other voters have all that the shard had applied at
   * its start. They also have the later entries, since those needed a majority.
   */
  public boolean canReplaceStates(Map<Integer, List<LogRun>> runsByNode) {
    return startRuns.keySet().stream().anyMatch(GroupReplica::isSuspended)
        && startRuns.entrySet().stream()
            .allMatch(entry -> isCovered(entry.getKey(), entry.getValue(), runsByNode));
  }

  private static boolean isCovered(
      GroupReplica<?> replica, LogRun applied, Map<Integer, List<LogRun>> runsByNode) {
    return replica.isDestroyed()
        || replica.getLatestMembership().voters().stream()
            .flatMap(node -> runsByNode.getOrDefault(node, List.of()).stream())
            .anyMatch(run -> run.covers(applied));
  }
}
