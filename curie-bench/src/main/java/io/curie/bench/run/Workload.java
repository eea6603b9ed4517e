package io.curie.bench.run;

import java.io.IOException;

/** A sequence of phases. */
public interface Workload {
  /**
   * Runs all phases. Wrong answers are recorded in {@code run}, not thrown.
   *
   * @throws IOException if the cluster cannot be set up or controlled, or does not converge
   */
  void execute(Run run) throws IOException, InterruptedException;
}
