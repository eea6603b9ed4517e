package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import io.curie.cli.transfer.Responses;
import io.curie.client.CurieClient;
import io.curie.crdt.CopiedWrite;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RevertPlanner;
import io.curie.crdt.VersionVector;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.records.HistoryRows;
import io.curie.records.KeyedRecord;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.record.CopyBatch;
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
 * Copies a table of a backup into another table, with its conflicts, event times, erasures and
 * history. It skips the keys that are erased now in that table or in one that it had copied, and is
 * safe to repeat.
 */
public final class TableRestore {

  private static final int MAX_PRINTED_ERROR_COUNT = 10;

  /** What happened to the records, and to the entries of their history. */
  public record Counts(
      long copiedCount,
      long erasedCount,
      long rejectedCount,
      long entryCount,
      long rejectedEntryCount) {
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0);

    private Counts add(Counts other) {
      return new Counts(
          copiedCount + other.copiedCount,
          erasedCount + other.erasedCount,
          rejectedCount + other.rejectedCount,
          entryCount + other.entryCount,
          rejectedEntryCount + other.rejectedEntryCount);
    }
  }

  private final ApiClient site;
  private final CurieClient client;
  private final BackupDirectory directory;
  private final AtomicReference<Counts> counts = new AtomicReference<>(Counts.NONE);
  private final Consumer<String> remarks;
  private final Set<String> printedErrors = new HashSet<>();
  private volatile boolean isTableDeclared;
  private volatile boolean keepsErasures;

  private final long startMillis = System.currentTimeMillis();

  /** The definitions in the backup and in the site before the copy, if there are any. */
  private volatile Catalog.@Nullable Table source;

  private volatile @Nullable JsonNode target;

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

  /** Makes the copy erase every key that it skips, although that outlasts a drop of its table. */
  public void keepErasures() {
    keepsErasures = true;
  }

  /** Copies {@code sourceTable} to {@code targetTable}. */
  public Counts copyTable(Manifest manifest, String sourceTable, String targetTable)
      throws IOException {
    Catalog catalog = BackupCatalog.readCatalog(directory, manifest);
    if (site.send(ApiRequest.getStatus()).path("format_version").asInt() < FormatVersion.V6) {
      throw new IOException(
          "the site has not confirmed that all its nodes run release 0.4.0; upgrade them, or use the command of their release");
    }
    // A salvage may lack the definition.
    source = catalog.findTable(sourceTable);
    backupId = source == null ? null : manifest.id();
    origins.add(sourceTable);
    origins.addAll(catalog.listOrigins(sourceTable));
    target = findTable(targetTable);
    if (target != null) {
      checkTarget(manifest, sourceTable, targetTable);
    }
    var uploader = new CopyUploader(site, client, targetTable, hasOtherFieldTypes());
    directory.forEachPartition(
        manifest,
        reader ->
            new SourceRows(reader, sourceTable, source, startMillis)
                .forEachBatch(
                    batch -> {
                      declareTable(targetTable);
                      Set<String> skippedKeys =
                          writeBatch(batch, uploader, manifest, reader.getSequences());
                      confirmMark(batch, skippedKeys, sourceTable, targetTable);
                    }));
    if (isTableDeclared) {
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
  private void confirmMark(
      List<KeyedRecord> batch, Set<String> skippedKeys, String sourceTable, String targetTable)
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
    eraseKeys(targetTable, Sets.difference(findErasedKeys(batch), skippedKeys));
  }

  private void eraseKeys(String table, Set<String> keys) throws IOException {
    if (keys.isEmpty()) {
      return;
    }
    List<Request.RecordWrite> erasures =
        keys.stream()
            .<Request.RecordWrite>map(key -> new Request.EraseRecord(table, key, null))
            .toList();
    Response response = client.execute(new Request.Bulk(table, erasures, null, false));
    for (Response result :
        response instanceof Response.BulkResults bulk ? bulk.results() : List.of(response)) {
      if (result instanceof Response.Failure failure) {
        throw Responses.toException(failure);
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

  private Map<String, String> getSourceFieldTypes() {
    Map<String, String> types = new LinkedHashMap<>();
    Catalog.Table definition = source;
    if (definition != null) {
      definition
          .fieldTypes()
          .forEach((field, type) -> types.put(field.toString(), type.getWireName()));
    }
    return types;
  }

  private boolean hasOtherFieldTypes() {
    JsonNode existing = target;
    return existing != null
        && !existing.path("field_types").isEmpty()
        && !existing.path("field_types").equals(Json.toTree(getSourceFieldTypes()));
  }

  /** Gives {@code targetTable} those options of the source that replace none of its own. */
  private synchronized void declareTable(String targetTable) throws IOException {
    if (isTableDeclared) {
      return;
    }
    Catalog.Table definition = source;
    JsonNode existing = target;
    if (definition == null) {
      site.send(ApiRequest.createTable(targetTable, /* requireContext= */ null));
    } else {
      site.send(
          ApiRequest.createTable(
                  targetTable, existing == null ? definition.requiresContext() : null)
              .withParameter("field_types", hasOtherFieldTypes() ? null : getSourceFieldTypes())
              .withParameter(
                  "history_days",
                  definition.historyDays() == 0
                          || (existing != null && existing.path("history_days").asInt() > 0)
                      ? null
                      : definition.historyDays()));
    }
    markCopy(targetTable, /* isRunning= */ true);
    isTableDeclared = true;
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
              new SourceRows(reader, sourceTable, /* definition= */ null, startMillis)
                  .forEachBatch(batch -> foreignCount.add(-countCopies(batch, targetTable))));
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
      CrdtRecord record = batch.get(index).record();
      if (copy != null && record.isPresent() && CopyUploader.isCopy(copy.decodeContent(), record)) {
        copyCount++;
      }
    }
    return copyCount;
  }

  private static List<String> listKeys(List<KeyedRecord> batch) {
    return batch.stream().map(TableRestore::getKey).toList();
  }

  /** Returns the key of a record, or of the record of a history row. */
  private static String getKey(KeyedRecord row) {
    return HistoryRows.getRecordKey(row.key()).getKey();
  }

  /** Returns the keys that it has skipped as erased. */
  private Set<String> writeBatch(
      List<KeyedRecord> batch, CopyUploader uploader, Manifest manifest, VersionVector sequences)
      throws IOException {
    Set<String> erasedKeys = findErasedKeys(batch);
    List<KeyedRecord> records = new ArrayList<>();
    List<CopyBatch.Write> entries = new ArrayList<>();
    Set<String> ownErasures = new HashSet<>();
    long erasedCount = 0;
    for (KeyedRecord row : batch) {
      String key = getKey(row);
      if (HistoryRows.isRowKey(row.key())) {
        var stored = RevertPlanner.StoredWrite.fromRow(row.record());
        addEntry(entries, key, CopiedWrite.copyRow(stored, manifest.listSiteNames()));
      } else if (row.record().isErased() || erasedKeys.contains(key)) {
        erasedKeys.add(key);
        erasedCount++;
        if (row.record().isErased() && row.key().getTable().equals(uploader.table())) {
          ownErasures.add(key);
        }
      } else {
        records.add(row);
      }
    }
    entries.removeIf(entry -> erasedKeys.contains(entry.key()));
    eraseKeys(uploader.table(), keepsErasures ? erasedKeys : ownErasures);

    long copiedCount = 0;
    long rejectedCount = 0;
    Catalog.Table definition = source;
    int retentionDays =
        definition == null || manifest.holdsEstimates() ? 0 : definition.maxHistoryDays();
    List<Response.@Nullable Failure> failures = uploader.copyRecords(records);
    // A copy refuses a record that was erased in both tables since the first check.
    Set<String> lateKeys =
        failures.stream().allMatch(Objects::isNull) ? Set.of() : findErasedKeys(batch);
    for (int index = 0; index < records.size(); index++) {
      KeyedRecord record = records.get(index);
      Response.Failure failure = failures.get(index);
      if (failure == null) {
        copiedCount++;
        if (retentionDays > 0) {
          addEntry(
              entries,
              getKey(record),
              CopiedWrite.createBoundary(record.record(), sequences, startMillis, retentionDays));
        }
      } else if (lateKeys.contains(getKey(record))) {
        erasedCount++;
      } else {
        rejectedCount++;
        printError(failure.message());
      }
    }
    counts.accumulateAndGet(new Counts(copiedCount, erasedCount, rejectedCount, 0, 0), Counts::add);
    writeEntries(entries, uploader);
    return erasedKeys;
  }

  private static void addEntry(List<CopyBatch.Write> entries, String key, CopiedWrite entry) {
    entries.add(new CopyBatch.Write(key, new Mutation.CopyHistory(entry)));
  }

  private void writeEntries(List<CopyBatch.Write> entries, CopyUploader uploader)
      throws IOException {
    List<Response.@Nullable Failure> failures = uploader.sendWrites(entries);
    long entryCount = 0;
    long rejectedCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      Response.Failure failure = failures.get(index);
      boolean isBoundary =
          ((Mutation.CopyHistory) entries.get(index).mutation()).entry().isBoundary();
      if (failure == null) {
        entryCount += isBoundary ? 0 : 1;
      } else if (failure.code() != ErrorCode.ERASED) {
        rejectedCount++;
        printError(failure.message());
      }
    }
    counts.accumulateAndGet(new Counts(0, 0, 0, entryCount, rejectedCount), Counts::add);
  }

  private synchronized void printError(String error) {
    if (printedErrors.size() < MAX_PRINTED_ERROR_COUNT && printedErrors.add(error)) {
      remarks.accept("Rejected: " + error);
    }
  }

  private Set<String> findErasedKeys(List<KeyedRecord> batch) throws IOException {
    List<String> keys = listKeys(batch).stream().distinct().toList();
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
