package io.curie.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Json;
import io.curie.client.CurieRecord;
import io.curie.client.Table;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row applies whole or not at all, and changes only its own fields. */
@Timeout(300)
final class ImportedRowTest extends TransferFixture {
  /** Lies inside the encrypted context of a decoded _base. */
  private static final int CONTEXT_BYTE_INDEX = 50;

  @Test
  void replaceRestoresAndConfirmsRecordThatSurvivedDelete() {
    Table table = createTable("survived");
    Path file = exportCase("survived", "jsonl");
    Map<String, RecordContent> expected = readTable("survived");
    CurieRecord record = table.get("k").orElseThrow();
    record.delete();
    record.edit().set("status", "confirmed").save();
    record.edit().set("status", "closed").save();

    execute("import survived " + file + " --replace").assertSuccess();

    assertThat(readTable("survived")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'key':'k','fields':{'lab':{'a':'TEXT','b':'TEXT'}}}",
        "{'key':'k','fields':{'lab':'aTEXT'},'conflicts':{'lab':[{'value':'aTEXT'},{'value':'bTEXT'}]}}"
      })
  void rejectedRowChangesNothing(String row) throws IOException {
    createTable("atomic");
    Path file = exportCase("atomic", "jsonl");
    Map<String, RecordContent> expected = readTable("atomic");
    Files.writeString(file, row.replace('\'', '"').replace("TEXT", "x".repeat(3 << 20)));

    execute("import atomic " + file + " --replace --dry-run").assertFailure(2, "too_large");
    execute("import atomic " + file + " --replace").assertFailure(2, "too_large");

    assertThat(readTable("atomic").equals(expected)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--overwrite", "--replace"})
  void removedMemberLeavesUnselectedMembers(String option) throws IOException {
    String name = "member" + option;
    Table table = createTable(name);
    table.update(
        "k",
        Update.builder().set("address", Map.of("city", "Dacula", "postcode", "30019")).build());
    Path file = directory.resolve(name + ".jsonl");
    execute("export %s %s --fields address.city".formatted(name, file)).assertSuccess();
    replaceInFile(file, "\"city\":\"Dacula\"", "");

    execute("import %s %s %s".formatted(name, file, option)).assertSuccess();

    assertThat(table.get("k").orElseThrow().getField("address"))
        .contains(Value.from(Map.of("postcode", "30019")));
  }

  @Test
  void conflictOfObjectsIsReplacedOnlyByRowWithWholeObject() throws IOException {
    Table table = createTable("objects");
    table.update("k", Update.builder().set("status", "open").build());
    CurieRecord record = table.get("k").orElseThrow();
    record.edit().set("address", Map.of("city", "Dacula", "street", "Elm")).save();
    record.edit().set("address", Map.of("city", "Dacula", "street", "Oak")).save();
    Map<String, RecordContent> expected = readTable("objects");
    Path file = directory.resolve("objects.jsonl");

    execute("export objects " + file + " --fields address.city").assertSuccess();
    execute("import objects " + file + " --replace").assertSuccess();
    replaceInFile(file, "Dacula", "Leeds");
    execute("import objects " + file + " --replace").assertFailure(2, "were not exported");
    replaceInFile(file, "\"city\":\"Leeds\"", "");
    execute("import objects " + file + " --replace").assertFailure(2, "address is in conflict");
    assertThat(readTable("objects")).isEqualTo(expected);

    execute("export objects " + file).assertSuccess();
    replaceInFile(file, ",\"street\":\"Oak\"|\"conflicts\":.*(?=\"_base)", "");
    execute("import objects " + file).assertSuccess();
    CurieRecord resolved = table.get("k").orElseThrow();
    assertThat(resolved.getField("address")).contains(Value.from(Map.of("city", "Dacula")));
    assertThat(resolved.getConflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void randomReplaceMatchesItsDryRunAndKeepsUnselectedFields(String format) {
    String name = "selection-" + format;
    var random = new Random(format.length());
    execute("table create --no-require-context " + name).assertSuccess();
    RandomEdits.editRecords(client, name, random);
    Path file = directory.resolve(name + "." + format);
    execute("export %s %s --fields a.x,b".formatted(name, file)).assertSuccess();
    RandomEdits.editRecords(client, name, random);
    execute("table create --require-context " + name).assertSuccess();
    String readOthers = "export " + name + " - --format jsonl --fields a.y,c";
    List<String> expected = listValues(execute(readOthers));
    String command = "import %s %s --replace".formatted(name, file);

    String dryRunCounts = execute(command + " --dry-run").output();

    assertThat("dry run: " + execute(command).output())
        .isEqualTo(dryRunCounts)
        .doesNotContain(" 0 updated");
    assertThat(listValues(execute(readOthers))).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(execute(command).output()).contains(" 0 updated");
  }

  private static List<String> listValues(CommandResult export) {
    return export.getLines().stream()
        .map(Json::parse)
        .map(
            row ->
                List.of(
                        row.path("key"),
                        row.at("/fields/a/y"),
                        row.at("/fields/c"),
                        row.path("conflicts"))
                    .toString())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void columnOptionsDoNotEditAnExport(String format) {
    String name = "options-" + format;
    createTable(name);
    Path file = exportCase(name, format);
    assertThat(
            execute("import %s %s -t phone=number --missing Ann".formatted(name, file)).getLines())
        .containsExactly("0 created, 0 updated, 1 unchanged, 0 rejected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void missingMarkerKeepsAnUneditedValueOfAnotherType(String format) {
    String name = "markers-" + format;
    Table table = createTable(name);
    Map.of("a", 31, "b", 47, "c", "unknown")
        .forEach((key, age) -> table.update(key, Update.builder().set("age", age).build()));
    Path file = directory.resolve(name + "." + format);
    execute("export " + name + " " + file).assertSuccess();

    assertThat(execute("import %s %s --missing unknown".formatted(name, file)).getLines())
        .containsExactly("0 created, 0 updated, 3 unchanged, 0 rejected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void typeOptionKeepsTheSpellingOfAnExportedField(String format) throws IOException {
    String name = "spelling-" + format;
    Table table = createTable(name);
    Path file = exportCase(name, format);
    replaceInFile(file, "Leeds", "York");

    execute("import %s %s -t Town=string".formatted(name, file)).assertSuccess();

    assertThat(table.get("k").orElseThrow().getField("town")).contains(Value.of("York"));
    assertThat(table.get("k").orElseThrow().getField("Town")).isEmpty();
  }

  @Test
  void removalThatMeetsAnotherChangeRejectsTheRow() throws IOException {
    Table table = createTable("both");
    Path file = exportCase("both", "jsonl");
    table.get("k").orElseThrow().edit().unset("visits").set("phone", "222").save();

    replaceInFile(file, "70000", "70001");
    execute("import both " + file).assertFailure(2, "the counter visits changed both");
    replaceInFile(file, "\"phone\":\"111\",", "");
    execute("import both --skip visits " + file).assertFailure(2, "phone was cleared in the file");
  }

  @Test
  void resolutionOfAConflictThatHasGrownIsRejected() throws IOException {
    Table table = createTable("grown");
    table.update("k", Update.builder().set("result", "pending").build());
    CurieRecord read = table.get("k").orElseThrow();
    read.edit().set("result", "negative").save();
    read.edit().set("result", "positive").save();
    var row = (ObjectNode) execute("export grown - --format jsonl").parseJson();
    row.remove("conflicts");
    read.edit().set("result", "invalid").save();

    execute("import grown " + Files.writeString(directory.resolve("grown.jsonl"), row.toString()))
        .assertFailure(2, "conflict result changed both");
  }

  @Test
  void recreationBetweenReadAndWriteRejectsTheRow() throws IOException {
    Table table = createTable("raced");
    Path file = exportCase("raced", "jsonl");
    replaceInFile(file, "\"open\"", "\"deceased\"");
    Function<Request, Response> handler =
        request -> {
          if (request.unwrap() instanceof Request.Bulk) {
            table.forceDelete("k");
            table.update("k", Update.builder().set("name", "Bob").build());
          }
          return client.execute(request);
        };

    try (var node = new ScriptedNode(handler)) {
      node.execute("import raced " + file, directory).assertFailure(2, "deleted since the export");
    }

    assertThat(table.get("k").orElseThrow().getField("status")).isEmpty();
  }

  @Test
  void rowOfRecreatedRecordIsRejected() throws IOException {
    Table table = createTable("recreated");
    Path file = exportCase("recreated", "jsonl");
    table.forceDelete("k");
    table.update("k", Update.builder().set("name", "Bob").set("status", "open").build());
    replaceInFile(file, "\"open\"", "\"deceased\"");

    execute("import recreated " + file).assertFailure(2, "deleted since the export");

    assertThat(table.get("k").orElseThrow().getField("status")).contains(Value.of("open"));
  }

  @Test
  void rowWithUncheckableCellsIsImportedOnlyAsItWasExported() throws IOException {
    createTable("unchecked");
    Table table = createTable("rekeyed");
    Path file = exportCase("unchecked", "csv");
    // Another key hides the digests as another cluster does.
    replaceInFile(file, "\"k\"", "\"Ann\"");
    Path saved =
        Files.writeString(
            directory.resolve("saved.csv"), Files.readString(file).replace("\"111\"", "111.00"));

    execute("import rekeyed " + saved).assertFailure(2, "may have converted this row");
    execute("import rekeyed " + saved + ".rejected.csv")
        .assertFailure(2, "may have converted this row");
    table.update("Ann", Update.builder().set("phone", "222").build());
    execute("import rekeyed " + file).assertFailure(2, "already exists");
    execute("import rekeyed --overwrite " + file + ".rejected.csv").assertSuccess();

    assertThat(table.get("Ann").orElseThrow().getField("phone")).contains(Value.of("111"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void copiedConflictKeepsLargeSharedMemberAndEmptyName(String format) {
    String name = "shared-" + format;
    Table table = createTable(name);
    table.update("k", Update.builder().increment(FieldPath.of("counts", ""), 1).build());
    CurieRecord record = table.get("k").orElseThrow();
    IntStream.range(0, 3)
        .forEach(index -> record.edit().set("lab", Map.of("result", index)).save());
    table.update("k", Update.builder().set("lab.sequence", "x".repeat(2_200_000)).build());
    Path file = directory.resolve(name + "." + format);
    Table copies = createTable(name + "-copy");

    execute("export " + name + " " + file).assertSuccess();
    execute("import " + name + "-copy " + file).assertSuccess();

    CurieRecord copy = copies.get("k").orElseThrow();
    FieldPath path = FieldPath.of("lab");
    copy.edit().resolve(path, copy.getConflicts().get(path).getLast()).save();
    assertThat(copies.get("k").orElseThrow().getField("lab").orElseThrow().asMap().keySet())
        .containsExactly("result", "sequence");
  }

  @Test
  void outputOfScanReplacesNothing() throws IOException {
    createTable("scanned");
    Path file = exportCase("scanned", "jsonl");
    RecordContent expected = readRecord("scanned", "k");
    Files.writeString(file, execute("scan scanned").output());

    execute("import scanned --replace " + file).assertFailure(2, "use `curie export`");

    assertThat(readRecord("scanned", "k")).isEqualTo(expected);
  }

  @Test
  void ambiguousOptionsAreRefused() throws IOException {
    createTable("ambiguous");
    String command =
        "import ambiguous "
            + Files.writeString(directory.resolve("ambiguous.csv"), "key,age,room\nk,999,999");

    execute(command + " --missing age=99,999").assertFailure(2, "one column or for all");
    execute(command + " --generate-keys week1").assertFailure(2, "write week1-");
    execute(command + " --missing NA,age=99,age=999").assertSuccess();

    assertThat(readRecord("ambiguous", "k").fields()).containsOnlyKeys(FieldPath.of("room"));
  }

  @Test
  void keyPrefixThatEndsWithADigitWritesNothing() throws IOException {
    createTable("weeks");
    Path file = Files.writeString(directory.resolve("week.jsonl"), "{\"n\": 1}\n".repeat(312));
    String command = "import weeks " + file + " --generate-keys week";
    execute(command).assertSuccess();
    List.of("week110", "week311").forEach(client.getTable("weeks")::forceDelete);
    Map<String, RecordContent> expected = readTable("weeks");
    assertThat(expected).containsKeys("week111", "week211", "week312");
    Files.writeString(file, "{\"n\": 2}\n".repeat(12));

    for (int number : List.of(0, 1, 2, 3, 11, 12, 21, 31)) {
      for (String option : List.of("", " --overwrite", " --replace", " --dry-run")) {
        execute(command + number + option).assertFailure(2, "key week" + number + "1");
      }
    }

    assertThat(readTable("weeks")).isEqualTo(expected);
  }

  @Test
  void grownFileChangesNoRecordOfAnotherKeyPrefix() throws IOException {
    createTable("grown-weeks");
    Path file = Files.writeString(directory.resolve("weeks.jsonl"), "{\"n\": 1}\n".repeat(3));
    String command = "import grown-weeks " + file + " --overwrite --generate-keys ";
    List<String> prefixes = List.of("week", "week-", "week1-", "week11-", "week1-1-");
    prefixes.forEach(prefix -> execute(command + prefix).assertSuccess());
    Files.writeString(file, "{\"n\": 2}\n".repeat(112));

    for (String prefix : prefixes) {
      Map<String, RecordContent> otherRecords = readTable("grown-weeks");

      assertThat(execute(command + prefix).output())
          .contains("109 created, 0 updated, 0 unchanged, 3 rejected");
      assertThat(readTable("grown-weeks")).containsAllEntriesOf(otherRecords);
    }
  }

  @Test
  void pipeChangesNoRecordOfALongerKeyPrefix() throws IOException {
    execute("table create piped-labs").assertSuccess();
    Path file = Files.writeString(directory.resolve("lab100.jsonl"), "{\"n\": 1}\n");
    String command = "import piped-labs " + file + " --generate-keys lab100";
    execute(command).assertFailure(2, "write lab100-");
    assertThat(readTable("piped-labs")).isEmpty();
    execute(command + "-").assertSuccess();
    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream("{\"n\": 2}\n".repeat(1001).getBytes(UTF_8)));
    try {
      CommandResult result =
          execute(
              "import piped-labs - --format jsonl --overwrite --generate-keys lab --rejects "
                  + directory.resolve("lab.rejected"));
      assertThat(result.getLines())
          .containsExactly("1001 created, 0 updated, 0 unchanged, 0 rejected");
    } finally {
      System.setIn(standardInput);
    }

    assertThat(execute("get piped-labs lab100-1").output()).contains("\"n\":1");
  }

  @Test
  void fileThatGrowsBeyondRow20ChangesNoRecordOfAnotherPrefix() throws IOException {
    execute("table create grown-labs").assertSuccess();
    Path file = Files.writeString(directory.resolve("grown.jsonl"), "{\"n\": 1}\n".repeat(5));
    String command = "import grown-labs " + file + " --generate-keys lab";
    execute(command + "2").assertFailure(2, "write lab2-");
    execute(command + "2-").assertSuccess();
    Map<String, RecordContent> expected = readTable("grown-labs");
    for (int rowCount : List.of(20, 25)) {
      Files.writeString(file, "{\"n\": 2}\n".repeat(rowCount));
      execute(command + " --overwrite").assertSuccess();
    }

    assertThat(readTable("grown-labs")).hasSize(30).containsAllEntriesOf(expected);
  }

  @Test
  void importFillsAnAbsentTenthRow() throws IOException {
    execute("table create corrected-labs --no-require-context").assertSuccess();
    Path file = Files.writeString(directory.resolve("corrected.jsonl"), "{\"n\": 1}\n".repeat(15));
    String command = "import corrected-labs " + file + " --generate-keys lab-";
    execute(command).assertSuccess();
    Map<String, RecordContent> expected = readTable("corrected-labs");
    execute("delete corrected-labs lab-10").assertSuccess();

    execute(command).assertSuccess();

    assertThat(readTable("corrected-labs")).isEqualTo(expected);
  }

  @Test
  void rejectedRowKeepsTheKeyOfAPrefixThatEndsWithADigit() throws IOException {
    createTable("old-weeks");
    Path file =
        Files.writeString(directory.resolve("old-weeks.csv"), "_error,_key,n\nline 3,week12,2\n");

    execute("import old-weeks " + file + " --generate-keys week1-").assertSuccess();

    assertThat(readTable("old-weeks")).containsOnlyKeys("week12");
  }

  @Test
  void pipedImportKeepsRejectedRowsOfEarlierOne() throws IOException {
    createTable("piped");
    List<Path> files = List.of(Path.of("piped.rejected.csv"), Path.of("piped.2.rejected.csv"));
    InputStream standardInput = System.in;
    try {
      for (String cell : List.of("first", "1", "second")) {
        System.setIn(
            new ByteArrayInputStream(("key,n:number\nk," + cell + "\n").getBytes(ISO_8859_1)));
        execute("import piped - --format csv");
      }
      assertThat(files.getFirst()).content().contains("first");
      assertThat(files.getLast()).content().contains("second");
    } finally {
      System.setIn(standardInput);
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  @Test
  void siteThatLacksTheExportedValuesRefusesTheFile() throws IOException {
    createTable("lagging").update("other", Update.builder().set("name", "Bo").build());
    String outdatedRow = invalidateContext(execute("export lagging - --format jsonl").output());
    client.getTable("lagging").update("k", Update.builder().set("name", "Ann").build());
    execute("verify --scan lagging --wait 60").assertSuccess();
    execute("dev cut 0").assertSuccess();
    try {
      Path file = exportCase("lagging", "jsonl");
      replaceInFile(file, ".*\"other\".*\n", "");
      replaceInFile(file, "\"phone\":\"111\",", "");
      String command = "import lagging --site 1 --timeout 4 " + file;
      assertThat(execute(command).exitCode()).isEqualTo(4);
      Files.writeString(file, outdatedRow + Files.readString(file));
      assertThat(execute(command).exitCode()).isEqualTo(4);
      Files.writeString(file, "{\"key\":\"new\"}\n" + Files.readString(file));
      assertThat(execute(command).exitCode()).isEqualTo(5);
    } finally {
      execute("dev heal").assertSuccess();
    }
  }

  /** Returns {@code row} as if the secret had been rotated since its export. */
  private static String invalidateContext(String row) {
    String base = Json.parse(row).path("_base").asText();
    byte[] bytes = Base64.getUrlDecoder().decode(base.substring(1));
    bytes[CONTEXT_BYTE_INDEX]++;
    int checksumOffset = bytes.length - Integer.BYTES;
    ByteBuffer.wrap(bytes)
        .putInt(checksumOffset, Hashing.crc32c().hashBytes(bytes, 0, checksumOffset).asInt());
    return row.replace(base, "c" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));
  }

  @Test
  void rowWithAnInvalidContextOrAnEarlierBaseIsRejected() throws IOException {
    createTable("invalid");
    Path file = exportCase("invalid", "jsonl");
    RecordContent expected = readRecord("invalid", "k");
    String command = "import invalid --overwrite " + file;

    Files.writeString(file, invalidateContext(Files.readString(file).replace("Leeds", "York")));
    execute(command).assertFailure(2, "context is no longer valid");
    replaceInFile(
        file,
        "(?<=_base\":\")[^\"]+",
        "bK1bF7-LSThNxWKMNfLLnaZGejDYoWs41lrODgHwM1hO8L3po9arrsII8mhzPw7fd");
    execute(command).assertFailure(2, "export the table again");

    assertThat(readRecord("invalid", "k")).isEqualTo(expected);
  }

  @Test
  void erasureStatusAsksTheSiteOfEachUrl() throws IOException {
    createTable("erased").erase("k");
    execute("table create erased --site 1").assertSuccess();
    List<ClusterFile.Site> sites = cluster.describe().sites();
    String urls =
        sites.stream().map(site -> site.nodes().getFirst().http()).collect(Collectors.joining(","));
    assertThat(execute("erasure-status erased k --url " + urls).output())
        .contains(sites.getFirst().name(), sites.getLast().name());
  }

  @Test
  void listingPrintsKeyWithLineBreakInOneLine() {
    Table table = createTable("lines");
    table.update("a\nb", Update.builder().set("status", "open").build());
    CurieRecord record = table.get("a\nb").orElseThrow();
    record.edit().set("status", "closed").save();
    record.edit().set("status", "deceased").save();
    assertThat(execute("conflicts lines").getLines()).containsExactly("\"a\\nb\"");
  }

  @Test
  void emptyJsonValuesClearFields() throws IOException {
    createTable("blank")
        .update("k", Update.builder().add("signs", "rash").set("lab.result", 1).build());
    Path file =
        Files.writeString(
            directory.resolve("blank.jsonl"), "{\"key\":\"k\",\"signs\":[],\"lab\":\"NA\"}");

    execute("import blank --overwrite --empty clear -t signs=set --missing NA " + file)
        .assertSuccess();

    assertThat(readRecord("blank", "k").fields()).isEmpty();
  }

  @Test
  void overlappingImportsSetCounters() throws IOException {
    createTable("overlap");
    Path file = directory.resolve("overlap.csv");
    List<String> lines = new ArrayList<>(List.of("key,n:counter"));
    IntStream.range(0, 1000).forEach(index -> lines.add("k" + index + ",5"));
    execute("import overlap " + Files.write(file, lines)).assertSuccess();
    replaceInFile(file, ",5", ",7");

    try (var executor = Executors.newFixedThreadPool(4)) {
      IntStream.range(0, 4)
          .mapToObj(
              index -> "import overlap %s --overwrite --checkpoint %1$s.%d".formatted(file, index))
          .map(command -> CompletableFuture.supplyAsync(() -> execute(command), executor))
          .toList()
          .forEach(result -> result.join().assertSuccess());
    }

    assertThat(execute("export overlap - --format jsonl").getLines())
        .hasSize(1000)
        .allMatch(line -> line.contains("{\"n\":7}"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyRecordStaysDeletedConcurrently(boolean requiresContext) throws IOException {
    String name = "flag-" + requiresContext;
    client.getTable(name).create(requiresContext);
    Path file =
        Files.writeString(
            directory.resolve("flag.jsonl"),
            "{\"key\":\"k\",\"fields\":{},\"deleted_concurrently\":true}");

    execute("import " + name + " " + file).assertSuccess();

    assertThat(readRecord(name, "k")).isEqualTo(new RecordContent(new TreeMap<>(), true));
  }

  @Test
  void dryRunRejectsRepeatedKey() throws IOException {
    createTable("dry");
    Path file = Files.writeString(directory.resolve("dry.csv"), "key,n\na,1\nb,1\na,2\n");
    execute("import dry " + file + " --dry-run").assertFailure(2, "line 4: the key already exists");
  }

  @Test
  void rejectedRowsKeepTheirTextWithTheSameEncodingOption() throws IOException {
    createTable("legacy");
    Path file =
        Files.writeString(directory.resolve("legacy.csv"), "key,n:number\nköln,one\n", ISO_8859_1);
    execute("import legacy --encoding windows-1252 " + file).assertFailure(2, "not a number");
    Path rejects = Path.of(file + ".rejected.csv");
    replaceInFile(rejects, "\"one\"", "1");

    execute("import legacy --encoding windows-1252 " + rejects).assertSuccess();

    assertThat(readTable("legacy")).containsOnlyKeys("köln");
  }

  @Test
  void importInTwoSitesSetsCounter() throws IOException {
    Path file = Files.writeString(directory.resolve("twice.csv"), "key,n:counter\nk,3\n");
    execute("table create twice").assertSuccess();
    execute("update twice edited --increment shared=5 --increment own=5").assertSuccess();
    execute("verify --wait 60").assertSuccess();
    Path sharedEdit = exportIncrement("shared", 0);
    List<Path> ownEdits = List.of(exportIncrement("own", 0), exportIncrement("own", 1));
    execute("verify --wait 60").assertSuccess();
    execute("dev cut 0").assertSuccess();
    try {
      for (int site = 0; site < 2; site++) {
        for (Path each : List.of(file, sharedEdit, ownEdits.get(site))) {
          execute("import twice " + each + " --site " + site).assertSuccess();
        }
      }
      // Both sites already display equal values, so only this record makes verify await the merge.
      execute("update twice marker --increment n=1 --site 1").assertSuccess();
    } finally {
      execute("dev heal").assertSuccess();
    }
    execute("verify --scan twice --wait 60").assertSuccess();
    assertThat(execute("get twice k").parseJson().path("fields")).hasToString("{\"n\":3}");
    assertThat(execute("get twice edited").parseJson().path("fields"))
        .hasToString("{\"own\":7,\"shared\":6}");
  }

  @Test
  void importInTwoSitesSetsCounterThatOneHasIncremented() throws IOException {
    Path file = Files.writeString(directory.resolve("split.csv"), "key,n:counter\nk,3\nnew,3\n");
    execute("table create split").assertSuccess();
    execute("verify --wait 60").assertSuccess();
    execute("dev cut 0").assertSuccess();
    try {
      execute("update split k --increment n=3").assertSuccess();
      for (int site = 0; site < 2; site++) {
        execute("import split " + file + " --site " + site).assertSuccess();
      }
      // Both sites already display equal values, so only this record makes verify await the merge.
      execute("update split marker --increment n=1 --site 1").assertSuccess();
    } finally {
      execute("dev heal").assertSuccess();
    }
    execute("verify --scan split --wait 60").assertSuccess();
    assertThat(execute("get split new").parseJson().path("fields")).hasToString("{\"n\":3}");
    assertThat(execute("get split k").parseJson().path("fields")).hasToString("{\"n\":3}");
  }

  private Path exportIncrement(String field, int site) throws IOException {
    Path file = directory.resolve(field + site + ".jsonl");
    execute("export twice " + file + " --site " + site).assertSuccess();
    replaceInFile(file, field + "\":5", field + "\":6");
    return file;
  }
}
