package io.curie.partition.propose;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a shard's requests their order in the {@link BatchQueue}s. A priority consists of the
 * site's epoch, the time since the shard learned that epoch, and random bits, so no node's wall
 * clock affects it.
 */
public final class BatchPriorities {
  /** An epoch normally lasts a second at most. */
  private static final int MILLIS_BITS = 10;

  private static final int RANDOM_BITS = 18;

  private final Environment environment;
  private final EpochService epochs;
  private long epochStartNanos;

  public BatchPriorities(Environment environment, EpochService epochs) {
    this.environment = environment;
    this.epochs = epochs;
    epochs.addListener(_ -> epochStartNanos = environment.clock().getMonotonicNanos());
  }

  /** Returns the positive priority of a batch that starts now. A lower one is older. */
  public long createPriority() {
    long ageNanos = environment.clock().getMonotonicNanos() - epochStartNanos;
    return createPriority(
        epochs.getLatestEpoch(), TimeUnit.NANOSECONDS.toMillis(ageNanos), environment.random());
  }

  /** Returns the priority of a multi-get, which counts from the start of the latest epoch. */
  public static long createReadPriority(@Nullable Epoch epoch, RandomGenerator random) {
    return createPriority(epoch, /* ageMillis= */ 0, random);
  }

  private static long createPriority(
      @Nullable Epoch epoch, long ageMillis, RandomGenerator random) {
    long time =
        ((epoch == null ? 1 : epoch.number()) << MILLIS_BITS)
            + Math.min(ageMillis, (1 << MILLIS_BITS) - 1);
    return (time << RANDOM_BITS) + random.nextInt(1 << RANDOM_BITS);
  }

  /** Returns a priority before that of every batch. Promoted priorities keep their order. */
  public static long promotePriority(long priority) {
    return priority | Long.MIN_VALUE;
  }
}
