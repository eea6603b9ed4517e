package io.curie.control.coordinator;

import com.google.common.collect.Maps;
import io.curie.control.coordinator.PeerUpdate.ChainProgress;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Offers this site as a relay between the source of its catch-up and each in-sync site that reaches
 * no such source. That site could otherwise start its transfer only after this one's admission, and
 * would see none of this site's later writes until its end.
 */
final class CatchUpRelays {
  /** The wait for an in-sync site to connect and request a pin. It may need none. */
  private static final long START_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Ends(SiteLink inSyncSite, SiteLink source) {}

  private final class Relay {
    final long startNanos = clock.getMonotonicNanos();
    long lastUseNanos = startNanos;
    boolean hasTransferStarted;
  }

  private final Clock clock;
  private final List<SiteLink> links;
  private final InSyncSites inSyncSites;
  private final Map<Ends, Relay> relays = new LinkedHashMap<>();
  private final Map<Integer, Integer> relaySites = new TreeMap<>();

  CatchUpRelays(Clock clock, List<SiteLink> links, InSyncSites inSyncSites) {
    this.clock = clock;
    this.links = links;
    this.inSyncSites = inSyncSites;
  }

  /** Starts and ends relays. {@code source} is null unless a catch-up is yet to be admitted. */
  void updateRelays(VersionVector admitted, @Nullable SiteLink source) {
    PeerUpdate sourceUpdate = source == null ? null : source.findSourceUpdate();
    if (source != null && sourceUpdate != null) {
      for (SiteLink link : inSyncSites.listLinks()) {
        if (!reachesSource(Objects.requireNonNull(link.findLastUpdate()), sourceUpdate, admitted)) {
          relays.computeIfAbsent(new Ends(link, source), _ -> new Relay());
        }
      }
    }
    long nowNanos = clock.getMonotonicNanos();
    relays.forEach(
        (ends, relay) -> {
          relay.hasTransferStarted |= isTransferring(ends.inSyncSite());
          if (ends.source().equals(source)
              || isTransferring(ends.inSyncSite())
              || isTransferring(ends.source())) {
            relay.lastUseNanos = nowNanos;
          }
          inSyncSites.recordRelay(ends.inSyncSite());
        });
    relays
        .values()
        .removeIf(relay -> nowNanos - relay.lastUseNanos > InSyncSites.SETTLING_TIME.toNanos());
  }

  /** Returns the sites that {@code site} may reach through this one. */
  List<Integer> listRelayedSites(int site) {
    return relays.keySet().stream()
        .filter(ends -> ends.inSyncSite().getSite() == site || ends.source().getSite() == site)
        .map(ends -> ends.source().getSite() == site ? ends.inSyncSite() : ends.source())
        .filter(link -> link.findLiveUpdate() != null)
        .map(SiteLink::getSite)
        .toList();
  }

  /**
   * Returns, by destination, the site that relays this one's messages. A relay stays selected while
   * it offers that, because a later offer may come from a site that depends on this one.
   */
  Map<Integer, Integer> selectRelaySites() {
    for (SiteLink destination : links) {
      List<Integer> offeringSites =
          links.stream()
              .filter(link -> isRelaying(link, destination))
              .map(SiteLink::getSite)
              .toList();
      if (offeringSites.isEmpty()) {
        relaySites.remove(destination.getSite());
      } else {
        relaySites.merge(
            destination.getSite(),
            offeringSites.getLast(),
            (selected, other) -> offeringSites.contains(selected) ? selected : other);
      }
    }
    return new TreeMap<>(relaySites);
  }

  /**
   * Returns the catch-up of each in-sync site, including one that is about to start, and of the
   * sites that follow those in a chain.
   */
  Map<Integer, RoundStatus> getRoundStatuses() {
    List<ChainProgress> progress = new ArrayList<>();
    inSyncSites.listLinks().forEach(link -> progress.addAll(listProgress(link)));
    return Maps.transformValues(selectNearest(progress), ChainProgress::rounds);
  }

