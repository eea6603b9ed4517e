package io.curie.partition.catchup;

import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the history that all partitions of a shard have requested from each site and not received
 * yet. Like the rows of a catch-up, it yields the link to the streams.
 */
public final class HistoryWindows {
  /** The largest request. A reply exceeds its request by at most one entry. */
  public static final int MAX_REQUEST_BYTES = 64 << 10;

  private static final int MIN_REQUEST_BYTES = 4 << 10;

  /** The permission for one request. It ends by itself unless {@link #start} is called at once. */
  public final class Permit {
    private final RowWindow.Flow flow;
    private boolean isStarted;
    private boolean isClosed;

    private Permit(RowWindow window, Consumer<Permit> onGranted) {
      Runnable grant =
          () -> {
            onGranted.accept(this);
            if (!isStarted) {
              close();
            }
          };
      flow = window.openFlow(() -> environment.scheduler().defer(grant));
    }

    /**
     * Counts a request until its reply or {@code timeout}, and returns the bytes to ask for.
     *
     * @param minReplyBytes the expected size of one entry
     */
    public int start(int minReplyBytes, Duration timeout) {
      isStarted = true;
      int maxBytes = Math.clamp(flow.getAvailableBytes(), MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
      flow.recordTransmission(/* sequence= */ 1, Math.max(maxBytes, minReplyBytes));
      flow.releaseReservation();
      environment.scheduler().schedule(timeout, this::close);
      return maxBytes;
    }

    /** Records the reply, which its sender has taken {@code readNanos} to read. */
    public void complete(long readNanos) {
      if (!isClosed) {
        flow.acknowledge(/* sequence= */ 1, readNanos);
        close();
      }
    }

    public void close() {
      if (!isClosed) {
        isClosed = true;
        flow.close();
      }
    }
  }

  private final Environment environment;
  private final Map<Integer, RowWindow> windowsBySite = new HashMap<>();

  HistoryWindows(Environment environment) {
    this.environment = environment;
  }

  /** Calls {@code onGranted} once, after this call, when a request to {@code site} may start. */
  public void requestPermit(int site, Consumer<Permit> onGranted) {
    RowWindow window =
        windowsBySite.computeIfAbsent(
            site, _ -> new RowWindow(environment.clock(), MAX_REQUEST_BYTES));
    new Permit(window, onGranted).flow.requestReservation();
  }
}
