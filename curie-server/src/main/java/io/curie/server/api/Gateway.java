package io.curie.server.api;

import io.curie.crdt.Author;
import io.curie.crdt.Restriction;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.ReadOnlyOperations;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.RevertJob;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.server.audit.AuditBuffer;
import io.curie.server.audit.AuditEvent;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.StallDetector;
import io.curie.server.oidc.Identity;
import io.curie.server.oidc.IdentityProvider;
import io.curie.shard.FirstSyncGate;
import io.curie.shard.access.AccessPolicy;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.GroupCredentials;
import io.curie.shard.catalog.GroupCredentials.Combination;
import io.curie.shard.catalog.Role;
import io.curie.shard.gateway.Caller;
import io.curie.shard.rpc.CallServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The only path from a client to one shard. Confined to the shard's loop. */
public final class Gateway {
  public static final Failure OVERLOADED =
      new Failure(ErrorCode.OVERLOADED, "the node has too much work in progress");

  private static final Failure UNAUTHENTICATED =
      new Failure(
          ErrorCode.UNAUTHENTICATED,
          "bearer token is missing, unknown, expired, suspended or revoked");
  private static final Failure CLOCKS_DISAGREE =
      new Failure(
          ErrorCode.NO_QUORUM,
          "the token's expiry cannot be checked, because the clocks of the site's running nodes disagree");
  private static final Failure NO_GROUP =
      new Failure(ErrorCode.UNAUTHENTICATED, "no group of the JWT has a valid credential");
  private static final Failure NOT_READY =
      new Failure(ErrorCode.NO_QUORUM, "the node is not ready to check tokens");
  private static final Failure STOPPING = new Failure(ErrorCode.NO_QUORUM, "the node is stopping");
  private static final Failure RESERVED_TABLE =
      new Failure(ErrorCode.INVALID_REQUEST, "table " + Limits.SYSTEM_TABLE + " is reserved");

  private final ShardLoop loop;
  private final Backend backend;
  private final @Nullable Credential bootstrapCredential;
  private final @Nullable AuditBuffer audit;
  private final RequestMetrics metrics;
  private final ConnectionLimits limits;
  private int activeRequestCount;
  private boolean isStopping;

  /** Whether a salvage has waited for the catalog in vain, and so relies on the stored copy. */
  private boolean hasCatalogWaitFailed;

  /**
   * Creates a gateway on {@code loop}'s thread.
   *
   * @param adminTokenHash identifies the bootstrap token, which needs no fresh catalog
   */
  public Gateway(
      ShardLoop loop,
      Backend backend,
      @Nullable String adminTokenHash,
      @Nullable AuditBuffer audit,
      RequestMetrics metrics,
      ConnectionLimits limits) {
    this.loop = loop;
    this.backend = backend;
    this.audit = audit;
    this.metrics = metrics;
    this.limits = limits;
    bootstrapCredential =
        adminTokenHash == null
            ? null
            : new Credential("_bootstrap", Role.ADMIN, List.of(), List.of(), adminTokenHash);
  }

  public ShardLoop getLoop() {
    return loop;
  }

  public ConnectionLimits getLimits() {
    return limits;
  }

  /** Passes null to {@code callback}, possibly during this call, if the token is valid. */
  public void authenticate(Session session, Consumer<@Nullable Failure> callback) {
    if (findFreshCredential(session, null) != null) {
      callback.accept(null);
    } else {
      refreshCredential(session, null, _ -> callback.accept(null), callback);
    }
  }

  private void refreshCredential(
      Session session,
      @Nullable Request request,
      Consumer<Credential> onSuccess,
      Consumer<Failure> onFailure) {
    IdentityProvider provider = backend.getIdentityProvider();
    if (provider != null
        && session.hasJwt()
        && backend.findCredential(session.getTokenHash(), getSiteMillis()) == null
        && session.findIdentity(provider, getSiteMillis()) == null) {
      session.verifyJwt(
          provider,
          getSiteMillis(),
          backend.getEarliestMillis(loop.getWallMillis()),
          loop,
          () -> awaitCredential(session, request, onSuccess, onFailure),
          onFailure);
    } else {
      awaitCredential(session, request, onSuccess, onFailure);
    }
  }

