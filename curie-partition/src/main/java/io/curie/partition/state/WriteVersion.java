package io.curie.partition.state;

import io.curie.crdt.VersionVector;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.Encoded;
import org.jspecify.annotations.Nullable;

/** A partition's epochs and last local delta, directly after a write. */
@Encoded
public record WriteVersion(VersionVector epochs, @Nullable BranchTip tip) {}
