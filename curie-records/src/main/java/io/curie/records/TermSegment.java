package io.curie.records;

import static io.curie.storage.StoreKeys.concatenate;

import io.curie.crdt.TermRange;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.records.PackedRows.Row;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A consecutive part of a partition's {@link TermHistory}, which is deleted as a whole. Each change
 * can be found by its record, and each removed posting by its term. Its {@link PackedRows}:
 *
 * <pre>
 * prefix  = int16(partition) 'u' varlong(id)
 * change  = int64(index fingerprint) 'k' bytes(store key) int64(position) suffix : list(posting)
 * removal = int64(index fingerprint) 'r' posting key : varint(term length) varlong(position)
 * </pre>
 *
 * @param isCatchUp whether it holds what publishing {@link PreparedRecords} changes. Its rows have
 *     the position 0, which stands for {@code lastPosition}, and a block each, so they change
 *     without a read.
 * @param sizeBytes the size of all rows that were written
 */
@Encoded
record TermSegment(int partition, long id, boolean isCatchUp, long sizeBytes, long lastPosition) {
  /** Smaller segments are deleted too often for range tombstones, which slow all reads. */
  private static final long MIN_RANGE_DELETE_BYTES = 256 << 10;

  /** A posting, and the position of its last removal. */
  record Removal(Posting posting, long position) {}

  TermSegment withLastPosition(long position) {
    return new TermSegment(partition, id, isCatchUp, sizeBytes, position);
  }

  /** Fills this empty segment with {@code changes}, which are in the order of their occurrence. */
  TermSegment putChanges(Store store, List<TermChange> changes) {
    Map<byte[], Row> rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
    for (int index = 0; index < changes.size(); index++) {
      // Several changes of a record can have one position, also in segments that are merged later.
      byte[] suffix = new ByteWriter().writeVarLong(id).writeVarInt(index).toByteArray();
      encodeRows(changes.get(index), suffix).forEach(row -> rowsByKey.put(row.key(), row));
    }
    List<Row> rows = List.copyOf(rowsByKey.values());
    getRows().putRows(store, rows);
    return addSize(rows);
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
    List<Row> rows = encodeRows(change, suffix);
    if (tagged.isRemoval()) {
      rows.forEach(row -> getRows().deleteBlock(store, row.key()));
      return this;
    }
    rows.forEach(row -> getRows().putBlock(store, List.of(row)));
    return addSize(rows);
  }

  /** Replaces what the publication will do to a record's {@link OverflowValues}. */
  TermSegment putValueChanges(
      Store store, long indexFingerprint, byte[] storeKey, List<Posting> entries) {
    var change = new TermChange(indexFingerprint, storeKey, 0, entries);
    Row row = encodeRows(change, /* suffix= */ new byte[0]).getFirst();
    long addedBytes = getRows().replaceBlock(store, row);
    return new TermSegment(partition, id, isCatchUp, sizeBytes + addedBytes, lastPosition);
  }

  PackedRows getRows() {
    return new PackedRows(openKey().toByteArray());
  }

  void delete(Store store) {
    if (sizeBytes < MIN_RANGE_DELETE_BYTES && !isCatchUp) {
      getRows().deleteBlocks(store);
    } else {
      store.deletePrefix(StoreTable.STREAMS, openKey().toByteArray());
    }
  }

  void deleteIndex(Store store, long indexFingerprint) {
    store.deletePrefix(StoreTable.STREAMS, openKey().writeLong(indexFingerprint).toByteArray());
  }

  /** Returns whether the record had any change. */
  boolean deleteRecord(Store store, long indexFingerprint, byte[] storeKey) {
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    Predicate<Row> collectKeys =
        row -> {
          keys.add(row.key());
          for (Posting removal : listRemovals(decodePostings(row.value()))) {
            keys.add(getRemovalKey(indexFingerprint, removal.key()));
          }
          return true;
        };
    byte[] prefix = openChangeKey(indexFingerprint, storeKey).toByteArray();
    getRows().visitRows(store, prefix, getEnd(prefix), /* reverse= */ false, collectKeys);
    getRows().deleteRows(store, keys);
    return !keys.isEmpty();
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
    Predicate<Row> onRow = row -> visitor.test(decodeChange(row));
    return getRows()
        .visitRows(store, from.toByteArray(), getEnd(prefix), /* reverse= */ true, onRow);
  }

