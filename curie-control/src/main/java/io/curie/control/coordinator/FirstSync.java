package io.curie.control.coordinator;

import com.google.common.collect.Comparators;
import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout;
import io.curie.control.api.SiteLayout.SyncState;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Decides when a new incarnation may open to clients. Empty disks do not tell a new cluster from a
 * wiped site, so the evidence must come from the other sites or from a restored backup.
 */
final class FirstSync {
  private final List<SiteLink> links;

  /** Per open site, the first of its updates that postdates the creation of this incarnation. */
  private final Map<Integer, PeerUpdate> targetsBySite = new TreeMap<>();

  /** Like {@link #targetsBySite}, for any site that is heard until this one is synced. */
  private final Map<Integer, PeerUpdate> restoreTargetsBySite = new TreeMap<>();

  private final Set<Integer> caughtUpSites = new TreeSet<>();

  /** Whether one of {@link #caughtUpSites} was {@link SyncState#SYNCED} at its target. */
  private boolean hasSyncedSource;

  /** The first epoch that completed the sync, or {@link Long#MAX_VALUE}. */
  private long syncedEpoch = Long.MAX_VALUE;

  /** The best state of the sites whose targets the last {@link #checkCompletion} found covered. */
  private SyncState sourceState = SyncState.RESTORED;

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
      sourceState = isRestored(published) ? SyncState.RESTORED : SyncState.SYNCED;
      return true;
    }
    sourceState = SyncState.RESTORED;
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
        if (coversTarget(published, targetsBySite, link.getSite(), update)) {
          coversSomeTarget = true;
          sourceState = Comparators.min(sourceState, update.syncState());
        }
      } else {
        targetsBySite.remove(link.getSite());
      }
    }
    return coversSomeTarget && !lacksOwnWrites;
  }

  /**
   * Returns the next value of {@link SiteLayout#syncState}.
   *
   * @param isOpening whether {@link #checkReadiness} has just returned true
   */
  SyncState planSyncState(Epoch published, SiteLayout layout, boolean isOpening) {
    SyncState state = isOpening ? sourceState : layout.syncState();
    boolean isOpen = isOpening || layout.isOpen();
    if ((isOpen && state == SyncState.SYNCED)
        || ((isOpen || isRestored(published)) && checkCaughtUpWithAll(published, layout))) {
      return SyncState.SYNCED;
    }
    return state == SyncState.RESTORED || layout.mayLackDeletes() || mayReceiveBackup(published)
        ? SyncState.RESTORED
        : SyncState.UNSYNCED;
  }

  /** Becomes true before the transfer, so that the layout reaches the shards before the records. */
  private boolean mayReceiveBackup(Epoch published) {
    CatchUp catchUp = published.catchUp();
    return (catchUp != null && catchUp.isRestore())
        || links.stream()
            .map(SiteLink::findLastUpdate)
            .anyMatch(update -> update != null && update.syncState() == SyncState.RESTORED);
  }

  private boolean checkCaughtUpWithAll(Epoch published, SiteLayout layout) {
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update != null
          && update.vector().get(published.actor()) > 0
          && coversTarget(published, restoreTargetsBySite, link.getSite(), update)) {
        caughtUpSites.add(link.getSite());
        hasSyncedSource |= update.syncState() == SyncState.SYNCED;
      }
    }
    return links.stream()
        .map(SiteLink::getSite)
        .filter(site -> !caughtUpSites.contains(site) && !layout.isRetired(site))
        .allMatch(site -> hasSyncedSource && hasOnlyClosedActors(published, site));
  }

  /** A rebuilt site inherits the closed actors, but not the retired flag of their site. */
  private static boolean hasOnlyClosedActors(Epoch published, int site) {
    VersionVector vector = published.vector();
    List<Integer> actors =
        IntStream.range(0, vector.size())
            .mapToObj(vector::getActor)
            .filter(actor -> Actor.getSite(actor) == site && !Actor.isSalvageActor(actor))
            .toList();
    return !actors.isEmpty() && published.closedActors().containsAll(actors);
  }

  private static boolean coversTarget(
      Epoch published, Map<Integer, PeerUpdate> targets, int site, PeerUpdate update) {
    // The site may have become another incarnation, which lacks a part of the first target.
    // A new sync state does not describe the site's earlier vectors.
    PeerUpdate target =
        targets.merge(
            site,
            update,
            (first, latest) ->
                latest.vector().covers(first.vector()) && latest.syncState() == first.syncState()
                    ? first
                    : latest);
    return published.vector().covers(target.vector());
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
