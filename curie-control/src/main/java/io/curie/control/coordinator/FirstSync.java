package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when a new incarnation may open to clients. Empty disks do not tell a new cluster from a
 * wiped site, so the evidence must come from the other sites or from a restored backup.
 */
final class FirstSync {
  private final List<SiteLink> links;

  /** Per open site, the first of its vectors that postdates the creation of this incarnation. */
  private final Map<Integer, VersionVector> targetsBySite = new TreeMap<>();

  /** The first epoch that completed the sync, or {@link Long#MAX_VALUE}. */
  private long syncedEpoch = Long.MAX_VALUE;

  FirstSync(List<SiteLink> links) {
    this.links = links;
  }

  /**
   * Returns whether the site may serve clients once they read at least {@code published}.
   *
   * @param indexedEpoch the last epoch whose indexes are built
   */
  boolean checkReadiness(Epoch published, long indexedEpoch) {
    syncedEpoch =
        checkCompletion(published) ? Math.min(syncedEpoch, published.number()) : Long.MAX_VALUE;
    return indexedEpoch >= syncedEpoch || (isClusterNew() && !isRestored(published));
  }

  /** Returns whether {@code published} has the records and definitions of the first sync. */
  boolean checkCompletion(Epoch published) {
    if (isRestored(published) || isClusterNew()) {
      return true;
    }
    boolean coversSomeTarget = false;
    boolean lacksOwnWrites = false;
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update == null) {
        targetsBySite.remove(link.getSite());
        continue;
      }
      lacksOwnWrites |= !coversFormerIncarnations(published, update.vector());
      if (update.isOpen() && update.vector().get(published.actor()) > 0) {
        // The site may have become another incarnation, which lacks a part of the first target.
        VersionVector target =
            targetsBySite.merge(
                link.getSite(),
                update.vector(),
                (first, latest) -> latest.covers(first) ? first : latest);
        coversSomeTarget |= published.vector().covers(target);
      } else {
        targetsBySite.remove(link.getSite());
      }
    }
    return coversSomeTarget && !lacksOwnWrites;
  }

  private static boolean isRestored(Epoch published) {
    CatchUp catchUp = published.catchUp();
    return catchUp != null && catchUp.isRestore() && catchUp.isAdmitted();
  }

  /** A site accepts no write before it opens, so if none is open, none holds a record. */
  private boolean isClusterNew() {
    for (SiteLink link : links) {
      PeerUpdate update = link.findLastUpdate();
      if (update == null || !link.isInboundLinkUp() || update.isOpen()) {
        return false;
      }
    }
    return true;
  }

  private static boolean coversFormerIncarnations(Epoch local, VersionVector remote) {
    for (int index = 0; index < remote.size(); index++) {
      int actor = remote.getActor(index);
      if (actor != local.actor()
          && Actor.getSite(actor) == Actor.getSite(local.actor())
          && remote.getCounter(index) > local.vector().get(actor)) {
        return false;
      }
    }
    return true;
  }
}
