package io.curie.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class CohortTest {
  private final Cohort cohort = new Cohort("cases", 10, 0);
  private final Cohort.Expectation split = cohort.getExpectation(0, true, false);
  private final Cohort.Expectation merged = cohort.getExpectation(0, false, true);

  @Test
  void mergedSiteMustNotGiveTheAnswerOfTheSplit() {
    assertThat(merged.countWrongKeys(List.copyOf(merged.requiredKeys()))).isZero();
    assertThat(merged.countWrongKeys(List.copyOf(split.requiredKeys()))).isEqualTo(300);
    assertThat(merged.getCountError(600)).isZero();
    assertThat(merged.getCountError(500)).isEqualTo(100);
  }

  @Test
  void answerDuringTheAdmissionNeedsTheKeysOfBothStates() {
    Cohort.Expectation either = cohort.getExpectation(0, true, true);

    assertThat(either.countWrongKeys(List.copyOf(split.requiredKeys()))).isZero();
    assertThat(either.countWrongKeys(List.copyOf(merged.requiredKeys()))).isZero();
    assertThat(either.countWrongKeys(List.of())).isEqualTo(400);
  }
}
