package io.curie.shard.rpc;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.partition.Partitions;

/**
 * The highest {@link Epoch#catalogEpoch} of the epochs whose writes a shard may have read. Replies
 * and logs can bring them before the epoch's announcement arrives.
 */
public final class EpochWatermark {
  private final EpochService epochs;
  private final Partitions partitions;
  private long observedNumber;

  public EpochWatermark(EpochService epochs, Partitions partitions) {
    this.epochs = epochs;
    this.partitions = partitions;
  }

  void observeEpoch(long number) {
    observedNumber = Math.max(observedNumber, number);
  }

  public long getNumber() {
    Epoch latest = epochs.getLatestEpoch();
    long localNumber =
        Math.max(partitions.getAppliedCatalogEpoch(), latest == null ? 0 : latest.catalogEpoch());
    return Math.max(observedNumber, localNumber);
  }
}
