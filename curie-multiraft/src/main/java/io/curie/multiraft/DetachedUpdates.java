package io.curie.multiraft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.raft.Entry;
import io.curie.raft.LogPrefix;
import io.curie.raft.LogUpdate;
import io.curie.raft.RaftMessage.LogOffer;
import io.curie.raft.RaftMessageCodec;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's intact entries after a gap in its log. They may be the only copies, so the store
 * keeps them until the replica is refilled.
 *
 * <p>Row {@code "gd" + group + term + index} in {@link StoreTable#METADATA} is a {@link LogOffer}
 * of one entry.
 */
record DetachedUpdates(Store store, int groupId) {
  private static final int MAX_READ_BYTES = 256 << 10;

  void addUpdate(LogUpdate update, long previousTerm) {
    createRows(update, previousTerm)
        .forEach(row -> store.put(StoreTable.METADATA, row.getKey(), row.getValue()));
  }

  List<Map.Entry<byte[], byte[]>> createRows(LogUpdate update, long previousTerm) {
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
    long index = update.firstIndex();
    long term = previousTerm;
    for (Entry entry : update.entries()) {
      var offer =
          new LogOffer(0, index - 1, term, List.of(entry), Math.min(update.commitIndex(), index));
      var writer = new ByteWriter();
      RaftMessageCodec.encode(offer, writer);
      term = entry.term();
      rows.add(Map.entry(getKey(index++, term), writer.toByteArray()));
    }
    return rows;
  }

  /** See {@link io.curie.raft.RaftHost#readDetachedUpdates}. */
  List<LogOffer> readUpdates(long lastIndex, long lastTerm) {
    List<LogOffer> offers = new ArrayList<>();
    LogOffer run = readRun(lastIndex + 1, lastTerm, lastIndex);
    while (run != null) {
      if (run.previousIndex() <= lastIndex) {
        offers.add(run);
      }
      run = readRun(0, run.entries().getFirst().term() + 1, lastIndex);
    }
    return offers;
  }

  /**
   * Visits the entries that are more up to date than that entry, by term and then by index, each
   * with the number of lost entries just before it.
   */
  void forEachEntry(long lastIndex, long lastTerm, ObjLongConsumer<Entry> visitor) {
    long index = lastIndex;
    try (StoreCursor cursor = openCursor(lastIndex + 1, lastTerm)) {
      for (LogOffer row; (row = readRow(cursor)) != null; ) {
        visitor.accept(row.entries().getFirst(), Math.max(0, row.previousIndex() - index));
        index = row.previousIndex() + 1;
      }
    }
  }

  /** Adds the entries that are more up to date than {@code end} to {@code runs}. */
  void addRuns(LogPrefix end, LogRuns runs) {
    try (StoreCursor cursor = openCursor(end.index() + 1, end.term())) {
      for (LogOffer row; (row = readRow(cursor)) != null; ) {
        long index = row.previousIndex();
        runs.addRun(
            new LogRun(groupId, index, index + 1, row.entries().getFirst().term()),
            row.previousTerm());
      }
    }
  }

  /**
   * Returns consecutive entries of one term, from the first row at or after that key. It reads only
   * one if that follows an index beyond {@code maxPreviousIndex}.
   */
  private @Nullable LogOffer readRun(long index, long term, long maxPreviousIndex) {
    try (StoreCursor cursor = openCursor(index, term)) {
      LogOffer first = readRow(cursor);
      if (first == null || first.previousIndex() > maxPreviousIndex) {
        return first;
      }
      List<Entry> entries = new ArrayList<>();
      long commitIndex = 0;
      long sizeBytes = 0;
      LogOffer row = first;
      do {
        entries.addAll(row.entries());
        commitIndex = Math.max(commitIndex, row.commitIndex());
        sizeBytes += row.getSizeBytes();
        row = sizeBytes < MAX_READ_BYTES ? readRow(cursor) : null;
      } while (row != null
          && row.previousIndex() == first.previousIndex() + entries.size()
          && row.entries().getFirst().term() == entries.getLast().term());
      return new LogOffer(0, first.previousIndex(), first.previousTerm(), entries, commitIndex);
    }
  }

  private StoreCursor openCursor(long index, long term) {
    return store.openCursor(
        StoreTable.METADATA,
        getKey(index, term),
        StoreKeys.getPrefixEnd(startKey().toByteArray()),
        false);
  }

  private static @Nullable LogOffer readRow(StoreCursor cursor) {
    return cursor.next()
        ? (LogOffer) RaftMessageCodec.decode(new ByteReader(cursor.getValue()))
        : null;
  }

  boolean hasUpdates() {
    try (StoreCursor cursor =
        store.openPrefixCursor(StoreTable.METADATA, startKey().toByteArray())) {
      return cursor.next();
    }
  }

  void deleteUpdates() {
    store.deletePrefix(StoreTable.METADATA, startKey().toByteArray());
  }

  private byte[] getKey(long lastIndex, long lastTerm) {
    return startKey().writeLong(lastTerm).writeLong(lastIndex).toByteArray();
  }

  private ByteWriter startKey() {
    return new ByteWriter().writeByte('g').writeByte('d').writeShort(groupId);
  }
}
