package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DateBucketTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # text                    | day        | week     | month
          2027-01-03                | 2027-01-03 | 2026-W53 | 2027-01
          2027-01-04T00:30:00+02:00 | 2027-01-04 | 2027-W01 | 2027-01
          2024-12-30 23:59          | 2024-12-30 | 2025-W01 | 2024-12
          2024-02-29                | 2024-02-29 | 2024-W09 | 2024-02
          2027-01-03t10:00:00.123z  | 2027-01-03 | 2026-W53 | 2027-01
          2027-01-03 10:00:00 +0100 | 2027-01-03 | 2026-W53 | 2027-01
          2027-01-03T1000Z[UTC]     | 2027-01-03 | 2026-W53 | 2027-01
          2027-01-03 or 2027-02-10  |            |          |
          2027-01-03to2027-02-10    |            |          |
          2027-01-03 2027-02-10     |            |          |
          2027-01-03T99:99:99Z      |            |          |
          2026-02-29                |            |          |
          2026-01-011               |            |          |
          2026-01                   |            |          |
          03.04.2026                |            |          |
          """)
  void labelsOnlyIsoDates(String text, String day, String week, String month) {
    assertThat(List.of(DateBucket.DAY, DateBucket.WEEK, DateBucket.MONTH))
        .map(bucket -> bucket.findLabel(text))
        .containsExactly(day, week, month);
  }

  @ParameterizedTest
  @CsvSource({
    "2021-01-02, 2020-W53",
    "2021-01-03, 2021-W01",
    "2024-12-28, 2024-W52",
    "2024-12-29, 2025-W01",
    "2026-01-03T23:00Z, 2025-W53"
  })
  void mmwrWeekStartsOnSunday(String text, String expected) {
    assertThat(DateBucket.MMWR_WEEK.findLabel(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0000-01-01", "2020-12-20", "9998-12-01"})
  void eachLabelNamesThePeriodOfItsDays(LocalDate start) {
    for (DateBucket bucket : DateBucket.values()) {
      start
          .datesUntil(start.plusMonths(13))
          .forEach(
              day -> {
                LocalDate firstDay = bucket.findFirstDay(bucket.findLabel(day.toString()));
                assertThat(day).isBetween(firstDay, bucket.getLastDay(firstDay));
              });
      assertThat(List.of("2027-W53", "-0005-W10", "-0001-01-01", "+999999999-12"))
          .map(bucket::findFirstDay)
          .containsOnlyNulls();
    }
  }
}
