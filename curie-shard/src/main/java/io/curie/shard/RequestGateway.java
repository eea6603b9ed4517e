package io.curie.shard;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.Restriction;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.RevertJob;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Value;
import io.curie.runtime.Clock;
import io.curie.shard.access.AccessPolicy;
import io.curie.shard.access.FeedAliases;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.overload.LoadShedder;
import io.curie.shard.overload.RequestSize;
import io.curie.shard.replica.Tokens;
import io.curie.shard.replica.Version;
import io.curie.shard.rpc.ReplicaSelector;
import io.curie.shard.rpc.SiteClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The gateway's side of a request. It admits the request, waits for the first sync and for its
 * versions, and passes it to the {@link RequestDispatcher}.
 */
final class RequestGateway {
  private static final int MAX_WAITING_REQUEST_COUNT = 1024;

  private static final Failure OVERLOADED =
      new Failure(ErrorCode.OVERLOADED, "the node has too many requests in flight");
  private static final Failure NO_LAYOUT =
      new Failure(ErrorCode.NO_QUORUM, "the node has not joined its site yet");

  private final SiteClient siteClient;
  private final Clock clock;
  private final SiteDirectory directory;
  private final EpochService epochs;
  private final Tokens tokens;
  private final RequestDispatcher dispatcher;
  private final BiConsumer<Request.Admin, Consumer<Response>> controlHandler;
  private final VersionWaiter versionWaiter;
  private final FirstSyncGate firstSyncGate;
  private final StatusConfirmer statusConfirmer;
  private final BiConsumer<ClientRequest, Response> admittedResponder =
      this::respondToAdmittedRequest;
  private int waitingRequestCount;

  RequestGateway(
      SiteClient siteClient,
      SiteDirectory directory,
      EpochService epochs,
      Tokens tokens,
      CatalogCache catalogs,
      RequestDispatcher dispatcher,
      BiConsumer<Request.Admin, Consumer<Response>> controlHandler) {
    this.siteClient = siteClient;
    clock = siteClient.environment().clock();
    this.directory = directory;
    this.epochs = epochs;
    this.tokens = tokens;
    this.dispatcher = dispatcher;
    this.controlHandler = controlHandler;
    firstSyncGate = new FirstSyncGate(siteClient, directory, controlHandler);
    statusConfirmer = new StatusConfirmer(directory, catalogs);
    versionWaiter = new VersionWaiter(siteClient, epochs, catalogs);
  }

  /** See {@link RequestRouter#submit}. */
  void submit(Request request, Caller caller, Consumer<Response> callback) {
    Request operation = request.unwrap();
    boolean isControl = isControlRequest(operation);
    boolean hasVersions = request instanceof Request.After;
    long startNanos = clock.getMonotonicNanos();
    var context = new RequestContext(caller, request, startNanos, siteClient, tokens);
    Restriction restriction = context.getRestriction();
    var origin =
        new ClientRequest(
            context,
            RequestSize.of(
                operation, restriction, siteClient.environment().cluster().partitionCount()),
            startNanos,
            callback,
            admittedResponder);
    Failure refusal = AccessPolicy.findRefusal(restriction, operation);
    if (refusal != null) {
      callback.accept(refusal);
    } else if (!directory.hasLayout() && (hasVersions || !isForCoordinator(operation))) {
      callback.accept(NO_LAYOUT);
    } else if (isControl && !hasVersions) {
      dispatch(origin.withResponder((_, response) -> callback.accept(response)));
    } else if (isControl
        || (operation instanceof Request.ReadChanges read && read.waitMillis() > 0)) {
      admitWaitingRequest(origin);
    } else {
      admit(origin);
    }
  }

  /** These bypass admission control and the first sync: operators need them most at such times. */
  private static boolean isControlRequest(Request operation) {
    return operation instanceof Request.GetTopology || isForCoordinator(operation);
  }

  private static boolean isForCoordinator(Request request) {
    AdminOperation operation =
        request instanceof Request.Admin admin ? admin.findOperation() : null;
    return operation != null && operation.getService() == AdminOperation.Service.COORDINATOR;
  }

  private static Request.Admin addIdempotencyKey(Request.Admin admin, Request request) {
    AdminOperation operation = admin.findOperation();
    if (operation == null
        || !operation.changesNodes()
        || !(request instanceof Request.Keyed keyed)
        || !(admin.arguments() instanceof Value.ObjectValue object)) {
      return admin;
    }
    Map<String, Value> arguments = new HashMap<>(object.members());
    arguments.put(AdminArguments.IDEMPOTENCY_KEY, Value.of(keyed.idempotencyKey()));
    return new Request.Admin(operation, Value.from(arguments));
  }

  private static boolean isRestoreStep(Request operation) {
    return operation instanceof Request.Admin admin
        && (admin.findOperation() == AdminOperation.BACKUP_READ
            || admin.findOperation() == AdminOperation.BACKUP_COMPARE
            || admin.findOperation() == AdminOperation.BACKUP_WRITE
            || admin.findOperation() == AdminOperation.BACKUP_WRITE_PART
            || admin.findOperation() == AdminOperation.BACKUP_LIST_CHANGES
            || admin.findOperation() == AdminOperation.CREDENTIAL_SUSPEND);
  }

