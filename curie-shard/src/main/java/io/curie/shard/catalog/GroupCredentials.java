package io.curie.shard.catalog;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.curie.crdt.Restriction;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the credentials of a user's groups into the one that authorizes a request. */
public final class GroupCredentials {
  private static final int MAX_NAME_LENGTH = 256;

  private static final Comparator<Credential> HIGHEST_ROLE =
      Comparator.comparing(Credential::role).reversed();

  /** Reads and writes share it, so that both find the same writing group for a record. */
  private static final Comparator<Credential> MEMBER_ORDER =
      Comparator.comparingInt((Credential each) -> each.getRestriction().hiddenFields().size())
          .thenComparingInt(each -> each.getRestriction().limits().size())
          .thenComparing(HIGHEST_ROLE)
          .thenComparing(Credential::name)
          .thenComparing(Credential::tokenHash);

  /** Credentials with equal keys differ only in the values of their one limit, and in name. */
  private record MergeKey(
      boolean isCountOnly,
      List<FieldPath> fields,
      List<FieldPath> hiddenFields,
      FieldPath limitedField) {}

  /**
   * The permissions of a user for one request.
   *
   * @param credential null if the user has no group with permissions
   * @param omitsRecords whether the request could match records of a group with role {@code count}
   *     that {@code credential} lacks
   */
  public record Combination(@Nullable Credential credential, boolean omitsRecords) {}

  private GroupCredentials() {}

  /**
   * Returns the union of the {@code credentials} that are eligible for a request, which permits
   * nothing that none of them permits. A credential with role {@code count} that must suppress
   * small counts joins no higher role, because the difference of two counts would reveal them. If
   * none is eligible, it returns the one with the highest role for {@code table}.
   *
   * @param table null for a request about the whole cluster
   * @param where the request's conditions; a limit that follows from them restricts nothing
   * @param permitsRequest decides among those with equally many other limits
   * @param isExact whether a credential with role {@code count} gets the whole response
   * @param claimReader returns the values of one of the user's claims, which may be none
   */
  public static Combination combine(
      List<Credential> credentials,
      @Nullable String table,
      Where where,
      Predicate<Credential> isEligible,
      Predicate<Credential> permitsRequest,
      Predicate<Credential> isExact,
      Function<String, List<Value>> claimReader) {
    Comparator<Credential> precedence = createPrecedence(where, permitsRequest);
    List<Credential> resolved =
        credentials.stream()
            .map(credential -> resolveClaims(credential, claimReader))
            .sorted(HIGHEST_ROLE.thenComparing(Credential::name))
            .toList();
    List<Credential> eligible = resolved.stream().filter(isEligible).toList();
    if (eligible.isEmpty()) {
      return new Combination(
          resolved.stream()
              .min(
                  Comparator.comparing((Credential each) -> !each.allows(Role.COUNT, table))
                      .thenComparing(HIGHEST_ROLE)
                      .thenComparing(precedence))
              .orElse(null),
          false);
    }
    List<Credential> merged = mergeGroups(eligible, precedence);
    List<Credential> readers = merged.stream().filter(each -> each.role() != Role.COUNT).toList();
    Credential first =
        merged.stream()
            .filter(each -> each.role() != Role.COUNT || includesRecords(each, merged, where))
            .findFirst()
            .orElse(merged.getFirst());
    if (first.role() == Role.COUNT && includesRecords(first, merged, where)) {
      return new Combination(first, false);
    }
    List<Credential> exact =
        merged.stream().filter(each -> each.role() != Role.COUNT || isExact.test(each)).toList();
    List<Credential> suppressing = listUncovered(merged, exact, where);
    List<Credential> counters =
        Stream.concat(suppressing.stream(), exact.stream())
            .filter(each -> each.role() == Role.COUNT)
            .toList();
    if (!suppressing.isEmpty() && listUncovered(readers, counters, where).isEmpty()) {
      return new Combination(createUnion(intersectFields(counters), counters), false);
    }
    if (readers.isEmpty()) {
      return new Combination(createUnion(exact.isEmpty() ? first : exact.getFirst(), exact), false);
    }
    List<Credential> members = new ArrayList<>();
    // Contexts and entity tags hold only for writes with the hidden fields of their read.
    if (readers.stream().map(each -> each.getRestriction().hiddenFields()).distinct().count() > 1) {
      members.addAll(
          mergeGroups(
              eligible.stream().filter(each -> each.allows(Role.WRITE, table)).toList(),
              MEMBER_ORDER));
    }
    readers.stream()
        .sorted(
            Comparator.comparing((Credential each) -> !permitsRequest.test(each))
                .thenComparing(MEMBER_ORDER))
        .forEach(members::add);
    exact.stream().filter(each -> each.role() == Role.COUNT).forEach(members::add);
    return new Combination(createUnion(first, members), !suppressing.isEmpty());
  }

