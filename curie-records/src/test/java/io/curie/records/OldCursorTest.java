package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.protocol.CurieException;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of a query whose keys have moved so often that their history is in several extents. */
final class OldCursorTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("updated");

  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 16 << 20);
  private final RecordWriter writer = new RecordWriter(1);
  private final Random random = new Random(1);
  private long position;
  private int stepCount;

  @BeforeEach
  void openHistory() {
    RecordWriter.buildIndexes(records, INDEX);
    var bounds = new TermHistory.Bounds(16 << 20, 64 << 10);
    var _ = records.getIndexes().openHistory(0, bounds, () -> position, () -> false);
  }

  @ParameterizedTest(name = "moveCount={0}")
  @ValueSource(ints = {1, 4})
  void lastPageDoesNotSearchForEachKeyThatPassedTheCursor(int moveCount) {
    verifyLastPage(moveCount, this::writeValue);
  }

  @Test
  void lastPageBeyondTheCapacityOfItsFilterIsExact() {
    readLastPage(10_000, /* moveCount= */ 1, /* maxHeldBytes= */ 64 << 10, this::writeValue);
  }

  @Test
  void cursorExpiresFarBeyondTheCapacityOfItsFilter() {
    verifyExpiry(/* keyCount= */ 80_000, /* maxHeldBytes= */ 64 << 10, this::writeValue);
  }

  @Test
  void lastPageIsExactAfterManyAdditionsToSets() {
    readLastPage(
        /* keyCount= */ 60_000,
        /* moveCount= */ 1,
        /* maxHeldBytes= */ 1 << 20,
        (number, element) -> replaceElements(number, element, /* addsFirst= */ true));
  }

  /** Each set starts with a low and a high element, and gets one between them or above both. */
  @ParameterizedTest(name = "offset={0} hasRange={1}")
  @CsvSource({"100000, false", "100000, true", "300000, false"})
  void lastPageIsExactAfterAdditionsAlone(int offset, boolean hasRange) {
    for (int number = 0; number < 50_000; number++) {
      addElements(number, number, number + 200_000);
    }
    List<TermSavepoint> savepoints = List.of(new TermSavepoint(position, 0));
    Where where = hasRange ? Where.ALL.andRange("updated", 0, null) : Where.ALL;
    List<IndexHit> hits =
        RecordWriter.readPage(
            createQuery(Where.ALL.andRange("updated", 49_950, 50_000)),
            HitOrder.ASCENDING,
            null,
            100);
    for (int number = 0; number < 50_000; number++) {
      addElements(number, number + offset);
    }

    IndexPage page =
        RecordWriter.runTask(
            createQuery(where).startPage(HitOrder.ASCENDING, hits.getFirst(), 100, savepoints));

    assertThat(listKeys(page.getHits())).isEqualTo(listKeys(hits.subList(1, 50)));
  }

  @Test
  void laterRoundOfAPageRepeatsNoWorkOnTheHistory() {
    IntStream.range(0, 42_000).forEach(number -> writeValue(number, number));
    List<TermSavepoint> savepoints = List.of(new TermSavepoint(position, 0));
    Where unlisted = Where.ALL.andRange("updated", 40_000, null);
    IndexHit end =
        RecordWriter.readPage(createQuery(unlisted), HitOrder.ASCENDING, null, 1).getFirst();
    // The listed keys move between the remaining ones.
    IntStream.range(0, 40_000).forEach(number -> writeValue(number, 40_000 + random.nextInt(2000)));
    List<Integer> stepCounts = new ArrayList<>();

    for (int round = 0; round < 5; round++) {
      try (IndexPage page =
          createQuery(Where.ALL).startPage(HitOrder.ASCENDING, end, 256, savepoints)) {
        stepCount = 1;
        while (!page.step()) {
          stepCount++;
        }
        stepCounts.add(stepCount);
        end = page.getEnd();
      }
    }

    assertThat(stepCounts.getLast()).as("%s", stepCounts).isLessThan(stepCounts.getFirst() / 2);
  }

  @ParameterizedTest
  @EnumSource
  void pagesThatShareFiltersAreExactWhileKeysMoveAndPagesAreRepeated(HitOrder order) {
    int keyCount = 6000;
    IntStream.range(0, keyCount)
        .forEach(number -> writeValue(number, List.of(number, number + 0.5)));
    List<TermSavepoint> savepoints = List.of(new TermSavepoint(position, 0));
    List<IndexHit> expected = RecordWriter.readPage(createQuery(Where.ALL), order, null, keyCount);
    for (int count = 0; count < 3 * keyCount; count++) {
      moveRandomKey(keyCount);
    }

    for (int count = 0; count < 40; count++) {
      int start = random.nextInt(keyCount - 101);
      IndexPage page =
          RecordWriter.runTask(
              createQuery(Where.ALL).startPage(order, expected.get(start), 100, savepoints));

      assertThat(listKeys(page.getHits()))
          .isEqualTo(listKeys(expected.subList(start + 1, start + 101)));
      IntStream.range(0, 100).forEach(_ -> moveRandomKey(keyCount));
    }
  }

  private void moveRandomKey(int keyCount) {
    int number = random.nextInt(keyCount);
    switch (random.nextInt(3)) {
      case 0 -> writeValue(number, List.of(random.nextInt(keyCount)));
      case 1 -> writeValue(number, List.of(number + 0.5, random.nextInt(keyCount)));
      default -> writeValue(number, random.nextInt(keyCount));
    }
  }

  private void addElements(int keyNumber, Object... elements) {
    writer.write(records, createKey(keyNumber), Update.builder().add("updated", elements));
    position++;
  }

  @Test
  void lastPageNeedsFewStepsAfterRemovalsFromSets() {
    verifyLastPage(
        /* moveCount= */ 1,
        (number, element) -> replaceElements(number, element, /* addsFirst= */ false));
  }

  private void verifyLastPage(int moveCount, BiConsumer<Integer, Integer> termWriter) {
    readLastPage(10_000, moveCount, /* maxHeldBytes= */ 1 << 20, termWriter);
    // A step has the budget for 128 seeks or reads, and a search needs several.
    assertThat(stepCount).isLessThan(10_000 / 128);
  }

  private void verifyExpiry(
      int keyCount, long maxHeldBytes, BiConsumer<Integer, Integer> termWriter) {
    assertThatThrownBy(() -> readLastPage(keyCount, /* moveCount= */ 1, maxHeldBytes, termWriter))
        .isInstanceOfSatisfying(
            CurieException.class,
            e -> assertThat(Response.Failure.of(e)).isEqualTo(IndexQuery.STEP_LIMIT_EXCEEDED));
    assertThat(stepCount).isLessThan(MovedKeys.MAX_STEP_COUNT * 11 / 10);
  }

  /** Verifies the page's keys, and counts its steps in {@link #stepCount}. */
  private void readLastPage(
      int keyCount, int moveCount, long maxHeldBytes, BiConsumer<Integer, Integer> termWriter) {
    for (int number = 0; number < keyCount; number++) {
      termWriter.accept(number, number);
    }
    List<IndexHit> hits =
        RecordWriter.readPage(
            createQuery(Where.ALL.andRange("updated", keyCount - 50, null)),
            HitOrder.ASCENDING,
            null,
            100);
    List<TermSavepoint> savepoints = List.of(new TermSavepoint(position, 0));
    for (int number = 0; number < moveCount * keyCount; number++) {
      termWriter.accept(number % keyCount, keyCount + number);
    }

    IndexQuery query = createQuery(Where.ALL);
    query.setMemoryLimit(maxHeldBytes);
    try (IndexPage page = query.startPage(HitOrder.ASCENDING, hits.getFirst(), 100, savepoints)) {
      stepCount = 1;
      while (!page.step()) {
        stepCount++;
      }

      assertThat(listKeys(page.getHits())).isEqualTo(listKeys(hits.subList(1, 50)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void keysAreListedUnderTheirOldestMatchingVersion(HitOrder order) {
    verifyPages(order, Where.ALL.andRange("updated", 300, null), _ -> drawValue());
  }

  @ParameterizedTest
  @EnumSource
  void keysWithEditedSetsAreListedUnderTheirOldestMatchingVersion(HitOrder order) {
    Map<Integer, List<Integer>> sets = new HashMap<>();
    IntFunction<Object> editor =
        number -> {
          List<Integer> set = sets.computeIfAbsent(number, _ -> new ArrayList<>());
          if (random.nextInt(5) < set.size()) {
            set.remove(random.nextInt(set.size()));
          } else {
            set.add(random.nextInt(1000));
          }
          return List.copyOf(set);
        };
    verifyPages(order, Where.ALL, editor);
    verifyPages(order, Where.ALL.andRange("updated", 300, 800), editor);
  }

  private void verifyPages(HitOrder order, Where where, IntFunction<Object> values) {
    Map<RecordKey, List<CrdtRecord>> versions = new HashMap<>();
    for (int number = 0; number < 1000; number++) {
      versions.put(
          createKey(number), new ArrayList<>(List.of(writeValue(number, values.apply(number)))));
    }
    List<TermSavepoint> savepoints = List.of(new TermSavepoint(position + 2000, 0));
    for (int count = 0; count < 6000; count++) {
      int number = random.nextInt(1000);
      if (count < 2000) {
        versions.get(createKey(number)).clear();
      }
      versions.get(createKey(number)).add(writeValue(number, values.apply(number)));
    }
    var query = createQuery(where).getTermQuery();
    List<IndexHit> expected = new ArrayList<>();
    versions.values().removeIf(list -> !query.hasMatchingTerm(list.getLast()));
    versions.forEach(
        (key, list) ->
            list.stream()
                .map(record -> query.findFirstTerm(record, order == HitOrder.DESCENDING))
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(term -> expected.add(new IndexHit(term, 0, key))));
    expected.sort(order);

    List<IndexHit> hits = new ArrayList<>();
    IndexHit end = null;
    do {
      IndexPage page =
          RecordWriter.runTask(createQuery(where).startPage(order, end, 50, savepoints));
      hits.addAll(page.getHits());
      end = page.getEnd();
    } while (end != null);

    assertThat(listKeys(hits)).isEqualTo(listKeys(expected));
  }

  private Object drawValue() {
    return random.nextBoolean() ? random.nextInt(1000) : random.ints(3, 0, 1000).boxed().toList();
  }

  private CrdtRecord writeValue(int keyNumber, Object value) {
    CrdtRecord record =
        writer.write(records, createKey(keyNumber), Update.builder().set("updated", value));
    position++;
    return record;
  }

  /**
   * Replaces the key's initial elements, which start at {@code keyNumber}, in two updates. There
   * are two elements, because an addition would rewrite the posting of a single one with other
   * flags.
   */
  private void replaceElements(int keyNumber, int element, boolean addsFirst) {
    List<Update.Builder> updates = new ArrayList<>();
    updates.add(Update.builder().set("status", "open").add("updated", element, element + 0.5));
    if (element != keyNumber) {
      updates.add(Update.builder().remove("updated", keyNumber, keyNumber + 0.5));
    }
    for (Update.Builder update : addsFirst ? updates : updates.reversed()) {
      writer.write(records, createKey(keyNumber), update);
      position++;
    }
  }

  private IndexQuery createQuery(Where where) {
    return records.getIndexes().createQuery(INDEX, where, writer.getAllPartitions());
  }

  private static RecordKey createKey(int number) {
    return RecordKey.of(RecordWriter.TABLE, "case-" + number);
  }

  private static List<RecordKey> listKeys(List<IndexHit> hits) {
    return hits.stream().map(IndexHit::key).toList();
  }
}
