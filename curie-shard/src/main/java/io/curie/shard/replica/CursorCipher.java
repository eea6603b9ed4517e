package io.curie.shard.replica;

import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the cursors of restricted tokens with AES-GCM, because a cursor can hold the key and
 * indexed values of a record that its page skipped. The padding hides their length. The nonce is a
 * MAC of the input, so only equal cursors share one. Thread-safe.
 *
 * <pre>token = FORMAT nonce encrypted(bytes(payload) 0*) tag</pre>
 */
final class CursorCipher {
  private static final int FORMAT = 0x41;
  private static final int NONCE_BYTES = 12;
  private static final int HEADER_BYTES = 1 + NONCE_BYTES;
  private static final int TAG_BYTES = 16;
  private static final int MIN_PLAINTEXT_BYTES = 512;

  private final SecretKeySpec cipherKey;
  private final byte[] nonceKey;

  CursorCipher(byte[] key) {
    cipherKey = new SecretKeySpec(key, 0, key.length / 2, "AES");
    nonceKey = Arrays.copyOfRange(key, key.length / 2, key.length);
  }

  byte[] encrypt(byte[] scope, byte[] payload) {
    byte[] content = new ByteWriter().writeBytes(payload).toByteArray();
    byte[] plaintext =
        Arrays.copyOf(
            content, Math.max(MIN_PLAINTEXT_BYTES, 2 * Integer.highestOneBit(content.length)));
    byte[] nonce =
        Hashing.hmacSha256(nonceKey).newHasher().putBytes(content).putBytes(scope).hash().asBytes();
    ByteWriter token = new ByteWriter().writeByte(FORMAT).writeRaw(nonce, 0, NONCE_BYTES);
    try {
      Cipher cipher = createCipher(Cipher.ENCRYPT_MODE, scope, token.array());
      return token.writeRaw(cipher.doFinal(plaintext)).toByteArray();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM cannot encrypt", e);
    }
  }

  /** Returns null unless {@link #encrypt} returned {@code token} for {@code scope}. */
  @Nullable ByteReader decrypt(byte[] scope, byte[] token) {
    if (token.length < HEADER_BYTES + TAG_BYTES || token[0] != FORMAT) {
      return null;
    }
    try {
      byte[] plaintext =
          createCipher(Cipher.DECRYPT_MODE, scope, token)
              .doFinal(token, HEADER_BYTES, token.length - HEADER_BYTES);
      return new ByteReader(new ByteReader(plaintext).readBytes());
    } catch (AEADBadTagException _) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM cannot decrypt", e);
    }
  }

  private Cipher createCipher(int mode, byte[] scope, byte[] token)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode, cipherKey, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, token, 1, NONCE_BYTES));
    cipher.updateAAD(scope);
    return cipher;
  }
}
