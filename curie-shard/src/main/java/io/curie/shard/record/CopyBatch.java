package io.curie.shard.record;

import io.curie.crdt.Mutation;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded;
import io.curie.protocol.Limits;
import io.curie.protocol.MalformedDataException;
import java.util.List;

/**
 * The payload of {@code backup.write_copies}. Its writes are applied in any order.
 *
 * @param checksTypes whether a record must have the table's field types
 */
@Encoded
public record CopyBatch(String table, boolean checksTypes, List<Write> writes) {
  public static final int MAX_WRITE_COUNT = 256;

  /** {@code mutation} is a {@link Mutation.Copy} or a {@link Mutation.CopyHistory}. */
  public record Write(String key, Mutation mutation) {}

  /** Decodes and validates {@code payload}. */
  public static CopyBatch fromBytes(byte[] payload) {
    CopyBatch batch;
    try {
      batch = CopyBatchCodec.decode(new ByteReader(payload));
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw CurieException.invalidRequest("the body is no batch of copies: " + e.getMessage());
    }
    if (batch.writes.isEmpty() || batch.writes.size() > MAX_WRITE_COUNT) {
      throw CurieException.invalidRequest("a batch needs 1 to " + MAX_WRITE_COUNT + " writes");
    }
    Limits.checkName("table", batch.table);
    for (Write write : batch.writes) {
      Limits.checkKey(write.key);
      if (!(write.mutation instanceof Mutation.Copy
          || write.mutation instanceof Mutation.CopyHistory)) {
        throw CurieException.invalidRequest("a write of the batch is no copy");
      }
    }
    return batch;
  }

  public byte[] toBytes() {
    return CopyBatchCodec.encode(this, new ByteWriter()).toByteArray();
  }
}
