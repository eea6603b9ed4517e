package io.curie.partition.stream;

import io.curie.runtime.PartitionMessage;

/** The part of a {@link StreamMessage.Batch} for the subscription with {@code subscriptionId}. */
public record BatchPart(long subscriptionId, SealedRun content) implements PartitionMessage {
  @Override
  public int partition() {
    return content.partition();
  }
}
