package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.CharMatcher;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Value;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.QuoteMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class EditedCellsTest {
  private static final FieldPath PATH = FieldPath.of("field");
  private static final RecordContent NEWER_RECORD = createContent("\"newer\"");

  /** What an encoding that has damaged a row's cell does to its base. */
  private static final UnaryOperator<String> LEGACY_SAVE = CharMatcher.ascii()::retainFrom;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "02134"              | 2134
          "+4420794600"        | 4420794600
          "123456789012"       | 1.23457E+11
          "123456789012"       | 1,23E+11
          "123456789012345678" | 123456789012345000
          9223372036854775807  | 9.22337E+18
          22.857142857142858   | 22.8571428571429
          22.857142857142858   | 22.85714286
          3.125                | 3125
          0.125                | 125
          0.30000000000000004  | 0.3
          " "                  | ''
          "2026-03-04"         | 3/4/2026
          "2026-03-04 10:15"   | 04.03.26 10:15
          "2026-03"            | Mar-26
          "MARCH1"             | 01. März
          "3/4"                | 03/04/27
          "30019-3-4"          | 30019-03-04
          "00:90:00"           | 01:30:00
          "123-4-5"            | 0123-04-05
          "0:80658:3"          | 252:02:03
          "0:5:75"             | 0:06:15
          "02/7/965"           | 02/07/65
          "89428-06-05"        | 23892-06-05
          "75181:43:21"        | 9645:43:21
          "2 6/12"             | 2 1/2
          "62:35.70"           | 02:35.70
          "0:04:03 AM"         | 12:04:03 AM
          "2/6/8889"           | 02/06/89
          "(5)"                | -5
          "12:30"              | 12:30:00 PM
          "50%"                | 50.00%
          "1,000"              | 1000
          "12E3"               | 1.20E+04
          "true"               | TRUE
          "true"               | WAHR
          " pad "              | pad
          "Łódź"               | ?ód?
          "Łódź"               | ód
          "Łódź"               | _ód_
          "Łódź"               | Lódz
          "Łódź"               | ?ód? East
          "Łódź"               | £ódŸ
          "José"               | JosÃ©
          "≥5"                 | 5
          "≥5"                 | =5
          "Иван"               | ____
          "Иван Петров "       | '???? ?????? '
          "０２１３４"         | 2134
          "٠٢١٣٤"              | 2134
          """)
  void reformattedCellIsRejected(String exported, String cell) {
    for (RecordContent stored :
        Arrays.asList(createContent(exported), NEWER_RECORD, RecordContent.EMPTY)) {
      assertThatThrownBy(() -> interpretCell(exported, cell, stored, LEGACY_SAVE))
          .hasMessageContaining("--skip field");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # exported   | cell        | expected     | also if the table has changed
          "2134"       | 02134       | "02134"      | true
          "02134"      | 30019       | "30019"      | true
          "30019"      | 30020\u00A0 | "30020"      | true
          "2026-03-04" | 2026-04-03  | "2026-04-03" | true
          "12:30"      | 13:45       | "13:45"      | true
          "1 Elm St"   | 22 Oak St   | "22 Oak St"  | true
          "A15"        | U07.1       | "U07.1"      | true
          "Иван"       | Пётр        | "Пётр"       | true
          "Иван"       | Ян          | "Ян"         | true
          "Иван"       | none        | "none"       | true
          "Müller"     | Möller      | "Möller"     | true
          "Jose Díaz"  | José Díaz   | "José Díaz"  | true
          "Иван"       | Иван?       | "Иван?"      | false
          "true"       | false       | "false"      | true
          1.50         | 1.5         | 1.50         | true
          9            | 10          | 10           | true
          38.54        | 38.5        | 38.5         | false
          "7.5"        | >200        | ">200"       | true
          "60-64"      | 65+         | "65+"        | true
          "none"       | '#TB'       | '"#TB"'      | true
          "Ward 3"     | 12          | "12"         | false
          "<5"         | 12          | "12"         | false
          "120/80"     | 95/60       | "95/60"      | false
          """)
  void editIsKept(String exported, String cell, String expected, boolean needsOnlyTraits) {
    Value value = RecordJson.parseValue(expected);
    assertThat(interpretCell(exported, cell, createContent(exported))).isEqualTo(value);
    if (needsOnlyTraits) {
      assertThat(interpretCell(exported, cell, NEWER_RECORD)).isEqualTo(value);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ALL", "ALL_NON_NULL", "MINIMAL", "NON_NUMERIC"})
  void convertedCellIsRejectedInAnotherCluster(QuoteMode mode) throws IOException {
    String exported = formatFile("Lee, Ann", "\"1,50\"", "Lee, Ann", "1,50");
    var saved = new StringBuilder();
    CSVFormat.RFC4180
        .builder()
        .setQuoteMode(mode)
        .get()
        .print(saved)
        .printRecords(
            CSVParser.parse(exported.substring(1).replace("1,50", "1,5"), CSVFormat.RFC4180));

    assertThatCode(() -> EditedCells.checkForeignRow(parseFile(exported).record()))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> EditedCells.checkForeignRow(parseFile(saved.toString()).record()))
        .hasMessageContaining("import the file as it was exported");
  }

  @ParameterizedTest
  @CsvSource({"发热 咳嗽,咳嗽", "a – b,a - b", "fever ✓,fever", "José,Jose", "Łódź,unknown?"})
  void removalOfCharactersThatAnUneditedCellHasIsKept(String exported, String cell) {
    String note = "was: " + exported;
    assertThat(interpretCellWithNote(exported, cell, note, note, LEGACY_SAVE))
        .isEqualTo(Value.of(cell));
  }

  @ParameterizedTest
  @CsvSource({"Łódź,?ód?,ó,ó", "Łódź,Lódz,Ł,Ł", "José,Jose,note,note é"})
  void otherOrEditedCharactersDoNotExcuseALoss(
      String exported, String cell, String exportedNote, String note) {
    assertThatThrownBy(() -> interpretCellWithNote(exported, cell, exportedNote, note, LEGACY_SAVE))
        .hasMessageContaining("--skip field");
  }

  @ParameterizedTest
  @CsvSource({
    "发热,å\u008F‘çƒ\u00AD",
    "Łódź,Å\uFFFDÃ³dÅº",
    "Straße,Strasse",
    "Łódź Kaliska,d Widzew",
    "Иван Петров,' '",
    "发热,''"
  })
  void anyLossBesideADamagedProbeIsRejected(String exported, String cell) {
    UnaryOperator<String> saveBase = base -> LEGACY_SAVE.apply(base) + "é";
    assertThatThrownBy(() -> interpretCellWithNote(exported, cell, "a", "a", saveBase))
        .hasMessageContaining("--skip field");
  }

  @ParameterizedTest
  @CsvSource({"Ґанок,ISO-8859-5", "Ґанок,IBM866", "Ђорђе,KOI8-R", "5 € Łódź,IBM852"})
  void lossInARarerEncodingIsRejected(String exported, Charset charset) {
    UnaryOperator<String> saveText =
        CharMatcher.forPredicate(charset.newEncoder()::canEncode)::retainFrom;
    assertThatThrownBy(
            () -> interpretCellWithNote(exported, saveText.apply(exported), "a", "a", saveText))
        .hasMessageContaining("--skip field");
  }

  @ParameterizedTest
  @CsvSource({"发热,å\u008F‘çƒ\u00AD", "Łódź,Å\uFFFDÃ³dÅº"})
  void undefinedBytesShowDamageWithoutAProbe(String exported, String cell) {
    assertThat(EncodingLosses.mayBeDamaged(cell, exported, EncodingLosses.Probe.ABSENT)).isTrue();
  }

  @Test
  void lossOfSupplementaryCharactersIsRejected() {
    UnaryOperator<String> saveBase = CharMatcher.inRange('\uD800', '\uDFFF')::removeFrom;
    assertThatThrownBy(() -> interpretCellWithNote("fever 😷", "fever", "a", "a", saveBase))
        .hasMessageContaining("--skip field");
    assertThat(interpretCellWithNote("fever 😷", "fever", "a", "a")).isEqualTo(Value.of("fever"));
  }

  @Test
  void editThatKeepsAllCharactersIsKeptBesideADamagedProbe() {
    assertThat(interpretCellWithNote("José", "José Luis", "a", "a", LEGACY_SAVE))
        .isEqualTo(Value.of("José Luis"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\u00A0b", "a\u3000b", "a\u202Fb", "a\u200Eb"})
  void probeOfWhiteSpaceIsNoPadding(String exported) {
    assertThat(interpretCellWithNote(exported, "ab", "a", "a")).isEqualTo(Value.of("ab"));
  }

  @Test
  @ExpectedToFail(
      value = "the encoding holds the probe, but not the text",
      withExceptions = AssertionError.class)
  void lossInAnEncodingWithoutAProbeIsRejected() {
    UnaryOperator<String> saveText =
        CharMatcher.forPredicate(Charset.forName("x-SJIS_0213").newEncoder()::canEncode)
            ::retainFrom;
    assertThatThrownBy(
            () -> interpretCellWithNote("Ģirts", saveText.apply("Ģirts"), "a", "a", saveText))
        .hasMessageContaining("--skip field");
  }

  @Test
  @ExpectedToFail(
      value = "the row's probe is intact, so the loss counts as an edit",
      withExceptions = AssertionError.class)
  void damagedCellThatIsPastedIntoAnIntactExportIsRejected() {
    assertThatThrownBy(() -> interpretCellWithNote("Łódź", "ód", "a", "a"))
        .hasMessageContaining("--skip field");
  }

  @Test
  @ExpectedToFail(
      value = "a base of release 0.3.0 has no probe of the names",
      withExceptions = AssertionError.class)
  void damagedTitleOfAnExportByRelease030IsRejected() {
    // That release has exported the field płeć with the value f.
    String base = "cAAAAAAAAAAAAAAAAAAAAAAEAAAI51yKSYWulD0QCpEV6FDkx";
    KeyedContent row = parseFile("key,pe:string,_base,_extra\nk,f," + base + ",\n").record();
    CellDigests.Matcher export =
        row.base().digests().findMatcher(new Origin("cluster", "cases"), "k");

    assertThatThrownBy(() -> EditedCells.interpretRow(row, export, RecordContent.EMPTY))
        .hasMessageContaining("may have converted");
  }

  @Test
  void removalOfTheOnlyAccentOfARowIsKept() {
    assertThatCode(() -> interpretCellWithNote("José", "Jose", "a", "a"))
        .doesNotThrowAnyException();
  }

  @Test
  void baseOfManyChineseFieldsFitsInTheCellOfASpreadsheet() {
    Map<String, Value> fields =
        IntStream.range(0, 1000)
            .boxed()
            .collect(Collectors.toMap(index -> "症状发热" + index, _ -> Value.of("发热 咳嗽")));
    var content = new RecordContent(RecordJson.listLeaves(fields), false);
    assertThat(createBase("k", content).format().length()).isLessThanOrEqualTo(32_767);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"José", "Łódź", "Иван", "发热", "a – b", "≥5", "Nguyễn", "é 😷", "a\u00A0b"})
  void encodingChangesTheBaseExactlyIfItChangesTheText(String text) {
    String base = createBase("k", createContent("\"" + text + "\"")).format();

    assertThat(LegacyEncodings.PROBED_CHARSETS)
        .allSatisfy(
            charset ->
                assertThat(charset.newEncoder().canEncode(base))
                    .isEqualTo(charset.newEncoder().canEncode(text)));
  }

  @Test
  void truncatedCellIsRejected() {
    String exported = "\"" + "A".repeat(70_000) + "\"";
    assertThatThrownBy(() -> interpretCell(exported, "A".repeat(65_535), RecordContent.EMPTY))
        .hasMessageContaining("--skip field");
  }

  @ParameterizedTest
  @CsvSource({"'Note:  ',32767", "'- ',32767", "'Note:  ',255", "'- ',255"})
  void cellThatIsTruncatedAtASpaceOrWithItsEscapeIsRejected(String start, int length) {
    String text = start + "word ".repeat(8000) + "END";
    String exported = "\"" + text + "\"";
    String cell = CsvText.unescape(CsvText.escape(text).substring(0, length));
    for (RecordContent stored : List.of(createContent(exported), RecordContent.EMPTY)) {
      assertThatThrownBy(() -> interpretCell(exported, cell, stored))
          .hasMessageContaining("--skip field");
    }
  }

  @Test
  void convertedConflictIsRejected() {
    String text =
        "{\"fields\":{\"field\":\"a\"},\"conflicts\":{\"field\":[{\"value\":\"a\"},{\"value\":\"Ж\"}]}}";
    var origin = new Origin("cluster", "cases");
    ExportBase base = createBase("k", RecordJson.parse(RecordJson.parseValue(text)));
    RecordContent saved = RecordJson.parse(RecordJson.parseValue(text.replace('Ж', '?')));
    var row =
        new KeyedContent(
            "k",
            saved,
            base,
            Map.of(),
            true,
            true,
            Map.of(),
            Map.of(),
            _ -> KeyedContent.Absence.EMPTY);
    assertThatThrownBy(
            () ->
                EditedCells.interpretRow(
                    row, base.digests().findMatcher(origin, "k"), RecordContent.EMPTY))
        .hasMessageContaining("--skip field");
  }

  @Test
  void commaInExportedNumberIsRejected() {
    assertThat(parseRow("k", "3.125", "k", "3,250").error()).contains("may be a decimal mark");
  }

  @ParameterizedTest
  @CsvSource({"00123,123", "3-4,03/04/27", "123456789012345678,123456789012345000", "true,TRUE"})
  void convertedKeyIsRejected(String exportedKey, String key) {
    assertThat(parseRow(exportedKey, "1", exportedKey, "1").error()).isNull();
    assertThat(parseRow(exportedKey, "1", key, "1").error()).contains("converted the key");
  }

  private static Value interpretCell(String exported, String cell, RecordContent stored) {
    return interpretCell(exported, cell, stored, UnaryOperator.identity());
  }

  private static Value interpretCell(
      String exported, String cell, RecordContent stored, UnaryOperator<String> saveBase) {
    String base = createBase("k", createContent(exported)).format();
    KeyedContent row =
        parseFile(formatFile("k", exported, "k", cell).replace(base, saveBase.apply(base)))
            .record();
    CellDigests.Matcher export =
        row.base().digests().findMatcher(new Origin("cluster", "copy"), "k");
    return EditedCells.interpretRow(row, export, stored)
        .content()
        .fields()
        .get(PATH)
        .getFirst()
        .value();
  }

  @Test
  void conflictInsideAHiddenMapIsExportedWithoutACell() {
    String text =
        """
        {"fields": {"lab": null}, "conflicts": {
          "lab.count": [{"value": 1, "type": "counter"}, {"value": "none"}],
          "lab.result": [{"value": "negative"}, {"value": "positive"}],
          "lab": [{"value": null}, {"value": {"count": 1, "result": "negative"}}]}}""";
    RecordContent content = RecordJson.parse(RecordJson.parseValue(text));
    var layout = new CsvLayout(Map.of("lab.result", "string"));

    String row = layout.formatRecord("k", content, createBase("k", content));

    assertThat(content.fields()).hasSize(3);
    assertThat(row).startsWith("\"k\",,");
    assertThat(parseFile(layout.formatHeader() + row).record().content()).isEqualTo(content);
  }

  private static Value interpretCellWithNote(
      String exported, String cell, String exportedNote, String note) {
    return interpretCellWithNote(exported, cell, exportedNote, note, UnaryOperator.identity());
  }

  private static Value interpretCellWithNote(
      String exported,
      String cell,
      String exportedNote,
      String note,
      UnaryOperator<String> saveBase) {
    var content =
        new RecordContent(
            RecordJson.listLeaves(
                Map.of("field", Value.of(exported), "note", Value.of(exportedNote))),
            false);
    var census = new CsvLayout.Census();
    census.addRecord(content);
    ExportBase base = createBase("k", content);
    KeyedContent row =
        parseFile(
                new CsvLayout(census.chooseTypes()).formatHeader()
                    + CsvText.formatRow(
                        List.of("k", cell, note, saveBase.apply(base.format()), ""), 3))
            .record();
    CellDigests.Matcher export =
        row.base().digests().findMatcher(new Origin("cluster", "cases"), "k");
    return EditedCells.interpretRow(row, export, content)
        .content()
        .fields()
        .get(PATH)
        .getFirst()
        .value();
  }

  /** Exports a record with one field, and reads its row with another key and cell. */
  private static Row parseRow(String exportedKey, String exported, String key, String cell) {
    return parseFile(formatFile(exportedKey, exported, key, cell));
  }

  private static String formatFile(String exportedKey, String exported, String key, String cell) {
    RecordContent content = createContent(exported);
    var census = new CsvLayout.Census();
    census.addRecord(content);
    ExportBase base = createBase(exportedKey, content);
    return new CsvLayout(census.chooseTypes()).formatHeader()
        + CsvText.formatRow(List.of(key, cell, base.format(), ""), 2);
  }

  private static ExportBase createBase(String key, RecordContent content) {
    return new ExportBase(
        0,
        0,
        new byte[1],
        List.of(),
        CellDigests.create(
            new Origin("cluster", "cases"), key, content, new CsvLayout(Map.of()), List.of()));
  }

  private static Row parseFile(String text) {
    try {
      var input = new TextInput(new ByteArrayInputStream(text.getBytes(UTF_8)), UTF_8);
      return new CsvReader(input, new ColumnRules(ColumnOptions.DEFAULT, Format.CSV), _ -> {})
          .readRow(0)
          .parse();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static RecordContent createContent(String value) {
    return new RecordContent(
        RecordJson.listLeaves(Map.of("field", RecordJson.parseValue(value))), false);
  }
}
