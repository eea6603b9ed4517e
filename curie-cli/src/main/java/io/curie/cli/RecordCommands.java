package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ErasureReport;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands on one record; see also {@link UpdateCommand}. */
final class RecordCommands {
  private RecordCommands() {}

  abstract static class KeyCommand extends TableScopedCommand {
    @Parameters(index = "1", paramLabel = "KEY")
    String key;
  }

  abstract static class WriteCommand extends KeyCommand {
    @Option(
        names = "--idempotency-key",
        paramLabel = "ID",
        description = "Makes a repeated command apply once in the same site (default: random).")
    private @Nullable String idempotencyKey;

    abstract ApiRequest createRequest() throws IOException;

    @Override
    void run() throws IOException {
      printResponse(createRequest().withIdempotencyKey(idempotencyKey).withAfter(after));
    }
  }

  @Command(name = "get", description = "Print a record with its conflicts and context.")
  static final class Get extends KeyCommand {
    @Option(names = "--fields", paramLabel = "A,B", description = "Print only these fields.")
    private @Nullable String fields;

    @Override
    void run() throws IOException {
      printResponse(
          ApiRequest.getRecord(table, key).withParameter("fields", fields).withAfter(after));
    }
  }

  @Command(name = "delete", description = "Delete a record. Concurrent edits survive.")
  static final class Delete extends WriteCommand {
    @Option(
        names = "--context",
        paramLabel = "CONTEXT",
        description = "Delete only what the read with this context saw.")
    private @Nullable String context;

    @Option(
        names = "--overwrite",
        description = "Delete whatever the site holds, without a context.")
    private boolean overwrite;

    @Override
    ApiRequest createRequest() {
      return ApiRequest.deleteRecord(table, key)
          .withParameter("context", context)
          .withParameter("overwrite", overwrite ? true : null);
    }
  }

  @Command(name = "erase", description = "Erase a record in all sites and refuse later writes.")
  static final class Erase extends WriteCommand {
    @Option(names = "--yes", description = "Confirm that the key can never be used again.")
    private boolean isConfirmed;

    @Mixin private ErasureStatusCommand.Wait waitOption;

    @Override
    void run() throws IOException {
      super.run();
      if (waitOption.seconds > 0) {
        Duration timeout = Duration.ofSeconds(waitOption.seconds);
        ErasureStatusCommand.printReport(
            this, ErasureReport.awaitPurge(target.connectToAllSites(), table, key, timeout));
      }
    }

    @Override
    ApiRequest createRequest() {
      if (!isConfirmed) {
        throw new IllegalArgumentException("an erasure cannot be undone; confirm it with --yes");
      }
      return ApiRequest.eraseRecord(table, key);
    }
  }
}
