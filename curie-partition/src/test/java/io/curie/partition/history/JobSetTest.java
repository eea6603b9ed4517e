package io.curie.partition.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class JobSetTest {
  @Test
  void lostRangeOf1024JobsExcludesALaterJob() {
    assertThat(createJobs(1024).mayContain("job1023")).isTrue();
    assertThat(createJobs(1024).mayContain("later")).isFalse();
  }

  @Test
  @ExpectedToFail(value = "a larger set stands for all jobs", withExceptions = AssertionError.class)
  void lostRangeOf1025JobsExcludesALaterJob() {
    assertThat(createJobs(1025).mayContain("later")).isFalse();
  }

  private static JobSet createJobs(int jobCount) {
    return JobSet.fromNames(IntStream.range(0, jobCount).mapToObj(index -> "job" + index).toList());
  }
}
