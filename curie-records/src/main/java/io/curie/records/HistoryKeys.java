package io.curie.records;

import io.curie.protocol.ByteWriter;

/**
 * The keys of a {@link TermHistory}. They are in the partition's part of {@link
 * io.curie.storage.StoreTable#STREAMS}, so Raft snapshots and purges include their rows.
 *
 * <pre>
 * int16(partition) 'T'                                      : {@link TermHistory.Saved}
 * int16(partition) 'H' int64(index fingerprint)
 *                  varlong(extent id) int32(block number)  : {@link ChangeBlock}
 * int16(partition) 'X' store key of an erased record        : varlong(position)
 * </pre>
 */
record HistoryKeys(int partition, long indexFingerprint) {
  static byte[] encodeStateKey(int partition) {
    return new ByteWriter().writeShort(partition).writeByte('T').toByteArray();
  }

  static byte[] encodeErasurePrefix(int partition) {
    return new ByteWriter().writeShort(partition).writeByte('X').toByteArray();
  }

  byte[] encodeIndexPrefix() {
    return openKey().toByteArray();
  }

  byte[] encodeExtentPrefix(ChangeExtent extent) {
    return openKey().writeVarLong(extent.id()).toByteArray();
  }

  byte[] encodeBlockKey(ChangeExtent extent, int blockNumber) {
    return openKey().writeVarLong(extent.id()).writeInt(blockNumber).toByteArray();
  }

  private ByteWriter openKey() {
    return new ByteWriter(32).writeShort(partition).writeByte('H').writeLong(indexFingerprint);
  }
}
