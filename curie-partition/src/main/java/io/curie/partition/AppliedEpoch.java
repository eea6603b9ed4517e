package io.curie.partition;

import io.curie.control.api.Epoch;

/** The highest {@link Epoch#catalogEpoch} that any replica of a shard has started to apply. */
public final class AppliedEpoch {
  private long number;

  void accumulate(long catalogEpoch) {
    number = Math.max(number, catalogEpoch);
  }

  long getNumber() {
    return number;
  }
}
