package io.curie.bench.trace;

import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The members of a JSON object. Each can be taken once, and errors name it. */
final class Members {
  private final Map<String, Value> remaining;

  Members(Value object) {
    if (!(object instanceof Value.ObjectValue(Map<String, Value> members))) {
      throw new IllegalArgumentException("expected a JSON object");
    }
    remaining = new TreeMap<>(members);
  }

  boolean contains(String name) {
    return remaining.containsKey(name);
  }

  <T> T take(String name, Function<Value, T> converter) {
    Value value = remaining.remove(name);
    if (value == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    try {
      return converter.apply(value);
    } catch (IllegalArgumentException | CurieException e) {
      throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
    }
  }

  <T> @Nullable T takeOptional(String name, Function<Value, T> converter) {
    return contains(name) ? take(name, converter) : null;
  }

  <T> T takeOrDefault(String name, Function<Value, T> converter, T defaultValue) {
    return contains(name) ? take(name, converter) : defaultValue;
  }

  /** Throws if a member has not been taken. */
  void checkExhausted() {
    if (!remaining.isEmpty()) {
      throw new IllegalArgumentException("unknown members " + remaining.keySet());
    }
  }
}
