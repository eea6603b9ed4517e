package io.curie.partition;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The partition replicas of one shard. */
public interface Partitions {
  /** Returns the local replica of {@code partition}, or null if the shard has none. */
  @Nullable Partition get(int partition);

  /** Returns the highest catalog epoch that a replica has started to apply, or 0. */
  default long getAppliedCatalogEpoch() {
    return 0;
  }

  /** Tells {@code listener} each partition whose replica is about to change its state or close. */
  default void setChangeListener(IntConsumer listener) {}
}
