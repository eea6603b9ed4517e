package io.curie.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads or writes the records of one table. */
abstract class TableScopedCommand extends SiteCommand {
  @Parameters(index = "0", paramLabel = "TABLE")
  String table;

  @Option(
      names = "--after",
      paramLabel = "VERSION",
      description = "First wait until the site has everything that VERSION saw.")
  @Nullable String after;
}
