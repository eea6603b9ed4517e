package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.curie.client.CurieClient;
import io.curie.client.Table;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.ImportPreview.Outcome;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server's operations for imports, directly and through the command. */
@Timeout(300)
final class ImportOperationsTest extends TransferFixture {
  @Test
  void previewAppliesRowsInOrderAndWritesNothing() {
    createTable("previewed");
    List<Request.ImportRecord> imports =
        Stream.of(1, Collections.nCopies(800_000, true), 1, 2)
            .map(value -> createImport("previewed", value))
            .toList();

    var response =
        (Response.ImportPreviews) client.execute(new Request.PreviewImports("previewed", imports));

    assertThat(response.previews())
        .map(ImportPreview::outcome)
        .containsExactly(Outcome.CREATED, Outcome.FAILED, Outcome.UNCHANGED, Outcome.OTHER_VALUE);
    assertThat(response.previews().get(1).failure().code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(readTable("previewed")).isEmpty();
  }

  @Test
  void refusedWriteNamesNoField() {
    createTable("refused");

    assertThat(client.execute(createImport("refused", 1))).isInstanceOf(Response.Written.class);
    assertThat(client.execute(createImport("refused", 2)))
        .isEqualTo(
            new Response.Failure(
                ErrorCode.PRECONDITION_FAILED, "import is refused as other_value"));
  }

  @Test
  void readerMayNeitherImportNorPreview() throws IOException {
    createTable("guarded");
    String token = execute("token create analyst --role read").getLines().getFirst();
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    Request.ImportRecord write = createImport("guarded", 1);

    try (CurieClient analyst = CurieClient.builder(url).token(token).build()) {
      assertThat(List.of(write, new Request.PreviewImports("guarded", List.of(write))))
          .map(request -> ((Response.Failure) analyst.execute(request)).code())
          .containsOnly(ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void importedConflictMergesWithAWriteAcrossASplit() {
    createTable("divided");
    execute("verify --wait 60").assertSuccess();

    execute("dev cut 0").assertSuccess();
    try {
      assertThat(client.execute(createImport("divided", "a", "b", "c")))
          .isInstanceOf(Response.Written.class);
      execute("update divided k --set result=d --site 1").assertSuccess();
    } finally {
      execute("dev heal").assertSuccess();
    }
    execute("verify --scan divided --wait 60").assertSuccess();

    assertThat(
            execute("get divided k --site 1")
                .parseJson()
                .path("conflicts")
                .findValuesAsText("value"))
        .containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @Test
  void dryRunFollowsALongSeriesOfRowsWithOneKey() throws IOException {
    createTable("series");
    Path file = directory.resolve("series.jsonl");
    Files.write(
        file,
        IntStream.range(0, 60)
            .mapToObj(index -> "{\"key\":\"k\",\"n\":%d}".formatted(index / 2))
            .toList());

    assertThat(execute("import series --overwrite --dry-run " + file).getLines())
        .containsExactly("dry run: 1 created, 29 updated, 30 unchanged, 0 rejected");
  }

  @Test
  void editKeepsAValueThatWasWrittenAgainAfterTheExport() throws IOException {
    Table table = createTable("retested");
    Path file = exportCase("retested", "csv");
    replaceInFile(file, "pending", "negative");
    table.get("k").orElseThrow().edit().set("lab", "invalid").save();
    table.get("k").orElseThrow().edit().set("lab", "pending").save();

    assertThat(execute("import retested " + file).output()).contains("1 conflicted");

    assertThat(execute("get retested k").output()).contains("negative", "pending");
  }

  @Test
  void editWritesBlankValuesToNewFields() throws IOException {
    createTable("blanks");
    Path file = exportCase("blanks", "jsonl");
    String members = "\"a\":null,\"b\":\"\",\"c\":[],\"c2\":{},";
    replaceInFile(file, "\"fields\":\\{", "$0" + members);

    execute("import blanks " + file).assertSuccess();

    assertThat(execute("export blanks - --format jsonl").output()).contains(members);
  }

  @Test
  void correctedFileResumesAfterTheWrittenRows() throws IOException {
    Table table = createTable("corrected");
    String rows = "name,age\n" + "Ann,30\n".repeat(3000);
    Path file = Files.writeString(directory.resolve("corrected.csv"), rows + "\"B\"o,4\n");
    String command = "import corrected --generate-keys row- " + file;
    execute(command).assertFailure(2, "Some earlier rows were written");
    String lastKey = "row-" + Iterables.size(table.scan(1000));
    table.forceDelete(lastKey);

    for (String editedText : List.of("name", "Ann")) {
      Files.writeString(file, rows.replaceFirst(editedText, "other") + "Bo,4\n");
      execute(command).assertFailure(2, "with other content");
    }
    Files.writeString(file, rows + "Bo,4\n");

    assertThat(execute(command).assertSuccess().output()).contains("3001 created");
    assertThat(Iterables.size(table.scan(1000))).isEqualTo(3000);
    assertThat(table.get(lastKey)).isEmpty();
  }

  private static Request.ImportRecord createImport(String table, Object... results) {
    List<TypedValue> values = Stream.of(results).map(Value::from).map(TypedValue::plain).toList();
    var content = new RecordContent(new TreeMap<>(Map.of(FieldPath.of("result"), values)), false);
    return new Request.ImportRecord(
        table, "k", new RecordImport(RecordImport.Mode.MERGE, content), null, null);
  }
}
