package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server of Debian's package, which listens only on a socket in its own directory. */
final class PostgresqlServer implements AutoCloseable {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");

  /** The server refuses to run as root. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path programDirectory;
  private final Path directory;

  static boolean isInstalled() {
    return Files.isDirectory(INSTALLATIONS);
  }

  PostgresqlServer() throws IOException {
    try (Stream<Path> versions = Files.list(INSTALLATIONS)) {
      programDirectory = versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
    }
    directory = Files.createTempDirectory("curie-postgresql-");
    if (IS_ROOT) {
      var users = directory.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(directory, users.lookupPrincipalByName("postgres"));
    }
    runProgram("", "initdb", "-D", "data", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync");
    String options = "-c listen_addresses= -c fsync=off -k " + directory;
    runProgram("", "pg_ctl", "start", "--wait", "-D", "data", "-l", "log", "-o", options);
  }

  /** Runs {@code script} in psql, and returns its unaligned output. */
  String executeScript(String script) throws IOException {
    return runProgram(
        script, "psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-h", directory.toString(), "postgres");
  }

  private String runProgram(String input, String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    command.add(programDirectory.resolve(program).toString());
    command.addAll(List.of(arguments));
    Path inputFile = Files.writeString(directory.resolve("input"), input);
    var builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(inputFile.toFile())
            .redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().put("PGCLIENTENCODING", "UTF8");
    builder.environment().put("PGTZ", "UTC");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as("%s: %s", program, output).isZero();
    return output;
  }

  @Override
  public void close() throws IOException {
    runProgram("", "pg_ctl", "stop", "--wait", "-D", "data", "-m", "immediate");
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
