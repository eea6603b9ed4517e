package io.curie.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermQuery;
import io.curie.crdt.VersionVector;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares pages with the first matching term that each key has had since their savepoint. */
final class TermHistoryTest {
  private static final int KEY_COUNT = 400;
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("status");

  private final MemoryStorage storage = new MemoryStorage();
  private final RecordWriter writer = new RecordWriter(1);
  private final List<ModelQuery> queries = new ArrayList<>();
  private final Queue<Runnable> purgeSteps = new ArrayDeque<>();
  private Random random = new Random(1);
  private TermHistory.Bounds bounds = new TermHistory.Bounds(64 << 20, 64 << 10);
  private Store store;
  private RecordStore records;
  private TermHistory history;
  private int paddingLength;
  private long position;
  private long remoteSequence;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void pagesAreExactAcrossCatchUpsRestartsAndPurges(int seed) {
    random = new Random(seed);
    bounds = new TermHistory.Bounds(16 << 20, List.of(0, 4 << 10, 1 << 20).get(seed % 3));
    paddingLength = seed % 2 * 200; // Such changes fill several extents and runs.
    createRecords();
    for (int round = 0; round < 80; round++) {
      switch (random.nextInt(8)) {
        case 0 -> restartStore();
        case 1 -> runCatchUp(random.nextInt(600), /* isPublished= */ random.nextInt(4) > 0);
        case 2 -> {
          eraseRecord(drawKey());
          runPurge(/* maxStepCount= */ Integer.MAX_VALUE);
        }
        case 3 -> mergeAdmission();
        default -> writeRandomValues(random.nextInt(1 << random.nextInt(9)));
      }
      queries.add(new ModelQuery());
      queries.get(random.nextInt(queries.size())).verifyPages();
      if (queries.size() > 12) {
        queries.remove(random.nextInt(queries.size()));
      }
    }
  }

  @Test
  void changesTakeFewStoreWrites() {
    openStore();
    IndexLayout layout = records.getIndexes().listAllLayouts().getFirst();
    long startCount = store.getWriteCount();
    for (int count = 0; count < 50_000; count++) {
      byte[] storeKey = RecordKeys.encode(0, drawKey());
      var posting = new Posting(layout.encodeKey(new byte[16], storeKey), 16, 0);
      List<Posting> postings =
          List.of(posting.toRemoval(), posting.withTag(Posting.PENDING_REMOVAL));
      history.recordVisibleChanges(layout, storeKey, new PostingChanges(postings));
      history.recordPreparedChanges(layout, storeKey, new PostingChanges(postings));
      position++;
    }

    assertThat(store.getWriteCount() - startCount).isBetween(500L, 1000L);
  }

  @Test
  void catchUpLargerThanTheRetentionKeepsEarlierCursors() {
    bounds = new TermHistory.Bounds(16 << 10, 0);
    createRecords();
    queries.add(new ModelQuery());
    writeRandomValues(50);
    runCatchUp(/* joinCount= */ 550, /* isPublished= */ true);
    writeRandomValues(50);

    assertThat(readStoredText().length()).isGreaterThan(32 << 10);
    queries.getFirst().verifyPages();
  }

  @ParameterizedTest(name = "isCatchUp={0}")
  @ValueSource(booleans = {false, true})
  void historyStaysBoundedAndExpiresOnlyOlderCursors(boolean isCatchUp) {
    bounds = new TermHistory.Bounds(16 << 10, 0);
    createRecords();
    var oldQuery = new ModelQuery();
    if (isCatchUp) {
      runCatchUp(/* joinCount= */ 1500, /* isPublished= */ true);
    } else {
      writeRandomValues(5000);
    }
    queries.add(new ModelQuery());
    writeRandomValues(30);

    assertThat(readStoredText().length()).isLessThan(24 << 10);
    verifyFailure(oldQuery::verifyPages, ErrorCode.CURSOR_EXPIRED);
    queries.getLast().verifyPages();
  }

