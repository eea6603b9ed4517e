package io.curie.protocol;

import io.curie.protocol.Encoded.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Where} demands of one field. Operands are scalars. */
@Encoded
public sealed interface Condition {

  private static void checkScalar(Value operand) {
    if (!operand.isScalar()) {
      throw CurieException.invalidRequest("operands of where must not be arrays or objects");
    }
  }

  /** Matches {@code value}. */
  @Tag(1)
  record Equal(Value value) implements Condition {

    public Equal {
      checkScalar(value);
    }
  }

  /** One end of a {@link Range}: a string or a number. */
  record Bound(Value value, boolean inclusive) {
    public Bound {
      if (!(value instanceof Value.StringValue || value instanceof Value.NumberValue)) {
        throw CurieException.invalidRequest("bounds of a range must be strings or numbers");
      }
    }
  }

  /** Matches values of the bounds' type between the bounds, of which at most one is null. */
  @Tag(2)
  record Range(@Nullable Bound lower, @Nullable Bound upper) implements Condition {

    public Range {
      if (lower == null && upper == null) {
        throw CurieException.invalidRequest("range needs one of gt, gte, lt and lte");
      }
      if (lower != null && upper != null && lower.value().getClass() != upper.value().getClass()) {
        throw CurieException.invalidRequest("bounds of a range must have the same type");
      }
    }
  }

  /** Matches any of {@code values}, which may be empty, unsorted and have duplicates. */
  @Tag(3)
  record In(List<Value> values) implements Condition {

    public In {
      Limits.checkItemCount("value count of in", values.size());
      values = List.copyOf(values);
      values.forEach(Condition::checkScalar);
    }
  }
}
