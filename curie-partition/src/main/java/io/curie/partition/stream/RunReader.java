package io.curie.partition.stream;

import org.jspecify.annotations.Nullable;

/** Lets the subscriptions of several sites share a run. It must not outlive a change of the log. */
final class RunReader {
  private final DeltaLogView deltas;
  private @Nullable DeltaRun lastRun;
  private long lastMaxBytes;

  RunReader(DeltaLogView deltas) {
    this.deltas = deltas;
  }

  /** See {@link DeltaLogView#read}. */
  @Nullable DeltaRun readRun(int actor, long firstSequence, long maxBytes) {
    if (lastRun == null
        || lastRun.actor() != actor
        || lastRun.firstSequence() != firstSequence
        || (maxBytes != lastMaxBytes
            && lastRun.getByteCount() >= Math.min(maxBytes, lastMaxBytes))) {
      lastRun = deltas.read(actor, firstSequence, maxBytes);
      lastMaxBytes = maxBytes;
    }
    return lastRun;
  }
}
