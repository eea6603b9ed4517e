package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides when a new incarnation may open to clients. Empty disks do not tell a new cluster from a
 * wiped site, so the evidence must come from the other sites or from a restored backup.
 */
final class FirstSync {
  private final List<SiteLink> links;

  /** Per open site, the first of its vectors that postdates the creation of this incarnation. */
  private final Map<Integer, VersionVector> targetsBySite = new TreeMap<>();

  /** Like {@link #targetsBySite}, for any site that a restored one hears. */
  private final Map<Integer, VersionVector> restoreTargetsBySite = new TreeMap<>();

  private final Set<Integer> caughtUpSites = new TreeSet<>();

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
        coversSomeTarget |= coversTarget(published, targetsBySite, link.getSite(), update);
      } else {
        targetsBySite.remove(link.getSite());
      }
    }
    return coversSomeTarget && !lacksOwnWrites;
  }

  /**
   * Returns the next value of {@link SiteLayout#mayLackDeletes} for a site that is open or opens.
   */
  boolean checkMayLackDeletes(Epoch published, SiteLayout layout) {
    if (layout.isOpen() ? !layout.mayLackDeletes() : !isRestored(published)) {
      return false;
    }
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update != null
          && update.vector().get(published.actor()) > 0
          && coversTarget(published, restoreTargetsBySite, link.getSite(), update)) {
        caughtUpSites.add(link.getSite());
      }
    }
    return links.stream()
        .map(SiteLink::getSite)
        .anyMatch(site -> !caughtUpSites.contains(site) && !layout.isRetired(site));
  }

  private static boolean coversTarget(
      Epoch published, Map<Integer, VersionVector> targets, int site, PeerUpdate update) {
    // The site may have become another incarnation, which lacks a part of the first target.
    VersionVector target =
        targets.merge(
            site, update.vector(), (first, latest) -> latest.covers(first) ? first : latest);
    return published.vector().covers(target);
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
