package io.curie.shard.query;

import io.curie.control.api.EpochService;
import io.curie.control.api.SnapshotIdCodec;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.Restriction;
import io.curie.crdt.TermGroups;
import io.curie.partition.Partition;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.QuerySchedule;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Where;
import io.curie.records.HitOrder;
import io.curie.records.IndexDefinition;
import io.curie.shard.bundle.QueryBundler;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.query.QueryEpochs.Bound;
import io.curie.shard.rpc.CountQuery;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.PageSourceCodec;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.Row;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaSelector;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.SiteClient;
import io.curie.shard.rpc.SnapshotRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The gateway side of queries, counts, scans and conflict lists. Its methods throw {@link
 * CurieException} for an invalid request, before they start anything.
 */
public final class QueryService {
  static final Response.Failure INDEX_REPLACED =
      new Response.Failure(
          ErrorCode.CURSOR_EXPIRED, "the index was replaced; start again without a cursor");

  private interface ResponseFactory {
    Response create(PageRead.Result page, byte @Nullable [] cursor);
  }

  private final ReplicaSelector selector;
  private final Function<List<Long>, Map<String, Long>> siteNamer;
  private final QueryEpochs epochs;

  private final SiteCounter counter;
  private final QueryBundler bundler;
  private final FanOutCache fanOuts = new FanOutCache();
  private @Nullable List<Long> namedTimes;
  private Map<String, Long> timesBySiteName = Map.of();

  public QueryService(
      SiteClient siteClient, EpochService epochs, SiteCounter counter, QueryBundler bundler) {

    selector = siteClient.selector();
    siteNamer = siteClient::nameOtherSites;
    this.epochs = new QueryEpochs(siteClient, epochs);

    this.counter = counter;
    this.bundler = bundler;
  }

  public void query(
      IndexDefinition index,
      Request.Query request,
      RequestContext context,
      Consumer<Response> callback) {
    byte[] cursor = unwrapCursor(index, request, context);
    boolean isWrapped = !Arrays.equals(cursor, request.cursor());
    if (isWrapped && !isCursorOf(index, request, context, Objects.requireNonNull(cursor))) {
      throw INDEX_REPLACED.toException();
    }
    request.where().resolve(index.fields());
    bundler.recordQuery();
    readMatches(index, request, cursor, selectBound(context), context, callback);
  }

  /** Returns the turns in which clients should send their queries. */
  public QuerySchedule getSchedule() {
    return bundler.getSchedule();
  }

  /** Returns whether the cursor of {@code request} came from a query of {@code index}. */
  boolean hasCursorOf(IndexDefinition index, Request.Query request, RequestContext context) {
    return isCursorOf(
        index, request, context, Objects.requireNonNull(unwrapCursor(index, request, context)));
  }

  private boolean isCursorOf(
      IndexDefinition index, Request.Query request, RequestContext context, byte[] unwrapped) {
    var source = new PageSource.Matches(index, request.where(), getHitOrder(request));
    return context.getCursorTokens().findPayload(getScope(context, source), unwrapped) != null;
  }

  /**
   * A query's cursor wraps that of its definition, so it stays authentic after a replacement. The
   * cursors of format version 4 have no wrapper.
   */
  private byte @Nullable [] unwrapCursor(
      IndexDefinition index, Request.Query request, RequestContext context) {
    byte[] token = request.cursor();
    ByteReader payload =
        token == null
            ? null
            : context.getCursorTokens().findPayload(getQueryScope(index, request, context), token);
    return payload == null ? token : payload.readRaw(payload.remaining());
  }

  private byte @Nullable [] wrapCursor(
      IndexDefinition index,
      Request.Query request,
      RequestContext context,
      byte @Nullable [] cursor) {
    return cursor == null
        ? null
        : context
            .getCursorTokens()
            .sign(getQueryScope(index, request, context), new ByteWriter().writeRaw(cursor));
  }

  /** No definition is without fields, so this is the scope of no other token. */
  private byte[] getQueryScope(
      IndexDefinition index, Request.Query request, RequestContext context) {
    var name = new IndexDefinition(index.table(), index.name(), List.of());
    return getScope(context, new PageSource.Matches(name, request.where(), getHitOrder(request)));
  }

  private static HitOrder getHitOrder(Request.Query request) {
    return switch (request.order()) {
      case ANY -> HitOrder.UNORDERED;
      case ASCENDING -> HitOrder.ASCENDING;
      case DESCENDING -> HitOrder.DESCENDING;
    };
  }

