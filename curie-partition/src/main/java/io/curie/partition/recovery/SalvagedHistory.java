package io.curie.partition.recovery;

import io.curie.crdt.Actor;
import io.curie.crdt.Fork;
import io.curie.crdt.RecordKey;
import io.curie.partition.history.HistoryCoverage;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.JobSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The history that a rejoin brings to one partition.
 *
 * @param salvageRanges those whose history the salvage lacks
 * @param salvageJobs the jobs of the writes in {@code salvageRanges}
 * @param siteRanges those whose history the rejoining site may lack
 */
public record SalvagedHistory(
    SalvageMerge merge,
    List<HistoryGap> salvageRanges,
    JobSet salvageJobs,
    List<HistoryGap> siteRanges) {
  /**
   * Returns whether the site has all writes of the salvage, but may lack some of their history. The
   * earlier rejoin then ran in another site, or under format version 4, which did not record what
   * it had brought.
   */
  public boolean isRepair() {
    HistoryCoverage coverage = createCoverage();
    return !merge.hasChanges()
        && siteRanges.stream()
            .filter(range -> Actor.isSalvageActor(range.actor()))
            .filter(range -> !merge.current().getClosedActors().contains(range.actor()))
            .anyMatch(range -> !range.equals(coverage.findMissing(range)));
  }

  /** Returns the history that {@link #writeRows} brings. */
  public HistoryCoverage getCoverage() {
    return merge.hasChanges() || isRepair() ? createCoverage() : HistoryCoverage.NONE;
  }

  /** Like {@link SalvageMerge#writeRows}, but also writes the history rows of a repair. */
  public <E extends Exception> List<RecordKey> writeRows(
      SalvageMerge.RecordSource<E> records, SalvageMerge.RowSink<E> sink) throws E {
    if (isRepair()) {
      merge.writeHistoryRows(records, sink);
    }
    return merge.writeRows(records, sink);
  }

  private HistoryCoverage createCoverage() {
    List<HistoryGap> ranges = new ArrayList<>(salvageRanges);
    for (Fork fork : merge.forks()) {
      for (HistoryGap range : List.copyOf(ranges)) {
        long afterSequence = Math.max(range.afterSequence(), fork.lastCommonSequence());
        if (range.actor() == fork.actor() && afterSequence < range.lastSequence()) {
          ranges.add(new HistoryGap(fork.newActor(), afterSequence, range.lastSequence()));
        }
      }
    }
    return new HistoryCoverage(merge.salvagedSequences(), ranges, salvageJobs);
  }
}
