package io.curie.cli.dev;

/** The state of a node's process. */
public enum NodeState {
  STOPPED,
  PAUSED,
  UNREADY,
  READY
}
