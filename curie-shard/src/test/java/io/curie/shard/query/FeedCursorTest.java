package io.curie.shard.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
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
}