  /** A fresh catalog can accept a token, but only a current one can refuse it as unknown. */
  private void awaitCredential(
      Session session,
      @Nullable Request request,
      Consumer<Credential> onSuccess,
      Consumer<Failure> onFailure) {
    callBackend(
        backend::awaitFreshCatalog,
        isFresh -> {
          Credential credential = findCredential(session, request);
          if (!isFresh) {
            onFailure.accept(selectRefusal(/* isCatalogCurrent= */ false));
          } else if (credential != null) {
            onSuccess.accept(credential);
          } else {
            readCredential(session, request, onSuccess, onFailure);
          }
        });
  }

  /** Another node may have created the credential a moment ago. */
  private void readCredential(
      Session session,
      @Nullable Request request,
      Consumer<Credential> onSuccess,
      Consumer<Failure> onFailure) {
    callBackend(
        backend::refreshCatalog,
        isCurrent -> {
          Credential credential =
              isCurrent ? findCredential(session, request) : findFreshCredential(session, request);
          if (credential != null) {
            onSuccess.accept(credential);
          } else {
            Failure refusal =
                mayBeUnexpired(session, request) ? CLOCKS_DISAGREE : selectRefusal(isCurrent);
            onFailure.accept(
                refusal.equals(UNAUTHENTICATED) && session.getUser() != null ? NO_GROUP : refusal);
          }
        });
  }

  /** Returns whether a refused token is valid by the clock of another node that may be right. */
  private boolean mayBeUnexpired(Session session, @Nullable Request request) {
    return findCredential(session, request) == null
        && combineCredentials(session, request, backend.getEarliestMillis(loop.getWallMillis()))
                .credential()
            != null;
  }

  private Failure selectRefusal(boolean isCatalogCurrent) {
    if (backend.isAwaitingFirstSync()) {
      return FirstSyncGate.NOT_OPEN;
    }
    return isCatalogCurrent && backend.isReady() ? UNAUTHENTICATED : NOT_READY;
  }

  /** Runs {@code callback} in a task of its own, so that it may call the backend again. */
  private void callBackend(Consumer<Consumer<Boolean>> method, Consumer<Boolean> callback) {
    loop.runGuarded(() -> method.accept(result -> loop.execute(() -> callback.accept(result))));
  }

  /**
   * Authorizes and runs {@code request}. {@code callback} runs once, possibly during this call; it
   * must not throw or call this method.
   */
  public void serve(Session session, Request request, Consumer<Response> callback) {
    serve(session, request, List.of(), callback);
  }

  /** Also audits {@code invalidKeys}, one for each operation that was left out of a bulk. */
  public void serve(
      Session session, Request request, List<Value> invalidKeys, Consumer<Response> callback) {
    Request operation = request.unwrap();
    if (isSalvage(request)
        && !hasCatalogWaitFailed
        && backend.getBootstrapState() == Backend.BootstrapState.UNCONFIRMED) {
      callBackend(
          backend::awaitFreshCatalog,
          isFresh -> {
            hasCatalogWaitFailed = !isFresh;
            authorizeRequest(session, request, invalidKeys, callback);
          });
      return;
    }
    // A missed heal shows in the reply to a read, and in a leader's refusal of a write.
    if (operation instanceof Request.Write
        || isReadOnly(operation)
        || isBootstrap(session, request)) {
      authorizeRequest(session, request, invalidKeys, callback);
    } else {
      callBackend(
          backend::refreshEpoch,
          isCurrent -> {
            if (isCurrent) {
              authorizeRequest(session, request, invalidKeys, callback);
            } else {
              callback.accept(selectRefusal(/* isCatalogCurrent= */ false));
            }
          });
    }
  }

