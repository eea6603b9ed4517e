package io.curie.control.api;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/** The last {@code epoch} of a remote {@code actor} that has passed a stage in a partition. */
@Encoded
public record StageFrontier(LagStage stage, @Fixed int actor, long epoch, int partition) {}