  @Test
  void cursorExpiresIfItsRunsExceedTheirCache() {
    createRecords();
    var query = new ModelQuery();
    writeRandomValues(5000);
    records.getIndexes().setSortedHistoryLimit(16 << 10);

    verifyFailure(query::verifyPages, ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void youngCursorTakesNoSnapshot() {
    createRecords();
    writeRandomValues(3000);
    var query = new ModelQuery();
    writeRandomValues(20);
    history.save();
    writeRandomValues(20);
    long mergeSnapshotCount = store.getOpenedSnapshotCount();

    try (IndexPage page = query.startPage(null, 5)) {
      assertThat(page.getHits()).hasSize(5);
    }
    assertThat(store.getOpenedSnapshotCount()).isEqualTo(mergeSnapshotCount);
  }

  @Test
  void pageOnASnapshotSharesNoRunWithPagesAfterAPurge() {
    createRecords();
    var query = new ModelQuery();
    queries.add(query);
    writeRandomValues(3000);
    List<RecordKey> expectedKeys = query.listExpectedKeys();
    IndexPage page = query.startPage(null, KEY_COUNT);

    eraseRecord(createKey(0));
    runPurge(/* maxStepCount= */ Integer.MAX_VALUE);

    query.verifyPages();
    assertThat(RecordWriter.runTask(page).getHits()).map(IndexHit::key).isEqualTo(expectedKeys);
  }

  @ParameterizedTest(name = "stepCountBeforeRestart={0}")
  @ValueSource(ints = {0, 1, 2, 3, 5})
  void purgeDeletesOnlyTheErasedKeysEvenAfterARestart(int stepCountBeforeRestart) {
    createRecords();
    writeRandomValues(3000);
    runCatchUp(/* joinCount= */ 1000, /* isPublished= */ true);
    writeValue(createKey(0));
    for (int number = 0; number < 100; number++) {
      eraseRecord(createKey(number));
    }

    runPurge(stepCountBeforeRestart);
    restartStore();
    runPurge(/* maxStepCount= */ Integer.MAX_VALUE);

    assertThat(readStoredText().contains("case-1")).isFalse();
    assertThat(readStoredText().contains("case-2")).isTrue();
  }

  @Test
  void droppedIndexLeavesNoTerms() {
    createRecords();
    writeRandomValues(3000);
    joinRecord(drawKey());

    RecordWriter.buildIndexes(records);

    assertThat(readStoredText().contains("case-")).isFalse();
  }

  @Test
  void upgradeDeletesTheRowsOfVersion3() {
    store = storage.openStore(Runnable::run);
    store.put(StoreTable.STREAMS, new byte[] {0, 0, 't'}, "state".getBytes(ISO_8859_1));
    store.put(StoreTable.STREAMS, new byte[] {0, 0, 'u', 7}, "extent".getBytes(ISO_8859_1));
    store.checkpointAndWait();

    openStore();

    assertThat(readStoredText()).doesNotContain("state", "extent");
  }

  private static void verifyFailure(ThrowingCallable read, ErrorCode expectedCode) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            CurieException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private void openStore() {
    store = storage.openStore(Runnable::run);
    records = new RecordStore(store, 16 << 20);
    RecordWriter.buildIndexes(records, INDEX);
    history = records.getIndexes().openHistory(0, bounds, () -> position, () -> false);
  }

  private void restartStore() {
    history.save();
    store.checkpointAndWait();
    purgeSteps.clear();
    openStore();
  }

  private void createRecords() {
    openStore();
    for (int number = 0; number < KEY_COUNT; number++) {
      writeValue(createKey(number));
    }
  }

  private void writeRandomValues(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      writeValue(drawKey());
    }
  }

  private void writeValue(RecordKey key) {
    applyUpdate(key);
    position++;
    observeVersion(key);
  }

  private void applyUpdate(RecordKey key) {
    if (!records.get(0, key).isErased()) {
      writer.write(records, key, drawUpdate());
    }
  }

  /** The versions between the changes of one position do not count. */
  private void mergeAdmission() {
    List<RecordKey> keys = random.ints(100, 0, 50).mapToObj(TermHistoryTest::createKey).toList();
    position += keys.size();
    history.startAdmission();
    history.runMerge(() -> keys.forEach(this::applyUpdate));
    keys.forEach(this::observeVersion);
  }

  /** Some keys are joined several times, and written between the joins. */
  private void runCatchUp(int joinCount, boolean isPublished) {
    for (int count = 0; count < joinCount; count++) {
      joinRecord(drawKey());
      writeRandomValues(random.nextInt(10) / 9);
      if (count == joinCount / 2) {
        queries.add(new ModelQuery());
      }
    }
    if (isPublished) {
      records.getPrepared().publish(0);
      position += joinCount;
      history.publishPrepared();
    } else {
      records.getPrepared().discard(0);
    }
    while (records.getWriteBack().isPending(0)) {
      records.getWriteBack().writeNext(0, KEY_COUNT, () -> true);
    }
    for (int number = 0; number < KEY_COUNT; number++) {
      observeVersion(createKey(number));
    }
  }

  private void joinRecord(RecordKey key) {
    CrdtRecord current = records.get(0, key);
    if (current.isErased()) {
      return;
    }
    VersionVector known = current.getFrontier();
    var dot = new Dot(17, ++remoteSequence);
    CrdtRecord remote =
        current.apply(current.evaluate(Mutation.of(drawUpdate().build()), null, dot, position));
    var join = new RecordJoin(known, remote.diff(known).toBytes(), remote.getFrontier());
    records.getPrepared().join(0, remoteSequence, new KeyedJoin(key, join), JoinPlans.NONE, 0);
  }

  private void eraseRecord(RecordKey key) {
    if (!records.get(0, key).isErased()) {
      writer.write(records, key, new Mutation.Erase());
      position++;
    }
  }

  private void runPurge(int maxStepCount) {
    records.getIndexes().purgeHistories(List.of(0).iterator(), purgeSteps::add, () -> {});
    for (int count = 0; count < maxStepCount && !purgeSteps.isEmpty(); count++) {
      purgeSteps.remove().run();
      writeRandomValues(1);
    }
  }

  private void observeVersion(RecordKey key) {
    CrdtRecord record = records.get(0, key);
    queries.forEach(query -> query.observeVersion(key, record));
  }

  private Update.Builder drawUpdate() {
    Object value = random.nextInt(4) > 0 ? drawTerm() : List.of(drawTerm(), drawTerm(), drawTerm());
    return Update.builder().set("status", value);
  }

  private String drawTerm() {
    return "s" + random.nextInt(100, 400) + "-".repeat(paddingLength);
  }

  private RecordKey drawKey() {
    return createKey(random.nextInt(KEY_COUNT));
  }

  private static RecordKey createKey(int number) {
    return RecordKey.of(RecordWriter.TABLE, "case-" + (100 + number));
  }

  private String readStoredText() {
    history.save();
    var text = new StringBuilder();
    try (StoreCursor rows = store.openCursor(StoreTable.STREAMS, new byte[0], null, false)) {
      while (rows.next()) {
        text.append(new String(rows.getKey(), ISO_8859_1));
        text.append(new String(rows.getValue(), ISO_8859_1));
      }
    }
    return text.toString();
  }

  /** A random query whose savepoint is the moment of its construction. */
  private final class ModelQuery {
    final TermSavepoint savepoint = new TermSavepoint(position, 0);
    final HitOrder order = HitOrder.values()[random.nextInt(3)];
    final Map<RecordKey, byte[]> firstTerms = new HashMap<>();
    final Where where;
    final TermQuery termQuery;

    ModelQuery() {
      Where range =
          Where.ALL.andRange(
              "status", "s" + random.nextInt(100, 200), "s" + random.nextInt(250, 450));
      where = random.nextInt(3) == 0 ? range.includeConflicts() : range;
      termQuery = createQuery().getTermQuery();
      for (int number = 0; number < KEY_COUNT; number++) {
        observeVersion(createKey(number), records.get(0, createKey(number)));
      }
    }

    void observeVersion(RecordKey key, CrdtRecord record) {
      boolean reverse = order == HitOrder.DESCENDING;
      firstTerms.computeIfAbsent(key, _ -> termQuery.findFirstTerm(record, reverse));
      if (where.includesConflicts()) {
        firstTerms.computeIfAbsent(key, _ -> termQuery.findFirstConflictingTerm(record, reverse));
      }
    }

    List<RecordKey> listExpectedKeys() {
      return firstTerms.entrySet().stream()
          .filter(entry -> termQuery.matches(records.get(0, entry.getKey())))
          .map(entry -> new IndexHit(entry.getValue(), 0, entry.getKey()))
          .sorted(order)
          .map(IndexHit::key)
          .toList();
    }

    void verifyPages() {
      List<RecordKey> keys = new ArrayList<>();
      IndexHit end = null;
      do {
        IndexPage page = RecordWriter.runTask(startPage(end, random.nextInt(20, 200)));
        page.getHits().forEach(hit -> keys.add(hit.key()));
        end = page.getEnd();
      } while (end != null);

      assertThat(keys).isEqualTo(listExpectedKeys());
    }

    IndexPage startPage(IndexHit after, int limit) {
      return createQuery().startPage(order, after, limit, List.of(savepoint));
    }

    IndexQuery createQuery() {
      return records.getIndexes().createQuery(INDEX, where, writer.getAllPartitions());
    }
  }
}
