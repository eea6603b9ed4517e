package io.curie.replication.request.query;

import io.curie.crdt.IndexTerms;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.replication.control.Epoch;
import io.curie.replication.control.EpochService;
import io.curie.replication.request.call.PageSource;
import io.curie.replication.request.call.ReplicaReply;
import io.curie.replication.request.call.ReplicaReply.Row;
import io.curie.replication.request.call.ReplicaRequest;
import io.curie.replication.request.call.ReplyBudget.Reservation;
import io.curie.replication.request.call.Scatter;
import io.curie.replication.request.call.Scatter.Part;
import io.curie.replication.request.call.SiteClient;
import io.curie.replication.request.catalog.Catalog;
import io.curie.replication.request.replica.Tokens;
import io.curie.replication.runtime.ClusterConfig;
import io.curie.storage.records.HitOrder;
import io.curie.storage.records.IndexDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The gateway side of queries, counts, scans and conflict lists. Its methods throw {@link
 * CurieException} for an invalid request, before they start anything.
 */
public final class QueryService {
  private static final int MAX_GROUP_COUNT = 100_000;
  private static final Failure TOO_MANY_GROUPS =
      new Failure(ErrorCode.TOO_LARGE, "group_by gives more than " + MAX_GROUP_COUNT + " groups");

  private interface ResponseFactory {
    Response create(PageRead.Result page, byte @Nullable [] cursor);
  }

  private final SiteClient siteClient;
  private final EpochService epochs;
  private final Tokens tokens;
  private final TermDirectory termDirectory;
  private long asOfEpochNumber = -1;
  private Map<String, Long> asOfMillis = Map.of();

  public QueryService(
      SiteClient siteClient, EpochService epochs, Tokens tokens, TermDirectory termDirectory) {
    this.termDirectory = termDirectory;
    this.siteClient = siteClient;
    this.epochs = epochs;
    this.tokens = tokens;
  }

  public void query(
      Catalog.Table table,
      IndexDefinition index,
      Request.Query request,
      Consumer<Response> callback) {
    request.where().resolve(index.fields());
    HitOrder order =
        switch (request.order()) {
          case ANY -> HitOrder.UNORDERED;
          case ASCENDING -> HitOrder.ASCENDING;
          case DESCENDING -> HitOrder.DESCENDING;
        };
    boolean includesRecords = request.fields() != null;
    var source = new PageSource.Matches(index, request.where(), order);
    Map<String, Long> asOf = getAsOfMillis();
    var parameters =
        new PageRead.Parameters(source, request.limit(), includesRecords, request.fields());
    // A query's page may be short only at the end.
    ResponseFactory responseFactory =
        (page, cursor) ->
            cursor != null && page.rows().size() < request.limit()
                ? siteClient.replies().getLimits().createTooLargeFailure()
                : new Response.QueryPage(
                    getKeys(page),
                    includesRecords ? getRecords(page) : null,
                    cursor,
                    page.isIndexing(),
                    asOf);
    Consumer<PageCursor> reader = cursor -> readPage(parameters, cursor, callback, responseFactory);
    if (request.cursor() != null) {
      reader.accept(verifyCursor(source, request.cursor()));
    } else {
      termDirectory.findPartitions(
          table,
          index,
          request.where(),
          partitions -> reader.accept(PageCursor.createInitial(partitions)),
          callback);
    }
  }

  public void scan(Request.Scan request, Consumer<Response> callback) {
    var source = new PageSource.AllRecords(request.table());
    readPage(
        new PageRead.Parameters(source, request.limit(), true, request.fields()),
        verifyCursor(source, request.cursor()),
        callback,
        (page, cursor) -> new Response.RecordPage(getRecords(page), cursor));
  }

  public void listConflicts(Request.ListConflicts request, Consumer<Response> callback) {
    var source = new PageSource.Conflicts(request.table());
    readPage(
        new PageRead.Parameters(source, request.limit(), false, null),
        verifyCursor(source, request.cursor()),
        callback,
        (page, cursor) -> new Response.KeyPage(getKeys(page), cursor));
  }

