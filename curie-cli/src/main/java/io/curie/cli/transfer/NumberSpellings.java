package io.curie.cli.transfer;

import com.google.common.collect.Maps;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.util.List;

/** Gives equal numbers one spelling, because JSON libraries rewrite 38.50 as 38.5. */
final class NumberSpellings {
  /** Keeps a short text from expanding into a long number. */
  private static final int MAX_DIGIT_COUNT = 30;

  private NumberSpellings() {}

  static List<TypedValue> normalizeValues(List<TypedValue> values) {
    return values.stream()
        .map(value -> new TypedValue(value.type(), normalizeValue(value.value())))
        .toList();
  }

  static Value normalizeValue(Value value) {
    return switch (value) {
      case Value.NumberValue number -> {
        BigDecimal decimal = number.toBigDecimal().stripTrailingZeros();
        yield Math.abs(decimal.scale()) > MAX_DIGIT_COUNT || decimal.precision() > MAX_DIGIT_COUNT
            ? number
            : new Value.NumberValue(decimal.toPlainString());
      }
      case Value.ArrayValue array ->
          new Value.ArrayValue(
              array.elements().stream().map(NumberSpellings::normalizeValue).toList());
      case Value.ObjectValue object ->
          new Value.ObjectValue(
              Maps.transformValues(object.members(), NumberSpellings::normalizeValue));
      default -> value;
    };
  }
}
