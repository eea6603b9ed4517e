package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static io.curie.records.RecordWriter.defineIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@link IndexModelTest} also checks the filters while versions are prepared and published. */
final class TermFiltersTest {
  private static final int RECORD_COUNT = 20_000;
  private static final IndexDefinition INDEX = defineIndex("patient", "ward");
  private static final IndexDefinition WARD_INDEX = defineIndex("ward");
  private static final IndexPrefix PATIENT = new IndexPrefix(INDEX, 1);

  private final RecordWriter writer = new RecordWriter(/* partitionCount= */ 1);
  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 20);
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private TermFilters filters = new TermFilters(records.getIndexes(), 1 << 20, steps::add);

  @BeforeEach
  void loadRecords() {
    RecordWriter.buildIndexes(records, INDEX, WARD_INDEX);
    IntStream.range(0, RECORD_COUNT).forEach(this::writePatient);
  }

  @Test
  void filterPassesEveryTermUntilItsScanEnds() {
    filters.openProbe(PATIENT);
    int stepCount = 0;
    for (; !steps.isEmpty(); stepCount++) {
      assertThat(countPassed(0, 2 * RECORD_COUNT)).isEqualTo(2 * RECORD_COUNT);
      steps.remove().run();
    }

    assertThat(stepCount).isGreaterThan(1);
    assertThat(countPassed(0, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    assertThat(countPassed(RECORD_COUNT, 2 * RECORD_COUNT)).isLessThan(RECORD_COUNT / 50);
  }

  @Test
  void filterHasTheTermsThatWereAddedBehindItsScan() {
    filters.openProbe(PATIENT);
    steps.remove().run();

    IntStream.range(-100, 0).forEach(this::writePatient);
    finishScan(PATIENT);

    assertThat(countPassed(-100, RECORD_COUNT)).isEqualTo(RECORD_COUNT + 100);
  }

  /** A publication changes no posting, so the filter must have the terms before it. */
  @Test
  void filterHasTheTermsOfPreparedRecords() {
    preparePatient(-1, /* joinNumber= */ 1);
    finishScan(PATIENT);
    preparePatient(-2, /* joinNumber= */ 2);

    records.getPrepared().publish(0);

    assertThat(countPassed(-2, 0)).isEqualTo(2);
  }

  @Test
  void overflowPostingPassesEveryTerm() {
    finishScan(PATIENT);

    writer.write(
        records,
        RecordKey.of(TABLE, "overflow"),
        Update.builder().set("patient", List.of(-1, "x".repeat(9000))));

    assertThat(countPassed(-100, 0)).isEqualTo(100);
  }

  @Test
  void filterGrowsWithItsIndex() {
    finishScan(PATIENT);
    long initialBytes = filters.getSizeBytes();

    IntStream.range(RECORD_COUNT, 3 * RECORD_COUNT).forEach(this::writePatient);
    finishScan(PATIENT);

    assertThat(filters.getSizeBytes()).isGreaterThan(initialBytes);
    assertThat(countPassed(0, 3 * RECORD_COUNT)).isEqualTo(3 * RECORD_COUNT);
    assertThat(countPassed(-RECORD_COUNT, 0)).isLessThan(RECORD_COUNT / 50);
  }

  @Test
  void filterOfFewTermsIsSmall() {
    finishScan(new IndexPrefix(WARD_INDEX, 1));

    assertThat(filters.getSizeBytes()).isLessThan(100);
  }

  @Test
  void filtersShareTheirMemoryAndKeepAllTerms() {
    filters = new TermFilters(records.getIndexes(), 16 << 10, steps::add);

    finishScan(PATIENT);
    finishScan(new IndexPrefix(INDEX, 2));

    assertThat(filters.getSizeBytes()).isLessThanOrEqualTo(16 << 10);
    assertThat(countPassed(0, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    assertThat(steps).isEmpty();
  }

  @Test
  void dropOfAnIndexEndsItsScan() {
    filters.openProbe(PATIENT);

    RecordWriter.buildIndexes(records, WARD_INDEX);
    steps.remove().run();

    assertThat(filters.getSizeBytes()).isZero();
    finishScan(new IndexPrefix(WARD_INDEX, 1));
    assertThat(filters.getSizeBytes()).isPositive();
  }

  private void writePatient(int patient) {
    writer.write(
        records,
        RecordKey.of(TABLE, "case" + patient),
        Update.builder().set("patient", patient).set("ward", Math.floorMod(patient, 5)));
  }

  private void preparePatient(int patient, long joinNumber) {
    Mutation mutation = Mutation.of(Update.builder().set("patient", patient).build());
    CrdtRecord source = writer.mutate(CrdtRecord.EMPTY, CrdtRecord.EMPTY, mutation);
    var join =
        new RecordJoin(
            VersionVector.EMPTY, source.diff(VersionVector.EMPTY).toBytes(), source.getFrontier());
    var keyedJoin = new KeyedJoin(RecordKey.of(TABLE, "case" + patient), join);
    records.getPrepared().join(0, joinNumber, keyedJoin, JoinPlans.NONE, 0);
  }

  private void finishScan(IndexPrefix prefix) {
    filters.openProbe(prefix);
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
  }

  private long countPassed(int firstPatient, int endPatient) {
    LongPredicate probe = filters.openProbe(PATIENT);
    return IntStream.range(firstPatient, endPatient)
        .filter(patient -> probe.test(PATIENT.computeHash(Where.equal("patient", patient))))
        .count();
  }
}
