package io.curie.control.api;

import io.curie.protocol.Encoded;
import java.util.List;

/**
 * Whether a full sync runs or approaches, in one partition or in all of a site.
 *
 * @param receivingCount the partitions that receive a full sync
 * @param indexPercent the keys in the fullest change index, as a percentage of its bound
 * @param droppedCount the partitions that have dropped a change index which another site needs, so
 *     that they will send it a full sync
 */
@Encoded
public record FullSyncStatus(int receivingCount, int indexPercent, int droppedCount) {
  public static final FullSyncStatus NONE = new FullSyncStatus(0, 0, 0);

  /** Returns the status of the partitions that made {@code reports}. */
  public static FullSyncStatus sum(List<PartitionProgress> reports) {
    return reports.stream()
        .map(report -> report.catchUp().fullSync())
        .reduce(NONE, FullSyncStatus::add);
  }

  private FullSyncStatus add(FullSyncStatus other) {
    return new FullSyncStatus(
        receivingCount + other.receivingCount,
        Math.max(indexPercent, other.indexPercent),
        droppedCount + other.droppedCount);
  }
}
