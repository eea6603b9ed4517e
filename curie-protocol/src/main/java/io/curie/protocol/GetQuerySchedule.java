package io.curie.protocol;

import io.curie.protocol.Encoded.Tag;

/** Asks for the site's {@link QuerySchedule}. Like a topology, it waits for no other node. */
@Tag(160)
public record GetQuerySchedule() implements Request {}
