package io.curie.control.api;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The arguments of an administrative operation. A bad one is an {@code invalid_request}. */
public final class AdminArguments {
  /** The member in which a gateway passes a request's idempotency key to the coordinator. */
  public static final String IDEMPOTENCY_KEY = "idempotency_key";

  private final Map<String, Value> members;

  public AdminArguments(Value arguments) {
    if (!(arguments instanceof Value.ObjectValue object)) {
      throw CurieException.invalidRequest("the arguments must be an object");
    }
    members = object.members();
  }

  /** Returns what {@code encoder} writes as the text that {@link #decode} reads. */
  public static String encode(Consumer<ByteWriter> encoder) {
    var writer = new ByteWriter();
    encoder.accept(writer);
    return Base64.getEncoder().encodeToString(writer.toByteArray());
  }

  /** Opens text that {@link #encode} made. */
  public static ByteReader openEncoded(String text) {
    return new ByteReader(Base64.getDecoder().decode(text));
  }

  /** Refuses a member that is not one of {@code names}. */
  public void checkNames(String... names) {
    if (!List.of(names).containsAll(members.keySet())) {
      throw CurieException.invalidRequest("arguments have a member other than " + List.of(names));
    }
  }

  public Map<String, Value> getMembers() {
    return members;
  }

  public boolean contains(String name) {
    return members.containsKey(name);
  }

  /** Returns a boolean, which is false if absent. */
  public boolean getFlag(String name) {
    Value value = members.getOrDefault(name, Value.FALSE);
    if (!value.equals(Value.TRUE) && !value.equals(Value.FALSE)) {
      throw CurieException.invalidRequest(name + " must be a boolean");
    }
    return value.equals(Value.TRUE);
  }

  public String getString(String name) {
    if (members.get(name) instanceof Value.StringValue text) {
      return text.value();
    }
    throw CurieException.invalidRequest(name + " must be a string");
  }

  public List<String> getStrings(String name) {
    if (members.get(name) instanceof Value.ArrayValue array) {
      return array.elements().stream().map(Value::asString).toList();
    }
    throw CurieException.invalidRequest(name + " must be an array of strings");
  }

  /** Returns an array of non-negative {@code int} values. */
  public List<Integer> getIds(String name) {
    if (members.get(name) instanceof Value.ArrayValue array) {
      return array.elements().stream()
          .map(element -> (int) toLong(name, element, 0, Integer.MAX_VALUE))
          .toList();
    }
    throw CurieException.invalidRequest(name + " must be an array of integers");
  }

  public long getLong(String name, long minimum, long maximum) {
    return toLong(name, members.get(name), minimum, maximum);
  }

  private static long toLong(String name, @Nullable Value value, long minimum, long maximum) {
    if (value instanceof Value.NumberValue number
        && number.text().matches("[0-9]{1,19}")
        && number.asLong() >= minimum
        && number.asLong() <= maximum) {
      return number.asLong();
    }
    throw CurieException.invalidRequest(
        name + " must be an integer from " + minimum + " to " + maximum);
  }

  /** Decodes a binary argument. {@code decoder} may reject it with any exception. */
  public <T> T decode(String name, Function<ByteReader, T> decoder) {
    String text = getString(name);
    try {
      return decoder.apply(openEncoded(text));
    } catch (RuntimeException e) {
      throw CurieException.invalidRequest(name + " is malformed");
    }
  }
}
