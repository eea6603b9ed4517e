package io.curie.shard.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ScanSegment;
import org.junit.jupiter.api.Test;

final class FeedCursorTest {
  @Test
  void cursorOfAnEarlierReleaseMayHaveShownAnyEpochOfItsIncarnation() {
    int actor = 1;
    ByteWriter payload =
        new ByteWriter().writeInt(actor).writeVarInt(0).writeBoolean(false).writeLong(0);

    FeedCursor moved = FeedCursor.decode(new ByteReader(payload.toByteArray())).moveTo(2, true);

    assertThat(moved.shownEpochs().get(actor)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void movedCursorOfAnEarlierReleaseMayHaveShownAnyEpochOfItsFormerIncarnation() {
    int formerActor = 1;
    ByteWriter payload =
        new ByteWriter().writeInt(2).writeVarInt(0).writeBoolean(false).writeLong(0);
    FeedCursorExtensionCodec.encode(
        FeedCursor.Extension.createInitial(
            ScanSegment.WHOLE_TABLE, VersionVector.EMPTY.with(formerActor, 5)),
        payload);

    FeedCursor cursor = FeedCursor.decode(new ByteReader(payload.toByteArray()));

    assertThat(cursor.shownEpochs().get(formerActor)).isEqualTo(Long.MAX_VALUE);
  }
}
