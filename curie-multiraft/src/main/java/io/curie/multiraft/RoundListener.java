package io.curie.multiraft;

import java.util.BitSet;

/** Receives each group of {@link GroupHost#startReadRound} once, never during that call. */
@FunctionalInterface
public interface RoundListener {
  /** The {@code round} has ended for {@code groupIds}; see {@link Group#pollReadBarrier}. */
  void onRoundEnded(long round, BitSet groupIds);
}