  private void admit(ClientRequest origin) {
    Failure violation = origin.size().findViolation();
    if (violation == null && tryAcquire(origin)) {
      dispatch(origin);
    } else {
      origin.callback().accept(violation == null ? OVERLOADED : violation);
    }
  }

  private boolean tryAcquire(ClientRequest origin) {
    long sizeBytes = origin.size().getInFlightBytes();
    return isLongRead(origin.request())
        ? siteClient.admission().tryAcquireLongRead(sizeBytes)
        : siteClient.admission().tryAcquire(sizeBytes, isWrite(origin));
  }

  private static boolean isLongRead(Request request) {
    return switch (request instanceof Request.After after ? after.request() : request) {
      case Request.Scan _, Request.ListConflicts _, Request.ReadChanges _ -> true;
      case ReadHistory _, RevertJob _, Request.PreviewImports _, SnapshotRequest.Read _ -> true;
      case Request.MultiGet _ -> true;
      case Request.Query query -> query.fields() != null;
      default -> false;
    };
  }

  private void respondToAdmittedRequest(ClientRequest origin, Response response) {
    LoadShedder admission = siteClient.admission();
    admission.release(origin.size().getInFlightBytes(), isWrite(origin));
    boolean isSampled =
        origin.request() instanceof Request.RecordRequest
            || origin.request() instanceof Request.Query;
    if (isSampled && !(response instanceof Failure)) {
      admission.recordLatency(origin.startNanos(), clock.getMonotonicNanos());
    }
    origin.callback().accept(response);
  }

  private static boolean isWrite(ClientRequest origin) {
    return origin.request().unwrap() instanceof Request.Write;
  }

  /** Requests that mostly wait have their own bound, and take no slot from the others. */
  private void admitWaitingRequest(ClientRequest origin) {
    if (waitingRequestCount == MAX_WAITING_REQUEST_COUNT) {
      origin.callback().accept(OVERLOADED);
      return;
    }
    waitingRequestCount++;
    dispatch(
        origin.withResponder(
            (_, response) -> {
              waitingRequestCount--;
              origin.callback().accept(response);
            }));
  }

  private void dispatch(ClientRequest origin) {
    Request request = origin.request();
    if (!isControlRequest(request.unwrap())
        && !directory.getLayout().isOpen()
        && !isRestoreStep(request.unwrap())) {
      firstSyncGate.awaitOpening(() -> dispatch(origin), origin);
      return;
    }
    if (!(request instanceof Request.After(List<byte[]> versions, Request operation))) {
      startOperation(request, origin);
      return;
    }
    List<Version> required;
    try {
      required = versions.stream().map(tokens::verifyVersion).toList();
    } catch (CurieException e) {
      refuseUnlessRepeated(operation, origin, e);
      return;
    }
    versionWaiter.awaitVersions(
        required,
        () -> {
          var raiser = new VersionRaiser(tokens, epochs, required);
          startOperation(
              operation,
              origin.withResponder((_, response) -> origin.accept(raiser.raiseVersions(response))));
        },
        origin);
  }

  /** An earlier attempt may have been applied before a rotation made its versions invalid. */
  private void refuseUnlessRepeated(
      Request operation, ClientRequest origin, CurieException refusal) {
    if (operation.unwrap() instanceof Request.Write write && write.idempotencyKey() != null) {
      startOperation(operation, origin.withRefusal(refusal));
    } else {
      origin.accept(Failure.of(refusal));
    }
  }

  /** Starts a request whose waits have ended. Any of them may have brought a revocation. */
  private void startOperation(Request request, ClientRequest origin) {
    Request operation = request.unwrap();
    if (origin.context().hasInvalidToken()) {
      origin.accept(Caller.TOKEN_INVALIDATED);
    } else if (operation instanceof Request.Admin admin && isForCoordinator(admin)) {
      controlHandler.accept(
          addIdempotencyKey(admin, request),
          admin.findOperation() == AdminOperation.STATUS
              ? response -> statusConfirmer.confirmStatus(response, origin)
              : origin);
    } else if (operation instanceof Request.GetTopology(boolean includesReadNodes)) {
      ReplicaSelector selector = siteClient.selector();
      origin.accept(
          includesReadNodes ? selector.getTopologyWithReadNodes() : selector.getTopology());
    } else if (operation instanceof Request.PreviewImports preview
        && preview.feedCursor().length > 0) {
      Tokens encryptingTokens = tokens.withEncryption(origin.context().getRestriction());
      dispatcher.dispatch(
          request,
          origin.withResponder(
              (_, response) ->
                  origin.accept(FeedAliases.addAliases(encryptingTokens, preview, response))));
    } else {
      dispatcher.dispatch(request, origin);
    }
  }
}
