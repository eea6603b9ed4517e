package io.curie.bench.oracle;

import io.curie.bench.measure.Clock;
import io.curie.protocol.Condition;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an answer is possible, given the writes sent to one table and its initial
 * records. Thread-safe.
 *
 * <p>It is sound: it uses only real-time order, {@link Visibility} and the merge rules, and accepts
 * every outcome of concurrent writes and of writes whose outcome is unknown.
 */
public final class Oracle {
  private static final int NO_SITE = -1;
  private static final int MAX_SHARED_SLOT_LISTS = 4096;
  private static final int CONCURRENT_PAGE_COUNT = 8;
  private static final Edits NO_EDITS = new Edits(List.of(), new long[0]);
  private static final RecordBody ABSENT =
      new RecordBody(new Value.ObjectValue(Map.of()), Map.of(), false);

  private final Visibility visibility;
  private final int checkedHitsPerPage;
  private final Consumer<String> faultListener;
  private final Map<String, RecordModel> models = new ConcurrentHashMap<>();
  private final Map<List<Edits.Slot>, List<Edits.Slot>> sharedSlotLists = new ConcurrentHashMap<>();
  private volatile Predicate<String> isModeled = _ -> true;
  private volatile int wipedSite = NO_SITE;
  private int scanCount;

  /**
   * Creates an oracle that gives {@code faultListener} a description of each wrong answer.
   *
   * @param checkedHitsPerPage how many keys of an index page to compare with their records' writes
   */
  public Oracle(Visibility visibility, int checkedHitsPerPage, Consumer<String> faultListener) {
    this.visibility = visibility;
    this.checkedHitsPerPage = checkedHitsPerPage;
    this.faultListener = faultListener;
  }

  /** Models only the keys that no other process writes. To be called before the first write. */
  public void restrictKeys(Predicate<String> isExclusive) {
    isModeled = isExclusive;
  }

  public Stream<String> streamWrittenKeys() {
    return models.keySet().stream();
  }

  /**
   * Registers a record that precedes all writes, as if one write had just made {@code edits}. These
   * may set a field several times, for the values of a conflict.
   */
  public void addExistingRecord(String key, List<FieldEdit> edits, View view) {
    var write = new Write(view);
    write.acknowledge(Clock.getNanos(), visibility.getUnreachableSinceNanos(view.site()));
    models.put(key, new RecordModel(write, shareSlots(Edits.summarize(edits))));
  }

  /**
   * Registers a write before it is sent.
   *
   * @param view opened for the write or, if it has a context, for the read that returned that
   */
  public Write beginWrite(Request.RecordWrite request, View view) {
    var write = new Write(view);
    if (!isModeled.test(request.key())) {
      return write;
    }
    long settledNanos = visibility.getSettled().beforeNanos();
    if (request instanceof Request.UpdateRecord update) {
      Edits edits = Edits.summarize(update.update().edits());
      RecordModel model = models.get(request.key());
      if (model == null) {
        model = models.putIfAbsent(request.key(), new RecordModel(write, shareSlots(edits)));
      }
      if (model != null) {
        model.appendUpdate(write, edits, settledNanos);
      }
    } else {
      models
          .computeIfAbsent(request.key(), _ -> new RecordModel(write, NO_EDITS))
          .appendDelete(write, settledNanos);
    }
    return write;
  }

  public void endWrite(Write write, Response response) {
    if (response instanceof Response.Failure failure) {
      if (!failure.code().isOutcomeUnknown()) {
        write.reject();
      }
    } else if (write.getSite() != wipedSite) {
      write.acknowledge(Clock.getNanos(), visibility.getUnreachableSinceNanos(write.getSite()));
    }
  }

  /**
   * Accepts the loss of what only {@code site} holds, and of what it gets until {@link #endWipe}.
   */
  public void beginWipe(int site) {
    wipedSite = site;
    long horizonNanos = visibility.getCommonHorizonNanos();
    visibility.resetHorizons(site);
    for (RecordModel model : models.values()) {
      model.forEachWrite(
          write -> {
            if (write.getSite() == site && !write.isAcknowledgedBefore(horizonNanos)) {
              write.revokeAcknowledgment();
            }
          });
    }
  }

  public void endWipe() {
    visibility.resetHorizons(wipedSite);
    wipedSite = NO_SITE;
  }

  /** Checks the answer to a read, query or count that was sent after {@code view} was opened. */
  public void checkAnswer(Request request, Response response, View view) {
    String fault = findFault(request, response, new Observation(view, false));
    // A view older than the settled state may hold values that the models have since dropped.
    if (fault != null && view.startNanos() > visibility.getSettled().asOfNanos()) {
      faultListener.accept("site " + view.site() + ": " + fault);
    }
  }

