package io.curie.records;

import static io.curie.records.RecordWriter.defineIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.storage.MemoryStorage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class IndexBuildTest {
  private static final int RECORD_COUNT = 3000;

  private final RecordWriter writer = new RecordWriter(3);
  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 20_000);
  private int readCount;

  @BeforeEach
  void writeRecords() {
    for (int index = 0; index < RECORD_COUNT; index++) {
      writer.write(
          records,
          RecordKey.of(RecordWriter.TABLE, "k" + index),
          Update.builder().set("a", index).set("b", index % 7).set("c", -index));
    }
  }

  @Test
  void indexesThatStartTogetherBecomeReadyInOneStep() {
    List<IndexDefinition> definitions = List.of(defineIndex("a"), defineIndex("b"));
    records.getIndexes().setDefinitions(definitions);

    while (!runStep()) {
      assertThat(definitions).noneMatch(records.getIndexes()::isReady);
    }

    assertThat(readCount).isGreaterThan(1);
    definitions.forEach(this::assertConsistent);
  }

  @Test
  void laterIndexDoesNotDelayARunningBuild() {
    records.getIndexes().setDefinitions(List.of(defineIndex("a"), defineIndex("b")));
    runStep();
    records.getIndexes().setDefinitions(List.of(defineIndex("b"), defineIndex("c")));

    while (!records.getIndexes().isReady(defineIndex("b"))) {
      runStep();
    }

    assertThat(records.getIndexes().isReady(defineIndex("c"))).isFalse();
    RecordWriter.buildIndexes(records, defineIndex("b"), defineIndex("c"));
    List.of(defineIndex("b"), defineIndex("c")).forEach(this::assertConsistent);
  }

  private boolean runStep() {
    records.getIndexes().loadBuildStep(this::runRead, () -> {});
    return records.getIndexes().buildStep();
  }

  private <T> void runRead(Supplier<T> read, Consumer<T> onRead) {
    readCount++;
    onRead.accept(read.get());
  }

  private void assertConsistent(IndexDefinition definition) {
    assertThat(RecordWriter.runCheck(records, definition, writer.getAllPartitions()).isConsistent())
        .isTrue();
  }
}
