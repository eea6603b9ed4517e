package io.curie.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Draws ranks from 0 with a probability proportional to {@code 1 / (rank + 1)^exponent}. The
 * exponent must be below 1.
 */
final class Zipf {

  /** Beyond this rank, the integral of the weights differs from their sum by less than 10^-10. */
  private static final int MAX_TABLE_SIZE = 1 << 16;

  private final int rankCount;
  private final double power;
  private final double[] cumulativeWeights;
  private final double tailStart;
  private final double tailWeight;

  Zipf(int rankCount, double exponent) {
    this.rankCount = rankCount;
    power = 1 - exponent;
    cumulativeWeights = new double[Math.min(rankCount, MAX_TABLE_SIZE)];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -exponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    tailStart = Math.pow(cumulativeWeights.length + 0.5, power) / power;
    tailWeight = Math.pow(rankCount + 0.5, power) / power - tailStart;
  }

  int drawRank(RandomGenerator random) {
    double tableWeight = cumulativeWeights[cumulativeWeights.length - 1];
    double weight = random.nextDouble(tableWeight + tailWeight);
    if (weight > tableWeight) {
      double position = Math.pow((tailStart + weight - tableWeight) * power, 1 / power);
      return Math.min(rankCount - 1, (int) (position - 0.5));
    }
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index >= 0 ? index : -index - 1;
  }
}
