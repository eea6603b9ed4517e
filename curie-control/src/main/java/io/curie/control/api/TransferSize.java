package io.curie.control.api;

import io.curie.protocol.Encoded;
import java.util.List;

/**
 * The size of the current catch-up, in one partition or in all of a site.
 *
 * @param rowCount the rows received in all rounds
 * @param byteCount their size
 * @param nextRowCount the estimated rows of another round
 */
@Encoded
public record TransferSize(long rowCount, long byteCount, long nextRowCount) {
  public static final TransferSize NONE = new TransferSize(0, 0, 0);

  /** Returns the size in the partitions that made {@code reports}. */
  public static TransferSize sum(List<PartitionProgress> reports) {
    return reports.stream()
        .map(report -> report.catchUp().transferSize())
        .reduce(NONE, TransferSize::add);
  }

  private TransferSize add(TransferSize other) {
    return new TransferSize(
        rowCount + other.rowCount, byteCount + other.byteCount, nextRowCount + other.nextRowCount);
  }
}