  public void count(
      Catalog.Table table,
      IndexDefinition index,
      Request.Count request,
      Consumer<Response> callback) {
    request.where().resolve(index.fields());
    FieldPath groupBy = request.groupBy();
    int groupFieldIndex = groupBy == null ? -1 : index.fields().indexOf(groupBy);
    if (groupBy != null && groupFieldIndex < 0) {
      throw CurieException.invalidRequest(
          "group_by must be one of the index's fields " + index.fields());
    }
    Map<String, Long> asOf = getAsOfMillis();
    Reservation reservation = siteClient.replies().createReservation();
    Consumer<Response> respond = reservation.releaseBefore(callback);
    termDirectory.findPartitions(
        table,
        index,
        request.where(),
        partitions ->
            Scatter.start(
                siteClient,
                reservation,
                partitions,
                ReplicaReply.Counts.class,
                subset ->
                    new ReplicaRequest.CountMatches(
                        subset, index, request.where(), groupFieldIndex),
                parts -> respond.accept(sumCounts(parts, asOf)),
                respond),
        respond);
  }

  private static Response sumCounts(List<Part<ReplicaReply.Counts>> parts, Map<String, Long> asOf) {
    long total = 0;
    boolean isIndexing = false;
    Map<byte[], Long> countsByTerm = new TreeMap<>(Arrays::compareUnsigned);
    for (Part<ReplicaReply.Counts> part : parts) {
      total += part.reply().total();
      isIndexing |= part.reply().isIndexing();
      part.reply()
          .groups()
          .forEach(each -> countsByTerm.merge(each.term(), each.count(), Long::sum));
    }
    if (countsByTerm.size() > MAX_GROUP_COUNT) {
      return TOO_MANY_GROUPS;
    }
    List<Response.Group> groups = new ArrayList<>(countsByTerm.size());
    countsByTerm.forEach(
        (term, count) -> groups.add(new Response.Group(IndexTerms.decodeGroup(term), count)));
    return new Response.Counts(total, groups, isIndexing, asOf);
  }

  private void readPage(
      PageRead.Parameters parameters,
      PageCursor cursor,
      Consumer<Response> callback,
      ResponseFactory responseFactory) {
    PageSource source = parameters.source();
    Reservation reservation = siteClient.replies().createReservation();
    Consumer<Response> respond = reservation.releaseBefore(callback);
    Consumer<PageRead.Result> onPage =
        page -> respond.accept(responseFactory.create(page, signCursor(source, page.cursor())));
    new PageRead(siteClient, reservation, /* heldBytes= */ 0, parameters, cursor, onPage, respond)
        .startRound();
  }

  private PageCursor verifyCursor(PageSource source, byte @Nullable [] token) {
    return token == null
        ? PageCursor.createInitial(siteClient.getAllPartitions())
        : PageCursor.decode(
            tokens.verify(
                getScope(source), token, "cursor is malformed or belongs to another query"));
  }

  private byte @Nullable [] signCursor(PageSource source, @Nullable PageCursor cursor) {
    if (cursor == null) {
      return null;
    }
    var payload = new ByteWriter(128);
    cursor.encode(payload);
    return tokens.sign(getScope(source), payload);
  }

  private static byte[] getScope(PageSource source) {
    var scope = new ByteWriter(128);
    source.encode(scope);
    return scope.toByteArray();
  }

  /** Returns the times of an epoch that is already published, which later reads all include. */
  private Map<String, Long> getAsOfMillis() {
    Epoch epoch = epochs.getLatestEpoch();
    long epochNumber = epoch == null ? 0 : epoch.number();
    if (epochNumber != asOfEpochNumber) {
      List<ClusterConfig.Site> sites = siteClient.environment().cluster().sites();
      List<Long> times = epoch == null ? List.of() : epoch.asOfMillis();
      Map<String, Long> timesByName = new LinkedHashMap<>();
      for (int site = 0; site < sites.size(); site++) {
        if (site != siteClient.environment().address().site()) {
          timesByName.put(sites.get(site).name(), site < times.size() ? times.get(site) : 0L);
        }
      }
      asOfEpochNumber = epochNumber;
      asOfMillis = Collections.unmodifiableMap(timesByName);
    }
    return asOfMillis;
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
