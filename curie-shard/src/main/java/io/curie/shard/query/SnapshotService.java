package io.curie.shard.query;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.Pin;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SnapshotId;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import io.curie.shard.rpc.SnapshotRef;
import io.curie.shard.rpc.SnapshotRefCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gateway side of a snapshot's life: it opens one, extends its lease, and closes it. */
public final class SnapshotService {
  private static final byte[] TOKEN_SCOPE = {(byte) 0xFD};
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** A new coordinator knows only the requests that an epoch has listed. */
  private static final Duration PIN_INTERVAL = Duration.ofMillis(500);

  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(4);
  private static final Failure NO_EPOCH =
      new Failure(
          ErrorCode.NO_QUORUM,
          "the site has not ended an epoch; a partition or the coordinator lacks its majority");
  private static final Failure NOT_KEPT =
      new Failure(
          ErrorCode.OVERLOADED,
          "no replica of a partition has kept the snapshot; close other snapshots, and try again");

  private final SiteClient siteClient;
  private final EpochService epochs;
  private final SiteDirectory directory;
  private final Tokens tokens;
  private final QueryService queries;
  private final BiConsumer<Request.Admin, Consumer<Response>> controlHandler;

  /** The snapshots whose lease this gateway has extended within their renewal interval. */
  private final Set<Long> renewedPinIds = new HashSet<>();

  private final Map<SnapshotId, Catalog> catalogsBySnapshot = new HashMap<>();

  public SnapshotService(
      SiteClient siteClient,
      EpochService epochs,
      SiteDirectory directory,
      Tokens tokens,
      QueryService queries,
      BiConsumer<Request.Admin, Consumer<Response>> controlHandler) {
    this.siteClient = siteClient;
    this.epochs = epochs;
    this.directory = directory;
    this.tokens = tokens;
    this.queries = queries;
    this.controlHandler = controlHandler;
  }

  public void openSnapshot(SnapshotRequest.Open request, Consumer<Response> callback) {
    new Opening(request.leaseSeconds(), callback).pollEpoch();
  }

  public void closeSnapshot(SnapshotRequest.Close request, Consumer<Response> callback) {
    SnapshotRef snapshot = decodeToken(request.snapshot());
    if (hasEnded(snapshot)) {
      callback.accept(new Response.Done());
    } else {
      callCoordinator(
          AdminOperation.SNAPSHOT_UNPIN,
          snapshot.id().pinId(),
          response ->
              callback.accept(response instanceof Failure ? NO_EPOCH : new Response.Done()));
    }
  }

  /**
   * Returns the snapshot of {@code token} for a read, and extends its lease.
   *
   * @throws CurieException if the token is malformed, or the snapshot has ended
   */
  public SnapshotRef useSnapshot(byte[] token) {
    SnapshotRef snapshot = decodeToken(token);
    if (hasEnded(snapshot)) {
      throw SnapshotRef.EXPIRED.toException();
    }
    long pinId = snapshot.id().pinId();
    if (renewedPinIds.add(pinId)) {
      siteClient.schedule(SnapshotId.getRenewalInterval(pinId), () -> renewedPinIds.remove(pinId));
      callCoordinator(AdminOperation.SNAPSHOT_RENEW, pinId, _ -> {});
    }
    return snapshot;
  }

  /**
   * Passes the definitions in {@code snapshot} to {@code onRead}.
   *
   * @param current is shared with the snapshot if no definition has changed since
   */
  public void readCatalog(
      SnapshotRef snapshot,
      Catalog current,
      Consumer<Catalog> onRead,
      Consumer<? super Failure> onFailure) {
    Catalog cached = catalogsBySnapshot.get(snapshot.id());
    if (cached != null) {
      onRead.accept(cached);
      return;
    }
    Scatter.start(
        siteClient.withSnapshot(snapshot),
        Partitioner.SYSTEM_PARTITION,
        ReplicaReply.Definitions.class,
        new ReplicaRequest.ReadCatalog(current.getDigest(), /* leaseNode= */ null),
        reply -> {
          catalogsBySnapshot.keySet().removeIf(id -> id.hasEnded(epochs.getLatestEpoch()));
          Value definitions = reply.definitions();
          onRead.accept(
              catalogsBySnapshot.computeIfAbsent(
                  snapshot.id(), _ -> definitions == null ? current : new Catalog(definitions)));
        },
        onFailure);
  }

