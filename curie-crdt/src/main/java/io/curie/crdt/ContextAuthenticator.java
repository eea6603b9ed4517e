package io.curie.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Converts contexts to and from the tokens that clients hold. A forged context could remove writes
 * that its holder never read, or falsify a counter, so a token ends with a SipHash-2-4 MAC of the
 * record's key and the context. Tokens appear in URLs, and a guessed value could be tested against
 * its fingerprint, so the context is encrypted with AES-CTR; as in SIV mode, the MAC provides the
 * IV. Thread-safe.
 *
 * <pre>
 * token           = 2 long(entity tag) encrypted(context) long(MAC)
 * version 1 token = context long(MAC)
 * </pre>
 */
public final class ContextAuthenticator {
  public static final int ENTITY_TAG_BYTES = Long.BYTES;

  private static final int CONTEXT_OFFSET = 1 + ENTITY_TAG_BYTES;

  private final HashFunction sipHash;
  private final SecretKeySpec cipherKey;
  private final Cipher cipher;
  private final @Nullable ContextAuthenticator alternate;

  public ContextAuthenticator(byte[] clusterSecret) {
    this(clusterSecret, null);
  }

  /** Signs with {@code clusterSecret}, and also accepts tokens of {@code alternateSecret}. */
  public ContextAuthenticator(byte[] clusterSecret, byte @Nullable [] alternateSecret) {
    alternate = alternateSecret == null ? null : new ContextAuthenticator(alternateSecret);
    var derivedKey =
        new ByteReader(Hashing.hmacSha256(clusterSecret).hashString("context", UTF_8).asBytes());
    sipHash = Hashing.sipHash24(derivedKey.readLong(), derivedKey.readLong());
    cipherKey = new SecretKeySpec(derivedKey.readRaw(derivedKey.remaining()), "AES");
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no AES-CTR", e);
    }
  }

  /** Returns the opaque token of {@code context}. */
  public byte[] sign(RecordKey key, ReadContext context) {
    var message = new ByteWriter(512);
    key.encode(message);
    int contextOffset = message.size();
    context.encode(message);
    int contextLength = message.size() - contextOffset;
    byte[] token =
        new ByteWriter(CONTEXT_OFFSET + contextLength + Long.BYTES)
            .writeByte(ReadContext.VERSION)
            .writeLong(context.getStateDigest() ^ hashKey(key))
            .writeRaw(message.array(), contextOffset, contextLength)
            .writeLong(computeMac(message))
            .toByteArray();
    applyKeystream(token);
    return token;
  }

  /**
   * Returns the context in {@code token}.
   *
   * @throws CurieException unless {@link #sign} returned {@code token} for {@code key}
   */
  public ReadContext verify(RecordKey key, byte[] token) {
    if (token.length > CONTEXT_OFFSET + Long.BYTES) {
      boolean isEncrypted = token[0] == ReadContext.VERSION;
      byte[] plaintext = token.clone();
      if (isEncrypted) {
        applyKeystream(plaintext);
      }
      int offset = isEncrypted ? CONTEXT_OFFSET : 0;
      int length = token.length - offset - Long.BYTES;
      var message = new ByteWriter(512);
      key.encode(message);
      message.writeRaw(plaintext, offset, length);
      if (computeMac(message) == readLong(token, offset + length)) {
        ReadContext context = ReadContext.decode(new ByteReader(plaintext, offset, length));
        if (!isEncrypted || readLong(token, 1) == (context.getStateDigest() ^ hashKey(key))) {
          return context;
        }
      }
    }
    if (alternate != null) {
      return alternate.verify(key, token);
    }
    throw CurieException.invalidRequest("context is not from a read of this record");
  }

  /** Returns the part of {@code token} that changes only with the record, in any site. */
  public static byte[] getEntityTag(byte[] token) {
    return Arrays.copyOfRange(Arrays.copyOf(token, CONTEXT_OFFSET), 1, CONTEXT_OFFSET);
  }

  /**
   * Returns a context that is valid only with {@code require=unchanged}. It needs no MAC, because
   * it permits no more than an overwrite does.
   */
  public static ReadContext parseEntityTag(RecordKey key, byte[] entityTag) {
    return ReadContext.ofStateDigest(readLong(entityTag, 0) ^ hashKey(key));
  }

  /** Encrypts or decrypts the context in {@code token}, in place. */
  private synchronized void applyKeystream(byte[] token) {
    int macOffset = token.length - Long.BYTES;
    var iv = new ByteWriter(2 * Long.BYTES);
    iv.writeRaw(token, macOffset, Long.BYTES).writeRaw(token, 1, ENTITY_TAG_BYTES);
    try {
      cipher.init(Cipher.ENCRYPT_MODE, cipherKey, new IvParameterSpec(iv.array(), 0, iv.size()));
      cipher.doFinal(token, CONTEXT_OFFSET, macOffset - CONTEXT_OFFSET, token, CONTEXT_OFFSET);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR rejected its key or IV", e);
    }
  }

  private long computeMac(ByteWriter message) {
    return sipHash.hashBytes(message.array(), 0, message.size()).asLong();
  }

  /** Dots are unique only within a partition, so two records can have the same state digest. */
  private static long hashKey(RecordKey key) {
    return Hashing.farmHashFingerprint64().hashBytes(key.toBytes()).asLong();
  }

  private static long readLong(byte[] bytes, int offset) {
    return new ByteReader(bytes, offset, Long.BYTES).readLong();
  }
}