  private void readMatches(
      IndexDefinition index,
      Request.Query request,
      byte @Nullable [] unwrappedCursor,
      Bound bound,
      RequestContext context,
      Consumer<Response> callback) {
    HitOrder order = getHitOrder(request);
    boolean includesRecords = request.fields() != null;
    var source = new PageSource.Matches(index, request.where(), order);
    FanOutCache.Entry cached =
        order != HitOrder.UNORDERED || selector.getCoverSize() == 1
            ? null
            : fanOuts.getEntry(source, request.limit(), context.getSiteClient().restriction());
    int fanOut = cached == null ? Integer.MAX_VALUE : cached.getFanOut();
    readPage(
        new PageRead.Parameters(
            source,
            request.limit(),
            includesRecords,
            request.fields(),
            request.omitsContext(),
            bound.minEpoch(),
            fanOut),
        unwrappedCursor,
        context.getSiteClient().getAllPartitions(),
        context,
        callback,
        (page, cursor) -> {
          if (cursor != null
              && page.rows().size() < request.limit()
              && !source.hasFilter()
              && seesAllRecords(context)) {
            // Without a filter, a query's page may be short only at the end.
            return context.getSiteClient().replies().getLimits().createTooLargeFailure();
          }
          if (request.cursor() == null && cached != null) {
            cached.recordFanOut(page.fanOut());
          }
          return new Response.QueryPage(
              getKeys(page),
              includesRecords ? getRecords(page) : null,
              wrapCursor(index, request, context, cursor),
              /* indexing= */ false,
              nameSites(bound.asOfMillis()));
        });
  }

  public void scan(Request.Scan request, RequestContext context, Consumer<Response> callback) {
    var source = new PageSource.AllRecords(request.table());
    var partitions = new BitSet();
    context.getSiteClient().getAllPartitions().stream()
        .filter(request.segment()::containsPartition)
        .forEach(partitions::set);
    readPage(
        new PageRead.Parameters(
            source, request.limit(), true, request.fields(), request.omitsContext()),
        request.cursor(),
        partitions,
        context,
        callback,
        (page, cursor) -> new Response.RecordPage(getRecords(page), cursor));
  }

  public void listConflicts(
      Request.ListConflicts request, RequestContext context, Consumer<Response> callback) {
    var source = new PageSource.Conflicts(request.table(), request.field());
    readPage(
        new PageRead.Parameters(source, request.limit(), false, null, /* omitsContext= */ true),
        request.cursor(),
        context.getSiteClient().getAllPartitions(),
        context,
        callback,
        (page, cursor) -> new Response.KeyPage(getKeys(page), cursor));
  }

  public void count(
      IndexDefinition index,
      Request.Count request,
      RequestContext context,
      Consumer<Response> callback) {
    request.where().resolve(index.fields());
    var _ = new TermGroups(index.fields(), request.groupings()); // Validates the fields.
    var query =
        new CountQuery(index, request.where(), request.groupings(), request.aggregatedField());
    Consumer<ReplicaReply> onReply =
        reply -> callback.accept(createResponse(query, request.topCount(), reply));
    Bound bound = selectBound(context);
    SiteClient client = context.createCancellableClient();
    Restriction restriction = seesAllRecords(context) ? Restriction.NONE : client.restriction();
    bundler.recordQuery();
    if (!context.allowsStaleness()
        || !selector.isLargeSite()
        || !counter.recordRequest(query, restriction)) {
      counter.count(client, query, bound, onReply);
      return;
    }
    epochs.findCatchUpEpoch(
        catchUpEpoch -> {
          if (catchUpEpoch == null) {
            counter.count(client, query, bound, onReply);
          } else {
            counter.countShared(
                new ReplicaRequest.CountSite(query, catchUpEpoch),
                restriction,
                client.isCancelled(),
                onReply);
          }
        });
  }

