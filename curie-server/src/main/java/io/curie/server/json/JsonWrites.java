package io.curie.server.json;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the bodies of writes. Each method throws {@link CurieException} naming the faulty
 * member.
 */
public final class JsonWrites {
  private static final List<String> UPDATE_MEMBERS =
      List.of(
          "set",
          "unset",
          "add",
          "remove",
          "increment",
          "form",
          "types",
          "discard",
          "keep",
          "event_time",
          "context",
          "require",
          "overwrite");
  private static final List<String> BULK_MEMBERS = List.of("operations", "atomic");
  private static final List<String> BULK_UPDATE_MEMBERS =
      Stream.concat(Stream.of("key", "delete", "erase"), UPDATE_MEMBERS.stream()).toList();
  private static final List<String> BULK_DELETE_MEMBERS =
      List.of("key", "delete", "context", "require", "overwrite");

  private JsonWrites() {}

  /** Parses an update, whose condition {@code applyHeaders} completes. */
  public static Update parseUpdate(Value body, UnaryOperator<WriteCondition> applyHeaders) {
    var object = new JsonObject("body", body, UPDATE_MEMBERS);
    return parseEdits(object, applyHeaders.apply(parseCondition(object)));
  }

  /** Returns the operations of a bulk's body, each for {@link #parseBulkOperation}. */
  public static List<Value> splitBulk(Value body) {
    Value member = new JsonObject("body", body, BULK_MEMBERS).get("operations");
    List<Value> operations = JsonObject.toList("operations", member);
    Limits.checkItemCount("operation count", operations.size());
    return operations;
  }

  public static boolean isAtomicBulk(Value body) {
    return new JsonObject("body", body, BULK_MEMBERS).getFlag("atomic");
  }

  public static Request.RecordWrite parseBulkOperation(String table, Value operation) {
    var object = new JsonObject("operation", operation, BULK_UPDATE_MEMBERS);
    String key = JsonObject.toString("key", object.get("key"));
    if (object.getFlag("erase")) {
      var _ = new JsonObject("operation with erase", operation, List.of("key", "erase"));
      return new Request.EraseRecord(table, key, null);
    }
    if (!object.getFlag("delete")) {
      return new Request.UpdateRecord(table, key, parseEdits(object, parseCondition(object)), null);
    }
    var deletion = new JsonObject("operation with delete", operation, BULK_DELETE_MEMBERS);
    return parseCondition(deletion).toDelete(table, key, null);
  }

  private static WriteCondition parseCondition(JsonObject object) {
    String requirement = object.findString("require");
    return new WriteCondition(
        object.findOpaque("context"),
        requirement == null ? Requirement.NONE : Requirement.parse(requirement),
        object.getFlag("overwrite"));
  }

  private static Update parseEdits(JsonObject object, WriteCondition condition) {
    Update.Builder update = Update.builder();
    forEachField(object, "set", update::set);
    forEachField(
        object,
        "add",
        (path, value) -> update.add(path, JsonObject.toList("each member of add", value)));
    forEachField(
        object,
        "remove",
        (path, value) -> update.remove(path, JsonObject.toList("each member of remove", value)));
    forEachField(
        object,
        "increment",
        (path, value) ->
            update.increment(path, JsonObject.toLong("each member of increment", value)));
    object
        .getMap("discard")
        .forEach(
            (name, value) ->
                update.discard(
                    FieldPath.parseWithEmptySegments(name),
                    JsonObject.toStrings("each member of discard", value)));
    List<FieldPath> unsetPaths = object.findPaths("unset");
    if (unsetPaths != null) {
      unsetPaths.forEach(update::unset);
    }
    parseForm(object.getMap("form"), object.getMap("types"), update);
    return update
        .keep(object.getFlag("keep"))
        .eventTime(parseEventTime(object.findString("event_time")))
        .context(condition.context())
        .require(condition.require())
        .overwrite(condition.overwrite())
        .build();
  }

  private static @Nullable Instant parseEventTime(@Nullable String text) {
    try {
      return text == null ? null : OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeException _) {
      throw CurieException.invalidRequest(
          "event_time must be a timestamp with an offset, such as 2027-01-07T09:30:00Z");
    }
  }

  private static void forEachField(
      JsonObject object, String member, BiConsumer<FieldPath, Value> action) {
    object.getMap(member).forEach((name, value) -> action.accept(FieldPath.parse(name), value));
  }

  private static void parseForm(
      Map<String, Value> inputs, Map<String, Value> types, Update.Builder update) {
    if (!inputs.keySet().containsAll(types.keySet())) {
      throw CurieException.invalidRequest("each member of types must be a member of form");
    }
    inputs.forEach(
        (name, value) ->
            update.formInput(FieldPath.parse(name), parseInput(value, parseType(types.get(name)))));
  }

  /** A type applies only to an absent field, for which a blank input does nothing. */
  private static TypedValue parseInput(Value value, TypedValue.Type type) {
    boolean isSet = type == TypedValue.Type.SET && value instanceof Value.ArrayValue;
    return FieldEdit.FormInput.isBlank(value) && !isSet
        ? TypedValue.plain(value)
        : new TypedValue(type, value);
  }

  private static TypedValue.Type parseType(@Nullable Value name) {
    if (name == null) {
      return TypedValue.Type.PLAIN;
    }
    return switch (JsonObject.toString("each member of types", name)) {
      case "set" -> TypedValue.Type.SET;
      case "counter" -> TypedValue.Type.COUNTER;
      default -> throw CurieException.invalidRequest("each member of types must be set or counter");
    };
  }
}
