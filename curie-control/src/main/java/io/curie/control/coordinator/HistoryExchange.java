package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges epoch summaries with the other sites. The receiver picks one supplier per origin: the
 * origin itself if it can, otherwise the connected site that has admitted the most. A supplier
 * keeps no cursor; each update carries what follows the recipient's last request.
 */
final class HistoryExchange {
  /** A longer span is repeated only after {@link #RESEND_INTERVAL_NANOS}. */
  private static final int MAX_REPEATED_EPOCH_COUNT = 32;

  private static final long RESEND_INTERVAL_NANOS = Duration.ofMillis(240).toNanos();

  private record Transfer(int site, int actor) {}

  private record SentSpan(long firstEpoch, long sentNanos) {}

  private final Environment environment;
  private final ControlState state;
  private final ProgressTable progress;
  private final ReceivedHistory received;
  private final List<SiteLink> links;
  private final Map<Transfer, SentSpan> longSpans = new HashMap<>();

  HistoryExchange(
      Environment environment,
      ControlState state,
      ProgressTable progress,
      ReceivedHistory received,
      List<SiteLink> links) {
    this.environment = environment;
    this.state = state;
    this.progress = progress;
    this.received = received;
    this.links = links;
  }

  /** Stores the spans of {@code update}; returns whether the sender waits for a new request. */
  boolean receiveSpans(PeerUpdate update) {
    if (!update.isRolledBack()) {
      listActorsWithOtherSummaries(update).forEach(received::dropActor);
    }
    boolean hasLongSpan = false;
    for (HistorySpan span : update.history().spans()) {
      received.addSpan(span, state.getEpoch().vector().get(span.actor()));
      hasLongSpan |= span.summaries().size() > MAX_REPEATED_EPOCH_COUNT;
    }
    return hasLongSpan;
  }

  /**
   * Returns, per actor, the last epoch up to which one other site has the summaries and, in every
   * partition, the deltas that are staged here. Sources are chosen per partition, so after a
   * rollback an epoch beyond that could consist of both branches.
   */
  VersionVector getConfirmedVector() {
    VersionVector confirmed = VersionVector.EMPTY;
    for (SiteLink link : links) {
      PeerUpdate update = link.findMergeableUpdate();
      // Until a restarted site has matched this one, the reported matches may be with its lost
      // branch.
      if (update != null && update.history().isMatched()) {
        VersionVector matched = progress.getMatchedVector(update.actor()).min(update.vector());
        for (int actor : listActorsWithOtherSummaries(update)) {
          matched = matched.with(actor, 0);
        }
        confirmed = confirmed.max(matched);
      }
    }
    return confirmed;
  }

