package io.curie.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.Lock;

/**
 * Uses a token for the region {@code north} with a hidden field, while an administrator moves
 * records between regions. Each response is checked on its own, so the history does not hold these
 * calls.
 */
final class AccessWorkload {
  private static final String INDEX = "by_status";
  private static final String OWN = "north";
  private static final String OTHER = "south";
  private static final String MOVING = "moving";
  private static final String HIDDEN_FIELD = "diagnosis";

  /** Neither can be a part of an opaque string. */
  private static final String HIDDEN_VALUE = "hidden value";

  private static final String KEY_SEPARATOR = ".";
  private static final int KEYS_PER_KIND = 4;
  private static final Duration STEP_DELAY = Duration.ofMillis(100);

  private final HttpTransport http;
  private final Recorder recorder;
  private final Findings findings;
  private final String token = UUID.randomUUID().toString();

  AccessWorkload(HttpTransport http, Recorder recorder, Findings findings) {
    this.http = http;
    this.recorder = recorder;
    this.findings = findings;
  }

  /** Defines the index, and a token that expires an hour after a load of {@code duration}. */
  void createToken(CheckSession session, Duration duration)
      throws IOException, InterruptedException {
    session
        .sendUnrecorded(
            Call.of(Call.Kind.PUT_INDEX, Table.REGIONS, INDEX).with("/fields", List.of("status")))
        .requireBody();
    ObjectNode arguments =
        Json.createObject()
            .put("role", "write")
            .put("token_hash", Hashing.sha256().hashString(token, UTF_8).toString())
            .put("expires_in_s", duration.plusHours(1).toSeconds());
    arguments.putObject("where").put("region", OWN);
    arguments.putArray("hidden_fields").add(HIDDEN_FIELD);
    http.createCredential(Table.REGIONS, arguments).requireBody();
  }

  void runStep(CheckSession session) throws InterruptedException {
    Lock gate = recorder.getGate(session.getSite()).readLock();
    gate.lock();
    try {
      checkKey(session, session.drawElement(List.of(OWN, OTHER, MOVING)));
    } finally {
      gate.unlock();
    }
    Thread.sleep(STEP_DELAY);
  }

  private void checkKey(CheckSession session, String kind) throws InterruptedException {
    int site = session.getSite();
    String key = kind + KEY_SEPARATOR + session.draw(KEYS_PER_KIND);
    String region = kind.equals(MOVING) ? session.drawElement(List.of(OWN, OTHER)) : kind;
    Call update = Call.of(Call.Kind.UPDATE, Table.REGIONS, key);
    Reply written =
        http.send(
            site,
            update.with(
                "/set",
                Map.of("region", region, "status", "open", HIDDEN_FIELD, HIDDEN_VALUE + site)),
            null);
    if (!written.isOk()) {
      return;
    }
    String version = written.getText("/version");
    Reply read =
        sendRestricted(site, Call.of(Call.Kind.GET, Table.REGIONS, key).withAfter(version));
    Reply edit = sendRestricted(site, update.with("/increment/visits", 1).withAfter(version));
    if (!kind.equals(MOVING)) {
      boolean isOwn = kind.equals(OWN);
      findings.check(
          Guarantee.ACCESS,
          (!read.isOk() || read.hasRecord() == isOwn)
              && (isOwn ? !edit.error().equals("forbidden") : !edit.isOk()),
          () -> "site=%d key=%s read=%s edit=%s".formatted(site, key, read, edit));
    }
    sendRestricted(
        site,
        session.drawElement(
            List.of(
                Call.of(Call.Kind.SCAN, Table.REGIONS, ""),
                Call.of(Call.Kind.CONFLICTS, Table.REGIONS, ""),
                Call.of(Call.Kind.CHANGES, Table.REGIONS, ""),
                Call.of(Call.Kind.MULTI_GET, Table.REGIONS, "").with("/keys", List.of(key)),
                Call.of(Call.Kind.QUERY, Table.REGIONS, INDEX),
                Call.of(Call.Kind.QUERY, Table.REGIONS, INDEX).with("/fields", List.of()))));
  }

  private Reply sendRestricted(int site, Call call) throws InterruptedException {
    Reply reply = http.sendWithToken(site, call, token);
    if (reply.isOk()) {
      findings.check(
          Guarantee.ACCESS,
          isWithinLimits(reply.body()),
          () -> "site=%d disclosed %s for %s".formatted(site, reply.body(), call));
    }
    return reply;
  }

  static boolean isWithinLimits(JsonNode response) {
    String text = response.toString();
    return !text.contains(HIDDEN_VALUE)
        && !text.contains(OTHER + KEY_SEPARATOR)
        && response.findParents("fields").stream()
            .allMatch(
                record ->
                    record.at("/fields/region").asText().equals(OWN)
                        || record.at("/conflicts/region").findValuesAsText("value").contains(OWN));
  }
}
