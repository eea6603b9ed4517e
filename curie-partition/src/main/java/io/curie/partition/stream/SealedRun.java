package io.curie.partition.stream;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Signed;

/**
 * The next deltas of a subscription, possibly none, and a seal: no delta of the actor after {@code
 * sealedSequence} belongs to an epoch up to {@code sealedEpoch}.
 *
 * @param branchId that of the run's last delta, if the receiver has a gap before the run and so
 *     cannot derive it; otherwise {@link BranchTip#UNKNOWN_BRANCH}
 */
@Encoded
public record SealedRun(
    int partition, DeltaRun run, long sealedEpoch, long sealedSequence, @Signed long branchId) {}
