package io.curie.partition.propose;

import io.curie.multiraft.Group;
import io.curie.multiraft.ProposalListener;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BranchHistory;
import io.curie.partition.state.Command;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Puts a {@link Command.StartBranch} before a leader's first write. A branch that may follow a
 * rollback is committed first, so that every log with one of its writes records that commit. {@link
 * SalvageMerge} relies on this to tell a rollback from a deposed leader's suffix.
 */
final class BranchStarter implements ProposalListener<Optional<ApplyResult>> {
  private final Group<Optional<ApplyResult>> group;
  private final RestartDetector restartDetector;
  private final RandomGenerator random;
  private final Runnable onCommitted;
  private boolean isProposed;
  private boolean isAwaitingCommit;

  BranchStarter(
      Group<Optional<ApplyResult>> group,
      RestartDetector restartDetector,
      RandomGenerator random,
      Runnable onCommitted) {
    this.onCommitted = onCommitted;
    this.group = group;
    this.restartDetector = restartDetector;
    this.random = random;
  }

  /** Proposes the branch unless that is done, and returns whether a write may follow now. */
  boolean tryStartBranch() {
    if (!isProposed) {
      isProposed = true;
      isAwaitingCommit = !restartDetector.hasSeenWrite();
      group.propose(
          new Command.StartBranch(
                  BranchHistory.createBranchId(random.nextLong(), isAwaitingCommit),
                  isAwaitingCommit,
                  /* isSinglePage= */ false)
              .toBytes(),
          this);
    }
    return !isAwaitingCommit;
  }

  boolean isAwaitingCommit() {
    return isAwaitingCommit;
  }

  @Override
  public void onApplied(Optional<ApplyResult> result) {
    if (isAwaitingCommit) {
      isAwaitingCommit = false;
      onCommitted.run();
    }
  }

  /** The leadership has ended, and has refused its waiting writes. */
  @Override
  public void onUnknown() {}
}
