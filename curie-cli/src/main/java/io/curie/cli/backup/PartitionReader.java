package io.curie.cli.backup;

import com.github.luben.zstd.ZstdInputStream;
import io.curie.cli.backup.Manifest.PartitionFile;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.Version4HistoryDiff;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.Row;
import io.curie.partition.history.HistoryCoverage;
import io.curie.records.HistoryRows;
import io.curie.records.KeyedRecord;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Streams one partition of a backup in key order, joining each row with the parent's record. */
final class PartitionReader implements Closeable {
  private final Path path;
  private final PartitionFile file;
  private final Manifest manifest;
  private final VersionVector sequences;
  private final @Nullable PartitionReader parent;
  private final DataInputStream input;
  private final Queue<Row> rows = new ArrayDeque<>();
  private @Nullable KeyedRecord next;
  private long digest;
  private boolean isAtEnd;

  private PartitionReader(
      Path path, Manifest manifest, PartitionFile file, @Nullable PartitionReader parent)
      throws IOException {
    this.manifest = manifest;
    this.path = path;
    this.file = file;
    this.parent = parent;
    sequences = file.decodeSequences();
    input =
        new DataInputStream(
            new BufferedInputStream(new ZstdInputStream(Files.newInputStream(path))));
  }

  /** Checks the files of {@code chain}, which starts with a full backup, and opens its last one. */
  static PartitionReader open(BackupDirectory directory, List<Manifest> chain, int partition)
      throws IOException {
    Manifest manifest = chain.getLast();
    Path path = directory.getPartitionFile(manifest.id(), partition);
    PartitionFile file = manifest.getFile(partition);
    BackupDirectory.checkFile(path, file.sha256());
    List<Manifest> ancestors = chain.subList(0, chain.size() - 1);
    return new PartitionReader(
        path, manifest, file, ancestors.isEmpty() ? null : open(directory, ancestors, partition));
  }

  int getPartition() {
    return file.partition();
  }

  VersionVector getSequences() {
    return sequences;
  }

  HistoryCoverage getHistoryCoverage() {
    return new HistoryCoverage(sequences, file.decodeMissingHistory(), file.decodeMissingJobs());
  }

  /** Returns the next record, or null once all are read and have the digest that the site gave. */
  @Nullable KeyedRecord readRecord() throws IOException {
    KeyedRecord result = peekRecord();
    next = null;
    return result;
  }

  private @Nullable KeyedRecord peekRecord() throws IOException {
    while (next == null) {
      KeyedRecord merged = mergeNextKey();
      if (merged == null) {
        return null;
      }
      // A row is empty if it is a removal, or names only what the parent's site had pruned.
      next = merged.record().isEmpty() && !manifest.holdsEstimates() ? null : merged;
    }
    return next;
  }

  private @Nullable KeyedRecord mergeNextKey() throws IOException {
    while (rows.isEmpty() && !isAtEnd) {
      int length = input.readInt();
      isAtEnd = length == 0;
      if (!isAtEnd) {
        rows.addAll(Row.decodeAll(input.readNBytes(length)));
      }
    }
    if (file.isSparse() && parent != null) {
      KeyedRecord unchanged = parent.peekRecord();
      if (unchanged != null
          && (rows.isEmpty() || unchanged.key().compareTo(rows.element().key()) < 0)) {
        return parent.readRecord();
      }
    }
    Row row = rows.poll();
    if (row == null) {
      if (digest != file.digest()) {
        throw new IOException(
            path + " does not reproduce the site's records: their digest differs");
      }

      return null;
    }
    CrdtRecord record = joinRow(row);
    digest += BackupPage.computeDigest(row.key(), record);
    return new KeyedRecord(row.key(), record);
  }

  private CrdtRecord joinRow(Row row) throws IOException {
    RecordDiff diff = row.diff();
    if (parent != null) {
      CrdtRecord parentRecord = parent.takeRecord(row.key());
      if (!HistoryRows.isRowKey(row.key())) {
        return parentRecord.join(parent.sequences, diff, sequences);
      }
      // A history row is whole, and replaces the parent's, which may have another dot.
      if (manifest.formatVersion() == 4) {
        diff = Version4HistoryDiff.restoreDot(diff, parentRecord, parent.sequences);
      }
    }
    return CrdtRecord.EMPTY.join(VersionVector.EMPTY, diff, sequences);
  }

  /** Returns the record of {@code key}, which is empty if there is none. Keys must ascend. */
  CrdtRecord seekRecord(RecordKey key) throws IOException {
    KeyedRecord found = peekRecord();
    while (found != null && found.key().compareTo(key) < 0) {
      next = null;
      found = peekRecord();
    }
    return found != null && found.key().equals(key) ? found.record() : CrdtRecord.EMPTY;
  }

  /** Like {@link #seekRecord}, and moves past {@code key}. */
  private CrdtRecord takeRecord(RecordKey key) throws IOException {
    CrdtRecord record = seekRecord(key);
    if (next != null && next.key().equals(key)) {
      next = null;
    }
    return record;
  }

  @Override
  public void close() throws IOException {
    try (parent) {
      input.close();
    }
  }
}
