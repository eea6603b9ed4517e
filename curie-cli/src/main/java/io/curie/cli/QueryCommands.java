package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.cli.JsonArguments.Assignment;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands that read an index. */
final class QueryCommands {
  private QueryCommands() {}

  abstract static class FilterCommand extends TableScopedCommand {
    /** Such a condition would silently test a field like {@code age>}, which no record has. */
    private static final Pattern COMPARISON = Pattern.compile("[^=]*([<>!~\\s]:?=|==)");

    @Parameters(index = "1", paramLabel = "INDEX")
    String index;

    @Mixin SnapshotOption snapshot;

    @Option(
        names = {"-w", "--where"},
        paramLabel = "CONDITION",
        description = {
          "FIELD=STRING, FIELD:=JSON, or a whole JSON filter. Repeatable.",
          "Example: -w disease=measles -w 'age:={\"gte\": 65}'"
        })
    private List<String> conditions = new ArrayList<>();

    @Option(
        names = "--filter",
        paramLabel = "CONDITION",
        description = "Like --where, for any field. It reads each record that --where matches.")
    private List<String> filter = new ArrayList<>();

    @Option(
        names = "--include-conflicts",
        description = "Match a field in conflict by any of its values, not only the displayed one.")
    private boolean includesConflicts;

    final ObjectNode parseWhere() throws IOException {
      return parseConditions("--where", conditions);
    }

    final ApiRequest addOptions(ApiRequest request) throws IOException {
      return request
          .withParameter("filter", filter.isEmpty() ? null : parseConditions("--filter", filter))
          .withParameter("include_conflicts", includesConflicts ? true : null)
          .withSnapshot(snapshot.token)
          .withAfter(after);
    }

    static ObjectNode parseConditions(String option, List<String> conditions) throws IOException {
      ObjectNode where = Json.createObject();
      for (String condition : conditions) {
        if (condition.stripLeading().startsWith("{")) {
          JsonArguments.parseObject(option, condition)
              .forEachEntry((field, value) -> new Assignment(field, value).addTo(where));
        } else if (COMPARISON.matcher(condition).lookingAt()) {
          throw new IllegalArgumentException(
              option
                  + " has only FIELD=STRING and FIELD:=JSON, without spaces; write a comparison as 'age:={\"gte\": 65}', and an unusual name or value as a whole JSON filter");
        } else {
          Assignment.parse(condition).addTo(where);
        }
      }
      return where;
    }
  }

  @Command(name = "query", description = "Print the keys or records that match an index filter.")
  static final class Query extends FilterCommand {
    @Option(
        names = "--fields",
        paramLabel = "FIELD",
        split = ",",
        description = "Print records with these fields instead of keys.")
    private @Nullable List<String> fields;

    @Option(
        names = "--omit-context",
        description = "Print records with empty contexts, which is cheaper.")
    private boolean omitsContext;

    @Option(names = "--order", paramLabel = "asc|desc", description = "Sort by the index's fields.")
    private @Nullable String order;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N results.")
    private long limit = Long.MAX_VALUE;

    @Override
    void run() throws IOException {
      ApiRequest request =
          addOptions(ApiRequest.queryIndex(table, index, parseWhere()))
              .withParameter("fields", fields)
              .withParameter("omit_context", omitsContext ? true : null)
              .withParameter("order", order);
      connect().forEachPage(request, limit, this::printPage);
    }

    private void printPage(JsonNode page) {
      if (fields == null) {
        page.path("keys").forEach(this::printKey);
      } else {
        page.path("records").forEach(this::printResult);
      }
    }
  }

  @Command(name = "count", description = "Count the records that match an index filter.")
  static final class Count extends FilterCommand {
    private static final Pattern BUCKETED_FIELD =
        Pattern.compile("(.+):(day|week|mmwr_week|month|\\[.*])");

    @Option(
        names = "--group-by",
        paramLabel = "FIELD",
        description = {
          "One of the index's fields; at most twice.",
          "FIELD:day, :week, :mmwr_week and :month group dates by period, and FIELD:[0,18,65] numbers by band."
        })
    private List<String> groupBy = new ArrayList<>();

    @Option(
        names = "--aggregate",
        paramLabel = "FIELD",
        description = "Add the sum, minimum, maximum and average of this field's numbers.")
    private @Nullable String aggregatedField;

    @Option(names = "--top", paramLabel = "N", description = "Print only the N largest groups.")
    private @Nullable Integer topCount;

    @Override
    void run() throws IOException {
      printResponse(
          addOptions(ApiRequest.countIndex(table, index, parseWhere()))
              .withParameter("aggregate", aggregatedField)
              .withParameter("top", topCount)
              .withParameter("group_by", groupBy.stream().map(Count::parseGrouping).toList()));
    }

    private static Map<String, Object> parseGrouping(String text) {
      Matcher matcher = BUCKETED_FIELD.matcher(text);
      if (!matcher.matches()) {
        return Map.of("field", text);
      }
      return matcher.group(2).startsWith("[")
          ? Map.of("field", matcher.group(1), "bounds", Json.parse(matcher.group(2)))
          : Map.of("field", matcher.group(1), "bucket", matcher.group(2));
    }
  }
}
