package io.curie.server.json;

import com.google.common.primitives.Ints;
import io.curie.protocol.Condition;
import io.curie.protocol.CurieException;
import io.curie.protocol.DateBucket;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.Grouping;
import io.curie.protocol.Limits;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts request bodies. Each method throws {@link CurieException} naming the faulty member. */
public final class JsonRequests {
  private static final List<String> QUERY_MEMBERS =
      List.of(
          "where",
          "filter",
          "include_conflicts",
          "limit",
          "cursor",
          "fields",
          "omit_context",
          "order");
  private static final List<String> COUNT_MEMBERS =
      List.of("where", "filter", "include_conflicts", "group_by", "aggregate", "top");
  private static final List<String> RANGE_MEMBERS = List.of("gt", "gte", "lt", "lte");
  private static final List<String> CONDITION_MEMBERS =
      List.of(
          "gt",
          "gte",
          "lt",
          "lte",
          "in",
          "ne",
          "prefix",
          "exists",
          "similar",
          "max_edits",
          "group",
          "bucket",
          "bounds");

  private JsonRequests() {}

  /** Checks the body of an operation that takes no members. */
  public static void checkEmpty(Value body) {
    new JsonObject("body", body, List.of());
  }

  public static Request.MultiGet parseMultiGet(String table, Value body) {
    var object = new JsonObject("body", body, List.of("keys", "fields", "omit_context"));
    return new Request.MultiGet(
        table,
        JsonObject.toStrings("keys", object.get("keys")),
        object.findPaths("fields"),
        object.getFlag("omit_context"));
  }

  public static SnapshotRequest.Open parseOpenSnapshot(Value body) {
    Value lease = new JsonObject("body", body, List.of("lease_s")).find("lease_s");
    return new SnapshotRequest.Open(
        lease == null
            ? SnapshotRequest.DEFAULT_LEASE_SECONDS
            : Ints.saturatedCast(JsonObject.toLong("lease_s", lease)));
  }

  public static Request.PutTable parseTableDefinition(String table, Value body) {
    var object =
        new JsonObject("body", body, List.of("require_context", "field_types", "history_days"));
    Value historyDays = object.find("history_days");
    Map<FieldPath, FieldType> types = new HashMap<>();
    object
        .getMap("field_types")
        .forEach(
            (name, type) ->
                types.put(
                    FieldPath.parse(name),
                    FieldType.parse(JsonObject.toString("each member of field_types", type))));
    return new Request.PutTable(
        table,
        object.findFlag("require_context"),
        object.find("field_types") == null ? null : types,
        historyDays == null
            ? null
            : Ints.saturatedCast(JsonObject.toLong("history_days", historyDays)));
  }

  public static Request.PutIndex parseIndexDefinition(String table, String index, Value body) {
    Value fields = new JsonObject("body", body, List.of("fields")).get("fields");
    return new Request.PutIndex(
        table, index, FieldPath.parseAll(JsonObject.toStrings("fields", fields)));
  }

  public static Request.Query parseQuery(String table, String index, Value body) {
    var object = new JsonObject("body", body, QUERY_MEMBERS);
    String order = object.findString("order");
    return new Request.Query(
        table,
        index,
        parseSelection(object),
        order == null ? Order.ANY : Order.parse(order),
        parseLimit(object.find("limit")),
        object.findOpaque("cursor"),
        object.findPaths("fields"),
        object.getFlag("omit_context"));
  }

  public static Request.Count parseCount(String table, String index, Value body) {
    var object = new JsonObject("body", body, COUNT_MEMBERS);
    List<Value> groupings =
        switch (object.find("group_by")) {
          case null -> List.of();
          case Value.ArrayValue array -> array.elements();
          case Value single -> List.of(single);
        };
    String aggregated = object.findString("aggregate");
    return new Request.Count(
        table,
        index,
        groupings.stream().map(JsonRequests::parseGrouping).toList(),
        parseSelection(object),
        aggregated == null ? null : FieldPath.parse(aggregated),
        parsePositive(object, "top", 0));
  }

