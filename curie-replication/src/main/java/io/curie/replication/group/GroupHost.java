package io.curie.replication.group;

import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.Environment;
import io.curie.storage.Store;
import io.curie.storage.wal.WriteAheadLog;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All Raft groups of one shard. Confined to the shard's thread. */
public final class GroupHost {
  public static final int CONTROL_GROUP = 0xFFFF;

  /** Creates a host. {@code beforeCheckpoint} runs after every {@code saveState}. */
  public GroupHost(
      Environment environment,
      WriteAheadLog log,
      Store store,
      Runnable beforeCheckpoint,
      StateMachineFactory factory) {}

  /** Recovers the log and the replicas, creates their state machines and starts the timers. */
  public void start() {
    throw new UnsupportedOperationException();
  }

  public void receive(Address source, GroupMessage message) {
    throw new UnsupportedOperationException();
  }

  /** Returns the local replica of a group, or null if there is none. */
  public @Nullable Group<?> getGroup(int groupId) {
    throw new UnsupportedOperationException();
  }

  /** Returns the local replicas in ascending order of id. */
  public Collection<? extends Group<?>> getGroups() {
    throw new UnsupportedOperationException();
  }

  /**
   * Creates a founding replica, unless one exists. All founders pass the same {@code voters}, whose
   * first element campaigns at once. The call is safe on a wiped disk: the replica turns recovering
   * when a peer reports that it knew this shard, before it exchanges a vote with that peer.
   */
  public void createInitialReplica(int groupId, List<Integer> voters) {
    throw new UnsupportedOperationException();
  }

  /**
   * Creates a recovering replica that waits for a leader's snapshot, unless a replica exists. It
   * serves a new learner as well as a member that lost its disk.
   */
  public void createEmptyReplica(int groupId) {
    throw new UnsupportedOperationException();
  }

  /** Removes the replica of a group that this node has left, and clears its state gradually. */
  public void destroyReplica(int groupId) {
    throw new UnsupportedOperationException();
  }

  /** Runs {@code onDurable} once all earlier store writes and replica changes are durable. */
  public void requestCheckpoint(Runnable onDurable) {
    throw new UnsupportedOperationException();
  }

  /** Returns whether this shard has ever found its disk wiped, rolled back or corrupt. */
  public boolean hasLostData() {
    throw new UnsupportedOperationException();
  }
}
