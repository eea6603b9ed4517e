package io.curie.partition.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.migration.PartitionMigration;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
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
                null));
  }
}
