package io.curie.partition.state;

import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Encoded;
import org.jspecify.annotations.Nullable;

/**
 * A validated write to one record.
 *
 * @param context the client's context, already authenticated
 */
@Encoded
public record WriteCommand(
    RecordKey key, Mutation mutation, @Nullable ReadContext context, WriteId id) {}
