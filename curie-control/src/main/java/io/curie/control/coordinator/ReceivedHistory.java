package io.curie.control.coordinator;

import static java.util.Objects.requireNonNull;

import io.curie.crdt.VersionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The summaries of remote epochs that are received but not admitted. They live only in the
 * coordinator's memory: other sites keep them until this one has admitted them.
 */
final class ReceivedHistory {
  /** Per actor, runs of consecutive summaries by first epoch. Runs neither overlap nor touch. */
  private final Map<Integer, TreeMap<Long, List<EpochSummary>>> runsByActor = new TreeMap<>();

  /** Adds the summaries of {@code span} that lie above {@code admittedEpoch} and are new. */
  void addSpan(HistorySpan span, long admittedEpoch) {
    TreeMap<Long, List<EpochSummary>> runs =
        runsByActor.computeIfAbsent(span.actor(), _ -> new TreeMap<>());
    long lastEpoch = span.firstEpoch() + span.summaries().size() - 1;
    long epoch = getContiguousEnd(span.actor(), Math.max(admittedEpoch, span.firstEpoch() - 1));
    while (epoch < lastEpoch) {
      Map.Entry<Long, List<EpochSummary>> previous = findRun(span.actor(), epoch);
      List<EpochSummary> run =
          previous != null
              ? previous.getValue()
              : runs.computeIfAbsent(epoch + 1, _ -> new ArrayList<>());
      epoch++;
      run.add(EpochSummary.fromBytes(span.summaries().get((int) (epoch - span.firstEpoch()))));
      List<EpochSummary> following = runs.remove(epoch + 1);
      if (following != null) {
        run.addAll(following);
        epoch += following.size();
      }
    }
  }

  /** Returns the highest {@code end} such that all of {@code (epoch, end]} is held. */
  long getContiguousEnd(int actor, long epoch) {
    Map.Entry<Long, List<EpochSummary>> run = findRun(actor, epoch + 1);
    return run == null ? epoch : run.getKey() + run.getValue().size() - 1;
  }

  /** Returns the summary of a held epoch. */
  EpochSummary getSummary(int actor, long epoch) {
    Map.Entry<Long, List<EpochSummary>> run = requireNonNull(findRun(actor, epoch));
    return run.getValue().get((int) (epoch - run.getKey()));
  }

  /** Returns whether a summary up to {@code lastEpoch} has another term than in {@code terms}. */
  boolean hasOtherBranch(int actor, long lastEpoch, CoordinatorTermHistory terms) {
    TreeMap<Long, List<EpochSummary>> runs = runsByActor.get(actor);
    return runs != null
        && runs.headMap(lastEpoch, true).keySet().stream()
            .mapToLong(firstEpoch -> Math.min(lastEpoch, getContiguousEnd(actor, firstEpoch)))
            .anyMatch(epoch -> terms.hasOtherTerm(actor, epoch, getSummary(actor, epoch).termId()));
  }

  void dropActor(int actor) {
    runsByActor.remove(actor);
  }

  /** Drops the summaries that {@code admitted} covers. */
  void dropAdmitted(VersionVector admitted) {
    runsByActor.forEach(
        (actor, runs) -> {
          long firstKept = admitted.get(actor) + 1;
          Map.Entry<Long, List<EpochSummary>> run = findRun(actor, firstKept);
          runs.headMap(firstKept).clear();
          if (run != null && run.getKey() < firstKept) {
            run.getValue().subList(0, (int) (firstKept - run.getKey())).clear();
            runs.put(firstKept, run.getValue());
          }
        });
  }

  /**
   * Returns the largest closed vector between {@code current}, which must be closed, and {@code
   * staged}. Closed means that it covers the vector of each epoch that it names.
   */
  VersionVector getClosedVector(VersionVector current, VersionVector staged, int localActor) {
    VersionVector bounds = current;
    for (int index = 0; index < staged.size(); index++) {
      int actor = staged.getActor(index);
      long admitted = current.get(actor);
      long limit =
          Math.min(getContiguousEnd(actor, admitted), admitted + HistorySpan.MAX_EPOCH_COUNT);
      if (actor != localActor && staged.getCounter(index) > admitted) {
        bounds = bounds.with(actor, Math.min(staged.getCounter(index), limit));
      }
    }
    VersionVector previous;
    do {
      previous = bounds;
      for (int index = 0; index < previous.size(); index++) {
        int actor = previous.getActor(index);
        long epoch = previous.getCounter(index);
        while (epoch > current.get(actor) && !bounds.covers(getSummary(actor, epoch).vector())) {
          epoch--;
        }
        bounds = bounds.with(actor, epoch);
      }
    } while (!bounds.equals(previous));
    return bounds;
  }

  private Map.@Nullable Entry<Long, List<EpochSummary>> findRun(int actor, long epoch) {
    TreeMap<Long, List<EpochSummary>> runs = runsByActor.get(actor);
    Map.Entry<Long, List<EpochSummary>> run = runs == null ? null : runs.floorEntry(epoch);
    return run != null && epoch < run.getKey() + run.getValue().size() ? run : null;
  }
}
