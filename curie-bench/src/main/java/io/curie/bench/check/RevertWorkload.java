package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs two jobs, their reverts and the edits of users at once. After the last reverts, each record
 * must have exactly the users' writes.
 */
final class RevertWorkload {
  private static final String JOB = "recode";

  /** It shares only {@code score} with {@link #JOB}, whose unsets would block its revert. */
  private static final String SECOND_JOB = "rescore";

  private static final Duration STEP_DELAY = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Enough to keep each record's history within the limit of a revert for hours. */
  private static final List<String> KEYS =
      IntStream.range(0, 32).mapToObj(index -> "k" + index).toList();

  /** Exceeds the sum of all increments of users, which each add 1. */
  private static final long JOB_AMOUNT = 1 << 20;

  private static final List<Call> REVERTS =
      Stream.of(JOB, SECOND_JOB).map(job -> Call.of(Call.Kind.REVERT, Table.RECODED, job)).toList();

  private final HttpTransport http;
  private final Recorder recorder;
  private final Findings findings;

  /** By key, the increments of users that were acknowledged, and those that were not refused. */
  private final Multiset<String> minCounts = ConcurrentHashMultiset.create(KEYS);

  private final Multiset<String> maxCounts = ConcurrentHashMultiset.create(KEYS);

  RevertWorkload(HttpTransport http, Recorder recorder, Findings findings) {
    this.http = http;
    this.recorder = recorder;
    this.findings = findings;
  }

  /** Turns the history on, and returns once the site of each session has the records. */
  static void createRecords(List<CheckSession> sessions) throws IOException, InterruptedException {
    for (CheckSession session : sessions) {
      session
          .sendUnrecorded(Call.of(Call.Kind.PUT_TABLE, Table.RECODED, "").with("/history_days", 1))
          .requireBody();
    }
    for (String key : KEYS) {
      Call creation =
          createUpdate(key)
              .with("/set/status", "open")
              .with("/increment/count", 1)
              .with("/increment/score", 1);
      sessions.getFirst().sendUnrecorded(creation).requireBody();
    }
    for (CheckSession session : sessions) {
      Call read = Call.of(Call.Kind.GET, Table.RECODED, KEYS.getLast());
      if (!Polling.pollUntil(TIMEOUT, () -> session.sendUnrecorded(read).hasRecord())) {
        throw new IOException("site " + session.getSite() + " lacks the writes of site 0");
      }
    }
  }

  private static Call createUpdate(String key) {
    return Call.of(Call.Kind.UPDATE, Table.RECODED, key);
  }

  /** The {@code session} must not repeat requests, because they have no idempotency key. */
  void runStep(CheckSession session) throws InterruptedException {
    Thread.sleep(STEP_DELAY);
    Lock gate = recorder.getGate(session.getSite()).readLock();
    gate.lockInterruptibly();
    try {
      sendRequest(session, session.drawElement(KEYS));
    } finally {
      gate.unlock();
    }
  }

  private void sendRequest(CheckSession session, String key) throws InterruptedException {
    Call update = createUpdate(key);
    switch (session.draw(15)) {
      case 0 -> session.fetchPages(List.of(session.drawElement(REVERTS)));
      case 1, 2 -> sendForUser(session, update.with("/increment/count", 1));
      case 3, 4, 5 -> sendForm(session, key, /* isJob= */ false);
      case 6, 7 -> sendForm(session, key, /* isJob= */ true);
      case 8 -> sendForJob(session, update.with("/unset", List.of("count", "status")));
      case 9 ->
          sendForJob(session, update.with("/set/status", "wrong").with("/add/tags", List.of("x")));
      case 10 -> sendForJob(session, update.with("/increment/score", JOB_AMOUNT));
      case 11, 12 -> {
        Call edit = update.with("/increment/score", JOB_AMOUNT).with("/add/labels", List.of("x"));
        checkReply(http.sendForJob(session.getSite(), edit, SECOND_JOB));
      }
      default -> sendForJob(session, update.with("/increment/count", JOB_AMOUNT));
    }
  }

