package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three shards, and a coordinator that needs 10 ms to commit and publish an epoch. */
final class EpochPaceTest implements Clock {
  private static final List<Address> SHARDS =
      IntStream.range(0, 3).mapToObj(node -> new Address(0, node, 0)).toList();

  private final EpochPace pace = new EpochPace(this);
  private long nowNanos;
  private long epochNumber;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario                    | shard delay | release delays | expected grants
          prompt site                   | 1           | 2, 2, 2        | 100, 100, 100
          large site with prompt shards | 1           | 50, 50, 50     | 100, 100, 100
          busy site                     | 20          | 50, 50, 50     | 300, 300, 300
          overloaded site               | 100         | 300, 300, 300  | 500, 500, 500
          one slow shard                | 1           | 2, 2, 202      | 300, 300, 100
          """)
  void grantsFollowTheTimeOfAChange(
      String scenario, int shardDelayMillis, String releaseMillis, String expectedMillis) {
    runEpochs(12, shardDelayMillis, parseMillis(releaseMillis));

    assertThat(listGrantMillis()).isEqualTo(parseMillis(expectedMillis));
  }

  @Test
  void onePauseLengthensNoGrant() {
    runEpochs(5, 20, List.of(2L, 2L, 2L));
    runEpochs(1, 20, List.of(2L, 2L, 5000L));
    runEpochs(1, 20, List.of(2L, 2L, 2L));

    assertThat(listGrantMillis()).containsOnly(100L);
  }

  @Test
  void catchUpHasShortGrants() {
    runEpochs(12, 20, List.of(50L, 50L, 200L));

    pace.planShortGrants();

    assertThat(listGrantMillis()).containsOnly(100L);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private void runEpochs(int epochCount, int shardDelayMillis, List<Long> releaseMillis) {
    for (int count = 0; count < epochCount; count++) {
      pace.recordAnnouncement(++epochNumber);
      long announcementNanos = nowNanos;
      long lastNanos = nowNanos;
      for (Address shard : SHARDS) {
        Duration delay = pace.getGrantDuration(shard).plusMillis(releaseMillis.get(shard.node()));
        nowNanos = announcementNanos + delay.toNanos();
        pace.recordRelease(shard, epochNumber);
        lastNanos = Math.max(lastNanos, nowNanos);
      }
      nowNanos = lastNanos;
      pace.planGrants(EpochPace.MIN_GRANT_DURATION, Duration.ofMillis(shardDelayMillis));
      nowNanos += Duration.ofMillis(10).toNanos();
    }
  }

  private List<Long> listGrantMillis() {
    return SHARDS.stream().map(shard -> pace.getGrantDuration(shard).toMillis()).toList();
  }

  private static List<Long> parseMillis(String list) {
    return Splitter.on(", ").splitToStream(list).map(Long::parseLong).toList();
  }
}
