package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import io.curie.server.json.JsonValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The JSON form of a record: that of the HTTP API, with the types of sets and counters. */
final class RecordJson {
  static final String KEY = "key";
  static final String FIELDS = "fields";
  static final String CONTEXT = "context";

  private static final String TYPES = "types";
  private static final String CONFLICTS = "conflicts";
  private static final String SHARED = "shared";
  private static final String DELETED_CONCURRENTLY = "deleted_concurrently";
  private static final Set<String> MEMBERS =
      Set.of(
          KEY,
          FIELDS,
          TYPES,
          CONFLICTS,
          SHARED,
          DELETED_CONCURRENTLY,
          ExportBase.NAME,
          CONTEXT,
          "version");
  private static final Value EMPTY_OBJECT = new Value.ObjectValue(Map.of());

  private RecordJson() {}

  /** Parses {@code text}, which is one line or cell. */
  static Value parseValue(String text) {
    try {
      return JsonValues.parse(ByteBuffer.wrap(text.getBytes(UTF_8)));
    } catch (CurieException e) {
      throw CurieException.invalidRequest(
          e.getMessage().replaceFirst("^body", "the text").replace("line 1, column", "character"));
    }
  }

  static String formatValue(Value value) {
    return generate(json -> JsonValues.write(value, json));
  }

  /** Returns the object for {@code content}, without a member for a null argument. */
  static String format(@Nullable String key, RecordContent content, @Nullable ExportBase base) {
    // The paths ascend, so the members need no sorting.
    Map<String, Object> fields = new LinkedHashMap<>();
    Map<String, Object> types = new HashMap<>();
    Map<String, Object> conflicts = new HashMap<>();
    FieldPath lastAdded = null;
    for (Map.Entry<FieldPath, List<TypedValue>> field : content.fields().entrySet()) {
      FieldPath path = field.getKey();
      TypedValue displayed = field.getValue().getFirst();
      if (lastAdded == null || !path.startsWith(lastAdded)) {
        addNested(fields, path, displayed.value());
        lastAdded = path;
      }
      if (displayed.type() != TypedValue.Type.PLAIN
          && !RecordContent.isHidden(content.fields(), path)) {
        types.put(path.toString(), formatType(displayed));
      }
      if (field.getValue().size() > 1) {
        conflicts.put(path.toString(), field.getValue().stream().map(RecordJson::toMap).toList());
      }
    }
    return generate(
        json -> {
          json.writeStartObject();
          if (key != null) {
            json.writeStringField(KEY, key);
          }
          json.writeFieldName(FIELDS);
          writeNested(fields, json);
          if (!types.isEmpty()) {
            writeMember(TYPES, types, json);
          }
          if (!conflicts.isEmpty()) {
            writeMember(CONFLICTS, conflicts, json);
          }
          if (!content.sharedPaths().isEmpty()) {
            json.writeFieldName(SHARED);
            JsonValues.write(
                Value.from(content.sharedPaths().stream().map(FieldPath::toString).toList()), json);
          }
          if (content.deletedConcurrently()) {
            json.writeBooleanField(DELETED_CONCURRENTLY, true);
          }
          if (base != null) {
            json.writeStringField(ExportBase.NAME, base.format());
          }
          json.writeEndObject();
        });
  }

  /** Reads what {@link #format} or the HTTP API wrote, except for the key and base. */
  static RecordContent parse(Value record) {
    Map<String, Value> members = toMembers("a record", record);
    if (!MEMBERS.containsAll(members.keySet())) {
      throw CurieException.invalidRequest(
          "an exported record has only the members key, fields, types, conflicts, shared, _base and"
              + " deleted_concurrently; to import every member as a field, set --key");
    }
    SortedMap<FieldPath, List<TypedValue>> fields = listLeaves(getMembers(members, FIELDS));
    getMembers(members, TYPES)
        .forEach(
            (name, type) -> {
              List<TypedValue> values = fields.get(FieldPath.parseWithEmptySegments(name));
              if (values == null) {
                throw CurieException.invalidRequest(
                    "types names " + name + ", which fields lacks; remove it from both");
              }
              var value = new TypedValue(parseType(type), values.getFirst().value());
              fields.put(FieldPath.parseWithEmptySegments(name), List.of(value));
            });
    var root = new Value.ObjectValue(getMembers(members, FIELDS));
    Set<FieldPath> conflictPaths =
        getMembers(members, CONFLICTS).keySet().stream()
            .map(FieldPath::parseWithEmptySegments)
            .collect(Collectors.toSet());
    // An ancestor's name sorts before those of its descendants.
    new TreeMap<>(getMembers(members, CONFLICTS))
        .forEach(
            (name, candidates) -> {
              FieldPath path = FieldPath.parseWithEmptySegments(name);
              List<TypedValue> values = parseCandidates(candidates);
              if (values.size() < 2
                  || !(RecordContent.isHidden(fields, path)
                      || isDisplayed(values.getFirst().value(), path, root, conflictPaths))) {
                throw CurieException.invalidRequest(
                    "conflicts of %s must list several values, first the one in fields; to resolve the conflict, remove it"
                        .formatted(name));
              }
              fields.put(path, values);
            });
    fields.values().removeIf(ColumnType::isEmptySet);
    SortedSet<FieldPath> sharedPaths = new TreeSet<>();
    for (Value name : members.getOrDefault(SHARED, new Value.ArrayValue(List.of())).asList()) {
      sharedPaths.add(FieldPath.parseWithEmptySegments(name.asString()));
    }
    return new RecordContent(
        fields, members.getOrDefault(DELETED_CONCURRENTLY, Value.FALSE).asBoolean(), sharedPaths);
  }

