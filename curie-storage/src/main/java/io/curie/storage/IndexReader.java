package io.curie.storage;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.TermQuery;
import io.curie.crdt.TermRange;
import io.curie.protocol.Condition;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one filter matches in a set of partitions, from the live store or a snapshot.
 *
 * @param whereLevel the number of fields that the filter restricts
 * @param isExact whether each of the filter's ranges is one value of those fields
 */
record IndexReader(
    StoreReader reader,
    IndexLayout layout,
    BitSet partitions,
    TermQuery query,
    List<TermRange> ranges,
    int whereLevel,
    boolean isExact) {

  static IndexReader create(
      StoreReader reader, IndexLayout layout, BitSet partitions, Where where) {
    boolean isExact = true;
    for (Condition condition : where.conditions().values()) {
      isExact &= !(condition instanceof Condition.Range);
    }
    TermQuery query = layout.getTerms().createQuery(where);
    return new IndexReader(
        reader, layout, partitions, query, query.getRanges(), where.conditions().size(), isExact);
  }

  /** Returns this filter on {@code snapshot}, with a private copy of the partitions. */
  IndexReader bindTo(StoreSnapshot snapshot) {
    return new IndexReader(
        snapshot, layout, (BitSet) partitions.clone(), query, ranges, whereLevel, isExact);
  }

  /** Returns whether at most one row of {@code level} matches, so that no record is met twice. */
  boolean matchesSingleRow(int level) {
    return level == whereLevel && isExact && ranges.size() <= 1;
  }

  /**
   * Passes the prefix and row of each match at {@code level} to {@code visitor}, until it returns
   * false. {@code level} must not be below {@link #whereLevel}.
   *
   * @param after the prefix that the visit resumes after, or null
   * @return true if all rows were visited
   */
  boolean visitRows(
      int level, byte @Nullable [] after, boolean reverse, BiPredicate<byte[], TermRow> visitor) {
    if (level == 0) {
      return after != null || visitor.test(new byte[0], getRow(0, new byte[0]));
    }
    for (TermRange terms : reverse ? ranges.reversed() : ranges) {
      var range =
          new KeyRange(
              layout.encodeRowKey(level, terms.from()),
              layout.encodeRowKey(level, terms.toExclusive()));
      KeyRange rest =
          after == null ? range : range.resume(layout.encodeRowKey(level, after), reverse);
      if (level == whereLevel && isExact) {
        // A point lookup uses the row cache and the Bloom filters.
        if (rest.contains(range.from())
            && !visitor.test(terms.from(), getRow(level, terms.from()))) {
          return false;
        }
      } else if (!rest.isEmpty() && !scanRows(rest, reverse, visitor)) {
        return false;
      }
    }
    return true;
  }

  /** Returns up to {@code limit} hits after {@code after}, without those of overflow records. */
  List<IndexHit> readPostings(HitOrder order, @Nullable IndexHit after, int limit) {
    boolean reverse = order == HitOrder.DESCENDING;
    int level = layout.getTermLevel();
    // A record that matches under several terms is returned under the first one only.
    var scan =
        new TermScan(
            reader,
            layout,
            partitions,
            order,
            matchesSingleRow(level)
                ? null
                : hit -> Arrays.equals(hit.term(), query.findFirstTerm(readRecord(hit), reverse)));
    List<IndexHit> hits = new ArrayList<>();
    if (after != null && matchesTerm(after.term())) {
      hits.addAll(scan.readHits(after.term(), getRow(level, after.term()), after, limit));
    }
    if (hits.size() < limit) {
      visitRows(
          level,
          after == null ? null : after.term(),
          reverse,
          (term, row) -> {
            hits.addAll(scan.readHits(term, row, null, limit - hits.size()));
            return hits.size() < limit;
          });
    }
    return hits;
  }

  /** Visits all records with too many or too long terms, which must be tested one by one. */
  void visitOverflowRecords(BiConsumer<IndexHit, CrdtRecord> visitor) {
    TermRow row = getRow(layout.getTermLevel(), IndexTerms.OVERFLOW_TERM);
    if (!row.isEmpty()) {
      var scan = new TermScan(reader, layout, partitions, HitOrder.UNORDERED, null);
      for (IndexHit hit : scan.readHits(IndexTerms.OVERFLOW_TERM, row, null, Integer.MAX_VALUE)) {
        visitor.accept(hit, readRecord(hit));
      }
    }
  }

  CrdtRecord readRecord(IndexHit hit) {
    return RecordStore.read(reader, hit.partition(), hit.key());
  }

  private boolean matchesTerm(byte[] term) {
    return ranges.stream().anyMatch(range -> range.contains(term));
  }

  private TermRow getRow(int level, byte[] prefix) {
    return TermRow.decode(reader.get(StoreTable.TERM_COUNTS, layout.encodeRowKey(level, prefix)));
  }

  private boolean scanRows(KeyRange range, boolean reverse, BiPredicate<byte[], TermRow> visitor) {
    try (StoreCursor cursor = range.openCursor(reader, StoreTable.TERM_COUNTS, reverse)) {
      while (cursor.next()) {
        byte[] prefix = layout.decodeRowPrefix(cursor.getKey());
        if (!visitor.test(prefix, TermRow.decode(cursor.getValue()))) {
          return false;
        }
      }
    }
    return true;
  }
}
