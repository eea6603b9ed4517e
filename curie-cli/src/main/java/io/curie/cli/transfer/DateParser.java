package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.text.ParsePosition;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a cell to an ISO 8601 date, which sorts correctly as a string. */
final class DateParser {
  private static final List<DateTimeFormatter> UNAMBIGUOUS_FORMATS =
      Stream.of(
              "yyyy-M-d",
              "yyyy/M/d",
              "yyyy.M.d",
              "d.M.yyyy",
              "d-MMM-yyyy",
              "d MMM yyyy",
              "d MMMM yyyy",
              "MMM d[,] yyyy",
              "MMMM d[,] yyyy")
          .map(DateParser::createFormat)
          .toList();

  /** Spreadsheets and databases append this to a date. */
  private static final Pattern MIDNIGHT = Pattern.compile("[ T]0?0:00(:00(\\.0+)?)?Z?$");

  private final @Nullable String pattern;
  private final List<DateTimeFormatter> formats;

  /** Accepts only {@code pattern}, or if that is null, every unambiguous spelling. */
  DateParser(@Nullable String pattern) {
    if (pattern != null
        && !(pattern.contains("y") && pattern.contains("M") && pattern.contains("d"))) {
      throw new IllegalArgumentException(
          "date(%s) must have y, M and d in exactly this case, as in d/M/yyyy".formatted(pattern));
    }
    this.pattern = pattern;
    formats = pattern == null ? UNAMBIGUOUS_FORMATS : List.of(createFormat(pattern));
  }

  Value parse(String cell) {
    String text = pattern == null ? MIDNIGHT.matcher(cell.strip()).replaceFirst("") : cell.strip();
    for (DateTimeFormatter format : formats) {
      var position = new ParsePosition(0);
      if (format.parseUnresolved(text, position) != null && position.getIndex() == text.length()) {
        try {
          return Value.of(LocalDate.parse(text, format).toString());
        } catch (DateTimeParseException e) {
          throw CurieException.invalidRequest("no such date; check the order of day and month");
        }
      }
    }
    throw CurieException.invalidRequest(
        pattern == null
            ? "not an unambiguous date; write it as yyyy-MM-dd, or declare its format, such as"
                + " date(d/M/yyyy) or date(M/d/yyyy)"
            : "not a date in the declared format " + pattern);
  }

  private static DateTimeFormatter createFormat(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
