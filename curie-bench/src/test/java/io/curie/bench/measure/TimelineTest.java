package io.curie.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TimelineTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  @Test
  void eachSecondHasItsOwnLatenciesAndErrors() {
    var timeline = new Timeline(/* startNanos= */ 0, /* startEpochMillis= */ 5000);

    timeline.recordLatency(1000);
    timeline.advance(950 * MILLISECOND_NANOS, /* errorCount= */ 0);
    timeline.recordLatency(1000);
    timeline.advance(1040 * MILLISECOND_NANOS, /* errorCount= */ 1);
    timeline.recordLatency(80);
    timeline.advance(2010 * MILLISECOND_NANOS, /* errorCount= */ 4);
    Timeline.Result result = timeline.finish(2500 * MILLISECOND_NANOS, /* errorCount= */ 4);

    assertThat(result.intervals())
        .map(Timeline.Interval::endSeconds)
        .containsExactly(1.04, 2.01, 2.5);
    assertThat(result.intervals()).map(Timeline.Interval::errorCount).containsExactly(1L, 3L, 0L);
    assertThat(result.intervals())
        .map(interval -> interval.latencyMs().count())
        .containsExactly(2L, 1L, 0L);
    assertThat(result).hasToString("the worst second has a p99 of 1.00 ms, and ends at 1 s");
  }
}
