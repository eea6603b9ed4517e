package io.curie.bench.measure;

import java.util.Map;

/** Reads the CPU time of the store's server processes. */
public interface CpuMeter {
  /** Returns the cumulative CPU seconds of each process that can be read now, by a stable name. */
  Map<String, Double> readCpuSeconds();
}
