package io.curie.protocol;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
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

  /** The label of a text depends only on this many leading characters: a date and a separator. */
  public static final int SIGNIFICANT_LENGTH = 11;

  private static final Pattern DATE_START = Pattern.compile("\\d{4}-\\d\\d-\\d\\d([Tt ]|\\z)");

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
    if (!DATE_START.matcher(text).lookingAt()) {
      return null;
    }
    String day = text.substring(0, SIGNIFICANT_LENGTH - 1);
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
