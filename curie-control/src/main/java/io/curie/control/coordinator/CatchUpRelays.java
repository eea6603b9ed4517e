package io.curie.control.coordinator;

import io.curie.crdt.VersionVector;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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

  /** Returns the catch-up of each in-sync site, including one that is about to start. */
  Map<Integer, RoundStatus> getRoundStatuses() {
    Map<Integer, RoundStatus> statuses = inSyncSites.getRoundStatuses();
    listStartingSites().forEach(site -> statuses.replace(site, new RoundStatus(0, 1, 0)));
    return statuses;
  }

  /**
   * Returns the status to report to {@code recipientSite}. If this site relays a source that it
   * reaches through another relay, its two neighbors in that chain may have no link. Each is then
   * told the other's progress as part of {@code localStatus}, so that the chain runs in lockstep.
   */
  RoundStatus addChainProgress(RoundStatus localStatus, int recipientSite) {
    RoundStatus status = localStatus;
    for (Ends ends : relays.keySet()) {
      int downstreamSite = ends.inSyncSite().getSite();
      for (SiteLink upstream : links) {
        int upstreamSite = upstream.getSite();
        if (isRelaying(upstream, ends.source())
            && (recipientSite == upstreamSite) != (recipientSite == downstreamSite)) {
          int otherSite = recipientSite == upstreamSite ? downstreamSite : upstreamSite;
          status = status.combineWith(getRoundStatuses().getOrDefault(otherSite, RoundStatus.IDLE));
        }
      }
    }
    return status;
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
