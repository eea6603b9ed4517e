package io.curie.replication.partition;

import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A validated write to one record.
 *
 * @param context the client's context, already authenticated
 * @param idempotencyKey at most 32 bytes; commands with equal keys in a partition apply once
 * @param bodyDigest tells a retry from another write that reuses {@code idempotencyKey}
 */
public record WriteCommand(
    RecordKey key,
    Mutation mutation,
    @Nullable ReadContext context,
    byte[] idempotencyKey,
    long bodyDigest) {

  public void encode(ByteWriter writer) {
    key.encode(writer);
    mutation.encode(writer);
    writer.writeNullable(context, ReadContext::encode);
    writer.writeBytes(idempotencyKey).writeLong(bodyDigest);
  }

  public static WriteCommand decode(ByteReader reader) {
    return new WriteCommand(
        RecordKey.decode(reader),
        Mutation.decode(reader),
        reader.readNullable(ReadContext::decode),
        reader.readBytes(),
        reader.readLong());
  }
}
