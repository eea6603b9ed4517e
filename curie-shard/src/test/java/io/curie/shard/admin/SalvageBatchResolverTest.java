package io.curie.shard.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.recovery.AttemptStatus;
import io.curie.partition.state.BatchTable.Status;
import io.curie.partition.state.WriteId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SalvageBatchResolverTest {
  private static final WriteId ATTEMPT = new WriteId(new WriteId.Group(1, 1, 0), 0, 0);

  /** After a rollback, the lost history may have aborted what all partitions had prepared. */
  @ParameterizedTest
  @CsvSource({"PREPARED, false, true", "PREPARED, true, false", "COMMITTED, false, true"})
  void restartedHomeCommitsOnlyIfAnotherPartitionCouldBeFirst(
      Status otherStatus, boolean isOtherRestarted, boolean isCommitExpected) {
    var home = new AttemptStatus(ATTEMPT, Status.PREPARED, 2, /* isRestarted= */ true);
    var other = new AttemptStatus(ATTEMPT, otherStatus, 0, isOtherRestarted);

    assertThat(SalvageBatchResolver.isCommitted(List.of(home, other))).isEqualTo(isCommitExpected);
  }
}
