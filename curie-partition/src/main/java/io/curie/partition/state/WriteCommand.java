package io.curie.partition.state;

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
 */
public record WriteCommand(
    RecordKey key, Mutation mutation, @Nullable ReadContext context, WriteId id) {

  public void encode(ByteWriter writer) {
    key.encode(writer);
    mutation.encode(writer);
    writer.writeNullable(context, ReadContext::encode);
    id.encode(writer);
  }

  public static WriteCommand decode(ByteReader reader) {
    return new WriteCommand(
        RecordKey.decode(reader),
        Mutation.decode(reader),
        reader.readNullable(ReadContext::decode),
        WriteId.decode(reader));
  }
}
