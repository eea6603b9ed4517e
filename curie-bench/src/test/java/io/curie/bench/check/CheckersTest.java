package io.curie.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the cases of {@code histories.txt}. Each is a correct history, with one or more edits that
 * must make it violate exactly the named promises.
 */
final class CheckersTest {
  private static final String RECORD = "{\"fields\": {\"status\": \"%s\"}}";

  @TestFactory
  Stream<DynamicTest> acceptsEachHistoryAndRejectsItsCorruptions() throws IOException {
    try (InputStream input = CheckersTest.class.getResourceAsStream("histories.txt")) {
      return Stream.of(new String(input.readAllBytes(), UTF_8).split("\n\n"))
          .skip(1)
          .flatMap(CheckersTest::parseCase);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      # scenario             | status | query keys | count | conflict keys | consistent | expected
      identical              | open   | k          | 1     | ''            | true       | []
      different record       | closed | ''         | 0     | ''            | true       | [CONVERGENCE]
      diverged replicas      | open   | k          | 1     | ''            | false      | [CONVERGENCE]
      missing posting        | open   | ''         | 1     | ''            | true       | [INDEX_EQUALS_SCAN]
      duplicate posting      | open   | k k        | 1     | ''            | true       | [INDEX_EQUALS_SCAN]
      wrong count            | open   | k          | 2     | ''            | true       | [INDEX_EQUALS_SCAN]
      stale conflict listing | open   | k          | 1     | k             | true       | [INDEX_EQUALS_SCAN]
      """)
  void comparesFinalStates(
      String scenario,
      String status,
      String keys,
      long count,
      String conflictKeys,
      boolean isConsistent,
      String expected) {
    var findings = new Findings();
    ConvergenceChecker.check(
        List.of(
            createSnapshot("open", "k", 1, "", true),
            createSnapshot(status, keys, count, conflictKeys, isConsistent)),
        findings);
    assertThat(Histories.listViolations(findings)).as(scenario).hasToString(expected);
  }

  private static Stream<DynamicTest> parseCase(String text) {
    List<String> lines = text.lines().toList();
    String title = lines.getFirst();
    Table table = Table.valueOf(title.substring(0, title.indexOf(':')));
    String history =
        lines.stream()
            .skip(1)
            .filter(line -> !line.startsWith("!"))
            .collect(Collectors.joining("\n"));
    return Stream.concat(
        Stream.of(
            DynamicTest.dynamicTest(
                title, () -> assertThat(Histories.listViolations(table, history)).isEmpty())),
        lines.stream()
            .filter(line -> line.startsWith("!"))
            .map(
                edit ->
                    DynamicTest.dynamicTest(
                        title + " " + edit, () -> checkEdit(table, history, edit))));
  }

  private static void checkEdit(Table table, String history, String edit) {
    String[] parts = edit.substring(2).split(" \\| ");
    assertThat(history).containsOnlyOnce(parts[1]);
    assertThat(Histories.listViolations(table, history.replace(parts[1], parts[2])))
        .as(edit)
        .hasToString("[" + parts[0] + "]");
  }

  private static SiteSnapshot createSnapshot(
      String status, String keys, long count, String conflictKeys, boolean isConsistent) {
    return new SiteSnapshot(
        Map.of(Table.CASES, Map.of("k", Json.parse(RECORD.formatted(status)))),
        Map.of(Table.CASES, splitWords(conflictKeys)),
        List.of(new SiteSnapshot.Term(CaseWorkload.INDEX, "open", splitWords(keys), count)),
        Json.createObject().put("consistent", isConsistent));
  }

  private static List<String> splitWords(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(" "));
  }
}
