package io.curie.partition.state;

import io.curie.protocol.Encoded;
import java.util.List;

/**
 * What a home keeps of a committed attempt, until all of its {@code partitions} have applied it.
 *
 * @param batchId the batch's idempotency key, which all of its attempts share
 * @param partitions includes the home
 */
@Encoded
public record BatchDecision(WriteId attempt, WriteId batchId, List<Integer> partitions) {}
