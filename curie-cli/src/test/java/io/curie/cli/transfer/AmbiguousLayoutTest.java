package io.curie.cli.transfer;

import static io.curie.cli.transfer.RowReaderTest.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import guesses neither a file's separator nor which of its rows are records. */
final class AmbiguousLayoutTest {
  private static final String CASES =
      "key,name,age,status\nc1,Ann,21,open\nc2,Bob,22,open\nc3,Cy,40,open\n";

  @ParameterizedTest
  @ValueSource(strings = {"\t", ";", "|"})
  void fileThatTwoSeparatorsSplitNeedsTheOption(String separator) throws IOException {
    String table = "Name (last, first)~Born\nLee, Ann~1980\nRay, Bob~1975\nMoss, Di~1991\n";
    for (String text : List.of(table, "Cases, March\n" + table, table + "Source: lab, Leeds\n")) {
      byte[] bytes = text.replace("~", separator).getBytes(UTF_8);
      assertThatThrownBy(() -> readRows(Format.CSV, bytes, "--generate-keys", "m-"))
          .hasMessageContaining("name the separator with --separator");
      assertThat(
              readRows(Format.CSV, bytes, "--generate-keys", "m-", "--separator", separator)
                  .getFirst())
          .contains("\"born\":\"1980\"", "\"Lee, Ann\"");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "born,symptoms\n1980,cough|fever\n1975,rash|fever\n",
        "born,\"name; alias\"\n1980,\"Lee; Ann\"\n1975,\"Ray; Bob\"\n",
        "born;name, alias\n1980;Lee, Ann\n1975;Ray\n"
      })
  void separatorInsideCellsNeedsNoOption(String text) throws IOException {
    assertThat(readRows(Format.CSV, text.getBytes(UTF_8), "--generate-keys", "m-"))
        .hasSize(2)
        .allMatch(row -> row.contains("\"born\":\"19"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          --generate-keys p-     => name,symptoms/Anna,fever;cough/Bo,covid19;cough      => 2
          --generate-keys p-     => id;temp:number(,);age/1;37,5;3/2;38,1;4              => 2
          --generate-keys p-     => id,signs:set(;)/1,a;b/2,c;d                          => 2
          --generate-keys p-     => id;temp:number(,)/1;37,5/2;38,1                      => 2
          --generate-keys p-     => sep=,/temperature/38.5/37.2                          => 2
          --generate-keys p-     => sep=;/Name, first;age/Lee, Ann;3/Ray, Bo;4           => 2
          --generate-keys p-     => name,age/Anna,NA/Bo,2/Li,88                          => 3
          --generate-keys p-     => Weekly report/name;age/Anna;3/Bo;2                   => 2
          --generate-keys p-     => Weekly report/q1,q2/1,3/2,2                          => 2
          --generate-keys p-     => Cases/county,2025,2026/Kent,3,4/Fife,5,6             => 2
          --generate-keys p-     => name,town//Anna,York//Bo,Hull/                       => 2
          --generate-keys p-     => region,2024,2025/Nord,NA,NA/Ost,3,4/West,5,6         => 3
          --generate-keys p-     => region,0-4,5-14/Nord,-,-/Ost,3,4/West,5,6            => 3
          --generate-keys p-     => name,age,town/Ann,NA,York/Bo,3,Hull/Cy,5,Bath        => 3
          --generate-keys p-     => sep=, /town/Leeds/York                               => 2
          --key id               => COVID-19,Line list,,/id,n,a,s/CASE-1,A,3,f           => 1
          --key id               => Table 1,Beds,,/id,n,a,s/Ward 1,A,3,f                 => 1
          --key id               => 2026,Line list,,/id,n,a,s/1,A,3,f                    => 1
          --key id               => District:,,North,/id,n,district,age/c1,A,North,3     => 1
          --key id --missing UNK => id,n,rate/0-4,x,1/5-9,y,7/10-19,z,2/Old,w,UNK/80,v,1 => 5
          --key id               => id,n,rate/0-4,x,1/5-9,y,7/10-19,z,2/Old,w,NA/80,v,1  => 5
          --key id               => id,p,q,r/Al,1,2,3/Bo,7,5,9/Cy,2,1,1/Di,.,?,NA        => 4
          --key id               => id,n,cases/A00,x,13/A01,y,25/A02,z,37/Other,,4       => 4
          --key id               => id,n,cases/A00,x,13/A01,y,25/A02,z,37/Unknown,,20    => 4
          --key id               => id,age/Ann,3/Bo,9/Max,5                              => 3
          --key id               => id,age,weight/Ann,3,14/Bo,9,30/Min,5,20              => 3
          """)
  void ordinaryFileIsReadCompletely(String options, String lines, int expectedCount)
      throws IOException {
    byte[] bytes = lines.replace('/', '\n').getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes, options.split(" ")))
        .hasSize(expectedCount)
        .allMatch(row -> row.startsWith("{"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Max,9,30", "Min,3,", "Max,,30"})
  void extremeBelowNamesIsRejected(String line) throws IOException {
    byte[] bytes = ("key,age,weight\nAnn,3,14\nBo,9,30\n" + line).getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes).getLast()).contains("row of statistics");
  }

  @Test
  void lastRecordWithAWordForItsIdAndOnlyNumbersIsRead() throws IOException {
    assertThat(readRows(Format.CSV, (CASES + "NTC,,40,").getBytes(UTF_8)).getLast())
        .startsWith("{");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          coding~loinc.org|8004-1~loinc.org|7222-1~loinc.org|4291-1 => 1
          symptoms~fever;cough~rash;cough~fever;rash                => 1
          Report date,1 March 2026~name,age~Anna,~Bo,2~Li,88        => 2
          Diagnosis code~ICD10|B05.9~ICD10|A37.0~ICD10|B26.9        => 1
          icd10~B05.9;J18.9~A37.0;J18.0~B26.9;N45.1                 => 1
          Weekly report~coding~ICD10|B05.9~ICD10|A37.0~ICD10|B26.9  => 2
          Weekly report~~town~Leeds~York~Hull                       => 3
          Weekly report~temperature~38.5~37.2~39.1                  => 2
          Period,2026-03-01,2026-03-07~a,b,c~x,1,2~y,3,4~z,5,6      => 2
          2026-03-01,Line list~name,age~Anna,31~Bo,2~Li,88          => 2
          Region,North~name,age~Anna,31~Bo,2~Li,88                  => 2
          Region,North~name,age~Anna,31~Bo,NA~Li,88                 => 2
          Weekly report~temperature~38.5~unknown~39.1               => 2
          Region,North,Final~name,age,town~A,31,X~B,2,Y~C,-,Z       => 2
          Report date,2026-03-01~name,age~Anna,31~Bo,2~Li,88        => 2
          """)
  void narrowFileWithTwoPossibleHeadersNeedsTheOptions(String lines, String headerRow)
      throws IOException {
    byte[] bytes = lines.replace('~', '\n').getBytes(UTF_8);

    assertThatThrownBy(() -> readRows(Format.CSV, bytes, "--generate-keys", "m-"))
        .hasMessageContaining("--header-row");
    assertThat(
            readRows(
                Format.CSV,
                bytes,
                "--generate-keys",
                "m-",
                "--header-row",
                headerRow,
                "--separator",
                ","))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Temperatur\n38,5\n37\n39,1\n", "location\n52.52,13.40\n48.14,11.58\n"})
  void singleColumnWithCommasNeedsTheOptions(String text) {
    assertThatThrownBy(() -> readRows(Format.CSV, text.getBytes(UTF_8), "--generate-keys", "m-"))
        .hasMessageContaining("--separator");
  }

  @Test
  void fileOfRejectedRowsIgnoresTheDeclaredSeparator() throws IOException {
    byte[] bytes = "\"_error\",\"key\",\"a\"\n\"line 2\",\"k\",\"1\"\n".getBytes(UTF_8);
    assertThat(readRows(Format.CSV, bytes, "--separator", ";"))
        .containsExactly("{\"key\":\"k\",\"fields\":{\"a\":\"1\"}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"b7,Dora,unknown,open", "b7,Dora,,", "b7,Dora", "c9,,,", "new,Dora,,open"})
  void sparseOrUnusualRecordAboveTheHeaderIsRefused(String line) {
    byte[] bytes = (line + "\n" + CASES).getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(Format.CSV, bytes))
        .hasMessageContaining("line 1 looks like a record");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CaseNo,Age,Patient,Outcome", "Nummer,Alter,Patient,Ergebnis"})
  void secondHeaderWithNewTitlesEndsTheFile(String header) {
    byte[] bytes = (CASES + header + "\nd1,44,Smith,closed\n").getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(Format.CSV, bytes))
        .hasMessageContaining("line 5 is a header");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          Average,,35,/Median,,22,/Max,,40,  => 3
          Mean age,,35,/c4,Di,7,open         => 1
          Mittelwert,,35,/Maximalwert,,40,   => 2
          Meðaltal,,28,                      => 1
          MW,,27.67,                         => 1
          Frávik,,10.7,                      => 1
          Dreifni,,114,                      => 1
          Hæsta,,40,                         => 1
          control,,35,                       => 0
          Max,Max,35,open                    => 0
          pending,,35,/c4,Di,7,open          => 0
          c4,Di,unknown,closed               => 0
          """)
  void rowsOfStatisticsAreRejected(String lines, int expectedCount) throws IOException {
    assertThat(readRows(Format.CSV, (CASES + lines.replace('/', '\n')).getBytes(UTF_8)))
        .filteredOn(row -> !row.startsWith("{"))
        .hasSize(expectedCount)
        .allMatch(row -> row.contains("row of statistics"));
  }
}
