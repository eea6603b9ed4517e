package io.curie.shard.catalog;

import io.curie.crdt.Restriction;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Combines the credentials of a user's groups into the one that authorizes a request. */
public final class GroupCredentials {
  private static final Comparator<Credential> HIGHEST_ROLE =
      Comparator.comparing(Credential::role).reversed();

  /** A limit without values, whose claim the JWT lacks, permits no record. */
  private static final Comparator<Credential> LEAST_RESTRICTED =
      Comparator.comparing(
              (Credential credential) ->
                  credential.getRestriction().limits().stream()
                      .anyMatch(limit -> limit.values().isEmpty()))
          .thenComparingInt(credential -> credential.getRestriction().limits().size())
          .thenComparingInt(credential -> credential.getRestriction().hiddenFields().size())
          .thenComparing(HIGHEST_ROLE)
          .thenComparing(Credential::name)
          .thenComparing(Credential::tokenHash);

  private GroupCredentials() {}

  /**
   * Returns the least restricted of the {@code credentials} that permit a request. It has the
   * values of all others of those that differ from it only in the values of their one limit, so it
   * permits nothing that none of them permits. If none permits the request, it returns the one with
   * the highest role for {@code table}, or null if there is no credential.
   *
   * @param table null for a request about the whole cluster
   * @param claimReader returns the values of one of the user's claims, which may be none
   */
  public static @Nullable Credential combine(
      List<Credential> credentials,
      @Nullable String table,
      Predicate<Credential> permitsRequest,
      Function<String, List<Value>> claimReader) {
    List<Credential> resolved =
        credentials.stream().map(credential -> resolveClaims(credential, claimReader)).toList();
    List<Credential> sorted =
        resolved.stream().filter(permitsRequest).sorted(LEAST_RESTRICTED).toList();
    if (sorted.isEmpty()) {
      return resolved.stream()
          .min(
              Comparator.comparing((Credential each) -> !each.allows(Role.COUNT, table))
                  .thenComparing(HIGHEST_ROLE)
                  .thenComparing(LEAST_RESTRICTED))
          .orElse(null);
    }
    Credential first = sorted.getFirst();
    if (first.getRestriction().limits().size() != 1) {
      return first;
    }
    FieldPath field = first.getRestriction().limits().getFirst().field();
    Set<Value> values = new LinkedHashSet<>();
    Set<String> names = new LinkedHashSet<>();
    for (Credential other : sorted) {
      List<Restriction.Limit> limits = other.getRestriction().limits();
      if ((other.role() == Role.COUNT) == (first.role() == Role.COUNT)
          && other.fields().equals(first.fields())
          && other.getRestriction().hiddenFields().equals(first.getRestriction().hiddenFields())
          && limits.size() == 1
          && limits.getFirst().field().equals(field)) {
        values.addAll(limits.getFirst().values());
        names.add(other.name());
      }
    }
    return replaceLimits(
        first, String.join("+", names), List.of(new Restriction.Limit(field, List.copyOf(values))));
  }

  private static Credential resolveClaims(
      Credential credential, Function<String, List<Value>> claimReader) {
    List<Restriction.Limit> limits = new ArrayList<>();
    for (Restriction.Limit limit : credential.getRestriction().limits()) {
      String claim = credential.rules().claimsByField().get(limit.field());
      limits.add(
          claim == null ? limit : new Restriction.Limit(limit.field(), claimReader.apply(claim)));
    }
    return replaceLimits(credential, credential.name(), limits);
  }

  private static Credential replaceLimits(
      Credential credential, String name, List<Restriction.Limit> limits) {
    var restriction = new Restriction(limits, credential.getRestriction().hiddenFields());
    return new Credential(
        name,
        credential.role(),
        credential.tables(),
        credential.fields(),
        credential.tokenHash(),
        new AccessRules(restriction, credential.rules().group(), Map.of()));
  }
}
