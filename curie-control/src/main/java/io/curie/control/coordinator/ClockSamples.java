package io.curie.control.coordinator;

import io.curie.runtime.Clock;
import io.curie.runtime.SiteClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The wall clocks that the site's nodes have reported, from which their {@link SiteClock} follows.
 */
final class ClockSamples {
  private static final Duration MAX_AGE = Duration.ofSeconds(5);

  private record Sample(long wallMillis, long monotonicMillis) {}

  private final Clock clock;
  private final Map<Integer, Sample> samplesByNode = new HashMap<>();

  ClockSamples(Clock clock) {
    this.clock = clock;
  }

  void recordSample(int nodeId, long wallMillis) {
    samplesByNode.put(nodeId, new Sample(wallMillis, getMonotonicMillis()));
  }

  /**
   * Returns the median of the clocks, or null unless most of the reporting nodes agree with it. One
   * node suffices only if {@code nodeCount} is 1.
   */
  @Nullable Long findSiteMillis(int nodeCount) {
    long nowMillis = getMonotonicMillis();
    samplesByNode
        .values()
        .removeIf(sample -> nowMillis - sample.monotonicMillis > MAX_AGE.toMillis());
    long[] times =
        samplesByNode.values().stream()
            .mapToLong(sample -> sample.wallMillis + nowMillis - sample.monotonicMillis)
            .sorted()
            .toArray();
    if (times.length == 0 || times.length < Math.min(2, nodeCount)) {
      return null;
    }
    long median = times[times.length / 2];
    long agreeingCount =
        Arrays.stream(times)
            .filter(time -> Math.abs(time - median) <= SiteClock.TOLERANCE.toMillis())
            .count();
    return 2 * agreeingCount > times.length ? median : null;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
