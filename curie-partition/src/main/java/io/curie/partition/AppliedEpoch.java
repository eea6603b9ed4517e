package io.curie.partition;

/** The highest epoch that any replica of a shard has started to apply. */
public final class AppliedEpoch {
  private long number;

  void accumulate(long epochNumber) {
    number = Math.max(number, epochNumber);
  }

  long getNumber() {
    return number;
  }
}
