package io.curie.partition.state;

import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.runtime.SiteClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A validated write to one record.
 *
 * @param context the client's context, already authenticated
 */
@Encoded
public record WriteCommand(
    RecordKey key, Mutation mutation, @Nullable ReadContext context, WriteId id) {
  /** Exceeds the difference between two clocks that both agree with their site's. */
  private static final Duration IGNORED_LAG = SiteClock.TOLERANCE.multipliedBy(5);

  /** Returns by how many days a write's {@code timestampMillis} may be too early. */
  static int computeLagDays(long timestampMillis, long latestMillis) {
    long lagMillis = latestMillis - timestampMillis;
    return lagMillis <= IGNORED_LAG.toMillis()
        ? 0
        : Math.clamp(
            Math.ceilDiv(lagMillis, Duration.ofDays(1).toMillis()), 0, Limits.MAX_HISTORY_DAYS);
  }

  /** Returns whether the write has an event time that is not behind {@code latestMillis}. */
  boolean confirmsLatestTime(long latestMillis) {
    Mutation.Timed timed = Mutation.findTimed(mutation);
    return timed != null && timed.eventTimeMillis() >= latestMillis - IGNORED_LAG.toMillis();
  }

  /**
   * Adapts a write whose {@code timestampMillis} is too early if the time is {@code latestMillis}.
   * Its history entry expires that much later. An event time that only the later clock accepts gets
   * a retryable error.
   */
  WriteCommand adaptToLag(long timestampMillis, long latestMillis) {
    Mutation.Timed timed = Mutation.findTimed(mutation);
    if (timed != null
        && timed.eventTimeMillis() > timestampMillis + Mutation.Timed.MAX_LEAD.toMillis()
        && timed.eventTimeMillis() <= latestMillis + Mutation.Timed.MAX_LEAD.toMillis()) {
      var error =
          new CurieException(
              ErrorCode.NO_QUORUM,
              "event_time cannot be checked, because the clocks of the site's running nodes disagree");
      return new WriteCommand(key, new Mutation.Refuse(error), null, id);
    }
    if (!(mutation instanceof Mutation.Recorded recorded)) {
      return this;
    }
    int dayCount = computeLagDays(timestampMillis, latestMillis);
    var extended =
        new Mutation.Recorded(
            recorded.author(), recorded.retentionDays() + dayCount, recorded.mutation());
    return new WriteCommand(key, extended, context, id);
  }
}
