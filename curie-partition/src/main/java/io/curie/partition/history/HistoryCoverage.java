package io.curie.partition.history;

import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history that a restore brings to a partition: that of all deltas in {@code sequences}, except
 * for the {@code missingRanges} of the site that was backed up or salvaged.
 */
@Encoded
public record HistoryCoverage(VersionVector sequences, List<HistoryGap> missingRanges) {
  /** That of a catch-up. */
  public static final HistoryCoverage NONE = new HistoryCoverage(VersionVector.EMPTY, List.of());

  /** Returns a range that includes all that this lacks of {@code range}, or null. */
  @Nullable HistoryGap findMissing(HistoryGap range) {
    HistoryGap missing =
        range.intersect(
            new HistoryGap(range.actor(), sequences.get(range.actor()), Long.MAX_VALUE));
    for (HistoryGap other : missingRanges) {
      missing = HistoryGap.span(missing, range.intersect(other));
    }
    return missing;
  }
}
