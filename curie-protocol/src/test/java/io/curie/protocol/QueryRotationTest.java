package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these tests, the site's clock equals the monotonic one. */
final class QueryRotationTest {
  private static final int TURN_MICROS = 4000;
  private static final List<Integer> PARTITIONS = List.of(5, 3, 8);

  @Test
  void queryGoesToTheTurnInWhichItArrives() {
    var rotation = new QueryRotation(0);
    rotation.updateSchedule(createSchedule(500), 0, 1000);

    assertThat(IntStream.of(3400, 3600, 8000, 12_000).map(rotation::selectPartition))
        .containsExactly(5, 3, 8, 5);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000_000L, -27_000, 0, 27_000, 3_600_000_000L})
  void clockErrorFallsToTheShortestDelay(long errorMicros) {
    var rotation = new QueryRotation(errorMicros);
    var random = new Random(1);
    long nowMicros = 0;
    for (int sample = 0; sample < 40; sample++) {
      long sentMicros = nowMicros;
      long siteMicros = sentMicros + random.nextInt(200, 10_000);
      nowMicros = siteMicros + random.nextInt(200, 10_000);
      rotation.updateSchedule(createSchedule(siteMicros), sentMicros, nowMicros);
    }

    assertThat(Math.abs(rotation.getSchedule(nowMicros).siteMicros() - nowMicros))
        .isLessThanOrEqualTo(errorMicros == 0 ? 0 : 1000);
  }

  @Test
  void burstOfOneSenderLeavesTheTurn() {
    var rotation = new QueryRotation(0);
    rotation.updateSchedule(createSchedule(0), 0, 0);

    assertThat(IntStream.range(0, 1000).filter(unused -> rotation.selectPartition(0) >= 0))
        .hasSize(256);
    assertThat(rotation.selectPartition(TURN_MICROS)).isEqualTo(3);
  }

  @Test
  void oldScheduleHasNoTurns() {
    var rotation = new QueryRotation(0);
    assertThat(rotation.selectPartition(0)).isEqualTo(-1);
    rotation.updateSchedule(createSchedule(0), 0, 0);

    assertThat(rotation.selectPartition(10_000_000)).isEqualTo(-1);
    assertThat(rotation.getSchedule(10_000_000).hasTurns()).isFalse();
  }

  private static QuerySchedule createSchedule(long siteMicros) {
    return new QuerySchedule(TURN_MICROS, siteMicros, PARTITIONS);
  }
}
