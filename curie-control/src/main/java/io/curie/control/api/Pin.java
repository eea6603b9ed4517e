package io.curie.control.api;

import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/**
 * Asks each partition to keep its state at the end of {@code epoch} for another site's catch-up, a
 * backup or a snapshot. A pin is first listed in {@code epoch + 1}, and stays listed until the
 * receiver is done or gone.
 *
 * @param vector the site's vector in {@code epoch}
 */
@Encoded
public record Pin(@Fixed long catchUpId, int receiverSite, long epoch, VersionVector vector) {
  /** The site index that stands for a backup, as a pin's receiver and as a catch-up's source. */
  public static final int BACKUP_SITE = Actor.MAX_SITE_COUNT;

  /** The site index that stands for the readers of a {@link SnapshotId}. */
  public static final int SNAPSHOT_SITE = BACKUP_SITE + 1;

  public boolean isSnapshot() {
    return receiverSite == SNAPSHOT_SITE;
  }
}
