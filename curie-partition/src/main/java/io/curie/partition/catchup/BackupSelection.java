package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one {@link BackupPage}.
 *
 * @param knownSequences the causal context of the parent backup, whose entries are only named
 * @param after the key that precedes the page, or null for the first one
 * @param keys if not null, the ascending keys to read instead of all that follow {@code after}
 */
@Encoded
public record BackupSelection(
    VersionVector knownSequences, @Nullable RecordKey after, @Nullable List<RecordKey> keys) {}
