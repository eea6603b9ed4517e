package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.support.Polling;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.replication.catchup.BackupPage;
import io.curie.replication.catchup.CatchUpMessage.Position;
import io.curie.replication.catchup.CatchUpMessage.RowChunk;
import io.curie.replication.catchup.Row;
import io.curie.replication.control.AdminArguments;
import io.curie.storage.records.KeyedRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Pushes a backup into a site as a full sync. That is a join, so it never undoes a change that the
 * site has seen, and the other sites' later changes apply on top of it.
 */
public record SiteRestore(ApiClient site, BackupDirectory directory) {
  /** Returns once the backup is applied: true, or false if the site had seen all of it. */
  public boolean restoreBackup(Manifest manifest) throws IOException {
    if (manifest.salvage() != null) {
      throw new IllegalArgumentException(manifest.id() + " is a salvage; see `curie site rejoin`");
    }
    ApiRequest request =
        ApiRequest.administer(
            "backup.restore", Map.of("cluster", manifest.cluster(), "vector", manifest.vector()));
    try (var lease = new Lease(site, request)) {
      JsonNode restore = lease.awaitStateOtherThan("waiting", "applying");
      if (restore.path("state").asText().equals("done")) {
        return false;
      }
      long id = restore.path("id").asLong();
      directory.forEachPartition(manifest, reader -> pushPartition(id, reader));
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

  /** The last chunk follows the reader's digest check, so a damaged backup is never admitted. */
  private void pushPartition(long restoreId, PartitionReader reader) throws IOException {
    Position position = Position.START;
    KeyedRecord next = reader.readRecord();
    while (!position.isEnd()) {
      List<Row> rows = new ArrayList<>();
      long byteCount = 0;
      while (next != null
          && rows.size() < BackupPage.MAX_ROW_COUNT
          && byteCount < BackupPage.TARGET_BYTES) {
        rows.add(new Row(next.key(), next.record().diff(VersionVector.EMPTY)));
        byteCount += next.record().getSizeBytes();
        next = reader.readRecord();
      }
      RecordKey afterKey = position.lastKey();
      position =
          new Position(
              position.rowCount() + rows.size(),
              rows.isEmpty() ? afterKey : rows.getLast().key(),
              /* isFullSync= */ true,
              /* isEnd= */ next == null);
      var chunk =
          new RowChunk(
              reader.getPartition(),
              restoreId,
              /* generation= */ 0,
              afterKey == null ? reader.getSequences() : null,
              afterKey,
              position,
              /* remainingRowCount= */ -1,
              Row.encodeAll(rows));
      site.send(
          ApiRequest.administer(
              "backup.write", Map.of("chunk", AdminArguments.encode(chunk::encode))));
    }
  }
}
