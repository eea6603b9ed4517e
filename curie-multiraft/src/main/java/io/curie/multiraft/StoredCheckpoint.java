package io.curie.multiraft;

import io.curie.multiraft.ShardState.Saved;
import io.curie.raft.LogPrefix;
import io.curie.raft.ReplicaState;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ShardState} among the {@link StoreTable#METADATA} rows of a store that is not open.
 */
public final class StoredCheckpoint {
  /**
   * The first key bytes of the rows that hold the layout, pending purges, votes, logs and the
   * catalog.
   */
  public static final List<byte[]> KEY_PREFIXES =
      List.of(new byte[] {'c'}, new byte[] {'e'}, ShardState.KEY, new byte[] {'k'});

  private final List<Map.Entry<byte[], byte[]>> otherRows = new ArrayList<>();
  private @Nullable Saved saved;

  /** {@code rows} are those with the {@link #KEY_PREFIXES}. */
  public StoredCheckpoint(List<Map.Entry<byte[], byte[]>> rows) {
    for (Map.Entry<byte[], byte[]> row : rows) {
      if (Arrays.equals(row.getKey(), ShardState.KEY)) {
        saved = ShardState.FORMAT.fromBytes(row.getValue());
      } else {
        otherRows.add(row);
      }
    }
  }

  long getLogPosition() {
    return saved == null ? 0 : saved.checkpointPosition();
  }

  Map<Integer, ShardState.SavedReplica> getReplicas() {
    return saved == null ? Map.of() : saved.replicas();
  }

  /** Returns whether {@code peerRuns} hold all entries that the replicas have applied. */
  public boolean isCoveredBy(Collection<LogRun> peerRuns) {
    return saved != null
        && getReplicas().entrySet().stream()
            .allMatch(entry -> isCovered(entry.getKey(), entry.getValue(), peerRuns));
  }

  private static boolean isCovered(
      int groupId, ShardState.SavedReplica replica, Collection<LogRun> peerRuns) {
    ReplicaState state = replica.raftState().state();
    if (!state.hasState()) {
      return true;
    }
    LogPrefix applied = state.getLog().getPrefix(replica.appliedIndex());
    var appliedRun = new LogRun(groupId, 0, applied.index(), applied.term());
    return peerRuns.stream().anyMatch(run -> run.covers(appliedRun));
  }

  /**
   * Returns the only rows of a store that continues the same log without any state machine. Its
   * replicas keep their votes and entries, and wait for snapshots.
   */
  public List<Map.Entry<byte[], byte[]>> discardStates() {
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>(otherRows);
    if (saved != null) {
      saved.replicas().values().forEach(replica -> replica.raftState().state().discardState());
      rows.add(Map.entry(ShardState.KEY, ShardState.FORMAT.toBytes(saved)));
    }
    return rows;
  }
}
