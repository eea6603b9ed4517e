package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static io.curie.records.RecordWriter.defineIndex;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermGroups;
import io.curie.crdt.TermQuery;
import io.curie.crdt.VersionVector;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.records.migration.IndexMigration;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares queries with a full scan of a model, while records change, indexes are built and
 * dropped, versions are prepared, published and discarded, partitions are cleared and copied, and
 * the store crashes.
 */
final class IndexModelTest {
  private static final int PARTITION_COUNT = 5;
  private static final int VALUE_COUNT = 4;
  private static final List<String> TABLES = List.of("a", TABLE, TABLE + "2");
  private static final List<IndexDefinition> DEFINITIONS =
      List.of(
          defineIndex("x"),
          defineIndex("x", "y"),
          defineIndex("tags"),
          defineIndex("y", "tags", "x"),
          defineIndex("tags", "y"));

  private final MemoryStorage storage = new MemoryStorage();
  private final RecordWriter writer = new RecordWriter(PARTITION_COUNT);
  private QueuedPacer pacer = new QueuedPacer();
  private Store store = storage.openStore(Runnable::run);
  private RecordStore records = new RecordStore(store, 20_000);
  private Map<RecordKey, CrdtRecord> model = new TreeMap<>();
  private Map<RecordKey, CrdtRecord> durableModel = Map.of();
  private Map<RecordKey, CrdtRecord> preparedModel = new TreeMap<>();
  private Map<RecordKey, CrdtRecord> durablePreparedModel = Map.of();
  private final Queue<Runnable> filterSteps = new ArrayDeque<>();
  private TermFilters termFilters;
  private Random random;
  private boolean hasMultiValuedRecords;
  private int verifiedHitCount;
  private long joinCount;

