package io.curie.cli;

import io.curie.cli.dev.DevCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each subclass two sites of three processes that use TLS, started by {@code dev up}. */
abstract class TlsClusterFixture {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @BeforeAll
  static void startCluster() {
    execute(
            "dev up --sites 2 --tls --round-trip-ms 10 --heap-mib 256 --cache-mib 32"
                + " --jvm-option=-XX:TieredStopAtLevel=1")
        .assertSuccess();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    DevCluster.open(directory).close();
  }

  static CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " --directory " + directory);
  }
}
