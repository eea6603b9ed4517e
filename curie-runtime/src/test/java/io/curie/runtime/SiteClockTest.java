package io.curie.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SiteClockTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  private long elapsedMillis;
  private long offsetMillis;

  private final SiteClock clock =
      new SiteClock(
          new Clock() {
            @Override
            public long getMonotonicNanos() {
              return TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
            }

            @Override
            public long getWallMillis() {
              return getSiteMillis() + offsetMillis;
            }
          });

  @ParameterizedTest(name = "isConfirmed={0}")
  @ValueSource(booleans = {false, true})
  void ignoresAnnouncementsThatWereQueuedDuringAPause(boolean isConfirmed) {
    if (isConfirmed) {
      clock.synchronize(getSiteMillis());
    }
    elapsedMillis += HOUR_MILLIS;

    for (long sentMillis = 0; sentMillis < HOUR_MILLIS; sentMillis += 100) {
      elapsedMillis++;
      clock.synchronize(START_MILLIS + sentMillis);
      assertThat(clock.getWallMillis())
          .isBetween(getSiteMillis() - SiteClock.TOLERANCE.toMillis(), getSiteMillis());
    }
  }

  @Test
  void correctsAFastClockOnceAnnouncementsKeepPace() {
    offsetMillis = HOUR_MILLIS;

    for (int count = 0; count < 3; count++) {
      elapsedMillis += 1000;
      clock.synchronize(getSiteMillis());
    }

    assertThat(clock.getWallMillis()).isEqualTo(getSiteMillis());
  }

  @Test
  void slowUnconfirmedClockExtendsNoToken() {
    offsetMillis = -HOUR_MILLIS;
    clock.recordNodeTime(2, getSiteMillis());

    assertThat(clock.getTokenCheckMillis(getSiteMillis() + offsetMillis))
        .isEqualTo(getSiteMillis());
  }

  @Test
  void fastClockAmongThreeUnconfirmedOnesExpiresNoToken() {
    clock.recordNodeTime(2, getSiteMillis() + HOUR_MILLIS);
    clock.recordNodeTime(3, getSiteMillis());

    assertThat(clock.getTokenCheckMillis(getSiteMillis())).isEqualTo(getSiteMillis());
  }

  @Test
  void fastClockAmongTwoUnconfirmedOnesLeavesAnExpiryInDoubt() {
    clock.recordNodeTime(2, getSiteMillis() + HOUR_MILLIS);

    assertThat(clock.getEarliestMillis()).isEqualTo(getSiteMillis());
    assertThat(clock.getTokenCheckMillis(getSiteMillis())).isEqualTo(getSiteMillis() + HOUR_MILLIS);
  }

  private long getSiteMillis() {
    return START_MILLIS + elapsedMillis;
  }
}
