package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WritePacerTest {
  @BeforeAll
  static void loadLibrary() {
    new RocksStorage(1 << 20).close();
  }

  @Test
  void fullBufferRaisesTheRateOfTheRunningCheckpoint() {
    var pacer = new WritePacer(0);
    try (var limiter = pacer.getLimiter()) {
      pacer.recordCheckpoint(Duration.ofSeconds(30).toNanos(), 300 << 20);
      assertThat(limiter.getBytesPerSecond()).isEqualTo(20 << 20);

      pacer.recordFullBuffer(Duration.ofSeconds(32).toNanos());
      assertThat(limiter.getBytesPerSecond()).isEqualTo(300 << 20);

      pacer.recordFullBuffer(Duration.ofSeconds(33).toNanos());
      assertThat(limiter.getBytesPerSecond()).isEqualTo(300 << 20);
    }
  }

  @Test
  void smallCheckpointIsSlowUntilACallerWaitsForIt() {
    var pacer = new WritePacer(0);
    try (var limiter = pacer.getLimiter()) {
      pacer.setCheckpointAwaited(false);
      pacer.recordCheckpoint(Duration.ofSeconds(30).toNanos(), 1 << 20);
      assertThat(limiter.getBytesPerSecond()).isEqualTo(2 << 20);

      pacer.setCheckpointAwaited(true);
      assertThat(limiter.getBytesPerSecond()).isEqualTo(12 << 20);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario             | seconds | checkpoint MiB | backlog MiB | manual | MiB/s
          light load             | 30      | 1              | 0           | false  | 12
          heavy load             | 3       | 150            | 0           | false  | 100
          backlog of compactions | 10      | 150            | 2000        | false  | 80
          first after a pause    | 3600    | 300            | 0           | false  | 20
          purge                  | 30      | 1              | 0           | true   | 140
          """)
  void rateFollowsTheWork(
      String scenario,
      int intervalSeconds,
      long checkpointMebibytes,
      long backlogMebibytes,
      boolean isManual,
      long expectedMebibytesPerSecond) {
    var pacer = new WritePacer(0);
    try (var limiter = pacer.getLimiter()) {
      pacer.recordCheckpoint(
          Duration.ofSeconds(intervalSeconds).toNanos(), checkpointMebibytes << 20);
      pacer.recordBacklog(backlogMebibytes << 20);
      pacer.setCompactingManually(isManual);

      assertThat(limiter.getBytesPerSecond())
          .as(scenario)
          .isEqualTo(expectedMebibytesPerSecond << 20);
    }
  }
}
