package io.curie.control.layout;

import io.curie.control.api.SiteLayout;
import io.curie.control.api.SiteLayout.Move;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.protocol.Encoded;
import io.curie.raft.Membership;
import io.curie.runtime.Environment;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one shard's replicas, and the membership of the groups that it leads, match the layout. A
 * layout is persisted before it takes effect, so a restart never acts on an older one than that
 * which created a replica.
 *
 * <p>An old layout would undo a later move, so membership changes and the destruction of a replica
 * wait until the coordinator has confirmed the layout. See journal/layout-confirmation.md.
 */
public final class ReplicaReconciler {
  private static final byte[] LAYOUT_KEY = {'c', 'l'};

  /** A state of a replica that a later layout than this shard's may have caused. */
  private sealed interface Observation {}

  /** Earlier leaders acted only on layouts that were committed before this term. */
  private record Leadership(Group<?> group, long term) implements Observation {}

  /** A replica that is added to its group again sees a new membership before it can be a voter. */
  private record SurplusReplica(Group<?> group, long membershipIndex) implements Observation {}

  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>(
          "site_layout",
          1,
          ReplicaReconcilerSavedCodec::encode,
          ReplicaReconcilerSavedCodec::decode);

  @Encoded
  record Saved(SiteLayout layout, boolean isFounding) {}

  private final Environment environment;
  private final Store store;
  private final GroupHost host;
  private final int localNode;
  private final List<Integer> groupIds = new ArrayList<>();

  private final LayoutConfirmations<Observation> confirmations;
  private @Nullable SiteLayout storedLayout;
  private @Nullable SiteLayout durableLayout;

  /** Whether this shard founded the site and may not have created its first replicas yet. */
  private boolean isFounding;

  /** {@code versionReader} reads the committed layout's version, or fails with no value. */
  public ReplicaReconciler(
      Environment environment,
      Store store,
      GroupHost host,
      Consumer<Consumer<OptionalLong>> versionReader) {
    this.environment = environment;
    this.store = store;
    this.host = host;
    confirmations = new LayoutConfirmations<>(versionReader, this::advanceMoves);
    localNode = environment.address().node();
    int shard = environment.address().shard();
    IntStream.range(0, environment.cluster().partitionCount())
        .filter(partition -> environment.cluster().getShardIndex(partition) == shard)
        .forEach(groupIds::add);
    if (shard == 0) {
      groupIds.add(GroupHost.CONTROL_GROUP);
    }
  }

  /** Returns the layout that {@code store} holds, if any. */
  public static @Nullable SiteLayout readLayout(Store store) {
    byte[] row = store.get(StoreTable.METADATA, LAYOUT_KEY);
    return row == null ? null : FORMAT.fromBytes(row).layout();
  }

  /** Resumes from the stored layout, if there is one. */
  public void start() {
    byte[] row = store.get(StoreTable.METADATA, LAYOUT_KEY);
    if (row != null) {
      Saved saved = FORMAT.fromBytes(row);
      storedLayout = saved.layout();
      isFounding = saved.isFounding();
      reconcileReplicas(saved.layout());
    }
  }

  /** Persists {@code layout}, applies it, and then runs {@code onApplied}. */
  public void setLayout(SiteLayout layout, boolean isFounder, Runnable onApplied) {
    isFounding |= isFounder;
    boolean isMinor =
        durableLayout != null
            && storedLayout != null
            && hasSameReplicas(layout, durableLayout)
            && hasSameReplicas(layout, storedLayout)
            && layout.isOpen() == durableLayout.isOpen();
    writeLayout(layout);
    if (isMinor) {
      // Each move changes the layout twice, which would make every shard of the site flush its
      // store.
      onApplied.run();
      return;
    }
    host.requestCheckpoint(
        () -> {
          reconcileReplicas(layout);
          onApplied.run();
          advanceMoves();
        });
  }

