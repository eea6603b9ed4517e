package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import io.curie.cli.transfer.ContentWriter;
import io.curie.cli.transfer.KeyedContent;
import io.curie.cli.transfer.Responses;
import io.curie.cli.transfer.WritePolicy;
import io.curie.client.CurieClient;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.records.KeyedRecord;
import io.curie.shard.catalog.Catalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies records from a backup into another table, as new writes that keep their types and
 * conflicts. It skips the keys that are erased now in that table or in one that it had copied, and
 * is safe to repeat.
 */
public final class TableRestore {

  private static final int BATCH_RECORD_COUNT = 256;
  private static final int BATCH_BYTES = 2 << 20;
  private static final int MAX_PRINTED_ERROR_COUNT = 10;

  /** What happened to the records. */
  public record Counts(long copiedCount, long erasedCount, long rejectedCount) {
    private Counts add(Counts other) {
      return new Counts(
          copiedCount + other.copiedCount,
          erasedCount + other.erasedCount,
          rejectedCount + other.rejectedCount);
    }
  }

  private final ApiClient site;
  private final CurieClient client;
  private final BackupDirectory directory;
  private final AtomicReference<Counts> counts = new AtomicReference<>(new Counts(0, 0, 0));
  private final Consumer<String> remarks;
  private final Set<String> printedErrors = new HashSet<>();
  private volatile boolean isTableDeclared;

  /** Whether the target has {@link #fieldTypes} already, and no record has been rejected yet. */
  private volatile boolean keepsFieldTypes;

  /** The option that the copy gets. It is null to keep the existing or default one. */
  private volatile @Nullable Boolean requiresContext;

  /** Likewise, by field. */
  private volatile @Nullable Map<String, String> fieldTypes;

  /** The source table, and the tables whose records it had copied at the time of the backup. */
  private final Set<String> origins = new ConcurrentSkipListSet<>();

  /** The site's present origins of the source, if the backup does not name them. */
  private final Set<String> assumedOrigins = new ConcurrentSkipListSet<>();

  /**
   * Null if the backup lacks the source's definition, so that {@link #origins} may be incomplete.
   */
  private volatile @Nullable String backupId;

  /** Creates a restore for one use. Both clients are connected to the same site. */
  public TableRestore(
      ApiClient site, CurieClient client, BackupDirectory directory, Consumer<String> remarks) {
    this.remarks = remarks;
    this.site = site;
    this.client = client;
    this.directory = directory;
  }

  /** Copies {@code sourceTable} to {@code targetTable}. */
  public Counts copyTable(Manifest manifest, String sourceTable, String targetTable)
      throws IOException {
    var writer = new ContentWriter(client, targetTable, WritePolicy.DEFAULT, /* isDryRun= */ false);
    Catalog catalog = BackupCatalog.readCatalog(directory, manifest);
    // A salvage may lack the definition.
    Catalog.Table source = catalog.findTable(sourceTable);
    backupId = source == null ? null : manifest.id();
    origins.add(sourceTable);
    origins.addAll(catalog.listOrigins(sourceTable));
    JsonNode target = findTable(targetTable);
    if (target != null) {
      checkTarget(manifest, sourceTable, targetTable);
    }
    if (source != null) {
      selectOptions(source, target);
    }
    directory.forEachPartition(
        manifest,
        reader ->
            forEachBatch(
                reader,
                sourceTable,
                batch -> {
                  writeBatch(batch, targetTable, writer);
                  confirmMark(batch, sourceTable, targetTable);
                }));
    if (isTableDeclared) {
      declareTable(targetTable, /* isComplete= */ true);
      markCopy(targetTable, /* isRunning= */ false);
    }
    return Objects.requireNonNull(counts.get());
  }

  private void markCopy(String targetTable, boolean isRunning) throws IOException {
    for (String origin : origins) {
      JsonNode result = sendMark(origin, targetTable, Map.of("is_running", isRunning));
      if (backupId == null) {
        result.path("origins").forEach(table -> assumedOrigins.add(table.asText()));
      }
    }
  }

