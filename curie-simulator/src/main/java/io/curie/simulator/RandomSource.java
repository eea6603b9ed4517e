package io.curie.simulator;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded generator with the distributions that simulations use. */
final class RandomSource implements RandomGenerator {
  private final SplittableRandom generator;

  RandomSource(long seed) {
    generator = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return generator.nextLong();
  }

  RandomSource split() {
    return new RandomSource(nextLong());
  }

  boolean nextBoolean(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  /** Returns a value in [{@code min}, {@code max}] whose logarithm is uniform. */
  long nextLogUniform(long min, long max) {
    return Math.round(min * StrictMath.pow((double) max / min, nextDouble()));
  }

  Duration nextMillis(long minMillis, long maxMillis) {
    return Duration.ofNanos(nextLogUniform(minMillis * 1_000_000, maxMillis * 1_000_000));
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }
}
