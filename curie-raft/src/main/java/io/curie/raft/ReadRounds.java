package io.curie.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** A role's unconfirmed read rounds. The reply to a round also confirms all earlier ones. */
final class ReadRounds {
  private final LocalReplica local;
  private final Deque<ReadRound> rounds = new ArrayDeque<>();
  private long sentNumber;
  private boolean isSendDue;

  ReadRounds(LocalReplica local) {
    this.local = local;
    // A follower can hold several roles in one term. No reply to one may confirm another's round.
    sentNumber = local.random.nextLong(1L << 48);
  }

  /** Returns the round whose messages the next flush sends. */
  ReadRound joinNextRound() {
    if (rounds.isEmpty() || rounds.getLast().number <= sentNumber) {
      rounds.add(new ReadRound(sentNumber + 1, local.tickCount));
      isSendDue = true;
    }
    return rounds.getLast();
  }

  /** Returns whether the caller must now send the messages of {@link #getSentNumber}. */
  boolean startRound() {
    boolean isStarted = isSendDue;
    if (isStarted) {
      isSendDue = false;
      sentNumber++;
    }
    return isStarted;
  }

  long getSentNumber() {
    return sentNumber;
  }

  boolean isEmpty() {
    return rounds.isEmpty();
  }

  void confirm(long number, long commitIndex, long tag) {
    while (number <= sentNumber && !rounds.isEmpty() && rounds.element().number <= number) {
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
