package io.curie.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FlushPacerTest {
  @ParameterizedTest
  @CsvSource({
    "0, 100, 0",
    "90, 100, 0",
    "900, 3, 0",
    "900, 10, 3000",
    "900, 100, 19200",
    "90000, 100, 25600"
  })
  void pauseFollowsTheLeastRoundTripAndTheSocketCount(
      long roundTripMicros, int socketCount, long expectedMicros) {
    var pacer = new FlushPacer();
    pacer.recordRoundTrip(roundTripMicros * 1000);
    pacer.recordRoundTrip(2 * roundTripMicros * 1000);

    pacer.recordFlush(socketCount, 0);

    assertThat(pacer.getNextFlushNanos()).isEqualTo(expectedMicros * 1000);
  }
}
