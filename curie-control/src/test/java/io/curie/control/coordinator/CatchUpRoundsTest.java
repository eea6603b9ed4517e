package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.TransferSize;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CatchUpRoundsTest implements Clock {
  private long nowNanos;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario           | milliseconds per round | next rows    | expected steps
          one short round      | 500                    | 10           | ADMIT
          converging           | 9000 3000 700          | 10           | REPEAT REPEAT ADMIT
          one outage           | 9000 30000 2000 700    | 10           | REPEAT REPEAT REPEAT ADMIT
          constant duration    | 9000 1500 1400 1400    | 10           | REPEAT REPEAT REPEAT ADMIT
          next round too large | 9000                   | 800          | ADMIT
          """)
  void verifySteps(String scenario, String durations, int nextRowCount, String expectedSteps) {
    var rounds = new CatchUpRounds(this, 1, 1);
    var size = new TransferSize(1000, 0, nextRowCount);
    var steps = new StringJoiner(" ");
    int round = 0;
    for (String millis : durations.split(" ")) {
      rounds.recordProgress(++round, false, size);
      nowNanos += Duration.ofMillis(Long.parseLong(millis)).toNanos();
      rounds.recordProgress(round, true, size);
      steps.add(rounds.chooseStep(Map.of()).name());
    }
    assertThat(steps).hasToString(expectedSteps);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }
}
