package io.curie.multiraft;

import java.util.BitSet;

/** Receives each group of {@link GroupHost#startReadRound} once, never during that call. */
@FunctionalInterface
public interface RoundListener {
  /**
   * The {@code round} has ended for {@code groupIds}; see {@link Group#pollReadBarrier}.
   *
   * @param unchangedGroupIds the groups for which a successful poll also holds for this round, if
   *     it followed the last call, of any listener, that omitted the group here
   */
  void onRoundEnded(long round, BitSet groupIds, BitSet unchangedGroupIds);

  /** Returns whether {@link #onRoundLate} is of use. */
  default boolean acceptsSuffix() {
    return false;
  }

  /** A peer of {@code groupIds} is late with {@code round}; see {@link Group#requestSuffix}. */
  default void onRoundLate(long round, BitSet groupIds) {}
}
