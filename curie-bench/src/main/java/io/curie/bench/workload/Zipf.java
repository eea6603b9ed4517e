package io.curie.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0 with a probability proportional to {@code 1 / (rank + 1)^exponent}. */
final class Zipf {
  private final double[] cumulativeWeights;

  Zipf(int rankCount, double exponent) {
    cumulativeWeights = new double[rankCount];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -exponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  int drawRank(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index >= 0 ? index : -index - 1;
  }
}
