package io.curie.protocol;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A period by which a count groups dates. The ordinal is the code on the wire. */
public enum DateBucket {
  /** Labeled like {@code 2027-01-03}. */
  DAY,
  /** The ISO 8601 week, which starts on Monday. Labeled like {@code 2026-W53}. */
  WEEK,
  /** Labeled like {@code 2027-01}. */
  MONTH;

  private static final String TIME =
      "([01]\\d|2[0-3])(:?[0-5]\\d(:?([0-5]\\d|60))?)?([.,]\\d+)?|24(:?00){1,2}";

  /** An offset, and a zone's name as in RFC 9557. */
  private static final String ZONE =
      " ?([Zz]|UTC|[+-]([01]\\d|2[0-3])(:?[0-5]\\d)?)(\\[[\\w/+-]+])?";

  private static final Pattern TIMESTAMP =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)([Tt ](" + TIME + ")(" + ZONE + ")?)?");

  /** Parses the {@code bucket} member of a grouping. */
  public static DateBucket parse(String name) {
    return switch (name) {
      case "day" -> DAY;
      case "week" -> WEEK;
      case "month" -> MONTH;
      default -> throw CurieException.invalidRequest("bucket must be day, week or month");
    };
  }

  /**
   * Returns the label of an ISO 8601 date or timestamp, or null for any other text. A timestamp has
   * the date that it is written with, whatever its offset.
   */
  public @Nullable String findLabel(String text) {
    Matcher timestamp = TIMESTAMP.matcher(text);
    if (!timestamp.matches()) {
      return null;
    }
    String day = timestamp.group(1);
    try {
      LocalDate date = LocalDate.parse(day);
      return switch (this) {
        case DAY -> day;
        case WEEK -> removeDay(DateTimeFormatter.ISO_WEEK_DATE.format(date));
        case MONTH -> removeDay(day);
      };
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static String removeDay(String date) {
    return date.substring(0, date.lastIndexOf('-'));
  }
}
