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

  /** Restarts the nodes of {@code site} gracefully, one at a time. */
  void restartInTurn(int site) throws IOException;

  /** Returns once the new site has had its first sync. */
  void addSite() throws IOException;

  /** Retires {@code site}, whose nodes are down. */
  void retireSite(int site) throws IOException;

  /** Stops {@code site}, salvages it, rebuilds it with all links up, and merges the salvage. */
  void salvageAndRejoin(int site) throws IOException;

  /** Copies the disks of {@code site}, whose nodes are down. */
  void saveDisks(int site) throws IOException;

  /**
   * Replaces the disks of {@code site}, whose nodes are down, with the copies of {@link
   * #saveDisks}.
   */
  void restoreDisks(int site) throws IOException;
}
