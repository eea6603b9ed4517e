package io.curie.control;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.curie.control.api.ControlMessage;
import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.HostStatus;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.ScrubStatus;
import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteLayout;
import io.curie.control.api.StageFrontier;
import io.curie.control.coordinator.AdminClient;
import io.curie.control.coordinator.AnnouncedTerms;
import io.curie.control.coordinator.ControlReplica;
import io.curie.control.coordinator.Coordinator;
import io.curie.control.coordinator.CoordinatorClient;
import io.curie.control.coordinator.CoordinatorMessage.AdminReply;
import io.curie.control.coordinator.CoordinatorMessage.AdminRetry;
import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.control.coordinator.CoordinatorMessage.ForwardedTerms;
import io.curie.control.coordinator.CoordinatorMessage.LagReport;
import io.curie.control.coordinator.CoordinatorMessage.NodeProbe;
import io.curie.control.coordinator.CoordinatorMessage.SiteVersion;
import io.curie.control.coordinator.CoordinatorMessage.StagingBacklog;
import io.curie.control.coordinator.CoordinatorMessage.TermReply;
import io.curie.control.coordinator.CoordinatorMessage.TermRequest;
import io.curie.control.coordinator.GrantTimer;
import io.curie.control.coordinator.HealthMonitor;
import io.curie.control.coordinator.PeerUpdate;
import io.curie.control.layout.Bootstrap;
import io.curie.control.layout.LayoutAdvertiser;
import io.curie.control.layout.LayoutMessage;
import io.curie.control.layout.LayoutMessage.LayoutReply;
import io.curie.control.layout.LayoutMessage.LayoutRequest;
import io.curie.control.layout.LayoutMessage.LeadershipRequest;
import io.curie.control.layout.LeaderBalancer;
import io.curie.control.layout.LocalDirectory;
import io.curie.control.layout.ReplicaReconciler;
import io.curie.control.register.RegisterClient;
import io.curie.control.register.RegisterMember;
import io.curie.control.register.RegisterMessage.RegisterRequest;
import io.curie.control.register.RegisterMessage.RegisterResponse;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.multiraft.StateMachine;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The control plane of one shard. Confined to the shard's thread. */
public final class ControlPlane implements EpochService {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final long ANNOUNCEMENT_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

  /** The parts that need the shard's Raft groups. */
  private record GroupServices(
      GroupHost host, ReplicaReconciler reconciler, LeaderBalancer leaderBalancer) {}

  private final Environment environment;
  private final Store store;
  private final LocalDirectory directory;
  private final RegisterMember registerMember = new RegisterMember();
  private final AnnouncedTerms terms = new AnnouncedTerms();
  private final RegisterClient registerClient;
  private final GrantTimer grantTimer;
  private final CoordinatorClient coordinatorClient;
  private final AdminClient adminClient;
  private final LayoutAdvertiser layoutAdvertiser;
  private final HealthMonitor healthMonitor;

  private @Nullable GroupServices groups;
  private @Nullable Bootstrap bootstrap;
  private @Nullable ControlReplica controlReplica;
  private Map<Integer, Integer> relaySites = Map.of();
  private Duration linkDelay = Duration.ZERO;
  private long announcementDeadlineNanos = Long.MIN_VALUE;

  /** Loads the layout that {@code store} holds, if any. */
  public ControlPlane(Environment environment, Store store) {
    this.environment = environment;
    this.store = store;
    directory = new LocalDirectory(environment, this::findGroup);
    registerClient = new RegisterClient(environment, registerMember);
    grantTimer = new GrantTimer(environment.scheduler());
    registerClient.addListener(grantTimer::learnEpoch);
    coordinatorClient = new CoordinatorClient(environment, directory, grantTimer);
    layoutAdvertiser = new LayoutAdvertiser(environment);
    healthMonitor = new HealthMonitor(environment, directory);
    adminClient =
        new AdminClient(
            environment, directory, registerClient, coordinatorClient, () -> getGroups().host());
    SiteLayout layout = ReplicaReconciler.readLayout(store);
    if (layout != null) {
      exposeLayout(layout);
    }
  }

  /** Creates the state machine of {@link GroupHost#CONTROL_GROUP}. */
  public StateMachine<?> createStateMachine(Group<?> group) {
    var services =
        new ControlReplica.Services(
            environment, store, directory, registerMember, registerClient, this::updateLayout);
    controlReplica = new ControlReplica(services, group.withResultType());
    return controlReplica;
  }