  static IntStream listSeeds() {
    return IntStream.range(0, 38);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void queriesEqualFullScan(int seed) {
    random = new Random(seed);
    hasMultiValuedRecords = seed % 4 != 0;
    enableSweep(seed);
    for (int step = 0; step < 8000; step++) {
      if (step % (1 + seed % 16 * 3) == 0) {
        pacer.runNextTask();
      }
      verifyCounts(step);
      if (step % 7 == 0 && !filterSteps.isEmpty()) {
        filterSteps.remove().run();
      }
      int choice = random.nextInt(2000);
      if (choice < 1750 && seed >= 16) {
        changeVersionsRandomly();
      } else if (choice < 1750) {
        writeRandomly();
      } else if (choice < 1752) {
        records.getIndexes().startFlush();
      } else if (choice < 1770) {
        records.getIndexes().startSpoolDrain(pacer, () -> {});
      } else if (choice < 1900) {
        records.getIndexes().buildStep();
        records.getIndexes().flushStep();
      } else if (choice < 1980) {
        verifyRandomQuery();
      } else if (choice < 1990) {
        store.checkpoint(() -> {});
        durableModel = new TreeMap<>(model);
        durablePreparedModel = new TreeMap<>(preparedModel);
      } else if (choice < 1995) {
        defineRandomIndexes();
      } else if (choice < 1998) {
        store = storage.openStore(Runnable::run);
        if (choice == 1997) {
          IndexMigration.schedule(store);
        }
        records = new RecordStore(store, 5000 << random.nextInt(8));
        enableSweep(seed);
        model = new TreeMap<>(durableModel);
        preparedModel = new TreeMap<>(durablePreparedModel);
      } else {
        clearPartition(random.nextInt(PARTITION_COUNT));
      }
    }
    RecordWriter.buildIndexes(records, DEFINITIONS.toArray(IndexDefinition[]::new));
    for (IndexDefinition definition : DEFINITIONS) {
      verifyRandomQuery();
      assertThat(RecordWriter.runCheck(records, definition, pickPartitions()).isConsistent())
          .isTrue();
    }
    verifyConflictLists();
    assertThat(verifiedHitCount).isPositive();
  }

  /** Some steps also start the counts again, as an upgrade does, or continue them. */
  private void verifyCounts(int step) {
    RecordCounts counts = records.getCounts();
    if (step % 3000 == 1500) {
      counts.resetCounts();
    }
    for (int partition = 0; step % 50 == 0 && partition < PARTITION_COUNT; partition++) {
      for (String table : TABLES) {
        var _ = counts.continueCount(store, partition, table, /* maxRowCount= */ 10);
        RecordCounts.Saved count = counts.getCount(RecordCounts.getPrefix(partition, table));
        int expected = 0;
        for (Map.Entry<RecordKey, CrdtRecord> entry : model.entrySet()) {
          RecordKey key = entry.getKey();
          if (entry.getValue().isPresent()
              && writer.getPartition(key) == partition
              && key.getTable().equals(table)
              && StoreKeys.isBelow(RecordKeys.encode(partition, key), count.position())) {
            expected++;
          }
        }
        assertThat(count.current()).as("step=%d", step).isEqualTo(expected);
      }
    }
  }

  /** Without a sweep, the tags stay until the next revision. */
  private void enableSweep(int seed) {
    pacer = new QueuedPacer();
    filterSteps.clear();
    termFilters = new TermFilters(records.getIndexes(), 1 << 16, filterSteps::add);
    if (seed >= 32) {
      records.getTagSweep().enable(pacer);
    }
  }

  private void changeVersionsRandomly() {
    RecordKey key = pickKey();
    int partition = writer.getPartition(key);
    CrdtRecord before = records.get(partition, key);
    assertThat(before.getDigest()).isEqualTo(model.getOrDefault(key, CrdtRecord.EMPTY).getDigest());
    CrdtRecord prepared = preparedModel.getOrDefault(key, before);
    int choice = random.nextInt(1000);
    if (choice < 400) {
      applyToBothVersions(key);
    } else if (choice < 403) {
      copyPartition(partition);
    } else if (choice < 420) {
      verifyConflictLists();
    } else if (records.getWriteBack().isPending(partition)) {
      records.getWriteBack().writeNext(partition, 1 + random.nextInt(2), () -> choice % 2 == 0);
    } else if (choice < 425) {
      endRevision(partition, random.nextInt(3) > 0);
    } else if (choice < 500) {
      Delta delta = writer.evaluate(before, createMutation());
      model.put(key, records.getPrepared().applyToCurrent(partition, key, before, delta));
      preparedModel.put(key, prepared);
    } else {
      CrdtRecord observed = random.nextInt(5) == 0 ? CrdtRecord.EMPTY : prepared;
      CrdtRecord source = writer.mutate(prepared, observed, createMutation());
      VersionVector known = prepared.getFrontier();
      joinWithBatch(
          key,
          new RecordJoin(known, source.diff(known).toBytes(), known.max(source.getFrontier())));
      assertThat(preparedModel.get(key).getDigest()).isEqualTo(source.getDigest());
    }
  }

  /** Sometimes changes the indexes between a plan and its use, as if another replica used it. */
  private void joinWithBatch(RecordKey key, RecordJoin join) {
    int partition = writer.getPartition(key);
    List<KeyedJoin> joins = List.of(new KeyedJoin(key, join));
    int choice = random.nextInt(400);
    try (JoinBatch batch = records.getPrepared().openBatch(partition, joins)) {
      if (choice == 0) {
        defineRandomIndexes();
      }
      if (choice < 40) {
        records.getIndexes().buildStep();
      }
      JoinPlans plans = choice < 300 ? batch.computePlans() : JoinPlans.NONE;
      records.getPrepared().join(partition, ++joinCount, joins.getFirst(), plans, 0);
    }
    CrdtRecord current = model.getOrDefault(key, CrdtRecord.EMPTY);
    preparedModel.put(key, join.applyTo(preparedModel.getOrDefault(key, current)));
  }

  private void defineRandomIndexes() {
    records
        .getIndexes()
        .setDefinitions(DEFINITIONS.stream().filter(_ -> random.nextInt(5) > 0).toList());
  }

  private void applyToBothVersions(RecordKey key) {
    int partition = writer.getPartition(key);
    CrdtRecord before = records.get(partition, key);
    List<Delta> deltas = new ArrayList<>();
    do {
      deltas.add(writer.evaluate(before.applyAll(deltas), createMutation()));
    } while (random.nextInt(3) == 0);
    model.put(key, records.apply(partition, key, before, deltas));
    preparedModel.computeIfPresent(key, (_, record) -> record.applyAll(deltas));
  }

  private void endRevision(int partition, boolean isPublished) {
    Map<RecordKey, CrdtRecord> versions =
        Maps.filterKeys(preparedModel, key -> writer.getPartition(key) == partition);
    if (isPublished) {
      records.getPrepared().publish(partition);
      model.putAll(versions);
    } else {
      records.getPrepared().discard(partition);
    }
    versions.clear();
  }

  /** Replaces the partition with a snapshot of itself. */
  private void copyPartition(int partition) {
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      if (random.nextBoolean()) {
        installRecords(snapshot, partition); // A transfer that ends before its staging rows.
      }
      installRecords(snapshot, partition);
      try (StoreCursor entries =
          snapshot.openPrefixCursor(StoreTable.STAGING, StoreKeys.getPartitionPrefix(partition))) {
        while (entries.next()) {
          records.installStagingRow(partition, entries.getKey(), entries.getValue());
          if (records.getWriteBack().isPending(partition)) {
            // Otherwise the copy's write-back would end at another log entry.
            assertThat(store.get(StoreTable.STAGING, entries.getKey())).isNotNull();
          }
        }
      }
    }
  }

