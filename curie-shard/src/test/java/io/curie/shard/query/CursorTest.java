package io.curie.shard.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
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

  /** The state after a long scope is cached, which must change no MAC. */
  @Test
  void macOfALongScopeIsThatOfItsBytes() {
    byte[] secret = new byte[32];
    var tokens = new Tokens(secret);
    for (int round = 0; round < 20; round++) {
      byte[] scope = new byte[100_000];
      scope[scope.length - 1] = (byte) (round / 2 % 6);
      byte[] payload = {(byte) round};
      byte[] input =
          new ByteWriter().writeInt(scope.length).writeRaw(scope).writeRaw(payload).toByteArray();

      assertThat(Hashing.hmacSha256(secret).hashBytes(input).asBytes())
          .startsWith(tokens.computeMac(scope, payload, payload.length));
    }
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
