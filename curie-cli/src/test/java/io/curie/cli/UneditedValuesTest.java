package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.client.CurieRecord;
import io.curie.client.Table;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import changes no value that its user has skipped or left alone. */
final class UneditedValuesTest extends TransferFixture {
  @Test
  void replaceKeepsASkippedFieldWithCapitalLetters() throws IOException {
    createTable("notes")
        .update("k", Update.builder().set("status", "open").set("caseNotes", "allergy").build());
    RecordContent expected = readRecord("notes", "k");
    Path file =
        Files.writeString(directory.resolve("notes.csv"), "key,status,caseNotes\nk,open,old\n");

    execute("import notes " + file + " --replace --skip caseNotes").assertSuccess();

    assertThat(readRecord("notes", "k")).isEqualTo(expected);
  }

  @Test
  void skippedObjectOfAnExportIncludesItsMembersColumns() {
    Table table = createTable("labs");
    table.update("a", Update.builder().set("lab.result", "pending").build());
    table.update("b", Update.builder().set("lab", "none").build());
    Path file = directory.resolve("labs.csv");
    execute("export labs " + file).assertSuccess();
    table.get("a").orElseThrow().edit().set("lab.result", "positive").save();
    Map<String, RecordContent> expected = readTable("labs");

    execute("import labs " + file + " --replace --skip lab").assertSuccess();

    assertThat(readTable("labs")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deceased", "open", "unset"})
  void resolutionRevivesNoReplacedValue(String change) throws IOException {
    Table table = createTable(change);
    table.update("k", Update.builder().set("name", "Ann").set("status", "new").build());
    CurieRecord read = table.get("k").orElseThrow();
    read.edit().set("status", "open").save();
    read.edit().set("status", "recovered").save();
    var row = (ObjectNode) execute("export " + change + " - --format jsonl").parseJson();
    row.remove("conflicts");
    row.withObjectProperty("fields").put("status", "recovered");
    var edit = table.get("k").orElseThrow().edit();
    (change.equals("unset") ? edit.unset("status") : edit.set("status", change)).save();
    RecordContent expected = readRecord(change, "k");
    Path file = Files.writeString(directory.resolve(change + ".jsonl"), row.toString());

    execute("import " + change + " " + file).assertFailure(2, "conflict status changed both");

    assertThat(readRecord(change, "k")).isEqualTo(expected);
  }

  @Test
  void skippedObjectNeedsNoColumnOfItsOwn() {
    createTable("members")
        .update("a", Update.builder().set("name", "Ann").set("lab.result", "pending").build());
    Path file = directory.resolve("members.csv");
    execute("export members " + file).assertSuccess();
    client
        .getTable("members")
        .get("a")
        .orElseThrow()
        .edit()
        .set("lab.result", "positive")
        .set("lab.code", 7)
        .save();
    RecordContent expected = readRecord("members", "a");

    execute("import members " + file + " --replace --skip lab").assertSuccess();
    execute("import members " + file + " --replace --skip lab,lab.result").assertSuccess();
    execute("import members " + file + " --replace --skip la").assertFailure(2, "--skip names la");
    execute("import members " + file + " --rename lab=x").assertFailure(2, "--rename names lab");

    assertThat(readRecord("members", "a")).isEqualTo(expected);
  }

  @Test
  void respelledNumberIsNoEdit() throws IOException {
    Table table = createTable("numbers");
    execute(
            "update numbers k {\"set\":{\"a\":38.50,\"b\":70.10,\"c\":[1e3]},\"add\":{\"doses\":[1.50,2.50]}}")
        .assertSuccess();
    Path file = directory.resolve("numbers.jsonl");
    execute("export numbers " + file).assertSuccess();
    replaceInFile(file, "(\\.[15])0(?=[,\\]])", "$1");
    replaceInFile(file, "\\[1e3]", "[1000.0]");
    assertThat(execute("import numbers " + file).getLines())
        .containsExactly("0 created, 0 updated, 1 unchanged, 0 rejected");
    table.get("k").orElseThrow().edit().set("a", 40).unset("b").remove("doses", 1.5).save();
    RecordContent expected = readRecord("numbers", "k");

    execute("import numbers " + file).assertSuccess();

    assertThat(readRecord("numbers", "k")).isEqualTo(expected);
  }

  @Test
  void editedSetRevivesNoRespelledElement() throws IOException {
    Table table = createTable("doses");
    table.update("k", Update.builder().add("doses", 1, 2).build());
    Path file = directory.resolve("doses.jsonl");
    execute("export doses " + file).assertSuccess();
    replaceInFile(file, "\\[1,2]", "[1.0,2.0,3]");
    table.get("k").orElseThrow().edit().remove("doses", 1).save();

    execute("import doses " + file).assertSuccess();

    assertThat(execute("get doses k").parseJson().at("/fields/doses")).hasToString("[2,3]");
  }

  @Test
  void conflictIsWholeAfterAnInterruption() throws IOException {
    createTable("resumed");
    Path file =
        Files.writeString(
            directory.resolve("resumed.jsonl"),
            """
            {"key":"k","fields":{"a":1},"conflicts":{"a":[{"value":1},{"value":2},{"value":3}]}}""");
    Function<Request, Response> handler =
        request -> {
          Response response = client.execute(request);
          return request.unwrap() instanceof Request.Bulk
              ? new Response.Failure(ErrorCode.INTERNAL, "injected")
              : response;
        };

    try (var node = new ScriptedNode(handler)) {
      node.execute("import resumed " + file, directory).assertFailure(5, "injected");
    }

    assertThat(readRecord("resumed", "k").fields().get(FieldPath.of("a"))).hasSize(3);

    try (var node = new ScriptedNode(client::execute)) {
      node.execute("import resumed " + file, directory).assertSuccess();
    }

    assertThat(readRecord("resumed", "k").fields().get(FieldPath.of("a"))).hasSize(3);
  }

  @Test
  void keyPrefixChangesNoRecordOfAnEarlierReleasesPrefix() throws IOException {
    // Row 1 of --generate-keys lab2.
    createTable("legacy").update("lab21", Update.builder().set("name", "Ann").build());
    RecordContent expected = readRecord("legacy", "lab21");
    Path file = Files.writeString(directory.resolve("legacy.jsonl"), "{\"n\": 2}\n".repeat(25));

    execute("import legacy " + file + " --generate-keys lab")
        .assertFailure(2, "line 21: the generated key");

    assertThat(readRecord("legacy", "lab21")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"cut-cell,300", "cut-separator,''", "cut-quote,\"3\""})
  void pipeThatEndsInsideARowChangesNoValue(String name, String cell) throws IOException {
    Table table = createTable(name);
    table.update("b", Update.builder().set("postcode", "30019").build());
    RecordContent expected = readRecord(name, "b");
    Path rejects = directory.resolve(name + ".csv");
    String options = " --overwrite --empty clear";

    importPipe(name, "key,postcode\na,30018\nb," + cell, options + " --rejects " + rejects)
        .assertFailure(2, "line 3: the pipe ended");
    execute("import " + name + " " + rejects + options).assertFailure(2, "the pipe ended");

    assertThat(table.get("a")).isPresent();
    assertThat(readRecord(name, "b")).isEqualTo(expected);
    replaceInFile(rejects, "line 3[^\"]*", "");
    execute("import " + name + " " + rejects + options).assertSuccess();
    assertThat(readRecord(name, "b")).isNotEqualTo(expected);
  }

  @Test
  void pipeMayEndWithAnyLineEnd() {
    createTable("line-ends");
    for (String lineEnd : List.of("\n", "\r", "\r\n", "\n ")) {
      importPipe("line-ends", "key,postcode\na,30018" + lineEnd, "").assertSuccess();
    }
    assertThat(readTable("line-ends")).containsOnlyKeys("a");
  }

  private static CommandResult importPipe(String table, String text, String options) {
    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream(text.getBytes(UTF_8)));
    try {
      return execute("import " + table + " - --format csv" + options);
    } finally {
      System.setIn(standardInput);
    }
  }

  @Test
  void replaceRestoresValuesAndMarkOfAKeptRecord() throws IOException {
    Table table = createTable("kept");
    Path file =
        Files.writeString(
            directory.resolve("kept.jsonl"),
            "{\"key\":\"k\",\"fields\":{\"a\":1},\"deleted_concurrently\":true}");
    String command = "import kept " + file + " --replace";
    execute(command).assertSuccess();
    RecordContent expected = readRecord("kept", "k");
    table.get("k").orElseThrow().edit().keep().set("a", 2).save();

    assertThat(execute(command + " --dry-run").assertSuccess().output()).contains("1 updated");
    execute(command).assertSuccess();
    execute(command).assertSuccess();
    assertThat(readRecord("kept", "k")).isEqualTo(expected);
    assertThat(table.get("k").orElseThrow().isDeletedConcurrently()).isTrue();
  }

  @Test
  void equalCounterEditsOfTwoExportsBothCount() throws IOException {
    createTable("visits").update("k", Update.builder().increment("n", 5).build());
    // An idle site answers each scan with the same version.
    Map<Request, Response> responses = new ConcurrentHashMap<>();
    try (var node =
        new ScriptedNode(request -> responses.computeIfAbsent(request.unwrap(), client::execute))) {
      for (int site = 0; site < 2; site++) {
        Path file = directory.resolve("visits" + site + ".jsonl");
        node.execute("export visits " + file, directory).assertSuccess();
        replaceInFile(file, "\"n\":5", "\"n\":6");
      }
    }
    execute("verify --wait 60").assertSuccess();

    execute("dev cut 0").assertSuccess();
    try {
      for (int site = 0; site < 2; site++) {
        execute("import visits %s/visits%d.jsonl -s %2$d".formatted(directory, site))
            .assertSuccess();
      }
      // Both sites already display equal values, so only this record makes verify await the merge.
      execute("update visits marker --increment n=1 --site 1").assertSuccess();
    } finally {
      execute("dev heal").assertSuccess();
    }

    execute("verify --scan visits --wait 60").assertSuccess();
    assertThat(execute("get visits k").parseJson().at("/fields/n").asInt()).isEqualTo(7);
  }

  @Test
  void interruptedImportResumesOrRefusesButNeverStartsOver() throws IOException {
    Table table = createTable("swapped");
    Path file =
        Files.writeString(
            directory.resolve("swapped.jsonl"),
            IntStream.range(0, 5500)
                .mapToObj("{\"key\":\"a%d\"}\n"::formatted)
                .collect(Collectors.joining()));
    FileTime modificationTime = Files.getLastModifiedTime(file);
    String command = "import swapped " + file + " --parallel 1";
    var bulkCount = new AtomicInteger();
    try (var node =
        new ScriptedNode(
            request ->
                request.unwrap() instanceof Request.Bulk && bulkCount.incrementAndGet() == 11
                    ? new Response.Failure(ErrorCode.INTERNAL, "injected")
                    : client.execute(request))) {
      node.execute(command, directory).assertFailure(5, "injected");
      table.forceDelete("a0");

      node.execute(command + " --overwrite", directory).assertFailure(2, "with other options");
      replaceInFile(file, "\"a", "\"b");
      Files.setLastModifiedTime(file, modificationTime);
      node.execute(command, directory).assertFailure(2, "with other content");
      replaceInFile(file, "\"b", "\"a");
      Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      assertThat(node.execute(command, directory).assertSuccess().errors()).contains("resuming");
    }

    assertThat(table.get("a0")).isEmpty();
    assertThat(table.get("b5499")).isEmpty();
    assertThat(table.get("a5499")).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void skipDropsNoSecondFieldWithAnotherSpelling(String format) {
    String name = "spellings-" + format;
    createTable(name)
        .update("k", Update.builder().set("rh", 60).set("Rh", "+").set("n", 1).build());
    Table copy = createTable(name + "-copy");
    Path file = directory.resolve(name + "." + format);
    execute("export " + name + " " + file).assertSuccess();
    String command = "import " + name + "-copy " + file + " --skip ";

    execute(command + "rh").assertFailure(2, "--skip matches both Rh and rh");

    assertThat(copy.get("k")).isEmpty();
    execute(command + "rh,Rh").assertSuccess();
    assertThat(readRecord(name + "-copy", "k").fields()).containsOnlyKeys(FieldPath.of("n"));
  }
}
