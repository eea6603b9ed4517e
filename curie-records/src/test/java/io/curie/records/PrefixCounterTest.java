package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts over many leaves, whose summaries outlive changes but not the rewrite of a block. */
final class PrefixCounterTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("disease", "status");
  private static final int RECORD_COUNT = 20_000;
  private static final int ALL_DISEASES = -1;

  private record Case(long disease, List<Long> statuses) {}

  private final Store store = new MemoryStorage().openStore(Runnable::run);
  private final RecordStore records = new RecordStore(store, 1 << 20);
  private final RecordWriter writer = new RecordWriter(4);
  private final Map<Integer, Case> cases = new HashMap<>();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {3, 200, 5000})
  void countsEqualTheModelWhileRecordsChange(int diseaseCount) {
    RecordWriter.buildIndexes(records, INDEX);
    for (int id = 0; id < RECORD_COUNT; id++) {
      writeCase(id, new Case(random.nextInt(diseaseCount), List.of(random.nextLong(4))));
    }
    for (int round = 0; round < 30; round++) {
      long disease = random.nextInt(diseaseCount);
      // This empties a group that the blocks still have. Later rounds also add flagged postings.
      List<Long> statuses = round < 20 ? List.of(4L + round) : List.of(1L, 2L);
      for (int id = 0; id < RECORD_COUNT; id++) {
        if (cases.get(id).equals(new Case(disease, List.of(round % 4L)))
            || random.nextInt(2000) == 0) {
          writeCase(id, new Case(disease, statuses));
        }
      }
      verifyCounts(disease, "status");
      verifyCounts(ALL_DISEASES, round % 6 < 3 ? "status" : "disease");
      if (round % 5 == 0) {
        RecordWriter.flushIndexes(records);
      }
    }
  }

  private void verifyCounts(long disease, String groupField) {
    List<Case> matches =
        cases.values().stream()
            .filter(each -> disease == ALL_DISEASES || each.disease() == disease)
            .toList();
    Map<Long, Long> expected = new HashMap<>();
    for (Case match : matches) {
      List<Long> groups = groupField.equals("status") ? match.statuses() : List.of(match.disease());
      groups.forEach(group -> expected.merge(group, 1L, Long::sum));
    }

    Where where = disease == ALL_DISEASES ? Where.ALL : Where.equal("disease", disease);
    IndexCount count =
        RecordWriter.runCount(
            records.getIndexes().createQuery(INDEX, where, writer.getAllPartitions()),
            List.of(new Grouping(FieldPath.of(groupField), null)));

    Map<Long, Long> actual = new HashMap<>();
    count
        .getGroups()
        .forEach((group, size) -> actual.put(IndexTerms.decodeGroup(group).asLong(), size));
    assertThat(actual).isEqualTo(expected);
    assertThat(count.getTotal()).isEqualTo(matches.size());
  }

  /** Long keys give the index more leaves than one step visits. */
  private void writeCase(int id, Case written) {
    cases.put(id, written);
    writer.write(
        records,
        RecordKey.of(TABLE, id + "x".repeat(60)),
        Update.builder().set("disease", written.disease()).set("status", written.statuses()));
  }
}
