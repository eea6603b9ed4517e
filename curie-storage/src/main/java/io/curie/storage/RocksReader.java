package io.curie.storage;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/**
 * The point reads, cursors and snapshots of a {@link RocksEngine}. A <em>row</em> is what RocksDB
 * stores for a key, which may be a {@link ValuePointer} to the value. Thread-safe.
 */
final class RocksReader implements AutoCloseable {
  /** Bounds the memory of one multi-get. Larger values are read one at a time. */
  static final int MAX_MULTI_GET_BYTES = 512 << 10;

  private final RocksDB database;
  private final Function<StoreTable, ColumnFamilyHandle> families;
  private final ValueFiles valueFiles;
  private final Set<RocksCursor> openCursors = ConcurrentHashMap.newKeySet();
  private final Set<RocksSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  RocksReader(
      RocksDB database, Function<StoreTable, ColumnFamilyHandle> families, ValueFiles valueFiles) {
    this.database = database;
    this.families = families;
    this.valueFiles = valueFiles;
  }

  /** A call on a released native handle would crash the process. */
  static void checkOpen(ReadOptions options) {
    if (!options.isOwningHandle()) {
      throw new IllegalStateException("the store or snapshot is closed");
    }
  }

  byte @Nullable [] readRow(ReadOptions options, StoreTable table, byte[] key) {
    checkOpen(options);
    try {
      return database.get(families.apply(table), options, key);
    } catch (RocksDBException e) {
      throw RocksErrors.translate("read table=" + table, e).attributeToRow(table, key);
    }
  }

  /** Returns the value of {@code row}, which an open {@link ValueFiles.Reader} must cover. */
  byte @Nullable [] decodeRow(StoreTable table, byte[] key, byte @Nullable [] row) {
    return row != null && table == StoreTable.RECORDS ? valueFiles.readValue(key, row) : row;
  }

  /** Starts the disk read that a later {@link #decodeRow} would wait for. */
  void prefetchValue(StoreTable table, byte @Nullable [] row) {
    if (row != null && table == StoreTable.RECORDS) {
      valueFiles.prefetchValue(row);
    }
  }

  StoreCursor openCursor(ReadOptions options, StoreTable table, KeyRange range, boolean reverse) {
    checkOpen(options);
    ValueFiles.Reader reader = valueFiles.openReader();
    var cursor =
        new RocksCursor(
            database,
            table,
            families.apply(table),
            options,
            range,
            reverse,
            table == StoreTable.RECORDS ? valueFiles::readValue : (_, row) -> row,
            closed -> {
              openCursors.remove(closed);
              reader.close();
            });
    reader.excludeLaterFiles();
    openCursors.add(cursor);
    return cursor;
  }

  StoreSnapshot openSnapshot() {
    var snapshot = new RocksSnapshot();
    openSnapshots.add(snapshot);
    return snapshot;
  }

  /** Closes all cursors and snapshots. */
  @Override
  public void close() {
    openCursors.forEach(RocksCursor::close);
    openSnapshots.forEach(RocksSnapshot::close);
  }

  private final class RocksSnapshot implements StoreSnapshot {
    private final ValueFiles.Reader reader = valueFiles.openReader();
    private final Snapshot snapshot = database.getSnapshot();

    /** Scans must not evict the blocks of live traffic. */
    private final ReadOptions options = new ReadOptions();

    /** Without the cache, each point read would load and decompress its file's index again. */
    private final ReadOptions pointOptions = new ReadOptions();

    RocksSnapshot() {
      reader.excludeLaterFiles();
      options.setSnapshot(snapshot).setFillCache(false).setValueSizeSoftLimit(MAX_MULTI_GET_BYTES);
      pointOptions.setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(StoreTable table, byte[] key) {
      return decodeRow(table, key, readRow(pointOptions, table, key));
    }

    @Override
    public IntFunction<byte @Nullable []> getAll(StoreTable table, List<byte[]> keys) {
      if (keys.size() <= 1) {
        return StoreSnapshot.super.getAll(table, keys);
      }
      // The point read caches the file indexes. Caching the data blocks too would double the cost.
      byte[] firstRow = readRow(pointOptions, table, keys.getFirst());
      List<byte[]> otherRows = readRows(table, keys.subList(1, keys.size()));
      prefetchValue(table, firstRow);
      otherRows.forEach(row -> prefetchValue(table, row));
      return index -> {
        byte[] row = index == 0 ? firstRow : otherRows.get(index - 1);
        // The binding also returns null for a damaged block, and beyond the size limit.
        return row == null ? get(table, keys.get(index)) : decodeRow(table, keys.get(index), row);
      };
    }

    private List<byte[]> readRows(StoreTable table, List<byte[]> keys) {
      try {
        return database.multiGetAsList(
            options, Collections.nCopies(keys.size(), families.apply(table)), keys);
      } catch (RocksDBException e) {
        throw RocksErrors.translate("read table=" + table, e, database);
      }
    }

    @Override
    public StoreCursor openCursor(
        StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
      return RocksReader.this.openCursor(options, table, new KeyRange(from, toExclusive), reverse);
    }

    @Override
    public void close() {
      if (openSnapshots.remove(this)) {
        options.close();
        pointOptions.close();
        database.releaseSnapshot(snapshot);
        reader.close();
      }
    }
  }
}
