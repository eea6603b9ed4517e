package io.curie.shard.gateway;

import io.curie.crdt.Author;
import io.curie.crdt.Restriction;
import io.curie.protocol.AttributedWrite;
import io.curie.protocol.Attribution;
import io.curie.protocol.CurieException;
import io.curie.protocol.Request;
import io.curie.protocol.SnapshotRequest;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.CallServer;
import io.curie.shard.rpc.SiteClient;
import io.curie.shard.rpc.SnapshotRef;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The principal, restriction, priority, deadline and cancellation of one request. Every service
 * that works for a client takes it as an argument, and reads only through its {@link SiteClient}. A
 * callback carries none of this, so any code may wrap one.
 *
 * <p>{@link #getAuthor}, {@link #getRestriction} and {@link #getRefusal} may run on any thread, and
 * the other methods only on the shard's.
 */
public final class RequestContext {
  /** A client that has closed only its sending half still waits, but looks like one that left. */
  private static final Duration MIN_CANCELLATION_AGE = Duration.ofSeconds(2);

  private final Caller caller;
  private final Author principal;
  private final Restriction restriction;
  private final Request request;
  private final long deadlineNanos;
  private final SiteClient siteClient;
  private final Tokens shardTokens;
  private final @Nullable CurieException refusal;

  /** Its key costs a MAC and a cipher, which only requests with a cursor need. */
  private @Nullable Tokens cursorTokens;

  /**
   * Creates the context of {@code request}, which has arrived at {@code startNanos}.
   *
   * @param shardClient the shard's client, which has no restriction
   */
  public RequestContext(
      Caller caller, Request request, long startNanos, SiteClient shardClient, Tokens shardTokens) {
    this.caller = caller;
    this.request = request;
    this.shardTokens = shardTokens;
    principal = caller.principal();
    restriction = caller.restriction();
    deadlineNanos = startNanos + CallServer.MAX_WRITE_AGE.toNanos();
    siteClient = restriction.isEmpty() ? shardClient : shardClient.withRestriction(restriction);
    refusal = null;
  }

  private RequestContext(
      RequestContext original, SiteClient siteClient, @Nullable CurieException refusal) {
    this.siteClient = siteClient;
    this.refusal = refusal;
    caller = original.caller;
    principal = original.principal;
    restriction = original.restriction;
    request = original.request;
    deadlineNanos = original.deadlineNanos;
    shardTokens = original.shardTokens;
    cursorTokens = original.cursorTokens;
  }

  /** Returns the context of a read of {@code snapshot}. */
  public RequestContext withSnapshot(SnapshotRef snapshot) {
    return new RequestContext(this, siteClient.withSnapshot(snapshot), refusal);
  }

  /**
   * Returns a context whose replicas apply only {@code remaining}, because the request's own
   * conditions imply the rest of the restriction.
   */
  public RequestContext withRemainingRestriction(Restriction remaining) {
    return new RequestContext(this, siteClient.withRestriction(remaining), refusal);
  }

  /** Returns a context whose writes get {@code error}, unless an earlier attempt has a result. */
  public RequestContext withRefusal(CurieException error) {
    return new RequestContext(this, siteClient, error);
  }

  /** Returns the request as the client sent it, with its versions, snapshot and attribution. */
  public Request getRequest() {
    return request;
  }

  /** Returns who makes the request. A JWT's user cannot name another one. */
  public Author getAuthor() {
    Attribution named = AttributedWrite.getAttribution(request);
    return new Author(
        principal.token(), principal.user() == null ? named.user() : principal.user(), named.job());
  }

  /** Returns the whole restriction of the caller's token. */
  public Restriction getRestriction() {
    return restriction;
  }

  public Priority getPriority() {
    return Priority.of(request);
  }

  /** Returns whether the time has passed after which the request must not start. */
  public boolean hasExpired() {
    return siteClient.hasPassed(deadlineNanos);
  }

  /** See {@link Caller#hasClosed}. A long poll then answers without further waiting. */
  public boolean hasClientClosed() {
    return caller.hasClosed();
  }

  /** See {@link Caller#hasInvalidToken}. */
  public boolean hasInvalidToken() {
    return caller.hasInvalidToken();
  }

  /** Returns whether a query or count may miss the last second's changes. */
  public boolean allowsStaleness() {
    return !(request instanceof Request.After || request instanceof SnapshotRequest);
  }

  /** Returns the result of each write that no earlier attempt has applied, if there is one. */
  public @Nullable CurieException getRefusal() {
    return refusal;
  }

  /** Returns the snapshot that the request reads, or null if it reads the current state. */
  public @Nullable SnapshotRef getSnapshot() {
    return siteClient.snapshot();
  }

  /** Returns the client whose calls carry the request's restriction and snapshot. */
  public SiteClient getSiteClient() {
    return siteClient;
  }

  /** Returns {@link #getSiteClient} for one read, which is cancelled if the client closes. */
  public SiteClient createCancellableClient() {
    return addCancellation(siteClient);
  }

  /** Returns a copy of {@code client} for one read, which is cancelled if the client closes. */
  public SiteClient addCancellation(SiteClient client) {
    long earliestNanos = client.getDeadlineNanos(MIN_CANCELLATION_AGE);
    return client.withCancellation(() -> client.hasPassed(earliestNanos) && caller.hasClosed());
  }

  /** Returns the issuer of the request's cursors. It encrypts those of a restricted token. */
  public Tokens getCursorTokens() {
    if (cursorTokens == null) {
      cursorTokens = restriction.isEmpty() ? shardTokens : shardTokens.withEncryption(restriction);
    }
    return cursorTokens;
  }
}
