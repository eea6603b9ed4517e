package io.curie.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** A role's unconfirmed read rounds. The reply to a round also confirms all earlier ones. */
final class ReadRounds {
  private final LocalReplica local;
  private final Deque<ReadRound> rounds = new ArrayDeque<>();
  private boolean isSendDue;

  ReadRounds(LocalReplica local) {
    this.local = local;
  }

  /** Returns the round whose messages the next flush sends. */
  ReadRound joinNextRound() {
    long number = local.host.getNextRound();
    if (rounds.isEmpty() || rounds.getLast().number < number) {
      rounds.add(new ReadRound(number, local.tickCount));
      isSendDue = true;
    }
    return rounds.getLast();
  }

  /** Returns whether the caller must now request the host's next round. */
  boolean pollSendDue() {
    boolean wasSendDue = isSendDue;
    isSendDue = false;
    return wasSendDue;
  }

  boolean isEmpty() {
    return rounds.isEmpty();
  }

  /** Returns whether a round up to {@code number} is unconfirmed. */
  boolean awaitsRound(long number) {
    return !rounds.isEmpty() && rounds.element().number <= number;
  }

  /** Confirms the rounds for which {@code role} finds a read index. */
  void confirmRounds(Role role) {
    for (long index;
        !rounds.isEmpty() && (index = role.findReadIndex(rounds.element().number)) >= 0; ) {
      rounds.remove().confirm(index, role.getReadTag());
    }
  }

  /** Confirms the rounds up to {@code number}, unless that is another process's round. */
  void confirm(long number, long commitIndex, long tag) {
    while (number < local.host.getNextRound() && awaitsRound(number)) {
      rounds.remove().confirm(commitIndex, tag);
    }
  }

  /** Fails the rounds that timed out, and retries if a message may have been lost. */
  void tick() {
    while (getOldestAgeTicks() >= Timeouts.RESPONSE_TICKS) {
      rounds.remove().fail();
    }
    isSendDue |= getOldestAgeTicks() > 1;
  }

  void failAll() {
    rounds.forEach(ReadRound::fail);
    rounds.clear();
  }

  private long getOldestAgeTicks() {
    return rounds.isEmpty() ? 0 : local.tickCount - rounds.element().startTick;
  }
}
