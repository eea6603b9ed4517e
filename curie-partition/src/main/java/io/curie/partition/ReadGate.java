package io.curie.partition;

import io.curie.control.api.Epoch;
import io.curie.crdt.RecordKey;
import io.curie.multiraft.BarrierListener;
import io.curie.multiraft.Group;
import io.curie.partition.state.PartitionView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a read back until its replica shows everything that was visible in the site when it began:
 * first the committed log, then any admission that another partition may already have shown.
 */
final class ReadGate {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private record WaitingRead(Epoch epoch, long deadlineNanos, Consumer<Boolean> callback) {}

  private final ShardServices services;
  private final Group<?> group;
  private final PartitionView state;
  private final Queue<WaitingRead> waitingReads = new ArrayDeque<>();

  /** The epoch before the last {@link Command.Advance}. */
  private long previousEpochNumber;

  private boolean isClosed;

  ReadGate(ShardServices services, Group<?> group, PartitionView state) {
    this.services = services;
    this.group = group;
    this.state = state;
  }

  /** See {@link Partition#awaitReadable}. */
  void await(@Nullable RecordKey key, Consumer<Boolean> callback) {
    var read = new Read(key, callback);
    group.awaitReadBarrier(read);
    if (!isClosed && state.mayHaveStagedChange(key)) {
      read.requestEpoch();
    }
  }

  /** Called before the state starts to apply a {@link Command.Advance}. */
  void prepareAdvance() {
    previousEpochNumber = state.getEpochNumber();
  }

  /** Completes the reads whose epoch the state has reached, or whose deadline has passed. */
  void releaseReads() {
    long nowNanos = services.environment().clock().getMonotonicNanos();
    while (!waitingReads.isEmpty()) {
      WaitingRead read = waitingReads.element();
      boolean isReadable = !isClosed && !isBehind(read.epoch());
      if (!isReadable && !isClosed && nowNanos < read.deadlineNanos()) {
        return;
      }
      waitingReads.remove().callback().accept(isReadable);
    }
  }

  /** Fails all reads, because the state is being replaced. */
  void close() {
    isClosed = true;
    releaseReads();
  }

  private boolean isBehind(Epoch epoch) {
    return state.isChangedBy(epoch)
        || (epoch.number() > previousEpochNumber && state.hasUnfinishedCommand());
  }

  private void awaitAdvance(@Nullable Epoch epoch, Consumer<Boolean> callback) {
    if (epoch == null || isClosed) {
      callback.accept(false);
    } else if (isBehind(epoch)) {
      long deadlineNanos = services.environment().clock().getMonotonicNanos() + TIMEOUT_NANOS;
      waitingReads.add(new WaitingRead(epoch, deadlineNanos, callback));
    } else {
      callback.accept(true);
    }
  }

  /**
   * A read that waits for its barrier and, if a change to its key may be staged, for the current
   * epoch. Both need only start after the read, so their round trips overlap where possible.
   */
  private final class Read implements BarrierListener {
    private final @Nullable RecordKey key;
    private final Consumer<Boolean> callback;
    private boolean isEpochRequested;
    private boolean hasEpochResult;
    private boolean isAwaitingEpoch;
    private @Nullable Epoch epoch;

    Read(@Nullable RecordKey key, Consumer<Boolean> callback) {
      this.key = key;
      this.callback = callback;
    }

    void requestEpoch() {
      if (!isEpochRequested) {
        isEpochRequested = true;
        services.epochs().readCurrentEpoch(this::onEpoch);
      }
    }

    @Override
    public void onReady() {
      if (isClosed || !state.mayHaveStagedChange(key)) {
        callback.accept(!isClosed);
      } else if (hasEpochResult) {
        awaitAdvance(epoch, callback);
      } else {
        isAwaitingEpoch = true;
        requestEpoch();
      }
    }

    @Override
    public void onFailed() {
      callback.accept(false);
    }

    private void onEpoch(@Nullable Epoch result) {
      hasEpochResult = true;
      epoch = result;
      if (isAwaitingEpoch) {
        awaitAdvance(result, callback);
      }
    }
  }
}