  private static Grouping parseGrouping(Value value) {
    if (value instanceof Value.StringValue(String field)) {
      return Grouping.of(field);
    }
    if (value instanceof Value.ObjectValue) {
      var object = new JsonObject("group_by", value, List.of("field", "bucket", "bounds"));
      String field = JsonObject.toString("field", object.get("field"));
      return new Grouping(FieldPath.parse(field), parseBucket(object), parseBounds(object));
    }
    throw CurieException.invalidRequest(
        "group_by must be a string, an object with field and bucket or bounds, or an array of those");
  }

  private static Where parseSelection(JsonObject body) {
    Where where = parseWhere(body.getMap("where")).andFilter(parseWhere(body.getMap("filter")));
    return body.getFlag("include_conflicts") ? where.includeConflicts() : where;
  }

  /** Returns the page size that {@code value} asks for, or the default if it is null. */
  public static int parseLimit(@Nullable Value value) {
    long limit = value == null ? Limits.DEFAULT_PAGE_SIZE : JsonObject.toLong("limit", value);
    Limits.checkPageSize(limit);
    return (int) limit;
  }

  public static Where parseWhere(Map<String, Value> conditions) {
    Where where = Where.ALL;
    for (Map.Entry<String, Value> entry : conditions.entrySet()) {
      where = where.and(FieldPath.parse(entry.getKey()), parseCondition(entry.getValue()));
    }
    return where;
  }

  private static Condition parseCondition(Value value) {
    if (!(value instanceof Value.ObjectValue)) {
      return new Condition.Equal(value);
    }
    var object = new JsonObject("a condition", value, CONDITION_MEMBERS);
    Map<String, Value> operands = value.asMap();
    if (RANGE_MEMBERS.containsAll(operands.keySet())) {
      return new Condition.Range(
          parseBound(operands, "gt", "gte"), parseBound(operands, "lt", "lte"));
    }
    Value operand = operands.getOrDefault("ne", operands.getOrDefault("group", Value.NULL));
    // The members of an object are sorted by name.
    return switch (String.join(" ", operands.keySet())) {
      case "in" -> new Condition.In(JsonObject.toList("in", object.get("in")));
      case "ne" -> new Condition.NotEqual(operand);
      case "prefix" -> new Condition.Prefix(JsonObject.toString("prefix", object.get("prefix")));
      case "exists" -> new Condition.Exists(JsonObject.toFlag("exists", object.get("exists")));
      case "similar", "max_edits similar" ->
          new Condition.Similar(
              JsonObject.toString("similar", object.get("similar")),
              parsePositive(object, "max_edits", 1));
      case "bucket group", "bounds group" ->
          new Condition.InGroup(parseBucket(object), parseBounds(object), operand);
      default ->
          throw CurieException.invalidRequest(
              "a condition has a range or one of in, ne, prefix, exists, similar (with max_edits) and group (with bucket or bounds); they cannot be combined");
    };
  }

  private static @Nullable DateBucket parseBucket(JsonObject object) {
    String bucket = object.findString("bucket");
    return bucket == null ? null : DateBucket.parse(bucket);
  }

  private static List<Value> parseBounds(JsonObject object) {
    Value bounds = object.find("bounds");
    if (bounds != null && JsonObject.toList("bounds", bounds).isEmpty()) {
      throw CurieException.invalidRequest("bounds is empty");
    }
    return bounds == null ? List.of() : bounds.asList();
  }

  private static int parsePositive(JsonObject object, String name, int defaultCount) {
    Value value = object.find(name);
    if (value == null) {
      return defaultCount;
    }
    long count = JsonObject.toLong(name, value);
    if (count < 1) {
      throw CurieException.invalidRequest(name + " must be positive");
    }
    return Math.clamp(count, 1, Integer.MAX_VALUE);
  }

  private static Condition.@Nullable Bound parseBound(
      Map<String, Value> operands, String exclusiveName, String inclusiveName) {
    Value exclusive = operands.get(exclusiveName);
    Value inclusive = operands.get(inclusiveName);
    if (exclusive == null) {
      return inclusive == null ? null : new Condition.Bound(inclusive, true);
    }
    if (inclusive != null) {
      throw CurieException.invalidRequest(
          "range has both " + exclusiveName + " and " + inclusiveName);
    }
    return new Condition.Bound(exclusive, false);
  }
}
