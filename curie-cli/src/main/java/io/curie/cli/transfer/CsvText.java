package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;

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

  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL_NON_NULL).get();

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
    Object[] values = cells.stream().map(cell -> cell.isEmpty() ? null : escape(cell)).toArray();
    return FORMAT.format(values) + FORMAT.getRecordSeparator();
  }

  static String unescape(String cell) {
    return cell.startsWith("'") && FORMULA.matcher(cell).lookingAt() ? cell.substring(1) : cell;
  }

  private static String escape(String cell) {
    return FORMULA.matcher(cell).lookingAt() && !NEGATIVE_NUMBER.matcher(cell).matches()
        ? "'" + cell
        : cell;
  }
}
