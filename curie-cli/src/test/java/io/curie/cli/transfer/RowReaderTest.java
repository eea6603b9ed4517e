package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RowReaderTest {
  private static final String EXPECTED_RECORD =
      """
      {"key":"c1","fields":{"onsetDate":"2026-03-04","postcode":"02134"}}""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,postcode,onsetDate\nc1,02134,2026-03-04\n",
        "\uFEFFkey,postcode,onsetDate\r\nc1,02134,2026-03-04",
        "sep=;\nKEY;Postcode;ONSETDATE\nc1;02134;04.03.2026\n",
        "key\tpostcode\tonsetDate\rc1\t02134\t4-Mar-2026\r",
        "Cases, \"March\",\n,,\n\nkey,postcode,onsetDate,\n\nc1,02134,\"March 4, 2026\",\n,,,\n",
        "onsetDate , key , postcode\n2026/3/4 00:00:00 , c1 , 02134\nonsetDate,key,postcode\n"
      })
  void spreadsheetVariantsGiveSameRecord(String text) throws IOException {
    assertThat(readRows(Format.CSV, text.getBytes(UTF_8), "onsetDate=date"))
        .containsExactly(EXPECTED_RECORD);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          number          => 1.50        => 1.50
          number          => +.5e3       => 0.5e3
          number(,)       => 1.234,5     => 1234.5
          number(.)       => 1,234       => 1234
          number(.)       => 1.234       => 1.234
          counter         => 12.0        => 12
          boolean         => Yes         => true
          date(d/M/yyyy)  => 01/02/2026  => "2026-02-01"
          date(M/d/yyyy)  => 01/02/2026  => "2026-01-02"
          set             => b | a|b     => ["a","b"]
          set(;)          => b;a,c       => ["a,c","b"]
          set             => [2,"a",1]   => [1,2,"a"]
          """)
  void parsesDeclaredType(String type, String cell, String expectedJson) {
    assertThat(RecordJson.formatValue(ColumnType.find(type).parser().apply(cell).value()))
        .isEqualTo(expectedJson);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          number    => 1.234       => decimal mark or a thousands separator
          number    => 1,5         => number(,)
          number(.) => 1,5         => not a number
          number    => -           => not a number
          number    => 02134       => leading zero
          counter   => 1.5         => must be an integer
          date      => 01/02/2026  => date(d/M/yyyy)
          date      => 2026-02-30  => no such date
          set       => a;b         => set(;)
          json      => {a}         => not valid JSON
          """)
  void rejectsAmbiguousOrInvalidCell(String type, String cell, String expectedMessage) {
    assertThatThrownBy(() -> ColumnType.find(type).parser().apply(cell))
        .isInstanceOf(CurieException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rowErrorsNameFirstLineOfRow() throws IOException {
    String text = "Title\nkey,a\n\nc1,\"two\nlines\"\nc2\nc3,x,y\n,x\nTotal,9";
    assertThat(readRows(Format.CSV, text.getBytes(UTF_8)))
        .satisfiesExactly(
            row -> assertThat(row).contains("two\\nlines"),
            row -> assertThat(row).startsWith("6: the row has 1 cells"),
            row -> assertThat(row).startsWith("7: cell 3 has no column name"),
            row -> assertThat(row).startsWith("8: column key: the key is empty"),
            row -> assertThat(row).startsWith("9: column key: this looks like a row of totals"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          id,a/1,2          => name the key column with --key
          key,a,A/1,2,3     => line 1: column A appears twice
          key,a/1,x/2,"y/3  => line 3: a quoted cell is not closed
          key,a/1,x/2,Zoë   => line 3 is not valid UTF-8
          """)
  void fileErrorsNameLineAndFix(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readRows(Format.CSV, lines.replace('/', '\n').getBytes(ISO_8859_1)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void readsFlatAndExportedJsonLines() throws IOException {
    String text =
        """
        {"key": "c1", "postcode": "02134", "onsetDate": "4 Mar 2026"}

        %s
        {"key": "c2",}
        """
            .formatted(EXPECTED_RECORD);
    assertThat(readRows(Format.JSONL, text.getBytes(UTF_8), "onsetDate=date"))
        .containsExactly(
            EXPECTED_RECORD, EXPECTED_RECORD, "4: the text is not valid JSON at character 14");
  }

  /** Returns each row as its record in JSON, or as its line number and error. */
  private static List<String> readRows(Format format, byte[] bytes, String... types)
      throws IOException {
    var options = new ImportOptions("t", format, UTF_8, null, List.of(types), false, false);
    var input = new TextInput(new ByteArrayInputStream(bytes), UTF_8);
    RowReader reader =
        format == Format.CSV
            ? new CsvReader(input, options, _ -> {})
            : new JsonLinesReader(input, options);
    List<String> rows = new ArrayList<>();
    for (Row.Unparsed next; (next = reader.readRow(0)) != null; ) {
      Row row = next.parse();
      rows.add(
          row.record() == null
              ? row.lineNumber() + ": " + row.error()
              : RecordJson.format(row.record().key(), row.record().content()));
    }
    return rows;
  }
}
