package io.curie.partition.state;

import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Encoded;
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

  /** Makes the write's history entry, if it has one, expire {@code dayCount} days later. */
  WriteCommand extendRetention(int dayCount) {
    if (!(mutation instanceof Mutation.Recorded recorded)) {
      return this;
    }
    var extended =
        new Mutation.Recorded(
            recorded.author(), recorded.retentionDays() + dayCount, recorded.mutation());
    return new WriteCommand(key, extended, context, id);
  }
}
