package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import java.math.BigDecimal;
import java.math.MathContext;
import java.text.DateFormatSymbols;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a spreadsheet in any locale may have turned an exported text into another. It
 * lists no conversions: if the exported text had a digit, every number, date or time in its place
 * is suspect, unless it provably has another value.
 *
 * <p>The exported text may be unknown, so most rules use only its <em>traits</em>, which {@link
 * CellDigests} records.
 */
final class SpreadsheetConversions {
  /** The trait of a text that may be read as a number, date or time. */
  static final String NUMERIC_TRAIT = "numeric";

  /** The trait of a text that a data frame reads as missing, and saves as an empty cell. */
  static final String MISSING_TRAIT = "missing";

  /** The default of pandas, which includes that of R. */
  private static final Pattern MISSING_MARKER =
      Pattern.compile(
          "#N/A( N/A)?|#NA|-?1\\.#(IND|QNAN)|-?(NaN|nan)|<NA>|N/A|NA|NULL|None|n/a|null");

  private static final String UNUSUAL_TRAIT = "unusual";
  private static final String LONG_TRAIT = "long";
  private static final int MAX_CELL_LENGTH = 32_767;

  /** A truncated cell also loses its escape, and the padding at its new end. */
  private static final int MIN_TRUNCATED_LENGTH = 32_000;

  /** Older spreadsheets and database tools truncate a cell to this length. */
  private static final int LEGACY_CELL_LENGTH = 255;

  private static final int MAX_EXACT_DIGIT_COUNT = 15;
  private static final int MAX_NUMBER_LENGTH = 1000;

  /** The default format of a column rounds only what exceeds this width. */
  private static final int MIN_ROUNDED_LENGTH = 10;

  private static final MathContext MIN_ROUNDED_PRECISION = new MathContext(MIN_ROUNDED_LENGTH - 2);

  private static final CharMatcher DIGITS = CharMatcher.forPredicate(Character::isDigit);
  private static final CharMatcher CONTROLS = CharMatcher.javaIsoControl();
  private static final Splitter WORDS = Splitter.onPattern("[^\\p{L}\\p{M}]+").omitEmptyStrings();
  private static final Splitter NUMBERS = Splitter.onPattern("[^0-9]+").omitEmptyStrings();