  /**
   * Follows the write of {@code batch}. Another run may have ended the mark since its check for
   * erasures, or a drop may have given the target's name to another table.
   */
  private void confirmMark(List<KeyedRecord> batch, String sourceTable, String targetTable)
      throws IOException {
    boolean isReplaced = false;
    try {
      if (sendMark(sourceTable, targetTable, Map.of("requires_mark", true))
          .path("is_running")
          .asBoolean()) {
        return;
      }
    } catch (ApiException e) {
      if (!e.getCode().equals("precondition_failed")) {
        throw e;
      }
      isReplaced = true;
    }
    markCopy(targetTable, /* isRunning= */ !isReplaced);
    if (isReplaced) {
      throw new IOException(
          "NEW_TABLE %s was dropped and created again during the copy, and may have received some records"
              .formatted(targetTable));
    }
    List<String> erasedKeys = List.copyOf(findErasedKeys(batch));
    List<@Nullable RecordData> copies =
        erasedKeys.isEmpty() ? List.of() : Responses.fetchRecords(client, targetTable, erasedKeys);
    for (int index = 0; index < copies.size(); index++) {
      if (copies.get(index) != null) {
        site.send(ApiRequest.eraseRecord(targetTable, erasedKeys.get(index)));
      }
    }
  }

  private JsonNode sendMark(String sourceTable, String targetTable, Map<String, Boolean> flags)
      throws IOException {
    Map<String, Object> arguments = new HashMap<>(flags);
    arguments.put("table", targetTable);
    arguments.put("source", sourceTable);
    if (backupId != null) {
      arguments.put("backup", backupId);
    }
    return site.send(ApiRequest.administer(AdminOperation.TABLE_MARK_COPY, arguments));
  }

