package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks the queries and scans of {@link CaseWorkload}. A site is known to have a key in a phase
 * once it has acknowledged that write or returned it from a query, and the key never returns to an
 * earlier one.
 */
final class IndexChecker {
  private record KeyPhase(String key, CaseWorkload.Phase phase) {
    KeyPhase getNext() {
      return new KeyPhase(key, phase.getNext());
    }
  }

  /** What is known about one site. */
  private static final class SiteState {
    /** The first operation to end that showed each phase. */
    final Map<KeyPhase, Operation> sightings = new HashMap<>();

    /** The sighted phases that a query may still have to return. */
    final Set<KeyPhase> candidates = new HashSet<>();

    void addSighting(KeyPhase keyPhase, Operation operation) {
      sightings.merge(
          keyPhase,
          operation,
          (first, second) -> first.endMicros() <= second.endMicros() ? first : second);
      if (keyPhase.phase() != CaseWorkload.Phase.DELETED) {
        candidates.add(keyPhase);
      }
    }

    @Nullable Operation findSightingBefore(KeyPhase keyPhase, Operation query) {
      Operation sighting = sightings.get(keyPhase);
      return sighting != null && sighting.precedes(query) ? sighting : null;
    }
  }

  private final Findings findings;
  private final Staleness staleness;

  /** The write that was not refused, of which each phase has at most one. */
  private final Map<KeyPhase, Operation> writes = new HashMap<>();

  private final Map<Integer, SiteState> sites = new HashMap<>();

  private IndexChecker(Findings findings, Staleness staleness) {
    this.staleness = staleness;
    this.findings = findings;
  }

  static void check(History history, Staleness staleness, Findings findings) {
    var checker = new IndexChecker(findings, staleness);
    List<Operation> operations = history.listOperations(Table.CASES);
    for (Operation write : operations) {
      if (write.kind().isWrite() && write.outcome() != Outcome.REFUSED) {
        checker.writes.putIfAbsent(getKeyPhase(write), write);
      }
    }
    for (Operation operation : operations) {
      if (operation.isOk() && operation.kind() == Call.Kind.QUERY) {
        checker.checkQuery(operation);
      } else if (operation.isOk() && operation.kind() == Call.Kind.SCAN) {
        checker.checkScan(operation);
      } else if (operation.isOk() && operation.kind().isWrite() && isOwnKey(operation.target())) {
        checker.getSite(operation).addSighting(getKeyPhase(operation), operation);
      } else if (operation.isFinal()
          && operation.kind() == Call.Kind.GET
          && isOwnKey(operation.target())) {
        checker.checkFinalRecord(operation);
      }
    }
  }

  static boolean isOwnKey(String key) {
    return !key.startsWith(CaseWorkload.SHARED_KEY_PREFIX);
  }

  private static KeyPhase getKeyPhase(Operation write) {
    return new KeyPhase(
        write.target(), CaseWorkload.Phase.ofStatus(write.parseRequest().at("/set/status")));
  }

  private SiteState getSite(Operation operation) {
    return sites.computeIfAbsent(operation.site(), _ -> new SiteState());
  }

  private void checkQuery(Operation query) {
    JsonNode request = query.parseRequest();
    JsonNode status = request.at("/where/status");
    JsonNode pages = query.parseResponse();
    Map<String, Integer> hitCounts = new HashMap<>();
    for (int index = 0; index < pages.size(); index++) {
      JsonNode page = pages.get(index);
      page.path("keys").forEach(key -> hitCounts.merge(key.asText(), 1, Integer::sum));
      findings.check(
          Guarantee.PAGING,
          index == pages.size() - 1 || page.path("keys").size() == request.path("limit").asInt(),
          () -> "a page other than the last is not full",
          query);
      for (JsonNode record : page.path("records")) {
        findings.check(
            Guarantee.INDEX_MATCH,
            status.isMissingNode() || record.at("/fields/status").equals(status),
            () -> "record " + record.path("key") + " does not match",
            query);
      }
    }
    if (status.isMissingNode()) {
      checkExistingKeys(query, Guarantee.PAGING, key -> hitCounts.getOrDefault(key, 0));
      return;
    }
    CaseWorkload.Phase phase = CaseWorkload.Phase.ofStatus(status);
    checkCompleteness(query, phase, hitCounts);
    checkOrder(query, request.path("order").asText(), pages);
    hitCounts.keySet().forEach(key -> checkHit(query, new KeyPhase(key, phase)));
  }