  private Response createResponse(CountQuery query, int topCount, ReplicaReply reply) {
    if (!(reply instanceof ReplicaReply.SiteCounts(var counts, List<Long> asOfMillis, _))) {
      return ((ReplicaReply.Failed) reply).failure();
    }
    List<ReplicaReply.Group> selected = counts.groups();
    if (topCount > 0) {
      // The sort is stable, so groups of equal size stay in the order of their values.
      selected =
          selected.stream()
              .sorted(Comparator.comparingLong(ReplicaReply.Group::count).reversed())
              .limit(topCount)
              .toList();
    }
    boolean isAggregated = query.aggregatedField() != null;
    List<Response.Group> groups = new ArrayList<>(selected.size());
    try {
      for (ReplicaReply.Group group : selected) {
        groups.add(
            new Response.Group(
                IndexTerms.decodeGroup(group.term()),
                group.count(),
                isAggregated ? group.numbers().toAggregate() : null));
      }
      return new Response.Counts(
          counts.total(),
          groups,
          /* indexing= */ false,
          nameSites(asOfMillis),
          isAggregated ? counts.numbers().toAggregate() : null,
          /* suppressed= */ false);
    } catch (CurieException e) {
      return Response.Failure.of(e); // A sum or a canonical text can exceed the longest number.
    }
  }

  private Bound selectBound(RequestContext context) {
    SnapshotRef snapshot = context.getSnapshot();
    return snapshot == null
        ? epochs.selectBound(context.allowsStaleness())
        : new Bound(Partition.CURRENT_EPOCH, snapshot.asOfMillis());
  }

  private static boolean seesAllRecords(RequestContext context) {
    return !context.getSiteClient().restriction().limitsRecords();
  }

  /**
   * Continues at {@code token}, or if that is null, starts to read {@code partitions}.
   *
   * <pre>token payload = PageCursor [GroupSavepoints]</pre>
   */
  private void readPage(
      PageRead.Parameters parameters,
      byte @Nullable [] token,
      BitSet partitions,
      RequestContext context,
      Consumer<Response> callback,
      ResponseFactory responseFactory) {
    PageSource source = parameters.source();
    PageCursor cursor = PageCursor.createInitial(partitions);
    GroupSavepoints savepoints = null;
    if (token != null) {
      ByteReader payload =
          context
              .getCursorTokens()
              .verify(
                  getScope(context, source),
                  token,
                  "cursor is malformed or belongs to another query");
      cursor = PageCursorCodec.decode(payload);
      savepoints = payload.hasRemaining() ? GroupSavepointsCodec.decode(payload) : null;
    }
    Reservation reservation = context.getSiteClient().replies().createReservation();
    Consumer<Response> respond = reservation.releaseBefore(callback);
    Consumer<PageRead.Result> onPage =
        page -> respond.accept(responseFactory.create(page, signCursor(context, source, page)));
    var read =
        new PageRead(
            context.createCancellableClient(),
            reservation,
            /* heldBytes= */ 0,
            parameters,
            cursor,
            onPage,
            respond);
    if (source instanceof PageSource.Matches(IndexDefinition index, Where where, _)
        && context.getSnapshot() == null
        && where.countFixedFields(index.fields()) < index.fields().size()) {
      read.trackTerms(savepoints);
    }
    if (source instanceof PageSource.Matches) {
      read.bundleRounds(bundler);
    }
    read.startRound();
  }

  private byte @Nullable [] signCursor(
      RequestContext context, PageSource source, PageRead.Result page) {
    if (page.cursor() == null) {
      return null;
    }
    var payload = new ByteWriter(128);
    PageCursorCodec.encode(page.cursor(), payload);
    if (page.savepoints() != null) {
      GroupSavepointsCodec.encode(page.savepoints(), payload);
    }
    return context.getCursorTokens().sign(getScope(context, source), payload);
  }

  private byte[] getScope(RequestContext context, PageSource source) {
    var scope = new ByteWriter(128);
    PageSourceCodec.encode(source, scope);
    if (context.getSnapshot() != null) {
      SnapshotIdCodec.encode(context.getSnapshot().id(), scope);
    }
    return scope.toByteArray();
  }

  /** Returns the times of the other sites by name. Consecutive calls mostly have equal times. */
  public Map<String, Long> nameSites(List<Long> times) {
    if (!times.equals(namedTimes)) {
      namedTimes = times;
      timesBySiteName = siteNamer.apply(times);
    }
    return timesBySiteName;
  }

  private static List<String> getKeys(PageRead.Result page) {
    List<String> keys = new ArrayList<>(page.rows().size());
    for (Row row : page.rows()) {
      keys.add(row.hit().key().getKey());
    }
    return keys;
  }

  static List<RecordData> getRecords(PageRead.Result page) {
    List<RecordData> records = new ArrayList<>(page.rows().size());
    for (Row row : page.rows()) {
      records.add(Objects.requireNonNull(row.record()));
    }
    return records;
  }
}
