package io.curie.shard.query;

import io.curie.protocol.Encoded;
import io.curie.records.IndexHit;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a paged read. It names partitions and a hit, never nodes, so it stays valid when
 * replicas fail or move.
 *
 * @param unvisited the partitions that follow {@code current}
 * @param current the partitions whose hits are being merged; empty between two such groups
 * @param position the last hit of {@code current} that was passed, or null before the first
 */
@Encoded
record PageCursor(BitSet unvisited, BitSet current, @Nullable IndexHit position) {
  static PageCursor createInitial(BitSet partitions) {
    return new PageCursor(partitions, new BitSet(), null);
  }
}
