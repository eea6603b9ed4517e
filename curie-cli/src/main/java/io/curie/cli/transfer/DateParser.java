package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a cell to an ISO 8601 date, which sorts correctly as a string. */
final class DateParser {
  /** The pattern letters of a two-digit year. */
  private static final Pattern SHORT_YEAR_LETTERS = Pattern.compile("(?<!y)yy(?!y)");

  private static final List<DateTimeFormatter> UNAMBIGUOUS_FORMATS =
      Stream.of(
              "yyyy-M-d",
              "yyyy/M/d",
              "yyyy.M.d",
              "d-MMM-yyyy",
              "d/MMM/yyyy",
              "ddMMMyyyy",
              "d MMM yyyy",
              "d MMMM yyyy",
              "MMM d[,] yyyy",
              "MMMM d[,] yyyy")
          .map(pattern -> createFormat(pattern, null))
          .toList();

  /** Spreadsheets and databases append this to a date. */
  private static final Pattern MIDNIGHT =
      Pattern.compile("(?i)[ T](0?0:00(:00(\\.0+)?)?(Z| UTC|\\+00(:?00)?)?|12:00(:00)?\\hAM)$");

  /** Eight digits that are yyyyMMdd; as ddMMyyyy, their year would be before 1300. */
  private static final Pattern COMPACT = Pattern.compile("(19|20)[0-9]{2}(0[1-9]|1[0-2])[0-9]{2}");

  private static final Pattern TIME_OF_DAY = Pattern.compile("[0-9]:[0-9]{2}");

  private static final Pattern YEAR_LAST =
      Pattern.compile("([0-9]{1,2})([./-])([0-9]{1,2})\\2([0-9]{4})");

  private static final Pattern SHORT_YEAR_DATE =
      Pattern.compile("[0-9]{1,2}([./ -])\\w+\\1[0-9]{2}");

  private static final int MIN_YEAR = 1000;
  private static final int MAX_YEAR = 9999;
  private static final int MONTH_COUNT = 12;

  private final @Nullable String pattern;
  private final List<DateTimeFormatter> formats;

  /**
   * Accepts only {@code pattern}, or if that is null, every unambiguous spelling.
   *
   * @param firstYear the first of the 100 years that {@code yy} can mean
   */
  DateParser(@Nullable String pattern, @Nullable Integer firstYear) {
    if (pattern != null
        && !(pattern.contains("y") && pattern.contains("M") && pattern.contains("d"))) {
      throw new IllegalArgumentException(
          "date(%s) must have y, M and d in exactly this case, as in d/M/yyyy".formatted(pattern));
    }
    this.pattern = pattern;
    formats = pattern == null ? UNAMBIGUOUS_FORMATS : List.of(createFormat(pattern, firstYear));
  }

  Value parse(String cell) {
    LocalDate date;
    try {
      String text = CsvText.stripPadding(cell);
      date =
          parseDate(
              pattern == null && text.contains(":")
                  ? MIDNIGHT.matcher(text).replaceFirst("")
                  : text);
    } catch (DateTimeException e) {
      throw CurieException.invalidRequest("no such date; check the order of day and month");
    }
    if (date.getYear() < MIN_YEAR || date.getYear() > MAX_YEAR) {
      throw createYearError();
    }
    return Value.of(date.toString());
  }

  private LocalDate parseDate(String text) {
    for (DateTimeFormatter format : formats) {
      var position = new ParsePosition(0);
      if (format.parseUnresolved(text, position) != null && position.getIndex() == text.length()) {
        return LocalDate.parse(text, format);
      }
    }
    if (pattern != null) {
      throw CurieException.invalidRequest(
          "not a date in the declared format " + pattern + ColumnType.MISSING_HINT);
    }
    if (COMPACT.matcher(text).matches()) {
      return LocalDate.parse(text, DateTimeFormatter.BASIC_ISO_DATE);
    }
    Matcher yearLast = YEAR_LAST.matcher(text);
    if (yearLast.matches()) {
      return parseYearLast(yearLast);
    }
    if (SHORT_YEAR_DATE.matcher(text).matches()) {
      throw createYearError();
    }
    throw CurieException.invalidRequest(
        TIME_OF_DAY.matcher(text).find()
            ? "a date would lose the time of day; declare the type string to keep it, or a format such as date(yyyy-MM-dd[ HH:mm:ss]) to drop it"
            : "not a whole date; write it as yyyy-MM-dd, or declare its format, such as date(d/M/yyyy)"
                + ColumnType.MISSING_HINT);
  }

  /** The order of day and month is certain only if one exceeds 12, or they are equal. */
  private static LocalDate parseYearLast(Matcher date) {
    int first = Integer.parseInt(date.group(1));
    int second = Integer.parseInt(date.group(3));
    if (first != second && Math.max(first, second) <= MONTH_COUNT) {
      throw CurieException.invalidRequest(
          "the day or the month may be first; declare the type date(d%1$sM%1$syyyy) or date(M%1$sd%1$syyyy)"
              .formatted(date.group(2)));
    }
    return LocalDate.of(
        Integer.parseInt(date.group(4)), Math.min(first, second), Math.max(first, second));
  }

  private static CurieException createYearError() {
    return CurieException.invalidRequest(
        "the year does not have four digits; declare a format such as date(d/M/yy), and set --first-year");
  }

  private static DateTimeFormatter createFormat(String pattern, @Nullable Integer firstYear) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    int offset = 0;
    for (Matcher year = SHORT_YEAR_LETTERS.matcher(pattern); year.find(); offset = year.end()) {
      if (firstYear == null) {
        throw new IllegalArgumentException(
            "date(%s) has a two-digit year, whose century is unknown; set the earliest possible year, such as --first-year 1930"
                .formatted(pattern));
      }
      builder
          .appendPattern(pattern.substring(offset, year.start()))
          .appendValueReduced(ChronoField.YEAR_OF_ERA, 2, 2, firstYear);
    }
    return builder
        .appendPattern(pattern.substring(offset))
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
