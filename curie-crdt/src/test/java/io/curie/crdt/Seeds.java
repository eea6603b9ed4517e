package io.curie.crdt;

import java.util.function.LongConsumer;

/** Runs property tests. {@code -DseedMultiplier=N} runs N times as many seeds. */
final class Seeds {
  private Seeds() {}

  static void runEach(int seedCount, LongConsumer test) {
    for (long seed = 0; seed < seedCount * Long.getLong("seedMultiplier", 1); seed++) {
      try {
        test.accept(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("failed with seed=" + seed, e);
      }
    }
  }
}
