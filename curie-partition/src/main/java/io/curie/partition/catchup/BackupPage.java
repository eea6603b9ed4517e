package io.curie.partition.catchup;

import com.google.common.collect.Iterators;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryView;
import io.curie.partition.history.JobSet;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.records.HistoryRows;
import io.curie.records.KeyedRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a pinned partition. Unless the page is of given keys, every stored key has a
 * row.
 *
 * @param sequences the causal context of the partition's records
 * @param rows the output of {@link Row#encodeAll}
 * @param digest the sum of {@link #computeDigest} over the rows' whole records
 * @param lastKey the key after which the next page starts, or null if this page is the last
 * @param missingHistory the partition's {@link HistoryView#listMissingRanges}
 * @param missingJobs those of the writes in {@code missingHistory}
 * @param hasHiddenRows whether it omits history rows that a restore has staged
 */
@Encoded
public record BackupPage(
    VersionVector sequences,
    int rowCount,
    byte[] rows,
    @Fixed long digest,
    @Nullable RecordKey lastKey,
    List<HistoryGap> missingHistory,
    JobSet missingJobs,
    boolean hasHiddenRows) {

  public static final int MAX_ROW_COUNT = 1024;

  /** A page ends with the row that reaches this size. Another thread reads it in about 5 ms. */
  private static final int TARGET_BYTES = 512 << 10;

  public static BackupPage fromBytes(byte[] bytes) {
    return BackupPageCodec.decode(new ByteReader(bytes));
  }

  public byte[] toBytes() {
    var writer = new ByteWriter(rows.length + 256);
    BackupPageCodec.encode(this, writer);
    return writer.toByteArray();
  }

  public BackupPage withMissingHistory(List<HistoryGap> ranges, JobSet jobs) {
    return new BackupPage(sequences, rowCount, rows, digest, lastKey, ranges, jobs, hasHiddenRows);
  }

  public static long computeDigest(RecordKey key, CrdtRecord record) {
    return record.getDigest() ^ Arrays.hashCode(key.toBytes());
  }

  /**
   * Reads the records of the next {@code keys}: all of them, or at least {@link #MAX_ROW_COUNT}.
   */
  public static BackupPage readVisible(
      List<RecordKey> keys, Function<RecordKey, CrdtRecord> reader, VersionVector sequences) {
    Iterator<RecordKey> remainingKeys = keys.iterator();
    return read(
        sequences,
        VersionVector.EMPTY,
        () -> {
          RecordKey key = remainingKeys.hasNext() ? remainingKeys.next() : null;
          return key == null ? null : new KeyedRecord(key, reader.apply(key));
        });
  }

  /** Reads the first of {@code records}, with a row even for an empty one. */
  public static BackupPage readAll(
      SortedMap<RecordKey, CrdtRecord> records, VersionVector sequences) {
    Iterator<KeyedRecord> remaining =
        Iterators.transform(
            records.entrySet().iterator(),
            entry -> new KeyedRecord(entry.getKey(), entry.getValue()));
    return read(
        sequences,
        VersionVector.EMPTY,
        () -> remaining.hasNext() ? remaining.next() : null,
        /* includesEmpty= */ true);
  }

  /** Fills a page from {@code records}, which returns null after the partition's last one. */
  static BackupPage read(
      VersionVector sequences,
      VersionVector knownSequences,
      Supplier<@Nullable KeyedRecord> records) {
    return read(sequences, knownSequences, records, /* includesEmpty= */ false);
  }

  static BackupPage read(
      VersionVector sequences,
      VersionVector knownSequences,
      Supplier<@Nullable KeyedRecord> records,
      boolean includesEmpty) {
    List<Row> rows = new ArrayList<>();
    long byteCount = 0;
    long digest = 0;
    RecordKey lastKey = null;
    boolean hasHiddenRows = false;
    for (int readCount = 1; lastKey == null; readCount++) {
      KeyedRecord next = records.get();
      if (next == null) {
        break;
      }
      boolean isHidden = isHidden(next, sequences);
      hasHiddenRows |= isHidden;
      CrdtRecord record = isHidden ? CrdtRecord.EMPTY : next.record();
      if (includesEmpty || !record.isEmpty()) {
        rows.add(new Row(next.key(), record.diff(knownSequences)));
        digest += computeDigest(next.key(), record);
      }
      byteCount += next.record().getSizeBytes();
      if (readCount == MAX_ROW_COUNT || byteCount >= TARGET_BYTES) {
        lastKey = next.key();
      }
    }
    return new BackupPage(
        sequences,
        rows.size(),
        Row.encodeAll(rows),
        digest,
        lastKey,
        List.of(),
        JobSet.EMPTY,
        hasHiddenRows);
  }

  /** A restore adds its history rows before their writes are applied, and may then be aborted. */
  private static boolean isHidden(KeyedRecord row, VersionVector sequences) {
    return HistoryRows.isRowKey(row.key())
        && !row.record().isEmpty()
        && !RecordedWrite.getDot(row.record()).isCoveredBy(sequences);
  }
}
