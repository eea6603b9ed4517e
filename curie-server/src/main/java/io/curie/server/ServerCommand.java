package io.curie.server;

import io.curie.protocol.CurieException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The entry point of a node, which needs only the server's JAR and its dependencies. */
@Command(
    name = "server",
    description = "Run one node until it receives SIGTERM or SIGINT.",
    mixinStandardHelpOptions = true,
    versionProvider = ServerCommand.VersionProvider.class)
public final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The node's configuration, as written by `curie init`.")
  private Path configFile;

  @Option(
      names = "--salvage",
      paramLabel = "NAME",
      description =
          "Serve only `curie site salvage`, from this directory corrupt-shardN-TIME of the data directory. Repeat it for other shards.")
  private List<String> salvageNames = new ArrayList<>();

  @Option(names = "--check", description = "Only check the settings in FILE, on any machine.")
  private boolean isCheckOnly;

  @Option(
      names = "--share-process",
      paramLabel = "FILE",
      hidden = true,
      description = "For benchmarks: also run this node in the same JVM. Repeat it for others.")
  private List<Path> otherConfigFiles = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ServerCommand())
            .setCommandName("curie server")
            .setExpandAtFiles(false)
            .registerConverter(Path.class, new PathConverter())
            .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command))
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = NodeConfig.read(configFile);
    if (isCheckOnly) {
      Server.checkSettings(config);
    } else if (!otherConfigFiles.isEmpty()) {
      SharedProcess.runNodes(
          Stream.concat(Stream.of(configFile), otherConfigFiles.stream()).toList());
    } else {
      Server.run(config, salvageNames);
    }
    return ExitCode.OK;
  }

  /** Prints one line for an expected failure and returns the exit code. Rethrows any other. */
  public static int reportFailure(Exception failure, CommandLine command) throws Exception {
    int exitCode =
        switch (failure) {
          case IllegalArgumentException _, CurieException _, ConfigurationException _ ->
              ExitCode.USAGE;
          case IOException _, UncheckedIOException _ -> ExitCode.SOFTWARE;
          default -> throw failure;
        };
    command.getErr().println("curie: " + describeFailure(failure));
    return exitCode;
  }

  public static String describeFailure(Exception failure) {
    // The message of such an exception is often only the path.
    if (failure instanceof FileSystemException e && e.getReason() == null) {
      return e.getMessage() + ": " + e.getClass().getSimpleName();
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }

  /** Reads the version from the JAR's manifest. */
  public static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"curie " + Server.class.getPackage().getImplementationVersion()};
    }
  }
}
