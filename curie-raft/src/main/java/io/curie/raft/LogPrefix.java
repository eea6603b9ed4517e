package io.curie.raft;

import io.curie.protocol.Encoded;

/** Summarizes the committed entries up to {@code index}, which a snapshot replaces. */
@Encoded
public record LogPrefix(long index, long term, Membership membership) {}
