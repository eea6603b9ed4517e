package io.curie.control.coordinator;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.AdminReply;
import io.curie.control.coordinator.CoordinatorMessage.AdminRequest;
import io.curie.control.layout.LayoutEditor;
import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Answers the requests of {@link AdminClient}s on the coordinator. */
final class AdminHandler {
  private static final String STOP_CHECK_OPERATION = "node.ok_to_stop";

  private final Environment environment;
  private final LeadershipTerm term;
  private final ControlState state;
  private final LayoutManager layoutManager;
  private final NodeTracker nodes;
  private final BackupOperations backups;
  private final Retirements retirements;
  private final Supplier<StatusReport> statusSupplier;

  AdminHandler(
      Environment environment,
      LeadershipTerm term,
      ControlState state,
      LayoutManager layoutManager,
      NodeTracker nodes,
      BackupOperations backups,
      Retirements retirements,
      Supplier<StatusReport> statusSupplier) {
    this.environment = environment;
    this.term = term;
    this.state = state;
    this.layoutManager = layoutManager;
    this.nodes = nodes;
    this.backups = backups;
    this.retirements = retirements;
    this.statusSupplier = statusSupplier;
  }

  /** Replies to {@code source}, unless the term ends first. */
  void receive(Address source, AdminRequest request) {
    if (request.operation().equals(STOP_CHECK_OPERATION)) {
      // Only reports that follow the request show a node that was stopped just before it.
      environment
          .scheduler()
          .schedule(NodeTracker.HEALTH_TIMEOUT, () -> answerRequest(source, request));
    } else {
      answerRequest(source, request);
    }
  }

  private void answerRequest(Address source, AdminRequest request) {
    if (term.hasEnded()) {
      return;
    }
    try {
      executeRequest(
          request,
          result -> environment.network().send(source, new AdminReply(request.id(), result, null)));
    } catch (CurieException error) {
      environment.network().send(source, new AdminReply(request.id(), Value.NULL, error));
    }
  }

  private void executeRequest(AdminRequest request, Consumer<Value> onResult) {
    String operation = request.operation();
    Value arguments = request.arguments();
    if (BackupOperations.serves(operation)) {
      onResult.accept(backups.execute(operation, new AdminArguments(arguments)));
      return;
    }
    SiteLayout layout = layoutManager.getProposedLayout();
    switch (operation) {
      case AdminClient.STATUS_OPERATION -> onResult.accept(statusSupplier.get().toValue());
      case "site.describe" ->
          onResult.accept(retirements.describeSite(new AdminArguments(arguments)));
      case "site.fence" -> onResult.accept(retirements.fence(new AdminArguments(arguments)));
      case "site.open" -> commitEdit(LayoutEditor::openSite, onResult);
      case "site.retire" -> commitEdit(retirements.retire(new AdminArguments(arguments)), onResult);
      case STOP_CHECK_OPERATION ->
          onResult.accept(
              new NodeOperations(layout, arguments).checkStop(nodes.listUnhealthyNodes(layout)));
      default -> commitEdit(new NodeOperations(layout, arguments).planEdit(operation), onResult);
    }
  }

  private void commitEdit(Consumer<LayoutEditor> edit, Consumer<Value> onResult) {
    layoutManager.commitEdit(
        edit,
        term.createListener(
            () ->
                onResult.accept(
                    Value.from(Map.of("layout_version", state.getLayout().version())))));
  }
}
