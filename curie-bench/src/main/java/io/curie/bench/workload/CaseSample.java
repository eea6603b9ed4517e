package io.curie.bench.workload;

import io.curie.bench.run.ProcessSlot;
import io.curie.bench.run.Run;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cases whose answers a process checks: its busiest ones, and an even sample of the others that
 * only it writes. The oracle's memory follows their number.
 */
final class CaseSample {

  private static final int BUSIEST_CASE_COUNT = 4096;

  private final CasePopulation population;
  private final ProcessSlot process;
  private final Set<Integer> busiestIds;
  private final int stride;
  private final int offset;
  private final int idLimit;

  /** Selects every {@code stride}th case below {@code idLimit}. */
  CaseSample(Run run, CasePopulation population, int stride, int idLimit) {
    this.population = population;
    this.stride = stride;
    this.idLimit = idLimit;
    process = run.getProcess();
    offset = Math.floorMod(run.getSeed(), stride);
    busiestIds = Set.copyOf(population.streamBusiestCases(BUSIEST_CASE_COUNT).boxed().toList());
  }

  /** Returns whether {@code key} is in the sample. No key of the {@link Cohort} is. */
  boolean containsKey(String key) {
    if (Cohort.isMember(key)) {
      return false;
    }
    int id = Registry.parseId(key);
    return population.isExclusive(id) && (isInEvenSample(id) || busiestIds.contains(id));
  }

  Stream<String> streamKeys() {
    int positionCount = Math.ceilDiv(process.countOwnedNumbers(idLimit) - offset, stride);
    return IntStream.concat(
            IntStream.range(0, positionCount)
                .map(index -> process.getOwnedNumber(index * stride + offset)),
            busiestIds.stream().mapToInt(id -> id).filter(id -> !isInEvenSample(id)))
        .filter(population::isExclusive)
        .mapToObj(Registry::getKey);
  }

  private boolean isInEvenSample(int id) {
    return id < idLimit && id / process.count() % stride == offset;
  }
}
