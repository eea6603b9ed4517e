package io.curie.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EditedCellsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "02134"              | "2134"
          "+4420794600"        | "4420794600"
          "123456789012"       | "1.23457E+11"
          "123456789012"       | "1,23E+11"
          "123456789012345678" | "123456789012345000"
          9223372036854775807  | 9.22337E+18
          "2026-03-04"         | "3/4/2026"
          "2026-03-04 10:15"   | "04.03.26 10:15"
          "2026-03"            | "Mar-26"
          """)
  void reformattedCellIsRejected(String stored, String cell) {
    assertThatThrownBy(() -> interpretCell(stored, cell)).hasMessageContaining("--skip field");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "2134"       | "02134"        | "02134"
          "30019"      | "30020\u00A0"  | "30020"
          "2026-03-04" | "2026-04-03"   | "2026-04-03"
          1.50         | 1.5            | 1.50
          38.54        | 38.5           | 38.5
          """)
  void editIsKept(String stored, String cell, String expected) {
    assertThat(interpretCell(stored, cell)).isEqualTo(RecordJson.parseValue(expected));
  }

  private static @Nullable Value interpretCell(String stored, String cell) {
    return EditedCells.interpretCell(
        FieldPath.of("field"), RecordJson.parseValue(cell), RecordJson.parseValue(stored));
  }
}
