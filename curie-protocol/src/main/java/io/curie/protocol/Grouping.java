package io.curie.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One dimension of a count: the values of {@code field}, their periods, or their bands.
 *
 * @param bounds if not empty, the ascending numbers that start and label the bands
 */
public record Grouping(FieldPath field, @Nullable DateBucket bucket, List<Value> bounds) {
  private static final int MAX_BOUND_COUNT = 256;

  public Grouping {
    bounds = copyBounds(bucket, bounds);
    if (TextFunction.find(field) == TextFunction.PHONETIC_1) {
      throw CurieException.invalidRequest("group_by cannot name a phonetic code");
    }
  }

  public Grouping(FieldPath field, @Nullable DateBucket bucket) {
    this(field, bucket, List.of());
  }

  public static Grouping of(String dottedName) {
    return new Grouping(FieldPath.parse(dottedName), null);
  }

  public static Grouping of(String dottedName, DateBucket bucket) {
    return new Grouping(FieldPath.parse(dottedName), bucket);
  }

  /**
   * Groups each number under the highest of {@code bounds} that it reaches, and all else under
   * null.
   */
  public static Grouping ofBands(String dottedName, Number... bounds) {
    return new Grouping(FieldPath.parse(dottedName), null, Value.from(List.of(bounds)).asList());
  }

  /** Returns whether each value is a group of its own. */
  public boolean isByValue() {
    return bucket == null && bounds.isEmpty();
  }

  /** Returns the condition on {@link #field} that lists the records of the group {@code label}. */
  public Condition createCondition(Value label) {
    if (!isByValue()) {
      return new Condition.InGroup(bucket, bounds, label);
    }
    return label instanceof Value.NullValue
        ? new Condition.Exists(false)
        : new Condition.Equal(label);
  }

  public void encode(ByteWriter writer) {
    FieldPathCodec.encode(field, writer);
    if (bucket != null) {
      writer.writeByte(1).writeEnum(bucket);
    } else if (bounds.isEmpty()) {
      writer.writeByte(0);
    } else {
      writer.writeByte(2).writeList(bounds, Value::encode);
    }
  }

  public static Grouping decode(ByteReader reader) {
    FieldPath field = FieldPathCodec.decode(reader);
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new Grouping(field, null);
      case 1 -> new Grouping(field, reader.readEnum(DateBucket.values()));
      case 2 -> new Grouping(field, null, reader.readList(Value::decode));
      default -> throw MalformedDataException.unknownTag("grouping", tag);
    };
  }

  static List<Value> copyBounds(@Nullable DateBucket bucket, List<Value> bounds) {
    for (int index = 0; index < bounds.size(); index++) {
      if (bucket != null
          || index == MAX_BOUND_COUNT
          || !(bounds.get(index) instanceof Value.NumberValue)
          || (index > 0 && Value.compareScalars(bounds.get(index - 1), bounds.get(index)) >= 0)) {
        throw CurieException.invalidRequest(
            "bounds must be at most %d ascending numbers, without a bucket"
                .formatted(MAX_BOUND_COUNT));
      }
    }
    return List.copyOf(bounds);
  }
}
