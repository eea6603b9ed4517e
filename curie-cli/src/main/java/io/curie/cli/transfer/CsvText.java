package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Writes CSV in which no cell runs as a formula. Such a cell gets a leading apostrophe, and so does
 * one that has only apostrophes before its formula, which makes the escape reversible.
 */
final class CsvText {
  /** Some spreadsheets skip leading white space, and some accept the full-width operators. */
  private static final Pattern FORMULA =
      Pattern.compile("'*+(?:[\\t\\r\\n]|[\\s\\h]*+[=+\\-@\uFF1D\uFF0B\uFF0D\uFF20])");

  private static final Pattern NEGATIVE_NUMBER =
      Pattern.compile("-[0-9]+(\\.[0-9]+)?([eE][+-]?[0-9]+)?");

  /** White space, no-break spaces included, NUL, and the invisible characters of pasted text. */
  private static final CharMatcher PADDING =
      CharMatcher.whitespace()
          .or(CharMatcher.anyOf("\0\u200B\u200E\u200F\u2060\uFEFF"))
          .precomputed();

  private CsvText() {}

  static String stripPadding(String cell) {
    return PADDING.trimFrom(cell);
  }

  static String formatRow(List<String> cells) {
    return formatRow(cells, -1);
  }

  /**
   * Quotes every filled cell but that at {@code unquotedIndex}, which must need no quotes. An
   * export leaves its baselines unquoted; see {@link RawRows}.
   */
  static String formatRow(List<String> cells, int unquotedIndex) {
    var row = new StringJoiner(",", "", "\r\n");
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      row.add(cell.isEmpty() || index == unquotedIndex ? cell : quoteCell(cell));
    }
    return row.toString();
  }

  static String quoteCell(String cell) {
    return "\"" + escape(cell).replace("\"", "\"\"") + "\"";
  }

  static String unescape(String cell) {
    return cell.startsWith("'") && FORMULA.matcher(cell).lookingAt() ? cell.substring(1) : cell;
  }

  static String escape(String cell) {
    return FORMULA.matcher(cell).lookingAt() && !NEGATIVE_NUMBER.matcher(cell).matches()
        ? "'" + cell
        : cell;
  }
}
