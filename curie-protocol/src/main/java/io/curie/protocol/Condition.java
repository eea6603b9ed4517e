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
  record In(@Encoded.With(OperandList.class) List<Value> values) implements Condition {

    public In {
      Limits.checkItemCount("value count of in", values.size());
      values = OperandList.copyOf(values);
      values.forEach(Condition::checkScalar);
    }
  }

  /** Matches the strings that start with {@code text}. */
  @Tag(4)
  record Prefix(String text) implements Condition {
    public Prefix {
      Utf8.checkEncodable("prefix", text);
    }
  }

  /**
   * Matches every scalar but null or, if not {@code isExpected}, null and a field without scalars.
   */
  @Tag(5)
  record Exists(boolean isExpected) implements Condition {}

  /** Matches every scalar but {@code value}, and a field without scalars. */
  @Tag(6)
  record NotEqual(Value value) implements Condition {
    public NotEqual {
      checkScalar(value);
    }
  }

  /**
   * Matches the strings that {@code maxEditCount} insertions, deletions, substitutions or swaps of
   * adjacent characters turn into {@code text}.
   */
  @Tag(7)
  record Similar(String text, int maxEditCount) implements Condition {
    public static final int MAX_EDIT_COUNT = 3;
    private static final int MAX_LENGTH = 128;

    public Similar {
      Utf8.checkEncodable("similar", text);
      if (text.length() > MAX_LENGTH || maxEditCount < 1 || maxEditCount > MAX_EDIT_COUNT) {
        throw CurieException.invalidRequest(
            "similar must have at most %d characters, and max_edits must be from 1 to %d"
                .formatted(MAX_LENGTH, MAX_EDIT_COUNT));
      }
    }
  }

  /**
   * Matches what a {@link Grouping} with {@code bucket} or {@code bounds} counts under {@code
   * label}.
   */
  @Tag(8)
  record InGroup(@Nullable DateBucket bucket, List<Value> bounds, Value label)
      implements Condition {
    public InGroup {
      bounds = Grouping.copyBounds(bucket, bounds);
      checkScalar(label);
      boolean isKnown =
          bucket == null
              ? bounds.stream().anyMatch(bound -> Value.compareScalars(bound, label) == 0)
              : label instanceof Value.StringValue text
                  && bucket.findFirstDay(text.value()) != null;
      if ((bucket == null && bounds.isEmpty()) || !(isKnown || label instanceof Value.NullValue)) {
        throw CurieException.invalidRequest(
            "group must be null, a label of its bucket, or one of its bounds");
      }
    }
  }

  /**
   * Returns whether this matches only listed values, so that later fields of an index can follow.
   */
  default boolean isEnumerable() {
    return this instanceof Equal
        || this instanceof In
        || (this instanceof Exists exists && !exists.isExpected());
  }

  /** Returns whether the matches are no ranges of an index, so that each value needs a test. */
  default boolean needsValueTest() {
    return this instanceof Similar || (this instanceof InGroup group && group.bucket() != null);
  }
}