  /** A large conflict inside another one lists its displayed object as empty. */
  private static boolean isDisplayed(
      Value listed, FieldPath path, Value.ObjectValue root, Set<FieldPath> conflictPaths) {
    Value displayed = root.get(path);
    return listed.equals(displayed)
        || (listed.equals(EMPTY_OBJECT)
            && displayed instanceof Value.ObjectValue
            && FieldPaths.listPrefixes(path).stream().filter(conflictPaths::contains).count() > 1);
  }

  static SortedMap<FieldPath, List<TypedValue>> listLeaves(Map<String, Value> members) {
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    members.forEach(
        (name, value) ->
            RecordContent.addLeaves(FieldPath.of(name), TypedValue.plain(value), fields));
    return fields;
  }

  static Map<String, Value> toMembers(String name, Value value) {
    if (value instanceof Value.ObjectValue object) {
      return object.members();
    }
    throw CurieException.invalidRequest(name + " must be a JSON object");
  }

  private static Map<String, Value> getMembers(Map<String, Value> parent, String name) {
    return toMembers(name, parent.getOrDefault(name, EMPTY_OBJECT));
  }

  private static List<TypedValue> parseCandidates(Value candidates) {
    List<TypedValue> values = new ArrayList<>();
    for (Value candidate : candidates.asList()) {
      Map<String, Value> members = toMembers("each value of a conflict", candidate);
      Value value = members.get("value");
      Value type = members.get("type");
      if (value == null) {
        throw CurieException.invalidRequest("a value of a conflict lacks the member value");
      }
      values.add(type == null ? TypedValue.plain(value) : new TypedValue(parseType(type), value));
    }
    return values;
  }

  private static TypedValue.Type parseType(Value name) {
    return switch (name.asString()) {
      case "set" -> TypedValue.Type.SET;
      case "counter" -> TypedValue.Type.COUNTER;
      default -> throw CurieException.invalidRequest("a type must be set or counter");
    };
  }

  private static String formatType(TypedValue value) {
    return value.type().name().toLowerCase(Locale.ROOT);
  }

  private static Map<String, Object> toMap(TypedValue value) {
    return value.type() == TypedValue.Type.PLAIN
        ? Map.of("value", value.value())
        : Map.of("value", value.value(), "type", formatType(value));
  }

  @SuppressWarnings("unchecked") // Ancestors hold only maps that this method created.
  private static void addNested(Map<String, Object> root, FieldPath path, Value value) {
    Map<String, Object> parent = root;
    for (String name : path.segments().subList(0, path.segments().size() - 1)) {
      parent = (Map<String, Object>) parent.computeIfAbsent(name, _ -> new LinkedHashMap<>());
    }
    parent.put(path.segments().getLast(), value);
  }

  /** Writes a {@link Value}, or a map that {@link #addNested} has filled. */
  private static void writeNested(Object member, JsonGenerator json) throws IOException {
    if (member instanceof Map<?, ?> members) {
      json.writeStartObject();
      for (Map.Entry<?, ?> child : members.entrySet()) {
        json.writeFieldName((String) child.getKey());
        writeNested(child.getValue(), json);
      }
      json.writeEndObject();
    } else {
      JsonValues.write((Value) member, json);
    }
  }

  private static void writeMember(String name, Map<String, Object> members, JsonGenerator json)
      throws IOException {
    json.writeFieldName(name);
    JsonValues.write(Value.from(members), json);
  }

  private interface JsonContent {
    void writeTo(JsonGenerator json) throws IOException;
  }

  private static String generate(JsonContent jsonContent) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonValues.createGenerator(output)) {
      jsonContent.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(UTF_8);
  }
}
