package io.curie.raft;

/** One attempt to learn a commit index that is current. All reads of one batch share it. */
public final class ReadRound {
  /** A round that could not start. */
  static final ReadRound FAILED = new ReadRound(0, 0);

  static {
    FAILED.fail();
  }

  final long number;
  final long startTick;
  private long index = -1;
  private long tag;
  private boolean isFailed;

  ReadRound(long number, long startTick) {
    this.number = number;
    this.startTick = startTick;
  }

  /** Returns a round with the results of {@link Raft#findReadIndex} and {@link Raft#getReadTag}. */
  public static ReadRound createConfirmed(long index, long tag) {
    var round = new ReadRound(0, 0);
    round.confirm(index, tag);
    return round;
  }

  /** Returns the {@link RaftHost#getNextRound} at which its reads began, unless it has failed. */
  public long getNumber() {
    return number;
  }

  public boolean isFailed() {
    return isFailed;
  }

  public boolean isConfirmed() {
    return index >= 0;
  }

  /** Once confirmed, returns an index that covers everything committed before the round. */
  public long getIndex() {
    return index;
  }

  /** Once confirmed, returns a value that the leader's host supplied after the round began. */
  public long getTag() {
    return tag;
  }

  void confirm(long commitIndex, long leaderTag) {
    tag = leaderTag;
    index = commitIndex;
  }

  void fail() {
    isFailed = true;
  }
}
