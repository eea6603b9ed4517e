package io.curie.partition.catchup;

import io.curie.partition.stream.SendWindow;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the rows that all partitions of a shard have in flight to one site. A partition's share of
 * the {@link SendWindow} may be far less than a chunk, so the partitions also queue for the window
 * as a whole.
 */
final class RowWindow {
  /** Below that of the streams, which therefore have priority on the link. */
  private static final Duration TARGET_DELAY = Duration.ofMillis(100);

  /** 4 MiB by default: 400 Mbit/s at 80 ms, which is more than one shard can stage. */
  private static final int MAX_CHUNK_COUNT = 64;

  /** 2 KiB by default, which limits each partition to one chunk per round trip. */
  private static final int MIN_WINDOWS_PER_CHUNK = 32;

  /** The least bound of all flows together, so that one slow partition does not block the rest. */
  private static final int MIN_TOTAL_CHUNK_COUNT = 4;

  /** The chunks of one partition. Each needs a reservation before it is read. */
  final class Flow {
    private final SendWindow.Flow share = window.openFlow();
    private final Runnable onReserved;
    private boolean isReserved;
    private long countedBytes;

    private Flow(Runnable onReserved) {
      this.onReserved = onReserved;
    }

    /** Queues for a reservation, unless this flow has one or has used up its share. */
    void requestReservation() {
      if (!isReserved && share.isOpen()) {
        waitingFlows.add(this);
        grantReservations();
      }
    }

    void releaseReservation() {
      isReserved = false;
      updateTotal();
      grantReservations();
    }

    long getAvailableBytes() {
      return Math.min(share.getAvailableBytes(), chunkBytes);
    }

    /** Requires a reservation. The chunk takes its place in {@link #releaseReservation}. */
    void recordTransmission(long sequence, int byteCount) {
      share.recordTransmission(sequence, byteCount);
    }

    /** The receiver has held the last acknowledged chunk for {@code holdNanos}. */
    void acknowledge(long sequence, long holdNanos) {
      share.acknowledge(sequence, holdNanos);
      updateTotal();
      grantReservations();
    }

    /** Releases all that this flow holds. No call may follow. */
    void close() {
      share.close();
      waitingFlows.remove(this);
      totalBytes -= countedBytes;
      grantReservations();
    }

    private void updateTotal() {
      long heldBytes = share.getInFlightBytes() + (isReserved ? chunkBytes : 0);
      totalBytes += heldBytes - countedBytes;
      countedBytes = heldBytes;
    }
  }

  private final long chunkBytes;
  private final SendWindow window;
  private final SequencedSet<Flow> waitingFlows = new LinkedHashSet<>();
  private long totalBytes;

  RowWindow(Clock clock, long chunkBytes) {
    this.chunkBytes = chunkBytes;
    window =
        new SendWindow(
            clock,
            TARGET_DELAY,
            Math.ceilDiv(chunkBytes, MIN_WINDOWS_PER_CHUNK),
            MAX_CHUNK_COUNT * chunkBytes);
  }

  /** {@code onReserved} runs for each reservation, and must not call this window. */
  Flow openFlow(Runnable onReserved) {
    return new Flow(onReserved);
  }

  private void grantReservations() {
    long maxBytes = Math.max(window.getWindowBytes(), MIN_TOTAL_CHUNK_COUNT * chunkBytes);
    while (totalBytes < maxBytes && !waitingFlows.isEmpty()) {
      Flow flow = waitingFlows.removeFirst();
      flow.isReserved = true;
      flow.updateTotal();
      flow.onReserved.run();
    }
  }
}
