package io.curie.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs two jobs, their reverts and the edits of users at once, in a table of their own. After the
 * last reverts, each record must have exactly the users' writes.
 */
final class RevertWorkload {
  private static final String TABLE = "recoded";
  private static final String JOB = "recode";
  private static final List<String> JOBS = List.of(JOB, "rescore");
  private static final List<String> KEYS = List.of("a", "b", "c", "d");

  /** Only {@link #JOB} edits this counter, because its unset would block another job's revert. */
  private static final String COUNT = "count";

  /** Both jobs increment this counter. */
  private static final String SCORE = "score";

  /** Exceeds the sum of all increments of users, which each add 1. */
  private static final long JOB_AMOUNT = 1 << 20;

  private record Counter(String key, String field) {}

  private record Acknowledgment(Counter counter, int site, int wipeCount) {}

  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final BooleanSupplier isRunning;

  /** The increments of users that were acknowledged. */
  private final List<Acknowledgment> acknowledgments = new ArrayList<>();

  /** The increments of users that were not refused. */
  private final Multiset<Counter> maxCounts = HashMultiset.create();

  private int checkedRecordCount;

  RevertWorkload(SimulatedCluster cluster, RandomSource random, BooleanSupplier isRunning) {
    this.cluster = cluster;
    this.random = random;
    this.isRunning = isRunning;
  }

  /** Returns how often a record was compared with the users' writes. */
  int getCheckedRecordCount() {
    return checkedRecordCount;
  }

  /** Creates the table with its records in all sites, and starts the requests. */
  void start() {
    List<Request> requests = new ArrayList<>(List.of(new Request.PutTable(TABLE, true, null, 30)));
    Update update =
        Update.builder().set("status", "open").increment(COUNT, 1).increment(SCORE, 1).build();
    for (String key : KEYS) {
      requests.add(new Request.UpdateRecord(TABLE, key, update, null));
    }
    for (Request request : requests) {
      if (cluster.call(0, request) instanceof Response.Failure failure) {
        throw new Violation("availability", request + " failed with " + failure);
      }
    }
    new ConvergenceChecker(cluster).awaitConvergence(_ -> null);
    runStep();
  }

  private void runStep() {
    cluster.getEvents().schedule(random.nextMillis(10, 200), this::runStep);
    if (!isRunning.getAsBoolean()) {
      return;
    }
    int site = random.nextInt(cluster.getSiteCount());
    var counter = new Counter(random.chooseElement(KEYS), random.nextBoolean() ? COUNT : SCORE);
    String job = counter.field().equals(COUNT) ? JOB : random.chooseElement(JOBS);
    switch (random.nextInt(10)) {
      case 0, 1 ->
          cluster.submit(site, createRevert(job, null), response -> logRevert(site, job, response));
      case 2 -> sendUpdate(site, counter, null, Update.builder().increment(counter.field(), 1));
      case 3, 4 -> sendForm(site, counter, null, 1);
      case 5 -> sendForm(site, counter, job, JOB_AMOUNT);
      case 6 ->
          sendUpdate(
              site, counter, JOB, Update.builder().unset(COUNT).unset("status").overwrite(true));
      case 7 ->
          sendUpdate(
              site,
              counter,
              JOB,
              Update.builder().set("status", "wrong").add("tags", site).overwrite(true));
      default ->
          sendUpdate(site, counter, job, Update.builder().increment(counter.field(), JOB_AMOUNT));
    }
  }

  /** A form would assign an absent counter or a listed number, so it skips those. */
  private void sendForm(int site, Counter counter, @Nullable String job, long difference) {
    FieldPath path = FieldPath.of(counter.field());
    cluster.submit(
        site,
        new Request.Get(TABLE, counter.key(), null),
        response -> {
          if (response instanceof Response.Found found && isRunning.getAsBoolean()) {
            RecordBody body = found.record().decodeBody();
            Value count = body.fields().get(path);
            if (count != null && !body.conflicts().containsKey(path)) {
              Update.Builder form =
                  Update.builder().form(Map.of(counter.field(), count.asLong() + difference));
              sendUpdate(site, counter, job, form.context(found.record().context()));
            }
          }
        });
  }

  private void sendUpdate(int site, Counter counter, @Nullable String job, Update.Builder update) {
    if (job == null) {
      maxCounts.add(counter);
    }
    var acknowledgment = new Acknowledgment(counter, site, cluster.getWipeCount(site));
    cluster.submit(
        site,
        new Attribution(null, job)
            .applyTo(new Request.UpdateRecord(TABLE, counter.key(), update.build(), null)),
        response -> {
          cluster.log(
              () ->
                  "site%d key=%s job=%s %s -> %s"
                      .formatted(site, counter.key(), job, update.build().edits(), response));
          if (job == null && response instanceof Response.Written) {
            acknowledgments.add(acknowledgment);
          } else if (job == null
              && response instanceof Response.Failure failure
              && !failure.code().isOutcomeUnknown()) {
            maxCounts.remove(counter);
          }
        });
  }

