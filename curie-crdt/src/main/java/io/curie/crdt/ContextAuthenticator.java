package io.curie.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import java.util.Arrays;

/**
 * Converts contexts to and from the tokens that clients hold: the encoded context, followed by a
 * SipHash-2-4 tag over the record's key and the context. A forged context could remove writes that
 * its holder never read, or falsify a counter. Thread-safe.
 */
public final class ContextAuthenticator {
  private final HashFunction sipHash;

  public ContextAuthenticator(byte[] clusterSecret) {
    var derivedKey =
        new ByteReader(Hashing.hmacSha256(clusterSecret).hashString("context", UTF_8).asBytes());
    sipHash = Hashing.sipHash24(derivedKey.readLong(), derivedKey.readLong());
  }

  /** Returns the opaque token of {@code context}. */
  public byte[] sign(RecordKey key, ReadContext context) {
    var writer = new ByteWriter(256);
    key.encode(writer);
    int tokenOffset = writer.size();
    context.encode(writer);
    writer.writeLong(computeTag(writer));
    return Arrays.copyOfRange(writer.array(), tokenOffset, writer.size());
  }

  /**
   * Returns the context in {@code token}.
   *
   * @throws CurieException unless {@link #sign} returned {@code token} for {@code key}
   */
  public ReadContext verify(RecordKey key, byte[] token) {
    int contextLength = token.length - Long.BYTES;
    if (contextLength > 0 && token[0] == Formats.VERSION) {
      var writer = new ByteWriter(256);
      key.encode(writer);
      writer.writeRaw(token, 0, contextLength);
      if (computeTag(writer) == new ByteReader(token, contextLength, Long.BYTES).readLong()) {
        return ReadContext.decode(new ByteReader(token, 0, contextLength));
      }
    }
    throw CurieException.invalidRequest("context is not from a read of this record");
  }

  private long computeTag(ByteWriter message) {
    return sipHash.hashBytes(message.array(), 0, message.size()).asLong();
  }
}
