package io.curie.records;

import static io.curie.storage.StoreKeys.concatenate;

import com.google.common.hash.Hashing;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.InternalErrors;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between the records of one index, their postings and the hits of queries. */
final class IndexLayout {
  /** Each posting repeats its record's key. Beyond this size of the copies, a record overflows. */
  private static final int MAX_REPEATED_KEY_BYTES = 128 << 10;

  private static final byte[] NO_TERM = {};

  private final IndexDefinition definition;
  private final int id;
  private final long fingerprint;
  private final RecordKey tableStart;
  private final byte[] tablePrefix;
  private final IndexTerms terms;
  private final int maxRepeatedKeyBytes;

  IndexLayout(IndexDefinition definition, int id) {
    this(definition, id, MAX_REPEATED_KEY_BYTES);
  }

  private IndexLayout(IndexDefinition definition, int id, int maxRepeatedKeyBytes) {
    this.maxRepeatedKeyBytes = maxRepeatedKeyBytes;
    this.definition = definition;
    this.id = id;
    var encoded = new ByteWriter();
    IndexDefinitionCodec.encode(definition, encoded);
    fingerprint = Hashing.farmHashFingerprint64().hashBytes(encoded.toByteArray()).asLong();
    tableStart = RecordKey.of(definition.table(), "");
    tablePrefix = tableStart.toBytes();
    terms = new IndexTerms(definition.fields());
  }

  /** Returns this layout as it was before {@link IndexStore#TERMS_VERSION} 3. */
  IndexLayout withoutKeyLimit() {
    return new IndexLayout(definition, id, Integer.MAX_VALUE);
  }

  /** Returns whether the postings of {@code storeKey} may differ {@link #withoutKeyLimit}. */
  boolean isLongKey(byte[] storeKey) {
    return getMaxTermCount(storeKey) < IndexTerms.MAX_TERM_COUNT;
  }

  IndexDefinition getDefinition() {
    return definition;
  }

  int getId() {
    return id;
  }

  /** Identifies the definition on all nodes, unlike {@link #getId}. */
  long getFingerprint() {
    return fingerprint;
  }

  IndexTerms getTerms() {
    return terms;
  }

  int getFieldCount() {
    return definition.fields().size();
  }

  /** Returns the postings of the record with {@code storeKey}, in ascending order. */
  List<Posting> listPostings(byte[] storeKey, CrdtRecord record) {
    return listPostings(storeKey, extractTerms(storeKey, record));
  }

  /** See {@link IndexTerms#extractChange}. */
  IndexTerms.@Nullable Change extractChange(byte[] storeKey, CrdtRecord before, CrdtRecord after) {
    try {
      return terms.extractChange(before, after, getMaxTermCount(storeKey));
    } catch (RuntimeException _) {
      return new IndexTerms.Change(extractTerms(storeKey, before), extractTerms(storeKey, after));
    }
  }

  /** Like {@link IndexTerms#listValues}, but returns null instead of throwing. */
  @Nullable List<byte[]> tryListValues(
      CrdtRecord record, int fieldIndex, boolean includesHidden, int limit) {
    try {
      return terms.listValues(record, fieldIndex, includesHidden, limit);
    } catch (RuntimeException _) {
      return null;
    }
  }

  /**
   * A record whose terms cannot be computed overflows, and so fails only the queries that test it.
   * The exception would otherwise halt every replica, and again at each replay of the log.
   */
  private IndexTerms.RecordTerms extractTerms(byte[] storeKey, CrdtRecord record) {
    try {
      return terms.extract(record, getMaxTermCount(storeKey));
    } catch (RuntimeException _) {
      // The removal of the postings may see other fragments of the record, so those must not
      // decide.
      CrdtRecord copy = CrdtRecord.fromBytes(record.toBytes());
      try {
        return terms.extract(copy, getMaxTermCount(storeKey));
      } catch (RuntimeException error) {
        InternalErrors.logRedacted(
            "the terms of a record in index=" + definition.name() + " cannot be computed", error);
        List<byte[]> overflow = List.of(IndexTerms.OVERFLOW_TERM);
        return new IndexTerms.RecordTerms(overflow, copy.hasConflicts() ? overflow : List.of());
      }
    }
  }

  List<Posting> listPostings(byte[] storeKey, IndexTerms.RecordTerms recordTerms) {
    List<byte[]> displayed = recordTerms.displayed();
    List<Posting> postings = new ArrayList<>(displayed.size() + recordTerms.conflicting().size());
    for (byte[] term : displayed) {
      postings.add(new Posting(encodeKey(term, storeKey), term.length, getFlags(term, displayed)));
    }
    // Conflict postings sort after all others but the overflow posting.
    int index =
        postings.isEmpty() || postings.getFirst().flags() == Posting.OVERFLOW ? 0 : postings.size();
    for (byte[] term : recordTerms.conflicting()) {
      postings.add(index++, createConflictPosting(term, storeKey));
    }
    return postings;
  }

