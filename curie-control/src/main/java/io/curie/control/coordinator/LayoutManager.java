package io.curie.control.coordinator;

import io.curie.control.api.SiteLayout;
import io.curie.control.api.SiteLayout.Move;
import io.curie.control.coordinator.ControlCommand.SetLayout;
import io.curie.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.control.layout.EvacuationPlanner;
import io.curie.control.layout.LayoutEditor;
import io.curie.control.layout.Rebalancer;
import io.curie.control.register.RegisterClient;
import io.curie.crdt.Actor;
import io.curie.multiraft.BarrierListener;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.multiraft.ProposalListener;
import io.curie.protocol.FormatVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits the coordinator's changes to the layout: node lists, moves and register members. */
final class LayoutManager {
  private final Group<Boolean> group;
  private final ControlState state;
  private final NodeTracker nodes;
  private final RegisterClient registerClient;

  /** A term's proposals commit in order or not at all, so each edit builds on the previous one. */
  private SiteLayout proposedLayout;

  private final Set<Long> proposedRequestIds = new HashSet<>();
  private int confirmedRegisterVersion;

  LayoutManager(
      Group<Boolean> group,
      ControlState state,
      NodeTracker nodes,
      RegisterClient registerClient,
      SiteLayout layout) {
    this.group = group;
    this.state = state;
    this.nodes = nodes;
    this.registerClient = registerClient;
    proposedLayout = layout;
  }

  SiteLayout getProposedLayout() {
    return proposedLayout;
  }

  /** Proposes the result of {@code edit}, unless it changes nothing. */
  void editLayout(Consumer<LayoutEditor> edit) {
    SiteLayout edited = applyEdit(edit);
    if (edited.version() != proposedLayout.version()) {
      proposeLayout(edited, null);
    }
  }

  /** Proposes the result of {@code edit} even if it changes nothing, to confirm the outcome. */
  void commitEdit(Consumer<LayoutEditor> edit, ProposalListener<Boolean> listener) {
    proposeLayout(applyEdit(edit), listener);
  }

  /** Like {@link #commitEdit}, but changes nothing if an earlier attempt had {@code requestId}. */
  void commitEditOnce(
      long requestId,
      Supplier<Consumer<LayoutEditor>> planner,
      ProposalListener<Boolean> listener) {
    proposedRequestIds.removeIf(state::hasApplied);
    if (proposedRequestIds.contains(requestId) || state.hasApplied(requestId)) {
      commitEdit(_ -> {}, listener);
      return;
    }
    proposedLayout = applyEdit(planner.get());
    proposedRequestIds.add(requestId);
    group.propose(new ControlCommand.ApplyRequest(proposedLayout, requestId).toBytes(), listener);
  }

  /** Runs {@code onConfirmed} if no later coordinator had committed a layout before this call. */
  void confirmLeadership(Runnable onConfirmed) {
    group.awaitReadBarrier(
        new BarrierListener() {
          @Override
          public void onReady(long readTag) {
            onConfirmed.run();
          }

          @Override
          public void onFailed() {
            // The client repeats its request.
          }
        });
  }

  /** Ends the moves that {@code report} shows complete. */
  void finishMoves(ShardReport report) {
    for (int groupId : report.movedGroups()) {
      Move move = proposedLayout.findMove(groupId);
      if (move != null
          && move.version() <= report.layoutVersion()
          && (groupId != GroupHost.CONTROL_GROUP || isRegisterSettled())) {
        editLayout(editor -> editor.finishMove(groupId));
      }
    }
  }

  /** Starts the next moves. */
  void rebalance(WeightController weights, long wallMillis) {
    editLayout(editor -> planEvacuations(editor, weights.listPersistentlySlowNodes(), wallMillis));
    editLayout(
        editor -> {
          Rebalancer rebalancer = createRebalancer(editor);
          rebalancer.setSlowNodes(weights.listSlowNodes());
          rebalancer.planMoves(mayBalance());
        });
    advanceRegister(nodes.listUnconfirmedNodes(proposedLayout));
  }

  private void planEvacuations(LayoutEditor editor, List<Integer> slowNodeIds, long wallMillis) {
    var planner = new EvacuationPlanner(proposedLayout, editor, Math.max(0, wallMillis));
    planner.updateEvacuations(nodes.listDeadNodes(proposedLayout));
    int site = Actor.getSite(proposedLayout.actor());
    // A catch-up or the absence of a node slows some nodes more than others.
    if (!slowNodeIds.isEmpty()
        && proposedLayout.getFormatVersion(site) >= FormatVersion.V6
        && mayBalance()
        && state.getEpoch().catchUp() == null
        && proposedLayout
            .drainedNodeIds()
            .containsAll(nodes.listUnconfirmedNodes(proposedLayout))) {
      planner.startEvacuation(slowNodeIds, nodes.getHostStatuses(proposedLayout));
    }
  }

  /** Pinned states exist only on the present replicas, so pins pause balancing. */
  private boolean mayBalance() {
    return !state.getEpoch().hasTransferPins();
  }

  private Rebalancer createRebalancer(LayoutEditor editor) {
    return new Rebalancer(
        editor,
        nodes.listUnconfirmedNodes(proposedLayout),
        nodes.listDeadNodes(proposedLayout),
        nodes.listFullNodes(proposedLayout));
  }

  /**
   * Changes one register member. A majority of the previous configuration must have answered under
   * it first, so that a client with an older one always meets a member that corrects it.
   */
  private void advanceRegister(Set<Integer> downNodeIds) {
    int version = state.getLayout().register().version();
    if (confirmedRegisterVersion < version) {
      registerClient.readCurrentEpoch(
          epoch -> {
            if (epoch != null) {
              confirmedRegisterVersion = Math.max(confirmedRegisterVersion, version);
            }
          });
    }
    List<Integer> targets = proposedLayout.controlMembers();
    if (confirmedRegisterVersion < proposedLayout.register().version()
        || !group.getMembership().voters().containsAll(targets)) {
      return;
    }
    Set<Integer> members = new TreeSet<>(proposedLayout.register().members());
    List<Integer> joining = targets.stream().filter(id -> !members.contains(id)).toList();
    List<Integer> leaving = members.stream().filter(id -> !targets.contains(id)).toList();
    List<Integer> leavingDown = leaving.stream().filter(downNodeIds::contains).toList();
    if (!leavingDown.isEmpty() && members.size() > 2) {
      members.remove(leavingDown.getFirst());
    } else if (!joining.isEmpty()) {
      members.add(joining.getFirst());
    } else if (!leaving.isEmpty()) {
      members.remove(leaving.getFirst());
    } else {
      return;
    }
    editLayout(editor -> editor.setRegisterMembers(members));
  }

  private boolean isRegisterSettled() {
    return confirmedRegisterVersion == proposedLayout.register().version()
        && Set.copyOf(proposedLayout.register().members())
            .equals(Set.copyOf(proposedLayout.controlMembers()));
  }

  private SiteLayout applyEdit(Consumer<LayoutEditor> edit) {
    var editor = new LayoutEditor(proposedLayout);
    edit.accept(editor);
    return editor.build();
  }

  private void proposeLayout(SiteLayout layout, @Nullable ProposalListener<Boolean> listener) {
    proposedLayout = layout;
    group.propose(new SetLayout(layout).toBytes(), listener);
  }
}
