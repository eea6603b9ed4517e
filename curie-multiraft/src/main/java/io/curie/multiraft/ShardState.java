package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.multiraft.ShardRecord.GenerationStart;
import io.curie.multiraft.ShardRecord.PeerMark;
import io.curie.multiraft.ShardRecord.ReplicaCreation;
import io.curie.multiraft.ShardRecord.ReplicaDestruction;
import io.curie.multiraft.ShardRecord.ReplicaUpdate;
import io.curie.multiraft.migration.CheckpointMigration;
import io.curie.protocol.Encoded;
import io.curie.raft.ReplicaState;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Everything that a {@link GroupHost} keeps across restarts. A checkpoint saves all of it in the
 * store, atomically with the state machines, so recovery needs only the log records after {@link
 * #checkpointPosition}, and the store may run ahead of the log.
 */
final class ShardState {
  static final byte[] KEY = {'g'};
  static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>(
          "checkpoint",
          4,
          ShardStateSavedCodec::encode,
          ShardStateSavedCodec::decode,
          Map.of(1, CheckpointMigration::convertCheckpoint));

  /** The row {@link #KEY} in {@link StoreTable#METADATA}. */
  @Encoded
  record Saved(
      Lineage lineage,
      long checkpointPosition,
      Map<Integer, SavedReplica> replicas,
      Map<Integer, LogMark> peerMarks,
      List<Integer> destroyedGroups,
      List<Integer> unclearedGroups,
      List<NodeLineage> nodeLineages,
      List<Integer> divergedNodes,
      List<NodeLineage> formerLineages) {}

  record SavedReplica(ReplicaState.Suffix raftState, long appliedIndex) {}

  /** A replica's Raft state, and the index up to which the store reflects its log. */
  static final class StoredReplica {
    final ReplicaState raftState;
    long appliedIndex;

    StoredReplica(ReplicaState raftState, long appliedIndex) {
      this.raftState = raftState;
      this.appliedIndex = appliedIndex;
    }
  }

  final Lineage lineage;
  final SortedMap<Integer, StoredReplica> replicas = new TreeMap<>();
  final SortedMap<Integer, LogMark> peerMarks = new TreeMap<>();
  final SortedMap<Integer, NodeLineage> nodeLineages = new TreeMap<>();

  /** Lineages from before a refill, which not all peers have compared yet. */
  final List<NodeLineage> formerLineages = new ArrayList<>();

  /** See {@link LineageExchange}. */
  final SortedSet<Integer> divergedNodes = new TreeSet<>();

  /** The groups that this shard has left. It can rejoin them, but not found them again. */
  final SortedSet<Integer> destroyedGroups = new TreeSet<>();

  /** The destroyed groups that still have data in the store. */
  final SortedSet<Integer> unclearedGroups = new TreeSet<>();

  long checkpointPosition;

  private ShardState(Lineage lineage) {
    this.lineage = lineage;
  }

  void apply(ShardRecord record) {
    switch (record) {
      case ReplicaUpdate(int groupId, var update, long _) ->
          requireNonNull(replicas.get(groupId)).raftState.replay(update);
      case ReplicaCreation(int groupId, var raftState) -> {
        replicas.put(groupId, new StoredReplica(raftState, 0));
        unclearedGroups.remove(groupId);
      }
      case ReplicaDestruction(int groupId) -> {
        replicas.remove(groupId);
        destroyedGroups.add(groupId);
        unclearedGroups.add(groupId);
      }
      case GenerationStart start -> lineage.apply(start);
      case ShardRecord.Summary _ -> {}
      case PeerMark(int node, var mark) -> {
        peerMarks.put(node, mark);
        recordMark(node, mark);
      }
      case ShardRecord.LineageUpdate(var updated) -> putLineage(updated);
    }
  }

  void putLineage(NodeLineage updated) {
    NodeLineage former = nodeLineages.put(updated.node(), updated);
    // A lineage from after a refill covers both sides of a fork.
    if (former != null && former.tip().generation() < updated.firstCheckedGeneration()) {
      formerLineages.add(former);
    }
  }

  /** Returns the present lineages of {@code nodes}, and then their former ones. */
  List<NodeLineage> listLineages(Collection<Integer> nodes) {
    return Stream.concat(
            nodes.stream().map(node -> nodeLineages.get(node)).filter(Objects::nonNull),
            formerLineages.stream().filter(former -> nodes.contains(former.node())))
        .toList();
  }

  void recordMark(int node, LogMark mark) {
    nodeLineages.computeIfPresent(node, (_, known) -> known.withMark(mark));
  }

  /** Writes the state to {@code store}, with each group's log after its {@code baseIndexes}. */
  void save(Store store, IntToLongFunction baseIndexes) {
    Map<Integer, SavedReplica> savedReplicas = new LinkedHashMap<>();
    replicas.forEach(
        (groupId, replica) -> {
          var suffix = new ReplicaState.Suffix(replica.raftState, baseIndexes.applyAsLong(groupId));
          savedReplicas.put(groupId, new SavedReplica(suffix, replica.appliedIndex));
        });
    var saved =
        new Saved(
            lineage,
            checkpointPosition,
            savedReplicas,
            peerMarks,
            List.copyOf(destroyedGroups),
            List.copyOf(unclearedGroups),
            List.copyOf(nodeLineages.values()),
            List.copyOf(divergedNodes),
            formerLineages);
    store.put(StoreTable.METADATA, KEY, FORMAT.toBytes(saved));
  }

  /** Returns the state at the store's last checkpoint, which is empty for a new store. */
  static ShardState load(Store store) {
    byte[] bytes = store.get(StoreTable.METADATA, KEY);
    if (bytes == null) {
      return new ShardState(new Lineage());
    }
    Saved saved = FORMAT.fromBytes(bytes);
    var state = new ShardState(saved.lineage());
    state.checkpointPosition = saved.checkpointPosition();
    for (Map.Entry<Integer, SavedReplica> entry : saved.replicas().entrySet()) {
      SavedReplica replica = entry.getValue();
      state.replicas.put(
          entry.getKey(), new StoredReplica(replica.raftState().state(), replica.appliedIndex()));
    }
    state.peerMarks.putAll(saved.peerMarks());
    state.destroyedGroups.addAll(saved.destroyedGroups());
    state.unclearedGroups.addAll(saved.unclearedGroups());
    saved.nodeLineages().forEach(known -> state.nodeLineages.put(known.node(), known));
    state.divergedNodes.addAll(saved.divergedNodes());
    state.formerLineages.addAll(saved.formerLineages());
    return state;
  }
}
