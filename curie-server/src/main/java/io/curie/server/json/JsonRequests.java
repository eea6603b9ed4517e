package io.curie.server.json;

import io.curie.protocol.Condition;
import io.curie.protocol.CurieException;
import io.curie.protocol.DateBucket;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Limits;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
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
      List.of("where", "filter", "include_conflicts", "group_by");
  private static final List<String> CONDITION_MEMBERS = List.of("gt", "gte", "lt", "lte", "in");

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

  public static Request.PutTable parseTableDefinition(String table, Value body) {
    var object = new JsonObject("body", body, List.of("require_context"));
    return new Request.PutTable(table, object.findFlag("require_context"));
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
    return new Request.Count(
        table,
        index,
        groupings.stream().map(JsonRequests::parseGrouping).toList(),
        parseSelection(object));
  }

  private static Grouping parseGrouping(Value value) {
    if (value instanceof Value.StringValue(String field)) {
      return Grouping.of(field);
    }
    if (value instanceof Value.ObjectValue) {
      var object = new JsonObject("group_by", value, List.of("field", "bucket"));
      String field = JsonObject.toString("field", object.get("field"));
      String bucket = object.findString("bucket");
      return bucket == null ? Grouping.of(field) : Grouping.of(field, DateBucket.parse(bucket));
    }
    throw CurieException.invalidRequest(
        "group_by must be a string, an object with field and bucket, or an array of those");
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
    var object = new JsonObject("condition of where", value, CONDITION_MEMBERS);
    Map<String, Value> operands = value.asMap();
    if (!operands.containsKey("in")) {
      return new Condition.Range(
          parseBound(operands, "gt", "gte"), parseBound(operands, "lt", "lte"));
    }
    if (operands.size() > 1) {
      throw CurieException.invalidRequest("in cannot be combined with a range");
    }
    return new Condition.In(JsonObject.toList("in", object.get("in")));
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
