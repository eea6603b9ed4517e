package io.curie.storage;

import static io.curie.storage.StoreKeys.concatenate;

import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of one index.
 *
 * <pre>
 * TERM_COUNTS  index id, level, the first `level` fields of a term  ->  TermRow
 * POSTINGS     index id, term, address                              ->  multi-valued flag
 * </pre>
 *
 * Levels run from 0, the whole index, to the field count, the <em>term level</em>. A term has rows
 * in POSTINGS only if its TermRow is not {@link InlinePostings}.
 */
final class IndexLayout {
  private final IndexDefinition definition;
  private final int id;
  private final byte[] idPrefix;
  private final byte[] tablePrefix;
  private final IndexTerms terms;

  IndexLayout(IndexDefinition definition, int id) {
    this.definition = definition;
    this.id = id;
    idPrefix = new ByteWriter().writeVarInt(id).toByteArray();
    tablePrefix = RecordKey.of(definition.table(), "").toBytes();
    terms = new IndexTerms(definition.fields());
  }

  static boolean isOverflow(byte[] term) {
    return Arrays.equals(term, IndexTerms.OVERFLOW_TERM);
  }

  IndexDefinition getDefinition() {
    return definition;
  }

  int getId() {
    return id;
  }

  /** Returns the prefix of all of the index's keys, in both tables. */
  byte[] getIdPrefix() {
    return idPrefix;
  }

  IndexTerms getTerms() {
    return terms;
  }

  int getTermLevel() {
    return definition.fields().size();
  }

  /** Returns the distinct prefixes at {@code level} of a record's ascending {@code recordTerms}. */
  List<byte[]> listPrefixes(List<byte[]> recordTerms, int level) {
    if (level == getTermLevel()) {
      return recordTerms;
    }
    List<byte[]> prefixes = new ArrayList<>(recordTerms.size());
    for (byte[] term : recordTerms) {
      if (!isOverflow(term)) {
        byte[] prefix = Arrays.copyOf(term, IndexTerms.getPrefixLength(term, level));
        if (prefixes.isEmpty() || !Arrays.equals(prefixes.getLast(), prefix)) {
          prefixes.add(prefix);
        }
      }
    }
    return prefixes;
  }

  byte[] encodeRowKey(int level, byte[] prefix) {
    byte[] rowKey = Arrays.copyOf(idPrefix, idPrefix.length + 1 + prefix.length);
    rowKey[idPrefix.length] = (byte) level;
    System.arraycopy(prefix, 0, rowKey, idPrefix.length + 1, prefix.length);
    return rowKey;
  }

  byte[] decodeRowPrefix(byte[] rowKey) {
    return Arrays.copyOfRange(rowKey, idPrefix.length + 1, rowKey.length);
  }

  /** Returns the bytes that precede the address in the keys of the term's postings. */
  byte[] encodePostingPrefix(byte[] term) {
    return concatenate(idPrefix, term);
  }

  byte[] encodePostingKey(byte[] term, Posting posting) {
    return concatenate(encodePostingPrefix(term), posting.address());
  }

  /** Returns the prefix of the store keys of the indexed table's records in {@code partition}. */
  byte[] encodeRecordPrefix(int partition) {
    return concatenate(StoreKeys.getPartitionPrefix(partition), tablePrefix);
  }

  /** Returns whether the record with {@code storeKey} is in the indexed table. */
  boolean isInTable(byte[] storeKey) {
    int end = Short.BYTES + tablePrefix.length;
    return storeKey.length >= end
        && Arrays.equals(storeKey, Short.BYTES, end, tablePrefix, 0, tablePrefix.length);
  }

  /** Returns the {@linkplain Posting#address address} of the record with {@code storeKey}. */
  byte[] encodeAddress(byte[] storeKey) {
    byte[] address = Arrays.copyOfRange(storeKey, tablePrefix.length, storeKey.length);
    System.arraycopy(storeKey, 0, address, 0, Short.BYTES);
    return address;
  }

  /** Returns the hit whose address occupies {@code bytes} from {@code offset} on. */
  IndexHit decodeHit(byte[] term, byte[] bytes, int offset) {
    int keyLength = bytes.length - offset - Short.BYTES;
    byte[] key = Arrays.copyOf(tablePrefix, tablePrefix.length + keyLength);
    System.arraycopy(bytes, offset + Short.BYTES, key, tablePrefix.length, keyLength);
    return new IndexHit(term, StoreKeys.readPartition(bytes, offset), RecordKey.fromBytes(key));
  }
}
