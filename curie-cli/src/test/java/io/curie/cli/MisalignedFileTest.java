package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files whose cells or rows are not where their header puts them. */
final class MisalignedFileTest extends TransferFixture {
  private static CommandResult importText(String name, String text, String options)
      throws IOException {
    createTable(name);
    Path file = Files.writeString(directory.resolve(name + ".csv"), text);
    return execute("import " + name + " " + file + " --key id" + options);
  }

  @ParameterizedTest
  @CsvSource({"filled,'c0,1,late,x',fills the last", "lacking,'c0,39,',has no surplus"})
  void lastRowCanShowThatSurplusCellsAreShifted(String name, String lastRow, String expected)
      throws IOException {
    String text =
        IntStream.rangeClosed(1, 1200)
            .mapToObj(number -> "c" + number + ",38,5,\n")
            .collect(Collectors.joining("", "id,temperature,note\n", lastRow + "\n"));

    importText(name, text, "").assertFailure(2, expected);

    assertThat(readTable(name)).isEmpty();
    importText(name + "-skipped", text, " --skip column4").assertSuccess();
  }

  @ParameterizedTest
  @CsvSource({
    "question,'Respondent,How old are you?,Signs'",
    "spelling,'I D,Age,Signs'",
    "markdown,':---,---:,---'"
  })
  void labelRowsOfASurveyAreRejected(String name, String labels) throws IOException {
    String ids = "\"{\"\"ImportId\"\":\"\"Q\"\"}\"";
    String text =
        "id,Q1,Q2\n%s\n%s,%2$s,%2$s\nR_1,4,Is it a rash?\nR_2,5,cough\n".formatted(labels, ids);

    importText(name, text, "").assertFailure(2, "row of labels");

    assertThat(readTable(name)).containsOnlyKeys("R_1", "R_2");
  }

  @ParameterizedTest
  @CsvSource({"tabs,'\t',''", "commas,',',''", "more,;,'c3;A;cough\n'"})
  void rowsBetweenStrayQuotesAreRejected(String name, String separator, String innerRows)
      throws IOException {
    String text =
        "id;ward;note\nc1;A;fever\nc2;A;\"feels bad\n" + innerRows + "c5;A;height 5'10\"\n";

    importText(name, text.replace(";", separator), "").assertFailure(2, "stray quote");
    execute("import %s %s.csv.rejected.csv --key id".formatted(name, directory.resolve(name)))
        .assertFailure(2, "stray quote");

    assertThat(readTable(name)).containsOnlyKeys("c1");
  }

  @Test
  void titleWithACommaCanBeSkipped() throws IOException {
    createTable("comma");
    Path file =
        Files.writeString(directory.resolve("comma.csv"), "id,\"Name, first\",ward\nc1,Ada,A\n");

    CommandResult.executeArguments(
            "import",
            "comma",
            file.toString(),
            "--key",
            "id",
            "--skip",
            "Name, first",
            "-d",
            directory.toString())
        .assertSuccess();

    assertThat(readRecord("comma", "c1").fields()).containsOnlyKeys(FieldPath.of("ward"));
  }

  @Test
  void malformedLineAmongSurplusCellsLeavesNoCheckpoint() throws IOException {
    String text =
        IntStream.rangeClosed(1, 10_000)
            .mapToObj(number -> "c" + number + ",x,y,\n")
            .collect(Collectors.joining("", "id,a,b\n", "d1,\"x\"y,z,\nd2,x,y\n"));
    Path file = directory.resolve("malformed.csv");

    importText("malformed", text, "").assertFailure(2, "line 10002");
    assertThat(readTable("malformed").size()).isZero();

    replaceInFile(file, "\"", "");
    execute("import malformed " + file + " --key id").assertFailure(2, "--skip column4");
    execute("import malformed " + file + " --key id --skip column4").assertSuccess();
    assertThat(readRecord("malformed", "c1").fields()).hasSize(2);
    assertThat(readRecord("malformed", "d2").fields()).hasSize(2);
  }

  @Test
  void firstRecordWithAQuestionIsImported() throws IOException {
    importText("note", "id,ward,note\nAda Smith,A,contact with measles case?\nBo Li,B,none\n", "")
        .assertSuccess();

    assertThat(readTable("note")).containsOnlyKeys("Ada Smith", "Bo Li");
  }

  @ParameterizedTest
  @CsvSource({
    "address,'id,address\nc1,\"Care home\nFlat 2, 4 High St\nLeeds, UK\"\n'",
    "dated,'id,note\nc1,\"Seen today\n2026-03-04, fever\"\n'",
    "log,'id,ward,note\nc1,A,\"log\n3/4, fever, cough\"\n'",
    "terse,'id,ward,note\nc1,A,\"log\n3/4,fever,cough\n3/5,rash,pain\"\n'",
    "house,'id,ward,address\n1,A,\"Care home\n4, High St, Leeds\"\n'"
  })
  void quotedCellWithLineBreaksIsImported(String name, String text) throws IOException {
    importText(name, text, "").assertSuccess();

    assertThat(readTable(name)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "the rows equal a quoted note with line breaks",
      withExceptions = AssertionError.class)
  void rowsWithoutIdsBetweenStrayQuotesAreRejected() throws IOException {
    importText("names", "id,ward,note\nAda,A,\"feels bad\nBo,A,cough\nCy,A,height 5'10\"\n", "");

    assertThat(readTable("names")).isEmpty();
  }

  @Test
  void noteWithALineBreakAndCommasIsOneCell() throws IOException {
    importText("prose", "id,ward,note\nc1,A,\"fever\ncough, rash, pain\"\n", "").assertSuccess();

    assertThat(readTable("prose")).containsOnlyKeys("c1");
  }

  @Test
  @ExpectedToFail(
      value = "the rows equal those of a file with trailing separators",
      withExceptions = AssertionError.class)
  void shiftOfAllRowsBeforeAnEmptyColumnWritesNoRecord() throws IOException {
    importText("uniform", "id,temperature,note\nc1,38,5,\nc2,37,2,\n", "");

    assertThat(readTable("uniform")).isEmpty();
  }
}
