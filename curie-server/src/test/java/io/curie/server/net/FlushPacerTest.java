package io.curie.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FlushPacerTest {
  @ParameterizedTest
  @CsvSource({
    "0, 100, 0",
    "400, 100, 0",
    "2000, 4, 0",
    "2000, 16, 1000",
    "2000, 100, 2000",
    "900000, 100, 12000"
  })
  void pauseFollowsTheRoundTripAndTheSocketCount(
      long roundTripMicros, int socketCount, long expectedMicros) {
    var pacer = new FlushPacer();
    pacer.setRoundTripNanos(roundTripMicros * 1000);

    pacer.recordFlush(socketCount, 0);

    assertThat(pacer.getNextFlushNanos()).isEqualTo(expectedMicros * 1000);
  }
}
