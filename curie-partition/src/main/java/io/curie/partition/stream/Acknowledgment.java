package io.curie.partition.stream;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/**
 * Says that a subscription's deltas up to {@code sequence} no longer count against its window. They
 * need not be durable yet, so only a {@link StreamMessage.Status} permits pruning.
 */
@Encoded
public record Acknowledgment(int partition, @Fixed int actor, long subscriptionId, long sequence) {}
