package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.api.ClusterFile;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs each example against two sites, and kills the first site when the examples ask for it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ExamplesTest {
  private static final Path EXAMPLES = Path.of("../examples");
  private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\\n(.*?)```", Pattern.DOTALL);
  private static final String API_FUNCTION =
      """
      api() {
        curl -s -H "Authorization: Bearer $CURIE_TOKEN" -X "$1" "$CURIE_URL/v1/tables/$table$2" ${3:+-d "$3"}
      }
      """;
  private static final List<List<String>> COMMANDS =
      List.of(
          List.of(EXAMPLES + "/curl/registry.sh"),
          List.of(EXAMPLES + "/python/registry.py"),
          List.of(
              System.getProperty("java.home") + "/bin/java",
              "-cp",
              System.getProperty("java.class.path"),
              EXAMPLES + "/java/Registry.java"));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void examplesPrintExpectedOutput() throws IOException, InterruptedException {
    List<String> expectedLines = Files.readAllLines(EXAMPLES.resolve("expected-output.txt"));
    List<Process> processes = new ArrayList<>();
    try (DevCluster cluster = DevCluster.create(directory, ClusterShape.of(2, 3))) {
      cluster.start(RunOptions.SMALL);
      for (List<String> command : COMMANDS) {
        processes.add(startExample(command, cluster.describe()));
        BufferedReader output = processes.getLast().inputReader(UTF_8);
        for (String expected : expectedLines.subList(0, expectedLines.size() - 1)) {
          assertThat(output.readLine()).as(command.getLast()).isEqualTo(expected);
        }
      }
      for (Path page : listPagesWithOutput()) {
        verifyManualPage(page, cluster.describe());
      }
      CommandResult.execute("verify --wait 120 --directory " + directory).assertSuccess();
      cluster.kill(cluster.listNodes(0));
      for (Process process : processes) {
        process.getOutputStream().close();
      }
      for (Process process : processes) {
        assertThat(process.inputReader(UTF_8).lines()).containsExactly(expectedLines.getLast());
        assertThat(process.waitFor()).isZero();
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  private static List<Path> listPagesWithOutput() throws IOException {
    List<Path> pages = new ArrayList<>();
    try (var files = Files.newDirectoryStream(Path.of("../docs"), "*.md")) {
      for (Path page : files) {
        if (Files.readString(page).contains("\n# => ")) {
          pages.add(page);
        }
      }
    }
    assertThat(pages).contains(Path.of("../docs/modelling.md"));
    return pages;
  }

  /** Runs the shell blocks of {@code page} on a table of their own, and compares their output. */
  private static void verifyManualPage(Path page, ClusterFile cluster)
      throws IOException, InterruptedException {
    String script =
        SHELL_BLOCK
            .matcher(Files.readString(page))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    List<String> expectedLines =
        script
            .lines()
            .filter(line -> line.startsWith("# => "))
            .map(line -> line.substring(5))
            .toList();
    String prologue = "table=" + page.getFileName() + "\n" + API_FUNCTION;
    Process process = startExample(List.of("bash", "-e", "-c", prologue + script), cluster);

    assertThat(process.inputReader(UTF_8).lines())
        .as(page.toString())
        .isNotEmpty()
        .containsExactlyElementsOf(expectedLines);
    assertThat(process.waitFor()).isZero();
  }

  private static Process startExample(List<String> command, ClusterFile cluster)
      throws IOException {
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("CURIE_URL", cluster.sites().get(0).nodes().getFirst().http());
    builder
        .environment()
        .put("CURIE_FAILOVER_URL", cluster.sites().get(1).nodes().getFirst().http());
    builder.environment().put("CURIE_TOKEN", cluster.token());
    builder.environment().put("PYTHONPATH", "../clients/python/src");
    return builder.start();
  }
}
