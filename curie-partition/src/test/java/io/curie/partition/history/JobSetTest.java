package io.curie.partition.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class JobSetTest {
  @Test
  void lostRangeOf1024JobsExcludesALaterJob() {
    assertThat(createJobs(1024).mayContain("job1023")).isTrue();
    assertThat(createJobs(1024).mayContain("later")).isFalse();
  }

  @Test
  void lostRangeOf1025JobsExcludesALaterJob() {
    assertThat(createJobs(1025).mayContain("later")).isFalse();
  }

  @Test
  void setsOfDifferentSizesKeepTheirJobsWhenCombined() {
    JobSet small = JobSet.fromNames(List.of("job7", "other"));
    JobSet large = createJobs(16_000);
    JobSet union = small.union(large).union(JobSet.EMPTY).intersect(JobSet.ALL);

    assertThat(IntStream.range(0, 16_000)).allMatch(index -> union.mayContain("job" + index));
    assertThat(union.mayContain("other")).isTrue();
    assertThat(IntStream.range(0, 1000)).noneMatch(index -> union.mayContain("later" + index));
    assertThat(small.intersect(large).mayContain("job7")).isTrue();
    assertThat(small.intersect(large).mayContain("job8")).isFalse();
  }

  private static JobSet createJobs(int jobCount) {
    return JobSet.fromNames(IntStream.range(0, jobCount).mapToObj(index -> "job" + index).toList());
  }
}
