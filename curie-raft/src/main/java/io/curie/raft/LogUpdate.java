package io.curie.raft;

import io.curie.protocol.Encoded;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change to a {@link ReplicaState}.
 *
 * @param hardState null if unchanged
 * @param entries if not empty, they replace the log from {@code firstIndex} on
 * @param commitIndex applies only together with {@code entries}
 */
@Encoded
public record LogUpdate(
    @Nullable HardState hardState, long firstIndex, List<Entry> entries, long commitIndex) {}
