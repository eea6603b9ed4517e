package io.curie.shard.query;

import io.curie.crdt.Actor;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Change;
import io.curie.shard.record.GetService;
import io.curie.shard.replica.ChangeExecutor;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.ClientCallback;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.Scatter.Part;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects one page of a table's change feed.
 *
 * <p>A feed starts by noting each partition's change position and then scans the table, so a change
 * is in the scan, after the position, or both. Pages of the scan carry changes too, which keeps the
 * positions from expiring during a long scan.
 *
 * <pre>
 * cursor payload = int32(actor) list(varint position) nullable(PageCursor of the scan) int64(digest)
 * </pre>
 */
public final class ChangeFeedRead {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_SKIP_DURATION = Duration.ofSeconds(2);

  /** Fills a page that has only a new cursor, since an empty one means that the feed is drained. */
  private static final String PLACEHOLDER_KEY = "_placeholder";

  private final SiteClient siteClient;
  private final Tokens tokens;
  private final int actor;
  private final Request.ReadChanges request;
  private final Consumer<Response> callback;
  private final Reservation reservation;
  private final BooleanSupplier isWaitOver;
  private final GetService gets;
  private final Map<String, Change> changesByKey = new LinkedHashMap<>();
  private List<Long> positions = List.of();

  /** Detects a rollback that has reused the positions. Is unused while there are none. */
  private long digest;

  private @Nullable PageCursor scanCursor;
  private Duration pollInterval = MIN_POLL_INTERVAL;

  /** Set while consecutive rounds find only changes of other tables. */
  private @Nullable Long skipDeadlineNanos;

  /**
   * Prepares a read in the site incarnation {@code actor}.
   *
   * @throws CurieException if the request's cursor is invalid here
   */
  public ChangeFeedRead(
      SiteClient siteClient,
      GetService gets,
      Tokens tokens,
      int actor,
      Request.ReadChanges request,
      Consumer<Response> callback) {
    this.siteClient = siteClient;
    this.gets = gets;
    this.tokens = tokens;
    this.actor = actor;
    this.request = request;
    reservation = siteClient.replies().createReservation();
    this.callback = reservation.releaseBefore(callback);
    long deadlineNanos = siteClient.getDeadlineNanos(Duration.ofMillis(request.waitMillis()));
    isWaitOver =
        () -> siteClient.hasPassed(deadlineNanos) || ClientCallback.hasClientClosed(callback);
    if (request.isFromCurrentPosition()) {
      return;
    }
    byte[] cursor = request.cursor();
    if (cursor == null) {
      scanCursor = PageCursor.createInitial(siteClient.getAllPartitions());
      return;
    }
    ByteReader payload =
        tokens.verify(getScope(), cursor, "cursor is malformed or belongs to another feed");
    int cursorActor = payload.readInt();
    if (Actor.getSite(cursorActor) != Actor.getSite(actor)) {
      throw CurieException.invalidRequest("cursor belongs to another site");
    } else if (cursorActor != actor) {
      throw ChangeExecutor.CURSOR_EXPIRED.toException();
    }
    positions = payload.readList(ByteReader::readVarLong);
    scanCursor = payload.readNullable(PageCursorCodec::decode);
    if (!payload.hasRemaining()) {
      throw new CurieException(
          ErrorCode.CURSOR_EXPIRED, "cursor is from version 0.1.0; start the feed again");
    }
    digest = payload.readLong();
  }

  public void startRound() {
    int limit = scanCursor == null ? request.limit() : Math.ceilDiv(request.limit(), 2);
    Scatter.start(
        siteClient,
        reservation,
        siteClient.getAllPartitions(),
        ReplicaReply.Changes.class,
        subset -> createRequest(subset, limit),
        parts -> mergeParts(parts, limit),
        callback);
  }

  private ReplicaRequest createRequest(BitSet subset, int limit) {
    int share = Math.max(1, limit * subset.cardinality() / getPartitionCount());
    List<Long> subsetPositions =
        positions.isEmpty() ? List.of() : subset.stream().mapToObj(positions::get).toList();
    return new ReplicaRequest.ReadChanges(subset, request.table(), subsetPositions, share);
  }

