package io.curie.control.coordinator;

import com.google.common.hash.Hashing;
import io.curie.control.api.AdminArguments;
import io.curie.control.api.LayoutVersion;
import io.curie.control.api.SiteEpochs;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.AdminReply;
import io.curie.control.coordinator.CoordinatorMessage.AdminRequest;
import io.curie.control.coordinator.CoordinatorMessage.AdminRetry;
import io.curie.control.layout.LayoutEditor;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Answers the requests of {@link AdminClient}s on the coordinator. A change must name the current
 * nonce, and replaces it, so that no delayed or duplicated request undoes a later change.
 */
final class AdminHandler {

  private final Environment environment;
  private final Group<Boolean> group;
  private final LeadershipTerm term;
  private final ControlState state;
  private final LayoutManager layoutManager;
  private final NodeTracker nodes;
  private final WeightController weights;
  private final BackupOperations backups;
  private final SnapshotLeases snapshots;
  private final Retirements retirements;
  private final List<SiteLink> links;
  private final Supplier<StatusReport> statusSupplier;
  private final Set<Long> runningChangeIds = new HashSet<>();
  private long nonce;

  AdminHandler(
      Environment environment,
      Group<Boolean> group,
      LeadershipTerm term,
      ControlState state,
      LayoutManager layoutManager,
      NodeTracker nodes,
      WeightController weights,
      BackupOperations backups,
      SnapshotLeases snapshots,
      Retirements retirements,
      List<SiteLink> links,
      Supplier<StatusReport> statusSupplier) {
    this.environment = environment;
    this.group = group;
    this.term = term;
    this.state = state;
    this.layoutManager = layoutManager;
    this.nodes = nodes;
    this.weights = weights;
    this.backups = backups;
    this.snapshots = snapshots;
    this.retirements = retirements;
    this.links = links;
    this.statusSupplier = statusSupplier;
    nonce = environment.random().nextLong();
  }

  /** Replies to {@code source}, unless the term ends first. */
  void receive(Address source, AdminRequest request) {
    Runnable answer = () -> answerRequest(source, request);
    switch (request.operation()) {
      case STATUS, SITE_DESCRIBE, SITE_GET_EPOCHS, SNAPSHOT_RENEW -> answer.run();
      // Only reports that follow the request show a node that was stopped just before it.
      case NODE_OK_TO_STOP -> environment.scheduler().schedule(NodeTracker.HEALTH_TIMEOUT, answer);
      case LAYOUT_GET_VERSION -> layoutManager.confirmLeadership(answer);
      default -> receiveChange(source, request);
    }
  }

  private void receiveChange(Address source, AdminRequest request) {
    if (request.nonce() == nonce) {
      nonce++;
      runningChangeIds.add(request.id());
      answerRequest(source, request);
    } else if (!runningChangeIds.contains(request.id())) {
      environment.network().send(source, new AdminRetry(request.id(), nonce));
    }
  }

  private void sendReply(Address destination, AdminReply reply) {
    runningChangeIds.remove(reply.id());
    environment.network().send(destination, reply);
  }

  private void answerRequest(Address source, AdminRequest request) {
    if (term.hasEnded()) {
      return;
    }
    try {
      executeRequest(
          request, result -> sendReply(source, new AdminReply(request.id(), result, null)));
    } catch (CurieException error) {
      sendReply(source, new AdminReply(request.id(), Value.NULL, error));
    }
  }

  private void executeRequest(AdminRequest request, Consumer<Value> onResult) {
    AdminOperation operation = request.operation();
    Value arguments = request.arguments();
    SiteLayout layout = layoutManager.getProposedLayout();
    switch (operation) {
      case STATUS -> onResult.accept(statusSupplier.get().toValue());
      case LAYOUT_GET_VERSION -> onResult.accept(describeLayoutVersion());
      case SITE_DESCRIBE ->
          onResult.accept(retirements.describeSite(new AdminArguments(arguments)));
      case SITE_GET_EPOCHS -> onResult.accept(getSiteEpochs().toValue());
      case SITE_FENCE -> onResult.accept(retirements.fence(new AdminArguments(arguments)));
      case BACKUP_PIN, BACKUP_UNPIN, BACKUP_CHECK, BACKUP_RESTORE ->
          onResult.accept(backups.execute(operation, new AdminArguments(arguments), retirements));
      case SNAPSHOT_PIN, SNAPSHOT_RENEW, SNAPSHOT_UNPIN ->
          onResult.accept(snapshots.execute(operation, new AdminArguments(arguments)));
      case BACKUP_RECORD ->
          group.propose(
              new ControlCommand.RecordBackup(Math.max(1, environment.clock().getWallMillis()))
                  .toBytes(),
              term.createListener(() -> onResult.accept(Value.from(Map.of()))));
      case SITE_OPEN -> commitEdit(LayoutEditor::openSite, onResult);
      case SITE_DRAIN, SITE_RESUME -> commitKeyedEdit(request, () -> planDrain(request), onResult);
      case SITE_RETIRE -> commitEdit(retirements.retire(new AdminArguments(arguments)), onResult);
      case NODE_OK_TO_STOP ->
          onResult.accept(
              new NodeOperations(layout, arguments).checkStop(nodes, weights.listReducedWeights()));
      default ->
          commitKeyedEdit(
              request, () -> new NodeOperations(layout, arguments).planEdit(operation), onResult);
    }
  }

  private Consumer<LayoutEditor> planDrain(AdminRequest request) {
    boolean isDrained = request.operation() == AdminOperation.SITE_DRAIN;
    if (isDrained && !new AdminArguments(request.arguments()).getFlag("force")) {
      DrainCheck.checkOtherSiteIsCurrent(state.getEpoch(), links);
    }
    return editor -> editor.setSiteDrained(isDrained);
  }

  /** A client's delayed attempt can fetch the current nonce, so it needs an idempotency key. */
  private void commitKeyedEdit(
      AdminRequest request, Supplier<Consumer<LayoutEditor>> planner, Consumer<Value> onResult) {
    if (!new AdminArguments(request.arguments()).contains(AdminArguments.IDEMPOTENCY_KEY)) {
      commitEdit(planner.get(), onResult);
      return;
    }
    Value identity = Value.from(List.of(request.operation().getWireName(), request.arguments()));
    layoutManager.commitEditOnce(
        Hashing.sha256().hashBytes(identity.toBytes()).asLong(),
        planner,
        term.createListener(() -> onResult.accept(describeLayoutVersion())));
  }

  private void commitEdit(Consumer<LayoutEditor> edit, Consumer<Value> onResult) {
    layoutManager.commitEdit(
        edit, term.createListener(() -> onResult.accept(describeLayoutVersion())));
  }

  private SiteEpochs getSiteEpochs() {
    VersionVector admitted = state.getEpoch().vector();
    VersionVector acknowledged = admitted;
    VersionVector reported = VersionVector.EMPTY;
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update != null) {
        acknowledged = acknowledged.min(update.vector());
        reported = reported.with(update.actor(), Math.max(0, update.getEpoch() - 1));
      } else if (!state.getLayout().isRetired(link.getSite())) {
        acknowledged = VersionVector.EMPTY;
      }
    }
    return new SiteEpochs(admitted, acknowledged, reported);
  }

  private Value describeLayoutVersion() {
    return Value.from(Map.of(LayoutVersion.FIELD, state.getLayout().version()));
  }
}
