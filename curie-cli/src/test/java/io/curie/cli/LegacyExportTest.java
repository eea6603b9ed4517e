package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.curie.client.Table;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPathCodec;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports of what version 0.1.0 exported with {@code --fields name,outcome,death_date}. */
final class LegacyExportTest extends TransferFixture {
  private static final FieldPath OUTCOME = FieldPath.of("outcome");
  private static final HashFunction UNKEYED_HASH = Hashing.sipHash24();

  @Test
  void rowsFillInASelectedField() throws IOException {
    createRecords("filled", "a", "b");

    importText("filled", "jsonl", formatRow("filled", "a", "1") + formatRow("filled", "b", "2"))
        .assertSuccess();

    assertThat(readTable("filled").values())
        .hasSize(2)
        .allMatch(record -> record.fields().containsKey(OUTCOME));
  }

  @Test
  void singleCsvRowFillsInAnAddedColumn() throws IOException {
    createRecords("added", "a");
    String text = "key,name:string,_base,_extra,outcome\na,Ann,%s,,recovered\n";

    importText("added", "csv", text.formatted(computeBaseline("added", "a"))).assertSuccess();

    assertThat(readRecord("added", "a").fields()).containsKey(OUTCOME);
  }

  @Test
  @ExpectedToFail(
      value = "the digest of death_date may be that of a removed outcome",
      withExceptions = AssertionError.class)
  void singleJsonRowFillsInASelectedField() throws IOException {
    createRecords("single", "a");

    importText("single", "jsonl", formatRow("single", "a", "1")).assertSuccess();
  }

  @Test
  void resolvedConflictInATypedColumnRevivesNoRemovedValue() throws IOException {
    verifyRemovedConflictStaysRemoved("typed", "outcome:string");
  }

  @Test
  @ExpectedToFail(
      value = "text in a column without a type counts as a new field",
      withExceptions = AssertionError.class)
  void resolvedConflictInAnUntypedColumnRevivesNoRemovedValue() throws IOException {
    verifyRemovedConflictStaysRemoved("untyped", "outcome");
  }

  @Test
  void rowsAndTheirCopiesReviveNoRemovedValue() throws IOException {
    Table table = createRecords("removed", "a", "b");
    var text = new StringBuilder();
    for (String key : List.of("a", "b")) {
      table.update(key, Update.builder().set("outcome", new Value.NumberValue("1.50")).build());
      String row = formatRow("removed", key, "1.5");
      text.append(row).append(row).append(row.replace("\"key\":\"", "\"key\":\"copy-"));
      table.get(key).orElseThrow().edit().unset("outcome").save();
    }

    importText("removed", "jsonl", text.toString()).assertFailure(2, "version 0.1.0");

    assertThat(readRecord("removed", "a").fields()).doesNotContainKey(OUTCOME);
    assertThat(readRecord("removed", "b").fields()).doesNotContainKey(OUTCOME);
  }

  /** The row chooses one value of an exported conflict, in a field that the record now lacks. */
  private static void verifyRemovedConflictStaysRemoved(String table, String columnTitle)
      throws IOException {
    createRecords(table, "a");
    var exportedFields = new TreeMap<>(readRecord(table, "a").fields());
    exportedFields.put(
        OUTCOME,
        List.of(
            new TypedValue(TypedValue.Type.PLAIN, Value.from("deceased")),
            new TypedValue(TypedValue.Type.PLAIN, Value.from("recovered"))));
    String text =
        "key,name:string,%s,_base,_extra\na,Ann,recovered,%s,\n"
            .formatted(columnTitle, computeBaseline(table, "a", exportedFields));

    CommandResult result = importText(table, "csv", text);

    assertThat(readRecord(table, "a").fields()).doesNotContainKey(OUTCOME);
    result.assertFailure(2, "version 0.1.0");
  }

  private static Table createRecords(String name, String... keys) {
    Table table = createTable(name);
    for (String key : keys) {
      table.update(key, Update.builder().set("name", "Ann").build());
    }
    return table;
  }

  private static CommandResult importText(String table, String format, String text)
      throws IOException {
    return execute(
        "import " + table + " " + Files.writeString(directory.resolve(table + "." + format), text));
  }

  private static String formatRow(String table, String key, String outcome) {
    return "{\"key\":\"%s\",\"fields\":{\"name\":\"Ann\",\"outcome\":%s},\"_base\":\"%s\"}\n"
        .formatted(key, outcome, computeBaseline(table, key));
  }

  private static String computeBaseline(String table, String key) {
    return computeBaseline(table, key, readRecord(table, key).fields());
  }

  /** Encodes the {@code _base} of version 0.1.0 for {@code fields} with only plain values. */
  private static String computeBaseline(
      String table, String key, Map<FieldPath, List<TypedValue>> fields) {
    String origin = client.getStatus().asMap().get("cluster").asString() + "/" + table;
    HashFunction keyedHash =
        Hashing.sipHash24(
            Hashing.sha256().hashString(origin, UTF_8).asLong(),
            UNKEYED_HASH.hashString(key, UTF_8).asLong());
    LongStream.Builder digests =
        LongStream.builder().add(0).add(computeDigest(keyedHash, new ByteWriter()));
    fields.forEach(
        (path, values) -> {
          ByteWriter writer = encodePath(path);
          values.forEach(value -> value.value().encode(writer.writeByte('P')));
          digests.add(computeDigest(keyedHash, writer));
        });
    for (String name : List.of("name", "outcome", "death_date")) {
      digests.add(computeDigest(UNKEYED_HASH, encodePath(FieldPath.of(name))));
    }
    var bytes = new ByteArrayOutputStream();
    digests.build().sorted().forEach(digest -> bytes.write(Longs.toByteArray(digest), 2, 6));
    bytes.write(Longs.toByteArray(UNKEYED_HASH.hashBytes(bytes.toByteArray()).asLong()), 2, 6);
    return "b" + Base64.getUrlEncoder().encodeToString(bytes.toByteArray());
  }

  private static ByteWriter encodePath(FieldPath path) {
    var writer = new ByteWriter();
    FieldPathCodec.encode(path, writer);
    return writer;
  }

  private static long computeDigest(HashFunction hash, ByteWriter message) {
    return hash.hashBytes(message.array(), 0, message.size()).asLong() >>> 16;
  }
}