  /** Returns whether {@code update} asks for epochs that the next periodic update would delay. */
  boolean hasUnservedRequest(@Nullable PeerUpdate previous, PeerUpdate update) {
    VersionVector requests = update.history().requests();
    for (int index = 0; index < requests.size(); index++) {
      int actor = requests.getActor(index);
      long previousRequest = previous == null ? 0 : previous.history().requests().get(actor);
      long epochCount = state.getEpoch().vector().get(actor) - requests.getCounter(index) + 1;
      if (requests.getCounter(index) != previousRequest
          && epochCount > (previousRequest == 0 ? 0 : MAX_REPEATED_EPOCH_COUNT)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the sender of {@code update} admitted a local epoch that this log lacks, has
   * fenced this incarnation, or has closed an actor of which a restore has brought more here.
   */
  boolean provesRollback(PeerUpdate update) {
    int actor = state.getEpoch().actor();
    return update.endedActors().isFenced(actor)
        || Actor.isAheadOfRejoin(state.getEpoch().vector(), update.vector())
        || !listActorsAhead(update.closedActors(), state.getEpoch().vector(), update.vector())
            .isEmpty()
        || update.vector().get(actor) > state.getEpoch().number()
        || listDivergedActors(update).contains(actor);
  }

  /**
   * Returns the actors of which the sender of {@code update} holds another branch than this site.
   */
  List<Integer> listDivergedActors(PeerUpdate update) {
    Epoch epoch = state.getEpoch();
    List<Integer> actors =
        new ArrayList<>(listActorsAhead(epoch.closedActors(), update.vector(), epoch.vector()));
    if (Actor.isAheadOfRejoin(update.vector(), epoch.vector())) {
      actors.add(update.actor());
    }
    actors.addAll(
        state
            .getTerms()
            .listMismatches(
                epoch.vector(),
                update.vector(),
                update.history().terms().getTermIds(update.vector())));
    return actors;
  }

  private static List<Integer> listActorsAhead(
      List<Integer> actors, VersionVector vector, VersionVector other) {
    return actors.stream().filter(actor -> vector.get(actor) > other.get(actor)).toList();
  }

  /** Returns, per site index, the first epoch of each actor to request from that site. */
  Map<Integer, VersionVector> planRequests() {
    Map<Integer, VersionVector> requests = new HashMap<>();
    Epoch epoch = state.getEpoch();
    CatchUp catchUp = epoch.catchUp();
    for (int actor : listRemoteActors()) {
      boolean isRequested = addRequest(requests, actor, epoch.vector().get(actor));
      if (!isRequested
          && catchUp != null
          && catchUp.vectorAfter().get(actor) > epoch.vector().get(actor)) {
        addRequest(requests, actor, catchUp.vectorAfter().get(actor));
      }
    }
    return requests;
  }

  /** Returns the connected sites that have admitted a needed epoch whose summary nobody has. */
  Set<Integer> listSitesBeyondGap() {
    Set<Integer> sites = new TreeSet<>();
    for (int actor : listRemoteActors()) {
      long lastHeld = received.getContiguousEnd(actor, state.getEpoch().vector().get(actor));
      if (findSupplier(actor, lastHeld) == null) {
        for (SiteLink link : links) {
          PeerUpdate update = link.findLiveUpdate();
          if (update != null && update.vector().get(actor) > lastHeld) {
            sites.add(link.getSite());
          }
        }
      }
    }
    return sites;
  }

  /** Returns the history part of the next update for {@code link}. */
  PeerUpdate.History createHistory(SiteLink link, VersionVector requests) {
    VersionVector vector = state.getEpoch().vector();
    List<HistorySpan> spans = new ArrayList<>();
    PeerUpdate update = link.findLiveUpdate();
    if (update != null && !state.isRolledBack()) {
      VersionVector requested = update.history().requests();
      for (int index = 0; index < requested.size(); index++) {
        int actor = requested.getActor(index);
        long firstEpoch = requested.getCounter(index);
        long epochCount = vector.get(actor) - firstEpoch + 1;
        if (epochCount > 0
            && (epochCount <= MAX_REPEATED_EPOCH_COUNT || startLongSpan(link, actor, firstEpoch))) {
          spans.add(state.readSpan(actor, firstEpoch, HistorySpan.MAX_EPOCH_COUNT));
        }
      }
    }
    PeerUpdate last = link.findLastUpdate();
    return new PeerUpdate.History(
        state.getFloors(),
        state.getTerms().dropBefore(last == null ? vector : last.vector()),
        last != null && progress.isMatched(last.actor()),
        requests,
        spans);
  }

  /** Returns the epochs of {@code vector} that every site which is not retired has admitted. */
  VersionVector getAdmittedEverywhere(VersionVector vector) {
    VersionVector admittedEverywhere = vector;
    for (SiteLink link : links) {
      PeerUpdate update = link.findLastUpdate();
      if (!state.getLayout().isRetired(link.getSite())) {
        admittedEverywhere =
            admittedEverywhere.min(update == null ? VersionVector.EMPTY : update.vector());
      }
    }
    return admittedEverywhere;
  }

  /** Returns, per actor, the last summary to drop once {@code vector} is admitted. */
  VersionVector planFloors(VersionVector vector) {
    VersionVector admittedEverywhere = getAdmittedEverywhere(vector);
    VersionVector floors = VersionVector.EMPTY;
    for (int index = 0; index < vector.size(); index++) {
      int actor = vector.getActor(index);
      long overflow = vector.getCounter(index) - environment.tuning().retainedEpochCount();
      floors = floors.with(actor, Math.max(0, Math.max(overflow, admittedEverywhere.get(actor))));
    }
    return floors;
  }

  private List<Integer> listActorsWithOtherSummaries(PeerUpdate update) {
    VersionVector vector = update.vector();
    return IntStream.range(0, vector.size())
        .mapToObj(vector::getActor)
        .filter(
            actor -> received.hasOtherBranch(actor, vector.get(actor), update.history().terms()))
        .toList();
  }

  private boolean addRequest(Map<Integer, VersionVector> requests, int actor, long baseEpoch) {
    long lastHeld = received.getContiguousEnd(actor, baseEpoch);
    PeerUpdate supplier = findSupplier(actor, lastHeld);
    if (supplier == null || lastHeld - baseEpoch >= environment.tuning().retainedEpochCount()) {
      return false;
    }
    requests.merge(
        supplier.getSite(), VersionVector.EMPTY.with(actor, lastHeld + 1), VersionVector::max);
    return true;
  }

  private @Nullable PeerUpdate findSupplier(int actor, long lastHeld) {
    if (state.getEpoch().closedActors().contains(actor)) {
      // Its staged deltas are dropped, so only a catch-up could bring more.
      return null;
    }
    PeerUpdate best = null;
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update != null && update.history().floors().get(actor) <= lastHeld) {
        if (update.actor() == actor && !link.isUpdateOverdue()) {
          return update;
        }
        if (update.vector().get(actor) > (best == null ? lastHeld : best.vector().get(actor))) {
          best = update;
        }
      }
    }
    return best;
  }

  private boolean startLongSpan(SiteLink link, int actor, long firstEpoch) {
    long nowNanos = environment.clock().getMonotonicNanos();
    var transfer = new Transfer(link.getSite(), actor);
    SentSpan sent = longSpans.get(transfer);
    if (sent != null
        && sent.firstEpoch() == firstEpoch
        && nowNanos - sent.sentNanos() < RESEND_INTERVAL_NANOS) {
      return false;
    }
    longSpans.put(transfer, new SentSpan(firstEpoch, nowNanos));
    return true;
  }

  private Set<Integer> listRemoteActors() {
    Set<Integer> actors = new TreeSet<>();
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      if (update != null && !state.isRolledBack()) {
        for (int index = 0; index < update.vector().size(); index++) {
          actors.add(update.vector().getActor(index));
        }
      }
    }
    actors.remove(state.getEpoch().actor());
    return actors;
  }
}
