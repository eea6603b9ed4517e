package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages in a partition whose {@link OverflowValues} exceed the size of its term history. */
final class OverflowHistoryTest {
  private static final IndexDefinition STATUS_INDEX = RecordWriter.defineIndex("status");
  private static final IndexDefinition TEXT_INDEX = RecordWriter.defineIndex("text");

  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 16 << 20);
  private final RecordWriter writer = new RecordWriter(1);
  private final Random random = new Random(1);
  private long position;

  @BeforeEach
  void openHistory() {
    RecordWriter.buildIndexes(records, STATUS_INDEX, TEXT_INDEX);
    var bounds = new TermHistory.Bounds(16 << 20, 64 << 10);
    var _ = records.getIndexes().openHistory(0, bounds, () -> position, () -> false);
  }

  @Test
  void cursorOutlivesRewritesOfALongTextInAnotherIndex() {
    verifyOrderAcrossRewrites("text");
  }

  @Test
  void cursorOutlivesRewritesOfALongUnindexedText() {
    verifyOrderAcrossRewrites("unindexed");
  }

  @Test
  void newCursorKeepsAMovedOverflowingRecordAfterManyRewrites() {
    writeValue("first", "text", "x".repeat(9000));
    writeValue("second", "text", "y");
    rewriteText("text", /* writeCount= */ 1000, /* textLength= */ 9000);
    var savepoint = new TermSavepoint(position, 0);
    writeValue("first", "text", "z".repeat(9000));

    assertThat(listKeys(TEXT_INDEX, savepoint)).containsExactly("note", "first", "second");
  }

  private void verifyOrderAcrossRewrites(String field) {
    writeValue("first", "status", "a");
    writeValue("second", "status", "b");
    var savepoint = new TermSavepoint(position, 0);
    writeValue("first", "status", "c");
    rewriteText(field, /* writeCount= */ 120, /* textLength= */ 100_000);

    assertThat(listKeys(STATUS_INDEX, savepoint)).containsExactly("first", "second");
  }

  private void rewriteText(String field, int writeCount, int textLength) {
    var bytes = new byte[textLength / 2];
    for (int count = 0; count < writeCount; count++) {
      random.nextBytes(bytes);
      writeValue("note", field, HexFormat.of().formatHex(bytes));
    }
  }

  private void writeValue(String key, String field, String value) {
    writer.write(
        records, RecordKey.of(RecordWriter.TABLE, key), Update.builder().set(field, value));
    position++;
  }

  private List<String> listKeys(IndexDefinition index, TermSavepoint savepoint) {
    IndexQuery query =
        records.getIndexes().createQuery(index, Where.ALL, writer.getAllPartitions());
    IndexPage page =
        RecordWriter.runTask(query.startPage(HitOrder.ASCENDING, null, 10, List.of(savepoint)));
    return page.getHits().stream().map(hit -> hit.key().getKey()).toList();
  }
}
