package io.curie.multiraft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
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

/**
 * A replica's intact entries after a gap in its log. They may be the only copies, so the store
 * keeps them until the replica is refilled.
 *
 * <p>Row {@code "gd" + group + last term + last index} in {@link StoreTable#METADATA} is a {@link
 * LogOffer}.
 */
record DetachedUpdates(Store store, int groupId) {
  private static final int MAX_READ_BYTES = 256 << 10;
  private static final int MAX_READ_COUNT = 256;

  void addUpdate(LogUpdate update, long previousTerm) {
    createRows(update, previousTerm)
        .forEach(row -> store.put(StoreTable.METADATA, row.getKey(), row.getValue()));
  }

  List<Map.Entry<byte[], byte[]>> createRows(LogUpdate update, long previousTerm) {
    var writer = new ByteWriter();
    RaftMessageCodec.encode(
        new LogOffer(
            0, update.firstIndex() - 1, previousTerm, update.entries(), update.commitIndex()),
        writer);
    byte[] key = getKey(update.getLastIndex(), update.getLastTerm(previousTerm));
    return List.of(Map.entry(key, writer.toByteArray()));
  }

  /** See {@link io.curie.raft.RaftHost#readDetachedUpdates}. */
  List<LogOffer> readUpdates(long lastIndex, long lastTerm) {
    List<LogOffer> offers = new ArrayList<>();
    long sizeBytes = 0;
    try (StoreCursor cursor =
        store.openCursor(
            StoreTable.METADATA,
            getKey(lastIndex + 1, lastTerm),
            StoreKeys.getPrefixEnd(startKey().toByteArray()),
            false)) {
      while (sizeBytes < MAX_READ_BYTES && offers.size() < MAX_READ_COUNT && cursor.next()) {
        offers.add((LogOffer) RaftMessageCodec.decode(new ByteReader(cursor.getValue())));
        sizeBytes += offers.getLast().getSizeBytes();
      }
    }
    return offers;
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
