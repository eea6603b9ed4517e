package io.curie.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
 * token      = 3 long(state tag) byte(count) int(unused)* encrypted(context) long(MAC)
 * entity tag = 0 long(state tag) long(hash of a selected path)* | long(state tag)
 * </pre>
 *
 * The short entity tag does not tell which fields its read selected.
 */
public final class ContextAuthenticator {
  private static final int TOKEN_VERSION = 3;
  private static final int ENTITY_TAG_PREFIX = 0;
  private static final int STATE_TAG_BYTES = Long.BYTES;

  /** Keeps an entity tag under 3 KB of text, which fits a proxy's header buffer. */
  private static final int MAX_ENTITY_TAG_FIELD_COUNT = 256;

  private static final int CONTEXT_OFFSET = 1 + STATE_TAG_BYTES;

  private static final int MAX_REUSED_BYTES = 16 << 10;

  private final SipHash sipHash;
  private final SecretKeySpec cipherKey;
  private final Cipher cipher;
  private final @Nullable ContextAuthenticator alternate;
  private final SlotTablePool tables = new SlotTablePool();
  private ByteWriter messageBuffer = new ByteWriter();

  public ContextAuthenticator(byte[] clusterSecret) {
    this(clusterSecret, null);
  }

  /** Signs with {@code clusterSecret}, and also accepts tokens of {@code alternateSecret}. */
  public ContextAuthenticator(byte[] clusterSecret, byte @Nullable [] alternateSecret) {
    alternate = alternateSecret == null ? null : new ContextAuthenticator(alternateSecret);
    var derivedKey =
        new ByteReader(Hashing.hmacSha256(clusterSecret).hashString("context", UTF_8).asBytes());
    sipHash = new SipHash(derivedKey.readLong(), derivedKey.readLong());
    cipherKey = new SecretKeySpec(derivedKey.readRaw(derivedKey.remaining()), "AES");
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no AES-CTR", e);
    }
  }

  /** Returns the opaque token of {@code context}. */
  public synchronized byte[] sign(RecordKey key, ReadContext context) {
    var header = new ByteWriter(2 * Long.BYTES).writeByte(TOKEN_VERSION);
    header.writeLong(context.getStateTag() ^ hashKey(key)).writeByte(0);
    ByteWriter message = startMessage(key, header.array());
    int contextOffset = message.size();
    context.encode(message, tables);
    int contextLength = message.size() - contextOffset;
    var token = new byte[header.size() + contextLength + Long.BYTES];
    ByteBuffer.wrap(token)
        .put(header.array(), 0, header.size())
        .putLong(token.length - Long.BYTES, computeMac(message));
    applyKeystream(token, message.array(), contextOffset, token);
    return token;
  }

  /** Returns the length of what precedes the context in {@code token}. */
  private static int getHeaderLength(byte[] token) {
    return CONTEXT_OFFSET + 1 + Byte.toUnsignedInt(token[CONTEXT_OFFSET]) * Integer.BYTES;
  }

  /** Returns the input of the MAC of {@code token}, up to its context, in the shared buffer. */
  private ByteWriter startMessage(RecordKey key, byte[] token) {
    if (messageBuffer.size() > MAX_REUSED_BYTES) {
      messageBuffer = new ByteWriter();
    }
    messageBuffer.truncate(0);
    key.encode(messageBuffer);
    // No context starts with 0, so no MAC of an earlier token version is valid.
    return messageBuffer
        .writeByte(0)
        .writeRaw(token, CONTEXT_OFFSET, getHeaderLength(token) - CONTEXT_OFFSET);
  }

  /**
   * Returns the context in {@code token}.
   *
   * @throws CurieException unless {@link #sign} returned {@code token} for {@code key}
   */
  public synchronized ReadContext verify(RecordKey key, byte[] token) {
    if (token.length == 0) {
      throw CurieException.invalidRequest("context is empty; read the record with its context");
    }
    if (token.length > CONTEXT_OFFSET && token[0] > 0 && token[0] < TOKEN_VERSION) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED, "context is from version 0.1.0; read the record again");
    }
    if (token.length > CONTEXT_OFFSET
        && token[0] == TOKEN_VERSION
        && token.length > getHeaderLength(token) + Long.BYTES) {
      var plaintext = new byte[token.length];
      int offset = getHeaderLength(token);
      applyKeystream(token, token, offset, plaintext);
      int length = token.length - offset - Long.BYTES;
      ByteWriter message = startMessage(key, token);
      message.writeRaw(plaintext, offset, length);
      if (computeMac(message) == readLong(token, offset + length)) {
        // The state tag is part of the IV, so the MAC has verified it too.
        return ReadContext.decode(new ByteReader(plaintext, offset, length));
      }
    }
    if (alternate != null) {
      return alternate.verify(key, token);
    }
    throw CurieException.invalidRequest("context is not from a read of this record");
  }

  /**
   * Returns the entity tag of the read of {@code fields} that issued {@code token}; null or empty
   * {@code fields} are all. It changes only with the record.
   */
  public static byte[] getEntityTag(byte[] token, @Nullable List<FieldPath> fields) {
    if (fields != null && fields.size() > MAX_ENTITY_TAG_FIELD_COUNT) {
      return getStateTag(token);
    }
    var entityTag = new ByteWriter().writeByte(ENTITY_TAG_PREFIX).writeRaw(getStateTag(token));
    if (fields != null) {
      fields.forEach(field -> entityTag.writeLong(ReadScope.hashPath(EntryKey.encodePath(field))));
    }
    return entityTag.toByteArray();
  }

  /** Returns the part of a token or an entity tag that names the state of its record. */
  public static byte[] getStateTag(byte[] token) {
    return token.length == STATE_TAG_BYTES
        ? token
        : Arrays.copyOfRange(Arrays.copyOf(token, CONTEXT_OFFSET), 1, CONTEXT_OFFSET);
  }

  public static boolean isEntityTag(byte[] token) {
    return token.length == STATE_TAG_BYTES
        || (token.length >= CONTEXT_OFFSET
            && token.length <= CONTEXT_OFFSET + MAX_ENTITY_TAG_FIELD_COUNT * Long.BYTES
            && token[0] == ENTITY_TAG_PREFIX
            && (token.length - CONTEXT_OFFSET) % Long.BYTES == 0);
  }

  /**
   * Returns a context that is valid only with {@code require=unchanged}. It needs no MAC, because
   * it permits no more than an overwrite does.
   */
  public static ReadContext parseEntityTag(RecordKey key, byte[] entityTag) {
    List<Long> pathHashes = new ArrayList<>();
    for (int offset = CONTEXT_OFFSET; offset < entityTag.length; offset += Long.BYTES) {
      pathHashes.add(readLong(entityTag, offset));
    }
    return ReadContext.ofStateDigest(
        readLong(getStateTag(entityTag), 0) ^ hashKey(key),
        entityTag.length == STATE_TAG_BYTES
            ? ReadScope.UNKNOWN
            : ReadScope.ofPathHashes(pathHashes));
  }

  /**
   * Encrypts or decrypts the context of {@code token} from {@code input} to its position in {@code
   * output}. The cipher would copy an input that is also its output.
   */
  private void applyKeystream(byte[] token, byte[] input, int inputOffset, byte[] output) {
    int macOffset = token.length - Long.BYTES;
    var iv = new ByteWriter(2 * Long.BYTES);
    iv.writeRaw(token, macOffset, Long.BYTES).writeRaw(token, 1, STATE_TAG_BYTES);
    try {
      cipher.init(Cipher.ENCRYPT_MODE, cipherKey, new IvParameterSpec(iv.array(), 0, iv.size()));
      int offset = getHeaderLength(token);
      cipher.doFinal(input, inputOffset, macOffset - offset, output, offset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR rejected its key or IV", e);
    }
  }

  private long computeMac(ByteWriter message) {
    return sipHash.computeMac(message.array(), message.size());
  }

  /** Dots are unique only within a partition, so two records can have the same state digest. */
  private static long hashKey(RecordKey key) {
    return ContentDigest.hashBytes(key.toBytes(), 0, key.getSizeBytes());
  }

  private static long readLong(byte[] bytes, int offset) {
    return new ByteReader(bytes, offset, Long.BYTES).readLong();
  }
}
