package io.curie.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.LongStream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Turns the write buffers of one checkpoint into a write batch and {@link ValueFile}s. */
final class CheckpointEncoder {
  /** Shorter rows stay in RocksDB. {@link ValueCollector#purge} needs erased records among them. */
  private static final int MIN_SEPARATE_VALUE_BYTES = 1024;

  private final WriteBatch batch;
  private final ValueFileWriter values;
  private final LongStream.Builder recordHashes = LongStream.builder();
  private long replacedBytes;
  private long shortenedRecordCount;
  private boolean deletesRecordRange;

  CheckpointEncoder(WriteBatch batch, ValueFileWriter values) {
    this.batch = batch;
    this.values = values;
    batch.clear();
  }

  void appendTable(
      StoreTable table, ColumnFamilyHandle family, TableBuffer buffer, StoreReader olderData)
      throws RocksDBException {
    for (KeyRange range : buffer.getDeletedRanges().getRanges()) {
      byte[] end = range.toExclusive();
      if (end == null) {
        try (StoreCursor last = olderData.openCursor(table, range.from(), null, true)) {
          end = StoreKeys.getSuccessor(last.next() ? last.getKey() : range.from());
        }
      }
      batch.deleteRange(family, range.from(), end);
      deletesRecordRange |= table == StoreTable.RECORDS;
    }
    buffer.forEach(
        (key, value, isSuffix) -> {
          if (value != null && table == StoreTable.RECORDS) {
            recordHashes.accept(KeyHash.compute(key));
          }
          if (value == null) {
            batch.delete(family, key);
            shortenedRecordCount += table == StoreTable.RECORDS ? 1 : 0;
          } else if (isSuffix) {
            batch.merge(family, key, value);
          } else {
            batch.put(family, key, table == StoreTable.RECORDS ? encodeRecord(key, value) : value);
          }
        });
  }

  /** Returns the {@link KeyHash} of each written record. Call it once. */
  long[] takeRecordHashes() {
    return recordHashes.build().toArray();
  }

  /** Estimates the garbage that the checkpoint makes in value files of {@code totalBytes}. */
  long estimateReplacedBytes(long totalBytes, long recordCount) {
    return deletesRecordRange
        ? totalBytes
        : replacedBytes + shortenedRecordCount * Math.ceilDiv(totalBytes, Math.max(1, recordCount));
  }

  private byte[] encodeRecord(byte[] key, byte[] value) {
    if (value.length < MIN_SEPARATE_VALUE_BYTES) {
      shortenedRecordCount++;
      return ValuePointer.encodeInlineRow(value);
    }
    try {
      ValuePointer pointer = values.append(key, ValueFile.encodeEntry(key, value));
      replacedBytes += pointer.length();
      return pointer.encodeRow(new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreException("cannot write a checkpoint", e);
    }
  }
}
