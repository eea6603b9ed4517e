package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.curie.server.PathConverter;
import io.curie.server.ServerCommand;
import io.curie.support.HttpClient;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code curie} command. */
@Command(
    name = "curie",
    description = "A key-value store that keeps serving in every site through network splits.",
    mixinStandardHelpOptions = true,
    versionProvider = ServerCommand.VersionProvider.class,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final Pattern PADDED_COMMA = Pattern.compile("(?U)\\s,|,\\s");

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          DevCommand.class,
          InitCommand.class,
          ServerCommand.class,
          TableCommand.class,
          IndexCommand.class,
          SnapshotCommand.class,
          RecordCommands.Get.class,
          UpdateCommand.class,
          BatchCommand.class,
          ResolveCommand.class,
          RecordCommands.Delete.class,
          RecordCommands.Erase.class,
          ErasureStatusCommand.class,
          HistoryCommands.History.class,
          HistoryCommands.Revert.class,
          QueryCommands.Query.class,
          QueryCommands.Count.class,
          ListCommands.Scan.class,
          ListCommands.Conflicts.class,
          ListCommands.Changes.class,
          TransferCommands.Import.class,
          TransferCommands.Export.class,
          StatusCommand.class,
          VerifyCommand.class,
          CheckCommand.class,
          BenchCommand.class,
          TokenCommand.class,
          RotateCommand.class,
          ProviderCommand.class,
          NodeCommand.class,
          SiteAdminCommand.class,
          BackupCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    var out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    var err = new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8);
    int exitCode = execute(out, err, arguments);
    HttpClient.stopSharedClients();
    System.exit(exitCode);
  }

  /** Runs a command and returns its exit code; see {@link ExitCodes}. */
  static int execute(PrintWriter out, PrintWriter err, String... arguments) {
    for (int index = 0; index < arguments.length; index++) {
      // The JVM replaces undecodable bytes, which would make different keys equal.
      if (arguments[index].contains("\uFFFD")) {
        err.printf(
            "curie: argument %d is not valid %s, or contains U+FFFD; set LC_ALL to an installed locale with its encoding%n",
            index + 1, System.getProperty("native.encoding"));
        return ExitCodes.INVALID_INPUT;
      }
    }
    var commandLine = new CommandLine(new Main());
    selectSubcommands(arguments).forEach(commandLine::addSubcommand);
    return commandLine
        .setOut(out)
        .setErr(err)
        // A key may start with @.
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Path.class, new PathConverter())
        .setExecutionExceptionHandler(ExitCodes::reportFailure)
        .setExecutionStrategy(Main::executeCommand)
        .execute(arguments);
  }

  /** A key such as {@code -hQ12} parses as {@code -h}, which would succeed without any effect. */
  private static int executeCommand(CommandLine.ParseResult result) {
    for (CommandLine command : result.asCommandLineList()) {
      if ((command.isUsageHelpRequested() || command.isVersionHelpRequested())
          && Collections.disjoint(
              result.originalArgs(), List.of("-h", "--help", "-V", "--version"))) {
        throw new CommandLine.ParameterException(
            command, "unknown option; put -- before a key that starts with a hyphen");
      }
      checkLists(command);
    }
    return new CommandLine.RunLast().execute(result);
  }

  /** A list of empty shell variables would select an option's default, such as all tables. */
  private static void checkLists(CommandLine command) {
    for (OptionSpec option : command.getParseResult().matchedOptions()) {
      if (!option.splitRegex().isEmpty()
          && option.originalStringValues().stream().anyMatch(text -> text.matches(",+"))) {
        throw new CommandLine.ParameterException(
            command, option.longestName() + " has only commas");
      }
      checkSeparators(command, option, option.longestName());
    }
    for (ArgSpec positional : command.getParseResult().matchedPositionals()) {
      checkSeparators(command, positional, positional.paramLabel());
    }
  }

  /** A field's name may start with a space, so "a, b" would name another field than b. */
  private static void checkSeparators(CommandLine command, ArgSpec argument, String name) {
    // An import's separator leaves a comma before a space in the title.
    if (argument.splitRegex().equals(",")
        && argument.originalStringValues().stream().anyMatch(PADDED_COMMA.asPredicate())) {
      throw new CommandLine.ParameterException(
          command,
          name
              + " has whitespace beside a comma; remove it, or give a name that has such"
              + " whitespace as a separate argument");
    }
  }

  /** Building the model of every subcommand would take longer than running most of them. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (arguments.length > 0
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }
}
