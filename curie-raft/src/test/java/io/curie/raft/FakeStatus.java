package io.curie.raft;

/** A status whose round and term a test sets. */
final class FakeStatus implements MemberStatus {
  long round;
  long confirmedTerm;

  @Override
  public long getRound() {
    return round;
  }

  @Override
  public long getConfirmedTerm() {
    return confirmedTerm;
  }

  @Override
  public long getCommitIndex() {
    return 0;
  }

  @Override
  public long getReadTag() {
    return 0;
  }

  @Override
  public void requestRound() {}
}
