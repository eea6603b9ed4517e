package io.curie.control.coordinator;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.CatchUp;
import io.curie.control.api.EndedActors;
import io.curie.control.api.SiteLayout;
import io.curie.control.layout.LayoutEditor;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Value;
import io.curie.runtime.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Ends dead incarnations. A fenced actor's epochs are admitted only from sites that have admitted
 * them. So once every site that is not retired has fenced it, and none has more of it than this
 * one, its last epoch is final. A retired actor is then listed as closed in the epochs, which lets
 * the partitions drop its staged deltas and prune its floors.
 */
final class Retirements {
  private final ClusterConfig cluster;
  private final ControlState state;
  private final LayoutManager layoutManager;
  private final ReceivedHistory received;
  private final ProgressTable progress;
  private final List<SiteLink> links;

  Retirements(
      ClusterConfig cluster,
      ControlState state,
      LayoutManager layoutManager,
      ReceivedHistory received,
      ProgressTable progress,
      List<SiteLink> links) {
    this.cluster = cluster;
    this.state = state;
    this.layoutManager = layoutManager;
    this.received = received;
    this.progress = progress;
    this.links = links;
  }

  /** Returns what to tell other sites. An unadmitted catch-up could still raise a fenced actor. */
  EndedActors getAnnounced() {
    return isTransferring() ? EndedActors.EMPTY : state.getLayout().endedActors();
  }

  /** Adopts {@code ended}, and forgets what its newly fenced actors have sent. */
  void adopt(EndedActors ended) {
    EndedActors known = layoutManager.getProposedLayout().endedActors();
    if (known.merge(ended).equals(known)) {
      return;
    }
    for (int actor : ended.fenced()) {
      if (!known.isFenced(actor)) {
        received.dropActor(actor);
        links.forEach(link -> link.forgetActor(actor));
      }
    }
    layoutManager.editLayout(editor -> editor.addEndedActors(ended));
  }

  /**
   * Returns whether this site has or may get later writes of the {@code actors} that a backup with
   * {@code vector} has closed. The backup lacks the floors and tombstones that those writes need.
   */
  boolean continuesClosedActor(List<Integer> actors, VersionVector vector) {
    VersionVector admitted = state.getEpoch().vector();
    return actors.stream()
        .anyMatch(actor -> admitted.get(actor) > vector.get(actor) || isRunning(actor));
  }

  /**
   * Returns the names of the unretired sites that may judge a backup with {@code vector} otherwise
   * than this one: they are silent, or may have other fences, rejoins or epochs of the backup.
   */
  List<String> listUncheckedSites(VersionVector vector) {
    Set<Integer> sites =
        new TreeSet<>(
            listPendingSites(
                state.getLayout().endedActors().fenced(),
                remote -> isReadyForRejoin(remote, vector)));
    for (PeerUpdate update : listHeardUpdates()) {
      // A site announces no fence during a transfer, and may be ahead in a dead incarnation.
      if (update.catchUp().rounds().isTransferring() || hasMoreOfStoppedActor(update.vector())) {
        sites.add(update.getSite());
      }
    }
    return sites.stream().map(site -> cluster.sites().get(site).name()).toList();
  }

  private boolean hasMoreOfStoppedActor(VersionVector remote) {
    VersionVector local = state.getEpoch().vector();
    return IntStream.range(0, remote.size())
        .map(remote::getActor)
        .anyMatch(actor -> remote.get(actor) > local.get(actor) && !isRunning(actor));
  }

  /** Returns the actors that the source of {@code catchUp} has closed at its admitted vector. */
  List<Integer> listClosedBySource(CatchUp catchUp) {
    return links.stream()
        .filter(link -> link.getSite() == catchUp.sourceSite())
        .map(SiteLink::findLastUpdate)
        .filter(Objects::nonNull)
        .flatMap(
            update ->
                update.closedActors().stream()
                    .filter(
                        actor -> update.vector().get(actor) == catchUp.vectorAfter().get(actor)))
        .toList();
  }

