package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.curie.protocol.CurieException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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
        "sep=;\nKEY;Postcode;ONSETDATE\nc1;02134;2026.03.04\n",
        "Key\u00A0,postcode,onsetDate\n\"c1 \",\u200B02134\u00A0,20260304\u202F\n\u00A0,\" \",\n",
        "key\tpostcode\tonsetDate\rc1\t02134\t4-Mar-2026\r",
        "Cases, \"March\",\n,,\n\nkey,postcode,onsetDate,\n\nc1,02134,\"March 4, 2026\",\n,,,\n",
        "onsetDate , key , postcode\n2026/3/4 00:00:00 , c1 , 02134\nonsetDate,key,postcode\n"
      })
  void spreadsheetVariantsGiveSameRecord(String text) throws IOException {
    assertThat(readRows(Format.CSV, text.getBytes(UTF_8), "-t", "onsetDate=date"))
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
          date(d.M.yyyy)  => 04.03.2026  => "2026-03-04"
          date            => 25.03.2026  => "2026-03-25"
          date            => 03.25.2026  => "2026-03-25"
          date            => 3/3/2026 12:00:00 AM => "2026-03-03"
          date            => 04MAR2026   => "2026-03-04"
          date(M/d/yy)    => 3/4/58      => "1958-03-04"
          date(d-MMM-yy)  => 4-Mar-29    => "2029-03-04"
          date(yyyy-MM-dd[ HH:mm:ss]) => 2026-03-04 10:15:00 => "2026-03-04"
          set             => b | a|b     => ["a","b"]
          set(;)          => b;a,c       => ["a,c","b"]
          set             => [2,"a",1]   => [1,2,"a"]
          """)
  void parsesDeclaredType(String type, String cell, String expectedJson) {
    assertThat(RecordJson.formatValue(ColumnType.find(type, 1930).parser().apply(cell).value()))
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
          date      => 03.04.2026  => date(d.M.yyyy) or date(M.d.yyyy)
          date      => 3/4/58      => --first-year
          date      => 4-Mar-58    => --first-year
          date(d/M/y) => 3/4/58    => --first-year
          date(M/d/yy) => 2/30/21  => no such date
          date      => 04032026    => not a whole date
          date      => 2026-03     => not a whole date
          date      => 2026-03-04 10:15:00 => time of day
          date      => NA          => --missing
          number    => NA          => --missing
          boolean   => Unknown     => --missing
          date      => 2026-02-30  => no such date
          set       => a;b         => set(;)
          json      => {a}         => not valid JSON
          """)
  void rejectsAmbiguousOrInvalidCell(String type, String cell, String expectedMessage) {
    assertThatThrownBy(() -> ColumnType.find(type, 1930).parser().apply(cell))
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
          key,No.of beds/1,2 => the dot may be punctuation or make a nested field
          key,a:date(d.M.yy)/1,2 => --first-year
          key,a,_base/1,2,3 => column _extra is missing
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
    assertThat(readRows(Format.JSONL, text.getBytes(UTF_8), "-t", "onsetDate=date"))
        .containsExactly(
            EXPECTED_RECORD, EXPECTED_RECORD, "4: the text is not valid JSON at character 14");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          No. of contacts        => {"no_of_contacts":"3"}
          NO OF CONTACTS         => {"no_of_contacts":"3"}
          No. of contacts:number => {"No of contacts":3}
          Temp. (C)              => {"temp_(c)":"3"}
          Tel.                   => {"tel":"3"}
          D.O.B                  => {"dob":"3"}
          ...28                  => {"28":"3"}
          PM2.5                  => {"pm2.5":"3"}
          a\\.b                  => {"a.b":"3"}
          Lab.Result             => {"lab":{"result":"3"}}
          """)
  void onlyDotBetweenNamesMakesNestedField(String title, String expectedFields) throws IOException {
    assertThat(readRows(Format.CSV, ("key," + title + "\nk,3").getBytes(UTF_8)))
        .containsExactly("{\"key\":\"k\",\"fields\":" + expectedFields + "}");
  }

  @ParameterizedTest
  @EnumSource
  void optionsMapColumns(Format format) throws IOException {
    String text =
        format == Format.CSV
            ? """
              Site;Onset;Age (y);Name;Country
              a:b;4-Mar-2026;999;Ann;NA
              a;2026/3/5;42;Bob;n/a
              N/A;2026-03-06;1;Eve;DE
              """
            : """
              {"site":"a:b","onset":"4-Mar-2026","Age (y)":999,"name":{"first":"Ann"},"country":"NA"}
              {"site":"a","onset":"2026/3/5","Age (y)":"42","name":"Bob","country":"n/a"}
              {"site":"N/A","onset":"2026-03-06"}
              """;
    assertThat(
            readRows(
                format,
                text.getBytes(UTF_8),
                "--key",
                "site",
                "--key",
                "onset",
                "-t",
                "onset=date",
                "--rename",
                "Age (y)=age",
                "-t",
                "age=number",
                "--skip",
                "name",
                "--missing",
                "N/A",
                "--missing",
                "age=999"))
        .satisfiesExactly(
            row ->
                assertThat(row)
                    .isEqualTo(
                        """
                {"key":"a\\\\:b:2026-03-04","fields":{"country":"NA","onset":"2026-03-04","site":"a:b"}}"""),
            row ->
                assertThat(row)
                    .isEqualTo(
                        """
                {"key":"a:2026-03-05","fields":{"age":42,"onset":"2026-03-05","site":"a"}}"""),
            row -> assertThat(row).containsIgnoringCase("site").contains("empty"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--skip b", "--rename b=c", "--missing b=NA", "-t b=date"})
  void optionForUnknownColumnIsRefused(String option) {
    assertThatThrownBy(() -> readRows(Format.CSV, "key,a\n1,2".getBytes(UTF_8), option.split(" ")))
        .hasMessageContaining("names b, but the columns are [key, a]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sex,dose,town\nf,\"1,5\",\nf,\"1,5\",\n",
        "Cases, March\n\nsex,dose,town\nf,\"1,5\",\n,,\nf,\"1,5\",\n",
        "Cases,,\n,,\nsex,dose,town\nf,\"1,5\",\nsex,dose,town\nf,\"1,5\",\n",
        "sep=;\nSEX;DOSE;TOWN\nf;1,5;\nf;1,5;\n",
        "Cases, March;;\nsex;dose;town\nf;1,5;\nf;1,5;\n"
      })
  void generatedKeysCountOnlyRowsWithData(String text) throws IOException {
    String expected =
        """
        {"key":"m-%d","fields":{"dose":"1,5","sex":"f"}}""";
    assertThat(readRows(Format.CSV, text.getBytes(UTF_8), "--generate-keys", "m-"))
        .containsExactly(expected.formatted(1), expected.formatted(2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          ,years,kg,dd/mm/yyyy        => true
          M/F,(years),[°C],YYYY-MM-DD => true
          name,in days,mg/dL,-        => true
          ,#age,#weight,#date+onset   => true
          ,-,-,                       => true
          f,34,years,(none)           => false
          f,,years,                   => false
          f,N/A,n/a,N/A               => false
          """)
  void rowOfUnitsBelowTheHeaderIsRejected(String row, boolean isRejected) throws IOException {
    byte[] bytes = ("sex,age,weight,onset\n" + row + "\nm,7,20,").getBytes(UTF_8);

    List<String> rows = readRows(Format.CSV, bytes, "--generate-keys", "m-");

    assertThat(rows.getFirst()).contains(isRejected ? "2: this looks like a row of units" : "m-1");
    assertThat(rows.getLast()).contains("m-2");
  }

  @Test
  void lineBreaksInCellsDoNotDisplaceTheHeader() throws IOException {
    String text = "name,address,status\n" + "Ann,\"1 Elm St; rear\nDacula, GA\",open\n".repeat(50);
    assertThat(readRows(Format.CSV, text.getBytes(UTF_8), "--generate-keys", "m-"))
        .hasSize(50)
        .allMatch(row -> row.contains("\"name\":\"Ann\""));
  }

  @Test
  void lineBreakInTitleDoesNotShiftColumns() throws IOException {
    byte[] bytes = "name,\"Contact of\ncase\",id,notes\nAnn,c7,c1,\n".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes, "--key", "id"))
        .containsExactly(
            "{\"key\":\"c1\",\"fields\":{\"contact_of_case\":\"c7\",\"name\":\"Ann\"}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a1,open,4\nid,state,n\nz1,open,7",
        "a1,open,\nid,state,n",
        "a1\nid\nz1",
        "a1,Ann,open,\nid,name,state,n\nz1,Bo,open,7"
      })
  void recordAboveTheHeaderIsRefused(String text) {
    assertThatThrownBy(() -> readRows(Format.CSV, text.getBytes(UTF_8), "--key", "id"))
        .hasMessageContaining("line 1 looks like a record");
  }

  @Test
  void recordMayRepeatColumnTitles() throws IOException {
    byte[] text = "case_id,fever,cough,rash\nc1,,,\nc2,fever,cough,\nc3,,,rash".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, text, "--key", "case_id")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Week 3,,", "Created 2026,by lab,", "Patient,Case,Lab", "Week 3,2026,page 1"})
  void titleWithSeveralCellsIsSkipped(String title) throws IOException {
    byte[] bytes = (title + "\nid,state,n\nz1,open,7\n").getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes, "--key", "id")).hasSize(1);
  }

  @Test
  void trailingSeparatorsDoNotDisplaceTheHeader() throws IOException {
    byte[] bytes = "key,age\nAnn,41,\nBo,7,\n".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes)).allMatch(row -> row.contains("\"age\""));
    assertThatThrownBy(() -> readRows(Format.CSV, bytes, "--generate-keys", "m-"))
        .hasMessageContaining("the header may be in line 1 or 2");
  }

  @Test
  void shiftedCellsAreRefused() throws IOException {
    byte[] bytes = "key,name,notes\na,Smith, John,\nb,Bo,\n".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes).getFirst()).contains("has 4 cells");
    assertThatThrownBy(() -> readRows(Format.CSV, "key,a,b\nk,1,2\nkey,b,a\n".getBytes(UTF_8)))
        .hasMessageContaining("line 3 is a header");
  }

  @Test
  void shiftedRowIsRejectedAgainInTheFileOfRejectedRows() throws IOException {
    String error =
        readRows(Format.CSV, "key,name,notes\na,Smith, John,\nb,Bo,\n".getBytes(UTF_8)).getFirst();
    String text = "_error,key,name,notes\n" + ("\"" + error + "\",a,%1$s,\n").repeat(3);
    assertThat(readRows(Format.CSV, text.formatted("Smith,John").getBytes(UTF_8)).getFirst())
        .contains("may still be shifted");
    assertThat(readRows(Format.CSV, text.formatted("John Smith").getBytes(UTF_8)).getFirst())
        .startsWith("{");
  }

  @ParameterizedTest
  @CsvSource({
    "--skip,p.name,is in conflict",
    "--rename,p.name=p.n,is in conflict",
    "--rename,p=q,conflicts"
  })
  void optionForMemberOfConflictRejectsTheRow(String option, String value, String expected)
      throws IOException {
    String text =
        """
        {"key":"k","fields":{"p":{"a":1}},"conflicts":{"p":[{"value":{"a":1}},{"value":{"name":"Ann"}}]}}""";
    assertThat(readRows(Format.JSONL, text.getBytes(UTF_8), option, value).getFirst())
        .contains(expected);
  }

  @Test
  void missingMarkerMatchesNoName() throws IOException {
    assertThat(readRows(Format.CSV, "key,a,b\nk,Na,na".getBytes(UTF_8), "--missing", "NA"))
        .containsExactly("{\"key\":\"k\",\"fields\":{\"a\":\"Na\"}}");
  }

  @Test
  void commaInTitleAndNameWithTotalAreOrdinaryText() throws IOException {
    byte[] bytes = "Results, March\ntest;value\nTotal bilirubin;1,5\nUrea;3,1\n".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes, "--generate-keys", "m-"))
        .hasSize(2)
        .allMatch(row -> row.contains("\"value\":"));
  }

  @Test
  void rowOfTotalsWithAnyLabelIsRejected() throws IOException {
    byte[] bytes = "key,cases\nNorth,1\nSouth,2\nTotal confirmed,3\n".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes)).noneMatch(row -> row.startsWith("{\"key\":\"Total"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          # lines => numbers of the rejected lines
          key,n/Nord,3/Ost,4/West,5/Gesamt,12                       => 5
          key;n/Nord;1.000,5/Ost;4,25/West;5/Alle;1.009,75/Insel;1  => 5
          key,sex,n/c1,f,3/c2,m,4/Ensemble,,7/Source: county lab,,  => 4 5
          key,n/a,1/b,2/North total,3/c,4/South total,4/Total (all),7 => 4 6 7
          key,a/c1,x/Printed on Monday,/key,a/c2,y/Confidential,    => 3 6
          _error,key,n/this looks like a row of totals,All,7/,b,7   => 2
          key,a,b,c/Nord,1,5,5/Ost,1,5,5/West,1,5,5/Mitte,3,5,5     => ''
          key,bed,n/Glucose,7,5/Total protein,7,6                   => ''
          key,a/3f2a-9c,x/b77e-01,                                  => ''
          key,n,test/c1,1,Total IgE/c2,1,Total IgE/c3,2,Total IgE   => ''
          key,name,n/Urea,Ann,1/Iron,Bo,1/Total IgE,Cy,2            => ''
          key,n,a,b/Nord,40,2.1,3/Ost,50,2,3/West,55,2.5,2/National,145,2.2,2.9 => 5
          key,n/a,1/b,2/c,3                                         => ''
          key,n/c1,1/c2,1/c3,1/c4,3                                 => ''
          key,n/Nord,1/Ost,1/West,1/Mitte,3/Insel,2                 => ''
          key,n/Glucose,5/Urea,2/Total protein,6                    => ''
          key,a/c1,x/Ann Lee,/c2,y/c3,                              => ''
          """)
  void totalsAndFootersAreRecognizedByTheirStructure(String lines, String expected)
      throws IOException {
    List<String> rows = readRows(Format.CSV, lines.replace('/', '\n').getBytes(UTF_8));
    assertThat(
            rows.stream()
                .filter(row -> !row.startsWith("{"))
                .map(row -> row.substring(0, row.indexOf(':')))
                .collect(Collectors.joining(" ")))
        .isEqualTo(expected);
  }

  @Test
  void cellBeyondTheHeaderCanBeSkippedAsAdvised() throws IOException {
    byte[] bytes = "key,a\nk,1,note\nl,2\nm,3\nn,4".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes).getFirst()).contains("--skip column3");
    assertThat(readRows(Format.CSV, bytes, "--skip", "column3"))
        .hasSize(4)
        .allMatch(row -> row.startsWith("{"));
  }

  @Test
  void shortRowsDoNotDisplaceTheHeader() {
    byte[] bytes = "name,status,note\nAnn,open\nBo,open\nCy,open\n".getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(Format.CSV, bytes, "--generate-keys", "m-"))
        .hasMessageContaining("the header may be in line 1 or 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFFkey,a\nk,1\n", "\uFEFF\"key\",\"a\"\nk,1\n"})
  void headerOfConcatenatedFileIsSkipped(String text) throws IOException {
    assertThat(readRows(Format.CSV, text.repeat(2).getBytes(UTF_8))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Sum", "Total cases", "Sub-total:"})
  void labelledTotalIsRejected(String label) throws IOException {
    assertThat(readRows(Format.CSV, ("key,a\n" + label + ",1").getBytes(UTF_8)).getFirst())
        .contains("row of totals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "case_id,age,result",
        "Case ID,Last Name,First Name",
        "age,Case ID,result",
        "patient_id,last_name,first_name",
        "Case ID,Address 1,2026",
        "age,Case ID,covid19"
      })
  void secondHeaderWithOtherColumnsEndsTheFile(String header) {
    byte[] bytes =
        ("case_id,first_name,last_name\nc1,Ann,Lee\n" + header + "\nc2,4,x").getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(Format.CSV, bytes, "--key", "case_id"))
        .hasMessageContaining("line 3 is a header");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --key case_id      | case_id,first,last,2nd_dose/c1,Ann,Lee,no/patient_id,last,first,2nd_dose
          --key case_id      | case_id,first,last,sex,phone/c1,Ann,Lee,f,5/id,first,last,sex,2nd_dose
          --key case_id      | case_id,first,last/c1,Ann,Lee/id2,last,first
          --key case_id      | case_id,first,last/c1,Ann,Lee/covid19_id,first,last
          --key case_id      | case_id,first,last,sex/c1,Ann,Lee,f/id2,last,first,
          --key case_id      | case_id,address1,town/c1,Elm St,Leeds/address1,town,patient_id
          --key case_id      | case_id,age:number,bed:number/c1,34,7/patient_id,bed,age
          --key region       | region,2025,2026/Nord,4,5/area,2026,2025
          --key region       | region,2023,2024,2025,2026/Nord,4,5,6,7/area,2023,2024,2025,2027
          --key region       | region,0-4,5-14/Nord,4,5/area,5-14,0-4
          --generate-keys m- | name,sex,1st_dose,2nd_dose/Ann,f,yes,no/patient,2nd_dose,1st_dose,sex
          --generate-keys m- | name,sex,2025,town/Ann,f,yes,Leeds/name,sex,2026,
          --generate-keys m- | region,1,2,3/Nord,7,7,7/region,2,3,4
          --key id           | id,first,last,_extra/c1,Ann,Lee,/id,last,first,
          --key id           | _error,id,first,last/line 7,c1,Ann,Lee/town,id,last,first
          --key id           | first,last,fever,id,phone/Ann,Lee,fever,c3,5/first,last,fever,phone1,patient
          --key id           | _error,id,a,b/line 7,c1,x,y/_error,id,b,a
          --key id           | id,fever,cough,rash,main/4f2a,fever,,,fever/bed1,fever,cough,,rash
          --key id           | id,fever,cough,rash,main/4f2a,fever,,,fever/c77e,cough,fever,,rash
          --key id           | id,1dec,2dec/4f2a,5,6/3dec,2dec,1dec
          """)
  void secondHeaderWithDigitsOrARenamedKeyEndsTheFile(String option, String lines) {
    byte[] bytes = lines.replace('/', '\n').getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(Format.CSV, bytes, option.split(" ")))
        .hasMessageContaining("line 3 is a header");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --key id           | id,fever,cough/c1,fever,cough/c2,,
          --key id           | id,fever,cough/c9,,/c10,fever,cough
          --key id           | fever,cough,id/,,c1/fever,cough,c2
          --key id           | fever,cough,id/fever,cough,c1/,,c2
          --key id           | id,fever,cough,rash/3f2a,,,/b77e,fever,cough,
          --key id           | id,fever,cough/3f2a,Fever,/b77e,Fever,Cough
          --key name         | name,age,fever,cough,rash/Bo,7,,cough,/Ann,34,fever,cough,rash
          --key id           | id,mother,father,contact1,contact2/c1,,,,/c2,,,mother,father
          --key id           | id,fever,cough/3f2a,,/b77e,fever,cough
          --generate-keys m- | date,fever,cough/2026-01-02,,/2026-01-03,fever,cough
          --key name         | name,1,2,3/Bo,2,2,2/Ann,3,1,2
          --generate-keys m- | age,fever,cough,rash/7,,,/34,fever,cough,
          """)
  void recordWithANumberMayRepeatColumnTitles(String option, String lines) throws IOException {
    assertThat(readRows(Format.CSV, lines.replace('/', '\n').getBytes(UTF_8), option.split(" ")))
        .hasSize(2)
        .allMatch(row -> row.startsWith("{"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --missing rh=-              | {"key":"k","rh":60,"Rh":"-"}
          --missing rh=- --missing Rh=NA        | {"key":"k","rh":60,"Rh":"-"}
          --missing rh=- --rename a=rh | {"key":"k","a":60,"Rh":"-"}
          -t rh=number            | {"key":"k","rh":"60","Rh":"1"}
          --rename rh=air             | {"key":"k","rh":{"a":60},"Rh":{"b":"-"}}
          --key RH                    | {"rh":60,"Rh":"-"}
          """)
  void optionThatMatchesTwoMembersRejectsTheRow(String options, String line) throws IOException {
    assertThat(readRows(Format.JSONL, line.getBytes(UTF_8), options.split(" ")))
        .singleElement()
        .asString()
        .contains("matches both Rh and rh");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--missing rh=-", "-t rh=string", "--key key --key rh"})
  void optionThatMatchesTwoColumnsRefusesTheFile(String options) {
    byte[] bytes = "key,rh:number,Rh:string,_extra\nk,60,-,\n".getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(Format.CSV, bytes, options.split(" ")))
        .hasMessageContaining("matches both rh and Rh");
  }

  @Test
  void missingMarkerMayNameBothSpellings() throws IOException {
    byte[] bytes = "{\"key\":\"k\",\"rh\":60,\"Rh\":\"-\"}".getBytes(UTF_8);
    assertThat(readRows(Format.JSONL, bytes, "--missing", "rh=-", "--missing", "Rh=-"))
        .containsExactly("{\"key\":\"k\",\"fields\":{\"rh\":60}}");
  }

  @Test
  void recordWithAShortRandomIdMayHaveATitleInAnotherColumn() throws IOException {
    recordWithANumberMayRepeatColumnTitles(
        "--key id", "id,fever,cough,rash,main/4f2a9c1e,fever,,,fever/cfab3810,fever,cough,,rash");
  }

  @Test
  void recordMayHaveATitleInAnotherColumn() throws IOException {
    recordWithANumberMayRepeatColumnTitles(
        "--key id", "id,fever,cough,rash,main/4f2a,fever,,,fever/c77e,fever,cough,,rash");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --key name         | 3 | name,fever,cough,rash/Bo,,,rash/Ann,fever,cough,
          --key id           | 3 | id,state/Bo,WA/Ann,ID
          --generate-keys m- | 3 | fever,cough/fever,/fever,cough
          --generate-keys m- | 2 | fever,cough/fever,cough/,cough
          """)
  void recordThatMayBeAHeaderIsRefusedUntilItIsMarked(String option, int lineNumber, String lines)
      throws IOException {
    byte[] bytes = lines.replace('/', '\n').getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(Format.CSV, bytes, option.split(" ")))
        .hasMessageStartingWith("line " + lineNumber)
        .hasMessageContainingAll("or a record whose values are column titles", "--single-header");
    assertThat(readRows(Format.CSV, bytes, (option + " --single-header true").split(" ")))
        .hasSize(2)
        .allMatch(row -> row.startsWith("{"));

    byte[] markedBytes = ("_error," + lines.replace("/", "\n,")).getBytes(UTF_8);
    assertThat(readRows(Format.CSV, markedBytes, option.split(" ")))
        .hasSize(2)
        .allMatch(row -> row.startsWith("{"));
  }

  @Test
  void onlyAnExactRepeatOfTheHeaderIsSkipped() throws IOException {
    byte[] bytes = "id,home_state\nc1,ID\nid, home_state\nc2,WA".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes, "--key", "id")).hasSize(2);
    byte[] checkboxes = "fever,cough\nFever,Cough\nno,no".getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(Format.CSV, checkboxes, "--generate-keys", "m-"))
        .hasMessageContaining("line 2 is the header in another spelling");
  }

  @Test
  void recordWithAMemberNamedErrorIsNotSkipped() throws IOException {
    byte[] bytes = "{\"_error\":\"line busy\",\"key\":\"k\"}".getBytes(UTF_8);
    assertThat(readRows(Format.JSONL, bytes)).hasSize(1);
  }

  @Test
  void untitledColumnIsNamedByItsNumber() throws IOException {
    byte[] bytes = ",id:string,sex\n7,k,f".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes, "--key", "id").getFirst()).contains("--skip column1");
    assertThat(readRows(Format.CSV, bytes, "--key", "id", "--skip", "column1"))
        .containsExactly("{\"key\":\"k\",\"fields\":{\"sex\":\"f\"}}");
    assertThat(readRows(Format.CSV, bytes, "--key", "column1", "--skip", "id"))
        .containsExactly("{\"key\":\"7\",\"fields\":{\"sex\":\"f\"}}");
  }

  /** Returns each row as its record in JSON, or as its line number and error. */
  static List<String> readRows(Format format, byte[] bytes, String... arguments)
      throws IOException {
    ListMultimap<String, String> values = ArrayListMultimap.create();
    for (int index = 0; index < arguments.length; index += 2) {
      values.put(arguments[index], arguments[index + 1]);
    }
    var rules =
        new ColumnRules(
            new ColumnOptions(
                values.get("--key"),
                Iterables.getFirst(values.get("--generate-keys"), null),
                values.get("-t"),
                values.get("--rename"),
                values.get("--skip"),
                values.get("--missing"),
                null,
                new RowOptions(
                    values.get("--header-row").stream()
                        .map(Integer::valueOf)
                        .findAny()
                        .orElse(null),
                    Integer.parseInt(Iterables.getFirst(values.get("--skip-footer"), "0")),
                    values.containsKey("--single-header"),
                    Iterables.getFirst(values.get("--separator"), null))),
            Format.CSV);
    var input = new TextInput(new ByteArrayInputStream(bytes), UTF_8);
    RowReader reader =
        format == Format.CSV
            ? new CsvReader(input, rules, _ -> {})
            : new JsonLinesReader(input, rules);
    List<String> rows = new ArrayList<>();
    for (Row.Unparsed next; (next = reader.readRow(0)) != null; ) {
      Row row = next.parse();
      rows.add(
          row.record() == null
              ? row.lineNumber() + ": " + row.error()
              : RecordJson.format(row.record().key(), row.record().content(), null));
    }
    return rows;
  }
}
