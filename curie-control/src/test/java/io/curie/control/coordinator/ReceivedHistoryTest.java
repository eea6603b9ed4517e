package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.VersionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ReceivedHistoryTest {
  private static final int ORIGIN_COUNT = 3;
  private static final int LOCAL_ACTOR = ORIGIN_COUNT;
  private static final int EPOCH_COUNT = 12;

  /** Per origin, the vector of each epoch; index 0 is the empty vector. */
  private final List<List<VersionVector>> vectors = new ArrayList<>();

  private final boolean[][] isReceived = new boolean[ORIGIN_COUNT][EPOCH_COUNT + 2];

  static IntStream listSeeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void admitsTheLargestClosedVector(int seed) {
    var random = new SplittableRandom(seed);
    generateHistories(random);
    var history = new ReceivedHistory();
    VersionVector admitted = VersionVector.EMPTY;
    for (int step = 0; step < 1000 && admitted.getSum() < ORIGIN_COUNT * EPOCH_COUNT; step++) {
      int origin = random.nextInt(ORIGIN_COUNT);
      int firstEpoch = 1 + random.nextInt(EPOCH_COUNT);
      int lastEpoch = Math.min(EPOCH_COUNT, firstEpoch + random.nextInt(5));
      history.addSpan(createSpan(origin, firstEpoch, lastEpoch), admitted.get(origin));
      VersionVector staged = VersionVector.EMPTY;
      for (int actor = 0; actor < ORIGIN_COUNT; actor++) {
        staged = staged.with(actor, random.nextInt(EPOCH_COUNT + 6));
      }
      VersionVector expected = searchClosedVectors(admitted, staged, 0, admitted);
      admitted = history.getClosedVector(admitted, staged, LOCAL_ACTOR);
      assertThat(admitted).isEqualTo(expected);
      history.dropAdmitted(admitted);
    }
    assertThat(admitted.getSum()).isEqualTo(ORIGIN_COUNT * EPOCH_COUNT);
  }

  private void generateHistories(SplittableRandom random) {
    for (int origin = 0; origin < ORIGIN_COUNT; origin++) {
      vectors.add(new ArrayList<>(List.of(VersionVector.EMPTY)));
    }
    while (vectors.stream().anyMatch(epochs -> epochs.size() <= EPOCH_COUNT)) {
      int origin = random.nextInt(ORIGIN_COUNT);
      List<VersionVector> own = vectors.get(origin);
      List<VersionVector> other = vectors.get(random.nextInt(ORIGIN_COUNT));
      if (own.size() <= EPOCH_COUNT) {
        own.add(
            own.getLast().max(other.get(random.nextInt(other.size()))).with(origin, own.size()));
      }
    }
  }

  private HistorySpan createSpan(int origin, int firstEpoch, int lastEpoch) {
    List<byte[]> summaries = new ArrayList<>();
    for (int epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
      summaries.add(new EpochSummary(vectors.get(origin).get(epoch), 0, 1).toBytes());
      isReceived[origin][epoch] = true;
    }
    return new HistorySpan(origin, firstEpoch, summaries);
  }

  /**
   * Returns the maximum of all closed vectors that agree with {@code candidate} below {@code
   * origin}.
   */
  private VersionVector searchClosedVectors(
      VersionVector admitted, VersionVector staged, int origin, VersionVector candidate) {
    if (origin == ORIGIN_COUNT) {
      boolean isClosed =
          IntStream.range(0, ORIGIN_COUNT)
              .allMatch(
                  actor -> candidate.covers(vectors.get(actor).get((int) candidate.get(actor))));
      return isClosed ? candidate : admitted;
    }
    VersionVector maximum = searchClosedVectors(admitted, staged, origin + 1, candidate);
    for (int epoch = (int) admitted.get(origin) + 1;
        epoch <= staged.get(origin) && isReceived[origin][epoch];
        epoch++) {
      maximum =
          maximum.max(
              searchClosedVectors(admitted, staged, origin + 1, candidate.with(origin, epoch)));
    }
    return maximum;
  }
}
