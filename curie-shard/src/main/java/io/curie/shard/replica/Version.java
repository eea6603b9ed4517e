package io.curie.shard.replica;

import io.curie.crdt.VersionVector;
import io.curie.partition.stream.BranchTip;
import org.jspecify.annotations.Nullable;

/**
 * What a request saw in {@code partition}.
 *
 * @param tip the last delta that the issuing site had written in {@code partition}, or null if
 *     there is none or release 0.1.0 issued the version. A rolled-back site reuses {@code epochs},
 *     but not the tip's branch.
 */
public record Version(VersionVector epochs, int partition, @Nullable BranchTip tip) {}