  /** Starts the control plane, in the same task as {@link GroupHost#start} and after it. */
  public void start(GroupHost host) {
    var reconciler =
        new ReplicaReconciler(environment, store, host, adminClient::readLayoutVersion);
    groups = new GroupServices(host, reconciler, new LeaderBalancer(environment, host, directory));
    reconciler.start();
    if (!reconciler.hasReconciled()) {
      bootstrap =
          new Bootstrap(environment, store, host::requestCheckpoint, this::adoptFirstLayout);
      bootstrap.pollLayout();
    }
    environment.scheduler().repeat(TICK_INTERVAL, this::tick);
  }

  public EpochService getEpochService() {
    return this;
  }

  public SiteDirectory getDirectory() {
    return directory;
  }

  /** Returns the last {@link Announcement#relaySites}. */
  public Map<Integer, Integer> getRelaySites() {
    return relaySites;
  }

  /** Returns whether this shard has its replicas and an epoch, and its site accepts clients. */
  public boolean isReady() {
    return directory.hasLayout()
        && directory.getLayout().isOpen()
        && getLatestEpoch() != null
        && !directory.lacksControlMajority();
  }

  /** Returns whether the coordinator has moved all load away from this shard because it is slow. */
  public boolean isSlow() {
    Address address = environment.address();
    return directory
        .listReducedWeights()
        .contains(new ShardWeight(address.node(), address.shard(), 0, /* isSlow= */ true));
  }

  /** Runs an operation of the coordinator, and calls {@code callback} once. */
  public void handleAdmin(AdminOperation operation, Value arguments, Consumer<Response> callback) {
    adminClient.submit(operation, arguments, callback);
  }

  /** Makes {@code status} part of the site's status document. */
  public void reportScrub(ScrubStatus status) {
    coordinatorClient.reportScrub(status);
  }

  public void reportPurgeWaiting(boolean isWaiting) {
    coordinatorClient.reportPurgeWaiting(isWaiting);
  }

  public void reportHost(HostStatus status) {
    coordinatorClient.reportHost(status);
  }

  /** Reports the shards that this one reaches only through a relay, and the delay of its links. */
  public void reportLinks(List<Address> relayedPeers, Duration newLinkDelay) {
    coordinatorClient.reportRelayedPeers(relayedPeers);
    linkDelay = newLinkDelay;
  }

  /** Reports that this shard has built all indexes that {@code epoch} defines. */
  public void reportIndexedEpoch(long epoch) {
    coordinatorClient.reportIndexedEpoch(epoch);
  }

  /** Gives up this shard's leaderships before a stop; runs {@code onDone} within about 2 s. */
  public void handOffLeaderships(Runnable onDone) {
    getGroups().leaderBalancer().handOffLeaderships(onDone);
  }

  @Override
  public @Nullable Epoch getLatestEpoch() {
    return registerClient.getLatestEpoch();
  }

  @Override
  public void readCurrentEpoch(Consumer<@Nullable Epoch> callback) {
    registerClient.readCurrentEpoch(callback);
  }

  @Override
  public List<CoordinatorTermMark> listTermMarks(VersionVector epochs) {
    return terms.listMarks(epochs);
  }

  @Override
  public CoordinatorTermMark.Match matchTermMark(CoordinatorTermMark mark) {
    return terms.matchMark(mark, () -> requestTerm(mark));
  }

  private void requestTerm(CoordinatorTermMark mark) {
    for (int nodeId : directory.getLayout().controlMembers()) {
      environment
          .network()
          .send(new Address(environment.address().site(), nodeId, 0), new TermRequest(mark));
    }
  }

  @Override
  public void addListener(Consumer<Epoch> listener) {
    registerClient.addListener(listener);
  }

  @Override
  public long getReleasedEpoch() {
    return grantTimer.getReleasedEpoch();
  }

  @Override
  public Duration getGrantDuration() {
    return grantTimer.getGrantDuration();
  }

  @Override
  public void addReleaseListener(Runnable listener) {
    grantTimer.addListener(listener);
  }

  @Override
  public boolean hasCoordinator() {
    return environment.clock().getMonotonicNanos() < announcementDeadlineNanos;
  }

  @Override
  public void reportProgress(PartitionProgress progress) {
    coordinatorClient.reportProgress(progress);
  }

