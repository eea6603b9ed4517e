package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Where;
import io.curie.storage.SharedSnapshot;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A shard's records and ready indexes at one instant, in which single records can be set back to an
 * earlier version. It copies nothing but the lists of leaves. Only the store's thread may call it,
 * except where a method says otherwise.
 */
public final class FrozenRecords implements AutoCloseable {
  private record Index(IndexLayout layout, PostingTree tree, PostingView view) {}

  private final SharedSnapshot snapshot;
  private final StoreSnapshot reader;
  private final List<Index> indexes = new ArrayList<>();

  public FrozenRecords(IndexStore indexStore) {
    snapshot = new SharedSnapshot(indexStore.getStore().openSnapshot());
    reader = snapshot.openReader();
    for (IndexWriter writer : indexStore.getWriters()) {
      if (writer.getBuildPosition() == null) {
        PostingTree tree = writer.getTree();
        indexes.add(new Index(writer.getLayout(), tree, tree.openSnapshot(reader)));
      }
    }
  }

  /**
   * Replaces the record of {@code key} and its postings by those in {@code earlier}. One other
   * thread may call it before the first read.
   */
  public void rewindRecord(int partition, RecordKey key, StoreReader earlier) {
    CrdtRecord frozen = RecordStore.read(reader, partition, key);
    CrdtRecord former = RecordStore.read(earlier, partition, key);
    if (former.equals(frozen)) {
      return;
    }
    byte[] storeKey = RecordKeys.encode(partition, key);
    snapshot.replaceRow(StoreTable.RECORDS, storeKey, DeltaChain.encodeRow(former));
    for (Index index : indexes) {
      if (index.layout().isInTable(storeKey)) {
        PostingChanges.compute(
                index.layout(), storeKey, RecordVersions.of(frozen), RecordVersions.of(former))
            .changes()
            .forEach(change -> applyChange(index.view().leaves(), change));
      }
    }
  }

  /** Returns the heap that {@link #rewindRecord} has added, on the thread that calls that. */
  public long getRewoundBytes() {
    return snapshot.getReplacedBytes();
  }

  /** Returns a reader for any thread, which stays valid until its own {@code close}. */
  public StoreSnapshot openReader() {
    return snapshot.openReader();
  }

  public boolean hasIndex(IndexDefinition definition) {
    return indexes.stream().anyMatch(index -> index.layout().getDefinition().equals(definition));
  }

  /** Returns whether both have the same indexes. */
  public boolean hasIndexesOf(FrozenRecords other) {
    return indexes.size() == other.indexes.size()
        && other.indexes.stream().allMatch(index -> hasIndex(index.layout().getDefinition()));
  }

  /**
   * Like {@link IndexStore#createQuery}, for an index that it {@linkplain #hasIndex has}. Its task
   * needs no savepoints, and any thread may run its steps.
   *
   * @param taskReader a result of {@link #openReader}
   */
  public IndexQuery createQuery(
      IndexDefinition definition, Where where, BitSet partitions, StoreSnapshot taskReader) {
    Index index =
        indexes.stream()
            .filter(each -> each.layout().getDefinition().equals(definition))
            .findFirst()
            .orElseThrow();
    var query =
        new IndexQuery(
            index.layout(), index.tree(), where, partitions, _ -> null, new SortedRunCache(0));
    query.setView(index.view().withStore(taskReader));
    return query;
  }

  @Override
  public void close() {
    reader.close();
    snapshot.close();
  }

  private static void applyChange(LeafList leaves, Posting change) {
    int leafIndex = leaves.find(change.key());
    Leaf leaf = leaves.get(leafIndex).toDetached();
    var entry = new ByteWriter();
    change.encode(entry);
    leaf.addChange(change, entry, /* position= */ 0);
    leaves.set(leafIndex, leaf);
    leaves.addPartition(change.getPartition());
  }
}
