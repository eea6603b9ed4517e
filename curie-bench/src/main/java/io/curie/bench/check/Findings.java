package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts the assertions on each promise, and keeps its first violations. Thread-safe. */
final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 10;

  private final Map<Guarantee, Tally> tallies = new EnumMap<>(Guarantee.class);

  private static final class Tally {
    long assertionCount;
    long violationCount;
    final List<CheckReport.Violation> examples = new ArrayList<>();
  }

  /** Records a violation of {@code promise}, shown by {@code evidence}, unless it {@code holds}. */
  synchronized void check(
      Guarantee promise, boolean holds, Supplier<String> message, Operation... evidence) {
    Tally tally = getTally(promise);
    tally.assertionCount++;
    if (!holds && tally.violationCount++ < MAX_EXAMPLE_COUNT) {
      tally.examples.add(
          new CheckReport.Violation(
              message.get(), Stream.of(evidence).map(Json.MAPPER::<JsonNode>valueToTree).toList()));
    }
  }

  /** Counts an assertion that held. */
  synchronized void countPass(Guarantee promise) {
    getTally(promise).assertionCount++;
  }

  synchronized List<CheckReport.Verdict> listVerdicts() {
    List<CheckReport.Verdict> verdicts = new ArrayList<>();
    for (Guarantee promise : Guarantee.values()) {
      Tally tally = getTally(promise);
      verdicts.add(
          new CheckReport.Verdict(
              promise, tally.assertionCount, tally.violationCount, List.copyOf(tally.examples)));
    }
    return verdicts;
  }

  private Tally getTally(Guarantee promise) {
    return tallies.computeIfAbsent(promise, _ -> new Tally());
  }
}
