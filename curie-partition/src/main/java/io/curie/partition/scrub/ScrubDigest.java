package io.curie.partition.scrub;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.runtime.Message;

/** A replica's answer to the {@link Command.Scrub} named {@code stepId}. */
@Encoded
public record ScrubDigest(int partition, @Fixed long stepId, @Fixed long digest)
    implements Message {}
