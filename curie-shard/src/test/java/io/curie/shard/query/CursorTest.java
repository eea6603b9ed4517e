package io.curie.shard.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.records.IndexHit;
import io.curie.shard.replica.Tokens;
import io.curie.testing.DecoderFuzzer;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

final class CursorTest {
  private static final byte[] SCOPE = {1};

  private final PageCursor cursor =
      new PageCursor(
          BitSet.valueOf(new long[] {0xF0}),
          BitSet.valueOf(new long[] {0x0F}),
          new IndexHit(new byte[] {8, 'a', 0}, 2, RecordKey.of("cases", "k")));

  @Test
  void damagedPayloadFailsOnlyWithDeclaredExceptions() {
    DecoderFuzzer.fuzz(writer -> PageCursorCodec.encode(cursor, writer), PageCursorCodec::decode);
  }

  @Test
  void onlyTheUnchangedTokenIsAccepted() {
    var tokens = new Tokens(new byte[32]);
    var payload = new ByteWriter();
    PageCursorCodec.encode(cursor, payload);
    byte[] token = tokens.sign(SCOPE, payload);

    DecoderFuzzer.fuzz(
        writer -> writer.writeRaw(token),
        reader -> {
          byte[] input = reader.readRaw(reader.remaining());
          tokens.verify(SCOPE, input, "cursor is malformed");
          assertThat(input).isEqualTo(token);
        });
  }
}
