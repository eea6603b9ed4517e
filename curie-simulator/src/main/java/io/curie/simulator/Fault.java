package io.curie.simulator;

/** The kinds of fault that a {@link FaultInjector} draws from. */
enum Fault {
  CRASH,
  /** All nodes of a site crash at once. */
  POWER_LOSS,
  PAUSE,
  /** One node is cut off from all or some of its site, in one or both directions. */
  LOCAL_CUT,
  /** The other nodes of its site fail once to connect to a node that is running. */
  FAILED_CONNECTION,
  /** Messages within a site are lost, duplicated and reordered. */
  LOCAL_PACKET_FAULTS,
  /** One node is cut off from its site, and still reaches the other sites. */
  ISOLATION,
  /** A node that has missed writes is left alone with one that has just restarted. */
  STALE_MAJORITY,
  /** A node loses all messages of one protocol, for example so that it leads in a stale term. */
  PROTOCOL_LOSS,
  SLOW_DISK,
  /** The logs of one or two nodes sync slowly, while their stores do not. */
  SLOW_LOGS,
  /** All work of one node takes longer. It needs a {@link CostModel}. */
  SLOW_MACHINE,
  /** The links between one node and its site have a high delay or a low bandwidth. */
  SLOW_LOCAL_LINK,
  FULL_DISK,
  FAILING_DISK,
  CORRUPT_DISK,
  EMPTY_DISK,
  ROLLED_BACK_DISK,
  /** A site loses all its disks, and is founded again. */
  SITE_WIPE,
  NODE_ADDITION,
  NODE_REMOVAL,
  CLOCK_JUMP,
  /** Some messages within a site are up to 100 ms late. */
  JITTER,
  /** The sites form two groups that cannot reach each other. */
  SPLIT,
  /** The link between two sites, or from one node to other sites, fails in one or both ways. */
  REMOTE_CUT,
  /** A link to other sites has a high delay or a low bandwidth. */
  SLOW_REMOTE_LINK,
  /** Messages to and from other sites are lost, duplicated and reordered. */
  REMOTE_PACKET_FAULTS;

  /** Returns whether this fault may make requests to its site fail. */
  boolean affectsAvailability() {
    return compareTo(CLOCK_JUMP) < 0;
  }
}
