package io.curie.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.cli.JsonArguments.Assignment;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "update",
    description = "Create or update a record atomically.",
    footer = "%nFIELD=VALUE gives a string. FIELD:=VALUE gives JSON, as in age:=42.")
final class UpdateCommand extends RecordCommands.AttributedCommand {
  @Parameters(
      index = "2",
      paramLabel = "JSON",
      defaultValue = "{}",
      description = "An update as in the HTTP API, or - for standard input. Options add to it.")
  private String body;

  @Option(names = "--set", paramLabel = "FIELD=VALUE", description = "Write a register.")
  private List<String> assignments = new ArrayList<>();

  @Option(names = "--unset", paramLabel = "FIELD", description = "Remove a field.")
  private List<String> unsetFields = new ArrayList<>();

  @Option(names = "--add", paramLabel = "FIELD=VALUE", description = "Add a set element.")
  private List<String> additions = new ArrayList<>();

  @Option(names = "--remove", paramLabel = "FIELD=VALUE", description = "Remove a set element.")
  private List<String> removals = new ArrayList<>();

  @Option(names = "--increment", paramLabel = "FIELD=N", description = "Add to a counter.")
  private List<String> increments = new ArrayList<>();

  @Option(
      names = "--form",
      paramLabel = "JSON",
      description =
          "All inputs of a form, or - for standard input. Writes those that differ from the read.")
  private @Nullable String form;

  @Option(
      names = "--context",
      paramLabel = "CONTEXT",
      description = "Replace only what the read with this context saw.")
  private @Nullable String context;

  @Option(
      names = "--overwrite",
      description = "Replace whatever the site holds, without a context.")
  private boolean overwrite;

  @Option(names = "--require", paramLabel = "STATE", description = "exists, absent or unchanged.")
  private @Nullable String requirement;

  @Option(names = "--keep", description = "Keep a record that was deleted concurrently.")
  private boolean keep;

  @Option(
      names = "--event-time",
      paramLabel = "TIME",
      description = "When the source made this change, such as 2027-01-07T09:30:00Z.")
  private @Nullable String eventTime;

  @Override
  ApiRequest createRequest() throws IOException {
    ObjectNode update = JsonArguments.parseObject("the update", body);
    assignments.forEach(text -> Assignment.parse(text).addTo(update.withObjectProperty("set")));
    unsetFields.forEach(field -> update.withArrayProperty("unset").add(field));
    additions.forEach(text -> addElement(update.withObjectProperty("add"), text));
    removals.forEach(text -> addElement(update.withObjectProperty("remove"), text));
    for (String text : increments) {
      Assignment increment = Assignment.parse(text);
      new Assignment(increment.field(), Json.parse(increment.value().asText()))
          .addTo(update.withObjectProperty("increment"));
    }
    if (form != null) {
      ObjectNode inputs = update.withObjectProperty("form");
      JsonArguments.parseObject("--form", form)
          .forEachEntry((field, value) -> new Assignment(field, value).addTo(inputs));
    }
    addMember(update, "context", context);
    addMember(update, "require", requirement);
    addMember(update, "event_time", eventTime);
    return ApiRequest.updateRecord(table, key, update)
        .withParameter("overwrite", overwrite ? true : null)
        .withParameter("keep", keep ? true : null);
  }

  private static void addMember(ObjectNode update, String name, @Nullable String value) {
    if (value == null) {
      return;
    }
    if (update.hasNonNull(name) && !update.get(name).asText().equals(value)) {
      throw new IllegalArgumentException("--" + name + " differs from that member of the JSON");
    }
    update.put(name, value);
  }

  private static void addElement(ObjectNode elementsByField, String text) {
    Assignment element = Assignment.parse(text);
    elementsByField.withArrayProperty(element.field()).add(element.value());
  }
}
