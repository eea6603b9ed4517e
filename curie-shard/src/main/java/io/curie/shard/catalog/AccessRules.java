package io.curie.shard.catalog;

import io.curie.crdt.Restriction;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.TextFunction;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a {@link Credential}. Requests and the catalog have them as these members:
 *
 * <pre>
 * "where": {FIELD: VALUE | {"in": [VALUE, ...]} | {"claim": NAME}, ...}
 * "hidden_fields": [FIELD, ...]
 * "group": NAME
 * </pre>
 *
 * @param restriction has a limit without values for each field of {@code claimsByField}
 * @param group if not null, the credential has no token, and applies to the JWTs of this group
 * @param claimsByField the claims of such a JWT that hold the values of limits
 */
public record AccessRules(
    Restriction restriction, @Nullable String group, Map<FieldPath, String> claimsByField) {
  public static final AccessRules NONE = new AccessRules(Restriction.NONE, null, Map.of());

  /** Each write logs its restriction, and each read sends it to the shards that it asks. */
  public static final int MAX_RESTRICTION_BYTES = 16 << 10;

  private static final int MAX_NAME_LENGTH = 256;

  /**
   * Reads the three members of {@code members}, and ignores all others.
   *
   * @throws CurieException if one is invalid
   */
  public static AccessRules parse(Map<String, Value> members) {
    List<Restriction.Limit> limits = new ArrayList<>();
    Map<FieldPath, String> claimsByField = new TreeMap<>();
    List<FieldPath> hiddenFields = parseHiddenFields(members.get("hidden_fields"));
    parseWhere(members.get("where"))
        .forEach(
            (field, condition) -> {
              if (hiddenFields.stream().anyMatch(field::startsWith)) {
                throw CurieException.invalidRequest(
                    "field " + field + " of where must not be hidden");
              }
              if (TextFunction.find(field) != null) {
                throw CurieException.invalidRequest("a token's where cannot name a function");
              }
              Value claim = findOnlyMember(condition, "claim");
              if (claim != null) {
                claimsByField.put(field, parseName("claim", claim));
              }
              limits.add(
                  new Restriction.Limit(field, claim == null ? parseValues(condition) : List.of()));
            });
    Value group = members.get("group");
    if (group == null && !claimsByField.isEmpty()) {
      throw CurieException.invalidRequest("a claim in where needs group");
    }
    var restriction = new Restriction(List.copyOf(limits), hiddenFields);
    var encoded = new ByteWriter();
    restriction.encode(encoded);
    if (encoded.size() > MAX_RESTRICTION_BYTES) {
      throw CurieException.tooLarge(
          "where and hidden_fields have more than " + MAX_RESTRICTION_BYTES + " bytes");
    }
    return new AccessRules(
        restriction, group == null ? null : parseName("group", group), claimsByField);
  }

  /** Returns the members that {@link #parse} reads, without the empty ones. */
  public Map<String, Object> toMembers() {
    Map<String, Object> where = new TreeMap<>();
    for (Restriction.Limit limit : restriction.limits()) {
      String claim = claimsByField.get(limit.field());
      where.put(
          limit.field().toString(),
          claim == null ? Map.of("in", limit.values()) : Map.of("claim", claim));
    }
    Map<String, Object> members = new TreeMap<>();
    if (restriction.limitsRecords()) {
      members.put("where", where);
    }
    if (restriction.hidesFields()) {
      members.put(
          "hidden_fields", restriction.hiddenFields().stream().map(FieldPath::toString).toList());
    }
    if (group != null) {
      members.put("group", group);
    }
    return members;
  }

  private static Map<FieldPath, Value> parseWhere(@Nullable Value where) {
    if (where == null) {
      return Map.of();
    }
    if (!(where instanceof Value.ObjectValue object)
        || object.members().isEmpty()
        || object.members().size() > Limits.MAX_INDEX_FIELD_COUNT) {
      throw CurieException.invalidRequest(
          "where must be an object with 1 to " + Limits.MAX_INDEX_FIELD_COUNT + " fields");
    }
    Map<FieldPath, Value> conditions = new TreeMap<>();
    object.members().forEach((name, condition) -> conditions.put(FieldPath.parse(name), condition));
    if (conditions.size() < object.members().size()) {
      throw CurieException.invalidRequest("where names the same field twice");
    }
    return conditions;
  }

  private static List<Value> parseValues(Value condition) {
    List<Value> values =
        findOnlyMember(condition, "in") instanceof Value.ArrayValue array
            ? array.elements()
            : List.of(condition);
    if (values.isEmpty() || !values.stream().allMatch(Value::isScalar)) {
      throw CurieException.invalidRequest(
          "a condition of a token's where must be a scalar, an object with a non-empty in, or an object with claim");
    }
    return values.stream().distinct().sorted(Value::compareScalars).toList();
  }

  private static List<FieldPath> parseHiddenFields(@Nullable Value names) {
    if (names == null) {
      return List.of();
    }
    if (!(names instanceof Value.ArrayValue array)
        || !array.elements().stream().allMatch(Value.StringValue.class::isInstance)) {
      throw CurieException.invalidRequest("hidden_fields must be an array of strings");
    }
    List<FieldPath> fields =
        FieldPath.parseAll(array.elements().stream().map(Value::asString).toList());
    if (fields.stream().anyMatch(field -> field.segments().size() > 1)) {
      throw CurieException.invalidRequest(
          "hidden_fields must be top-level fields; hide a member with its whole object");
    }
    return fields.stream().distinct().sorted().toList();
  }

  private static String parseName(String parameter, Value value) {
    if (value instanceof Value.StringValue(String name)
        && !name.isEmpty()
        && name.length() <= MAX_NAME_LENGTH) {
      return name;
    }
    throw CurieException.invalidRequest(
        parameter + " must be a string of 1 to " + MAX_NAME_LENGTH + " characters");
  }

  private static @Nullable Value findOnlyMember(Value value, String name) {
    return value instanceof Value.ObjectValue object && object.members().size() == 1
        ? object.members().get(name)
        : null;
  }
}
