package io.curie.bench.check;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Delivers numbered messages with event times late, repeatedly and to any site. */
final class SourceWorkload {
  private static final Duration STEP_DELAY = Duration.ofMillis(100);
  private static final int MESSAGES_PER_KEY = 8;

  private final Findings findings;
  private final Map<String, Integer> latestByKey = new ConcurrentHashMap<>();

  SourceWorkload(Findings findings) {
    this.findings = findings;
  }

  static void declareTypes(List<CheckSession> sessions) throws IOException, InterruptedException {
    for (CheckSession session : sessions) {
      session
          .sendUnrecorded(
              Call.of(Call.Kind.PUT_TABLE, Table.RESULTS, "")
                  .with("/field_types/sequence", "integer"))
          .requireBody();
    }
  }

  void runStep(CheckSession session) throws InterruptedException {
    String key = session.drawKey(4, 1);
    int sequence = session.draw(MESSAGES_PER_KEY);
    boolean isValid = session.draw(10) > 0;
    Reply reply =
        session.sendGated(
            Call.of(Call.Kind.UPDATE, Table.RESULTS, key)
                .with("/set/sequence", isValid ? sequence : "text")
                .with("/event_time", Instant.ofEpochSecond(sequence).toString()));
    findings.check(
        Guarantee.SOURCE_FEEDS,
        isValid || !reply.isOk(),
        () -> "site=%d accepted a string for an integer".formatted(session.getSite()));
    if (reply.isOk()) {
      latestByKey.merge(key, sequence, Math::max);
    }
    Thread.sleep(STEP_DELAY);
  }

  /**
   * Needs converged sites. A message of unknown outcome may be later than all acknowledged ones.
   */
  void checkRecords(CheckSession session) throws InterruptedException {
    for (Map.Entry<String, Integer> latest : latestByKey.entrySet()) {
      Reply read = session.sendUnrecorded(Call.of(Call.Kind.GET, Table.RESULTS, latest.getKey()));
      findings.check(
          Guarantee.SOURCE_FEEDS,
          read.body().at("/fields/sequence").asInt(-1) >= latest.getValue(),
          () -> "site=%d displays %s after %s".formatted(session.getSite(), read, latest));
    }
  }
}
