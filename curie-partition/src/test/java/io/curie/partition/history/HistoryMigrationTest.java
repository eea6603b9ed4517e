package io.curie.partition.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.migration.PartitionMigration;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.records.RecordStore;
import io.curie.storage.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HistoryMigrationTest {
  @Test
  void gapOfVersion4IsAMissingRange() {
    var gap = new HistoryGap(2, 5, 9);
    byte[] stored =
        new ByteWriter()
            .writeVarInt(7)
            .writeList(List.of(gap), HistoryGapCodec::encode)
            .toByteArray();
    var converted = new ByteWriter();

    PartitionMigration.convertHistory(new ByteReader(stored), converted);

    assertThat(HistoryLogSavedCodec.decode(new ByteReader(converted.toByteArray())))
        .isEqualTo(
            new HistoryLog.Saved(
                7,
                List.of(gap),
                List.of(new MissingHistory.Entry(gap, List.of(), HistoryIndex.NO_DAY, JobSet.ALL)),
                null,
                /* version4Actors= */ List.of(2),
                /* hiddenRowsDay= */ 0));
  }

  @Test
  void gapOfVersion4IsLostOnlyIfItsActorIsRetiredAfterTheUpgrade() {
    var records = new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 16);
    var listener =
        new HistoryLog.Listener() {
          @Override
          public void onRowChanged(RecordKey rowKey) {}

          @Override
          public void onErasedRows(RecordKey key) {}
        };
    var history = new HistoryLog(records, 0, listener, null);
    history.recordCatchUp(
        1, VersionVector.EMPTY, VersionVector.EMPTY.with(1, 9).with(2, 9), List.of());
    var retired = new HistoryGap(1, 0, 9);
    var live = new HistoryGap(2, 0, 9);
    assertThat(history.listVersion4Gaps()).containsExactly(retired, live);

    history.endPull(retired, null, JobSet.ALL, /* isFinal= */ false, null, HistoryIndex.NO_DAY);
    history.endPull(live, live, JobSet.ALL, /* isFinal= */ false, null, HistoryIndex.NO_DAY);

    assertThat(history.listVersion4Gaps()).isEmpty();
    assertThat(history.listGaps()).hasSize(2);
    assertThat(history.listMissingRanges()).containsExactly(live);
  }
}
