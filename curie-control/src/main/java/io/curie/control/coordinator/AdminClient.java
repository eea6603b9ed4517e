package io.curie.control.coordinator;

import io.curie.control.api.LayoutVersion;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.AdminReply;
import io.curie.control.coordinator.CoordinatorMessage.AdminRequest;
import io.curie.control.coordinator.CoordinatorMessage.AdminRetry;
import io.curie.control.register.RegisterClient;
import io.curie.multiraft.GroupHost;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends one shard's administrative operations to the coordinator, and retries them briefly. */
public final class AdminClient {

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(400);
  private static final int STATUS_ATTEMPT_COUNT = 2;
  private static final int CHANGE_ATTEMPT_COUNT = 10;
  private static final int MAX_PENDING_COUNT = 256;

  private static final class PendingCall {
    final Consumer<Response> callback;
    AdminRequest request;

    PendingCall(AdminRequest request, Consumer<Response> callback) {
      this.request = request;
      this.callback = callback;
    }
  }

  private final Environment environment;
  private final SiteDirectory directory;
  private final RegisterClient registerClient;
  private final CoordinatorClient coordinator;
  private final Supplier<GroupHost> host;
  private final Map<Long, PendingCall> calls = new HashMap<>();

  public AdminClient(
      Environment environment,
      SiteDirectory directory,
      RegisterClient registerClient,
      CoordinatorClient coordinator,
      Supplier<GroupHost> host) {
    this.environment = environment;
    this.directory = directory;
    this.registerClient = registerClient;
    this.coordinator = coordinator;
    this.host = host;
  }

  public void submit(AdminOperation operation, Value arguments, Consumer<Response> callback) {
    if (calls.size() >= MAX_PENDING_COUNT) {
      callback.accept(
          new Response.Failure(
              ErrorCode.OVERLOADED, "too many administrative requests are pending"));
      return;
    }
    if (!directory.hasLayout() && operation != AdminOperation.STATUS) {
      callback.accept(
          new Response.Failure(ErrorCode.NO_QUORUM, "the node has not joined its site yet"));
      return;
    }
    var call =
        new PendingCall(
            new AdminRequest(environment.random().nextLong(), 0, operation, arguments), callback);
    calls.put(call.request.id(), call);
    sendRequest(
        call, operation == AdminOperation.STATUS ? STATUS_ATTEMPT_COUNT : CHANGE_ATTEMPT_COUNT);
  }

  /** Reads the committed layout's version linearizably. {@code callback} gets none on a timeout. */
  public void readLayoutVersion(Consumer<OptionalLong> callback) {
    submit(
        AdminOperation.LAYOUT_GET_VERSION,
        Value.NULL,
        response -> callback.accept(LayoutVersion.parseResponse(response)));
  }

  /**
   * The new id voids the replies to earlier attempts, which would precede this attempt's effect.
   */
  public void receive(AdminRetry retry) {
    PendingCall call = calls.remove(retry.id());
    if (call != null) {
      call.request =
          new AdminRequest(
              environment.random().nextLong(),
              retry.nonce(),
              call.request.operation(),
              call.request.arguments());
      calls.put(call.request.id(), call);
      send(call.request);
    }
  }

  public void receive(AdminReply reply) {
    finishRequest(
        reply.id(),
        reply.error() == null
            ? new Response.Admin(reply.result())
            : Response.Failure.of(reply.error()));
  }

  private void sendRequest(PendingCall call, int remainingAttempts) {
    AdminRequest request = call.request;
    if (!calls.containsKey(request.id())) {
      return;
    }
    if (remainingAttempts > 0) {
      send(request);
      environment
          .scheduler()
          .schedule(RETRY_INTERVAL, () -> sendRequest(call, remainingAttempts - 1));
    } else if (request.operation() == AdminOperation.STATUS) {
      SiteLayout layout = directory.hasLayout() ? directory.getLayout() : null;
      var report =
          new StatusReport(
              environment,
              layout,
              registerClient.getLatestEpoch(),
              host.get().listFullNodes(),
              host.get().listRecoveringNodes(),
              host.get().listDivergedNodes(),
              host.get().isStopped(),
              null);
      finishRequest(request.id(), new Response.Admin(report.toValue()));
    } else {
      String message =
          "the coordinator did not answer "
              + request.operation().getWireName()
              + "; it is safe to repeat";
      finishRequest(request.id(), new Response.Failure(ErrorCode.OUTCOME_UNKNOWN, message));
    }
  }

  /** A node outside the layout knows no coordinator, but serves clients, and so their snapshots. */
  private void send(AdminRequest request) {
    if (coordinator.hasCoordinatorNode() || !request.operation().isAboutSnapshot()) {
      coordinator.send(request);
      return;
    }
    for (int member : directory.getLayout().controlMembers()) {
      environment.network().send(new Address(environment.address().site(), member, 0), request);
    }
  }

  private void finishRequest(long id, Response response) {
    PendingCall call = calls.remove(id);
    if (call != null) {
      call.callback.accept(response);
    }
  }
}
