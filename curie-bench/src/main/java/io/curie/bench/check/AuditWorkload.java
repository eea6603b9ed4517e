package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Edits and erases records of a table with history, and finally compares their histories. */
final class AuditWorkload {
  private static final Duration STEP_DELAY = Duration.ofMillis(50);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(1);

  /** A write of the unique {@code value}, which is null for an erasure. */
  record Write(int site, String key, @Nullable String value, Outcome outcome, long startMicros) {}

  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();

  static void enableHistory(List<CheckSession> sessions) throws IOException, InterruptedException {
    for (CheckSession session : sessions) {
      session
          .sendUnrecorded(Call.of(Call.Kind.PUT_TABLE, Table.AUDITS, "").with("/history_days", 1))
          .requireBody();
    }
  }

  void runStep(CheckSession session) throws InterruptedException {
    String key = session.drawKey(4, 2);
    String value = session.draw(300) == 0 ? null : session.createUniqueValue();
    long startMicros = session.getMicros();
    Reply reply =
        session.sendGated(
            value == null
                ? Call.of(Call.Kind.ERASE, Table.AUDITS, key)
                : Call.of(Call.Kind.UPDATE, Table.AUDITS, key).with("/set/edit", value));
    writes.add(new Write(session.getSite(), key, value, reply.outcome(), startMicros));
    Thread.sleep(STEP_DELAY);
  }

  /** Needs sites whose records have converged, with one of {@code sessions} in each. */
  void checkHistories(List<CheckSession> sessions, List<Fault> faults, Findings findings)
      throws IOException, InterruptedException {
    List<Fault> rebuilds =
        faults.stream().filter(fault -> fault.effect() == Fault.Effect.REBUILT).toList();
    Predicate<Write> mayBeLost =
        write ->
            rebuilds.stream()
                .anyMatch(
                    fault ->
                        fault.sites().contains(write.site())
                            && write.startMicros() <= fault.endMicros());
    // Entries that were lost with a site leave the history incomplete for good.
    boolean hasLostHistory = false;
    for (Collection<Write> keyWrites : Multimaps.index(writes, Write::key).asMap().values()) {
      Call read = Call.of(Call.Kind.HISTORY, Table.AUDITS, keyWrites.iterator().next().key());
      List<List<JsonNode>> histories = new ArrayList<>();
      for (CheckSession session : sessions) {
        boolean isComplete =
            hasLostHistory
                || Polling.pollUntil(
                    TRANSFER_TIMEOUT,
                    () -> session.sendUnrecorded(read).body().path("complete").asBoolean());
        hasLostHistory |= !isComplete && !rebuilds.isEmpty();
        findings.check(
            Guarantee.HISTORY,
            isComplete || hasLostHistory,
            () -> "site=%d never completes key=%s".formatted(session.getSite(), read.target()));
        histories.add(
            session.fetchPages(List.of(read)).requireBody().findValues("entries").stream()
                .flatMap(JsonNode::valueStream)
                .toList());
      }
      checkKey(keyWrites, histories, mayBeLost, findings);
    }
  }

  /** The history of a write may be lost with its site, if only a catch-up had brought the write. */
  static void checkKey(
      Collection<Write> keyWrites,
      List<List<JsonNode>> histories,
      Predicate<Write> mayBeLost,
      Findings findings) {
    String key = keyWrites.iterator().next().key();
    findings.check(
        Guarantee.HISTORY,
        new HashSet<>(histories).size() == 1,
        () -> "the sites have different histories of key=" + key);
    Multiset<String> values = HashMultiset.create();
    for (JsonNode entry : histories.getFirst()) {
      values.add(entry.at("/changes/0/after").asText());
    }
    boolean mayBeErased =
        keyWrites.stream()
            .anyMatch(each -> each.value() == null && each.outcome() != Outcome.REFUSED);
    for (Write write : keyWrites) {
      boolean isRequired = write.outcome() == Outcome.OK && !mayBeErased && !mayBeLost.test(write);
      int count = write.value() == null ? 0 : values.count(write.value());
      findings.check(
          Guarantee.HISTORY,
          write.value() == null
              ? write.outcome() != Outcome.OK || values.isEmpty()
              : count >= (isRequired ? 1 : 0)
                  && count <= (write.outcome() == Outcome.REFUSED ? 0 : 1),
          () -> "the history has %d entries, and %d of %s".formatted(values.size(), count, write));
    }
  }
}