  private void mergeParts(List<Part<ReplicaReply.Changes>> parts, int limit) {
    long newDigest = parts.stream().mapToLong(part -> part.reply().startDigest()).sum();
    if (!positions.isEmpty() && newDigest != digest) {
      callback.accept(ChangeExecutor.CURSOR_EXPIRED);
      return;
    }
    if (positions.isEmpty()) {
      positions = new ArrayList<>(Collections.nCopies(getPartitionCount(), 0L));
    }
    Collections.shuffle(parts, siteClient.environment().random());
    boolean hasMore = false;
    long sizeBytes = 0;
    long maxBytes = siteClient.replies().getLimits().maxResponseBytes() / 2;
    for (Part<ReplicaReply.Changes> part : parts) {
      ReplicaReply.Changes reply = part.reply();
      if (changesByKey.size() + reply.changes().size() > limit || sizeBytes > maxBytes) {
        continue; // Its positions stay, so a later page has these changes.
      }
      hasMore |= reply.hasMore();
      newDigest += reply.endDigest() - reply.startDigest();
      for (Change change : reply.changes()) {
        changesByKey.put(change.key(), change);
      }
      sizeBytes += reply.getSizeBytes();
      var newPositions = reply.positions().iterator();
      part.partitions().stream().forEach(id -> positions.set(id, newPositions.next()));
    }

    digest = newDigest;
    reservation.shrinkTo(sizeBytes);
    if (scanCursor != null && changesByKey.size() < request.limit()) {
      continueScan(scanCursor, sizeBytes);
    } else {
      respondOrPoll(hasMore);
    }
  }

  private void continueScan(PageCursor cursor, long changeBytes) {
    var source = new PageSource.AllRecords(request.table());
    int limit = request.limit() - changesByKey.size();
    Consumer<PageRead.Result> onPage =
        page -> {
          for (RecordData record : QueryService.getRecords(page)) {
            changesByKey.put(record.key(), new Change(record.key(), record));
          }
          scanCursor = page.cursor();
          respondOrPoll(/* hasMore= */ true);
        };
    var parameters = new PageRead.Parameters(source, limit, true, null, /* omitsContext= */ false);
    new PageRead(siteClient, reservation, changeBytes, parameters, cursor, onPage, callback)
        .startRound();
  }

  /** An empty page means that the feed is drained, so changes of other tables are skipped first. */
  private void respondOrPoll(boolean hasMore) {
    if (!changesByKey.isEmpty() || (!hasMore && isWaitOver.getAsBoolean())) {
      ByteWriter payload =
          new ByteWriter()
              .writeInt(actor)
              .writeList(positions, (position, output) -> output.writeVarLong(position));
      payload.writeNullable(scanCursor, PageCursorCodec::encode).writeLong(digest);
      byte[] cursor = tokens.sign(getScope(), payload);
      callback.accept(new Response.ChangePage(List.copyOf(changesByKey.values()), cursor));
    } else if (hasMore) {
      continueSkipping();
    } else {
      skipDeadlineNanos = null;
      siteClient.schedule(pollInterval, this::startRound);
      pollInterval = Collections.min(List.of(pollInterval.multipliedBy(2), MAX_POLL_INTERVAL));
    }
  }

  /** Returns the progress before the client times out, or each retry would start over. */
  private void continueSkipping() {
    if (skipDeadlineNanos == null) {
      skipDeadlineNanos = siteClient.getDeadlineNanos(MAX_SKIP_DURATION);
    }
    if (!siteClient.hasPassed(skipDeadlineNanos)) {
      siteClient.schedule(Duration.ZERO, this::startRound);
      return;
    }
    gets.getRecord(
        new Request.Get(request.table(), PLACEHOLDER_KEY, null),
        response -> {
          if (response instanceof Response.Failure failure
              && failure.code() != ErrorCode.NOT_FOUND) {
            callback.accept(failure);
            return;
          }
          RecordData record = response instanceof Response.Found found ? found.record() : null;
          changesByKey.put(PLACEHOLDER_KEY, new Change(PLACEHOLDER_KEY, record));
          respondOrPoll(/* hasMore= */ true);
        });
  }

  /** The first byte is no {@link PageSource}'s tag, so no other cursor has this scope. */
  private byte[] getScope() {
    return new ByteWriter().writeByte(0xFF).writeString(request.table()).toByteArray();
  }

  private int getPartitionCount() {
    return siteClient.environment().cluster().partitionCount();
  }
}
