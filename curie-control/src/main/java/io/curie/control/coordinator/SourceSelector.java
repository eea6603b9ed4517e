package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.PartitionProgress;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides whether the local site needs a catch-up, and which site supplies each of its pins. */
final class SourceSelector {
  /** Lets the other links come up after a heal, and outdated reports be replaced. */
  private static final long NEED_DELAY_NANOS = Duration.ofMillis(600).toNanos();

  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(30);

  /** Replaces {@link #SOURCE_TIMEOUT} while another site could be the source. */
  private static final Duration SOURCE_SWITCH_TIMEOUT = Duration.ofSeconds(5);

  /** The wait for links that are still down, and so for a choice among all equivalent sources. */
  private static final long MAX_CHOICE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final double EQUIVALENT_SOURCE_RATIO = 0.95;

  /** Since {@code sinceNanos}, a site with {@code vector} has had data that no stream supplies. */
  private record Need(long sinceNanos, VersionVector vector) {}

  private final Environment environment;
  private final ControlState state;
  private final HistoryExchange exchange;
  private final List<SiteLink> links;
  private final Map<Integer, Need> needsBySite = new TreeMap<>();
  private long lastAdmittedEpoch;

  SourceSelector(
      Environment environment, ControlState state, HistoryExchange exchange, List<SiteLink> links) {
    this.environment = environment;
    this.state = state;
    this.exchange = exchange;
    this.links = links;
  }

  /** Discards the needs, because the listed {@code catchUp} may satisfy them. */
  void clearNeeds(CatchUp catchUp) {
    lastAdmittedEpoch = Math.max(lastAdmittedEpoch, catchUp.admittedEpoch());
    needsBySite.clear();
  }

  /** Returns whether a connected site has data that no stream supplies. */
  boolean updateNeeds(List<PartitionProgress> reports) {
    Set<Integer> sites = exchange.listSitesBeyondGap();
    for (PartitionProgress report : reports) {
      if (report.catchUp().sourceSite() >= 0 && report.epoch() >= lastAdmittedEpoch) {
        sites.add(report.catchUp().sourceSite());
      }
    }
    for (SiteLink link : links) {
      VersionVector needed = sites.contains(link.getSite()) ? findNeededVector(link) : null;
      if (needed != null) {
        // A rebuilt site may never again have all that its former incarnation had.
        needsBySite.merge(
            link.getSite(),
            new Need(getNowNanos(), needed),
            (first, latest) -> latest.vector().covers(first.vector()) ? first : latest);
      } else {
        needsBySite.remove(link.getSite());
      }
    }
    return !needsBySite.isEmpty();
  }

  /**
   * Returns a site with nearly the most unseen epochs among those that satisfy some need. Without
   * that restriction, sites that all lack the same deltas could choose each other forever. The
   * choice depends on the local site's index, so that the receivers spread over their sources.
   */
  @Nullable SiteLink chooseFirstSource() {
    List<SiteLink> candidates = new ArrayList<>(links);
    candidates.removeIf(link -> countOfferedEpochs(link) == 0);
    long bestCount = candidates.stream().mapToLong(this::countOfferedEpochs).max().orElse(0);
    candidates.removeIf(link -> countOfferedEpochs(link) < EQUIVALENT_SOURCE_RATIO * bestCount);
    return candidates.isEmpty() || isAwaitingCandidates(candidates, bestCount)
        ? null
        : candidates.get(environment.address().site() % candidates.size());
  }

  /** Returns a connected site that covers the current pin, if possible its source. */
  @Nullable SiteLink chooseNextSource(CatchUp catchUp) {
    SiteLink chosen = null;
    for (SiteLink link : links) {
      PeerUpdate update = link.findSourceUpdate();
      if (update != null
          && update.vector().covers(catchUp.vectorAfter())
          && (chosen == null || link.getSite() == catchUp.sourceSite())) {
        chosen = link;
      }
    }
    return chosen;
  }

  /**
   * Returns whether {@code source} has been unreachable or stopped for too long to wait for its
   * pin.
   *
   * @param idleDuration the time since the last rows arrived
   */
  boolean hasTimedOut(SiteLink source, CatchUp catchUp, Duration idleDuration) {
    boolean hasStopped =
        source.hasStoppedEpochs() && idleDuration.compareTo(SOURCE_SWITCH_TIMEOUT) >= 0;
    return source.isDisconnectedFor(SOURCE_TIMEOUT)
        || ((source.isDisconnectedFor(SOURCE_SWITCH_TIMEOUT) || hasStopped)
            && hasOtherSource(catchUp));
  }

  /** Of a stopped site's vector, only the part counts that another site can supply. */
  private @Nullable VersionVector findNeededVector(SiteLink link) {
    PeerUpdate update = link.findLiveUpdate();
    if (update == null) {
      return null;
    }
    if (!link.hasStoppedEpochs()) {
      return update.vector();
    }
    return links.stream()
        .map(SiteLink::findSourceUpdate)
        .filter(Objects::nonNull)
        .map(other -> other.vector().min(update.vector()))
        .filter(supplied -> !state.getEpoch().vector().covers(supplied))
        .findFirst()
        .orElse(null);
  }

  private boolean isAwaitingCandidates(List<SiteLink> candidates, long bestCount) {
    long latestStartNanos = getNowNanos() - MAX_CHOICE_DELAY_NANOS;
    if (needsBySite.values().stream().anyMatch(need -> need.sinceNanos() <= latestStartNanos)) {
      return false;
    }
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (!candidates.contains(link)
          && (update == null
              || countUnseenEpochs(update.vector()) >= EQUIVALENT_SOURCE_RATIO * bestCount)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the unseen epochs of {@code link}'s site, or 0 if it satisfies no need. */
  private long countOfferedEpochs(SiteLink link) {
    PeerUpdate update = link.findSourceUpdate();
    if (update == null) {
      return 0;
    }
    VersionVector merged = state.getEpoch().vector().max(update.vector());
    long latestStartNanos = getNowNanos() - NEED_DELAY_NANOS;
    boolean satisfiesNeed =
        needsBySite.values().stream()
            .anyMatch(
                need -> need.sinceNanos() <= latestStartNanos && merged.covers(need.vector()));
    return satisfiesNeed ? countUnseenEpochs(update.vector()) : 0;
  }

  /**
   * Returns whether a connected site offers at least half as many unseen epochs as {@code catchUp}.
   * Its link must be stable: after a flap of all links, the source's may just be the last to
   * return.
   */
  boolean hasOtherSource(CatchUp catchUp) {
    long expectedCount = countUnseenEpochs(catchUp.vectorAfter());
    return links.stream()
        .filter(link -> link.isConnectedFor(SOURCE_SWITCH_TIMEOUT))
        .map(SiteLink::findSourceUpdate)
        .anyMatch(
            update -> update != null && 2 * countUnseenEpochs(update.vector()) >= expectedCount);
  }

  private long countUnseenEpochs(VersionVector vector) {
    VersionVector local = state.getEpoch().vector();
    return local.max(vector).getSum() - local.getSum();
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
