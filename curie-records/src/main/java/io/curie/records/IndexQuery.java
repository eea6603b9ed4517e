package io.curie.records;

import io.curie.crdt.TermGroups;
import io.curie.crdt.TermQuery;
import io.curie.protocol.CurieException;
import io.curie.protocol.Grouping;
import io.curie.protocol.Where;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A filter on one index, restricted to a set of the shard's partitions. It starts one task. */
public final class IndexQuery {
  private static final long MAX_FILTERED_COUNT = 1_000_000;

  private final IndexReader reader;

  IndexQuery(IndexLayout layout, PostingTree tree, Where where, BitSet partitions) {
    reader = new IndexReader(layout, tree, where, partitions);
  }

  /** Returns the filter in a form that tests single records. */
  public TermQuery getTermQuery() {
    return reader.getQuery();
  }

  /**
   * Starts to read the first {@code limit} hits that follow {@code after} in {@code order}.
   *
   * @throws CurieException if {@code after} is a position in another table
   */
  public IndexPage startPage(HitOrder order, @Nullable IndexHit after, int limit) {
    if (after != null && !reader.getLayout().isInTable(RecordKeys.encode(0, after.key()))) {
      throw CurieException.invalidRequest("cursor belongs to another table");
    }
    return start(new IndexPage(reader, order, after, limit));
  }

  /**
   * Starts to count the matching records.
   *
   * @throws CurieException if the index lacks a field of {@code groupings}
   */
  public IndexCount startCount(List<Grouping> groupings) {
    return startCount(groupings, MAX_FILTERED_COUNT);
  }

  IndexCount startCount(List<Grouping> groupings, long maxFilteredCount) {
    var termGroups = new TermGroups(reader.getLayout().getDefinition().fields(), groupings);
    return start(new IndexCount(reader, termGroups, maxFilteredCount));
  }

  private <T extends IndexTask> T start(T task) {
    if (!task.step()) {
      reader.switchToSnapshot();
    }
    return task;
  }
}
