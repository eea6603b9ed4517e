package io.curie.multiraft;

import java.util.List;

/**
 * A superset of the commands that were committed before some reads began, and that their replica
 * has not applied. Some of them may never commit; see {@link SuffixReads}.
 *
 * @param lastIndex once the replica has applied this index, it has all of them that committed
 * @param stalenessNanos the replica has applied every entry that committed over this long ago
 */
public record LogSuffix(List<byte[]> commands, long lastIndex, long stalenessNanos) {}
