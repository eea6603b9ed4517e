package io.curie.crdt;

import io.curie.protocol.Encoded;
import org.jspecify.annotations.Nullable;

/**
 * Who made a write.
 *
 * @param token the name of the credential
 * @param job the write's job; in a revert, the job that it undoes
 */
@Encoded
public record Author(String token, @Nullable String user, @Nullable String job) {}
