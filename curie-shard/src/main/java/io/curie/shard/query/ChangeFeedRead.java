package io.curie.shard.query;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.Epoch;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Change;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.record.GetService;
import io.curie.shard.replica.ChangeExecutor;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.Scatter.Part;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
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
 */
public final class ChangeFeedRead {
  private static final Duration BRANCH_CHECK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_SKIP_DURATION = Duration.ofSeconds(2);

  /** Fills a page that has only a new cursor, since an empty one means that the feed is drained. */
  private static final String PLACEHOLDER_KEY = "_placeholder";

  private static final Response.Failure LOST_CHANGES =
      new Response.Failure(
          ErrorCode.CURSOR_EXPIRED,
          "cursor has expired, because its feed may have delivered writes that were lost with a retired site; start again without a cursor");

  private final SiteClient siteClient;

  private final RequestContext context;
  private final Tokens tokens;
  private final int actor;
  private final Request.ReadChanges request;
  private final Consumer<Response> callback;
  private final Reservation reservation;
  private final BooleanSupplier isWaitOver;
  private final GetService gets;
  private final Map<String, Change> changesByKey = new LinkedHashMap<>();
  private final FeedWatcher watcher;
  private final FeedProgress progress;
  private final List<CoordinatorTermMark> foreignMarks;
  private final FeedCursor requestCursor;
  private @Nullable PageCursor scanCursor;

  /** Set while consecutive rounds find only changes of other tables. */
  private @Nullable Long skipDeadlineNanos;

  /**
   * Prepares a read in the site incarnation {@code actor}.
   *
   * @throws CurieException if the request's cursor is invalid here
   */
  public ChangeFeedRead(
      GetService gets,
      FeedWatcher watcher,
      Tokens tokens,
      int actor,
      Request.ReadChanges request,
      RequestContext context,
      Consumer<Response> callback) {
    this.context = context;
    siteClient = context.getSiteClient();
    this.gets = gets;
    this.watcher = watcher;
    this.tokens = tokens;
    this.actor = actor;
    this.request = request;
    reservation = siteClient.replies().createReservation();
    this.callback = reservation.releaseBefore(callback);
    // A retry resolves the current position again, and would skip the changes of the wait.
    long waitMillis = request.isFromCurrentPosition() ? 0 : request.waitMillis();
    long deadlineNanos = siteClient.getDeadlineNanos(Duration.ofMillis(waitMillis));
    isWaitOver = () -> siteClient.hasPassed(deadlineNanos) || context.hasClientClosed();
    byte[] token = request.cursor();
    FeedCursor cursor =
        token == null || request.isFromCurrentPosition()
            ? FeedCursor.createInitial(actor, request.options().segment())
            : FeedCursor.decode(
                tokens.verify(getScope(), token, "cursor is malformed or belongs to another feed"));
    requestCursor = cursor;
    foreignMarks = cursor.actor() == actor ? List.of() : cursor.extension().termMarks();
    progress =
        new FeedProgress(cursor.moveTo(actor, request.options().allowsAnySite()), siteClient);
    scanCursor = token == null ? PageCursor.createInitial(progress.getPartitions()) : cursor.scan();
  }

  /** Gives each round its own cancellation, so that a long poll's last round still answers. */
  private SiteClient createRoundClient() {
    return context.createCancellableClient();
  }

  public void startRead() {
    checkBranches(siteClient.getDeadlineNanos(BRANCH_CHECK_TIMEOUT));
  }

  /** After a rollback, the epochs of another site's cursor can stand for other changes here. */
  private void checkBranches(long deadlineNanos) {
    Epoch latest = watcher.getEpochs().getLatestEpoch();
    if (latest != null && requestCursor.hasLostChanges(latest)) {
      callback.accept(LOST_CHANGES);
      return;
    }
    boolean isUndecided = false;
    for (CoordinatorTermMark mark : foreignMarks) {
      CoordinatorTermMark.Match match = watcher.getEpochs().matchTermMark(mark);
      if (match == CoordinatorTermMark.Match.OTHER_BRANCH) {
        callback.accept(ChangeExecutor.CURSOR_EXPIRED);
        return;
      }
      isUndecided |=
          match == CoordinatorTermMark.Match.UNDECIDED
              && (latest == null || mark.epoch() <= latest.vector().get(mark.actor()));
    }
    if (!isUndecided) {
      startRound();
    } else if (siteClient.hasPassed(deadlineNanos)) {
      callback.accept(
          new Response.Failure(
              ErrorCode.NO_QUORUM, "no coordinator confirmed the cursor's epochs"));
    } else {
      siteClient.schedule(SiteClient.RETRY_DELAY, () -> checkBranches(deadlineNanos));
    }
  }