  /**
   * Checks a full scan against every write, several pages at a time. No write or other scan may
   * start until it returns.
   *
   * @param listener receives each record's key and fields, from several threads
   */
  public void checkScan(
      Stream<List<RecordData>> pages, View view, BiConsumer<String, Value.ObjectValue> listener) {
    var observation = new Observation(view, true);
    int scanNumber = ++scanCount;
    BiConsumer<String, @Nullable RecordBody> checker =
        (key, body) -> {
          RecordModel model = models.get(key);
          String fault =
              model == null || !model.markScanned(scanNumber)
                  ? key + " is returned twice, or was never written"
                  : findBodyFault(key, model, body, null, observation);
          if (fault != null) {
            faultListener.accept("scan of site " + view.site() + ": " + fault);
          }
        };
    Function<List<RecordData>, List<RecordData>> pageChecker =
        page -> {
          for (RecordData record : page) {
            RecordBody body = record.decodeBody();
            checker.accept(record.key(), body);
            listener.accept(record.key(), body.fields());
          }
          return page;
        };
    pages.gather(Gatherers.mapConcurrent(CONCURRENT_PAGE_COUNT, pageChecker)).forEach(_ -> {});
    models.forEach(
        (key, model) -> {
          if (!model.isScanned(scanNumber)) {
            checker.accept(key, null);
          }
        });
  }

  private @Nullable String findFault(Request request, Response response, Observation observation) {
    return switch (request) {
      case Request.Get get ->
          findRecordFault(
              get.key(),
              response instanceof Response.Found found ? found.record() : null,
              get.fields(),
              observation);
      case Request.MultiGet get when response instanceof Response.Records records ->
          findRecordsFault(get.keys(), records.records(), get.fields(), observation);
      case Request.Query query when response instanceof Response.QueryPage page ->
          findPageFault(query, page, observation);
      case Request.Count count when response instanceof Response.Counts counts ->
          findCountFault(count, counts);
      default -> "the response has the wrong type " + response.getClass().getSimpleName();
    };
  }

  private @Nullable String findRecordFault(
      String key,
      @Nullable RecordData record,
      @Nullable List<FieldPath> projection,
      Observation observation) {
    RecordModel model = models.get(key);
    if (record != null && ((model == null && isModeled.test(key)) || !record.key().equals(key))) {
      return key + " was never written, or came back under another key";
    }
    return model == null
        ? null
        : findBodyFault(
            key, model, record == null ? null : record.decodeBody(), projection, observation);
  }

  private static @Nullable String findBodyFault(
      String key,
      RecordModel model,
      @Nullable RecordBody body,
      @Nullable List<FieldPath> projection,
      Observation observation) {
    String fault = model.findFault(body == null ? ABSENT : body, projection, observation);
    return fault == null ? null : key + (body == null ? " (absent): " : ": ") + fault;
  }

  private @Nullable String findRecordsFault(
      List<String> keys,
      List<? extends @Nullable RecordData> records,
      @Nullable List<FieldPath> projection,
      Observation observation) {
    String fault = keys.size() == records.size() ? null : "key and record counts differ";
    for (int index = 0; fault == null && index < keys.size(); index++) {
      fault = findRecordFault(keys.get(index), records.get(index), projection, observation);
    }
    return fault;
  }

  private @Nullable String findPageFault(
      Request.Query query, Response.QueryPage page, Observation observation) {
    List<String> keys = page.keys();
    if (keys.size() > query.limit() || (keys.size() < query.limit() && page.cursor() != null)) {
      return "a page of %s has %d keys for limit=%d"
          .formatted(query.index(), keys.size(), query.limit());
    }
    boolean isSingleTerm =
        query.where().conditions().values().stream().allMatch(Condition.Equal.class::isInstance);
    if (isSingleTerm && query.order() == Order.ANY && new HashSet<>(keys).size() < keys.size()) {
      return "a page of " + query.index() + " has a key twice";
    }
    int stride = Math.max(1, Math.ceilDiv(keys.size(), checkedHitsPerPage));
    for (int index = ThreadLocalRandom.current().nextInt(stride);
        index < keys.size();
        index += stride) {
      if (!mayMatch(keys.get(index), query.where(), observation.view())) {
        return keys.get(index) + " is returned by " + query.index() + " but cannot match the query";
      }
    }
    return page.records() == null
        ? null
        : findRecordsFault(keys, page.records(), query.fields(), observation);
  }

  private boolean mayMatch(String key, Where where, View view) {
    RecordModel model = models.get(key);
    if (model == null) {
      return !isModeled.test(key);
    }
    for (Map.Entry<FieldPath, Condition> entry : where.conditions().entrySet()) {
      if (entry.getValue() instanceof Condition.Equal(Value term)
          && !(term instanceof Value.NullValue)
          && !model.mayMatch(entry.getKey(), term, view)) {
        return false;
      }
    }
    return true;
  }

  /** Each counted record is in at least one group, and in none twice. */
  private static @Nullable String findCountFault(Request.Count request, Response.Counts counts) {
    long sum = 0;
    boolean isPossible = counts.count() >= 0;
    for (Response.Group group : counts.groups()) {
      sum += group.count();
      isPossible &= group.count() > 0 && group.count() <= counts.count();
    }
    return isPossible && (request.groupBy() == null || sum >= counts.count())
        ? null
        : "the groups of a count of " + request.index() + " do not add up to its total";
  }

  private Edits shareSlots(Edits edits) {
    List<Edits.Slot> shared = sharedSlotLists.get(edits.slots());
    if (shared == null && sharedSlotLists.size() < MAX_SHARED_SLOT_LISTS) {
      sharedSlotLists.put(edits.slots(), edits.slots());
    }
    return shared == null ? edits : new Edits(shared, edits.operands());
  }
}