  /** Returns the {@code credentials} with records for {@code where} that no {@code others} has. */
  private static List<Credential> listUncovered(
      List<Credential> credentials, List<Credential> others, Where where) {
    Set<Credential> otherSet = Sets.newIdentityHashSet();
    otherSet.addAll(others);
    return credentials.stream()
        .filter(each -> !otherSet.contains(each))
        .filter(each -> !permitsNoRecord(each.getRestriction()))
        .filter(each -> !each.getRestriction().contradicts(where))
        .filter(
            each ->
                others.stream().noneMatch(other -> includesRecords(other, List.of(each), where)))
        .toList();
  }

  /** Returns the first of {@code counters}, with only the fields that each of them may list. */
  private static Credential intersectFields(List<Credential> counters) {
    Credential first = counters.getFirst();
    return new Credential(
        first.name(),
        first.role(),
        first.tables(),
        first.fields().stream()
            .filter(field -> counters.stream().allMatch(each -> each.mayListValues(field)))
            .toList(),
        first.tokenHash(),
        first.rules());
  }

  private static List<Credential> mergeGroups(
      List<Credential> credentials, Comparator<Credential> precedence) {
    Map<Object, List<Credential>> mergeable = new LinkedHashMap<>();
    credentials.forEach(
        each -> mergeable.computeIfAbsent(getMergeKey(each), _ -> new ArrayList<>()).add(each));
    return mergeable.values().stream()
        .map(GroupCredentials::mergeValues)
        .sorted(precedence)
        .toList();
  }

  private static boolean includesRecords(Credential outer, List<Credential> others, Where where) {
    Restriction remaining = outer.getRestriction().withoutLimitsOf(where);
    return others.stream()
        .map(Credential::getRestriction)
        .allMatch(each -> permitsNoRecord(each) || remaining.includesRecordsOf(each));
  }

  /** The result has the role of {@code first}, and the names of the members that it needs. */
  private static Credential createUnion(Credential first, List<Credential> members) {
    List<Credential> effective =
        members.stream().filter(each -> !permitsNoRecord(each.getRestriction())).toList();
    if (effective.isEmpty()) {
      return first;
    }
    List<Restriction> restrictions = effective.stream().map(Credential::getRestriction).toList();
    Restriction union = Restriction.createUnion(restrictions);
    Map<Restriction, String> namesByRestriction = new HashMap<>();
    effective.forEach(each -> namesByRestriction.putIfAbsent(each.getRestriction(), each.name()));
    String name = joinNames(union.listMembers().stream().map(namesByRestriction::get));
    return replaceRestriction(first, name, union);
  }

  /** Each audit event and history entry has the result, so it is truncated. */
  private static String joinNames(Stream<String> names) {
    return Ascii.truncate(
        names.distinct().collect(Collectors.joining("+")), MAX_NAME_LENGTH, "...");
  }

  /** A limit has no values if the JWT lacks its claim. */
  private static boolean permitsNoRecord(Restriction restriction) {
    return restriction.limits().stream().anyMatch(limit -> limit.values().isEmpty());
  }

  private static Comparator<Credential> createPrecedence(
      Where where, Predicate<Credential> permitsRequest) {
    return Comparator.comparing((Credential each) -> permitsNoRecord(each.getRestriction()))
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
        joinNames(credentials.stream().map(Credential::name)),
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
    return replaceRestriction(
        credential, name, new Restriction(limits, credential.getRestriction().hiddenFields()));
  }

  private static Credential replaceRestriction(
      Credential credential, String name, Restriction restriction) {
    return new Credential(
        name,
        credential.role(),
        credential.tables(),
        credential.fields(),
        credential.tokenHash(),
        new AccessRules(restriction, credential.rules().group(), Map.of()));
  }
}
