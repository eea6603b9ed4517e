package io.curie.shard.rpc;

import io.curie.control.api.Epoch;
import io.curie.protocol.Encoded;

/**
 * The last epoch whose definitions a copy of the catalog is known to have.
 *
 * @param mayLag whether it comes from a periodic checkpoint, which later reads may have followed
 * @param precedesHeal whether a running shard has seen a heal follow it, or a read of the members'
 *     copies has found that none has a later heal
 */
@Encoded
public record CatalogEpoch(Epoch epoch, boolean mayLag, boolean precedesHeal) {
  /** Returns whether this has a later epoch than {@code other}, or says more about the same one. */
  public boolean supersedes(CatalogEpoch other) {
    return epoch.number() == other.epoch.number()
        ? !mayLag && !other.precedesHeal
        : epoch.number() > other.epoch.number();
  }
}
