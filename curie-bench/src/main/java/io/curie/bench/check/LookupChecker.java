package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks each query and count of {@link LookupWorkload} against the keys that it must include and
 * those that it may include. A key is inserted once and deleted at most once. A request with {@code
 * Curie-After} has the version of its client's last insert.
 */
final class LookupChecker {
  private static final class Lifetime {
    final Operation insert;
    @Nullable Operation delete;

    /** Per site, the earliest end of an operation that inserted or returned the key. */
    final Map<Integer, Long> sightingMicros = new HashMap<>();

    Lifetime(Operation insert) {
      this.insert = insert;
      if (insert.isOk()) {
        addSighting(insert);
      }
    }

    void addSighting(Operation operation) {
      sightingMicros.merge(operation.site(), operation.endMicros(), Math::min);
    }

    /** {@code lookup} must reflect what its site held at {@code horizonMicros}. */
    boolean isRequiredIn(Operation lookup, long horizonMicros) {
      boolean isCoveredByVersion =
          lookup.isAfter()
              && insert.isOk()
              && insert.client() == lookup.client()
              && insert.endMicros() <= lookup.startMicros();
      return (isCoveredByVersion
              || sightingMicros.getOrDefault(lookup.site(), Long.MAX_VALUE) < horizonMicros)
          && (delete == null || !delete.mayAffect(lookup));
    }

    boolean isAllowedIn(Operation lookup, long horizonMicros) {
      return insert.mayAffect(lookup)
          && !(delete != null && delete.precedes(lookup) && delete.endMicros() < horizonMicros);
    }
  }

  private final Findings findings;
  private final Staleness staleness;
  private final Map<String, List<Lifetime>> lifetimesByTerm = new HashMap<>();

  private LookupChecker(Findings findings, Staleness staleness) {
    this.findings = findings;
    this.staleness = staleness;
  }

  static void check(History history, Staleness staleness, Findings findings) {
    var checker = new LookupChecker(findings, staleness);
    List<Operation> operations = history.listOperations(Table.LOOKUPS);
    Map<String, Lifetime> lifetimesByKey = new HashMap<>();
    for (Operation write : operations) {
      if (write.kind() == Call.Kind.UPDATE) {
        var lifetime = new Lifetime(write);
        lifetimesByKey.put(write.target(), lifetime);
        write.parseRequest().path("set").forEach(term -> checker.getMatches(term).add(lifetime));
      } else if (write.kind() == Call.Kind.DELETE) {
        Lifetime lifetime = lifetimesByKey.get(write.target());
        if (lifetime != null) {
          lifetime.delete = write;
        }
      }
    }
    for (Operation lookup : operations) {
      if (lookup.isOk() && (lookup.kind() == Call.Kind.QUERY || lookup.kind() == Call.Kind.COUNT)) {
        checker.checkLookup(lookup);
      }
    }
  }

  private List<Lifetime> getMatches(JsonNode term) {
    return lifetimesByTerm.computeIfAbsent(term.asText(), _ -> new ArrayList<>());
  }

  private void checkLookup(Operation lookup) {
    JsonNode response = lookup.parseResponse();
    boolean isCount = lookup.kind() == Call.Kind.COUNT;
    List<String> keys = Json.listTexts(response.path("keys"));
    Set<String> requiredKeys = new HashSet<>();
    Set<String> allowedKeys = new HashSet<>();
    for (Lifetime match : getMatches(lookup.parseRequest().path("where").path(lookup.target()))) {
      String key = match.insert.target();
      long horizonMicros = staleness.getHorizonMicros(lookup, match.insert);
      if (match.isRequiredIn(lookup, horizonMicros)) {
        requiredKeys.add(key);
      }
      // Only a count may be stale in both directions: a returned key matched during the request.
      if (match.isAllowedIn(
          lookup,
          isCount && match.delete != null
              ? staleness.getHorizonMicros(lookup, match.delete)
              : lookup.startMicros())) {
        allowedKeys.add(key);
      }
      if (keys.contains(key)) {
        match.addSighting(lookup);
      }
    }
    if (!isCount) {
      findings.check(
          Guarantee.INDEX_MATCH,
          allowedKeys.containsAll(keys),
          () -> "only " + allowedKeys + " can have matched during the query",
          lookup);
    }
    long count = response.path("count").asLong();
    findings.check(
        Guarantee.INDEX_FRESHNESS,
        isCount
            ? requiredKeys.size() <= count && count <= allowedKeys.size()
            : keys.containsAll(requiredKeys),
        () -> "the answer must include " + requiredKeys + ", and may include " + allowedKeys,
        lookup);
  }
}
