package io.curie.cli.backup;

import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.transfer.ContentWriter;
import io.curie.cli.transfer.KeyedContent;
import io.curie.client.CurieClient;
import io.curie.protocol.RecordContent;
import io.curie.storage.records.KeyedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies records from a backup into other tables, as new writes that keep their types and
 * conflicts. It skips the keys that are erased now, and is safe to repeat.
 */
public final class TableRestore {
  public static final String SALVAGE_SUFFIX = ".salvaged";

  private static final int BATCH_RECORD_COUNT = 256;
  private static final int BATCH_BYTES = 2 << 20;

  /** What happened to the records for one table. A rejected key already had other values there. */
  public record Counts(long copiedCount, long erasedCount, long rejectedCount) {
    private Counts add(Counts other) {
      return new Counts(
          copiedCount + other.copiedCount,
          erasedCount + other.erasedCount,
          rejectedCount + other.rejectedCount);
    }
  }

  /** Chooses where a present record goes. Keys ascend. */
  @FunctionalInterface
  private interface Selector {
    @Nullable String findTargetTable(KeyedRecord record) throws IOException;
  }

  private final ApiClient site;
  private final CurieClient client;
  private final BackupDirectory directory;
  private final Map<String, Counts> countsByTable = new ConcurrentSkipListMap<>();
  private final Set<String> declaredTables = new HashSet<>();

  /** Creates a restore for one use. Both clients are connected to the same site. */
  public TableRestore(ApiClient site, CurieClient client, BackupDirectory directory) {
    this.site = site;
    this.client = client;
    this.directory = directory;
  }

  /** Copies {@code sourceTable} to {@code targetTable}; returns the counts by target table. */
  public Map<String, Counts> copyTable(Manifest manifest, String sourceTable, String targetTable)
      throws IOException {
    directory.forEachPartition(
        manifest,
        reader ->
            copyPartition(
                reader,
                record -> record.key().getTable().equals(sourceTable) ? targetTable : null));
    return countsByTable;
  }

  /**
   * Copies to {@code TABLE.salvaged} each record that the damaged site may have changed without the
   * knowledge of the site that {@code current} is a later backup of.
   */
  public Map<String, Counts> copyUnreplicatedRecords(
      Manifest manifest, Manifest.Salvage salvage, Manifest current) throws IOException {
    List<Manifest> currentChain = directory.readChain(current);
    directory.forEachPartition(
        manifest,
        reader -> {
          try (var currentReader =
              PartitionReader.open(directory, currentChain, reader.getPartition())) {
            // After a rollback a dot names two different writes, so none is certain to be
            // replicated.
            long replicatedSequence =
                salvage.isRolledBack() ? 0 : currentReader.getSequences().get(salvage.actor());
            copyPartition(
                reader,
                keyed -> {
                  String table = keyed.key().getTable();
                  boolean isCandidate =
                      !table.startsWith("_")
                          && keyed.record().getFrontier().get(salvage.actor()) > replicatedSequence;
                  return isCandidate
                          && keyed.record().getDigest()
                              != currentReader.seekRecord(keyed.key()).getDigest()
                      ? table + SALVAGE_SUFFIX
                      : null;
                });
          }
        });
    return countsByTable;
  }

  private void copyPartition(PartitionReader reader, Selector selector) throws IOException {
    List<KeyedRecord> batch = new ArrayList<>();
    String batchTable = "";
    long batchBytes = 0;
    for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
      String targetTable = next.record().isPresent() ? selector.findTargetTable(next) : null;
      if (targetTable == null) {
        continue;
      }
      if (!targetTable.equals(batchTable)
          || batch.size() == BATCH_RECORD_COUNT
          || batchBytes >= BATCH_BYTES) {
        writeBatch(batch, batchTable);
        batch.clear();
        batchTable = targetTable;
        batchBytes = 0;
      }
      batch.add(next);
      batchBytes += next.record().getSizeBytes();
    }
    writeBatch(batch, batchTable);
  }

  private void writeBatch(List<KeyedRecord> batch, String targetTable) throws IOException {
    if (batch.isEmpty()) {
      return;
    }
    declareTable(targetTable);
    Set<String> erasedKeys = findErasedKeys(batch);
    List<KeyedContent> contents =
        batch.stream()
            .filter(keyed -> !erasedKeys.contains(keyed.key().getKey()))
            .map(
                keyed ->
                    new KeyedContent(
                        keyed.key().getKey(),
                        RecordContent.fromBody(keyed.record().render(null, List.of()))))
            .toList();
    long rejectedCount =
        new ContentWriter(client, targetTable, /* overwrite= */ false, /* isDryRun= */ false)
            .write(contents, /* mayBePartial= */ true).stream()
                .filter(outcome -> outcome.status() == ContentWriter.Status.REJECTED)
                .count();
    countsByTable.merge(
        targetTable,
        new Counts(contents.size() - rejectedCount, erasedKeys.size(), rejectedCount),
        Counts::add);
  }

  private Set<String> findErasedKeys(List<KeyedRecord> batch) throws IOException {
    List<String> keys = batch.stream().map(keyed -> keyed.key().getKey()).toList();
    Map<String, ?> arguments = Map.of("table", batch.getFirst().key().getTable(), "keys", keys);
    Set<String> erasedKeys = new HashSet<>();
    site.send(ApiRequest.administer("erasure.filter", arguments))
        .path("keys")
        .forEach(key -> erasedKeys.add(key.asText()));
    return erasedKeys;
  }

  private synchronized void declareTable(String table) throws IOException {
    if (declaredTables.add(table)) {
      site.send(ApiRequest.createTable(table, /* requireContext= */ null));
    }
  }
}
