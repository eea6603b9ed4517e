package io.curie.storage;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one index equal to a function of the records. The online build moves a position through the
 * records' store keys; changes below it are indexed at once, and the others when it passes them.
 */
final class IndexWriter {
  /** A term whose inline postings would exceed this size moves them to rows of POSTINGS. */
  private static final int MAX_INLINE_BYTES = 1024;

  private final IndexLayout layout;
  private final Store store;
  private final TermRowCache rows;

  /** The lowest store key that is not indexed yet, or null when the build is complete. */
  private byte @Nullable [] buildPosition;

  IndexWriter(IndexLayout layout, Store store, TermRowCache rows, byte @Nullable [] buildPosition) {
    this.layout = layout;
    this.store = store;
    this.rows = rows;
    this.buildPosition = buildPosition;
  }

  IndexLayout getLayout() {
    return layout;
  }

  byte @Nullable [] getBuildPosition() {
    return buildPosition;
  }

  void update(byte[] storeKey, CrdtRecord before, CrdtRecord after) {
    IndexTerms terms = layout.getTerms();
    if (layout.isInTable(storeKey)
        && terms.mayDiffer(before, after)
        && StoreKeys.isBelow(storeKey, buildPosition)) {
      replaceTerms(storeKey, terms.extract(before), terms.extract(after));
    }
  }

  /** Advances the build over a bounded number of records, or past those of other tables. */
  void buildStep() {
    if (buildPosition == null) {
      return;
    }
    var budget = new StepBudget();
    try (StoreCursor cursor = store.openCursor(StoreTable.RECORDS, buildPosition, null, false)) {
      while (!budget.isExhausted()) {
        if (!cursor.next()) {
          buildPosition = null;
          return;
        }
        byte[] storeKey = cursor.getKey();
        if (!layout.isInTable(storeKey)) {
          buildPosition = getNextTableStart(storeKey);
          return;
        }
        CrdtRecord record = CrdtRecord.fromBytes(cursor.getValue());
        replaceTerms(storeKey, List.of(), layout.getTerms().extract(record));
        buildPosition = StoreKeys.getSuccessor(storeKey);
        budget.chargeRow(record.getSizeBytes());
      }
    }
  }

  void drop() {
    store.deletePrefix(StoreTable.TERM_COUNTS, layout.getIdPrefix());
    store.deletePrefix(StoreTable.POSTINGS, layout.getIdPrefix());
  }

  private byte[] getNextTableStart(byte[] storeKey) {
    int partition = StoreKeys.readPartition(storeKey, 0);
    byte[] start = layout.encodeRecordPrefix(partition);
    return StoreKeys.isBelow(storeKey, start) ? start : layout.encodeRecordPrefix(partition + 1);
  }

  private void replaceTerms(byte[] storeKey, List<byte[]> oldTerms, List<byte[]> newTerms) {
    byte[] address = layout.encodeAddress(storeKey);
    for (int level = layout.getTermLevel(); level >= 0; level--) {
      List<byte[]> oldPrefixes = layout.listPrefixes(oldTerms, level);
      List<byte[]> newPrefixes = layout.listPrefixes(newTerms, level);
      var oldPosting = new Posting(address, oldPrefixes.size() > 1);
      var newPosting = new Posting(address, newPrefixes.size() > 1);
      // When the flag changes, even the prefixes that remain must be rewritten.
      boolean isFlagChanged = oldPosting.isMultiValued() != newPosting.isMultiValued();
      for (byte[] prefix : oldPrefixes) {
        if (isFlagChanged || !contains(newPrefixes, prefix)) {
          removePosting(level, prefix, oldPosting);
        }
      }
      for (byte[] prefix : newPrefixes) {
        if (isFlagChanged || !contains(oldPrefixes, prefix)) {
          addPosting(level, prefix, newPosting);
        }
      }
    }
  }

  private void addPosting(int level, byte[] prefix, Posting posting) {
    byte[] rowKey = layout.encodeRowKey(level, prefix);
    TermRow before = rows.getRow(rowKey);
    TermRow after;
    if (level < layout.getTermLevel()) {
      after = before.getCounts().add(posting, 1);
    } else if (before instanceof InlinePostings inline) {
      after = spillIfTooLarge(prefix, inline.add(posting));
    } else {
      insertPostingRow(prefix, posting);
      after = before.getCounts().add(posting, 1);
    }
    rows.replaceRow(rowKey, before, after);
  }

  private void removePosting(int level, byte[] prefix, Posting posting) {
    byte[] rowKey = layout.encodeRowKey(level, prefix);
    TermRow before = rows.getRow(rowKey);
    if (before instanceof InlinePostings inline) {
      rows.replaceRow(rowKey, before, inline.remove(posting));
      return;
    }
    if (level == layout.getTermLevel()) {
      store.delete(StoreTable.POSTINGS, layout.encodePostingKey(prefix, posting));
    }
    rows.replaceRow(rowKey, before, before.getCounts().add(posting, -1));
  }

  private TermRow spillIfTooLarge(byte[] term, InlinePostings inline) {
    if (inline.bytes().length <= MAX_INLINE_BYTES) {
      return inline;
    }
    for (Posting posting : inline.listPostings()) {
      insertPostingRow(term, posting);
    }
    return inline.getCounts();
  }

  private void insertPostingRow(byte[] term, Posting posting) {
    store.insert(
        StoreTable.POSTINGS, layout.encodePostingKey(term, posting), posting.encodeRowValue());
  }

  private static boolean contains(List<byte[]> ascendingPrefixes, byte[] prefix) {
    return Collections.binarySearch(ascendingPrefixes, prefix, Arrays::compareUnsigned) >= 0;
  }
}
