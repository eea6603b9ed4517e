package io.curie.control.coordinator;

import io.curie.runtime.Clock;
import io.curie.runtime.SiteClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The wall clocks that the site's nodes have reported, from which their {@link SiteClock} follows.
 */
final class ClockSamples {
  private static final Duration MAX_AGE = Duration.ofSeconds(5);

  private record Sample(long wallMillis, long monotonicMillis, boolean isConfirmed) {}

  private final Clock clock;
  private final Map<Integer, Sample> samplesByNode = new HashMap<>();

  ClockSamples(Clock clock) {
    this.clock = clock;
  }

  void recordSample(int nodeId, long wallMillis, boolean isConfirmed) {
    samplesByNode.put(nodeId, new Sample(wallMillis, getMonotonicMillis(), isConfirmed));
  }

  /**
   * Returns the time on which most of the reporting nodes agree; one node suffices only if {@code
   * nodeCount} is 1. Otherwise only the clocks that agree with an earlier site time count. The
   * result is null if those have no majority either.
   */
  @Nullable Long findSiteMillis(int nodeCount) {
    long nowMillis = getMonotonicMillis();
    samplesByNode
        .values()
        .removeIf(sample -> nowMillis - sample.monotonicMillis > MAX_AGE.toMillis());
    Long siteMillis = findMedian(_ -> true, Math.min(2, nodeCount), nowMillis);
    return siteMillis != null ? siteMillis : findMedian(Sample::isConfirmed, 1, nowMillis);
  }

  private @Nullable Long findMedian(Predicate<Sample> isSelected, int minCount, long nowMillis) {
    long[] times =
        samplesByNode.values().stream()
            .filter(isSelected)
            .mapToLong(sample -> sample.wallMillis + nowMillis - sample.monotonicMillis)
            .sorted()
            .toArray();
    if (times.length == 0 || times.length < minCount) {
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
