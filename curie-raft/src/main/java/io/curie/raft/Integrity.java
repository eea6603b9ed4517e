package io.curie.raft;

/**
 * Whether a replica remembers all that its node has acknowledged and voted for. The ordinals are
 * part of the disk and wire formats.
 */
public enum Integrity {
  INTACT,

  /** The replica is new or has lost state. It abstains until a leader has refilled it. */
  RECOVERING,

  /**
   * No loss is known, but one cannot be excluded. The replica recovers like one that lost state,
   * except that it votes in elections which would be safe without it.
   */
  UNCONFIRMED
}
