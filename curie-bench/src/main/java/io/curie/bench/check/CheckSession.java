package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One client: a home site, a transport and a retry policy. It records every call that it makes. */
final class CheckSession {
  /** How a client sends its calls. */
  enum Mode {
    JAVA,
    /** One attempt, with no idempotency key. */
    HTTP,
    /** Repeats a call on other nodes, with an idempotency key. */
    HTTP_WITH_RETRIES
  }

  private static final long RETRY_TIMEOUT_MICROS = 15_000_000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** One in this many acknowledged writes is sent again, as if its response had been lost. */
  private static final int DUPLICATE_INTERVAL = 8;

  private final int id;
  private final int site;
  private final Mode mode;
  private final Transport transport;
  private final Recorder recorder;
  private final Random random;
  private long sequence;

  CheckSession(int id, int site, Mode mode, Transport transport, Recorder recorder, long seed) {
    this.id = id;
    this.site = site;
    this.mode = mode;
    this.transport = transport;
    this.recorder = recorder;
    random = new Random(seed);
  }

  int getId() {
    return id;
  }

  int getSite() {
    return site;
  }

  /** Returns a number from 0 to {@code bound - 1}. */
  int draw(int bound) {
    return random.nextInt(bound);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(draw(elements.size()));
  }

  /**
   * Returns one of {@code keyCount} keys, of which the oldest is replaced every {@code
   * stepSeconds}. This bounds the history of each key.
   */
  String drawKey(int keyCount, int stepSeconds) {
    return "k" + (recorder.getMicros() / 1_000_000 / stepSeconds + draw(keyCount));
  }

  long nextSequence() {
    return ++sequence;
  }

  /** Returns a string that no other call of this run uses. */
  String createUniqueValue() {
    return "c" + id + "-" + nextSequence();
  }

  Reply send(Call call) throws InterruptedException {
    return sendToSite(site, call);
  }

  Reply sendToSite(int targetSite, Call call) throws InterruptedException {
    Lock gate = recorder.getGate(targetSite).readLock();
    gate.lockInterruptibly();
    try {
      return sendAndRecord(targetSite, call);
    } finally {
      gate.unlock();
    }
  }

  private Reply sendAndRecord(int targetSite, Call call) throws InterruptedException {
    long startMicros = recorder.getMicros();
    boolean isDuplicated =
        call.kind().isWrite() && mode != Mode.HTTP && draw(DUPLICATE_INTERVAL) == 0;
    String idempotencyKey =
        isDuplicated || (call.kind().isWrite() && mode == Mode.HTTP_WITH_RETRIES)
            ? UUID.randomUUID().toString()
            : null;
    Reply reply = exchange(targetSite, call, idempotencyKey);
    if (call.kind() == Call.Kind.BULK) {
      recordBulk(call, startMicros, reply, idempotencyKey);
    } else {
      record(targetSite, call, startMicros, reply);
    }
    if (isDuplicated && reply.isOk() && reply.body().findValue("error") == null) {
      sendDuplicate(targetSite, call, idempotencyKey);
    }
    return reply;
  }

  /** Follows the cursors of each of {@code calls}, and records all pages as one operation. */
  void sendPaged(List<Call> calls) throws InterruptedException {
    Lock gate = recorder.getGate(site).readLock();
    gate.lockInterruptibly();
    try {
      long startMicros = recorder.getMicros();
      record(site, calls.getFirst(), startMicros, fetchPages(calls));
    } finally {
      gate.unlock();
    }
  }

  /** Returns the pages of {@code calls} as an array, or the first failure. It is not recorded. */
  Reply fetchPages(List<Call> calls) throws InterruptedException {
    ArrayNode pages = Json.MAPPER.createArrayNode();
    for (Call call : calls) {
      Reply page = sendUnrecorded(call);
      while (page.isOk() && page.body().hasNonNull("cursor")) {
        pages.add(page.body());
        page = sendUnrecorded(call.with("/cursor", page.getText("/cursor")));
      }
      if (!page.isOk()) {
        return page;
      }
      pages.add(page.body());
    }
    return Reply.ofSuccess(pages);
  }

  /** Like {@link #sendUnrecorded}, but a fault that loses the site's writes does not overlap it. */
  Reply sendGated(Call call) throws InterruptedException {
    Lock gate = recorder.getGate(site).readLock();
    gate.lock();
    try {
      return sendUnrecorded(call);
    } finally {
      gate.unlock();
    }
  }

  /** Sends a read, or a write whose effect no checker depends on. */
  Reply sendUnrecorded(Call call) throws InterruptedException {
    return exchange(site, call, null);
  }

  /** Records a call that has just ended, without the opaque tokens of its response. */
  long getMicros() {
    return recorder.getMicros();
  }

  void record(int targetSite, Call call, long startMicros, Reply reply) {
    long endMicros = recorder.getMicros();
    JsonNode response = reply.body().deepCopy();
    removeTokens(response);
    recorder.add(
        new Operation(
            id,
            mode,
            targetSite,
            call.kind(),
            call.table(),
            call.target(),
            call.after() != null,
            call.body().toString(),
            startMicros,
            endMicros,
            reply.outcome(),
            reply.error(),
            response.toString()));
  }

