package io.curie.bench.workload;

import io.curie.bench.measure.Phase;
import io.curie.bench.run.Run;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Continues on the registry that earlier runs left. It reads a sample of the cases, from which the
 * oracle then checks every answer about them, so its time and memory follow the sample's size.
 */
final class ReusedTable {

  /** Runs delete a small share of the cases, so this many absent ones mark the end of the ids. */
  private static final int PROBED_CASE_COUNT = 256;

  private ReusedTable() {}

  /** Runs the phase that replaces the load. */
  static void readSample(Run run, Registry registry, WorkloadOptions options)
      throws IOException, InterruptedException {
    Phase phase = run.beginPhase("sample", false);
    run.getConvergence().awaitAllSites();
    if (!hasCaseNear(run, Math.max(0, options.recordCount - PROBED_CASE_COUNT))) {
      throw new IllegalArgumentException(
          "table %s has fewer cases than --records %d"
              .formatted(run.getTable(), options.recordCount));
    }
    Registry.defineIndexes(run);
    var random = new SplittableRandom(run.getSeed());
    int idLimit = findIdLimit(run, options.recordCount);
    registry.getPopulation().addExistingCases(idLimit, random);

    // The sample includes ids that this run will create. Reading them proves that they are absent.
    int sampledIdLimit = (int) Math.min(2L * idLimit, Integer.MAX_VALUE);
    var sample =
        new CaseSample(
            run, registry.getPopulation(), options.getCheckStride(idLimit), sampledIdLimit);
    Steps.restrictChecks(run, registry, sample, countCohorts(run));
    run.readRecords(sample.streamKeys())
        .flatMap(List::stream)
        .forEach(
            record -> {
              run.addExistingRecord(record.key(), Registry.listEdits(record.decodeBody()));
              phase.addOperations(1);
            });
    run.getConvergence().awaitAllSites();
    Steps.recordDiskBytes(run);
    run.endPhase();
  }

  /** Returns the number of earlier heals, each of which has left a {@link Cohort} in the table. */
  static int countCohorts(Run run) {
    int count = 0;
    while (run.readRecords(Stream.of(Cohort.getFirstKey(count)))
        .anyMatch(page -> !page.isEmpty())) {
      count++;
    }
    return count;
  }

  /** Returns the first id from {@code minimumId} on that no earlier run has used. */
  private static int findIdLimit(Run run, int minimumId) {
    int low = minimumId;
    int high = Integer.MAX_VALUE - PROBED_CASE_COUNT;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hasCaseNear(run, middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static boolean hasCaseNear(Run run, int firstId) {
    return run.readRecords(
            IntStream.range(firstId, firstId + PROBED_CASE_COUNT).mapToObj(Registry::getKey))
        .anyMatch(page -> !page.isEmpty());
  }
}
