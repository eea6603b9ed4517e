package io.curie.protocol;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable JSON value. Numbers keep their exact text, so {@code 1} and {@code 1.0} are not
 * {@code equals}. Two values are equal exactly if their encodings are; see {@link ValueCodec}.
 */
public sealed interface Value {
  NullValue NULL = new NullValue();
  BooleanValue TRUE = new BooleanValue(true);
  BooleanValue FALSE = new BooleanValue(false);

  /** JSON {@code null}. */
  final class NullValue implements Value {
    // Private, because initializing this class concurrently with Value would deadlock.
    private NullValue() {}

    @Override
    public String toString() {
      return "null";
    }
  }

  /** JSON {@code true} or {@code false}. */
  final class BooleanValue implements Value {
    private final boolean value;

    private BooleanValue(boolean value) {
      this.value = value;
    }

    public boolean value() {
      return value;
    }

    @Override
    public String toString() {
      return Boolean.toString(value);
    }
  }

  /** A number in JSON syntax. */
  record NumberValue(String text) implements Value {
    public NumberValue {
      NumberSyntax.check(text);
    }

    public BigDecimal toBigDecimal() {
      return new BigDecimal(text);
    }
  }

  /** A string without unpaired surrogates. */
  record StringValue(String value) implements Value {
    public StringValue {
      Utf8.checkEncodable("string value", value);
    }
  }

  /** A JSON array. */
  record ArrayValue(List<Value> elements) implements Value {
    public ArrayValue {
      elements = List.copyOf(elements);
    }
  }

  /** A JSON object, whose members iterate in code point order. */
  record ObjectValue(Map<String, Value> members) implements Value {
    public ObjectValue {
      members = SortedMembers.copyOf(members);
    }

    public @Nullable Value get(String name) {
      return members.get(name);
    }

    /** Returns the nested member at {@code path}, or null if there is none. */
    public @Nullable Value get(FieldPath path) {
      Value current = this;
      for (String segment : path.segments()) {
        current = current instanceof ObjectValue object ? object.get(segment) : null;
      }
      return current;
    }
  }

  static BooleanValue of(boolean value) {
    return value ? TRUE : FALSE;
  }

  static NumberValue of(long value) {
    return new NumberValue(Long.toString(value));
  }

  static StringValue of(String value) {
    return new StringValue(value);
  }

  /**
   * Converts a {@code Value}, null, {@code Boolean}, {@code Number}, {@code String}, {@code
   * Iterable} or {@code Map} with string keys, recursively.
   *
   * @throws CurieException for any other type, for an iterable of its own type such as a JSON node,
   *     and for NaN and infinities
   */
  static Value from(@Nullable Object object) {
    return JavaValues.toValue(object, 0);
  }

  /**
   * Orders scalars as queries do: null, booleans, numbers by value, then strings by code point.
   *
   * @throws IllegalArgumentException if an argument is an array or an object
   */
  static int compareScalars(Value left, Value right) {
    if (left instanceof StringValue first && right instanceof StringValue second) {
      return Utf8.compare(first.value(), second.value());
    }
    if (left instanceof NumberValue first && right instanceof NumberValue second) {
      return first.toBigDecimal().compareTo(second.toBigDecimal());
    }
    return Integer.compare(getScalarRank(left), getScalarRank(right));
  }

  private static int getScalarRank(Value value) {
    if (!value.isScalar()) {
      throw new IllegalArgumentException("value is not a scalar");
    }
    if (value instanceof BooleanValue flag) {
      return flag.value() ? 2 : 1;
    }
    return value instanceof NullValue ? 0 : value instanceof NumberValue ? 3 : 4;
  }

  default boolean isScalar() {
    return !(this instanceof ArrayValue || this instanceof ObjectValue);
  }

  default String asString() {
    return castTo(StringValue.class).value();
  }

  default boolean asBoolean() {
    return castTo(BooleanValue.class).value();
  }

  /** Returns this number, which must be an integer that fits in 64 bits. */
  default long asLong() {
    try {
      return castTo(NumberValue.class).toBigDecimal().longValueExact();
    } catch (ArithmeticException e) {
      throw CurieException.invalidRequest("number is not a 64-bit integer");
    }
  }

  default List<Value> asList() {
    return castTo(ArrayValue.class).elements();
  }

  default Map<String, Value> asMap() {
    return castTo(ObjectValue.class).members();
  }

  private <T extends Value> T castTo(Class<T> type) {
    if (!type.isInstance(this)) {
      throw CurieException.invalidRequest(
          "expected " + type.getSimpleName() + " but found " + getClass().getSimpleName());
    }
    return type.cast(this);
  }

  default void encode(ByteWriter writer) {
    ValueCodec.write(this, writer);
  }

  default byte[] toBytes() {
    var writer = new ByteWriter();
    encode(writer);
    return writer.toByteArray();
  }

  static Value decode(ByteReader reader) {
    return ValueCodec.read(reader, 0);
  }

  static Value fromBytes(byte[] bytes) {
    return decode(new ByteReader(bytes));
  }
}