  /**
   * Returns the progress to pass on to {@code recipientSite}. If this site relays a source that it
   * reaches through another relay, its two neighbors in that chain may have no link. Each is then
   * told the other's progress, so that the chain runs in lockstep.
   */
  List<ChainProgress> listChainProgress(int recipientSite) {
    List<ChainProgress> progress = new ArrayList<>();
    for (Ends ends : relays.keySet()) {
      SiteLink downstream = ends.inSyncSite();
      for (SiteLink upstream : links) {
        boolean isToUpstream = recipientSite == upstream.getSite();
        if (isRelaying(upstream, ends.source())
            && isToUpstream != (recipientSite == downstream.getSite())) {
          progress.addAll(listProgress(isToUpstream ? downstream : upstream));
        }
      }
    }
    // Relays can form a cycle. No path is as long as the number of links, so an old entry ends.
    return selectNearest(progress).values().stream()
        .filter(entry -> entry.site() != recipientSite && entry.hopCount() + 1 < links.size())
        .map(entry -> new ChainProgress(entry.site(), entry.hopCount() + 1, entry.rounds()))
        .toList();
  }

  /** Returns what the site of {@code link} reports of itself and its chain, if it is in sync. */
  private List<ChainProgress> listProgress(SiteLink link) {
    if (!inSyncSites.listLinks().contains(link)) {
      return List.of();
    }
    PeerUpdate.CatchUpState catchUp = Objects.requireNonNull(link.findLastUpdate()).catchUp();
    RoundStatus rounds =
        listStartingSites().contains(link.getSite()) ? new RoundStatus(0, 1, 0) : catchUp.rounds();
    List<ChainProgress> progress = new ArrayList<>(catchUp.chain());
    progress.add(new ChainProgress(link.getSite(), /* hopCount= */ 0, rounds));
    return progress;
  }

  private static Map<Integer, ChainProgress> selectNearest(List<ChainProgress> progress) {
    Map<Integer, ChainProgress> progressBySite = new TreeMap<>();
    BinaryOperator<ChainProgress> nearer =
        BinaryOperator.minBy(Comparator.comparingInt(ChainProgress::hopCount));
    progress.forEach(entry -> progressBySite.merge(entry.site(), entry, nearer));
    return progressBySite;
  }

  /** Returns the in-sync sites that are expected to start a catch-up through this site. */
  private List<Integer> listStartingSites() {
    return relays.entrySet().stream()
        .filter(
            entry ->
                !entry.getValue().hasTransferStarted
                    && clock.getMonotonicNanos() - entry.getValue().startNanos
                        < START_TIMEOUT_NANOS)
        .map(entry -> entry.getKey().inSyncSite().getSite())
        .toList();
  }

  /**
   * Returns whether {@code peer}, or a site connected to it, has half of the epochs of {@code
   * source} that follow {@code admitted}.
   */
  private boolean reachesSource(PeerUpdate peer, PeerUpdate source, VersionVector admitted) {
    long middleEpoch = Math.ceilDiv(admitted.get(source.actor()) + source.getEpoch(), 2);
    return links.stream()
        .map(SiteLink::findLiveUpdate)
        .filter(Objects::nonNull)
        .filter(other -> other.vector().get(source.actor()) >= middleEpoch)
        .anyMatch(
            other ->
                other.actor() == peer.actor()
                    || (other.heardActors().contains(peer.actor())
                        && peer.heardActors().contains(other.actor())));
  }

  private static boolean isRelaying(SiteLink link, SiteLink source) {
    PeerUpdate update = link.findLiveUpdate();
    return update != null && update.catchUp().relayedSites().contains(source.getSite());
  }

  private static boolean isTransferring(SiteLink link) {
    PeerUpdate update = link.findLiveUpdate();
    return update != null && update.catchUp().rounds().isTransferring();
  }
}
