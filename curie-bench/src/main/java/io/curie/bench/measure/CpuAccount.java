package io.curie.bench.measure;

import java.util.HashMap;
import java.util.Map;

/** Sums a {@link CpuMeter}'s readings across kills and restarts of the processes. Thread-safe. */
public final class CpuAccount {
  private final CpuMeter meter;
  private final Map<String, Double> lastSecondsByProcess = new HashMap<>();
  private double totalSeconds;

  public CpuAccount(CpuMeter meter) {
    this.meter = meter;
  }

  /** Returns the total so far. What a process used between its last reading and its end is lost. */
  public synchronized double readTotalSeconds() {
    meter
        .readCpuSeconds()
        .forEach(
            (process, seconds) -> {
              Double last = lastSecondsByProcess.put(process, seconds);
              totalSeconds += last == null || seconds < last ? seconds : seconds - last;
            });
    return totalSeconds;
  }
}
