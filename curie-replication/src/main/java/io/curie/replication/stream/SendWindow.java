package io.curie.replication.stream;

import io.curie.replication.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;

/** Bounds the unacknowledged bytes that one partition sends to another site. */
public final class SendWindow {
  /** Chunks in flight over all partitions: 24 MiB by default, or 200 ms at 1 Gbit/s. */
  private static final int SITE_CHUNK_COUNT = 384;

  private static final int MIN_CHUNK_COUNT = 2;

  private record Transmission(long lastSequence, int byteCount) {}

  private final Deque<Transmission> transmissions = new ArrayDeque<>();
  private long availableBytes;

  public SendWindow(Environment environment) {
    availableBytes = getCapacityBytes(environment);
  }

  static long getCapacityBytes(Environment environment) {
    int chunkCount = SITE_CHUNK_COUNT / environment.cluster().partitionCount();
    return (long) Math.max(MIN_CHUNK_COUNT, chunkCount) * environment.tuning().chunkBytes();
  }

  public boolean isOpen() {
    return availableBytes > 0;
  }

  public void recordTransmission(long lastSequence, int byteCount) {
    transmissions.add(new Transmission(lastSequence, byteCount));
    availableBytes -= byteCount;
  }

  /** Releases the transmissions that end at or before {@code sequence}. */
  public void acknowledge(long sequence) {
    while (!transmissions.isEmpty() && transmissions.getFirst().lastSequence() <= sequence) {
      availableBytes += transmissions.removeFirst().byteCount();
    }
  }
}
