package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells a user's edit of an exported cell from what a spreadsheet does to it when it saves. */
final class EditedCells {
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?[0-9]{1,40}([.,][0-9]{1,40})?([eE][+-]?[0-9]{1,3})?");

  private static final Pattern ISO_DATE =
      Pattern.compile("[0-9]{4}-[0-9]{2}(-[0-9]{2}([ T][0-9:.]+)?)?");

  private static final Pattern LOCAL_DATE =
      Pattern.compile(
          "([0-9]{1,2}[./-]\\w+[./-][0-9]{2,4}|[0-9]{4}/[0-9/]+|\\p{L}{3}[ -][0-9]{2})( [0-9:]+( [AP]M)?)?");

  private static final MathContext SPREADSHEET_PRECISION = new MathContext(15, RoundingMode.DOWN);

  private EditedCells() {}

  /**
   * Returns what the user meant by {@code cell}, which differs from the export, or null for no
   * value.
   *
   * @throws CurieException if {@code cell} is the text {@code stored} as a number or date
   */
  static @Nullable Value interpretCell(FieldPath path, Value cell, @Nullable Value stored) {
    if (cell instanceof Value.NumberValue number && stored instanceof Value.NumberValue original) {
      if (number.toBigDecimal().compareTo(original.toBigDecimal()) == 0) {
        return stored;
      }
      checkNotReformatted(path, number.text(), original.text());
    }
    if (!(cell instanceof Value.StringValue string)) {
      return cell;
    }
    String text = CsvText.stripPadding(string.value());
    if (stored instanceof Value.StringValue original && !text.equals(original.value())) {
      checkNotReformatted(path, text, original.value());
    }
    return text.isEmpty() ? null : Value.of(text);
  }

  private static void checkNotReformatted(FieldPath path, String text, String original) {
    if (isSameNumber(text, original)
        || (ISO_DATE.matcher(original).matches() && LOCAL_DATE.matcher(text).matches())) {
      throw CurieException.invalidRequest(
          "a spreadsheet seems to have reformatted %s as a number or date; load that column as text, or set --skip %1$s"
              .formatted(path));
    }
  }

  private static boolean isSameNumber(String text, String original) {
    // A spreadsheet adds neither a leading zero nor a plus sign.
    if (!NUMBER.matcher(text).matches()
        || !NUMBER.matcher(original).matches()
        || text.matches("(\\+|0[0-9]).*")) {
      return false;
    }
    var number = new BigDecimal(text.replace(',', '.'));
    var originalNumber = new BigDecimal(original.replace(',', '.'));
    MathContext precision =
        text.contains("E") ? new MathContext(number.precision()) : SPREADSHEET_PRECISION;
    return originalNumber.round(precision).compareTo(number) == 0;
  }
}
