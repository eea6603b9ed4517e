package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Update;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies mutations to a record store, as the state machines of one site would. */
public final class RecordWriter {
  public static final String TABLE = "cases";

  private static final int ACTOR = 16;

  private final int partitionCount;
  private long sequence;

  public RecordWriter(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  public static IndexDefinition defineIndex(String... fields) {
    return new IndexDefinition(
        TABLE, String.join("_", fields), FieldPath.parseAll(List.of(fields)));
  }

  public static void buildIndexes(RecordStore records, IndexDefinition... definitions) {
    records.getIndexes().setDefinitions(List.of(definitions));
    while (!records.getIndexes().buildStep()) {
      // Each step advances the build.
    }
  }

  public static void flushIndexes(RecordStore records) {
    records.getIndexes().startFlush();
    while (!records.getIndexes().flushStep()) {
      // Each step advances the flush.
    }
  }

  public static List<IndexHit> readPage(
      IndexQuery query, HitOrder order, @Nullable IndexHit after, int limit) {
    return runTask(query.startPage(order, after, limit)).getHits();
  }

  public static IndexCount runCount(IndexQuery query, List<Grouping> groupings) {
    return runTask(query.startCount(groupings));
  }

  public static IndexCheck runCheck(
      RecordStore records, IndexDefinition definition, BitSet partitions) {
    return runTask(records.getIndexes().startCheck(definition, partitions));
  }

  public static <T extends IndexTask> T runTask(T task) {
    try (task) {
      while (!task.step()) {
        // Each step advances the task.
      }
      return task;
    }
  }

  public int getPartition(RecordKey key) {
    return Math.floorMod(key.hashCode(), partitionCount);
  }

  public BitSet getAllPartitions() {
    var partitions = new BitSet();
    partitions.set(0, partitionCount);
    return partitions;
  }

  /** Returns {@code record} after a mutation that observed only {@code observed}. */
  public CrdtRecord mutate(CrdtRecord record, CrdtRecord observed, Mutation mutation) {
    return record.apply(evaluate(observed, mutation));
  }

  public Delta evaluate(CrdtRecord observed, Mutation mutation) {
    sequence++;
    return observed.evaluate(mutation, null, new Dot(ACTOR, sequence), sequence);
  }

  public CrdtRecord write(RecordStore records, RecordKey key, Mutation mutation) {
    CrdtRecord before = records.get(getPartition(key), key);
    return records.apply(getPartition(key), key, before, List.of(evaluate(before, mutation)));
  }

  public CrdtRecord write(RecordStore records, RecordKey key, Update.Builder update) {
    return write(records, key, Mutation.of(update.build()));
  }
}