  private void startRound() {
    int limit = scanCursor == null ? request.limit() : Math.ceilDiv(request.limit(), 2);
    progress.readRound(
        createRoundClient(),
        watcher.getEpochs(),
        reservation,
        new FeedProgress.Selection(request.table(), limit, request.options()),
        parts -> mergeParts(parts, limit),
        callback);
  }

  private void mergeParts(List<Part<ReplicaReply.Changes>> parts, int limit) {
    Collections.shuffle(parts, siteClient.environment().random());
    boolean hasMore = false;
    long sizeBytes = 0;
    long maxBytes = siteClient.replies().getLimits().maxResponseBytes() / 2;
    List<Part<ReplicaReply.Changes>> deliveredParts = new ArrayList<>();
    List<Part<ReplicaReply.Changes>> otherParts = new ArrayList<>();
    for (Part<ReplicaReply.Changes> part : parts) {
      ReplicaReply.Changes reply = part.reply();
      if (changesByKey.size() + reply.changes().size() > limit || sizeBytes > maxBytes) {
        otherParts.add(part);
        continue;
      }
      deliveredParts.add(part);
      hasMore |= reply.hasMore();
      for (Change change : reply.changes()) {
        changesByKey.put(change.key(), change);
      }
      sizeBytes += reply.getSizeBytes();
    }

    progress.advance(deliveredParts, otherParts);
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
    var parameters =
        new PageRead.Parameters(
            source, limit, true, request.options().fields(), request.options().omitsContext());
    new PageRead(
            createRoundClient(), reservation, changeBytes, parameters, cursor, onPage, callback)
        .startRound();
  }

  /** An empty page means that the feed is drained, so changes of other tables are skipped first. */
  private void respondOrPoll(boolean hasMore) {
    if (!changesByKey.isEmpty() || (!hasMore && isWaitOver.getAsBoolean())) {
      findShownEpochs();
    } else if (hasMore) {
      continueSkipping();
    } else {
      skipDeadlineNanos = null;
      watcher.awaitChange(request.table(), progress, isWaitOver, this::startRound);
    }
  }

  /** The page's replicas may know a later epoch than this shard, so it reads the register. */
  private void findShownEpochs() {
    VersionVector earlier = requestCursor.shownEpochs();
    // A page of the scan shows a delete by omitting its record.
    boolean hasScanned = request.cursor() == null || requestCursor.scan() != null;
    if ((changesByKey.isEmpty() && !hasScanned && earlier.get(actor) != Long.MAX_VALUE)
        || siteClient.environment().cluster().sites().size() == 1) {
      respond(earlier);
      return;
    }
    watcher
        .getEpochs()
        .readCurrentEpoch(
            epoch ->
                respond(
                    epoch == null
                        ? earlier.with(actor, Long.MAX_VALUE)
                        : earlier.max(epoch.vector()).with(actor, epoch.number())));
  }

  private void respond(VersionVector shownEpochs) {
    FeedCursor cursor = progress.toCursor(actor, scanCursor, watcher.getEpochs(), shownEpochs);
    callback.accept(
        new Response.ChangePage(
            List.copyOf(changesByKey.values()), tokens.sign(getScope(), cursor.encode())));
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
    String key = findPlaceholderKey();
    gets.getRecord(
        new Request.Get(
            request.table(), key, request.options().fields(), request.options().omitsContext()),
        context,
        response -> {
          if (response instanceof Response.Failure failure
              && failure.code() != ErrorCode.NOT_FOUND) {
            callback.accept(failure);
            return;
          }
          RecordData record = response instanceof Response.Found found ? found.record() : null;
          changesByKey.put(key, new Change(key, record));
          respondOrPoll(/* hasMore= */ true);
        });
  }

  /** A key of another segment would enter this consumer's copy, and never be updated. */
  private String findPlaceholderKey() {
    String key = PLACEHOLDER_KEY;
    for (int suffix = 1;
        !progress.getPartitions().get(siteClient.getPartition(request.table(), key));
        suffix++) {
      key = PLACEHOLDER_KEY + suffix;
    }
    return key;
  }

  /** The first byte is no {@link PageSource}'s tag, so no other cursor has this scope. */
  private byte[] getScope() {
    return new ByteWriter().writeByte(0xFF).writeString(request.table()).toByteArray();
  }
}
