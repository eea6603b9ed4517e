package io.curie.protocol;

import java.math.BigDecimal;
import java.util.List;
import java.util.TreeSet;

/**
 * A value with its field type, which JSON alone does not show. Equal sets and equal counters are
 * {@code equals}: elements are sorted and distinct, and a counter is written as a plain integer.
 */
@Encoded
public record TypedValue(Type type, Value value) {
  /** Covers 64 bits, and keeps a short text from expanding into a long integer. */
  private static final int MAX_COUNTER_EXPONENT = 18;

  /** How a field merges. The ordinal is the type's code on the wire. */
  public enum Type {
    /** A register, or a map if the value is an object. */
    PLAIN,
    SET,
    COUNTER
  }

  public TypedValue {
    value =
        switch (type) {
          case PLAIN -> value;
          case SET -> normalizeSet(value);
          case COUNTER -> normalizeCounter(value);
        };
  }

  public static TypedValue plain(Value value) {
    return new TypedValue(Type.PLAIN, value);
  }

  private static Value normalizeSet(Value value) {
    if (!(value instanceof Value.ArrayValue array)) {
      throw CurieException.invalidRequest("a set must be an array");
    }
    var elements = new TreeSet<Value>(Value::compareScalars);
    for (Value element : array.elements()) {
      if (!(element instanceof Value.StringValue || element instanceof Value.NumberValue)) {
        throw CurieException.invalidRequest("elements of a set must be strings or numbers");
      }
      elements.add(element);
    }
    return new Value.ArrayValue(List.copyOf(elements));
  }

  private static Value normalizeCounter(Value value) {
    if (value instanceof Value.NumberValue number) {
      BigDecimal amount = number.toBigDecimal();
      if (amount.signum() != 0 && amount.scale() < -MAX_COUNTER_EXPONENT) {
        throw CurieException.invalidRequest("a counter's exponent exceeds " + MAX_COUNTER_EXPONENT);
      }
      if (amount.stripTrailingZeros().scale() <= 0) {
        return new Value.NumberValue(amount.toBigInteger().toString());
      }
    }
    throw CurieException.invalidRequest("a counter must be an integer");
  }
}
