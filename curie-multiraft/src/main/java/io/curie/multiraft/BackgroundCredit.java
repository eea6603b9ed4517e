package io.curie.multiraft;

import io.curie.raft.Leader;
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

  /** A grant may be lost with its message or in a restart, so the leader asks for a late one. */
  private static final int REQUEST_INTERVAL_TICKS = 20;

  record WaitingCommand<R>(byte[] command, @Nullable ProposalListener<R> listener) {}

  private final Queue<WaitingCommand<R>> waitingCommands = new ArrayDeque<>();

  /** The log indexes of the entries that lack a grant. */
  private final Queue<Long> window = new ArrayDeque<>();

  private final Map<Integer, Long> grantedIndexesByNode = new HashMap<>();
  private int windowEntryCount = 1;

  /** The ticks for which the first entry of {@link #window} has been that. */
  private int waitTickCount;

  void add(byte[] command, @Nullable ProposalListener<R> listener) {
    waitingCommands.add(new WaitingCommand<>(command, listener));
  }

  /** Returns the next command that {@code leader} may append at {@code index}, or null. */
  @Nullable WaitingCommand<R> poll(Leader leader, List<Integer> members, long index) {
    while (!window.isEmpty() && isGranted(window.element(), leader, members)) {
      window.remove();
      waitTickCount = 0;
    }
    if (waitingCommands.isEmpty() || window.size() >= windowEntryCount) {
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
  static int computeWindow(int activeGroupCount, double backgroundShare) {
    double shardEntryCount = SHARD_WINDOW_ENTRY_COUNT * backgroundShare * backgroundShare;
    return activeGroupCount == 0 ? 1 : Math.max(1, (int) (shardEntryCount / activeGroupCount));
  }

  /** Returns whether to send a {@link GroupMessage.CreditRequest} to each member. */
  boolean tick(int newWindowEntryCount) {
    windowEntryCount = newWindowEntryCount;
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
