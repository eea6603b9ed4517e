package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    assertThat(List.of(DateBucket.values()))
        .map(bucket -> bucket.findLabel(text))
        .containsExactly(day, week, month);
  }
}
