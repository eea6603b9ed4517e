package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.control.api.AdminArguments;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.records.KeyedRecord;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pushes a backup into a site as a full sync. That is a join, so it never undoes a change that the
 * site has seen, and the other sites' later changes apply on top of it.
 */
public record SiteRestore(ApiClient site, BackupDirectory directory) {
  private static final int SUSPENSION_BATCH_SIZE = 100;

  /** Sends the rows of all partitions to the restore {@code restoreId}. */
  @FunctionalInterface
  interface Transfer {
    void run(long restoreId) throws IOException;
  }

  /** Returns once the backup is applied: true, or false if the site had seen all of it. */
  public boolean restoreBackup(Manifest manifest) throws IOException {
    if (manifest.salvage() != null) {
      throw new IllegalArgumentException(manifest.id() + " is a salvage; see `curie site rejoin`");
    }
    return restore(
        Map.of("cluster", manifest.cluster(), "vector", manifest.vector()),
        restoreId -> {
          suspendTokens(manifest);
          directory.forEachPartition(manifest, reader -> pushPartition(restoreId, reader));
        });
  }

  /** A token in the backup may have been revoked since, so it must not be valid on admission. */
  private void suspendTokens(Manifest manifest) throws IOException {
    Map<String, Value> definitions = new HashMap<>();
    try (var reader =
        PartitionReader.open(
            directory, directory.readChain(manifest), CatalogCache.SYSTEM_PARTITION)) {
      for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
        if (next.key().getTable().equals(Limits.SYSTEM_TABLE) && next.record().isPresent()) {
          RecordBody body = RecordBody.fromBytes(next.record().render(null, List.of()));
          definitions.putAll(Catalog.listDefinitions(next.key().getKey(), body));
        }
      }
    }
    List<Credential> credentials = new Catalog(Value.from(definitions)).getCredentials().getAll();
    for (List<Credential> batch : Lists.partition(credentials, SUSPENSION_BATCH_SIZE)) {
      List<String> hashes = batch.stream().map(Credential::tokenHash).toList();
      site.send(
          ApiRequest.administer(
              AdminOperation.CREDENTIAL_SUSPEND,
              Map.of("vector", manifest.vector(), "token_hashes", hashes)));
    }
  }

  /** Runs {@code backup.restore} with {@code arguments}; returns false if it has nothing to do. */
  boolean restore(Map<String, String> arguments, Transfer transfer) throws IOException {
    ApiRequest request = ApiRequest.administer(AdminOperation.BACKUP_RESTORE, arguments);
    try (var lease = new Lease(site, request)) {
      JsonNode restore = lease.awaitStateOtherThan("waiting", "applying");
      if (restore.path("state").asText().equals("done")) {
        return false;
      }
      long id = restore.path("id").asLong();
      transfer.run(id);
      Polling.waitUntil(
          "the site admits the backup",
          Duration.ofMinutes(10),
          () -> site.send(request).path("id").asLong() != id);
      if (!lease.awaitStateOtherThan("applying").path("state").asText().equals("done")) {
        throw new IOException("the site aborted the restore; it is safe to repeat");
      }
      return true;
    }
  }

  void sendChunk(@Nullable RowChunk chunk) throws IOException {
    if (chunk != null) {
      site.send(
          ApiRequest.administer(
              AdminOperation.BACKUP_WRITE, Map.of("chunk", AdminArguments.encode(chunk::encode))));
    }
  }

  /** The last chunk follows the reader's digest check, so a damaged backup is never admitted. */
  private void pushPartition(long restoreId, PartitionReader reader) throws IOException {
    var chunks =
        new RestoreChunks(
            reader.getPartition(), restoreId, reader.getSequences(), /* isFullSync= */ true);
    for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
      sendChunk(chunks.add(new Row(next.key(), next.record().diff(VersionVector.EMPTY))));
    }
    sendChunk(chunks.finish());
  }
}
