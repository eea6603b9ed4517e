package io.curie.protocol;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.temporal.WeekFields;
import java.util.Locale;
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
  MONTH,

  /**
   * The epidemiological week of the CDC's MMWR, which starts on Sunday. Labeled like {@link #WEEK}.
   */
  MMWR_WEEK;

  public static final int DATE_LENGTH = 10;

  private static final Pattern WEEK_LABEL = Pattern.compile("(-?\\d{4,5})-W(\\d\\d)");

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
      case "mmwr_week" -> MMWR_WEEK;
      default ->
          throw CurieException.invalidRequest("bucket must be day, week, mmwr_week or month");
    };
  }

  /**
   * Returns the label of an ISO 8601 date or timestamp, or null for any other text. A timestamp has
   * the date that it is written with, whatever its offset.
   */
  public @Nullable String findLabel(String text) {
    if (!hasDateSyntax(text)) {
      return null;
    }
    try {
      return formatLabel(LocalDate.parse(text.substring(0, DATE_LENGTH)));
    } catch (DateTimeException e) {
      return null;
    }
  }

  /**
   * Returns whether the label of {@code text} is that of its first {@link #DATE_LENGTH} characters.
   */
  public static boolean hasDateSyntax(String text) {
    return TIMESTAMP.matcher(text).matches();
  }

  /** Returns the first day that has {@code label}, or null if none has. */
  public @Nullable LocalDate findFirstDay(String label) {
    try {
      LocalDate day =
          switch (this) {
            case DAY -> LocalDate.parse(label);
            case MONTH -> LocalDate.parse(label + "-01");
            case WEEK, MMWR_WEEK -> parseWeek(label);
          };
      // Only dates with four digits in their year have a label.
      return day != null
              && day.getYear() <= 9999
              && getLastDay(day).getYear() >= 0
              && formatLabel(day).equals(label)
          ? day
          : null;
    } catch (DateTimeException e) {
      return null;
    }
  }

  public LocalDate getLastDay(LocalDate firstDay) {
    return switch (this) {
      case DAY -> firstDay;
      case MONTH -> firstDay.plusMonths(1).minusDays(1);
      case WEEK, MMWR_WEEK -> firstDay.plusWeeks(1).minusDays(1);
    };
  }

  /** In both systems, the first week of a year is that of January 4. */
  private @Nullable LocalDate parseWeek(String label) {
    Matcher week = WEEK_LABEL.matcher(label);
    return week.matches()
        ? LocalDate.of(Integer.parseInt(week.group(1)), 1, 4)
            .with(getWeekFields().dayOfWeek(), 1)
            .plusWeeks(Long.parseLong(week.group(2)) - 1)
        : null;
  }

  private String formatLabel(LocalDate date) {
    return switch (this) {
      case DAY -> date.toString();
      case MONTH -> YearMonth.from(date).toString();
      case WEEK, MMWR_WEEK -> {
        int year = date.get(getWeekFields().weekBasedYear());
        yield String.format(
            Locale.ROOT,
            year < 0 ? "%05d-W%02d" : "%04d-W%02d",
            year,
            date.get(getWeekFields().weekOfWeekBasedYear()));
      }
    };
  }

  private WeekFields getWeekFields() {
    return this == MMWR_WEEK ? WeekFields.of(DayOfWeek.SUNDAY, 4) : WeekFields.ISO;
  }
}