  private void installRecords(StoreSnapshot snapshot, int partition) {
    while (!records.clearPartitionStep(partition)) {
      records.getIndexes().buildStep();
    }
    byte[] revision = snapshot.get(StoreTable.METADATA, RecordStore.getRevisionKey(partition));
    if (revision != null) {
      records.installRevision(partition, revision);
    }
    try (StoreCursor rows =
        snapshot.openPrefixCursor(StoreTable.RECORDS, StoreKeys.getPartitionPrefix(partition))) {
      while (rows.next()) {
        records.installRecordRow(partition, rows.getKey(), rows.getValue());
      }
    }
  }

  private RecordKey pickKey() {
    String table = random.nextInt(4) > 0 ? TABLE : TABLES.get(random.nextInt(TABLES.size()));
    int number = random.nextInt(700);
    return RecordKey.of(table, number + "-".repeat(number % 40));
  }

  private void writeRandomly() {
    RecordKey key = pickKey();
    int partition = writer.getPartition(key);
    CrdtRecord before = records.get(partition, key);
    assertThat(before.toBytes()).isEqualTo(model.getOrDefault(key, CrdtRecord.EMPTY).toBytes());
    // A write that observed nothing is concurrent with the others, and makes conflicts.
    CrdtRecord observed = random.nextInt(10) == 0 ? CrdtRecord.EMPTY : before;
    CrdtRecord after = writer.mutate(before, observed, createMutation());
    records.put(partition, key, before, after);
    model.put(key, after);
  }

  private Mutation createMutation() {
    if (random.nextInt(12) == 0) {
      return Mutation.DELETE;
    }
    Update.Builder update = Update.builder().set("other", pickValue());
    for (String field : List.of("x", "y", "tags")) {
      int choice = random.nextInt(1000);
      if (choice < 50) {
        update.unset(field);
      } else if (choice < 70) {
        update.set(field, (Object) null);
      } else if (choice < 400 || (choice < 700 && !field.equals("tags"))) {
        update.set(field, pickValue());
      } else if (field.equals("tags") && hasMultiValuedRecords) {
        List<Integer> overflowingTags = IntStream.range(2, 1100).boxed().toList();
        update.set(field, choice == 400 ? overflowingTags : List.of(pickValue(), pickValue()));
      }
    }
    return Mutation.of(update.build());
  }

  private void clearPartition(int partition) {
    while (!records.clearPartitionStep(partition)) {
      records.getIndexes().buildStep();
    }
    model.keySet().removeIf(key -> writer.getPartition(key) == partition);
    preparedModel.keySet().removeIf(key -> writer.getPartition(key) == partition);
  }

