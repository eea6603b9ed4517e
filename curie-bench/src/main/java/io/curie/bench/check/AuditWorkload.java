package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Edits and erases records of a table with history, and finally compares their histories. */
final class AuditWorkload {
  private static final Duration STEP_DELAY = Duration.ofMillis(50);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(1);

  /** A write of the unique {@code value}, which is null for an erasure. */
  record Write(int site, String key, @Nullable String value, Outcome outcome, long startMicros) {}

  /** What one site returns for one key. It is complete if each of its pages says so. */
  record SiteHistory(List<JsonNode> entries, Set<String> pendingSites, boolean isComplete) {}

  record KeyHistory(String key, Collection<Write> writes, List<SiteHistory> histories) {}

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
    Map<String, Collection<Write>> writesByKey = Multimaps.index(writes, Write::key).asMap();
    // The wait expires if entries were lost with a site, which checkKeys then verifies.
    Queue<String> incompleteKeys = new ArrayDeque<>(writesByKey.keySet());
    boolean _ =
        Polling.pollUntil(
            TRANSFER_TIMEOUT,
            () -> {
              while (!incompleteKeys.isEmpty() && isComplete(sessions, incompleteKeys.element())) {
                incompleteKeys.remove();
              }
              return incompleteKeys.isEmpty();
            });
    List<KeyHistory> keys = new ArrayList<>();
    for (Map.Entry<String, Collection<Write>> key : writesByKey.entrySet()) {
      List<SiteHistory> histories = new ArrayList<>();
      for (CheckSession session : sessions) {
        histories.add(fetchHistory(session, key.getKey()));
      }
      keys.add(new KeyHistory(key.getKey(), key.getValue(), histories));
    }
    checkKeys(keys, mayBeLost, findings);
  }

  private static boolean isComplete(List<CheckSession> sessions, String key)
      throws InterruptedException {
    Call read = Call.of(Call.Kind.HISTORY, Table.AUDITS, key);
    for (CheckSession session : sessions) {
      if (!session.sendUnrecorded(read).body().path("complete").asBoolean()) {
        return false;
      }
    }
    return true;
  }

  private static SiteHistory fetchHistory(CheckSession session, String key)
      throws IOException, InterruptedException {
    JsonNode pages =
        session.fetchPages(List.of(Call.of(Call.Kind.HISTORY, Table.AUDITS, key))).requireBody();
    List<JsonNode> completeMarks = pages.findValues("complete");
    return new SiteHistory(
        pages.findValues("entries").stream().flatMap(JsonNode::valueStream).toList(),
        pages.findValues("pending_sites").stream()
            .flatMap(JsonNode::valueStream)
            .map(JsonNode::asText)
            .collect(Collectors.toSet()),
        !completeMarks.isEmpty() && completeMarks.stream().allMatch(JsonNode::asBoolean));
  }

  /**
   * Requires complete histories, except that they may name as pending a site of which some key
   * lacks an entry.
   *
   * @param mayBeLost whether the site of a write has lost its disks since the write started
   */
  static void checkKeys(List<KeyHistory> keys, Predicate<Write> mayBeLost, Findings findings) {
    Set<String> lostSites = new HashSet<>();
    keys.forEach(key -> lostSites.addAll(checkKey(key, mayBeLost, findings)));
    for (KeyHistory key : keys) {
      for (SiteHistory history : key.histories()) {
        findings.check(
            Guarantee.HISTORY,
            history.isComplete() == history.pendingSites().isEmpty(),
            () ->
                "key=%s has complete=%s with pending_sites=%s"
                    .formatted(key.key(), history.isComplete(), history.pendingSites()));
        findings.check(
            Guarantee.HISTORY,
            lostSites.containsAll(history.pendingSites()),
            () ->
                "key=%s never completes: pending_sites=%s, but only the sites %s have lost entries"
                    .formatted(key.key(), history.pendingSites(), lostSites));
      }
    }
  }

  /** Returns the sites with a lost entry. Every site must report such a loss for this key. */
  private static Set<String> checkKey(
      KeyHistory key, Predicate<Write> mayBeLost, Findings findings) {
    findings.check(
        Guarantee.HISTORY,
        key.histories().stream().map(SiteHistory::entries).distinct().count() == 1,
        () -> "the sites have different histories of key=" + key.key());
    Multiset<String> values = HashMultiset.create();
    for (JsonNode entry : key.histories().getFirst().entries()) {
      values.add(entry.at("/changes/0/after").asText());
    }
    boolean mayBeErased =
        key.writes().stream()
            .anyMatch(each -> each.value() == null && each.outcome() != Outcome.REFUSED);
    Set<String> lostSites = new HashSet<>();
    for (Write write : key.writes()) {
      int count = write.value() == null ? 0 : values.count(write.value());
      boolean isMissing = count == 0 && write.outcome() == Outcome.OK && !mayBeErased;
      String siteName = "site" + write.site();
      boolean isLost =
          isMissing
              && mayBeLost.test(write)
              && key.histories().stream().allMatch(each -> each.pendingSites().contains(siteName));
      if (isLost) {
        lostSites.add(siteName);
      }
      findings.check(
          Guarantee.HISTORY,
          write.value() == null
              ? write.outcome() != Outcome.OK || values.isEmpty()
              : (!isMissing || isLost) && count <= (write.outcome() == Outcome.REFUSED ? 0 : 1),
          () -> "the history has %d entries, and %d of %s".formatted(values.size(), count, write));
    }
    return lostSites;
  }
}
