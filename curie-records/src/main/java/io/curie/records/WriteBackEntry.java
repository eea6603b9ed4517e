package io.curie.records;

import static java.util.Objects.requireNonNull;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;

/**
 * What the write-back of one prepared record must do, so that it need not read the record. It is
 * the row of {@link StoreTable#STAGING} with the record's store key. All replicas have the same
 * keys, but the values are local, like the indexes.
 *
 * @param needsRewrite whether the row must lose its earlier version once it is published
 */
@SuppressWarnings("EnumOrdinal") // Visibility documents that its ordinals are stored.
record WriteBackEntry(
    boolean needsRewrite, Visibility conflict, Visibility orphanFloor, List<Tagged> postings) {
  /** A posting of only one version. */
  record Tagged(int indexId, Posting posting) {}

  static WriteBackEntry withoutTags(boolean needsRewrite) {
    return new WriteBackEntry(needsRewrite, Visibility.NEITHER, Visibility.NEITHER, List.of());
  }

  static WriteBackEntry fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    return new WriteBackEntry(
        reader.readBoolean(),
        Visibility.values()[reader.readByte()],
        Visibility.values()[reader.readByte()],
        reader.readList(
            input ->
                new Tagged(input.readVarInt(), new BlockReader(input.readBytes()).toPosting())));
  }

  /** Adds {@code added} to the stored entry of {@code storeKey}. */
  static void addPostings(Store store, byte[] storeKey, List<Tagged> added) {
    WriteBackEntry entry = fromBytes(requireNonNull(store.get(StoreTable.STAGING, storeKey)));
    List<Tagged> postings = new ArrayList<>(entry.postings);
    postings.addAll(added);
    var extended =
        new WriteBackEntry(entry.needsRewrite, entry.conflict, entry.orphanFloor, postings);
    store.put(StoreTable.STAGING, storeKey, extended.toBytes());
  }

  byte[] toBytes() {
    return new ByteWriter()
        .writeBoolean(needsRewrite)
        .writeByte(conflict.ordinal())
        .writeByte(orphanFloor.ordinal())
        .writeList(
            postings,
            (tagged, output) ->
                output.writeVarInt(tagged.indexId()).writeBytes(tagged.posting().encode()))
        .toByteArray();
  }
}
