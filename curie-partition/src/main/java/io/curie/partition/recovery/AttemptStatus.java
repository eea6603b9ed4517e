package io.curie.partition.recovery;

import io.curie.partition.state.BatchTable;
import io.curie.partition.state.WriteId;
import io.curie.protocol.Encoded;

/**
 * What one stopped replica knows of an attempt of a batch.
 *
 * @param partitionCount that of the attempt if this is the home and has its intent, or else 0
 * @param isRestarted whether the intent has survived a restart; see {@link BatchTable#RESTARTED}
 */
@Encoded
public record AttemptStatus(
    WriteId attempt, BatchTable.Status status, int partitionCount, boolean isRestarted) {}