  private SnapshotRef decodeToken(byte[] token) {
    return SnapshotRefCodec.decode(
        tokens.verify(TOKEN_SCOPE, token, "snapshot is malformed or belongs to another cluster"));
  }

  private boolean hasEnded(SnapshotRef snapshot) {
    return snapshot.actor() != directory.getLayout().actor()
        || snapshot.id().hasEnded(epochs.getLatestEpoch());
  }

  private void callCoordinator(AdminOperation operation, long pinId, Consumer<Response> callback) {
    controlHandler.accept(
        new Request.Admin(operation, Value.from(Map.of(SnapshotId.PIN_ID, pinId))), callback);
  }

  private final class Opening {
    final int leaseSeconds;
    final Consumer<Response> callback;
    final long pinId;
    final long deadlineNanos = siteClient.getDeadlineNanos(OPEN_TIMEOUT);

    /** Of an epoch from before the request, and so not after the pinned one. */
    final List<Long> asOfMillis = epochs.getAsOfMillis();

    long nextPinNanos = siteClient.getDeadlineNanos(Duration.ZERO);
    @Nullable Failure refusal;

    Opening(int leaseSeconds, Consumer<Response> callback) {
      this.leaseSeconds = leaseSeconds;
      this.callback = callback;
      pinId = SnapshotId.createPinId(siteClient.environment().random(), leaseSeconds);
    }

    void pollEpoch() {
      Epoch latest = epochs.getLatestEpoch();
      Pin pin = latest == null ? null : SnapshotId.findPin(latest, pinId);
      if (latest != null && pin != null) {
        awaitReplicas(new SnapshotRef(latest.actor(), SnapshotId.of(pin), asOfMillis));
      } else if (refusal != null || siteClient.hasPassed(deadlineNanos)) {
        fail(refusal == null ? NO_EPOCH : refusal);
      } else {
        requestPinIfDue();
        if (epochs.hasCoordinator()) {
          siteClient.schedule(POLL_INTERVAL, this::pollEpoch);
        } else {
          // A node outside the layout serves clients, but gets no announcements.
          epochs.readCurrentEpoch(_ -> siteClient.schedule(POLL_INTERVAL, this::pollEpoch));
        }
      }
    }

    void requestPinIfDue() {
      if (siteClient.hasPassed(nextPinNanos)) {
        nextPinNanos = deadlineNanos;
        callCoordinator(
            AdminOperation.SNAPSHOT_PIN,
            pinId,
            response -> {
              nextPinNanos = siteClient.getDeadlineNanos(PIN_INTERVAL);
              if (response instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED) {
                refusal = failure;
              }
            });
      }
    }

    void awaitReplicas(SnapshotRef snapshot) {
      var payload = new ByteWriter();
      SnapshotRefCodec.encode(snapshot, payload);
      var info =
          new Response.SnapshotInfo(
              tokens.sign(TOKEN_SCOPE, payload), leaseSeconds, queries.nameSites(asOfMillis));
      Scatter.consume(
          siteClient.withSnapshot(snapshot),
          siteClient.getAllPartitions(),
          ReplicaReply.Confirmed.class,
          ReplicaRequest.CheckSnapshot::new,
          _ -> null,
          () -> callback.accept(info),
          failure -> fail(failure.code() == ErrorCode.SNAPSHOT_EXPIRED ? NOT_KEPT : failure));
    }

    void fail(Failure failure) {
      callCoordinator(AdminOperation.SNAPSHOT_UNPIN, pinId, _ -> {});
      callback.accept(failure);
    }
  }
}