  private static boolean isReadOnly(Request request) {
    return request instanceof Request.Admin admin
        ? ReadOnlyOperations.containsName(admin.operation())
        : Operation.of(request).requiredRole.compareTo(Role.READ) <= 0;
  }

  private void authorizeRequest(
      Session session, Request request, List<Value> invalidKeys, Consumer<Response> callback) {
    Credential credential = findFreshCredential(session, request);
    if (credential != null) {
      startCall(session, credential, request, invalidKeys, callback);
    } else {
      refreshCredential(
          session,
          request,
          current -> startCall(session, current, request, invalidKeys, callback),
          callback::accept);
    }
  }

  /** The client may have retried the request elsewhere so long ago that no partition knows. */
  private static boolean closeIfStale(Session session) {
    boolean isStale = StallDetector.isStale(session.getChannel());
    if (isStale) {
      session.getChannel().close();
    }
    return isStale;
  }

  private void startCall(
      Session session,
      Credential credential,
      Request request,
      List<Value> invalidKeys,
      Consumer<Response> callback) {
    if (closeIfStale(session)) {
      callback.accept(CallServer.EXPIRED);
      return;
    }
    var call = new Call(session, credential, request.unwrap(), invalidKeys, callback);
    activeRequestCount++;
    Failure refusal = call.findRefusal();
    if (refusal != null) {
      call.accept(refusal);
    } else if (call.callAudit == null || call.isReadOnly) {
      call.submit(request);
    } else {
      call.callAudit.startWrite(failure -> call.submitAfterAudit(request, failure));
    }
  }

  /**
   * Returns whether {@link #OVERLOADED} may replace the response to {@code request}, because that
   * has no effect. A kind that is not listed keeps its response.
   */
  public static boolean isDiscardable(Request request) {
    return switch (request.unwrap()) {
      case Request.Get _, Request.MultiGet _, Request.Scan _, Request.ListConflicts _ -> true;
      case Request.Query _, Request.Count _, Request.ReadChanges _, ReadHistory _ -> true;
      case Request.GetTable _, Request.ListTables _, Request.GetTopology _ -> true;
      case Request.GetIndex _, Request.ListIndexes _, Request.PreviewImports _ -> true;
      case RevertJob revert -> revert.isDryRun();
      default -> false;
    };
  }

  /** Counts the errors in a response that is being sent, including those of the protocol layer. */
  public void recordErrors(Response response) {
    metrics.recordErrors(response);
  }

  /** Records a request that could not be parsed, and so never reaches {@link #serve}. */
  public void auditInvalidRequest(Session session, ErrorCode error) {
    Credential credential = findCredential(session, null);
    if (audit != null && credential != null) {
      audit.addOrDrop(
          new AuditEvent(
              loop.getWallMillis(),
              credential.name(),
              session.getUser(),
              session.getClientAddress(),
              "unparsed",
              null,
              null,
              error.getWireName(),
              List.of(),
              0,
              false));
    }
  }

  public boolean isAuditWritable() {
    return audit == null || !audit.isUnwritable();
  }

  public boolean isReady() {
    return !isStopping
        && isAuditWritable()
        && backend.isReady()
        && !backend.hasCatalogExpired()
        && !backend.isSlow();
  }

  /** Refuses further requests, and returns whether all earlier ones have their response. */
  public boolean drain() {
    isStopping = true;
    return activeRequestCount == 0;
  }

  private long getSiteMillis() {
    return backend.correctWallMillis(loop.getWallMillis());
  }

  /** {@code request} chooses among the credentials of a user's groups. */
  private @Nullable Credential findCredential(Session session, @Nullable Request request) {
    if (isBootstrap(session, request)) {
      return bootstrapCredential;
    }
    return combineCredentials(session, request).credential();
  }

  private Combination combineCredentials(Session session, @Nullable Request request) {
    return combineCredentials(session, request, getSiteMillis());
  }

