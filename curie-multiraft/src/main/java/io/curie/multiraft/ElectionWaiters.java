package io.curie.multiraft;

import java.util.ArrayList;
import java.util.List;

/** The requests that wait for one replica to learn its next leader, instead of polling for it. */
final class ElectionWaiters {
  /** A replica without a leader for longer is probably cut off, so others should be tried. */
  private static final int TIMEOUT_TICKS = 8;

  private List<Runnable> callbacks = new ArrayList<>();
  private int leaderlessTicks = TIMEOUT_TICKS;

  /** Adds {@code callback}, unless the election has timed out. */
  boolean tryAdd(Runnable callback) {
    return leaderlessTicks < TIMEOUT_TICKS && callbacks.add(callback);
  }

  void expire() {
    leaderlessTicks = TIMEOUT_TICKS;
  }

  void tick() {
    leaderlessTicks = Math.min(leaderlessTicks + 1, TIMEOUT_TICKS);
  }

  /** Runs the callbacks if the election has ended or timed out. */
  void complete(boolean hasLeader) {
    if (hasLeader) {
      leaderlessTicks = 0;
    }
    if (!callbacks.isEmpty() && (hasLeader || leaderlessTicks == TIMEOUT_TICKS)) {
      List<Runnable> completed = callbacks;
      callbacks = new ArrayList<>();
      completed.forEach(Runnable::run);
    }
  }
}