  private void logRevert(int site, String job, Response response) {
    cluster.log(() -> "site%d reverts job=%s -> %s".formatted(site, job, response));
  }

  private static RevertJob createRevert(String job, byte @Nullable [] cursor) {
    return new RevertJob(TABLE, job, /* isDryRun= */ false, null, RevertJob.MAX_LIMIT, cursor);
  }

  /**
   * Repeats the reverts in converged sites. Returns what is still pending, or null once the records
   * are right. Only a revert that reports history as lost with a site, or a record's order as
   * ambiguous after a rollback, may leave a job's writes.
   */
  @Nullable String findPendingWork() {
    boolean hasWipedSite =
        IntStream.range(0, cluster.getSiteCount()).anyMatch(site -> cluster.getWipeCount(site) > 0);
    boolean hasLostHistory = false;
    Set<String> ambiguousKeys = new HashSet<>();
    String unfinishedRevert = null;
    for (String job : JOBS) {
      byte[] cursor = null;
      boolean mustEndWithNotFound = false;
      do {
        int site = random.nextInt(cluster.getSiteCount());
        Response response = cluster.call(site, createRevert(job, cursor));
        logRevert(site, job, response);
        if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_FOUND) {
          hasLostHistory |= hasWipedSite;
          break;
        }
        if (!(response instanceof RevertPage page)
            || page.results().stream().anyMatch(result -> isUnfinished(result, hasWipedSite))) {
          unfinishedRevert = "the revert of job=" + job + " answered " + response;
          break;
        }
        page.results().stream()
            .filter(this::hasAmbiguousOrder)
            .forEach(result -> ambiguousKeys.add(result.key()));
        cursor = page.cursor();
        mustEndWithNotFound |= page.results().stream().anyMatch(RevertWorkload::mayHaveLostEdit);
        if (cursor == null && mustEndWithNotFound) {
          throw new Violation("revert", "job=" + job + " skipped a record, but ended with success");
        }
      } while (cursor != null);
    }
    if (unfinishedRevert != null) {
      return unfinishedRevert;
    }
    for (String key : KEYS) {
      List<RecordBody> bodies =
          IntStream.range(0, cluster.getSiteCount())
              .mapToObj(site -> cluster.call(site, new Request.Get(TABLE, key, null)))
              .map(
                  read -> read instanceof Response.Found found ? found.record().decodeBody() : null)
              .distinct()
              .toList();
      boolean isReverted = !hasLostHistory && !ambiguousKeys.contains(key);
      if (bodies.size() > 1 || (isReverted && !hasOnlyWritesOfUsers(key, bodies.getFirst()))) {
        return "key=%s is %s after the reverts, expected count=%s and score=%s"
            .formatted(key, bodies, getExpectedRange(key, COUNT), getExpectedRange(key, SCORE));
      }
      checkedRecordCount += isReverted ? 1 : 0;
    }
    return null;
  }

  private boolean hasAmbiguousOrder(RevertResult result) {
    Response.Failure failure = result.failure();
    return cluster.hasHadRollback()
        && failure != null
        && failure.code() == ErrorCode.PRECONDITION_FAILED
        && failure.message().contains("a rolled-back site has edited it");
  }

  private boolean isUnfinished(RevertResult result, boolean hasWipedSite) {
    return result.isChanged()
        || (result.failure() != null
            && !(hasWipedSite && mayHaveLostEdit(result))
            && !hasAmbiguousOrder(result));
  }

  private static boolean mayHaveLostEdit(RevertResult result) {
    Response.Failure failure = result.failure();
    return failure != null
        && failure.code() == ErrorCode.NOT_FOUND
        && failure.message().endsWith("and may have had a later edit of it");
  }

  /** Includes the increment of the creation. A wipe may lose the site's own increments. */
  private Range<Long> getExpectedRange(String key, String field) {
    var counter = new Counter(key, field);
    long minCount =
        acknowledgments.stream()
            .filter(each -> each.counter().equals(counter))
            .filter(each -> each.wipeCount() == cluster.getWipeCount(each.site()))
            .count();
    return Range.closed(1 + minCount, 1L + maxCounts.count(counter));
  }

  private boolean hasOnlyWritesOfUsers(String key, @Nullable RecordBody body) {
    if (body == null || !body.conflicts().isEmpty() || body.deletedConcurrently()) {
      return false;
    }
    Map<String, Value> fields = body.fields().asMap();
    return fields.keySet().equals(Set.of("status", COUNT, SCORE))
        && Value.of("open").equals(fields.get("status"))
        && Stream.of(COUNT, SCORE)
            .allMatch(
                field ->
                    getExpectedRange(key, field)
                        .contains(requireNonNull(fields.get(field)).asLong()));
  }
}