  private Combination combineCredentials(
      Session session, @Nullable Request request, long nowMillis) {
    Credential credential = backend.findCredential(session.getTokenHash(), nowMillis);
    Identity identity = credential == null ? findIdentity(session, nowMillis) : null;
    if (identity == null) {
      return new Combination(credential, false);
    }
    Request operation = request == null ? null : request.unwrap();
    String table = operation == null ? null : getAuthorizedTable(operation);
    // Only the hidden fields decide which operations of a bulk a group permits.
    Map<List<FieldPath>, Boolean> eligibilityByHiddenFields = new HashMap<>();
    // The status reports the role, so a request about no table takes the highest one.
    return GroupCredentials.combine(
        backend.listCredentials(identity.getGroups(), nowMillis),
        table,
        switch (operation) {
          case Request.Query query -> query.where();
          case Request.Count count -> count.where();
          case null, default -> Where.ALL;
        },
        group ->
            operation != null
                && table != null
                && Operation.of(operation).isAllowed(group, table)
                && eligibilityByHiddenFields.computeIfAbsent(
                    group.getRestriction().hiddenFields(),
                    _ -> isEligible(group, operation, table)),
        group ->
            operation == null
                || operation instanceof Request.Bulk
                || permitsFields(group, operation),
        group ->
            operation instanceof Request.Count count
                && permitsFields(group, count)
                && CountPolicy.isExact(group, count),
        identity::listClaimValues);
  }

  private @Nullable Identity findIdentity(Session session, long nowMillis) {
    IdentityProvider provider = backend.getIdentityProvider();
    return provider == null ? null : session.findIdentity(provider, nowMillis);
  }

  /** Returns the valid credentials of a signed-in user's groups, or none for any other session. */
  private List<Credential> listGroups(Session session) {
    long nowMillis = getSiteMillis();
    Identity identity = session.getUser() == null ? null : findIdentity(session, nowMillis);
    return identity == null ? List.of() : backend.listCredentials(identity.getGroups(), nowMillis);
  }

  /**
   * A read never falls back to a group with fewer records, because its result would not say so. A
   * conflict list omits hidden fields anyway.
   */
  private static boolean isEligible(Credential group, Request request, String table) {
    return Operation.of(request).isAllowed(group, table)
        && switch (request) {
          case Request.Bulk bulk ->
              bulk.operations().isEmpty()
                  || bulk.operations().stream().anyMatch(each -> permitsFields(group, each));
          case Request.ListConflicts _ -> permitsFields(group, request);
          default -> isReadOnly(request) || permitsFields(group, request);
        };
  }

  private static boolean permitsFields(Credential group, Request request) {
    return AccessPolicy.findRefusal(group.getRestriction(), request) == null
        && !(request instanceof Request.Count count
            && CountPolicy.findRefusal(group, count) != null);
  }

  /** Returns the table for which {@code request} needs its role, or null for all tables. */
  private static @Nullable String getAuthorizedTable(Request request) {
    // Whoever may erase in a table may follow the purge. Other administration needs all tables.
    boolean isClusterWide =
        request instanceof Request.Admin admin
            && admin.findOperation() != AdminOperation.ERASURE_STATUS;
    return isClusterWide ? null : AuditEvents.getTable(request);
  }

  private @Nullable Credential findFreshCredential(Session session, @Nullable Request request) {
    return isBootstrap(session, request) || backend.isCatalogFresh()
        ? findCredential(session, request)
        : null;
  }

  private boolean isBootstrap(Session session, @Nullable Request request) {
    return bootstrapCredential != null
        && bootstrapCredential.tokenHash().equals(session.getTokenHash())
        && switch (backend.getBootstrapState()) {
          case ENABLED -> true;
          case DISABLED -> false;
          case UNCONFIRMED ->
              isDescription(request) || (hasCatalogWaitFailed && isSalvage(request));
          case UNKNOWN -> isDescription(request);
        };
  }

