package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.client.CurieClient;
import io.curie.client.Index;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.Grouping;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The examples of docs/name-search.md, counts.md and sources.md, through the command line and in
 * Java.
 */
@Timeout(300)
final class QueryFormsTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static DevCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = DevCluster.create(directory, ClusterShape.of(1, 1));
    cluster.start(RunOptions.SMALL);
    for (String command :
        List.of(
            "table create cases",
            "index create cases by_name born family.$fold1",
            "index create cases by_sound family.$phonetic1",
            "index create cases by_onset status onset age",
            "update cases a --set status=open --set family=Müller --set born=1980-02-29 --set age:=46.5 --set onset=2027-01-03T10:00:00Z",
            "update cases b --set status=open --set family=Miller --set born=1980-02-29 --set age:=4 --set onset=2027-01-04",
            "update cases c --set status=open --set family=Jones --set born=1980-02-29 --set onset=2027-01-04?",
            "update cases d --set status=open --set age:=20")) {
      execute(command).assertSuccess();
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private static CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " --directory " + directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      by_name -w born=1980-02-29 -w family.$fold1:={"similar":"MULELR"}               | a
      by_name -w born=1980-02-29 -w family.$fold1:={"similar":"Mulelr","max_edits":2} | ab
      by_name --filter family.$fold1:={"prefix":"MU"}                                 | a
      by_name -w born:={"prefix":""}                                                  | abc
      by_sound -w family.$phonetic1=Mueller                                           | ab
      by_onset -w status=open -w onset:={"exists":false}                              | d
      by_onset -w status=open -w onset:={"exists":true} --filter age:={"ne":4}        | ac
      """)
  void selectsTheMatchingKeys(String arguments, String expectedKeys) {
    assertThat(execute("query cases " + arguments).getLines())
        .containsExactlyInAnyOrder(expectedKeys.split(""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      onset | mmwr_week | "bucket":"mmwr_week" | [null, "2027-W01"]
      onset | day       | "bucket":"day"       | [null, "2027-01-03", "2027-01-04"]
      age   | [5,45]    | "bounds":[5,45]      | [null, 5, 45]
      """)
  void listsEachCountedGroup(String field, String suffix, String members, String expectedLabels) {
    JsonNode groups =
        execute("count cases by_onset --group-by " + field + ":" + suffix)
            .parseJson()
            .path("groups");

    assertThat(groups.findValues("value")).hasToString(expectedLabels);
    for (JsonNode group : groups) {
      String command =
          "query cases by_onset -w status=open %s %s:={%s,\"group\":%s}"
              .formatted(
                  field.equals("age") ? "--filter" : "-w", field, members, group.get("value"));
      assertThat(execute(command).getLines()).hasSize(group.get("count").asInt());
    }
  }

  @Test
  void aggregatesTheLargestGroup() throws IOException {
    JsonNode result =
        execute("count cases by_onset --group-by age:[0,18] --aggregate age --top 1").parseJson();

    assertThat(result.at("/aggregate/sum").asText()).isEqualTo("70.5");
    assertThat(result.get("groups"))
        .hasToString(
            """
        [{"value":18,"count":2,"aggregate":{"avg":33.25,"count":2,"max":46.5,"min":20,"sum":66.5}}]""");
    ClusterFile description = cluster.describe();
    try (CurieClient client =
        CurieClient.builder(description.sites().getFirst().nodes().getFirst().http())
            .token(description.token())
            .build()) {
      Index index = client.getTable("cases").getIndex("by_onset");
      assertThat(index.countGroups(Where.ALL, Grouping.ofBands("age", 18)).groups())
          .containsExactly(new Response.Group(Value.NULL, 2), new Response.Group(Value.of(18), 2));
      Response.Counts counts =
          index.count(
              index
                  .createCount(Where.ALL, Grouping.ofBands("age", 0, 18))
                  .withAggregate("age")
                  .withTop(1));
      assertThat(counts.groups())
          .map(group -> group.aggregate().avg())
          .containsExactly(Value.from(33.25));
    }
  }

  @Test
  void scanAgreesWithTheIndexesOfFunctions() {
    execute("verify --scan").assertSuccess();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      index create cases other family.$fold                                         | use $fold1
      query cases by_sound -w family.$phonetic1:={"prefix":"M"}                     | must be a name
      query cases by_name -w born:={"exists":false}                                 | first field
      query cases by_name -w born:={"ne":1} -w family.$fold1=a                      | only the last field
      query cases by_name -w born:={"similar":"a","max_edits":4}                    | from 1 to 3
      query cases by_name -w born:={"bucket":"week","group":"2027-01"}              | a label of its bucket
      count cases by_sound --group-by family.$phonetic1                             | phonetic code
      count cases by_onset --group-by age:[5,5]                                     | ascending numbers
      count cases by_onset --top 3                                                  | needs group_by
      """)
  void explainsAnInvalidRequest(String command, String expectedMessage) {
    assertThat(execute(command).errors()).contains(expectedMessage);
  }

  @Test
  void checksEventTimesAndFieldTypes() throws IOException {
    execute("table create labs --field-types {\"taken\":\"date\"}").assertSuccess();
    String update =
        "update labs k --overwrite --set taken=2020-01-07 --event-time 2020-01-07T09:30:00";
    execute(update + "Z").assertSuccess();
    execute(update + "+01:00").assertFailure(1, "a later event_time");
    assertThat(execute(update).errors()).contains("with an offset");
    Path file =
        Files.writeString(
            directory.resolve("labs.jsonl"), "{\"key\": \"bad\", \"taken\": \"7/1/2020\"}\n");
    for (String command : List.of("import labs --dry-run " + file, "import labs " + file)) {
      CommandResult result = execute(command);
      assertThat(result.output() + result.errors())
          .contains("field taken must have the table's type date");
    }
    ClusterFile description = cluster.describe();
    try (CurieClient client =
        CurieClient.builder(description.sites().getFirst().nodes().getFirst().http())
            .token(description.token())
            .build()) {
      assertThat(client.listTables())
          .contains(
              new Response.TableInfo(
                  "labs", true, Map.of(FieldPath.of("taken"), FieldType.DATE), 0));
      client.getTable("labs").setFieldTypes(Map.of());
    }
    execute("import labs " + file).assertSuccess();
  }

  @Test
  void refusesASumWithTooManyDigits() {
    execute("table create doses").assertSuccess();
    execute("index create doses by_dose dose").assertSuccess();
    execute("update doses a --set dose:=1e9999").assertSuccess();
    execute("update doses b --set dose:=1e-9999").assertSuccess();

    execute("count doses by_dose --aggregate dose").assertFailure(2, "more than 1000 digits");
  }
}
