package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.IndexTerms;
import io.curie.crdt.NumberSummary;
import io.curie.crdt.RecordKey;
import io.curie.protocol.DateBucket;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Weekly counts, aggregates and pages of timestamps over many leaves, while records change. */
final class CellCounterTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("time", "dose");
  private static final int RECORD_COUNT = 8000;

  private record Case(String time, long dose) {}

  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 20);
  private final RecordWriter writer = new RecordWriter(4);
  private final Map<RecordKey, Case> cases = new HashMap<>();
  private final Random random = new Random(1);

  @Test
  void countsEqualTheModelWhileRecordsChange() {
    RecordWriter.buildIndexes(records, INDEX);
    IntStream.range(0, RECORD_COUNT).forEach(id -> writeCase(id, random.nextInt(3)));
    for (int round = 0; round < 24; round++) {
      if (round % 5 == 0) {
        RecordWriter.flushIndexes(records);
      }
      random.ints(40, 1, RECORD_COUNT).forEach(id -> writeCase(id, random.nextInt(3)));
      writeCase(0, 100 - round); // A block still has the former maximum.
      BitSet partitions = writer.getAllPartitions();
      partitions.set(1, round % 3 != 0);
      verifyCount(
          partitions,
          round % 2 == 0 ? "" : drawTime(),
          round % 4 < 2 ? FieldPath.of("dose") : null);
    }
  }

  @Test
  void repeatedSumOfDistinctNumbersReadsOnlyTheChangedLeaves() {
    RecordWriter.buildIndexes(records, INDEX);
    IntStream.range(0, RECORD_COUNT).forEach(id -> writeCase(id, random.nextLong(1L << 40)));
    RecordWriter.flushIndexes(records);
    int firstStepCount = countSumSteps();
    random.ints(3, 0, RECORD_COUNT).forEach(id -> writeCase(id, -id));

    assertThat(countSumSteps()).isLessThanOrEqualTo(firstStepCount / 4);
    verifyCount(writer.getAllPartitions(), "", FieldPath.of("dose"));
  }

  @Test
  void repeatedPageOfTheNullGroupSkipsTheLeavesWithoutAMatch() {
    RecordWriter.buildIndexes(records, INDEX);
    for (int id = 0; id < 4 * RECORD_COUNT; id++) {
      writeCase(id, Instant.ofEpochSecond(60L * id) + (id % 10_000 == 0 ? "?" : ""), 0);
    }
    RecordWriter.flushIndexes(records);
    int firstStepCount = verifyNullGroup(HitOrder.ASCENDING, writer.getAllPartitions());
    assertThat(verifyNullGroup(HitOrder.ASCENDING, writer.getAllPartitions()))
        .isLessThanOrEqualTo(3)
        .isLessThan(firstStepCount);
  }

  @Test
  void nullGroupEqualsTheModelWhileRecordsChange() {
    RecordWriter.buildIndexes(records, INDEX);
    IntStream.range(0, RECORD_COUNT).forEach(id -> writeCase(id, 0));
    for (int round = 0; round < 24; round++) {
      if (round % 5 == 0) {
        RecordWriter.flushIndexes(records);
      }
      random.ints(40, 0, RECORD_COUNT).forEach(id -> writeCase(id, 0));
      writeCase(round % 7, drawTime() + "?", 0);
      BitSet partitions = writer.getAllPartitions();
      partitions.set(1, round % 4 != 0);
      verifyNullGroup(HitOrder.values()[round % HitOrder.values().length], partitions);
    }
  }

  /** Returns the number of steps that the page took. */
  private int verifyNullGroup(HitOrder order, BitSet partitions) {
    Where where =
        Where.ALL.and(
            "time", Grouping.of("time", DateBucket.WEEK).createCondition(Value.from(null)));
    IndexQuery query = records.getIndexes().createQuery(INDEX, where, partitions);
    query.switchToSnapshot();
    int stepCount = 1;
    try (IndexPage page = query.startPage(order, null, RECORD_COUNT)) {
      while (!page.step()) {
        stepCount++;
      }
      assertThat(page.getHits())
          .map(IndexHit::key)
          .containsExactlyInAnyOrderElementsOf(
              cases.keySet().stream()
                  .filter(key -> partitions.get(writer.getPartition(key)))
                  .filter(key -> cases.get(key).time().endsWith("?"))
                  .toList());
    }
    return stepCount;
  }

  private int countSumSteps() {
    IndexQuery query =
        records.getIndexes().createQuery(INDEX, Where.ALL, writer.getAllPartitions());
    query.switchToSnapshot();
    int stepCount = 1;
    try (IndexCount count = query.startCount(List.of(), FieldPath.of("dose"), null, random)) {
      while (!count.step()) {
        stepCount++;
      }
      assertThat(count.getNumbers().sum().longValueExact())
          .isEqualTo(cases.values().stream().mapToLong(Case::dose).sum());
    }
    return stepCount;
  }

  private void verifyCount(BitSet partitions, String start, FieldPath aggregatedField) {
    Map<Value, LongSummaryStatistics> expected = new HashMap<>();
    cases.forEach(
        (key, each) -> {
          if (partitions.get(writer.getPartition(key)) && each.time().compareTo(start) >= 0) {
            expected
                .computeIfAbsent(
                    Value.from(DateBucket.WEEK.findLabel(each.time())),
                    _ -> new LongSummaryStatistics())
                .accept(each.dose());
          }
        });
    IndexCount count =
        RecordWriter.runTask(
            records
                .getIndexes()
                .createQuery(INDEX, Where.ALL.andRange("time", start, null), partitions)
                .startCount(
                    List.of(Grouping.of("time", DateBucket.WEEK)), aggregatedField, null, random));

    assertThat(count.getGroups()).hasSameSizeAs(expected);
    count
        .getGroups()
        .forEach(
            (group, size) -> {
              LongSummaryStatistics doses = expected.get(IndexTerms.decodeGroup(group));
              assertThat(size).isEqualTo(doses.getCount());
              if (aggregatedField != null) {
                NumberSummary numbers = count.getGroupCounts().getNumbers(group);
                assertThat(List.of(numbers.sum(), numbers.min(), numbers.max()))
                    .map(BigDecimal::longValueExact)
                    .containsExactly(doses.getSum(), doses.getMin(), doses.getMax());
              }
            });
  }

  /** Mostly unique timestamps, with a date that fills several leaves, and free text among them. */
  private String drawTime() {
    String time =
        Instant.parse("2027-01-01T00:00:00Z").plusSeconds(random.nextInt(3_000_000)).toString();
    return random.nextInt(5) == 0 ? "2027-01-12" : random.nextInt(500) == 0 ? time + "?" : time;
  }

  private void writeCase(int id, long dose) {
    writeCase(id, drawTime(), dose);
  }

  private void writeCase(int id, String time, long dose) {
    var key = RecordKey.of(RecordWriter.TABLE, id + "x".repeat(60));
    cases.put(key, new Case(time, dose));
    writer.write(
        records, key, Update.builder().set("time", cases.get(key).time()).set("dose", dose));
  }
}
