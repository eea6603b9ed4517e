package io.curie.simulator;

import io.curie.crdt.Restriction;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Concurrent clients of all sites, which read and write single records and groups of them. */
final class Workload {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int RECENT_COUNT = 8;
  private static final String SECOND_INDEX = "by_symptom";

  /** Beyond this count most requests are skipped, because each read costs as much as its trace. */
  private static final int FULL_RATE_WRITE_COUNT = 4000;

  /** A write that succeeded, with the version that carries it to another site. */
  private record Acknowledgment(Write write, byte[] version) {}

  private final SimulatedCluster cluster;
  private final History history;
  private final FaultInjector faults;
  private final RandomSource random;
  private final List<String> keys;
  private final QueryChecker queries;
  private final RevocationChecker revocations;
  private final BatchWorkload batches;
  private final Map<String, List<Write.Context>> contexts = new HashMap<>();
  private final List<Acknowledgment> acknowledgments = new ArrayList<>();
  private final long meanIntervalNanos;
  private final double deleteProbability;
  private final double contextProbability;
  private final boolean hasSafeWrites;
  private @Nullable RecordHistoryChecker recordHistory;
  private long endNanos;

  Workload(SimulatedCluster cluster, History history, FaultInjector faults) {
    this.cluster = cluster;
    this.history = history;
    this.faults = faults;
    random = cluster.splitRandom();
    keys =
        LongStream.range(0, random.nextLogUniform(4, 300)).mapToObj(index -> "k" + index).toList();
    queries = new QueryChecker(history, keys, random.split());
    meanIntervalNanos = random.nextMillis(30, 500).toNanos();
    deleteProbability = random.nextDouble(0.4);
    contextProbability = random.nextDouble();
    hasSafeWrites = random.nextBoolean();
    revocations = new RevocationChecker(cluster, random.split());
    batches = new BatchWorkload(cluster, history, this, random.split());
  }

  BatchWorkload getBatches() {
    return batches;
  }

  boolean isRunning() {
    return cluster.getEvents().getNowNanos() < endNanos;
  }

  /** Makes the later writes name a user, and some of the gets also read the history. */
  void enableHistory(RecordHistoryChecker checker) {
    recordHistory = checker;
  }

  Request addAttribution(List<Write> writes, Request request) {
    return recordHistory == null ? request : RecordHistoryChecker.addAttribution(writes, request);
  }

  boolean hasSafeWrites() {
    return hasSafeWrites;
  }

  List<String> getKeys() {
    return keys;
  }

  /** Starts requests for {@code duration}, whether or not earlier ones have completed. */
  void start(Duration duration) {
    endNanos = cluster.getEvents().getNowNanos() + duration.toNanos();
    scheduleBurst();
    revocations.start(duration, site -> new SiteClient(cluster, faults, site));
    new SnapshotChecker(cluster, history, keys, random.split())
        .start(duration, site -> new SiteClient(cluster, faults, site));
  }

  /** Starts several requests to {@code site} within a few milliseconds, unless the time is up. */
  void startBurst(int site) {
    if (cluster.getEvents().getNowNanos() < endNanos) {
      for (long count = random.nextLogUniform(1, 12); count > 0; count--) {
        cluster
            .getEvents()
            .schedule(
                random.nextMillis(1, 60),
                () -> startRequest(new SiteClient(cluster, faults, site), drawKey()));
      }
    }
  }