  /** A form would assign an absent counter or a listed number, so it skips those. */
  private void sendForm(CheckSession session, String key, boolean isJob)
      throws InterruptedException {
    JsonNode read = session.sendUnrecorded(Call.of(Call.Kind.GET, Table.RECODED, key)).body();
    if (!read.at("/fields/count").isNumber() || read.path("conflicts").has("count")) {
      return;
    }
    Call form =
        createUpdate(key)
            .with("/form/count", read.at("/fields/count").asLong() + (isJob ? JOB_AMOUNT : 1))
            .with("/context", read.path("context").asText());
    if (isJob) {
      sendForJob(session, form);
    } else {
      sendForUser(session, form);
    }
  }

  private void sendForJob(CheckSession session, Call update) throws InterruptedException {
    checkReply(http.sendForJob(session.getSite(), update, JOB));
  }

  private void sendForUser(CheckSession session, Call increment) throws InterruptedException {
    Reply reply = session.sendUnrecorded(increment);
    checkReply(reply);
    minCounts.add(increment.target(), reply.isOk() ? 1 : 0);
    maxCounts.add(increment.target(), reply.outcome() == Outcome.REFUSED ? 0 : 1);
  }

  private void checkReply(Reply reply) {
    findings.check(
        Guarantee.DOCUMENTED_ERRORS,
        reply.isOk()
            || reply.error().equals("precondition_failed")
            || Reply.TRANSIENT_ERRORS.contains(reply.error()),
        () -> "a write beside a revert failed with " + reply.error());
  }

  /**
   * Needs converged sites. It repeats the reverts, and waits for their result in each site, unless
   * one reports history as lost with a site.
   */
  void checkRecords(List<CheckSession> sessions, List<Fault> faults)
      throws IOException, InterruptedException {
    boolean hasRebuiltSite =
        faults.stream().anyMatch(fault -> fault.effect() == Fault.Effect.REBUILT);
    var isHistoryLost = new AtomicBoolean();
    for (Call revert : REVERTS) {
      findings.check(
          Guarantee.REVERT,
          Polling.pollUntil(
              TIMEOUT,
              () -> {
                Reply pages = sessions.getFirst().fetchPages(List.of(revert));
                boolean isNotFound = pages.error().equals("not_found");
                isHistoryLost.compareAndSet(false, isNotFound && hasRebuiltSite);
                return isNotFound || hasNoChanges(pages);
              }),
          () -> "a repeated revert still fails or changes records after " + TIMEOUT);
    }
    if (isHistoryLost.get()) {
      return;
    }
    long deadlineMicros = recorder.getMicros() + TIMEOUT.toMillis() * 1000;
    for (CheckSession session : sessions) {
      for (String key : KEYS) {
        Call get = Call.of(Call.Kind.GET, Table.RECODED, key);
        boolean _ =
            Polling.pollUntil(
                TIMEOUT,
                () ->
                    hasOnlyWritesOfUsers(key, session.sendUnrecorded(get).body())
                        || recorder.getMicros() > deadlineMicros);
        JsonNode record = session.sendUnrecorded(get).body();
        findings.check(
            Guarantee.REVERT,
            hasOnlyWritesOfUsers(key, record),
            () ->
                "site=%d has %s after the revert, and the count must be from %d to %d"
                    .formatted(
                        session.getSite(), record, minCounts.count(key), maxCounts.count(key)));
      }
    }
  }

  private static boolean hasNoChanges(Reply pages) {
    return pages.isOk()
        && pages.body().findValue("error") == null
        && pages.body().findValues("changes").stream().allMatch(JsonNode::isEmpty);
  }

  private boolean hasOnlyWritesOfUsers(String key, JsonNode record) {
    long count = record.at("/fields/count").asLong();
    return record.path("fields").size() == 3
        && record.at("/fields/score").asLong() == 1
        && record.at("/fields/status").asText().equals("open")
        && record.path("conflicts").isEmpty()
        && minCounts.count(key) <= count
        && count <= maxCounts.count(key);
  }
}
