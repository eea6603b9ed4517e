package io.curie.server.json;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Typed access to an object with a fixed set of members. A null member counts as absent. */
final class JsonObject {
  private static final int MAX_QUOTED_NAME_LENGTH = 64;

  private final Map<String, Value> members;

  /** Rejects {@code value} unless it is an object whose members are all in {@code knownNames}. */
  JsonObject(String parameter, Value value, Collection<String> knownNames) {
    members = toMap(parameter, value);
    for (String name : members.keySet()) {
      if (!knownNames.contains(name)) {
        throw CurieException.invalidRequest(
            parameter
                + " has the unknown member "
                + quoteName(name)
                + "; known members: "
                + knownNames);
      }
    }
  }

  @Nullable Value find(String name) {
    Value value = members.get(name);
    return value instanceof Value.NullValue ? null : value;
  }

  Value get(String name) {
    Value value = find(name);
    if (value == null) {
      throw CurieException.invalidRequest(name + " is required");
    }
    return value;
  }

  @Nullable String findString(String name) {
    return find(name) == null ? null : toString(name, get(name));
  }

  byte @Nullable [] findOpaque(String name) {
    String text = findString(name);
    return text == null ? null : JsonValues.parseOpaque(name, text);
  }

  @Nullable List<FieldPath> findPaths(String name) {
    return find(name) == null ? null : FieldPath.parseAll(toStrings(name, get(name)));
  }

  @Nullable Boolean findFlag(String name) {
    return find(name) == null ? null : toFlag(name, get(name));
  }

  static boolean toFlag(String parameter, Value value) {
    return cast(parameter, value, Value.BooleanValue.class, "true or false").value();
  }

  /** Returns a boolean member, which is false if absent. */
  boolean getFlag(String name) {
    return Boolean.TRUE.equals(findFlag(name));
  }

  /** Returns an object member, which is empty if absent. */
  Map<String, Value> getMap(String name) {
    return find(name) == null ? Map.of() : toMap(name, get(name));
  }

  static Map<String, Value> toMap(String parameter, Value value) {
    return cast(parameter, value, Value.ObjectValue.class, "an object").members();
  }

  static List<Value> toList(String parameter, Value value) {
    return cast(parameter, value, Value.ArrayValue.class, "an array").elements();
  }

  static String toString(String parameter, Value value) {
    return cast(parameter, value, Value.StringValue.class, "a string").value();
  }

  static List<String> toStrings(String parameter, Value value) {
    List<String> strings = new ArrayList<>();
    for (Value element : toList(parameter, value)) {
      strings.add(cast(parameter, element, Value.StringValue.class, "an array of strings").value());
    }
    return strings;
  }

  static long toLong(String parameter, Value value) {
    try {
      return value.asLong();
    } catch (CurieException e) {
      throw CurieException.invalidRequest(parameter + " must be a 64-bit integer");
    }
  }

  static String quoteName(String name) {
    return '"'
        + (name.length() > MAX_QUOTED_NAME_LENGTH
            ? name.substring(0, MAX_QUOTED_NAME_LENGTH) + "..."
            : name)
        + '"';
  }

  private static <T extends Value> T cast(
      String parameter, Value value, Class<T> type, String expected) {
    if (!type.isInstance(value)) {
      throw CurieException.invalidRequest(parameter + " must be " + expected);
    }
    return type.cast(value);
  }
}
