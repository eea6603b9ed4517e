package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RevertPropertyTest.Cluster;
import io.curie.crdt.RevertPropertyTest.ModelRun;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of {@link RevertPropertyTest} that mix forms with resets, and differ from the model. */
final class RevertSeedTest {
  @Test
  void revertsOfTwoJobsAmidFormsListTheCounterAndLeaveIt() {
    for (long seed : new long[] {370, 6460}) {
      var run = new ModelRun(new Cluster(seed), "form");
      run.checkTwoJobs(/* hasResets= */ true);

      assertThat(run.isLeftUnchanged).as("seed=%d", seed).isTrue();
    }
  }

  @Test
  void repeatedRevertsOfTwoJobsAmidFormsChangeNoConflict() {
    for (long seed : new long[] {6531, 6539, 7217}) {
      new ModelRun(new Cluster(seed), "form").checkTwoJobsAmidResets();
    }
  }

  @Test
  @ExpectedToFail(
      value = "a conflict has one number less than the model",
      withExceptions = AssertionError.class)
  void formThatIsConcurrentWithTheRevertOfAResetMatchesTheModel() {
    new ModelRun(new Cluster(4259), "form").checkConcurrentEdits();
  }
}
