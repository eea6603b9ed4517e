package io.curie.bench.check;

/** The faults that the check can inject. */
public enum FaultKind {
  /** Cuts the sites into two groups, such as two and three. */
  SPLIT,
  /** Cuts every site from all others. */
  FULL_SPLIT,
  /** Cuts a random third of the directions between sites. */
  ONE_WAY,
  /** Kills a node and restarts it. */
  KILL,
  /** Suspends a node and resumes it. */
  PAUSE,
  /** Restarts a node with an empty disk. */
  WIPE,
  /** Cuts a site off, kills all its nodes, and restarts them before its links return. */
  SITE_CRASH,
  /** Kills or suspends all nodes of a site but one. */
  MAJORITY_LOSS,
  /**
   * Lets one node fall behind, then wipes a second while a third is down. The first two must not
   * form a majority, because only the third has the latest writes.
   */
  STALE_MAJORITY,
  /** Adds a node to a site, and removes a random one. */
  MEMBERSHIP;

  boolean isLinkFault() {
    return this == SPLIT || this == FULL_SPLIT || this == ONE_WAY;
  }
}
