package io.curie.partition.history;

import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history that a restore brings to a partition: that of all deltas in {@code sequences}, except
 * for the {@code missingRanges} of the site that was backed up or salvaged.
 *
 * @param missingJobs those of the writes in {@code missingRanges}
 */
@Encoded
public record HistoryCoverage(
    VersionVector sequences, List<HistoryGap> missingRanges, JobSet missingJobs) {
  public static final HistoryCoverage NONE = new HistoryCoverage(VersionVector.EMPTY, List.of());

  public HistoryCoverage(VersionVector sequences, List<HistoryGap> missingRanges) {
    this(sequences, missingRanges, JobSet.ALL);
  }

  /** Returns that of a catch-up, which brings no entry, but knows the {@code jobs} of all. */
  public static HistoryCoverage forCatchUp(VersionVector sequences, JobSet jobs) {
    List<HistoryGap> ranges = new ArrayList<>();
    for (int index = 0; index < sequences.size(); index++) {
      ranges.add(new HistoryGap(sequences.getActor(index), 0, sequences.getCounter(index)));
    }
    return new HistoryCoverage(sequences, ranges, jobs);
  }

  /** Returns the jobs of the writes in {@link #findMissing}. */
  JobSet getMissingJobs(HistoryGap range) {
    return range.lastSequence() <= sequences.get(range.actor()) ? missingJobs : JobSet.ALL;
  }

  /** Returns a range that includes all that this lacks of {@code range}, or null. */
  public @Nullable HistoryGap findMissing(HistoryGap range) {
    HistoryGap missing =
        range.intersect(
            new HistoryGap(range.actor(), sequences.get(range.actor()), Long.MAX_VALUE));
    for (HistoryGap other : missingRanges) {
      missing = HistoryGap.span(missing, range.intersect(other));
    }
    return missing;
  }
}