  private void checkOrder(Operation query, String order, JsonNode pages) {
    if (!order.isEmpty()) {
      List<String> keys =
          pages.valueStream().flatMap(page -> Json.listTexts(page.path("keys")).stream()).toList();
      List<String> sortedKeys = keys.stream().sorted().toList();
      findings.check(
          Guarantee.PAGING,
          keys.equals(order.equals("asc") ? sortedKeys : sortedKeys.reversed()),
          () -> "the keys are not in the order " + order,
          query);
    }
  }

  private void checkScan(Operation scan) {
    List<String> keys = scan.parseResponse().findValuesAsText("key");
    checkExistingKeys(scan, Guarantee.SCAN, key -> Collections.frequency(keys, key));
  }

  /** Checks a scan, or a query that all records match whatever their status. */
  private void checkExistingKeys(
      Operation listing, Guarantee guarantee, ToIntFunction<String> hitCounter) {
    SiteState site = getSite(listing);
    for (KeyPhase candidate : site.candidates) {
      Operation sighting = site.findSightingBefore(candidate, listing);
      Operation delete = writes.get(new KeyPhase(candidate.key(), CaseWorkload.Phase.DELETED));
      if (sighting != null && (delete == null || !delete.mayAffect(listing))) {
        int hitCount = hitCounter.applyAsInt(candidate.key());
        findings.check(
            guarantee,
            hitCount == 1 || (hitCount == 0 && mayMiss(listing, candidate, sighting)),
            () ->
                "key %s existed throughout, and was listed %d times"
                    .formatted(candidate.key(), hitCount),
            sighting,
            listing);
      }
    }
  }

  private boolean mayMiss(Operation listing, KeyPhase candidate, Operation sighting) {
    return listing.kind() == Call.Kind.QUERY
        && sighting.endMicros()
            >= staleness.getHorizonMicros(listing, writes.getOrDefault(candidate, sighting));
  }

  private void checkHit(Operation query, KeyPhase hit) {
    Operation write = writes.get(hit);
    findings.check(
        Guarantee.INDEX_MATCH,
        write != null && write.mayAffect(query),
        () -> "key " + hit.key() + " has never matched",
        query);
    if (!isOwnKey(hit.key())) {
      return;
    }
    SiteState site = getSite(query);
    for (KeyPhase later = hit; later.phase() != CaseWorkload.Phase.DELETED; ) {
      later = later.getNext();
      Operation sighting = site.findSightingBefore(later, query);
      if (sighting != null) {
        findings.check(
            Guarantee.INDEX_MATCH,
            false,
            () -> "key " + hit.key() + " no longer matched when the query started",
            sighting,
            query);
      }
    }
    site.addSighting(hit, query);
  }

  private void checkCompleteness(
      Operation query, CaseWorkload.Phase phase, Map<String, Integer> hitCounts) {
    SiteState site = getSite(query);
    for (Iterator<KeyPhase> candidates = site.candidates.iterator(); candidates.hasNext(); ) {
      KeyPhase candidate = candidates.next();
      Operation nextWrite = writes.get(candidate.getNext());
      Operation sighting = site.findSightingBefore(candidate, query);
      if (nextWrite != null && nextWrite.startMicros() < query.startMicros()) {
        candidates.remove();
      } else if (candidate.phase() == phase
          && sighting != null
          && (nextWrite == null || !nextWrite.mayAffect(query))) {
        int hitCount = hitCounts.getOrDefault(candidate.key(), 0);
        findings.check(
            Guarantee.PAGING,
            hitCount == 1 || (hitCount == 0 && mayMiss(query, candidate, sighting)),
            () ->
                "key "
                    + candidate.key()
                    + " matched throughout, and was returned "
                    + hitCount
                    + " times",
            sighting,
            query);
      }
    }
  }

  /** Checks that a key ends in the phase of its last acknowledged write, or of a later attempt. */
  private void checkFinalRecord(Operation read) {
    CaseWorkload.Phase shownPhase =
        CaseWorkload.Phase.ofStatus(read.parseResponse().at("/fields/status"));
    for (CaseWorkload.Phase phase : CaseWorkload.Phase.values()) {
      Operation write = writes.get(new KeyPhase(read.target(), phase));
      if (write != null && write.isOk()) {
        findings.check(
            phase == CaseWorkload.Phase.DELETED ? Guarantee.NO_RESURRECTION : Guarantee.DURABILITY,
            shownPhase.compareTo(phase) >= 0
                && writes.containsKey(new KeyPhase(read.target(), shownPhase)),
            () -> "the final record does not reflect an acknowledged write",
            write,
            read);
      }
    }
  }
}
