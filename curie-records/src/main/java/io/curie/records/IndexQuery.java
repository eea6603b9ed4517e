package io.curie.records;

import io.curie.crdt.TermQuery;
import io.curie.protocol.CurieException;
import io.curie.protocol.Where;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A filter on one index, restricted to a set of the shard's partitions. It starts one task. */
public final class IndexQuery {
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
   * @param groupFieldIndex the index of the field to group by, or -1 for no groups
   */
  public IndexCount startCount(int groupFieldIndex) {
    return start(new IndexCount(reader, groupFieldIndex));
  }

  private <T extends IndexTask> T start(T task) {
    if (!task.step()) {
      reader.switchToSnapshot();
    }
    return task;
  }
}