  /** Checks queries and counts against the {@code records} on which all sites have converged. */
  void checkConvergedQueries(Map<String, RecordBody> records) {
    keys.forEach(key -> history.recordConvergence(key, records.get(key)));
    cluster.getEvents().runFor(Duration.ofNanos(QueryChecker.INDEX_DELAY_NANOS));
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      SiteClient client = createGatewayClient(site);
      for (int count = 0; count < 10; count++) {
        queries.startTermQuery(client);
        queries.startCount(client);
      }
    }
    cluster.awaitResponses();
  }

  private SiteClient createGatewayClient(int site) {
    var client = new SiteClient(cluster, faults, site);
    client.setGateway(random.chooseElement(cluster.getNodes(site)));
    return client;
  }

  /** Requests come in bursts, so that races are frequent and most epochs are cheap. */
  private void scheduleBurst() {
    if (cluster.getEvents().getNowNanos() < endNanos) {
      int site = random.nextInt(cluster.getSiteCount());
      startBurst(site);
      if (random.nextBoolean(0.15)) {
        startGatewayBurst(site);
      }
      cluster.getEvents().schedule(random.nextLong(2 * meanIntervalNanos), this::scheduleBurst);
    }
  }

  /**
   * Sends one node similar reads with different tokens at almost the same time, so that they can
   * share calls, barriers and results, beside writes of the key that the gets read.
   */
  private void startGatewayBurst(int site) {
    SiteClient client = createGatewayClient(site);
    String key = drawKey();
    long durationNanos = random.nextLogUniform(10_000, 30_000_000);
    for (long count = random.nextLogUniform(4, 40); count > 0; count--) {
      cluster
          .getEvents()
          .schedule(random.nextLong(durationNanos), () -> startSharedRead(client, key));
    }
  }

  private void startSharedRead(SiteClient client, String key) {
    if (!isRunning()) {
      return;
    }
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3, 4 -> queries.startTermQuery(client);
      case 5, 6 -> queries.startCount(client);
      case 7, 8 -> startGet(client, key);
      case 9, 10 -> new AccessChecker(history, keys).startRead(client, key, random);
      default -> startWrite(client, key);
    }
  }

  private void startRequest(SiteClient client, String key) {
    if (cluster.getEvents().getNowNanos() >= endNanos
        || (history.getWriteCount() > FULL_RATE_WRITE_COUNT && random.nextBoolean(0.7))) {
      return;
    }
    switch (random.nextInt(23)) {
      case 0 -> queries.startQuery(client);
      case 1 -> queries.startScanOrCount(client);
      case 2 -> changeSecondIndex(client, key);
      case 3, 4, 5 -> startMultiGet(client, key);
      case 6, 7, 8, 9 -> startGet(client, key);
      case 20 -> new AccessChecker(history, keys).startRead(client, key, random);
      case 21, 22 -> batches.startBatch(client, key);
      default -> startWrite(client, key);
    }
  }

  /** Often follows a response at once with another request, which must reflect it. */
  private void continueSession(SiteClient client, String key) {
    if (random.nextBoolean(0.6)) {
      startRequest(client, random.nextBoolean() ? key : drawKey());
    }
  }

  /** Builds and replacements run under faults, and the final verification compares their result. */
  private void changeSecondIndex(SiteClient client, String key) {
    if (random.nextBoolean(0.9)) {
      startGet(client, key);
    } else if (random.nextBoolean(0.7)) {
      List<FieldPath> fields =
          List.of(Schema.SYMPTOMS, Schema.VISITS, FieldPath.parse("status.$phonetic1"));
      client.submit(
          new Request.PutIndex(
              Schema.TABLE, SECOND_INDEX, random.nextBoolean() ? fields : fields.reversed()),
          _ -> {});
    } else {
      client.submit(new Request.DropIndex(Schema.TABLE, SECOND_INDEX), _ -> {});
    }
  }

  private void startGet(SiteClient client, String key) {
    if (recordHistory != null && random.nextBoolean(0.2)) {
      recordHistory.startRead(client, key, random);
    }
    Acknowledgment after = drawAcknowledgment();
    History.Read read = history.startRead(client.getSite(), after == null ? null : after.write());
    boolean omitsContext = random.nextBoolean(0.1);
    client.submit(
        addVersion(new Request.Get(Schema.TABLE, key, null, omitsContext), after),
        response -> {
          if (response instanceof Response.Found(RecordData record)) {
            history.checkBatches(read, List.of(key), List.of(record));
            history.checkRecord(read, key, record);
            if (!omitsContext) {
              Write.Context context = history.createContext(record);
              addRecent(contexts.computeIfAbsent(key, _ -> new ArrayList<>()), context);
            }
          } else if (response instanceof Response.Failure failure
              && (failure.code() == ErrorCode.NOT_FOUND || failure.code() == ErrorCode.ERASED)) {
            history.checkBatches(read, List.of(key), Collections.singletonList(null));
            history.checkRecord(read, key, null);
          }
          continueSession(client, key);
        });
  }

  private void startMultiGet(SiteClient client, String firstKey) {
    startMultiGet(
        client,
        Stream.concat(Stream.of(firstKey), Stream.generate(this::drawKey).limit(5))
            .distinct()
            .toList());
  }

  void startMultiGet(SiteClient client, List<String> requested) {
    History.Read read = history.startRead(client.getSite(), null);
    client.submit(
        new Request.MultiGet(
            Schema.TABLE, requested, null, /* omitsContext= */ random.nextBoolean()),
        response -> {
          if (response instanceof Response.Records result) {
            history.checkBatches(read, requested, result.records());
            history.checkRecords(read, requested, result.records());
          }
          continueSession(client, requested.getFirst());
        });
  }

  private void startWrite(SiteClient client, String key) {
    Acknowledgment after = drawAcknowledgment();
    Write.Content content = drawContent(key);
    Write write =
        history.startWrite(
            client.getSite(), content, drawSafety(content), after == null ? null : after.write());
    cluster.log(() -> "site" + write.site + " starts " + write + " " + content);
    boolean isIdempotent = random.nextBoolean(0.7);
    Request request =
        addAttribution(List.of(write), write.toRequest(isIdempotent ? createKey(write) : null));
    startAttempt(
        client, write, addVersion(request, after), isIdempotent ? MAX_ATTEMPT_COUNT - 1 : 0, false);
  }

  static IdempotencyKey createKey(Write write) {
    return write.id % 2 == 0
        ? new IdempotencyKey.Named(write.toString())
        : new IdempotencyKey.Serial(new UUID(0, 0), write.id);
  }

  private void startAttempt(
      SiteClient client, Write write, Request request, int retryCount, boolean mayBeApplied) {
    client.submit(
        request,
        LocalCaller.NODE.withRestriction(
            write.kind == Write.Kind.UPDATE && !write.isImport && write.id % 5 == 0
                ? AccessChecker.WRITER
                : Restriction.NONE),
        response -> {
          boolean isLost = retryCount > 0 && random.nextBoolean(0.05);
          cluster.log(() -> write + " -> " + response + (isLost ? " (lost)" : ""));
          ErrorCode code = response instanceof Response.Failure failure ? failure.code() : null;
          boolean isPermanent =
              code == ErrorCode.PRECONDITION_FAILED
                  || code == ErrorCode.CONTEXT_REQUIRED
                  || code == ErrorCode.FORBIDDEN
                  || code == ErrorCode.ERASED;
          if (isLost
              || (code != null && (code.isOutcomeUnknown() || (mayBeApplied && !isPermanent)))) {
            if (retryCount > 0 && cluster.getEvents().getNowNanos() < endNanos) {
              startAttempt(client, write, request, retryCount - 1, true);
            }
            return;
          }
          if (code != null) {
            history.recordRejection(write, code);
          } else {
            history.recordSuccess(write);
            if (write.kind == Write.Kind.UPDATE) {
              addRecent(
                  acknowledgments,
                  new Acknowledgment(write, ((Response.Written) response).version()));
            }
          }
          continueSession(client, write.key);
        });
  }

  Write.Content drawContent(String key) {
    List<Write.Context> recent = contexts.get(key);
    Write.Context context = null;
    if (recent != null && random.nextBoolean(contextProbability)) {
      context = random.nextBoolean() ? recent.getLast() : random.chooseElement(recent);
    }
    // Half of the keys are never deleted, which allows stricter checks of their fields.
    if (keys.indexOf(key) % 2 == 1 && random.nextBoolean(deleteProbability)) {
      return random.nextBoolean(0.02)
          ? new Write.Content(key, Write.Kind.ERASE, List.of(), Requirement.NONE, null)
          : new Write.Content(key, Write.Kind.DELETE, List.of(), Requirement.NONE, context);
    }
    Requirement requirement = Requirement.NONE;
    if (random.nextBoolean(0.2)) {
      requirement =
          context != null
              ? Requirement.UNCHANGED
              : random.nextBoolean() ? Requirement.EXISTS : Requirement.ABSENT;
    }
    List<FieldEdit> edits = Schema.drawEdits(random, Value.of(history.getWriteCount()));
    return new Write.Content(key, Write.Kind.UPDATE, edits, requirement, context);
  }

  Write.Safety drawSafety(Write.Content content) {
    if (!hasSafeWrites) {
      return Write.Safety.UNSAFE_TABLE;
    }
    return content.context() == null && random.nextBoolean(0.7)
        ? Write.Safety.OVERWRITE
        : Write.Safety.SAFE;
  }

  /** Returns a key; those with a low index are far busier than the rest. */
  String drawKey() {
    return keys.get((int) random.nextLogUniform(1, keys.size()) - 1);
  }

  private @Nullable Acknowledgment drawAcknowledgment() {
    return acknowledgments.isEmpty() || random.nextBoolean(0.9)
        ? null
        : random.chooseElement(acknowledgments);
  }

  private static Request addVersion(Request request, @Nullable Acknowledgment after) {
    return after == null ? request : new Request.After(List.of(after.version()), request);
  }

  private static <T> void addRecent(List<T> recent, T element) {
    recent.add(element);
    if (recent.size() > RECENT_COUNT) {
      recent.removeFirst();
    }
  }
}
