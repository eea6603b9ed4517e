package io.curie.bench.check;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a run.
 *
 * @param seed determines the faults and each client's choices, but not their timing
 * @param duration how long faults are started; the load continues until the last one has ended
 * @param clientCount the number of clients in each site that run the mixed workloads
 * @param faults what to inject into a managed cluster
 * @param sendsReverts whether the load includes a job and its reverts
 */
public record CheckOptions(
    long seed,
    Duration duration,
    int clientCount,
    Set<FaultKind> faults,
    boolean sendsReverts,
    @Nullable Path historyFile) {
  public CheckOptions {
    if (!duration.isPositive() || clientCount < 1) {
      throw new IllegalArgumentException(
          "duration is %d s and clients is %d; both must be positive"
              .formatted(duration.toSeconds(), clientCount));
    }
  }
}
