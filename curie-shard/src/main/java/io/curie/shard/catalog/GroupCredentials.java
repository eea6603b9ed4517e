package io.curie.shard.catalog;

import io.curie.crdt.Restriction;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Combines the credentials of a user's groups into the one that authorizes a request. */
public final class GroupCredentials {
  private static final Comparator<Credential> HIGHEST_ROLE =
      Comparator.comparing(Credential::role).reversed();

  /** Credentials with equal keys differ only in the values of their one limit, and in name. */
  private record MergeKey(
      boolean isCountOnly,
      List<FieldPath> fields,
      List<FieldPath> hiddenFields,
      FieldPath limitedField) {}

  private GroupCredentials() {}

  /**
   * Returns the least restricted of the {@code credentials} that are eligible for a request. It has
   * the values of all other eligible ones that differ from it only in the values of their one
   * limit, so it permits nothing that none of them permits. If none is eligible, it returns the one
   * with the highest role for {@code table}, or null if there is no credential.
   *
   * @param table null for a request about the whole cluster
   * @param where the request's conditions; a limit that follows from them restricts nothing
   * @param permitsRequest decides among those with equally many other limits
   * @param claimReader returns the values of one of the user's claims, which may be none
   */
  public static @Nullable Credential combine(
      List<Credential> credentials,
      @Nullable String table,
      Where where,
      Predicate<Credential> isEligible,
      Predicate<Credential> permitsRequest,
      Function<String, List<Value>> claimReader) {
    Comparator<Credential> precedence = createPrecedence(where, permitsRequest);
    List<Credential> resolved =
        credentials.stream()
            .map(credential -> resolveClaims(credential, claimReader))
            .sorted(HIGHEST_ROLE.thenComparing(Credential::name))
            .toList();
    Map<Object, List<Credential>> mergeable = new LinkedHashMap<>();
    resolved.stream()
        .filter(isEligible)
        .forEach(
            each -> mergeable.computeIfAbsent(getMergeKey(each), _ -> new ArrayList<>()).add(each));
    return mergeable.values().stream()
        .map(GroupCredentials::mergeValues)
        .min(precedence)
        .or(
            () ->
                resolved.stream()
                    .min(
                        Comparator.comparing((Credential each) -> !each.allows(Role.COUNT, table))
                            .thenComparing(HIGHEST_ROLE)
                            .thenComparing(precedence)))
        .orElse(null);
  }

  /** A limit without values, whose claim the JWT lacks, permits no record. */
  private static Comparator<Credential> createPrecedence(
      Where where, Predicate<Credential> permitsRequest) {
    return Comparator.comparing(
            (Credential each) ->
                each.getRestriction().limits().stream().anyMatch(limit -> limit.values().isEmpty()))
        .thenComparingInt(each -> each.getRestriction().withoutLimitsOf(where).limits().size())
        .thenComparing(each -> !permitsRequest.test(each))
        .thenComparing(each -> each.role() == Role.COUNT)
        .thenComparingInt(each -> each.getRestriction().hiddenFields().size())
        .thenComparing(HIGHEST_ROLE)
        .thenComparing(Credential::name)
        .thenComparing(Credential::tokenHash);
  }

  private static Object getMergeKey(Credential credential) {
    Restriction restriction = credential.getRestriction();
    return restriction.limits().size() == 1
        ? new MergeKey(
            credential.role() == Role.COUNT,
            credential.fields(),
            restriction.hiddenFields(),
            restriction.limits().getFirst().field())
        : credential.tokenHash();
  }

  private static Credential mergeValues(List<Credential> credentials) {
    Credential first = credentials.getFirst();
    if (first.getRestriction().limits().size() != 1) {
      return first;
    }
    List<Value> values =
        credentials.stream()
            .flatMap(each -> each.getRestriction().limits().getFirst().values().stream())
            .distinct()
            .toList();
    return replaceLimits(
        first,
        credentials.stream().map(Credential::name).distinct().collect(Collectors.joining("+")),
        List.of(new Restriction.Limit(first.getRestriction().limits().getFirst().field(), values)));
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
