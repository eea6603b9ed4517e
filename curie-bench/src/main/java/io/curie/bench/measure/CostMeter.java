package io.curie.bench.measure;

import java.util.Map;

/** Measures what the servers spend on the operations of a timed phase, beyond their CPU time. */
public interface CostMeter {
  CostMeter NONE = _ -> _ -> Map.of();

  /** A measurement in progress. */
  interface Measurement {
    /** Ends the measurement, and returns members for the phase's result. */
    Map<String, Object> finish(long operationCount);
  }

  Measurement startMeasurement(String phaseName);
}