  @Override
  public void reportFrontiers(List<StageFrontier> frontiers) {
    if (environment.isSiteAtLeast(FormatVersion.V6)) {
      coordinatorClient.send(new LagReport(frontiers));
    }
  }

  @Override
  public void reportStagingBacklog() {
    if (environment.isSiteAtLeast(FormatVersion.V6)) {
      coordinatorClient.send(new StagingBacklog());
    }
  }

  public void receive(Address source, ControlMessage message) {
    if (groups != null
        && source.site() == environment.address().site()
        && groups.host().hasDivergedFrom(source.node())
        && !(message instanceof LayoutRequest)) {
      return; // Its epochs and layouts reuse the numbers of this shard's.
    }
    if (!directory.hasLayout()) {
      if (bootstrap != null && message instanceof LayoutMessage layoutMessage) {
        bootstrap.receive(source, layoutMessage);
      }
      return;
    }
    switch (message) {
      case RegisterRequest request -> {
        RegisterResponse response =
            registerMember.handleRequest(request, environment.siteClock().getWallMillis());
        if (response != null) {
          environment.network().send(source, response);
        }
      }
      case RegisterResponse response -> registerClient.receive(source, response);
      case Announcement announcement -> receiveAnnouncement(source, announcement);
      case LayoutMessage layoutMessage -> receiveLayoutMessage(source, layoutMessage);
      case TermRequest(CoordinatorTermMark mark) -> {
        TermReply reply = controlReplica == null ? null : controlReplica.matchMark(mark);
        if (reply != null) {
          environment.network().send(source, reply);
        }
      }
      case NodeProbe probe -> healthMonitor.receive(source, probe);
      case TermReply reply -> terms.recordReply(reply);
      case ForwardedTerms forwarded -> terms.recordTerms(forwarded);
      case AdminReply reply -> adminClient.receive(reply);
      case AdminRetry retry -> adminClient.receive(retry);
      default -> receiveForCoordinator(source, message);
    }
  }

  private void receiveAnnouncement(Address source, Announcement announcement) {
    SiteLayout layout = directory.getLayout();
    Epoch epoch = announcement.epoch();
    Epoch latest = getLatestEpoch();
    // A read of the register can overtake the announcement by an epoch.
    if (latest == null || epoch.number() + 1 >= latest.number()) {
      coordinatorClient.setCoordinatorNode(source.node());
      directory.setHints(announcement.leaderHints(), announcement.downMillisByNode());
      healthMonitor.recordAnnouncement(epoch.number(), announcement.health());
      applyWeights(announcement.reducedWeights());
      if (announcement.siteMillis() != null) {
        environment.siteClock().synchronize(announcement.siteMillis());
      }
    }
    announcementDeadlineNanos =
        environment.clock().getMonotonicNanos() + ANNOUNCEMENT_TIMEOUT_NANOS;
    directory.setSiteLinks(announcement.connectedSites(), announcement.divergedSites());
    relaySites = announcement.relaySites();
    if (announcement.layoutVersion() > layout.version()) {
      coordinatorClient.scheduleReport();
    }
    terms.recordAnnouncement(announcement);
    grantTimer.setGrantDuration(Duration.ofMillis(announcement.grantMillis()));
    registerClient.learnEpoch(epoch);
  }

  private void applyWeights(List<ShardWeight> reducedWeights) {
    directory.setReducedWeights(reducedWeights);
    registerClient.setAvoidedNodes(
        reducedWeights.stream()
            .filter(weight -> weight.shard() == 0)
            .map(ShardWeight::node)
            .toList());
    getGroups()
        .host()
        .setUnloadedNodes(
            reducedWeights.stream()
                .filter(
                    weight ->
                        weight.shard() == environment.address().shard() && weight.percent() == 0)
                .map(ShardWeight::node)
                .toList());
    getGroups().leaderBalancer().shedLeaderships();
  }

  private void receiveLayoutMessage(Address source, LayoutMessage message) {
    if (message instanceof LayoutRequest request) {
      if (mayShareLayout(source.node())) {
        environment.network().send(source, new LayoutReply(request.nonce(), directory.getLayout()));
        if (directory.getLayout().findNode(source.node()) == null) {
          terms.listForwardedTerms().forEach(part -> environment.network().send(source, part));
        }
      }
    } else if (message instanceof LayoutReply reply) {
      updateLayout(reply.layout());
      layoutAdvertiser.recordReply(source.node());
    } else if (message instanceof LeadershipRequest request && !hasPins()) {
      getGroups().leaderBalancer().grantLeadership(request.partition(), source.node());
    }
  }

