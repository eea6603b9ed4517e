package io.curie.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Where} demands of one field. Operands are scalars. */
public sealed interface Condition {
  void encode(ByteWriter writer);

  static Condition decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case Equal.TAG -> new Equal(Value.decode(reader));
      case Range.TAG ->
          new Range(reader.readNullable(Bound::decode), reader.readNullable(Bound::decode));
      case In.TAG -> new In(reader.readList(Value::decode));
      default -> throw new MalformedDataException("condition has an unknown tag");
    };
  }

  private static void checkScalar(Value operand) {
    if (!operand.isScalar()) {
      throw CurieException.invalidRequest("operands of where must not be arrays or objects");
    }
  }

  /** Matches {@code value}. */
  record Equal(Value value) implements Condition {
    private static final int TAG = 1;

    public Equal {
      checkScalar(value);
    }

    @Override
    public void encode(ByteWriter writer) {
      value.encode(writer.writeByte(TAG));
    }
  }

  /** One end of a {@link Range}: a string or a number. */
  record Bound(Value value, boolean inclusive) {
    public Bound {
      if (!(value instanceof Value.StringValue || value instanceof Value.NumberValue)) {
        throw CurieException.invalidRequest("bounds of a range must be strings or numbers");
      }
    }

    private void encode(ByteWriter writer) {
      value.encode(writer);
      writer.writeBoolean(inclusive);
    }

    private static Bound decode(ByteReader reader) {
      return new Bound(Value.decode(reader), reader.readBoolean());
    }
  }

  /** Matches values of the bounds' type between the bounds, of which at most one is null. */
  record Range(@Nullable Bound lower, @Nullable Bound upper) implements Condition {
    private static final int TAG = 2;

    public Range {
      if (lower == null && upper == null) {
        throw CurieException.invalidRequest("range needs one of gt, gte, lt and lte");
      }
      if (lower != null && upper != null && lower.value().getClass() != upper.value().getClass()) {
        throw CurieException.invalidRequest("bounds of a range must have the same type");
      }
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeNullable(lower, Bound::encode).writeNullable(upper, Bound::encode);
    }
  }

  /** Matches any of {@code values}, which may be empty, unsorted and have duplicates. */
  record In(List<Value> values) implements Condition {
    private static final int TAG = 3;

    public In {
      Limits.checkItemCount("value count of in", values.size());
      values = List.copyOf(values);
      values.forEach(Condition::checkScalar);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeList(values, Value::encode);
    }
  }
}
