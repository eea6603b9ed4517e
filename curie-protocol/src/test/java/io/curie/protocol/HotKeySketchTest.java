package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HotKeySketchTest {
  private final HotKeySketch sketch = new HotKeySketch(0);
  private long nowNanos;

  @ParameterizedTest(name = "siteShardCount={0} getsPerSecond={1} hotShare={2}")
  @CsvSource({
    "80, 10000, 0.01, true",
    "80, 10000, 0.002, false",
    "80, 200, 0.06, true",
    "80, 20, 0.06, false",
    "3, 10000, 0.06, false",
    "3, 10000, 0.5, true",
    "3200, 100000, 0.003, true"
  })
  void keyIsHotByItsShareOfAShardsGets(
      int siteShardCount, int getsPerSecond, double hotShare, boolean isExpectedHot) {
    var random = new Random(1);
    Set<String> hotKeys = new HashSet<>();
    int hotGetCount = 0;
    int getCount = 10 * getsPerSecond;
    for (int index = 0; index < getCount; index++) {
      nowNanos += 1_000_000_000 / getsPerSecond;
      String key = random.nextDouble() < hotShare ? "hot" : "case-" + random.nextInt(10_000_000);
      if (sketch.recordGet("cases", key, siteShardCount, nowNanos) && index > getCount / 2) {
        hotKeys.add(key);
        hotGetCount++;
      }
    }

    assertThat(hotKeys.contains("hot")).isEqualTo(isExpectedHot);
    assertThat((double) hotGetCount / (getCount / 2))
        .isBetween(isExpectedHot ? 0.7 * hotShare : 0, isExpectedHot ? 1.3 * hotShare : 0);
  }

  @Test
  void keyIsColdAgainAfterAnIdleMinute() {
    for (int index = 0; index < 100_000; index++) {
      sketch.recordGet("cases", "hot", 80, 0);
    }

    assertThat(sketch.recordGet("cases", "hot", 80, 0)).isTrue();
    assertThat(sketch.recordGet("cases", "hot", 80, Duration.ofSeconds(64).toNanos())).isFalse();
  }
}