  /**
   * A founding can be abandoned until it has published an epoch. The next founding proves that the
   * configured nodes have lost the layout, but any other node would keep it.
   */
  private boolean mayShareLayout(int nodeId) {
    return getLatestEpoch() != null || directory.getLayout().findNode(nodeId) != null;
  }

  private void receiveForCoordinator(Address source, ControlMessage message) {
    Coordinator coordinator = controlReplica == null ? null : controlReplica.getCoordinator();
    if (coordinator != null) {
      coordinator.receive(source, message);
    } else if (source.site() != environment.address().site()
        && (message instanceof PeerUpdate
            || (message instanceof SiteVersion && environment.isSiteAtLeast(FormatVersion.V6)))) {
      coordinatorClient.send(message);
    }
  }

  /** The first layout stays hidden until it is durable: a reply that carries it founds the site. */
  private void adoptFirstLayout(SiteLayout layout, boolean isFounder) {
    getGroups().reconciler().setLayout(layout, isFounder, () -> exposeLayout(layout));
  }

  private void updateLayout(SiteLayout layout) {
    if (groups == null) {
      // The control group's log is being replayed.
      environment.scheduler().defer(() -> updateLayout(layout));
    } else if (directory.hasLayout()
        && layout.actor() == directory.getLayout().actor()
        && layout.version() > directory.getLayout().version()) {
      exposeLayout(layout);
      getGroups().reconciler().setLayout(layout, false, () -> {});
    }
  }

  private void exposeLayout(SiteLayout layout) {
    directory.setLayout(layout);
    registerClient.setActor(layout.actor());
    registerClient.setSiteShardCount(layout.nodes().size() * environment.cluster().shardCount());
    registerClient.setConfig(layout.register());
    coordinatorClient.onLayoutChanged();
  }

  private void tick() {
    if (!directory.hasLayout()) {
      return;
    }
    GroupServices services = getGroups();
    if (getLatestEpoch() == null) {
      readCurrentEpoch(_ -> {});
    }
    pollLayout();
    healthMonitor.tick();
    coordinatorClient.reportDelay(Comparators.max(services.host().pollDelay(), linkDelay));
    coordinatorClient.reportDivergedNodes(services.host().listDivergedNodes());
    coordinatorClient.reportDamage(services.host().isDamaged());
    coordinatorClient.reportGroups(
        services.reconciler().advanceMoves(),
        services.reconciler().listLaggingNodes(),
        services.host().listNodesBeyondLog(),
        services.host().hasDiskSpace(),
        services.reconciler().hasRecoveringReplica());
    services.leaderBalancer().measureLoad();
    if (!hasPins()) {
      services.leaderBalancer().requestLeaderships();
    }
  }

  /**
   * The coordinator sends only to the nodes in its layout. This node may not be in it yet, or may
   * have been removed without its knowledge.
   */
  private void pollLayout() {
    SiteLayout layout = directory.getLayout();
    boolean isListed = layout.findNode(environment.address().node()) != null;
    if (!isListed
        && (coordinatorClient.hasCoordinatorNode() || !getGroups().host().getGroups().isEmpty())) {
      // Only the coordinator can confirm the removal, or that the remaining replicas are obsolete.
      List<Integer> members = layout.controlMembers();
      coordinatorClient.setCoordinatorNode(
          members.get(environment.random().nextInt(members.size())));
    }
    if (isListed && !hasCoordinator()) {
      layoutAdvertiser.advertiseLayout(layout);
    }
    if (!isListed || !hasCoordinator()) {
      int nodeId = layout.nodes().get(environment.random().nextInt(layout.nodes().size())).id();
      environment.network().send(environment.address().withNode(nodeId), new LayoutRequest(0, -1));
    }
  }

  /**
   * A replica that restarted has lost its pinned states, so it must not take over their transfer.
   */
  private boolean hasPins() {
    Epoch latest = getLatestEpoch();
    return latest == null || latest.hasTransferPins();
  }

  private @Nullable Group<?> findGroup(int groupId) {
    return groups == null ? null : groups.host().getGroup(groupId);
  }

  private GroupServices getGroups() {
    return requireNonNull(groups, "the control plane has not started");
  }
}
