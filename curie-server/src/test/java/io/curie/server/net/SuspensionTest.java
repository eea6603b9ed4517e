package io.curie.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SuspensionTest {
  private static final Duration SUSPENSION = Duration.ofSeconds(1);

  @TempDir Path directory;

  @Test
  void shardClockIncludesASuspensionOfTheMachine() throws Exception {
    Path source = directory.resolve("suspension.c");
    Path library = directory.resolve("suspension.so");
    try (InputStream input = SuspensionTest.class.getResourceAsStream("suspension.c")) {
      Files.copy(input, source);
    }
    runProcess(
        new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), source.toString()));
    var child =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            SuspendedProcess.class.getName());
    child.environment().put("LD_PRELOAD", library.toString());
    child.environment().put("SUSPENSION_MARKER", directory.resolve("marker").toString());

    assertThat(runProcess(child)).contains("includesSuspension=true");
  }

  private static String runProcess(ProcessBuilder builder) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  static final class SuspendedProcess {
    private SuspendedProcess() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      var loop = new ShardLoop(0, Throwable::printStackTrace);
      long startNanos = loop.getMonotonicNanos();
      Thread.sleep(SUSPENSION);
      Files.createFile(Path.of(System.getenv("SUSPENSION_MARKER")));
      long elapsedNanos = loop.getMonotonicNanos() - startNanos;
      System.out.println("includesSuspension=" + (elapsedNanos >= SUSPENSION.toNanos()));
    }
  }
}
