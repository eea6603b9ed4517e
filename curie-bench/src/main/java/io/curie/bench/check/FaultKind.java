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
  /** Wipes a node, and kills another while it is being refilled. */
  INTERRUPTED_REFILL,
  /** Adds a node to a site, and removes a random one. */
  MEMBERSHIP,
  /** Stops and starts each node of a site in turn, as for an upgrade. */
  ROLLING_RESTART,
  /** Adds a site, once in a run. It has no clients, but must end with the same records. */
  SITE_ADDITION,
  /** Destroys a site whose writes have replicated, retires it, and rebuilds it. */
  SITE_REBUILD,
  /**
   * Cuts a site off under load, kills and wipes two of its nodes, and rejoins it with a salvage.
   */
  SITE_SALVAGE,
  /** Starts a site from old copies of its disks, writes to it, and rejoins it with a salvage. */
  SITE_ROLLBACK,
  /** Kills all nodes of a site but one, under a Java client that has failover sites. */
  SITE_FAILOVER,
  /** Drains, restarts and resumes a site, under such a client. */
  SITE_DRAIN;

  /** Returns whether an operator causes this on purpose, or has to repair it. */
  public boolean changesMembership() {
    return compareTo(MEMBERSHIP) >= 0;
  }

  boolean isSiteOperation() {
    return compareTo(SITE_ADDITION) >= 0;
  }

  boolean isLinkFault() {
    return this == SPLIT || this == FULL_SPLIT || this == ONE_WAY;
  }
}
