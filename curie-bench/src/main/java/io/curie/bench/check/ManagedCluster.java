package io.curie.bench.check;

import io.curie.bench.driver.Endpoints;
import io.curie.bench.run.FaultInjector;
import java.io.IOException;
import java.util.List;

/** A cluster whose processes the check controls. Calls for different sites may be concurrent. */
public interface ManagedCluster {
  FaultInjector getFaultInjector();

  /** Returns the addresses of the present nodes, in the order of {@link #listNodes}. */
  Endpoints getEndpoints() throws IOException;

  /** Returns the ids of the nodes of {@code site}. */
  List<Integer> listNodes(int site) throws IOException;

  /** Returns whether the node's process exists. */
  boolean isRunning(int site, int node) throws IOException;

  void addNode(int site) throws IOException;

  void removeNode(int site, int node) throws IOException;
}
