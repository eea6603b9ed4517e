package io.curie.records;

import static io.curie.storage.StoreKeys.concatenate;

import io.curie.crdt.TermRange;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * A consecutive part of a partition's {@link TermHistory}, which is deleted as a whole. Each change
 * can be found by its record, and each removed posting by its term. Rows in {@link
 * StoreTable#STREAMS}:
 *
 * <pre>
 * prefix  = int16(partition) 'u' varlong(id) int64(index fingerprint)
 * change  = prefix 'k' bytes(store key) int64(position) suffix   : list(posting)
 * removal = prefix 'r' posting key                               : varint(term length) varlong(position)
 * </pre>
 *
 * @param isCatchUp whether it holds what publishing {@link PreparedRecords} changes. Its rows have
 *     the position 0, which stands for {@code lastPosition}.
 * @param sizeBytes the size of all rows that were written
 */
@Encoded
record TermSegment(int partition, long id, boolean isCatchUp, long sizeBytes, long lastPosition) {
  /** A posting, and the position of its last removal. */
  record Removal(Posting posting, long position) {}

  TermSegment withLastPosition(long position) {
    return new TermSegment(partition, id, isCatchUp, sizeBytes, position);
  }

  TermSegment addChange(Store store, TermChange change) {
    // Several changes of a record can have one position.
    return putRows(store, change, new ByteWriter().writeVarLong(sizeBytes).toByteArray());
  }

  /** Follows the addition or removal of a {@linkplain Posting#TAGS tagged} posting. */
  TermSegment addTagChange(Store store, long indexFingerprint, byte[] storeKey, Posting tagged) {
    int flags = tagged.flags() & ~(Posting.TAGS | Posting.REMOVAL);
    var addition = new Posting(tagged.key(), tagged.termLength(), flags);
    Posting pending =
        (tagged.flags() & Posting.PENDING_REMOVAL) == 0 ? addition : addition.toRemoval();
    var change = new TermChange(indexFingerprint, storeKey, 0, List.of(pending));
    byte[] suffix =
        new ByteWriter().writeVarInt(pending.flags()).writeRaw(pending.copyTerm()).toByteArray();
    if (!tagged.isRemoval()) {
      return putRows(store, change, suffix);
    }
    deleteRows(store, indexFingerprint, getChangeKey(change, suffix), change.postings());
    return this;
  }

  void delete(Store store) {
    store.deletePrefix(StoreTable.STREAMS, openKey().toByteArray());
  }

  void deleteIndex(Store store, long indexFingerprint) {
    store.deletePrefix(StoreTable.STREAMS, openKey().writeLong(indexFingerprint).toByteArray());
  }

  /** Returns whether the record had any change. */
  boolean deleteRecord(Store store, long indexFingerprint, byte[] storeKey) {
    boolean hasChange = false;
    byte[] prefix = openChangeKey(indexFingerprint, storeKey).toByteArray();
    try (StoreCursor rows = store.openPrefixCursor(StoreTable.STREAMS, prefix)) {
      while (rows.next()) {
        deleteRows(store, indexFingerprint, rows.getKey(), decodePostings(rows.getValue()));
        hasChange = true;
      }
    }
    return hasChange;
  }

  /**
   * Visits a record's changes above {@code afterPosition} from the newest, while {@code visitor}
   * returns true. Returns false if it has not.
   */
  boolean visitChanges(
      StoreReader store,
      long indexFingerprint,
      byte[] storeKey,
      long afterPosition,
      Predicate<TermChange> visitor) {
    ByteWriter from = openChangeKey(indexFingerprint, storeKey);
    byte[] prefix = from.toByteArray();
    from.writeLong(isCatchUp ? 0 : afterPosition + 1);
    var range = new KeyRange(from.toByteArray(), StoreKeys.getPrefixEnd(prefix));
    try (StoreCursor rows = range.openCursor(store, StoreTable.STREAMS, /* reverse= */ true)) {
      while (rows.next()) {
        long position =
            isCatchUp
                ? lastPosition
                : new ByteReader(rows.getKey(), prefix.length, Long.BYTES).readLong();
        List<Posting> postings = decodePostings(rows.getValue());
        if (!visitor.test(new TermChange(indexFingerprint, storeKey, position, postings))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Visits the removed postings with keys in {@code range}, while {@code visitor} returns true. */
  void visitRemovals(
      StoreReader store,
      long indexFingerprint,
      TermRange range,
      boolean reverse,
      Predicate<Removal> visitor) {
    byte[] prefix = getRemovalKey(indexFingerprint, new byte[0]);
    var rowRange =
        new KeyRange(concatenate(prefix, range.from()), concatenate(prefix, range.toExclusive()));
    try (StoreCursor rows = rowRange.openCursor(store, StoreTable.STREAMS, reverse)) {
      while (rows.next()) {
        byte[] rowKey = rows.getKey();
        var value = new ByteReader(rows.getValue());
        byte[] key = Arrays.copyOfRange(rowKey, prefix.length, rowKey.length);
        var posting = new Posting(key, value.readVarInt(), Posting.REMOVAL);
        if (!visitor.test(new Removal(posting, isCatchUp ? lastPosition : value.readVarLong()))) {
          return;
        }
      }
    }
  }

  private TermSegment putRows(Store store, TermChange change, byte[] suffix) {
    var postings = new ByteWriter().writeList(change.postings(), TermSegment::encodePosting);
    long addedBytes = putRow(store, getChangeKey(change, suffix), postings);
    for (Posting removal : listRemovals(change.postings())) {
      var value =
          new ByteWriter().writeVarInt(removal.termLength()).writeVarLong(change.position());
      addedBytes += putRow(store, getRemovalKey(change.indexFingerprint(), removal.key()), value);
    }
    return new TermSegment(
        partition,
        id,
        isCatchUp,
        sizeBytes + addedBytes,
        Math.max(lastPosition, change.position()));
  }

  private static int putRow(Store store, byte[] key, ByteWriter value) {
    store.put(StoreTable.STREAMS, key, value.toByteArray());
    return key.length + value.size();
  }

  private void deleteRows(
      Store store, long indexFingerprint, byte[] changeKey, List<Posting> postings) {
    store.delete(StoreTable.STREAMS, changeKey);
    for (Posting removal : listRemovals(postings)) {
      store.delete(StoreTable.STREAMS, getRemovalKey(indexFingerprint, removal.key()));
    }
  }

  private static List<Posting> listRemovals(List<Posting> postings) {
    List<Posting> removals = new ArrayList<>(postings);
    removals.removeIf(posting -> !posting.isRemoval());
    return removals;
  }

  private ByteWriter openKey() {
    return new ByteWriter().writeShort(partition).writeByte('u').writeVarLong(id);
  }

  private ByteWriter openChangeKey(long indexFingerprint, byte[] storeKey) {
    return openKey().writeLong(indexFingerprint).writeByte('k').writeBytes(storeKey);
  }

  private byte[] getChangeKey(TermChange change, byte[] suffix) {
    return openChangeKey(change.indexFingerprint(), change.storeKey())
        .writeLong(change.position())
        .writeRaw(suffix)
        .toByteArray();
  }

  private byte[] getRemovalKey(long indexFingerprint, byte[] postingKey) {
    return openKey().writeLong(indexFingerprint).writeByte('r').writeRaw(postingKey).toByteArray();
  }

  private static void encodePosting(Posting posting, ByteWriter writer) {
    writer.writeBytes(posting.key()).writeVarInt(posting.termLength()).writeVarInt(posting.flags());
  }

  private static List<Posting> decodePostings(byte[] value) {
    return new ByteReader(value)
        .readList(input -> new Posting(input.readBytes(), input.readVarInt(), input.readVarInt()));
  }
}
