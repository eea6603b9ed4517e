package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MetricsScraperTest {
  @Test
  void requestsAtMostOneStatusPerSecond() throws IOException {
    try (var node = new FakeNode(Duration.ofSeconds(60))) {
      Stopwatch stopwatch = Stopwatch.createStarted();

      IntStream.range(0, 40).parallel().forEach(_ -> node.scraper.scrape());

      assertThat(node.calls).hasSizeBetween(1, 1 + (int) stopwatch.elapsed().toSeconds());
    }
  }
}
