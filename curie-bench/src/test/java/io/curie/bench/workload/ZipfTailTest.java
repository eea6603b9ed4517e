package io.curie.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ZipfTailTest {

  private static final int RANK_COUNT = 2_000_000;

  @Test
  void ranksBeyondTheTableFollowTheExactWeights() {
    var zipf = new Zipf(RANK_COUNT, 0.99);
    var random = new SplittableRandom(1);
    int[] ranks = IntStream.range(0, 200_000).map(_ -> zipf.drawRank(random)).toArray();

    for (int limit : new int[] {1, 60_000, 70_000, 500_000, RANK_COUNT}) {
      double share =
          (double) Arrays.stream(ranks).filter(rank -> rank < limit).count() / ranks.length;
      assertThat(share).isCloseTo(sumWeights(limit) / sumWeights(RANK_COUNT), within(0.003));
    }
  }

  private static double sumWeights(int rankCount) {
    return IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> Math.pow(rank, -0.99)).sum();
  }
}
