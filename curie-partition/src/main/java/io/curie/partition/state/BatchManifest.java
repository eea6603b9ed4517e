package io.curie.partition.state;

import io.curie.protocol.Encoded;
import java.util.List;

/**
 * What a home keeps of an attempt, from its own intent until all {@code partitions} have applied
 * it, or it is aborted. The attempt is committed as soon as all of them have prepared it.
 *
 * @param batchId the batch's idempotency key, which all of its attempts share
 * @param partitions includes the home
 */
@Encoded
public record BatchManifest(WriteId attempt, WriteId batchId, List<Integer> partitions) {}
