package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Condition;
import io.curie.protocol.Grouping;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Conditions that test each value in their range, on fields with several values. */
final class TestedValuesTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("values");

  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 8 << 20);
  private final RecordWriter writer = new RecordWriter(4);

  @Test
  void similarSortsARecordByItsFirstSimilarName() {
    RecordWriter.buildIndexes(records, INDEX);
    writeValues("smith", "smith");
    writeValues("smythe", "adams", "smythe");
    writeValues("smyth", "smyth", "young");
    Where where = Where.ALL.and("values", new Condition.Similar("smyth", 1));

    assertThat(listKeys(where, HitOrder.ASCENDING)).containsExactly("smith", "smyth", "smythe");
    assertThat(listKeys(where, HitOrder.DESCENDING)).containsExactly("smythe", "smyth", "smith");
  }

  @Test
  void listingOfAGroupIgnoresValuesOutsideTheCountsRange() {
    CrdtRecord record = writeValues("case", 4, 12);
    Grouping bands = Grouping.ofBands("values", 0, 10);
    Where range = Where.ALL.andRange("values", 6, null);
    var terms = new IndexTerms(INDEX.fields());

    for (Where where : List.of(range, range.includeConflicts())) {
      for (int group : List.of(0, 10)) {
        Where listing =
            where.andFilter(Where.ALL.and("values", bands.createCondition(Value.of(group))));
        assertThat(terms.createQuery(listing).matches(record)).isEqualTo(group == 10);
      }
    }
  }

  private CrdtRecord writeValues(String key, Object... values) {
    return writer.write(records, RecordKey.of(TABLE, key), Update.builder().add("values", values));
  }

  private List<String> listKeys(Where where, HitOrder order) {
    IndexQuery query = records.getIndexes().createQuery(INDEX, where, writer.getAllPartitions());
    return RecordWriter.readPage(query, order, null, 10).stream()
        .map(hit -> hit.key().getKey())
        .toList();
  }
}