  private static boolean isDescription(@Nullable Request request) {
    return request == null
        || request instanceof Request.GetTopology
        || (request instanceof Request.Admin admin
            && (admin.findOperation() == AdminOperation.STATUS
                || admin.findOperation() == AdminOperation.SALVAGE_IDENTIFY));
  }

  /** Any other request needs the majorities from which a shard also gets the catalog. */
  private static boolean isSalvage(@Nullable Request request) {
    return request instanceof Request.Admin admin
        && (admin.findOperation() == AdminOperation.SALVAGE_STOP
            || admin.findOperation() == AdminOperation.SALVAGE_READ);
  }

  private final class Call implements Caller, Consumer<Response> {
    private final Session session;
    private final Request request;
    private final List<Value> invalidKeys;
    private final Operation operation;
    private final Consumer<Response> callback;
    private final long startNanos = loop.getMonotonicNanos();
    private final boolean isReadOnly;
    private final @Nullable CallAudit callAudit;
    private Credential credential;

    private Failure tokenRefusal = UNAUTHENTICATED; // Replaces Caller.TOKEN_INVALIDATED.

    /** Each operation of a bulk may ask for a check, but equal groups give the same result. */
    private List<Credential> checkedGroups = List.of();

    private boolean isTokenRefused;

    Call(
        Session session,
        Credential credential,
        Request request,
        List<Value> invalidKeys,
        Consumer<Response> callback) {
      this.session = session;
      this.credential = credential;
      this.request = request;
      this.invalidKeys = invalidKeys;
      this.callback = callback;
      operation = Operation.of(request);
      isReadOnly = isReadOnly(request);
      callAudit =
          audit == null ? null : new CallAudit(audit, request, operation, this::createEvents);
    }

    void submitAfterAudit(Request wrappedRequest, @Nullable Failure refusal) {
      if (refusal != null) {
        respond(refusal);
      } else if (closeIfStale(session)) {
        respond(CallServer.EXPIRED);
      } else if (limits.hasWaitedTooLong(startNanos)) {
        respond(OVERLOADED);
      } else if (hasInvalidToken()) {
        respond(tokenRefusal);
      } else {
        submit(wrappedRequest);
      }
    }

    void submit(Request wrappedRequest) {
      loop.runGuarded(() -> backend.submit(wrappedRequest, this, this));
    }

    @Override
    public Author principal() {
      return new Author(credential.name(), session.getUser(), null);
    }

    @Override
    public Restriction restriction() {
      return credential.getRestriction();
    }

    @Override
    public boolean hasClosed() {
      return session.isClosed();
    }

    @Nullable Failure findRefusal() {
      String table = getAuthorizedTable(request);
      boolean isAllowed = operation.isAllowed(credential, table);
      Failure auditRefusal = callAudit == null ? null : callAudit.findRefusal(isAllowed);
      if (auditRefusal != null) {
        return auditRefusal;
      }
      if (isAllowed && Limits.SYSTEM_TABLE.equals(table)) {
        return RESERVED_TABLE;
      }
      return isAllowed && isStopping ? STOPPING : findPermissionRefusal(credential);
    }

    private @Nullable Failure findPermissionRefusal(Credential current) {
      if (!current.getRestriction().equals(credential.getRestriction())) {
        return new Failure(
            ErrorCode.FORBIDDEN,
            "the token's where or hidden fields changed while the request ran");
      }
      String table = getAuthorizedTable(request);
      if (!operation.isAllowed(current, table)) {
        return new Failure(
            ErrorCode.FORBIDDEN,
            "%s needs role %s for %s"
                .formatted(
                    operation.label,
                    operation.requiredRole.getWireName(),
                    table == null ? "all tables" : "table " + table));
      }
      return request instanceof Request.Count count
          ? CountPolicy.findRefusal(current, count)
          : null;
    }

