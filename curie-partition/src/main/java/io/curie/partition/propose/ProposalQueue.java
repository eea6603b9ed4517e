package io.curie.partition.propose;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.multiraft.Group;
import io.curie.partition.epoch.EpochGrant;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.EarlyPlanner;
import io.curie.partition.state.PartitionView;
import io.curie.protocol.ErrorCode;
import io.curie.runtime.Environment;
import io.curie.runtime.SiteClock;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one leadership that are not in the log yet, in arrival order. A write is checked
 * once the current epoch is known. It is proposed once the leadership's branch has started and the
 * log has room. Those of other keys can overtake it in the {@link LargeWriteQueue}.
 */
public final class ProposalQueue {
  record CheckedWrite(PendingWrite write, byte[] entry) {}

  private final SiteClock clock;
  private final EpochService epochs;
  private final Group<Optional<ApplyResult>> group;
  private final EpochGrant grant;
  private final Runnable advanceProposer;
  private final BranchStarter branchStarter;
  private final WriteBackpressure backpressure;
  private final LargeWriteQueue largeWrites;

  // The front and the back of the queue.
  private final Queue<CheckedWrite> checkedWrites = new ArrayDeque<>();
  private final Queue<PendingWrite> uncheckedWrites = new ArrayDeque<>();

  private long addedWriteCount;
  private long checkedBytes;
  private boolean isClosed;

  /** {@code advanceProposer} puts the latest epoch into the log, unless it is there. */
  public ProposalQueue(
      Environment environment,
      EpochService epochs,
      Group<Optional<ApplyResult>> group,
      PartitionView state,
      EarlyPlanner planner,
      EpochGrant grant,
      RestartDetector restartDetector,
      Runnable advanceProposer) {
    clock = environment.siteClock();
    this.epochs = epochs;
    this.group = group;
    this.grant = grant;
    this.advanceProposer = advanceProposer;
    branchStarter =
        new BranchStarter(group, restartDetector, environment.random(), this::proposeWrites);
    backpressure = new WriteBackpressure(clock, group);
    largeWrites = new LargeWriteQueue(environment, group, state, planner, this::releaseWrites);
  }

  /** With the current epoch, the write follows its causes and every seal of an earlier leader. */
  public void addWrite(PendingWrite write) {
    uncheckedWrites.add(write);
    long writeCount = ++addedWriteCount;
    Epoch granted = grant.findGrantedEpoch();
    if (granted != null || isClosed) {
      checkWrites(writeCount, granted);
    } else {
      epochs.readCurrentEpoch(epoch -> checkWrites(writeCount, epoch));
    }
  }

  /** Called after the grant has learned an epoch. */
  public void checkGrantedWrites() {
    Epoch granted = grant.findGrantedEpoch();
    if (granted != null) {
      checkWrites(addedWriteCount, granted);
    }
  }

  /** See {@link LargeWriteQueue#pollAdmissionDelay}. */
  public boolean pollAdmissionDelay() {
    return largeWrites.pollAdmissionDelay();
  }

  public boolean isAbsorbingBurst() {
    return backpressure.isAbsorbingBurst();
  }

  /** Called after each applied command, and periodically. */
  public void releaseWrites() {
    if (branchStarter.isAwaitingCommit()) {
      return;
    }
    backpressure.updateWindow(!checkedWrites.isEmpty());
    while (!checkedWrites.isEmpty()
        && checkedWrites.element().write().deadlineNanos() <= clock.getMonotonicNanos()) {
      backpressure.recordExpiredWrite();
      refuseAsOverloaded(removeCheckedWrite().write());
    }
    largeWrites.removeExpiredWrites(ProposalQueue::refuseAsOverloaded);
    proposeWrites();
  }

  /** Refuses all present and later writes. */
  public void close() {
    isClosed = true;
    largeWrites.close();
    while (!checkedWrites.isEmpty()) {
      removeCheckedWrite().write().complete(new ApplyResult.NotLeader());
    }
    checkWrites(addedWriteCount, null);
  }

  /**
   * Checks the first {@code writeCount} writes against the current {@code epoch}, if it is known.
   */
  private void checkWrites(long writeCount, @Nullable Epoch epoch) {
    while (addedWriteCount - uncheckedWrites.size() < writeCount) {
      PendingWrite write = uncheckedWrites.remove();
      if (isClosed) {
        write.complete(new ApplyResult.NotLeader());
      } else if (epoch == null) {
        write.complete(new ApplyResult.NoQuorum());
      } else if (epoch.catalogEpoch() > write.catalogEpoch()) {
        write.complete(new ApplyResult.Rejected(ApplyResult.EPOCH_REFUSED.toException()));
      } else {
        addCheckedWrite(write);
      }
    }
  }

  /** Adds a write for which the leader's latest epoch is known to be current. */
  void addCheckedWrite(PendingWrite write) {
    byte[] entry = write.command().toLogEntry(clock.getWallMillis(), clock.getLatestMillis());
    if (!group.hasLogCapacity(checkedBytes + entry.length)) {
      refuseAsOverloaded(write);
      return;
    }
    checkedWrites.add(new CheckedWrite(write, entry));
    checkedBytes += entry.length;
    // Earlier writes may have expired, so only releaseWrites may propose them.
    if (checkedWrites.size() == 1) {
      proposeWrites();
    }
  }

  private void proposeWrites() {
    proposeDeferredWrites();
    while (!checkedWrites.isEmpty() && backpressure.mayPropose() && largeWrites.mayPrecede()) {
      advanceProposer.run();
      if (!branchStarter.tryStartBranch()) {
        return;
      }
      CheckedWrite checked = removeCheckedWrite();
      if (largeWrites.tryDeferWrite(checked)) {
        proposeDeferredWrites();
      } else {
        group.propose(checked.entry(), checked.write());
      }
    }
  }

  private void proposeDeferredWrites() {
    while (largeWrites.prepareFirstWrite() && backpressure.mayPropose()) {
      advanceProposer.run();
      largeWrites.proposeFirstWrite();
    }
  }

  private CheckedWrite removeCheckedWrite() {
    CheckedWrite checked = checkedWrites.remove();
    checkedBytes -= checked.entry().length;
    return checked;
  }

  private static void refuseAsOverloaded(PendingWrite write) {
    write.complete(
        ApplyResult.reject(ErrorCode.OVERLOADED, "the shard's log has too many pending writes"));
  }
}
