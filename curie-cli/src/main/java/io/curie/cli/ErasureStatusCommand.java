package io.curie.cli;

import io.curie.cli.api.ErasureReport;
import io.curie.cli.text.TextTable;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erasure-status",
    description = "Report per site whether an erased record has left all logs and data files.")
final class ErasureStatusCommand extends BaseCommand {
  @Mixin private Target target;
  @Mixin private Wait waitOption;

  @Parameters(index = "0", paramLabel = "TABLE")
  private String table;

  @Parameters(index = "1", paramLabel = "KEY")
  private String key;

  /** The option that {@code erase} shares. */
  static final class Wait {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        arity = "0..1",
        fallbackValue = "3600",
        description =
            "Wait until every site has purged the record (at most ${FALLBACK-VALUE} s). Without the option, erase waits 60 s; with 0, it asks no site.")
    private @Nullable Integer seconds;

    Duration getTimeout(Duration defaultTimeout) {
      return seconds == null ? defaultTimeout : Duration.ofSeconds(seconds);
    }
  }

  @Override
  void run() throws IOException {
    printReport(
        this,
        ErasureReport.awaitPurge(
            target.connectToAllSites(), table, key, waitOption.getTimeout(Duration.ZERO)));
  }

  /** Prints {@code report}, and fails unless it is complete. */
  static void printReport(BaseCommand command, ErasureReport report) throws IOException {
    var table = new TextTable("SITE", "STATE", "DETAIL");
    report.sites().forEach((name, site) -> table.addRow(name, site.state(), site.detail()));
    command.printResult(table);
    if (report.hasPossibleCopy()) {
      throw new IOException(
          "a table from before release 0.3.1 may be a copy with this key; run `curie table declare-origin TABLE` with --original or --copy-of SOURCE, and ask again");
    } else if (report.needsErasureInCopy()) {
      throw new IOException(
          "a copy of the table still holds the record or its former values; erase the key there too, unless the copy's name now holds other data");
    } else if (!report.isComplete()) {
      throw new IOException("not every site has purged the record yet");
    }
  }
}
