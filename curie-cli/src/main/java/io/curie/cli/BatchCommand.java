package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "batch",
    description = "Apply up to 100 updates and deletes, all or none.",
    footer =
        "%nExample: curie batch cases '[{\"key\": \"a\", \"increment\": {\"n\": 1}, \"require\": \"exists\"},"
            + " {\"key\": \"b\", \"set\": {\"n\": 1}}]'")
final class BatchCommand extends TableScopedCommand {
  @Parameters(
      index = "1",
      paramLabel = "JSON",
      description = "An array of operations as in the HTTP API's bulk, or - for standard input.")
  private String operations;

  @Mixin private IdempotencyOption idempotency;
  @Mixin private AttributionOptions attribution;

  @Override
  void run() throws IOException {
    if (!(JsonArguments.parseValue(operations) instanceof ArrayNode array) || array.isEmpty()) {
      throw new IllegalArgumentException("JSON must be an array of at least one operation");
    }
    ApiRequest request =
        ApiRequest.writeBulk(table, array.valueStream().toList())
            .withParameter("atomic", true)
            .withAttribution(attribution.toAttribution())
            .withAfter(after);
    JsonNode version = send(idempotency.applyTo(request, target)).at("/results/0/version");
    printResult(Json.createObject().set("version", version));
  }
}