  /**
   * Adds a posting with {@code flags} for each of {@code recordTerms} that {@code others} lacks.
   */
  void addMissingPostings(
      byte[] storeKey,
      IndexTerms.RecordTerms recordTerms,
      IndexTerms.RecordTerms others,
      int flags,
      List<Posting> postings) {
    addMissingPostings(
        NO_TERM, storeKey, recordTerms.displayed(), others.displayed(), flags, postings);
    addMissingPostings(
        ConflictPostings.PREFIX,
        storeKey,
        recordTerms.conflicting(),
        others.conflicting(),
        flags,
        postings);
  }

  private void addMissingPostings(
      byte[] prefix,
      byte[] storeKey,
      List<byte[]> ownTerms,
      List<byte[]> others,
      int flags,
      List<Posting> postings) {
    for (int index = 0, otherIndex = 0; index < ownTerms.size(); index++) {
      byte[] term = ownTerms.get(index);
      int order = -1;
      while (order < 0 && otherIndex < others.size()) {
        order = Arrays.compareUnsigned(others.get(otherIndex), term);
        otherIndex += order <= 0 ? 1 : 0;
      }
      if (order != 0) {
        postings.add(
            new Posting(encodeKey(prefix, term, storeKey), prefix.length + term.length, flags));
      }
    }
  }

  /** Returns the key of the posting of the record with {@code storeKey} under {@code term}. */
  byte[] encodeKey(byte[] term, byte[] storeKey) {
    return encodeKey(NO_TERM, term, storeKey);
  }

  private byte[] encodeKey(byte[] prefix, byte[] term, byte[] storeKey) {
    int keyOffset = Short.BYTES + tablePrefix.length;
    return new ByteWriter(prefix.length + term.length + storeKey.length - tablePrefix.length)
        .writeRaw(prefix)
        .writeRaw(term)
        .writeByte(storeKey[0])
        .writeByte(storeKey[1])
        .writeRaw(storeKey, keyOffset, storeKey.length - keyOffset)
        .array();
  }

  /** Returns what follows the term in each {@link #encodeKey} of {@code storeKey}. */
  byte[] encodeKeySuffix(byte[] storeKey) {
    return encodeKey(NO_TERM, storeKey);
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

  RecordKey decodeRecordKey(Posting posting) {
    int keyOffset = posting.termLength() + Short.BYTES;
    int keyLength = posting.key().length - keyOffset;
    byte[] key = Arrays.copyOf(tablePrefix, tablePrefix.length + keyLength);
    System.arraycopy(posting.key(), keyOffset, key, tablePrefix.length, keyLength);
    return tableStart.wrapInTable(key);
  }

  RecordKey decodeRecordKey(BlockReader posting) {
    return tableStart.wrapInTable(posting.copyRecordKey(tablePrefix));
  }

  CrdtRecord readRecord(StoreReader store, Posting posting, StepBudget budget) {
    CrdtRecord record = RecordStore.read(store, posting.getPartition(), decodeRecordKey(posting));
    budget.chargeRow(record.getSizeBytes());
    return record;
  }

  private int getMaxTermCount(byte[] storeKey) {
    return maxRepeatedKeyBytes / (storeKey.length - tablePrefix.length);
  }

  private Posting createConflictPosting(byte[] term, byte[] storeKey) {
    return new Posting(
        encodeKey(ConflictPostings.PREFIX, term, storeKey),
        ConflictPostings.PREFIX.length + term.length,
        0);
  }

  /**
   * The terms are the product of the fields' values, so the first term has each field's lowest
   * value, and the last one each field's highest.
   */
  private int getFlags(byte[] term, List<byte[]> recordTerms) {
    if (recordTerms.size() == 1) {
      return Arrays.equals(term, IndexTerms.OVERFLOW_TERM) ? Posting.OVERFLOW : 0;
    }
    int flags = 0;
    for (int fieldIndex = 0; fieldIndex < getFieldCount(); fieldIndex++) {
      byte[] value = IndexTerms.getGroup(term, fieldIndex);
      if (!Arrays.equals(value, IndexTerms.getGroup(recordTerms.getFirst(), fieldIndex))) {
        flags |= Posting.getEarlierValueFlag(fieldIndex, false);
      }
      if (!Arrays.equals(value, IndexTerms.getGroup(recordTerms.getLast(), fieldIndex))) {
        flags |= Posting.getEarlierValueFlag(fieldIndex, true);
      }
    }
    return flags;
  }
}
