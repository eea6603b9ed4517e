package io.curie.control.coordinator;

import io.curie.control.api.BranchProgress.PeerMatch;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.PartitionProgress.OriginEpoch;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The last report of each partition's leader. */
final class ProgressTable {
  private static final long REPORT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Clock clock;
  private final @Nullable PartitionProgress[] reports;
  private final long[] reportNanos;
  private final long[] releasedEpochs;
  private final long[] releaseNanos;

  private final long[] terms;

  /**
   * The maximum over the reports of the latest leader. Seals are volatile, and a rolled-back origin
   * is checked only against those that the present leader holds.
   */
  private final VersionVector[] admissibleEpochs;

  /** By peer actor, the maximum of each partition's {@link PeerMatch}es. */
  private final Map<Integer, VersionVector[]> matchedEpochs = new HashMap<>();

  private final Set<Integer> matchedActors = new HashSet<>();

  /** The union over all reports, since {@link #admissibleEpochs} may come from any of them. */
  private final Set<OriginEpoch> catalogChanges = new HashSet<>();

  ProgressTable(Clock clock, int partitionCount) {
    this.clock = clock;
    reports = new PartitionProgress[partitionCount];
    reportNanos = new long[partitionCount];
    terms = new long[partitionCount];
    releasedEpochs = new long[partitionCount];
    releaseNanos = new long[partitionCount];
    admissibleEpochs = createEmptyVectors();
  }

  /** Returns whether {@code progress} releases an epoch that its partition had not released. */
  boolean recordProgress(PartitionProgress progress) {
    int partition = progress.partition();
    if (progress.term() < terms[partition]) {
      return false;
    }
    boolean isNewRelease = progress.releasedEpoch() > releasedEpochs[partition];
    if (progress.term() > terms[partition]) {
      terms[partition] = progress.term();
      admissibleEpochs[partition] = VersionVector.EMPTY;
    }
    reports[partition] = progress;
    releasedEpochs[partition] = Math.max(releasedEpochs[partition], progress.releasedEpoch());
    reportNanos[partition] = clock.getMonotonicNanos();
    if (isNewRelease) {
      releaseNanos[partition] = reportNanos[partition];
    }
    admissibleEpochs[partition] = admissibleEpochs[partition].max(progress.admissibleEpochs());
    catalogChanges.addAll(progress.catalogChanges());
    for (PeerMatch match : progress.branches().peerMatches()) {
      VersionVector[] vectors =
          matchedEpochs.computeIfAbsent(match.peerActor(), _ -> createEmptyVectors());
      vectors[partition] = vectors[partition].max(match.epochs());
    }
    return isNewRelease;
  }

  /**
   * Returns whether every partition has reported the release of {@code epoch}, however long ago.
   */
  boolean isReleased(long epoch) {
    return Arrays.stream(releasedEpochs).allMatch(released -> released >= epoch);
  }

  /** Returns, per actor, the last epoch that every partition has staged. */
  VersionVector getStagedVector() {
    VersionVector minimum = admissibleEpochs[0];
    for (VersionVector staged : admissibleEpochs) {
      minimum = minimum.min(staged);
    }
    return minimum;
  }

  /**
   * Returns the partition that offers the least of {@code actor}, and among those the one that
   * releases last.
   */
  int findSlowestPartition(int actor) {
    return IntStream.range(0, reports.length)
        .boxed()
        .min(
            Comparator.<Integer>comparingLong(partition -> admissibleEpochs[partition].get(actor))
                .thenComparingLong(partition -> releasedEpochs[partition])
                .thenComparingLong(partition -> -releaseNanos[partition]))
        .orElseThrow();
  }

  /** Forgets the changes of the system table that the committed vector {@code admitted} covers. */
  void dropAdmitted(VersionVector admitted) {
    catalogChanges.removeIf(change -> change.isCoveredBy(admitted));
  }

  /** Returns whether the staged epochs up to {@code vector} change the system table. */
  boolean hasCatalogChange(VersionVector vector) {
    return catalogChanges.stream().anyMatch(change -> change.isCoveredBy(vector));
  }

  /** Returns, per actor, the last epoch that some partition has staged. */
  VersionVector getPartlyStagedVector() {
    return Arrays.stream(admissibleEpochs).reduce(VersionVector.EMPTY, VersionVector::max);
  }

  /** Returns, per actor, the last epoch up to which every partition matches {@code peerActor}'s. */
  VersionVector getMatchedVector(int peerActor) {
    VersionVector[] vectors = matchedEpochs.get(peerActor);
    return vectors == null
        ? VersionVector.EMPTY
        : Arrays.stream(vectors).reduce(VersionVector::min).orElseThrow();
  }

  /** Returns whether every partition has reported, and each last report matches. */
  boolean allMatch(Predicate<PartitionProgress> predicate) {
    for (PartitionProgress report : reports) {
      if (report == null || !predicate.test(report)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the partitions that have not reported, or whose last report does not match. */
  List<Integer> listPartitionsWithout(Predicate<PartitionProgress> predicate) {
    return IntStream.range(0, reports.length)
        .filter(partition -> reports[partition] == null || !predicate.test(reports[partition]))
        .boxed()
        .toList();
  }

  /** Returns the last report of each partition whose leader is still reporting. */
  List<PartitionProgress> listCurrent() {
    long oldestNanos = clock.getMonotonicNanos() - REPORT_TIMEOUT_NANOS;
    List<PartitionProgress> current = new ArrayList<>(reports.length);
    for (int partition = 0; partition < reports.length; partition++) {
      PartitionProgress report = reports[partition];
      if (report != null && reportNanos[partition] > oldestNanos) {
        current.add(report);
      }
    }
    return current;
  }

  /**
   * Returns whether all partitions have at some time matched with {@code actor}'s site. Before
   * that, one could stream a new branch to a site that holds another partition's lost one.
   */
  boolean isMatched(int actor) {
    return matchedActors.contains(actor);
  }

  /** Returns whether the recorded reports complete the matching with some site. */
  boolean updateMatches() {
    boolean hasChanged = false;
    PartitionProgress first = reports[0];
    for (int actor : first == null ? List.<Integer>of() : first.branches().matchedActors()) {
      if (!isMatched(actor)
          && allMatch(report -> report.branches().matchedActors().contains(actor))) {
        matchedActors.add(actor);
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  boolean hasDiverged(int actor) {
    return listCurrent().stream()
        .anyMatch(report -> report.branches().divergedActors().contains(actor));
  }

  boolean hasWork() {
    return listCurrent().stream().anyMatch(PartitionProgress::hasWork);
  }

  int countPartitionsWithWork() {
    return (int) listCurrent().stream().filter(PartitionProgress::hasWork).count();
  }

  private VersionVector[] createEmptyVectors() {
    var vectors = new VersionVector[reports.length];
    Arrays.fill(vectors, VersionVector.EMPTY);
    return vectors;
  }
}