  /**
   * Like {@link #visitChanges}, for all records, and each one's changes from the oldest.
   *
   * @param from a change of this segment, at whose record and position the visit starts, or null
   */
  boolean visitAllChanges(
      StoreReader store,
      long indexFingerprint,
      @Nullable TermChange from,
      Predicate<TermChange> visitor) {
    byte[] prefix = openChangePrefix(indexFingerprint).toByteArray();
    byte[] fromKey =
        from == null
            ? prefix
            : openChangeKey(indexFingerprint, from.storeKey())
                .writeLong(isCatchUp ? 0 : from.position())
                .toByteArray();
    Predicate<Row> onRow = row -> visitor.test(decodeChange(row));
    return getRows().visitRows(store, fromKey, getEnd(prefix), /* reverse= */ false, onRow);
  }

  /** Visits the removed postings with keys in {@code range}, while {@code visitor} returns true. */
  void visitRemovals(
      StoreReader store,
      long indexFingerprint,
      TermRange range,
      boolean reverse,
      Predicate<Removal> visitor) {
    byte[] prefix = getRemovalKey(indexFingerprint, new byte[0]);
    Predicate<Row> onRow =
        row -> {
          var value = new ByteReader(row.value());
          byte[] key = Arrays.copyOfRange(row.key(), prefix.length, row.key().length);
          var posting = new Posting(key, value.readVarInt(), Posting.REMOVAL);
          return visitor.test(new Removal(posting, isCatchUp ? lastPosition : value.readVarLong()));
        };
    byte[] from = concatenate(prefix, range.from());
    getRows().visitRows(store, from, concatenate(prefix, range.toExclusive()), reverse, onRow);
  }

  private TermSegment addSize(List<Row> rows) {
    long addedBytes = rows.stream().mapToLong(Row::getSizeBytes).sum();
    return new TermSegment(partition, id, isCatchUp, sizeBytes + addedBytes, lastPosition);
  }

  private TermChange decodeChange(Row row) {
    var key = new ByteReader(row.key());
    long indexFingerprint = key.readLong();
    key.skip(1);
    byte[] storeKey = key.readBytes();
    long position = isCatchUp ? lastPosition : key.readLong();
    return new TermChange(indexFingerprint, storeKey, position, decodePostings(row.value()));
  }

  private static List<Row> encodeRows(TermChange change, byte[] suffix) {
    var postings = new ByteWriter().writeList(change.postings(), TermSegment::encodePosting);
    List<Row> rows = new ArrayList<>();
    rows.add(new Row(getChangeKey(change, suffix), postings.toByteArray()));
    for (Posting removal : listRemovals(change.postings())) {
      var value =
          new ByteWriter().writeVarInt(removal.termLength()).writeVarLong(change.position());
      rows.add(
          new Row(getRemovalKey(change.indexFingerprint(), removal.key()), value.toByteArray()));
    }
    return rows;
  }

  private static byte[] getEnd(byte[] changePrefix) {
    return Objects.requireNonNull(StoreKeys.getPrefixEnd(changePrefix));
  }

  private static List<Posting> listRemovals(List<Posting> postings) {
    List<Posting> removals = new ArrayList<>(postings);
    removals.removeIf(posting -> !posting.isRemoval() || OverflowValues.isEntry(posting));
    return removals;
  }

  private ByteWriter openKey() {
    return new ByteWriter().writeShort(partition).writeByte('u').writeVarLong(id);
  }

  private static ByteWriter openChangeKey(long indexFingerprint, byte[] storeKey) {
    return openChangePrefix(indexFingerprint).writeBytes(storeKey);
  }

  private static ByteWriter openChangePrefix(long indexFingerprint) {
    return new ByteWriter().writeLong(indexFingerprint).writeByte('k');
  }

  private static byte[] getChangeKey(TermChange change, byte[] suffix) {
    return openChangeKey(change.indexFingerprint(), change.storeKey())
        .writeLong(change.position())
        .writeRaw(suffix)
        .toByteArray();
  }

  private static byte[] getRemovalKey(long indexFingerprint, byte[] postingKey) {
    return new ByteWriter()
        .writeLong(indexFingerprint)
        .writeByte('r')
        .writeRaw(postingKey)
        .toByteArray();
  }

  private static void encodePosting(Posting posting, ByteWriter writer) {
    writer.writeBytes(posting.key()).writeVarInt(posting.termLength()).writeVarInt(posting.flags());
  }

  private static List<Posting> decodePostings(byte[] value) {
    return new ByteReader(value)
        .readList(input -> new Posting(input.readBytes(), input.readVarInt(), input.readVarInt()));
  }
}
