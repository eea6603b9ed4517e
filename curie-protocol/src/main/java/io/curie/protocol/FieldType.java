package io.curie.protocol;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** What a table may demand of a field's values. The ordinal is the code on the wire. */
public enum FieldType {
  STRING,
  NUMBER,
  INTEGER,
  BOOLEAN,

  /** Such as {@code 2027-01-07}. */
  DATE,

  /** An ISO 8601 date with a time, and optionally an offset. */
  TIMESTAMP;

  /** Limits the declarations of one table, which every shard holds. */
  private static final int MAX_FIELD_COUNT = 256;

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static FieldType parse(String wireName) {
    for (FieldType type : values()) {
      if (type.getWireName().equals(wireName)) {
        return type;
      }
    }
    throw CurieException.invalidRequest(
        "each member of field_types must be string, number, integer, boolean, date or timestamp");
  }

  /** Every type accepts null, and none an array or object. */
  public boolean acceptsValue(Value value) {
    return value instanceof Value.NullValue
        || switch (this) {
          case STRING -> value instanceof Value.StringValue;
          case NUMBER -> value instanceof Value.NumberValue;
          case INTEGER ->
              value instanceof Value.NumberValue number
                  && number.toBigDecimal().stripTrailingZeros().scale() <= 0;
          case BOOLEAN -> value instanceof Value.BooleanValue;
          case DATE, TIMESTAMP ->
              value instanceof Value.StringValue text
                  && (text.value().length() == DateBucket.DATE_LENGTH) == (this == DATE)
                  && DateBucket.DAY.findLabel(text.value()) != null;
        };
  }

  static Map<FieldPath, FieldType> copyTypes(Map<FieldPath, FieldType> types) {
    if (types.size() > MAX_FIELD_COUNT) {
      throw CurieException.tooLarge("field_types has more than " + MAX_FIELD_COUNT + " fields");
    }
    var sorted = new TreeMap<>(types);
    for (FieldPath path : sorted.keySet()) {
      FieldPath previous = sorted.lowerKey(path);
      if (previous != null && path.startsWith(previous)) {
        throw CurieException.invalidRequest("field_types names a field and one of its members");
      }
    }
    return Collections.unmodifiableMap(sorted);
  }

  static void encodeTypes(Map<FieldPath, FieldType> types, ByteWriter writer) {
    writer.writeList(
        List.copyOf(types.entrySet()),
        (entry, output) ->
            FieldPathCodec.encode(entry.getKey(), output).writeEnum(entry.getValue()));
  }

  static Map<FieldPath, FieldType> decodeTypes(ByteReader reader) {
    Map<FieldPath, FieldType> types = new TreeMap<>();
    reader
        .readList(input -> Map.entry(FieldPathCodec.decode(input), input.readEnum(values())))
        .forEach(entry -> types.put(entry.getKey(), entry.getValue()));
    return types;
  }
}