  /**
   * Returns the closed actors that the next epoch should list. It admits rows that were pruned for
   * {@code inheritedActors}, so it closes those without waiting for other sites.
   */
  List<Integer> planClosedActors(List<Integer> inheritedActors) {
    Set<Integer> closed = new TreeSet<>(inheritedActors);
    closed.remove(state.getEpoch().actor());
    closed.addAll(state.getEpoch().closedActors());
    List<Integer> retired = state.getLayout().endedActors().retired();
    if (!closed.containsAll(retired)
        && !state.isRolledBack()
        && listPendingSites(retired, _ -> true).isEmpty()) {
      closed.addAll(retired);
    }
    return List.copyOf(closed);
  }

  /**
   * Serves {@code site.describe}: a site's incarnations that are not retired, and the running one.
   */
  Value describeSite(AdminArguments arguments) {
    int site = getSiteIndex(arguments);
    checkLinkKnown(site);
    Set<Integer> actors = new TreeSet<>(state.getLayout().endedActors().fenced());
    for (VersionVector vector :
        List.of(state.getEpoch().vector(), progress.getPartlyStagedVector())) {
      IntStream.range(0, vector.size()).map(vector::getActor).forEach(actors::add);
    }
    links.stream()
        .map(SiteLink::findLastUpdate)
        .filter(Objects::nonNull)
        .forEach(update -> actors.add(update.actor()));
    progress.listCurrent().forEach(report -> actors.addAll(report.branches().epochlessActors()));
    actors.removeIf(actor -> Actor.getSite(actor) != site);
    actors.removeAll(state.getLayout().endedActors().retired());
    return Value.from(
        Map.of(
            "local_actor",
            state.getEpoch().actor(),
            "actors",
            actors,
            "retired_actors",
            state.getLayout().endedActors().retired(),
            "running_actors",
            actors.stream().filter(this::isRunning).toList()));
  }