  private Reply exchange(int targetSite, Call call, @Nullable String idempotencyKey)
      throws InterruptedException {
    long deadlineMicros = recorder.getMicros() + RETRY_TIMEOUT_MICROS;
    boolean hadUnknownAttempt = false;
    while (true) {
      Reply reply = transport.send(targetSite, call, idempotencyKey);
      if (mode != Mode.HTTP_WITH_RETRIES
          || !Reply.TRANSIENT_ERRORS.contains(reply.error())
          || recorder.getMicros() > deadlineMicros) {
        return hadUnknownAttempt ? reply.afterUnknownAttempt() : reply;
      }
      hadUnknownAttempt |= reply.outcome() == Outcome.UNKNOWN;
      if (hadUnknownAttempt && call.kind() == Call.Kind.BULK) {
        // A repetition's refusal of single operations would say nothing about the first attempt.
        return reply;
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /**
   * Records each operation of a bulk as an update of its own. With retries, the records that have a
   * failed operation are first sent again.
   */
  private void recordBulk(Call bulk, long startMicros, Reply reply, @Nullable String idempotencyKey)
      throws InterruptedException {
    List<String> keys = listKeys(bulk);
    List<Reply> results = new ArrayList<>();
    Set<String> failedKeys = new LinkedHashSet<>();
    for (String key : keys) {
      results.add(getResult(reply, results.size()));
      if (Reply.TRANSIENT_ERRORS.contains(results.getLast().error())) {
        failedKeys.add(key);
      }
    }
    if (mode == Mode.HTTP_WITH_RETRIES && !failedKeys.isEmpty()) {
      List<Integer> indexes = listIndexes(keys, List.copyOf(failedKeys).reversed());
      Reply retry = transport.send(site, selectOperations(bulk, indexes), idempotencyKey);
      for (int position = 0; position < indexes.size(); position++) {
        Reply first = results.get(indexes.get(position));
        Reply second = getResult(retry, position);
        if (first.isOk()) {
          checkRetry(site, toUpdate(bulk, indexes.get(position)), startMicros, second);
        } else {
          results.set(
              indexes.get(position),
              first.outcome() == Outcome.UNKNOWN ? second.afterUnknownAttempt() : second);
        }
      }
    }
    for (int index = 0; index < keys.size(); index++) {
      record(site, toUpdate(bulk, index), startMicros, results.get(index));
    }
  }

  private void sendDuplicate(int targetSite, Call call, @Nullable String idempotencyKey)
      throws InterruptedException {
    long startMicros = recorder.getMicros();
    if (call.kind() != Call.Kind.BULK) {
      checkRetry(targetSite, call, startMicros, transport.send(targetSite, call, idempotencyKey));
      return;
    }
    Call part = drawPartialBulk(call);
    Reply reply = transport.send(targetSite, part, idempotencyKey);
    for (int index = 0; index < part.body().path("operations").size(); index++) {
      checkRetry(targetSite, toUpdate(part, index), startMicros, getResult(reply, index));
    }
  }

  /**
   * Records the retry of an acknowledged write only if it was refused for good, with an error that
   * no checker accepts. Any effect of an unrecorded retry is a violation too.
   */
  private void checkRetry(int targetSite, Call call, long startMicros, Reply reply) {
    if (!reply.isOk() && !Reply.TRANSIENT_ERRORS.contains(reply.error())) {
      record(
          targetSite,
          call,
          startMicros,
          new Reply(
              reply.outcome(),
              reply.error() + " in the retry of an acknowledged write",
              reply.body()));
    }
  }

  private static Call toUpdate(Call bulk, int index) {
    var update = (ObjectNode) bulk.body().path("operations").get(index);
    return new Call(Call.Kind.UPDATE, bulk.table(), update.path("key").asText(), update, null);
  }

  /** Returns the operations of some records of {@code bulk}, at other positions. */
  private Call drawPartialBulk(Call bulk) {
    List<String> keys = listKeys(bulk);
    List<String> selected = new ArrayList<>(new LinkedHashSet<>(keys));
    Collections.shuffle(selected, random);
    return selectOperations(
        bulk, listIndexes(keys, selected.subList(0, 1 + draw(selected.size()))));
  }

  private static List<String> listKeys(Call bulk) {
    return bulk.body().path("operations").findValuesAsText("key");
  }

  private static List<Integer> listIndexes(List<String> keys, List<String> selectedKeys) {
    return selectedKeys.stream()
        .flatMap(
            key ->
                IntStream.range(0, keys.size())
                    .filter(index -> keys.get(index).equals(key))
                    .boxed())
        .toList();
  }

  private static Call selectOperations(Call bulk, List<Integer> indexes) {
    JsonNode operations = bulk.body().path("operations");
    return bulk.with("/operations", indexes.stream().map(operations::get).toList());
  }

  private static Reply getResult(Reply bulkReply, int index) {
    return bulkReply.isOk()
        ? Reply.ofBody(bulkReply.body().path("results").required(index))
        : bulkReply;
  }

  private static void removeTokens(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.remove(List.of("context", "version", "cursor", "as_of"));
    }
    node.forEach(CheckSession::removeTokens);
  }
}
