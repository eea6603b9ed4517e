package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.RecordContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports of edited exports and of corrected rejected rows. */
final class ReimportedFileTest extends TransferFixture {

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          spaces  | jsonl | ":                   | '": '     | 3 | ''
          emptied | jsonl | line 2[^"]*          | ''        | 3 | ''
          split   | jsonl | "3"}                 | "3"}/{}   | 3 | no saved _key
          removed | jsonl | .*_error.*           | ''        | 2 | no saved _key
          columns | csv   | (?m)^"[^"]*","[^"]*", | ''       | 2 | no saved _key
          """)
  void correctedRejectsChangeNoOtherRecord(
      String name, String format, String regex, String replacement, int recordCount, String error)
      throws IOException {
    createTable(name);
    Path file =
        Files.writeString(
            directory.resolve(name + "." + format),
            format.equals("csv")
                ? "name,age\nAnn,1\nBo,three\nCy,5\n"
                : "{\"age\":1}\n{\"age\":\"three\"}\n{\"age\":5}\n");
    String options = " --generate-keys w- -t age=number --replace";
    execute("import " + name + " " + file + options).assertFailure(2, "age");
    Map<String, RecordContent> expected = readTable(name);
    Path rejects = Path.of(file + ".rejected." + format);
    replaceInFile(rejects, "three", "3");
    replaceInFile(rejects, regex, replacement.replace('/', '\n'));

    CommandResult result = execute("import " + name + " " + rejects + options);

    assertThat(readTable(name)).containsAllEntriesOf(expected).hasSize(recordCount);
    if (error.isEmpty()) {
      result.assertSuccess();
    } else {
      result.assertFailure(2, error);
      if (format.equals("jsonl")) {
        execute("import " + name + " " + rejects + ".rejected.jsonl" + options)
            .assertFailure(2, error);
      }
    }
  }
}
