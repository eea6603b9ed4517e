package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts a cell to a JSON number with the same digits. {@link java.text.DecimalFormat} is not
 * used, because it accepts a grouping separator anywhere and so reads 1,5 as 15.
 */
final class NumberParser {
  /** One thousand and something in some locales, and one and a fraction in others. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[+-]?[1-9][0-9]{0,2}\\.[0-9]{3}");

  private static final Pattern NON_DIGITS = Pattern.compile("[^0-9]");

  private final String typeName;
  private final boolean hasDeclaredMark;
  private final Pattern syntax;

  /** Accepts thousands separators only if {@code decimalMark}, a point or a comma, is declared. */
  NumberParser(String typeName, @Nullable String decimalMark) {
    this.typeName = typeName;
    hasDeclaredMark = decimalMark != null;
    String groupSeparator =
        switch (decimalMark) {
          case null -> "(?!)";
          case "." -> "[,'\\h]";
          case "," -> "[.'\\h]";
          default ->
              throw new IllegalArgumentException(
                  "the decimal mark of %s(%s) must be . or ,".formatted(typeName, decimalMark));
        };
    syntax =
        Pattern.compile(
            "([+-]?)(?:([0-9]*)|([1-9][0-9]{0,2}(?:%s[0-9]{3})++))(?:[%s]([0-9]+))?([eE][+-]?[0-9]+)?"
                .formatted(groupSeparator, decimalMark == null ? "." : decimalMark));
  }

  Value parse(String cell) {
    String text = CsvText.stripPadding(cell).replace('\u2212', '-');
    Matcher matcher = syntax.matcher(text);
    if (!matcher.matches() || ("".equals(matcher.group(2)) && matcher.group(4) == null)) {
      throw createError("not a number");
    }
    if (!hasDeclaredMark && AMBIGUOUS.matcher(text).matches()) {
      throw createError("the point may be a decimal mark or a thousands separator");
    }
    String integer =
        matcher.group(2) != null
            ? matcher.group(2)
            : NON_DIGITS.matcher(matcher.group(3)).replaceAll("");
    if (integer.length() > 1 && integer.startsWith("0")) {
      throw CurieException.invalidRequest(
          "a number would lose its leading zero; remove it, or declare the type string");
    }
    return new Value.NumberValue(
        (matcher.group(1).equals("-") ? "-" : "")
            + (integer.isEmpty() ? "0" : integer)
            + (matcher.group(4) == null ? "" : "." + matcher.group(4))
            + (matcher.group(5) == null ? "" : matcher.group(5)));
  }

  private CurieException createError(String cause) {
    return CurieException.invalidRequest(
        "%s; declare the type %2$s(.) for 1,234.5 or %2$s(,) for 1.234,5%3$s"
            .formatted(cause, typeName, ColumnType.MISSING_HINT));
  }
}
