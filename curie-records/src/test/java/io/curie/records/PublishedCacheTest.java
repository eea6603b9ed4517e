package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.storage.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cached record gets joins and deltas until its revision ends. */
final class PublishedCacheTest {
  private static final RecordKey KEY = RecordKey.of(RecordWriter.TABLE, "case");

  private final MemoryStorage storage = new MemoryStorage();
  private final RecordStore records = new RecordStore(storage.openStore(Runnable::run), 8 << 20);
  private final RecordWriter writer = new RecordWriter(1);
  private int changeCount;

  @ParameterizedTest(name = "changes={0} isPublished={1} textLength={2}")
  @CsvSource({
    "join, true, 10",
    "join, false, 10",
    "join join, true, 10",
    "join delta, true, 10",
    "delta join delta join delta, true, 10",
    "join delta join, false, 10",
    "join, true, 20000",
    "join delta join, true, 20000"
  })
  void recordStaysCachedWithAllItsChanges(String changes, boolean isPublished, int textLength) {
    CrdtRecord current = records.get(0, KEY);
    current = records.apply(0, KEY, current, List.of(createDelta(current, textLength)));
    CrdtRecord prepared = current;
    for (String change : changes.split(" ", -1)) {
      if (change.equals("join")) {
        prepared = joinChange(prepared);
      } else {
        Delta delta = createDelta(current, 10);
        current = records.apply(0, KEY, records.getForUpdate(0, KEY), List.of(delta));
        prepared = prepared.apply(delta);
      }
    }
    records.getStore().checkpoint(() -> {});
    long startReadCount = storage.getReadRowCount();

    if (isPublished) {
      records.getPrepared().publish(0);
    } else {
      records.getPrepared().discard(0);
    }

    assertThat(records.get(0, KEY).toBytes())
        .isEqualTo((isPublished ? prepared : current).toBytes());
    assertThat(storage.getReadRowCount()).isEqualTo(startReadCount);
  }

  @Test
  void changeOfARecordThatAGetHasCachedLoadsItsHiddenVersion() {
    storage.setReadSlow(true);
    joinChange(CrdtRecord.EMPTY);
    records.getStore().checkpoint(() -> {});
    CrdtRecord current = records.get(0, KEY);
    long startReadCount = storage.getReadRowCount();
    assertThat(records.isInMemoryForUpdate(0, KEY)).isFalse();

    records.loadForUpdate(0, List.of(KEY), () -> {});
    records.apply(0, KEY, current, List.of(createDelta(current, 10)));

    assertThat(storage.getReadRowCount()).isEqualTo(startReadCount);
  }

  @Test
  void changeOfOnlyTheHiddenVersionStoresNoBorrowedBuffer() {
    RecordKey otherKey = RecordKey.of(RecordWriter.TABLE, "other");
    CrdtRecord current = writer.write(records, KEY, Update.builder().set("name", "first"));
    CrdtRecord other = records.get(1, otherKey);
    records.apply(
        1,
        otherKey,
        other,
        List.of(
            writer.evaluate(other, Mutation.of(Update.builder().set("name", "other").build()))));
    CrdtRecord borrowed = records.borrowForUpdate(0, KEY);
    CrdtRecord prepared = joinChange(current);
    // A removal of format version 5 would also add an entry to the visible version.
    var unset =
        new Mutation.Edit(
            Update.builder().unset("field1").build().edits(),
            false,
            Requirement.NONE,
            Mutation.Protection.NONE,
            Mutation.Rules.VERSION_4);
    Delta removal = writer.evaluate(prepared, unset);

    records.merge(0, KEY, borrowed, List.of(removal), null);
    var _ = records.borrowForUpdate(1, otherKey);
    records.getStore().checkpoint(() -> {});

    var reopened = new RecordStore(storage.openStore(Runnable::run), 8 << 20);
    assertThat(reopened.get(0, KEY).toBytes()).isEqualTo(current.toBytes());
  }

  private CrdtRecord joinChange(CrdtRecord prepared) {
    CrdtRecord source = prepared.apply(createDelta(prepared, 10));
    VersionVector known = prepared.getFrontier();
    var join = new RecordJoin(known, source.diff(known).toBytes(), source.getFrontier());
    records.getPrepared().join(0, changeCount, new KeyedJoin(KEY, join), JoinPlans.NONE, 0);
    return join.applyTo(prepared);
  }

  private Delta createDelta(CrdtRecord record, int textLength) {
    Update update = Update.builder().set("field" + ++changeCount, "x".repeat(textLength)).build();
    return writer.evaluate(record, Mutation.of(update));
  }
}
