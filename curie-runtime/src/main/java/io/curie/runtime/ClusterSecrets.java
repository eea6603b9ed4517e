package io.curie.runtime;

import org.jspecify.annotations.Nullable;

/**
 * The keys that authenticate peers, contexts, versions and cursors.
 *
 * @param current signs, and is accepted
 * @param next is accepted during a rotation, before it becomes {@code current}
 * @param previous is accepted during a rotation, after it was {@code current}
 * @param founding only identifies the cluster in data directories, backups and exports
 */
public record ClusterSecrets(
    byte[] current, byte @Nullable [] next, byte @Nullable [] previous, byte[] founding) {
  /** Returns the key that is accepted besides {@link #current}. */
  public byte @Nullable [] getAlternate() {
    return next != null ? next : previous;
  }
}
