package io.curie.cli.backup;

import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.records.KeyedRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a backup or salvage can be restored. It reads what a restore reads, builds the
 * chunks that it would send, and applies the site's check to them.
 */
final class BackupValidator {
  private BackupValidator() {}

  static void checkBackup(BackupDirectory directory, Manifest manifest) throws IOException {
    if (manifest.salvage() == null && manifest.files().size() != manifest.partitionCount()) {
      throw new IOException(
          "%s has %d of %d partitions"
              .formatted(manifest.id(), manifest.files().size(), manifest.partitionCount()));
    }
    directory.forEachPartition(manifest, reader -> checkPartition(manifest, reader));
    directory.readMetadata(manifest);
    BackupCatalog.readCatalog(directory, manifest);
  }

  private static void checkPartition(Manifest manifest, PartitionReader reader) throws IOException {
    var chunks =
        new RestoreChunks(
            reader.getPartition(),
            /* restoreId= */ 0,
            reader.getSequences(),
            /* isFullSync= */ !manifest.holdsEstimates(),
            reader.getHistoryCoverage());
    try {
      // The reader checks the digest at the end.
      for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
        checkChunk(
            manifest, chunks.add(new Row(next.key(), next.record().diff(VersionVector.EMPTY))));
      }
      checkChunk(manifest, chunks.finish());
    } catch (RuntimeException e) {
      throw new IOException(
          "partition %d of %s cannot be restored: %s"
              .formatted(reader.getPartition(), manifest.id(), e.getMessage()),
          e);
    }
  }

  private static void checkChunk(Manifest manifest, @Nullable RowChunk chunk) {
    if (chunk != null) {
      RestoreChunks.checkChunk(chunk, manifest.partitionCount());
    }
  }
}
