package io.curie.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** Hashes writes. Idempotency records store the digests, so they must not differ by release. */
final class WriteDigests {
  private WriteDigests() {}

  static byte[] compute(Request.Write write) {
    var writer = new ByteWriter(256);
    encodeWithoutKey(write, writer);
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(writer.array(), 0, writer.size());
      return Arrays.copyOf(digest.digest(), 16);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM provides SHA-256", e);
    }
  }

  private static void encodeWithoutKey(Request.Write write, ByteWriter writer) {
    if (write instanceof Request.Bulk bulk) {
      writer
          .writeByte(RequestCodec.BULK_TAG)
          .writeString(bulk.table())
          .writeVarInt(bulk.operations().size());
      for (Request.RecordWrite operation : bulk.operations()) {
        encodeWithoutKey(operation, writer);
        IdempotencyKeyCodec.encode(null, writer);
      }
      if (bulk.isAtomic()) {
        writer.writeBoolean(true);
      }
      return;
    }
    // The key is the last component. Writing it again gives its length.
    int size = RequestCodec.encode(write, writer).size();
    int keySize = IdempotencyKeyCodec.encode(write.idempotencyKey(), writer).size() - size;
    writer.truncate(size - keySize);
    if (write instanceof Request.UpdateRecord) {
      writer.array()[writer.size() - 1] &= (byte) ~Update.NEWER_FLAGS_BIT;
    }
  }
}