  private @Nullable JsonNode findTable(String name) throws IOException {
    return site.send(ApiRequest.listTables())
        .path("tables")
        .valueStream()
        .filter(table -> table.path("name").asText().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Selects the options of {@code source} that replace none of an existing {@code target}. */
  private void selectOptions(Catalog.Table source, @Nullable JsonNode target) {
    Map<String, String> sourceTypes = new LinkedHashMap<>();
    source
        .fieldTypes()
        .forEach((field, type) -> sourceTypes.put(field.toString(), type.getWireName()));
    boolean hasOtherTypes =
        target != null
            && !target.path("field_types").isEmpty()
            && !target.path("field_types").equals(Json.toTree(sourceTypes));
    requiresContext = target == null ? source.requiresContext() : null;
    fieldTypes = hasOtherTypes ? null : sourceTypes;
    keepsFieldTypes = !hasOtherTypes && target != null && !target.path("field_types").isEmpty();
  }

  /**
   * Gives {@code targetTable} the selected options. It gets the field types only once it {@code
   * isComplete}, because the source may hold values of other types.
   */
  private void declareTable(String targetTable, boolean isComplete) throws IOException {
    site.send(
        ApiRequest.createTable(targetTable, requiresContext)
            .withParameter(
                "field_types",
                isComplete || keepsFieldTypes || fieldTypes == null ? fieldTypes : Map.of()));
  }

  /**
   * Throws if the existing {@code targetTable} is the source itself, or holds anything that an
   * earlier run of this copy cannot have written.
   */
  private void checkTarget(Manifest manifest, String sourceTable, String targetTable)
      throws IOException {
    if (targetTable.equals(sourceTable)) {
      sendMark(sourceTable, targetTable, Map.of("requires_mark", true));
    }
    var foreignCount = new LongAdder();
    site.forEachPage(
        ApiRequest.scanRecords(targetTable), page -> foreignCount.add(page.path("records").size()));
    if (foreignCount.sum() > 0) {
      directory.forEachPartition(
          manifest,
          reader ->
              forEachBatch(
                  reader,
                  sourceTable,
                  batch -> foreignCount.add(-countCopies(batch, targetTable))));
    }
    if (foreignCount.sum() > 0) {
      throw new IOException(
          "NEW_TABLE %s has %d records that differ from this backup; choose an unused name"
              .formatted(targetTable, foreignCount.sum()));
    }
  }

  /** Counts the records that {@code table} holds, whole or as an interrupted restore left them. */
  private long countCopies(List<KeyedRecord> batch, String table) throws IOException {
    List<@Nullable RecordData> copies = Responses.fetchRecords(client, table, listKeys(batch));
    long copyCount = 0;
    for (int index = 0; index < batch.size(); index++) {
      RecordData copy = copies.get(index);
      if (copy != null
          && LargeRecordCopy.isPartOf(
              copy.decodeContent(), batch.get(index).record().toContent())) {
        copyCount++;
      }
    }
    return copyCount;
  }

  private static List<String> listKeys(List<KeyedRecord> batch) {
    return batch.stream().map(keyed -> keyed.key().getKey()).toList();
  }

  @FunctionalInterface
  private interface BatchTask {
    void run(List<KeyedRecord> batch) throws IOException;
  }

  private static void forEachBatch(PartitionReader reader, String sourceTable, BatchTask task)
      throws IOException {
    List<KeyedRecord> batch = new ArrayList<>();

    long batchBytes = 0;
    for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
      if (!next.record().isPresent() || !next.key().getTable().equals(sourceTable)) {
        continue;
      }
      if (batch.size() == BATCH_RECORD_COUNT || batchBytes >= BATCH_BYTES) {
        task.run(batch);
        batch.clear();
        batchBytes = 0;
      }
      batch.add(next);
      batchBytes += next.record().getSizeBytes();
    }
    if (!batch.isEmpty()) {
      task.run(batch);
    }
  }

  private void writeBatch(List<KeyedRecord> batch, String targetTable, ContentWriter writer)
      throws IOException {

    if (!isTableDeclared) {
      declareTable(targetTable, /* isComplete= */ false);
      markCopy(targetTable, /* isRunning= */ true);
      isTableDeclared = true;
    }
    boolean hadFieldTypes = keepsFieldTypes;
    Set<String> erasedKeys = findErasedKeys(batch);
    List<KeyedContent> contents = new ArrayList<>();
    List<ContentWriter.Outcome> outcomes = new ArrayList<>();
    List<String> outcomeKeys = new ArrayList<>();
    long skippedCount = erasedKeys.size();
    for (KeyedRecord keyed : batch) {
      String key = keyed.key().getKey();
      if (erasedKeys.contains(key)) {
        continue;
      }
      RecordContent content = keyed.record().toContent();
      if (LargeRecordCopy.isNeeded(keyed.record(), content)) {
        RecordData stored = Responses.fetchRecords(client, targetTable, List.of(key)).getFirst();
        outcomeKeys.add(key);
        outcomes.add(
            new LargeRecordCopy(client, targetTable).copyRecord(key, keyed.record(), stored));
      } else {
        contents.add(new KeyedContent(key, content));
      }
    }
    outcomes.addAll(writer.write(contents, /* uncertainKeys= */ Set.of()));
    contents.forEach(content -> outcomeKeys.add(content.key()));
    boolean hasRejection =
        outcomes.stream().anyMatch(outcome -> outcome.status() == ContentWriter.Status.REJECTED);
    if (hasRejection && hadFieldTypes) {
      clearFieldTypes(targetTable);
      writeBatch(batch, targetTable, writer);
      return;
    }
    // A copy refuses a record that was erased in both tables since the first check.
    Set<String> lateKeys = hasRejection ? findErasedKeys(batch) : Set.of();
    long copiedCount = 0;
    long rejectedCount = 0;
    for (int index = 0; index < outcomes.size(); index++) {
      if (outcomes.get(index).status() != ContentWriter.Status.REJECTED) {
        copiedCount++;
      } else if (lateKeys.contains(outcomeKeys.get(index))) {
        skippedCount++;
      } else {
        rejectedCount++;
        printError(outcomes.get(index).error());
      }
    }
    counts.accumulateAndGet(new Counts(copiedCount, skippedCount, rejectedCount), Counts::add);
  }

  private synchronized void clearFieldTypes(String targetTable) throws IOException {
    if (keepsFieldTypes) {
      site.send(
          ApiRequest.createTable(targetTable, /* requireContext= */ null)
              .withParameter("field_types", Map.of()));
      keepsFieldTypes = false;
    }
  }

  private synchronized void printError(String error) {
    if (printedErrors.size() < MAX_PRINTED_ERROR_COUNT && printedErrors.add(error)) {
      remarks.accept("Rejected: " + error);
    }
  }

  private Set<String> findErasedKeys(List<KeyedRecord> batch) throws IOException {
    List<String> keys = listKeys(batch);
    Set<String> erasedKeys = new HashSet<>();
    for (String origin : Sets.union(origins, assumedOrigins)) {
      site.send(
              ApiRequest.administer(
                  AdminOperation.ERASURE_FILTER, Map.of("table", origin, "keys", keys)))
          .path("keys")
          .forEach(key -> erasedKeys.add(key.asText()));
    }
    return erasedKeys;
  }
}
