package io.curie.partition.state;

import io.curie.protocol.Encoded;

/**
 * What one stopped replica knows of an attempt of a batch.
 *
 * @param partitionCount that of the attempt if this is the home and has its intent, or else 0
 */
@Encoded
public record AttemptStatus(WriteId attempt, BatchTable.Status status, int partitionCount) {}
