package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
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
      recordBulk(call, startMicros, reply);
    } else {
      record(targetSite, call, startMicros, reply);
    }
    if (isDuplicated && reply.isOk() && reply.body().findValue("error") == null) {
      // It is not recorded, so any effect that it has is a violation.
      transport.send(targetSite, call, idempotencyKey);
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

  /** Sends a read, or a write whose effect no checker depends on. */
  Reply sendUnrecorded(Call call) throws InterruptedException {
    return exchange(site, call, null);
  }

  /** Records a call that has just ended, without the opaque tokens of its response. */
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

  /** Records each operation of a bulk as an update of its own. */
  private void recordBulk(Call bulk, long startMicros, Reply reply) {
    JsonNode updates = bulk.body().path("operations");
    for (int index = 0; index < updates.size(); index++) {
      ObjectNode update = (ObjectNode) updates.get(index);
      record(
          site,
          new Call(Call.Kind.UPDATE, bulk.table(), update.path("key").asText(), update, null),
          startMicros,
          reply.isOk() ? Reply.ofBody(reply.body().path("results").required(index)) : reply);
    }
  }

  private static void removeTokens(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.remove(List.of("context", "version", "cursor", "as_of"));
    }
    node.forEach(CheckSession::removeTokens);
  }
}
