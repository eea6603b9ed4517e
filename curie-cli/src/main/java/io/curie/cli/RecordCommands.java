package io.curie.cli;

import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ErasureReport;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Attribution;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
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
    @Mixin private IdempotencyOption idempotency;

    abstract ApiRequest createRequest() throws IOException;

    Attribution getAttribution() {
      return Attribution.NONE;
    }

    @Override
    void run() throws IOException {
      printResponse(
          idempotency
              .applyTo(createRequest().withAttribution(getAttribution()), target)
              .withAfter(after));
    }
  }

  /** A write that the record's history lists. */
  abstract static class AttributedCommand extends WriteCommand {
    @Mixin private AttributionOptions attribution;

    @Override
    final Attribution getAttribution() {
      return attribution.toAttribution();
    }
  }

  @Command(name = "get", description = "Print a record with its conflicts and context.")
  static final class Get extends KeyCommand {
    @Mixin private SnapshotOption snapshot;

    @Option(names = "--fields", paramLabel = "A,B", description = "Print only these fields.")
    private @Nullable String fields;

    @Option(names = "--omit-context", description = "Print an empty context, which is cheaper.")
    private boolean omitsContext;

    @Override
    void run() throws IOException {
      printResponse(
          ApiRequest.getRecord(table, key)
              .withParameter("fields", fields)
              .withParameter("omit_context", omitsContext ? true : null)
              .withSnapshot(snapshot.token)
              .withAfter(after));
    }
  }

  @Command(name = "delete", description = "Delete a record. Concurrent edits survive.")
  static final class Delete extends AttributedCommand {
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

    @Option(
        names = "--allow-absent",
        description = "Erase the key even if this site has no such record, as after a delete.")
    private boolean allowsAbsentRecord;

    @Mixin private ErasureStatusCommand.Wait waitOption;

    @Override
    void run() throws IOException {
      if (!isConfirmed) {
        throw new IllegalArgumentException("an erasure cannot be undone; confirm it with --yes");
      }
      checkRecordExists();
      super.run();
      Duration timeout = waitOption.getTimeout(Duration.ofSeconds(60));
      if (timeout.isPositive()) {
        ErasureStatusCommand.printReport(
            this, ErasureReport.awaitPurge(target.connectToAllSites(), table, key, timeout));
      }
    }

    @Override
    ApiRequest createRequest() {
      return ApiRequest.eraseRecord(table, key);
    }

    /** A mistyped key must not be reported as purged while the intended record remains. */
    private void checkRecordExists() throws IOException {
      try {
        // The field is arbitrary: the selection only keeps the record's data out of the response.
        send(ApiRequest.getRecord(table, key).withParameter("fields", "_").withAfter(after));
      } catch (ApiException e) {
        // The erasure itself tells a dropped table from one that never existed.
        boolean mayBeDropped = allowsAbsentRecord && e.getCode().equals("unknown_table");
        if (!e.getCode().equals("not_found") && !mayBeDropped) {
          throw e;
        }
        if (allowsAbsentRecord) {
          printRemark("This site has no record with this key.");
        } else if (!isErased()) {
          throw new ApiException(
              e.getStatus(),
              e.getCode(),
              "this site has no record with this key, and nothing was erased; check the key. If the record was deleted, or only another site has it, add --allow-absent");
        }
      }
    }

    private boolean isErased() throws IOException {
      ApiRequest request =
          ApiRequest.administer(AdminOperation.ERASURE_STATUS, Map.of("table", table, "key", key));
      return !send(request).path("state").asText().equals("not_erased");
    }
  }
}
