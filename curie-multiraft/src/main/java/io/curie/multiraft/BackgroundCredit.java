package io.curie.multiraft;

import io.curie.raft.Leader;
import io.curie.runtime.work.WorkClass;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A leader's window of background entries. Requests wait for every committed entry, so background
 * work can yield only before it enters the log. Each member grants credit for an entry once its
 * scheduler has accounted for applying it, so the busiest member sets the pace.
 *
 * @param <R> the result of a command
 */
final class BackgroundCredit<R> {
  /**
   * The groups that an idle shard leads divide this window, which hides the latency of a commit.
   * The windows of all leaders queue at the slowest replica, ahead of its reads and epochs.
   */
  static final int SHARD_WINDOW_ENTRY_COUNT = 8;

  /** Applying a catch-up's entry only queues its joins, so from this share on it has the window. */
  private static final double CATCH_UP_WINDOW_SHARE = 0.2;

  /** A grant may be lost with its message or in a restart, so the leader asks for a late one. */
  private static final int REQUEST_INTERVAL_TICKS = 20;

  record WaitingCommand<R>(
      byte[] command, WorkClass workClass, @Nullable ProposalListener<R> listener) {}

  /** The entries of one group that may lack a grant. */
  record Windows(int catchUpEntryCount, int otherEntryCount) {
    private int getEntryCount(WorkClass workClass) {
      return workClass == WorkClass.CATCH_UP_RECEIVE ? catchUpEntryCount : otherEntryCount;
    }
  }

  private final Queue<WaitingCommand<R>> waitingCommands = new ArrayDeque<>();

  /** The log indexes of the entries that lack a grant. */
  private final Queue<Long> window = new ArrayDeque<>();

  private final Map<Integer, Long> grantedIndexesByNode = new HashMap<>();
  private Windows windows = new Windows(1, 1);

  /** The ticks for which the first entry of {@link #window} has been that. */
  private int waitTickCount;

  void add(byte[] command, WorkClass workClass, @Nullable ProposalListener<R> listener) {
    waitingCommands.add(new WaitingCommand<>(command, workClass, listener));
  }

  /** Returns the next command that {@code leader} may append at {@code index}, or null. */
  @Nullable WaitingCommand<R> poll(Leader leader, List<Integer> members, long index) {
    while (!window.isEmpty() && isGranted(window.element(), leader, members)) {
      window.remove();
      waitTickCount = 0;
    }
    if (waitingCommands.isEmpty()
        || window.size() >= windows.getEntryCount(waitingCommands.element().workClass)) {
      return null;
    }
    window.add(index);
    return waitingCommands.remove();
  }

  void recordGrant(int node, long index) {
    grantedIndexesByNode.merge(node, index, Math::max);
  }

  boolean isActive() {
    return !window.isEmpty() || !waitingCommands.isEmpty();
  }

  /**
   * Returns the window of each of a shard's {@code activeGroupCount} {@link #isActive} groups. A
   * whole window can arrive at once, so it shrinks faster than {@code backgroundShare} when
   * requests are late.
   */
  static Windows computeWindows(int activeGroupCount, double backgroundShare) {
    if (activeGroupCount == 0) {
      return new Windows(1, 1);
    }
    double shardEntryCount = SHARD_WINDOW_ENTRY_COUNT * backgroundShare * backgroundShare;
    int entryCount = Math.max(1, (int) (shardEntryCount / activeGroupCount));
    return new Windows(
        backgroundShare < CATCH_UP_WINDOW_SHARE
            ? entryCount
            : Math.ceilDiv(SHARD_WINDOW_ENTRY_COUNT, activeGroupCount),
        entryCount);
  }

  /** Returns whether to send a {@link GroupMessage.CreditRequest} to each member. */
  boolean tick(Windows newWindows) {
    windows = newWindows;
    return !window.isEmpty() && ++waitTickCount % REQUEST_INTERVAL_TICKS == 0;
  }

  /** Drops the waiting commands, because the leadership has ended. */
  void abandon() {
    window.clear();
    for (WaitingCommand<R> waiting; (waiting = waitingCommands.poll()) != null; ) {
      if (waiting.listener != null) {
        waiting.listener.onUnknown();
      }
    }
  }

  /** A member that is down or far behind serves no requests, and must not stop the others. */
  private boolean isGranted(long index, Leader leader, List<Integer> members) {
    for (int node : members) {
      if (grantedIndexesByNode.getOrDefault(node, 0L) < index && leader.isCaughtUp(node)) {
        return false;
      }
    }
    return true;
  }
}
