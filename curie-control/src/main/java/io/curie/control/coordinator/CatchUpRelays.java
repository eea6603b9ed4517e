package io.curie.control.coordinator;

import io.curie.crdt.VersionVector;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        .map(
            ends -> (ends.source().getSite() == site ? ends.inSyncSite() : ends.source()).getSite())
        .toList();
  }

  /** Returns the in-sync sites that are expected to start a catch-up through this site. */
  List<Integer> listStartingSites() {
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

  private static boolean isTransferring(SiteLink link) {
    PeerUpdate update = link.findLiveUpdate();
    return update != null && update.catchUp().rounds().isTransferring();
  }
}