  /** Every spreadsheet saves these as it read them. */
  private static final Pattern SHORT_INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,9}");

  private static final Pattern NUMBER = Pattern.compile("[+-]?[0-9.,]*[0-9]([eE][+-]?[0-9]{1,2})?");
  private static final Pattern ISO_DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");

  /** A spreadsheet carries the excess of such a time into the preceding part. */
  private static final Pattern OVERFLOWING_TIME =
      Pattern.compile(
          "[T ](2[4-9]|[3-9][0-9]):[0-9]{2}|[0-9]{2}:[6-9][0-9]"
              + "|[0-9]:([6-9][0-9]|[0-9]{3,}+):[0-9]|:[0-9]++:([6-9][0-9]|[0-9]{3})|[0-9]{5}:[0-9]");

  /** A year of three digits, or of five or more, which a spreadsheet may pad, shorten or wrap. */
  private static final Pattern IRREGULAR_YEAR =
      Pattern.compile(
          "^\\h*([0-9]{3}|[0-9]{5,}+)([-/. ][0-9]{1,2}){2}(?![0-9])"
              + "|^\\h*([0-9]{1,2}[-/. ]){2}([0-9]{3}|[0-9]{5,}+)(?![0-9])");

  /** A mixed fraction, minutes with decimal seconds, or an hour outside the 12-hour clock. */
  private static final Pattern REDUCIBLE_VALUE =
      Pattern.compile(
          "(?i)^\\h*+[+-]?[0-9]++(\\h++[0-9]++/[0-9]++|:[0-9]++[.,][0-9]++)\\h*+$"
              + "|(?<![0-9:])(00?|1[3-9]|[2-9][0-9]):[0-9:.,]++\\h*+[ap]\\.?m");

  /** Codes and telephone numbers, which no default format of a number or date produces. */
  private static final Pattern CODE =
      Pattern.compile(
          "^(\\+|0[0-9]+$)|(?<![0-9.,])([0-9]{3}|[0-9]{5,})-(?![0-9]{2}-[0-9]{2}\\b)[0-9]|[<>≤≥]|\\+$");

  private static final Pattern NOTATION =
      Pattern.compile("(?i)(?<=[0-9])[ET](?=[+-]?[0-9])|[ap]\\.\\h?m\\.|[年月日時时分秒년월일]");

  private static final Pattern ERROR_VALUE =
      Pattern.compile("#[\\p{Lu}/0]+[!?]|#N/?\\p{Lu}|##+|Err:[0-9]+");

  private static final Pattern TRUE_WORDS =
      Pattern.compile(
          "(?iu)true|wahr|vrai|verdadero|verdadeiro|vero|waar|sant|sand|sann|tosi|prawda|pravda"
              + "|igaz|doğru|истина");
  private static final Pattern FALSE_WORDS =
      Pattern.compile(
          "(?iu)false|falsch|faux|falso|onwaar|falskt|falsk|usann|epätosi|fałsz|nepravda|hamis"
              + "|yanlış|ложь");

  private static final Supplier<NavigableSet<String>> FORMAT_WORDS =
      Suppliers.memoize(SpreadsheetConversions::listFormatWords);

  private SpreadsheetConversions() {}

  static List<String> listTraits(String text) {
    List<String> traits = new ArrayList<>();
    if (DIGITS.matchesAnyOf(text) && !SHORT_INTEGER.matcher(text).matches()) {
      traits.add(NUMERIC_TRAIT);
      if (!mayGetOtherDigits(text)) {
        traits.add(getShapeTrait(text));
      }
    }
    if (MISSING_MARKER.matcher(text).matches()) {
      traits.add(MISSING_TRAIT);
    }
    if (text.length() >= MAX_CELL_LENGTH) {
      traits.add(LONG_TRAIT);
    }
    String escaped = CsvText.escape(text);
    if (escaped.length() > LEGACY_CELL_LENGTH) {
      traits.add(getTextTrait(CsvText.unescape(escaped.substring(0, LEGACY_CELL_LENGTH))));
    }
    if (isUnusual(text)) {
      traits.add(getTextTrait(text));
    }
    traits.addAll(EncodingLosses.listTraits(text));
    return traits;
  }

  /** These disclose only the form of {@code key}, so their digests need no secret. */
  static List<String> listKeyTraits(String key) {
    if (isUnusual(key) || !CharMatcher.ascii().matchesAllOf(key)) {
      return List.of(UNUSUAL_TRAIT, getShapeTrait(key));
    }
    return DIGITS.matchesAnyOf(key) ? List.of(NUMERIC_TRAIT, getShapeTrait(key)) : List.of();
  }

  /** Tests {@code key} against the {@link #listKeyTraits} of the exported key. */
  static boolean mayBeConvertedKey(String key, Predicate<String> hasTrait) {
    return !hasTrait.test(getShapeTrait(key))
        && (hasTrait.test(UNUSUAL_TRAIT)
            || (hasTrait.test(NUMERIC_TRAIT) && isFormattedValue(key)));
  }

  /**
   * Tests a {@code cell} that differs from the exported text.
   *
   * @param hasTrait tests the {@link #listTraits} of the exported text
   * @param exported null if unknown
   */
  static boolean mayBeConverted(
      String cell, Predicate<String> hasTrait, @Nullable String exported) {
    if (hasTrait.test(getTextTrait(cell))
        || (cell.length() >= MIN_TRUNCATED_LENGTH && hasTrait.test(LONG_TRAIT))
        || ERROR_VALUE.matcher(cell).matches()) {
      return true;
    }
    return mayBeReformatted(
        toAsciiDigits(cell), hasTrait, exported == null ? null : toAsciiDigits(exported));
  }

  private static String toAsciiDigits(String text) {
    var result = new StringBuilder();
    text.codePoints()
        .map(point -> Character.isDigit(point) ? '0' + Character.digit(point, 10) : point)
        .forEach(result::appendCodePoint);
    return result.toString();
  }

  private static boolean mayBeReformatted(
      String cell, Predicate<String> hasTrait, @Nullable String exported) {
    if (exported != null && isNumber(cell) && isNumber(exported)) {
      return isFormattedValue(cell) && mayBeSameNumber(cell, exported);
    }
    if (!hasTrait.test(NUMERIC_TRAIT)
        || !isFormattedValue(cell)
        || (exported != null && staysText(exported))) {
      return false;
    }
    boolean hasSameShape = hasTrait.test(getShapeTrait(cell));
    if (exported == null || (hasSameShape && ISO_DATE.matcher(cell).lookingAt())) {
      return !hasSameShape;
    }
    // A format may reorder, pad or shorten the parts of a date, and round a decimal fraction.
    String separators = DIGITS.collapseFrom(cell, '9');
    boolean isComparable =
        hasSameShape
            || (separators.equals(DIGITS.collapseFrom(exported, '9'))
                && CharMatcher.anyOf(".,E").matchesNoneOf(separators));
    return !isComparable
        || mayGetOtherDigits(exported)
        || listDateParts(cell).equals(listDateParts(exported));
  }

  private static boolean mayGetOtherDigits(String text) {
    return OVERFLOWING_TIME.matcher(text).find()
        || IRREGULAR_YEAR.matcher(text).find()
        || REDUCIBLE_VALUE.matcher(text).find();
  }

  /** Returns whether {@code text} may be trimmed, get other line ends, or be read as a boolean. */
  private static boolean isUnusual(String text) {
    return !normalizeText(text).equals(text)
        || TRUE_WORDS.matcher(text).matches()
        || FALSE_WORDS.matcher(text).matches();
  }

  private static String getTextTrait(String text) {
    boolean isTrue = TRUE_WORDS.matcher(text.strip()).matches();
    return isTrue || FALSE_WORDS.matcher(text.strip()).matches()
        ? "boolean " + isTrue
        : "text " + normalizeText(text);
  }

  private static String normalizeText(String text) {
    return CharMatcher.is('\'').trimLeadingFrom(CONTROLS.removeFrom(CsvText.stripPadding(text)));
  }

  /** Keeps the punctuation, and the zeros beyond a spreadsheet's precision. */
  private static String getShapeTrait(String text) {
    var shape = new StringBuilder("shape ");
    int digitCount = 0;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      digitCount = Character.isDigit(next) ? digitCount + 1 : 0;
      if (next > '~') {
        shape.append('x');
      } else if (digitCount > 0) {
        shape.append(digitCount > MAX_EXACT_DIGIT_COUNT && next == '0' ? '0' : '9');
      } else if (Character.isLetter(next)) {
        shape.append(Character.isUpperCase(next) ? 'A' : 'a');
      } else {
        shape.append(next);
      }
    }
    return shape.toString();
  }

  /** Returns whether {@code text} can be a number, amount, date or time in some locale. */
  private static boolean isFormattedValue(String text) {
    return DIGITS.matchesAnyOf(text)
        && !CODE.matcher(text).find()
        && WORDS
            .splitToStream(NOTATION.matcher(text).replaceAll(" ").toLowerCase(Locale.ROOT))
            .allMatch(word -> word.length() > 1 && FORMAT_WORDS.get().contains(word));
  }

  /** Returns whether {@code text} has a comparison sign, or a word that is in no date or amount. */
  private static boolean staysText(String text) {
    return CharMatcher.anyOf("<>≤≥").matchesAnyOf(text)
        || WORDS
            .splitToStream(text.toLowerCase(Locale.ROOT))
            .anyMatch(
                word ->
                    word.length() > 3
                        && FORMAT_WORDS
                            .get()
                            .subSet(word, true, word + Character.MAX_VALUE, true)
                            .isEmpty());
  }

  private static NavigableSet<String> listFormatWords() {
    NavigableSet<String> words = new TreeSet<>();
    for (Locale locale : Locale.getAvailableLocales()) {
      var dates = DateFormatSymbols.getInstance(locale);
      String[] currency = {DecimalFormatSymbols.getInstance(locale).getCurrencySymbol()};
      Stream.of(
              dates.getShortMonths(),
              dates.getMonths(),
              dates.getWeekdays(),
              dates.getAmPmStrings(),
              currency)
          .flatMap(Stream::of)
          .forEach(name -> words.addAll(WORDS.splitToList(name.toLowerCase(Locale.ROOT))));
    }
    return words;
  }

  private static List<String> listDateParts(String text) {
    return NUMBERS
        .splitToStream(text)
        .map(part -> part.replaceFirst("^(?:..(?=..$))?0*", ""))
        .sorted()
        .toList();
  }

  private static boolean isNumber(String text) {
    return !listReadings(text).isEmpty();
  }

  private static boolean mayBeSameNumber(String cell, String exported) {
    for (BigDecimal actual : listReadings(cell)) {
      for (BigDecimal expected : listReadings(exported)) {
        BigDecimal rounded =
            expected.precision() > MAX_EXACT_DIGIT_COUNT ? actual.stripTrailingZeros() : actual;
        boolean mayBeRounded =
            (cell.contains("E") || cell.length() >= MIN_ROUNDED_LENGTH)
                && rounded.subtract(expected).abs().compareTo(rounded.ulp()) < 0;
        // Rounding can also leave a short number, as it does of 0.30000000000000004.
        boolean lacksOnlyLateDigits =
            expected.scale() > Math.max(0, actual.scale())
                && expected.round(MIN_ROUNDED_PRECISION).compareTo(actual) == 0;
        if (mayBeRounded || lacksOnlyLateDigits || actual.compareTo(expected) == 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the values of {@code text} with a decimal point and with a decimal comma. */
  private static List<BigDecimal> listReadings(String text) {
    if (text.length() > MAX_NUMBER_LENGTH || !NUMBER.matcher(text).matches()) {
      return List.of();
    }
    return Stream.of(",", "\\.")
        .map(separator -> text.replaceAll("(?<=[0-9])" + separator + "(?=[0-9]{3})", ""))
        .map(ungrouped -> ungrouped.replace(',', '.'))
        .filter(number -> number.indexOf('.') == number.lastIndexOf('.'))
        .map(BigDecimal::new)
        .toList();
  }
}
