package io.curie.bench.run;

import java.io.IOException;

/** A sequence of phases. */
public interface Workload {
  /**
   * Called before the cluster is changed.
   *
   * @throws IllegalArgumentException if the workload is invalid, or cannot run on this cluster
   */
  default void checkPreconditions(Run run) throws IOException {}

  /**
   * Runs all phases. Wrong answers are recorded in {@code run}, not thrown.
   *
   * @throws IOException if the cluster cannot be set up or controlled, or does not converge
   */
  void execute(Run run) throws IOException, InterruptedException;
}
