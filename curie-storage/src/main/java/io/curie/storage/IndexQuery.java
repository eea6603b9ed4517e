package io.curie.storage;

import io.curie.crdt.TermQuery;
import io.curie.protocol.CurieException;
import io.curie.protocol.Where;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A filter on one index, restricted to a set of the shard's partitions. */
public final class IndexQuery {
  private final Store store;
  private final IndexReader reader;

  IndexQuery(Store store, TermRowCache rows, IndexLayout layout, Where where, BitSet partitions) {
    this.store = store;
    this.reader = IndexReader.create(rows, layout, partitions, where);
  }

  /** Returns the filter in a form that tests single records. */
  public TermQuery getTermQuery() {
    return reader.query();
  }

  /**
   * Returns the first {@code limit} hits that follow {@code after} in {@code order}, or fewer at
   * the end. A record that matches under several terms appears only under the first of them.
   *
   * @throws CurieException if {@code after} is a position in another table
   */
  public List<IndexHit> readPage(HitOrder order, @Nullable IndexHit after, int limit) {
    if (after != null && !reader.layout().isInTable(RecordKeys.encode(0, after.key()))) {
      throw CurieException.invalidRequest("cursor belongs to another table");
    }
    List<IndexHit> hits = reader.readPostings(order, after, limit);
    int postingCount = hits.size();
    reader.visitOverflowRecords(
        (overflowHit, record) -> {
          byte[] term = reader.query().findFirstTerm(record, order == HitOrder.DESCENDING);
          if (term != null) {
            var hit = new IndexHit(term, overflowHit.partition(), overflowHit.key());
            if (after == null || order.compare(hit, after) > 0) {
              hits.add(hit);
            }
          }
        });
    if (hits.size() == postingCount) {
      return hits;
    }
    hits.sort(order);
    return hits.subList(0, Math.min(limit, hits.size()));
  }

  /**
   * Starts to count the matching records, as of this call.
   *
   * @param groupFieldIndex the index of the field to group by, or -1 for no groups
   */
  public IndexCount startCount(int groupFieldIndex) {
    return IndexCount.start(store, reader, groupFieldIndex);
  }
}
