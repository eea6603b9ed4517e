package io.curie.storage;

import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator, with the bounds and options that must live as long as it does. */
final class RocksCursor implements StoreCursor {
  private final StoreTable table;
  private final byte[] from;
  private final ReadOptions options;
  private final Slice lowerBound;
  private final @Nullable Slice upperBound;
  private final RocksIterator iterator;
  private final boolean reverse;

  /** Returns the value for a key and its row. */
  private final BinaryOperator<byte[]> rowDecoder;

  private final Consumer<RocksCursor> closeListener;
  private boolean isStarted;
  private boolean isAtEntry;
  private boolean isClosed;
  private byte @Nullable [] key;

  RocksCursor(
      RocksDB database,
      StoreTable table,
      ColumnFamilyHandle family,
      ReadOptions baseOptions,
      KeyRange range,
      boolean reverse,
      BinaryOperator<byte[]> rowDecoder,
      Consumer<RocksCursor> closeListener) {
    this.table = table;
    from = range.from();
    this.rowDecoder = rowDecoder;
    this.reverse = reverse;
    this.closeListener = closeListener;
    // With native bounds RocksDB stops at the end of the range instead of skipping the deletions
    // beyond it.
    lowerBound = new Slice(range.from());
    upperBound = range.toExclusive() == null ? null : new Slice(range.toExclusive());
    options = new ReadOptions(baseOptions).setIterateLowerBound(lowerBound);
    if (upperBound != null) {
      options.setIterateUpperBound(upperBound);
    }
    iterator = database.newIterator(family, options);
    isStarted = range.isEmpty();
  }

  @Override
  public boolean next() {
    if (isClosed) {
      throw new IllegalStateException("the cursor or its store is closed");
    }
    if (isStarted && !isAtEntry) {
      return false;
    }
    move();
    isStarted = true;
    key = null;
    isAtEntry = iterator.isValid();
    if (!isAtEntry) {
      try {
        iterator.status();
      } catch (RocksDBException e) {
        throw RocksErrors.translate("scan the store", e).attributeToRow(table, from);
      }
    }
    return isAtEntry;
  }

  @Override
  public byte[] getKey() {
    checkAtEntry();
    if (key == null) {
      key = iterator.key();
    }
    return key;
  }

  @Override
  public byte[] getValue() {
    checkAtEntry();
    return rowDecoder.apply(getKey(), iterator.value());
  }

  @Override
  public void close() {
    isClosed = true;
    isAtEntry = false;
    iterator.close();
    options.close();
    lowerBound.close();
    if (upperBound != null) {
      upperBound.close();
    }
    closeListener.accept(this);
  }

  private void move() {
    if (isStarted && reverse) {
      iterator.prev();
    } else if (isStarted) {
      iterator.next();
    } else if (reverse) {
      iterator.seekToLast();
    } else {
      iterator.seekToFirst();
    }
  }

  /** Reading an unpositioned native iterator would crash the process. */
  private void checkAtEntry() {
    if (!isAtEntry) {
      throw new IllegalStateException("the cursor is not at an entry");
    }
  }
}