  private void verifyRandomQuery() {
    IndexDefinition definition = DEFINITIONS.get(random.nextInt(DEFINITIONS.size()));
    if (!records.getIndexes().isReady(definition)) {
      return;
    }
    Where where = createWhere(definition.fields());
    BitSet partitions = pickPartitions();
    HitOrder order = HitOrder.values()[random.nextInt(HitOrder.values().length)];
    List<Grouping> groupings =
        random
            .ints(random.nextInt(3), 0, definition.fields().size())
            .distinct()
            .mapToObj(index -> new Grouping(definition.fields().get(index), null))
            .toList();
    var termGroups = new TermGroups(definition.fields(), groupings);
    TermQuery filter = new IndexTerms(definition.fields()).createQuery(where);

    List<IndexHit> expectedHits = new ArrayList<>();
    Map<byte[], Long> expectedGroups = new TreeMap<>(Arrays::compareUnsigned);
    model.forEach(
        (key, record) -> {
          int partition = writer.getPartition(key);
          byte[] term = filter.findFirstTerm(record, order == HitOrder.DESCENDING);
          if (term == null && where.includesConflicts()) {
            term = filter.findFirstConflictingTerm(record, order == HitOrder.DESCENDING);
          }
          if (term != null && key.getTable().equals(TABLE) && partitions.get(partition)) {
            expectedHits.add(new IndexHit(term, partition, key));
            termGroups
                .listGroups(filter.listValues(record, where.includesConflicts()))
                .forEach(group -> expectedGroups.merge(group, 1L, Long::sum));
          }
        });
    expectedHits.sort(order);
    IndexPrefix prefix = IndexPrefix.of(definition, where);
    if (prefix.fieldCount() > 0 && !where.includesConflicts()) {
      assertThat(
              termFilters.openProbe(prefix).test(prefix.computeHash(where))
                  || expectedHits.isEmpty())
          .as("the filter passes %s", where)
          .isTrue();
    }

    Supplier<IndexQuery> query =
        () -> records.getIndexes().createQuery(definition, where, partitions);
    String description = definition + " " + where + " " + order + " " + groupings;
    assertThat(readAllKeys(query, order))
        .as(description)
        .isEqualTo(expectedHits.stream().map(IndexHit::key).toList());
    IndexCount count = RecordWriter.runCount(query.get(), groupings);
    assertThat(count.getTotal()).as(description).isEqualTo(expectedHits.size());
    assertThat(count.getGroups()).as(description).isEqualTo(expectedGroups);
    verifiedHitCount += expectedHits.size();
  }

  private List<RecordKey> readAllKeys(Supplier<IndexQuery> query, HitOrder order) {
    List<IndexHit> hits = new ArrayList<>();
    while (true) {
      int limit = 1 + random.nextInt(60);
      List<IndexHit> page =
          RecordWriter.readPage(query.get(), order, hits.isEmpty() ? null : hits.getLast(), limit);
      assertThat(page).hasSizeLessThanOrEqualTo(limit);
      hits.addAll(page);
      if (page.size() < limit) {
        return hits.stream().map(IndexHit::key).toList();
      }
    }
  }

  private void verifyConflictLists() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      List<RecordKey> expected = new ArrayList<>();
      for (RecordKey key : model.keySet()) {
        if (writer.getPartition(key) == partition
            && key.getTable().equals(TABLE)
            && model.get(key).hasConflicts()) {
          expected.add(key);
        }
      }
      List<RecordKey> actual =
          new ArrayList<>(records.listConflictKeys(store, partition, TABLE, null, 2));
      if (!actual.isEmpty()) {
        actual.addAll(records.listConflictKeys(store, partition, TABLE, actual.getLast(), 1000));
      }
      assertThat(actual).isEqualTo(expected);
    }
    assertThat(IntStream.range(0, PARTITION_COUNT).map(records::countConflicts).sum())
        .isEqualTo(model.values().stream().filter(CrdtRecord::hasConflicts).count());
  }

  private Where createWhere(List<FieldPath> fields) {
    Where where = Where.ALL;
    int conditionCount = random.nextInt(fields.size() + 1);
    for (int index = 0; index < conditionCount; index++) {
      String field = fields.get(index).toString();
      where =
          switch (index == conditionCount - 1 ? random.nextInt(4) : -random.nextInt(2)) {
            case 0 -> where.andIn(field, List.of(pickValue(), pickValue()));
            case 1 -> where.andRange(field, pickValue(), random.nextBoolean() ? 3 : null);
            default -> where.andEqual(field, pickValue());
          };
    }
    return random.nextInt(3) == 0 ? where.includeConflicts() : where;
  }

  /** Skewed, so that some terms span several leaves and others share one. */
  private int pickValue() {
    return random.nextInt(1 + random.nextInt(VALUE_COUNT));
  }

  private BitSet pickPartitions() {
    BitSet partitions = writer.getAllPartitions();
    for (int removedCount = random.nextInt(3); removedCount > 0; removedCount--) {
      partitions.clear(random.nextInt(PARTITION_COUNT));
    }
    return partitions;
  }
}
