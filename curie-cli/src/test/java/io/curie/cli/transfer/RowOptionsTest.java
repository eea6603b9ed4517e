package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RowOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --header-row 2                 | w3,2026/key,n/c1,4/c2,5
          --header-row 3                 | "Cases/key;of the sheet/key;n/c1;4/c2;5
          --skip-footer 2                | key,n/c1,4/c2,5//Mean,4.5/Printed on Monday/,/
          --header-row 2 --skip-footer 1 | Cases/key,n/c1,4/key,n/c2,5/Total,9
          --header-row 2 --skip-footer 1 | _error,key,n/line 3: bad,c1,4/,c2,5
          --skip-footer 1                | key,n,_error/c1,4,/c2,5,/Total,9,
          """)
  void declaredRowsAreSkipped(String options, String lines) throws IOException {
    for (String keyOption : List.of("--key key ", "--generate-keys m- ")) {
      assertThat(readRows(keyOption + options, lines))
          .hasSize(2)
          .isEqualTo(readRows(keyOption, "key,n/c1,4/c2,5"));
    }
  }

  @Test
  void renamedFileOfRejectedRowsWithEmptiedErrorsLosesNoRow() throws IOException {
    List<String> rows = readRows("--skip-footer 2", "_error,key,n/,c1,4/,c2,5/,c3,6");

    assertThat(rows).hasSize(3);
    assertThat(rows.subList(1, 3)).allMatch(row -> row.contains("may be a record or the footer"));
  }

  @Test
  void errorsKeepTheirLineNumbersBelowADistantHeader() throws IOException {
    assertThat(readRows("--header-row 601", "note/".repeat(600) + "key,n/c1,4/c2,5,6/c3,7").get(1))
        .startsWith("603: cell 3");
  }

  @Test
  void totalAboveTheDeclaredFooterIsRejected() throws IOException {
    assertThat(readRows("--skip-footer 1", "key,n/c1,4/Total,4/Source: lab,").getLast())
        .contains("row of totals", "--skip-footer");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --key key                         | with --header-row 2
          --header-row 1                    | line 1 has no column named key
          --header-row 9 --generate-keys m- | line 9 has no header
          --header-row 0                    | at least 1
          --skip-footer -1                  | must be 0 to 1000
          """)
  void errorNamesTheOption(String options, String expectedMessage) {
    assertThatThrownBy(() -> readRows(options, "w3,2026/key,n/c1,4"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static List<String> readRows(String options, String lines) throws IOException {
    return RowReaderTest.readRows(
        Format.CSV, lines.replace('/', '\n').getBytes(UTF_8), options.split(" "));
  }
}