    /** Returns true, and sets {@link #tokenRefusal}, if the token no longer allows the request. */
    @Override
    public boolean hasInvalidToken() {
      List<Credential> groups = listGroups(session);
      if (groups.isEmpty() || !groups.equals(checkedGroups)) {
        checkedGroups = groups;
        Credential current = findCredential(session, request);
        Failure refusal;
        if (current != null) {
          refusal = findPermissionRefusal(current);
        } else {
          refusal = mayBeUnexpired(session, request) ? CLOCKS_DISAGREE : UNAUTHENTICATED;
        }
        isTokenRefused = refusal != null;
        if (refusal != null) {
          tokenRefusal = refusal;
        }
      }
      return isTokenRefused;
    }

    @Override
    public void accept(Response result) {
      if (!isReadOnly) {
        respond(Caller.TOKEN_INVALIDATED.equals(result) ? tokenRefusal : result);
        return;
      }
      // A read can wait for minutes, or through a pause, during which its token may be revoked, or
      // created again with fewer permissions.
      Credential fresh = findFreshCredential(session, request);
      if (fresh != null) {
        finishRead(fresh, result);
      } else {
        refreshCredential(session, request, current -> finishRead(current, result), this::respond);
      }
    }

    private void finishRead(Credential current, Response result) {
      Failure refusal = current.equals(credential) ? null : findPermissionRefusal(current);
      credential = current;
      respond(refusal == null ? result : refusal);
    }

    private void respond(Response result) {
      Response response = restrictResponse(result);
      if (callAudit == null) {
        send(response);
      } else {
        callAudit.finishCall(response, limits, this::send);
      }
    }

    private void send(Response response) {
      activeRequestCount--;
      metrics.recordDuration(operation, loop.getMonotonicNanos() - startNanos);
      callback.accept(response);
    }

    private List<AuditEvent> createEvents(@Nullable Response response) {
      return AuditEvents.create(
          loop.getWallMillis(),
          credential.name(),
          session.getUser(),
          session.getClientAddress(),
          operation,
          request,
          invalidKeys,
          response);
    }

    /** Each of a user's groups may permit other tables. */
    private boolean isTableAllowed(String table) {
      Credential current =
          session.getUser() == null
              ? credential
              : findCredential(session, new Request.GetTable(table));
      return current != null && operation.isAllowed(current, table);
    }

    private Response restrictResponse(Response response) {
      if (response instanceof Response.Tables all) {
        return new Response.Tables(
            all.tables().stream().filter(table -> isTableAllowed(table.name())).toList());
      }
      if (operation == Operation.DESCRIBE && response instanceof Response.Admin status) {
        Map<String, Object> members = new HashMap<>(status.result().asMap());
        members.put("token_role", credential.role().getWireName());
        // An export records the fields that it cannot see, so that no import removes them.
        String table = AuditEvents.getTable(request);
        Credential reader =
            table == null ? null : findCredential(session, new Request.Scan(table, 1, null, null));
        if (table != null && reader != null) {
          members.put(
              "token_hidden_fields",
              reader.getRestriction().listMembers().stream()
                  .flatMap(member -> member.hiddenFields().stream())
                  .map(Object::toString)
                  .distinct()
                  .toList());
          members.put(
              "token_hidden_fields_vary",
              reader.getRestriction().listMembers().stream()
                      .map(member -> Set.copyOf(member.hiddenFields()))
                      .distinct()
                      .count()
                  > 1);
          var delete = new Request.DeleteRecord(table, "key", null, Requirement.NONE, false, null);
          Credential writer = findCredential(session, delete);
          members.put("token_can_delete", writer != null && isEligible(writer, delete, table));
        }
        return new Response.Admin(Value.from(members));
      }
      if (request instanceof Request.Count count && response instanceof Response.Counts counts) {
        boolean omitsRecords =
            session.getUser() != null && combineCredentials(session, request).omitsRecords();
        return CountPolicy.restrictResponse(
            credential,
            count,
            omitsRecords ? CountPolicy.markSuppressed(counts, counts.groups()) : counts);
      }
      return response;
    }
  }
}
