package io.curie.server;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A mapping in a configuration file. Every error names the full path of its setting. */
final class ConfigSection {
  private final String prefix;
  private final Map<?, ?> unreadSettings;

  private ConfigSection(String prefix, Map<?, ?> settings) {
    this.prefix = prefix;
    this.unreadSettings = new LinkedHashMap<>(settings);
  }

  /** Applies {@code parser} to the mapping {@code value} and rejects what it leaves unread. */
  static <T> T parse(String path, @Nullable Object value, Function<ConfigSection, T> parser) {
    if (!(value instanceof Map<?, ?> settings)) {
      throw new ConfigurationException(
          (path.isEmpty() ? "the file" : path + ":") + " must be a mapping");
    }
    var section = new ConfigSection(path.isEmpty() ? "" : path + ".", settings);
    T result = parser.apply(section);
    if (!section.unreadSettings.isEmpty()) {
      Object name = section.unreadSettings.keySet().iterator().next();
      throw section.createError(String.valueOf(name), "is not a known setting");
    }
    return result;
  }

  boolean has(String name) {
    return unreadSettings.containsKey(name);
  }

  String readString(String name) {
    if (read(name) instanceof String text && !text.isEmpty()) {
      return text;
    }
    throw createError(name, "must be a non-empty string");
  }

  /** Reads a string and converts it; {@code converter} throws IllegalArgumentException. */
  <T> T readString(String name, Function<String, T> converter) {
    String text = readString(name);
    try {
      return converter.apply(text);
    } catch (IllegalArgumentException e) {
      throw createError(name, String.valueOf(e.getMessage()));
    }
  }

  int readInt(String name, int minimum, int maximum) {
    if (read(name) instanceof Integer value && value >= minimum && value <= maximum) {
      return value;
    }
    throw createError(name, "must be an integer in [%d, %d]".formatted(minimum, maximum));
  }

  <T> T readSection(String name, Function<ConfigSection, T> parser) {
    return parse(prefix + name, read(name), parser);
  }

  <T> List<T> readSections(String name, Function<ConfigSection, T> parser) {
    if (!(read(name) instanceof List<?> items) || items.isEmpty()) {
      throw createError(name, "must be a non-empty list");
    }
    List<T> results = new ArrayList<>();
    for (Object item : items) {
      results.add(parse(prefix + name + "[" + results.size() + "]", item, parser));
    }
    return List.copyOf(results);
  }

  ConfigurationException createError(String name, String fault) {
    return new ConfigurationException(prefix + name + ": " + fault);
  }

  private Object read(String name) {
    Object value = unreadSettings.remove(name);
    if (value == null) {
      throw createError(name, "is required");
    }
    return value;
  }
}