  /**
   * Serves {@code site.fence}: the sites that must report before each fenced actor's last epoch is
   * final, and before all sites hold the same rejoins.
   */
  Value fence(AdminArguments arguments) {
    // The command renames the records, and an older one would drop what it cannot read.
    if (!arguments.contains("format_version")
        || arguments.getLong("format_version", 0, Long.MAX_VALUE) < 5) {
      throw new CurieException(
          ErrorCode.INVALID_REQUEST, "a rejoin needs the curie command of release 0.3.1 or later");
    }
    if (!arguments.getString("cluster").equals(cluster.getFingerprint())) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "the salvage is of a cluster with another secret or partition count");
    }
    List<Integer> actors = List.of((int) arguments.getLong("actor", 0, Integer.MAX_VALUE));
    VersionVector causes = arguments.decode("vector", VersionVector::decode);
    checkStopped(actors);
    checkAdmitted(actors);
    adopt(new EndedActors(actors, List.of()));
    // A restored cluster has forgotten its fences, but the salvage may hold writes of those actors.
    adopt(new EndedActors(Actor.listRejoinedActors(state.getEpoch().vector()), List.of()));
    List<Integer> fenced = layoutManager.getProposedLayout().endedActors().fenced();
    return Value.from(
        Map.of(
            "fenced_actors",
            fenced,
            "diverged_sites",
            links.stream()
                .filter(SiteLink::hasDiverged)
                .map(link -> cluster.sites().get(link.getSite()).name())
                .toList(),
            "pending_sites",
            listPendingSites(fenced, remote -> isReadyForRejoin(remote, causes)).stream()
                .map(site -> cluster.sites().get(site).name())
                .toList()));
  }

  /**
   * Returns the names of the other sites that have not reported, since they admitted {@code
   * localEpoch}, that they receive no rows and have the same rejoins as this one.
   */
  List<String> listPossiblyRejoiningSites(long localEpoch) {
    int actor = state.getEpoch().actor();
    return listPendingSites(
            state.getLayout().endedActors().fenced(),
            remote ->
                remote.get(actor) >= localEpoch && isReadyForRejoin(remote, VersionVector.EMPTY))
        .stream()
        .filter(site -> site != Actor.getSite(actor))
        .map(site -> cluster.sites().get(site).name())
        .toList();
  }

  /** Serves {@code site.retire}, and returns the edit that also releases a site that is named. */
  Consumer<LayoutEditor> retire(AdminArguments arguments) {
    List<Integer> actors = arguments.getIds("actors");
    int site = arguments.contains("name") ? getSiteIndex(arguments) : -1;
    checkLinkKnown(site);
    if (site >= 0
        && links.stream().noneMatch(link -> link.getSite() == site && !link.isInboundLinkUp())) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "site " + arguments.getString("name") + " is running; stop it first");
    }
    checkStopped(actors);
    checkAdmitted(actors);
    if (arguments.contains("surviving_actors")) {
      arguments.getIds("surviving_actors").forEach(this::clearRetiredFlag);
    }
    adopt(new EndedActors(actors, actors));
    return site < 0 ? _ -> {} : editor -> editor.setRetired(site, true);
  }

  /**
   * Returns whether {@code remote} has the same rejoins as this site, and no more of {@code
   * causes}.
   */
  private boolean isReadyForRejoin(VersionVector remote, VersionVector causes) {
    VersionVector local = state.getEpoch().vector();
    return local.covers(causes.min(remote))
        && Actor.selectSalvageActors(local).equals(Actor.selectSalvageActors(remote));
  }

  /**
   * Returns the sites, this one included, that may yet admit more of {@code actors} than this one
   * has, or whose vector fails {@code vectorCondition}.
   */
  private List<Integer> listPendingSites(
      List<Integer> actors, Predicate<VersionVector> vectorCondition) {
    VersionVector vector = state.getEpoch().vector();
    List<Integer> sites = new ArrayList<>();
    if (!getAnnounced().fenced().containsAll(actors)) {
      sites.add(Actor.getSite(state.getEpoch().actor()));
    }
    for (SiteLink link : links) {
      PeerUpdate update = link.findLiveUpdate();
      boolean agrees =
          update != null
              && update.endedActors().fenced().containsAll(actors)
              && !update.endedActors().isFencedAhead(update.vector(), vector)
              && vectorCondition.test(update.vector());
      if (!agrees && !state.getLayout().isRetired(link.getSite())) {
        sites.add(link.getSite());
      }
    }
    return sites;
  }

  /** A site that was rebuilt behind a cut may hold more of the actors that are being retired. */
  private void clearRetiredFlag(int runningActor) {
    SiteLayout layout = layoutManager.getProposedLayout();
    int site = Actor.getSite(runningActor);
    if (layout.isRetired(site) && !layout.endedActors().isFenced(runningActor)) {
      layoutManager.editLayout(editor -> editor.setRetired(site, false));
    }
  }

  private void checkStopped(List<Integer> actors) {
    for (int actor : actors) {
      checkLinkKnown(Actor.getSite(actor));
      if (isRunning(actor)) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "incarnation %x is running; stop it first".formatted(actor));
      }
    }
  }

  /** The fence would drop a received epoch that waits because it exceeds the memory. */
  private void checkAdmitted(List<Integer> actors) {
    for (int actor : actors) {
      if (!layoutManager.getProposedLayout().endedActors().isFenced(actor)
          && progress.listCurrent().stream()
              .anyMatch(report -> report.branches().unfenceableActors().contains(actor))) {
        throw new CurieException(
            ErrorCode.NO_QUORUM,
            "the site is still merging writes of incarnation %x; repeat this".formatted(actor));
      }
    }
  }

  private void checkLinkKnown(int site) {
    if (links.stream().anyMatch(link -> link.getSite() == site && link.isAwaitingFirstUpdate())) {
      throw new CurieException(
          ErrorCode.NO_QUORUM,
          "a new coordinator cannot tell yet whether site %s is running"
              .formatted(cluster.sites().get(site).name()));
    }
  }

  private boolean isRunning(int actor) {
    return actor == state.getEpoch().actor()
        || listHeardUpdates().stream()
            .anyMatch(update -> update.actor() == actor || update.heardActors().contains(actor));
  }

  /** Returns the last update of each site that this one hears. */
  List<PeerUpdate> listHeardUpdates() {
    return links.stream()
        .filter(SiteLink::isInboundLinkUp)
        .map(SiteLink::findLastUpdate)
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean isTransferring() {
    CatchUp catchUp = state.getEpoch().catchUp();
    return catchUp != null && !catchUp.isAdmitted();
  }

  private int getSiteIndex(AdminArguments arguments) {
    String name = arguments.getString("name");
    int site = cluster.sites().stream().map(ClusterConfig.Site::name).toList().indexOf(name);
    if (site < 0) {
      throw CurieException.invalidRequest("the cluster has no site " + name);
    }
    return site;
  }
}
