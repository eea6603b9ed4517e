package io.curie.shard.query;

import io.curie.partition.Partition;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Response.Failure;
import io.curie.records.HitOrder;
import io.curie.records.IndexHit;
import io.curie.records.IndexQuery;
import io.curie.shard.bundle.QueryBundler;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.Row;
import io.curie.shard.rpc.ReplicaRequest.ReadPage;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.Scatter.Part;
import io.curie.shard.rpc.Scatter.PartConsumer;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects one page of a query, scan or conflict list.
 *
 * <p>Partitions are visited in groups, and the hits of a group are merged in the source's order. An
 * ordered read has one group of all partitions. An unordered one starts with the partitions of
 * {@link Parameters#fanOut} shards, and then adds as many shards as the hits so far suggest it
 * needs.
 */
final class PageRead {
  /**
   * What to read. Rows have the {@code fields} of their records if {@code includesRecords}.
   *
   * @param fanOut how many shards probably fill an unordered page
   */
  record Parameters(
      PageSource source,
      int limit,
      boolean includesRecords,
      @Nullable List<FieldPath> fields,
      boolean omitsContext,
      long minEpoch,
      int fanOut) {
    Parameters(
        PageSource source,
        int limit,
        boolean includesRecords,
        @Nullable List<FieldPath> fields,
        boolean omitsContext) {
      this(
          source,
          limit,
          includesRecords,
          fields,
          omitsContext,
          Partition.CURRENT_EPOCH,
          /* fanOut= */ 1);
    }
  }

  /**
   * A page, which is short only at the end, at the size limit of a response, or after {@link
   * #MAX_SKIPPING_ROUND_COUNT} rounds.
   *
   * @param cursor null if no row follows
   * @param fanOut for an unordered first page, how many shards would very likely fill it
   * @param savepoints those of {@code cursor}'s group; see {@link #trackTerms}
   */
  record Result(
      List<Row> rows,
      @Nullable PageCursor cursor,
      int fanOut,
      @Nullable GroupSavepoints savepoints) {}

  private static final int MAX_GROUP_RESTART_COUNT = 2;

  private static final Failure OTHER_SITE =
      new Failure(
          ErrorCode.CURSOR_EXPIRED,
          "cursor is from another site or release, which may have sorted the keys by other values; start again without a cursor");

  /** The request's cursor, if any, is still valid. */
  private static final Failure TOO_MANY_CHANGES =
      new Failure(ErrorCode.OVERLOADED, "too many indexed values changed while the page was read");

  /** Bounds the records that each shard filters, or the tombstones that it skips, for one page. */
  private static final int MAX_SKIPPING_ROUND_COUNT = 16;

  private static final Duration MAX_RESTRICTED_SKIPPING = Duration.ofSeconds(1);
  private static final byte[] NO_TERM = {};

  /** A longer term is dropped from its row, because the reservation does not cover it. */
  private static final int MAX_KEPT_TERM_BYTES = 64;

  private final SiteClient siteClient;
  private final Reservation reservation;
  private final Parameters parameters;
  private final HitOrder order;
  private final Consumer<Result> onSuccess;
  private final Consumer<? super Failure> onFailure;
  private final ArrayList<Row> rows = new ArrayList<>();
  private final BitSet unvisited;
  private BitSet current;
  private @Nullable IndexHit position;
  private @Nullable GroupSavepoints savepoints;
  private @Nullable QueryBundler bundler;
  private boolean tracksTerms;

  /** Whether an earlier page has listed keys of the {@link #current} group. */
  private boolean isGroupResumed;

  private int groupStartRowCount;
  private int groupRestartCount;
  private long sizeBytes;
  private int visitedShardCount;
  private long receivedRowCount;
  private int roundCount;
  private long skippingDeadlineNanos;

  /** {@code heldBytes} is the size of what the response holds besides this page. */
  PageRead(
      SiteClient siteClient,
      Reservation reservation,
      long heldBytes,
      Parameters parameters,
      PageCursor cursor,
      Consumer<Result> onSuccess,
      Consumer<? super Failure> onFailure) {
    this.siteClient = siteClient;
    this.reservation = reservation;
    sizeBytes = heldBytes;
    this.parameters = parameters;
    this.onSuccess = onSuccess;
    this.onFailure =
        failure -> {
          rows.clear(); // Pending calls still refer to this object.
          onFailure.accept(failure);
        };
    order = parameters.source().order();
    unvisited = (BitSet) cursor.unvisited().clone();
    current = cursor.current();
    position = cursor.position();
    isGroupResumed = position != null;
  }

  /**
   * Keeps each key under one term, for a query in which a key can change its term and still match.
   *
   * @param cursorSavepoints null if the cursor's group, if any, was started without savepoints
   * @throws CurieException if keys of that group were listed without this site's savepoints
   */
  void trackTerms(@Nullable GroupSavepoints cursorSavepoints) {
    if (isGroupResumed && (cursorSavepoints == null || cursorSavepoints.site() != getSite())) {
      throw OTHER_SITE.toException();
    }
    tracksTerms = true;
    savepoints = isGroupResumed ? cursorSavepoints : GroupSavepoints.PENDING;
  }

  /** Runs the rounds through {@code queryBundler}. The source must be an index. */
  void bundleRounds(QueryBundler queryBundler) {
    bundler = queryBundler;
  }

  void startRound() {
    if (current.isEmpty()) {
      current = selectGroup();
      unvisited.andNot(current);
      savepoints = tracksTerms ? GroupSavepoints.PENDING : null;
      isGroupResumed = false;
      groupStartRowCount = rows.size();
    } else if (position != null && !(parameters.source() instanceof PageSource.Matches)) {
      narrowGroup(position.partition());
    }
    // One row beyond the limit shows whether the page is the last.
    int rowCount = parameters.limit() + 1 - rows.size();
    var request =
        new ReadPage(
            current,
            parameters.source(),
            position,
            rowCount,
            parameters.includesRecords(),
            parameters.fields(),
            parameters.omitsContext(),
            parameters.minEpoch(),
            savepoints == null ? null : savepoints.savepoints());
    List<Part<ReplicaReply.Page>> parts = new ArrayList<>();
    PartConsumer<ReplicaReply.Page> onPart =
        part -> {
          parts.add(part);
          return reservation.tryAdd(part.reply().getSizeBytes());
        };
    Runnable onParts = () -> verifyParts(parts);
    Consumer<Failure> onRoundFailure =
        failure -> {
          parts.clear(); // Pending calls still refer to the list.
          handleFailure(failure);
        };
    if (bundler == null) {
      Scatter.consume(
          siteClient,
          current,
          ReplicaReply.Page.class,
          request::narrowTo,
          onPart,
          onParts,
          onRoundFailure);
    } else {
      bundler.consume(
          siteClient, request, ReplicaReply.Page.class, onPart, onParts, onRoundFailure);
    }
  }

  private void handleFailure(Failure failure) {
    if (failure.equals(IndexQuery.HISTORY_MISSING)) {
      restartGroup();
    } else if (failure.equals(IndexQuery.STEP_LIMIT_EXCEEDED) && !isGroupResumed) {
      onFailure.accept(TOO_MANY_CHANGES);
    } else {
      onFailure.accept(failure);
    }
  }

  private int getSite() {
    return siteClient.environment().address().site();
  }

  private void verifyParts(List<Part<ReplicaReply.Page>> parts) {
    if (savepoints != null && savepoints.isPending()) {
      savepoints = GroupSavepoints.fromParts(parts, getSite());
      // The other partitions have no savepoint, and no key that matches throughout.
      current = new BitSet();
      parts.forEach(part -> current.or(part.partitions()));
    }
    if (savepoints != null && savepoints.digest() != GroupSavepoints.computeDigest(parts)) {
      restartGroup();
    } else {
      mergeParts(parts);
    }
  }

  /** Reads the group again with new savepoints, unless an earlier page depends on the lost ones. */
  private void restartGroup() {
    if (isGroupResumed || ++groupRestartCount > MAX_GROUP_RESTART_COUNT) {
      onFailure.accept(isGroupResumed ? IndexQuery.HISTORY_MISSING : TOO_MANY_CHANGES);
      return;
    }
    while (rows.size() > groupStartRowCount) {
      sizeBytes -= getResponseBytes(rows.removeLast());
    }
    position = null;
    savepoints = GroupSavepoints.PENDING;
    reservation.shrinkTo(sizeBytes);
    startRound();
  }

  /**
   * A scan's rows are ordered by partition, so those of later partitions would be read and dropped
   * in every round until {@code partition} ends.
   */
  private void narrowGroup(int partition) {
    current.stream().filter(other -> other > partition).forEach(unvisited::set);
    current = new BitSet();
    current.set(partition);
  }

  private BitSet selectGroup() {
    int fanOut =
        visitedShardCount == 0
            ? parameters.fanOut()
            : estimateFanOut(parameters.limit() + 1 - rows.size());
    int coverSize = siteClient.selector().getCoverSize();
    if (order != HitOrder.UNORDERED || fanOut >= coverSize) {
      visitedShardCount = coverSize;
      return (BitSet) unvisited.clone();
    }
    var group = new BitSet();
    for (var assignment : siteClient.selector().selectReplicas(unvisited, Map.of(), fanOut)) {
      group.or(assignment.partitions());
      visitedShardCount++;
    }
    return group;
  }

  /**
   * Returns the number of shards that very likely hold {@code rowCount} rows. It may exceed the
   * cover's size, so that it still suffices after a {@link FanOutCache} has lowered it.
   */
  private int estimateFanOut(int rowCount) {
    double rowsPerShard = (double) Math.max(1, receivedRowCount) / Math.max(1, visitedShardCount);
    // Both the visited shards and the next ones are samples.
    double requiredCount = rowCount + ReadPage.SPARE_DEVIATION_COUNT * Math.sqrt(2.0 * rowCount);
    return rowsPerShard >= rowCount
        ? 1
        : (int)
            Math.min(
                Math.ceil(requiredCount / rowsPerShard),
                2.0 * siteClient.selector().getCoverSize());
  }

  private void finishPage(@Nullable PageCursor cursor) {
    onSuccess.accept(new Result(rows, cursor, estimateFanOut(parameters.limit() + 1), savepoints));
  }

  /** Returns whether a scan's round has ended at a key after its last row. */
  private boolean isTombstone(IndexHit end) {
    return parameters.source() instanceof PageSource.AllRecords
        && (position == null || order.compare(position, end) < 0);
  }

  /**
   * Counts a round that more hits follow, and returns whether it ends the page. For a restricted
   * token, time decides: it could bisect a fixed number of rounds, and so find the values or sizes
   * of what it cannot read.
   */
  private boolean hasSkippedEnough(boolean isSkipping) {
    if (!isSkipping && !siteClient.restriction().limitsRecords()) {
      return false;
    }
    if (siteClient.restriction().isEmpty()) {
      return ++roundCount == MAX_SKIPPING_ROUND_COUNT;
    }
    if (++roundCount == 1) {
      skippingDeadlineNanos = siteClient.getDeadlineNanos(MAX_RESTRICTED_SKIPPING);
    }
    return siteClient.hasPassed(skippingDeadlineNanos);
  }

  private void mergeParts(List<Part<ReplicaReply.Page>> parts) {
    IndexHit end = null;
    List<Row> candidates = parts.size() == 1 ? parts.getFirst().reply().rows() : new ArrayList<>();
    for (Part<ReplicaReply.Page> part : parts) {
      IndexHit partEnd = part.reply().end();
      if (partEnd != null && (end == null || order.compare(partEnd, end) < 0)) {
        end = partEnd;
      }
      if (parts.size() > 1) {
        candidates.addAll(part.reply().rows());
      }
    }
    receivedRowCount += candidates.size();
    if (parts.size() > 1) {
      candidates.sort(Comparator.comparing(Row::hit, order));
    }
    long maxBytes = siteClient.replies().getLimits().maxResponseBytes();
    rows.ensureCapacity(Math.min(parameters.limit(), rows.size() + candidates.size()));
    for (Row row : candidates) {
      if (end != null && order.compare(row.hit(), end) > 0) {
        break; // Another shard may have rows before this one.
      }
      long rowBytes = getResponseBytes(row);
      if (rows.size() == parameters.limit()
          || (!rows.isEmpty() && sizeBytes + rowBytes > maxBytes)) {
        finishPage(new PageCursor(unvisited, current, position));
        return;
      }
      IndexHit hit = row.hit();
      rows.add(
          hit.term().length <= MAX_KEPT_TERM_BYTES
              ? row
              : new Row(new IndexHit(NO_TERM, hit.partition(), hit.key()), row.record()));
      sizeBytes += rowBytes;
      position = row.hit();
    }
    boolean isSkipping = end != null && (parameters.source().hasFilter() || isTombstone(end));
    position = end;
    reservation.shrinkTo(sizeBytes);
    if (end != null && hasSkippedEnough(isSkipping)) {
      finishPage(new PageCursor(unvisited, current, position));
    } else if (end != null) {
      siteClient.schedule(Duration.ZERO, this::startRound); // Other events run between the slices.
    } else if (unvisited.isEmpty()) {
      finishPage(null);
    } else {
      current = new BitSet();
      startRound();
    }
  }

  /** A response has no terms, so they do not count toward its size. */
  private static long getResponseBytes(Row row) {
    return row.getSizeBytes() - row.hit().term().length;
  }
}
