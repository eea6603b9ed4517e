package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Replays the pages of each site's consumer into a copy of the table. No page may take a key back
 * to an earlier phase, and the copy must end equal to the site's final records.
 */
final class ChangeFeedChecker {
  /** Another site's writes enter the feed at most this long after their acknowledgment. */
  private static final long MAX_SPLIT_MICROS = 60_000_000;

  /** So many changes always fit in a partition's feed of 16 MiB, beside the unrecorded ones. */
  private static final int RETAINED_CHANGE_COUNT = 100_000;

  private ChangeFeedChecker() {}

  static void check(History history, boolean areFaultsKnown, Findings findings) {
    checkMovingConsumer(history, findings);
    history.listOperations(Table.CASES).stream()
        .filter(operation -> !isMovingPage(operation))
        .collect(Collectors.groupingBy(Operation::site, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(
            operations -> {
              checkSite(operations, findings);
              if (areFaultsKnown) {
                checkExpiries(history, operations, findings);
              }
            });
  }

  private static boolean isMovingPage(Operation operation) {
    return operation.kind() == Call.Kind.CHANGES && operation.parseRequest().has("any_site");
  }

  /**
   * The copy must end equal to the first site, except where a site that was rebuilt later filled
   * it.
   */
  private static void checkMovingConsumer(History history, Findings findings) {
    record Delivery(Operation page, int segment, JsonNode fields) {}
    Map<String, Delivery> deliveriesByKey = new HashMap<>();
    List<Operation> operations = history.listOperations(Table.CASES);
    List<Operation> pages =
        operations.stream().filter(page -> isMovingPage(page) && page.isOk()).toList();
    for (Operation page : pages) {
      int segment = page.parseRequest().path("segment").asInt();
      if (!page.parseRequest().has("cursor")) {
        deliveriesByKey.values().removeIf(delivery -> delivery.segment() == segment);
      }
      for (JsonNode change : page.parseResponse().path("changes")) {
        deliveriesByKey.put(
            change.path("key").asText(), new Delivery(page, segment, change.at("/record/fields")));
      }
    }
    for (Operation read : operations) {
      if (pages.isEmpty() || !read.isFinal() || read.kind() != Call.Kind.GET || read.site() != 0) {
        continue;
      }
      Delivery last = deliveriesByKey.get(read.target());
      boolean mayBeLost =
          last != null
              && history.listFaults(Fault.Effect.REBUILT, last.page().site()).stream()
                  .anyMatch(fault -> fault.endMicros() >= last.page().startMicros());
      JsonNode actual = last == null ? MissingNode.getInstance() : last.fields();
      findings.check(
          Guarantee.CHANGE_FEED,
          mayBeLost || actual.equals(read.parseResponse().path("fields")),
          () -> "the copy of the consumer that moves between sites has other fields",
          read);
    }
  }

  /** A cursor expires only if its site was rebuilt, or if its consumer is far behind. */
  private static void checkExpiries(
      History history, List<Operation> operations, Findings findings) {
    long issuedMicros = 0;
    long caughtUpMicros = 0;
    for (Operation page : operations) {
      if (page.kind() == Call.Kind.CHANGES && page.isOk()) {
        issuedMicros = page.startMicros();
        if (page.parseResponse().path("changes").isEmpty()) {
          caughtUpMicros = issuedMicros;
        }
      } else if (page.kind() == Call.Kind.CHANGES && page.error().equals("cursor_expired")) {
        findings.check(
            Guarantee.CHANGE_FEED,
            mayExpire(history, page, issuedMicros, caughtUpMicros),
            () -> "the cursor expired, although its site was not rebuilt and has all its changes",
            page);
      }
    }
  }

  private static boolean mayExpire(
      History history, Operation page, long issuedMicros, long caughtUpMicros) {
    return history.listFaults(Fault.Effect.REBUILT, page.site()).stream()
            .anyMatch(
                fault ->
                    fault.startMicros() <= page.endMicros() && issuedMicros <= fault.endMicros())
        || history.operations().stream()
                .filter(write -> write.kind().isWrite() && write.mayAffect(page))
                .filter(write -> write.endMicros() >= caughtUpMicros - MAX_SPLIT_MICROS)
                .count()
            > RETAINED_CHANGE_COUNT;
  }

  private static void checkSite(List<Operation> operations, Findings findings) {
    Map<String, JsonNode> statusesByKey = new HashMap<>();
    Map<String, CaseWorkload.Phase> phasesByKey = new HashMap<>();
    for (Operation page : operations) {
      if (page.kind() != Call.Kind.CHANGES || !page.isOk()) {
        continue;
      }
      if (!page.parseRequest().has("cursor")) {
        statusesByKey.clear();
      }
      for (JsonNode change : page.parseResponse().path("changes")) {
        String key = change.path("key").asText();
        JsonNode status = change.at("/record/fields/status");
        statusesByKey.put(key, status);
        // A key may be listed before it exists.
        if (IndexChecker.isOwnKey(key)
            && (!status.isMissingNode() || phasesByKey.containsKey(key))) {
          CaseWorkload.Phase phase = CaseWorkload.Phase.ofStatus(status);
          CaseWorkload.Phase previousPhase = phasesByKey.put(key, phase);
          findings.check(
              Guarantee.CHANGE_FEED,
              previousPhase == null || previousPhase.compareTo(phase) <= 0,
              () -> "key " + key + " went from " + previousPhase + " back to " + phase,
              page);
        }
      }
    }
    for (Operation read : operations) {
      if (read.isFinal() && read.kind() == Call.Kind.GET) {
        JsonNode status = statusesByKey.getOrDefault(read.target(), MissingNode.getInstance());
        findings.check(
            Guarantee.CHANGE_FEED,
            status.equals(read.parseResponse().at("/fields/status")),
            () -> "the consumer's copy has " + CaseWorkload.Phase.ofStatus(status),
            read);
      }
    }
  }
}
