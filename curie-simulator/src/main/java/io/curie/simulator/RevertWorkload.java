package io.curie.simulator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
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
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job, its reverts and the edits of users at once, in a table of their own. After the last
 * revert, each record must have exactly the users' writes.
 */
final class RevertWorkload {
  private static final String TABLE = "recoded";
  private static final String JOB = "recode";
  private static final List<String> KEYS = List.of("a", "b", "c", "d");
  private static final FieldPath COUNT = FieldPath.of("count");

  /** Exceeds the sum of all increments of users, which each add 1. */
  private static final long JOB_AMOUNT = 1 << 20;

  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final BooleanSupplier isRunning;

  /** By key, the increments of users that were acknowledged, and those that were not refused. */
  private final Multiset<String> minCounts = HashMultiset.create();

  private final Multiset<String> maxCounts = HashMultiset.create();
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
    for (String key : KEYS) {
      Update update = Update.builder().set("status", "open").increment("count", 1).build();
      requests.add(new Request.UpdateRecord(TABLE, key, update, null));
    }
    for (Request request : requests) {
      if (cluster.call(0, request) instanceof Response.Failure failure) {
        throw new Violation("availability", request + " failed with " + failure);
      }
    }
    minCounts.addAll(KEYS);
    maxCounts.addAll(KEYS);
    new ConvergenceChecker(cluster).awaitConvergence(_ -> null);
    runStep();
  }

  private void runStep() {
    cluster.getEvents().schedule(random.nextMillis(10, 300), this::runStep);
    if (!isRunning.getAsBoolean()) {
      return;
    }
    int site = random.nextInt(cluster.getSiteCount());
    String key = random.chooseElement(KEYS);
    switch (random.nextInt(10)) {
      case 0, 1 -> cluster.submit(site, createRevert(null), _ -> {});
      case 2 -> sendUpdate(site, key, null, Update.builder().increment("count", 1));
      case 3, 4 -> sendForm(site, key, null, 1);
      case 5 -> sendForm(site, key, JOB, JOB_AMOUNT);
      case 6 ->
          sendUpdate(
              site, key, JOB, Update.builder().unset("count").unset("status").overwrite(true));
      case 7 ->
          sendUpdate(
              site,
              key,
              JOB,
              Update.builder().set("status", "wrong").add("tags", site).overwrite(true));
      default -> sendUpdate(site, key, JOB, Update.builder().increment("count", JOB_AMOUNT));
    }
  }

  /** A form would assign an absent counter or a listed number, so it skips those. */
  private void sendForm(int site, String key, @Nullable String job, long difference) {
    cluster.submit(
        site,
        new Request.Get(TABLE, key, null),
        response -> {
          if (response instanceof Response.Found found && isRunning.getAsBoolean()) {
            RecordBody body = found.record().decodeBody();
            Value count = body.fields().get(COUNT);
            if (count != null && !body.conflicts().containsKey(COUNT)) {
              Update.Builder form =
                  Update.builder().form(Map.of("count", count.asLong() + difference));
              sendUpdate(site, key, job, form.context(found.record().context()));
            }
          }
        });
  }

  private void sendUpdate(int site, String key, @Nullable String job, Update.Builder update) {
    if (job == null) {
      maxCounts.add(key);
    }
    cluster.submit(
        site,
        new Attribution(null, job)
            .applyTo(new Request.UpdateRecord(TABLE, key, update.build(), null)),
        response -> {
          cluster.log(
              () ->
                  "site%d key=%s job=%s %s -> %s"
                      .formatted(site, key, job, update.build().edits(), response));
          if (job == null && response instanceof Response.Written) {
            minCounts.add(key);
          } else if (job == null
              && response instanceof Response.Failure failure
              && !failure.code().isOutcomeUnknown()) {
            maxCounts.remove(key);
          }
        });
  }

  private static RevertJob createRevert(byte @Nullable [] cursor) {
    return new RevertJob(TABLE, JOB, /* isDryRun= */ false, null, RevertJob.MAX_LIMIT, cursor);
  }

  /**
   * Repeats the revert in converged sites. Returns what is still pending, or null once the records
   * are right.
   */
  @Nullable String findPendingWork() {
    // A wipe can lose the writes of users, and the history of the job's.
    boolean mayHaveLoss =
        IntStream.range(0, cluster.getSiteCount()).anyMatch(site -> cluster.getWipeCount(site) > 0);
    byte[] cursor = null;
    do {
      Response response =
          cluster.call(random.nextInt(cluster.getSiteCount()), createRevert(cursor));
      if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_FOUND) {
        break;
      }
      if (!(response instanceof RevertPage page)
          || page.results().stream().anyMatch(RevertWorkload::isUnfinished)) {
        return "the revert answered " + response;
      }
      cursor = page.cursor();
    } while (cursor != null);
    for (String key : KEYS) {
      List<RecordBody> bodies =
          IntStream.range(0, cluster.getSiteCount())
              .mapToObj(site -> cluster.call(site, new Request.Get(TABLE, key, null)))
              .map(
                  read -> read instanceof Response.Found found ? found.record().decodeBody() : null)
              .distinct()
              .toList();
      if (bodies.size() > 1 || (!mayHaveLoss && !hasOnlyWritesOfUsers(key, bodies.getFirst()))) {
        return "key=%s is %s after the revert, and its count must be from %d to %d"
            .formatted(key, bodies, minCounts.count(key), maxCounts.count(key));
      }
      checkedRecordCount += mayHaveLoss ? 0 : 1;
    }
    return null;
  }

  private static boolean isUnfinished(RevertResult result) {
    return result.isChanged() || result.failure() != null;
  }

  private boolean hasOnlyWritesOfUsers(String key, @Nullable RecordBody body) {
    return body != null
        && body.conflicts().isEmpty()
        && !body.deletedConcurrently()
        && IntStream.rangeClosed(minCounts.count(key), maxCounts.count(key))
            .mapToObj(count -> Value.from(Map.of("status", "open", "count", count)))
            .anyMatch(body.fields()::equals);
  }
}
