package io.curie.records.migration;

import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;

/** The term history of format version 3, which an upgrade drops, so that its cursors expire. */
public final class Version3History {
  private Version3History() {}

  /** Deletes the state at {@code 't'} and the extents under {@code 'u'}, if they exist. */
  public static void deleteRows(Store store, int partition) {
    byte[] stateKey = new ByteWriter().writeShort(partition).writeByte('t').toByteArray();
    if (store.get(StoreTable.STREAMS, stateKey) != null) {
      store.delete(StoreTable.STREAMS, stateKey);
      store.deletePrefix(
          StoreTable.STREAMS, new ByteWriter().writeShort(partition).writeByte('u').toByteArray());
    }
  }
}
