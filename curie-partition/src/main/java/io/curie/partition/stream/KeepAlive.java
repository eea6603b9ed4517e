package io.curie.partition.stream;

import io.curie.protocol.Encoded;
import io.curie.runtime.Message;
import java.util.BitSet;

/**
 * Replaces the periodic statuses of {@code partitions}. The sender still leads them, and accepts
 * the statuses of the destination's leaders.
 */
@Encoded
public record KeepAlive(BitSet partitions) implements Message {}
