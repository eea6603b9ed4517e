package io.curie.multiraft;

import io.curie.raft.RaftLog;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a shard's leaders keep on disk for members that are down or slow. Such a member
 * then replays what it has missed, instead of receiving its whole state.
 */
final class LagSpools {
  private static final int MAX_CHUNK_COUNT_PER_TICK = 4;

  private final Store store;
  private final SpoolSpace space;
  private final Tuning tuning;
  private final Map<GroupReplica<?>, LogSpool> spools = new LinkedHashMap<>();

  /** The replicas that have dropped entries which a member lacks, so that no spool can help it. */
  private final Set<GroupReplica<?>> incompleteReplicas = new HashSet<>();

  LagSpools(Store store, SpoolSpace space, Tuning tuning) {
    this.space = space;
    this.store = store;
    this.tuning = tuning;
  }

  @Nullable LogSpool findSpool(GroupReplica<?> replica) {
    return spools.get(replica);
  }

  /**
   * Spools a leader's applied entries before the last {@code retainedBytes}: all of them if {@code
   * isCompacting}, and otherwise a few chunks.
   */
  void spoolEntries(GroupReplica<?> replica, long retainedBytes, boolean isCompacting) {
    RaftLog log = replica.raft.getLog();
    long endIndex = replica.findRetainedStart(retainedBytes);
    if (endIndex <= log.getBaseIndex() || incompleteReplicas.contains(replica)) {
      return;
    }
    if (replica.raft.getLeader() == null
        || !replica.canStoreCommands()
        || tuning.spooledLogBytes() == 0) {
      if (isCompacting) {
        dropSpool(replica);
      }
      return;
    }
    LogSpool spool = spools.get(replica);
    long spooledIndex =
        Math.clamp(spool == null ? 0 : spool.getLastIndex(), log.getBaseIndex(), endIndex);
    long fullChunkCount = log.getSizeBytes(spooledIndex, endIndex) / tuning.chunkBytes();
    if (isCompacting || fullChunkCount > 0) {
      spools
          .computeIfAbsent(
              replica,
              _ -> new LogSpool(store, space, replica, log.getBaseIndex(), tuning.chunkBytes()))
          .append(
              endIndex,
              isCompacting
                  ? Integer.MAX_VALUE
                  : (int) Math.min(fullChunkCount, MAX_CHUNK_COUNT_PER_TICK));
    }
  }

  /** Returns a copy of the spools, by the replica that leads. */
  Map<GroupReplica<?>, LogSpool> copySpools() {
    return new LinkedHashMap<>(spools);
  }

  /** Deletes the spool of a leadership that has ended, or whose members no longer need it. */
  void releaseIfObsolete(GroupReplica<?> replica) {
    LogSpool spool = spools.get(replica);
    if (spool != null
        && (replica.raft.getLeader() == null
            || spool.getTerm() != replica.getTerm()
            || spool.getLastIndex() <= replica.raft.getReplicatedIndex()
            || !replica.canStoreCommands())) {
      dropSpool(replica);
    }
    if (!incompleteReplicas.isEmpty()
        && replica.raft.getLog().getBaseIndex() <= replica.raft.getReplicatedIndex()) {
      incompleteReplicas.remove(replica);
    }
  }

  /**
   * Hands over the spool if it has all compacted entries after {@code resumeIndex} and a snapshot
   * of about {@code stateBytes} is no better. Otherwise it deletes the spool and returns null.
   */
  @Nullable LogSpool takeSpool(GroupReplica<?> replica, long resumeIndex, LongSupplier stateBytes) {
    LogSpool spool = spools.get(replica);
    if (spool != null
        && spool.getStartIndex() <= resumeIndex
        && !space.isSnapshotSmaller(spool, stateBytes.getAsLong())) {
      return spools.remove(replica);
    }
    dropSpool(replica);
    return null;
  }

  void dropSpool(GroupReplica<?> replica) {
    LogSpool spool = spools.remove(replica);
    if (spool != null) {
      spool.close();
    }
    if (replica.isDestroyed()) {
      incompleteReplicas.remove(replica);
    } else {
      incompleteReplicas.add(replica);
    }
  }
}
