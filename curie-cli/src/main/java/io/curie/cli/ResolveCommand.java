package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "resolve", description = "Resolve a field's conflict by discarding values.")
final class ResolveCommand extends RecordCommands.AttributedCommand {
  @Parameters(index = "2", paramLabel = "FIELD")
  private String field;

  @Option(
      names = "--discard",
      required = true,
      split = ",",
      paramLabel = "ID",
      description = "The id of a value in the conflicts that `curie get` prints.")
  private List<String> ids = new ArrayList<>();

  @Option(
      names = "--context",
      required = true,
      paramLabel = "CONTEXT",
      description = "The context that `curie get` prints.")
  private String context;

  @Override
  ApiRequest createRequest() {
    return ApiRequest.updateRecord(
        table, key, Json.toTree(Map.of("discard", Map.of(field, ids), "context", context)));
  }
}