  /**
   * Takes the next step toward the layout in each group that this shard leads or has left. Returns
   * the groups led here whose listed move is complete.
   */
  public List<Integer> advanceMoves() {
    SiteLayout layout = storedLayout;
    SiteLayout durable = durableLayout;
    if (layout == null || durable == null) {
      return List.of();
    }
    List<Integer> completedGroups = new ArrayList<>();
    Set<Observation> observations = new HashSet<>();
    Predicate<Observation> isConfirmed =
        observation -> {
          observations.add(observation);
          return confirmations.isConfirmed(observation, layout.version());
        };
    for (Group<?> group : host.getGroups()) {
      int groupId = group.getId();
      if (!layout.hasReplica(groupId, localNode) && !group.isLeader()) {
        if (!durable.hasReplica(groupId, localNode)
            && isConfirmed.test(new SurplusReplica(group, group.getLatestMembership().index()))) {
          host.destroyReplica(groupId);
        }
      } else if (group.isLeader() && !matchesLayout(group, layout)) {
        if (isConfirmed.test(new Leadership(group, group.getTerm()))) {
          changeMembership(group, layout);
        }
      } else if (group.isLeader() && layout.findMove(groupId) != null) {
        completedGroups.add(groupId);
      }
    }
    confirmations.setObservations(observations);
    return completedGroups;
  }

  /** Returns the members of groups led here that do not keep up. */
  public List<Integer> listLaggingNodes() {
    List<Integer> nodeIds = new ArrayList<>();
    for (Group<?> group : host.getGroups()) {
      if (group.isLeader()) {
        for (int nodeId : group.getMembership().voters()) {
          if (nodeId != localNode && !group.isCaughtUp(nodeId) && !nodeIds.contains(nodeId)) {
            nodeIds.add(nodeId);
          }
        }
      }
    }
    return nodeIds;
  }

  /** Returns whether a local replica is being refilled. The new replica of a move is no loss. */
  public boolean hasRecoveringReplica() {
    for (Group<?> group : host.getGroups()) {
      if (group.isRecovering() || !group.hasState()) {
        Move move = storedLayout == null ? null : storedLayout.findMove(group.getId());
        if (move == null || move.joiningNodeId() != localNode) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the replicas that the layout asks for have been created. */
  public boolean hasReconciled() {
    return durableLayout != null;
  }

  private boolean hasSameReplicas(SiteLayout left, SiteLayout right) {
    return groupIds.stream()
        .allMatch(group -> left.hasReplica(group, localNode) == right.hasReplica(group, localNode));
  }

  private static boolean matchesLayout(Group<?> group, SiteLayout layout) {
    List<Integer> targets = layout.getReplicas(group.getId());
    Membership membership = group.getMembership();
    return membership.equals(group.getLatestMembership())
        && membership.learners().isEmpty()
        && membership.voters().size() == targets.size()
        && membership.voters().containsAll(targets);
  }

  /** Adds before it removes, so that a move never lowers the number of copies. */
  private void changeMembership(Group<?> group, SiteLayout layout) {
    List<Integer> targets = layout.getReplicas(group.getId());
    Membership membership = group.getMembership();
    if (!membership.equals(group.getLatestMembership())) {
      return;
    }
    for (int nodeId : membership.learners()) {
      if (!targets.contains(nodeId)) {
        group.removeMember(nodeId);
        return;
      }
    }
    if (!membership.voters().containsAll(targets)) {
      for (int nodeId : targets) {
        if (!membership.isMember(nodeId)) {
          group.addLearner(nodeId);
        } else if (!membership.isVoter(nodeId)) {
          group.promoteLearner(nodeId);
        }
      }
      return;
    }
    for (int nodeId : membership.voters()) {
      // A register member learns each configuration from the control group's log.
      boolean isRegisterMember =
          group.getId() == GroupHost.CONTROL_GROUP && layout.register().members().contains(nodeId);
      if (!targets.contains(nodeId) && !isRegisterMember) {
        if (nodeId == localNode) {
          LeaderBalancer.transferToAny(group, targets);
        } else {
          group.removeMember(nodeId);
        }
        return;
      }
    }
  }

  private void reconcileReplicas(SiteLayout layout) {
    durableLayout = layout;
    if (!isFounding) {
      host.skipFounding();
    }
    SiteLayout founding =
        isFounding ? Placement.createLayout(environment.cluster(), layout.actor()) : null;
    for (int groupId : groupIds) {
      if (!layout.hasReplica(groupId, localNode)) {
        continue;
      }
      if (founding != null && founding.hasReplica(groupId, localNode)) {
        host.createInitialReplica(groupId, founding.getReplicas(groupId));
      } else {
        host.createEmptyReplica(groupId);
      }
    }
    if (isFounding && storedLayout != null) {
      isFounding = false;
      writeLayout(storedLayout);
      host.requestCheckpoint(() -> {});
    }
  }

  private void writeLayout(SiteLayout layout) {
    storedLayout = layout;
    store.put(StoreTable.METADATA, LAYOUT_KEY, FORMAT.toBytes(new Saved(layout, isFounding)));
  }
}
