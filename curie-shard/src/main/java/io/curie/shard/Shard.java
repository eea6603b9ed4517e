package io.curie.shard;

import com.google.common.collect.Maps;
import io.curie.control.ControlPlane;
import io.curie.control.api.ControlMessage;
import io.curie.control.api.EpochService;
import io.curie.control.api.HostStatus;
import io.curie.control.api.SiteDirectory;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.multiraft.GroupMessage;
import io.curie.multiraft.StateMachine;
import io.curie.multiraft.StoppedReplica;
import io.curie.partition.AppliedEpoch;
import io.curie.partition.PartitionReplicas;
import io.curie.partition.ShardServices;
import io.curie.partition.catchup.RowWindows;
import io.curie.partition.purge.PurgeQueue;
import io.curie.partition.purge.Purger;
import io.curie.partition.scrub.ScrubDigest;
import io.curie.partition.scrub.ScrubFindings;
import io.curie.partition.scrub.Scrubber;
import io.curie.partition.snapshot.ShardSnapshots;
import io.curie.partition.stream.AdmissionBudget;
import io.curie.partition.stream.LargeMessageLimit;
import io.curie.partition.stream.StatusPacer;
import io.curie.partition.stream.StreamMessage;
import io.curie.partition.stream.StreamOutbox;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.records.RecordStore;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.Message;
import io.curie.runtime.PartitionMessage;
import io.curie.runtime.Scheduler;
import io.curie.runtime.memory.CacheBudget;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.catalog.BootstrapSetting;
import io.curie.shard.catalog.Credential;
import io.curie.shard.gateway.Caller;
import io.curie.shard.rpc.RequestMessage;
import io.curie.storage.Store;
import io.curie.storage.wal.WriteAheadLog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * All protocol logic of one shard, as a deterministic function of its inputs. The host confines it
 * to one thread, and calls {@link Scheduler#runTasks} after each batch of calls. An exception that
 * escapes means a broken invariant, and must stop the node.
 */
public final class Shard {
  private final Environment host;
  private final Address address;
  private final WorkScheduler work;
  private final RelayNetwork relays;
  private final IncarnationNetwork network;
  private final MessageFilter filter;
  private final ControlPlane control;
  private final RecordStore records;
  private final PartitionReplicas replicas;
  private final StatusPacer statusPacer;
  private final RequestRouter router;
  private final GroupHost groups;
  private final Scrubber scrubber;
  private final PurgeQueue purges;
  private final Purger purger;
  private final MajorityMonitor majorityMonitor;
  private final RefillCheck refillCheck;

  public Shard(Environment host, WriteAheadLog log, Store store, CacheBudget caches) {
    store.setLoadScheduler(host.scheduler()::defer);
    records = new RecordStore(store, caches);
    this.host = host;
    address = host.address();
    refillCheck = new RefillCheck(address, List.of(), host.network());
    relays = new RelayNetwork(host, this::getNodeIds, this::getRelaySites, this::dispatchMessage);
    network = new IncarnationNetwork(relays, address.site(), this::getActor);
    Environment environment = host.withNetwork(network);
    filter = new MessageFilter(environment.cluster(), address);
    control = new ControlPlane(environment, store);
    EpochService epochs = control.getEpochService();
    majorityMonitor = new MajorityMonitor(environment, epochs);
    SiteDirectory directory = control.getDirectory();
    work = new WorkScheduler(environment.clock(), environment.scheduler(), this::isStoreBehind);
    statusPacer = new StatusPacer(environment);
    purges = new PurgeQueue(store);
    var snapshots =
        new ShardSnapshots(
            environment, records.getIndexes(), epochs, () -> purges.countPartitions() > 0);
    var services =
        new ShardServices(
            environment,
            records,
            epochs,
            directory,
            work,
            new ScrubForwarder(),
            purges,
            snapshots,
            new RowWindows(environment),
            new LargeMessageLimit(environment.clock()),
            statusPacer,
            new StreamOutbox(environment, statusPacer::getLeaderCount),
            new AdmissionBudget(environment.clock(), environment.tuning()),
            new AppliedEpoch());
    replicas = new PartitionReplicas(services, this::stopGroups);
    groups =
        new GroupHost(
            environment, log, store, work, this::createStateMachine, epochs::getReleasedEpoch);
    router =
        new RequestRouter(
            environment,
            work,
            store,
            this::requestCheckpoint,
            records,
            replicas,
            groups::startReadRound,
            replicas,
            snapshots,
            epochs,
            directory,
            (request, callback) ->
                control.handleAdmin(
                    Objects.requireNonNull(request.findOperation()),
                    request.arguments(),
                    callback));
    scrubber =
        new Scrubber(
            environment,
            work,
            replicas::getScrubs,
            groups,
            records.getIndexes(),
            router::rebuildIndex);
    purger =
        new Purger(environment, directory, records, work, services.purges(), replicas, groups, log);
  }

  /** Recovers from the log and the store, and starts to serve; see {@link GroupHost#start}. */
  public void start(String location, LongPredicate isCopiedAfter) {
    relays.start(control::reportLinks);
    replicas.start(control::reportPurgeWaiting);
    groups.start(location, isCopiedAfter);
    control.start(groups);
    router.start(control::reportIndexedEpoch);
    if (groups.isReplicating()) {
      scrubber.start(control::reportScrub);
      // A purge would read the bad block at every start. The refill replaces all files.
      if (!isAwaitingRefill()) {
        purger.start();
      }
    }
    majorityMonitor.start();
  }

  /** Handles a message from the authenticated shard {@code sender}. */
  public void receive(Address sender, Message received) {
    if (received instanceof RefillMessage.Query query) {
      answerRefillQuery(sender, query);
    } else if (!(received instanceof RefillMessage)) {
      relays.receive(sender, received);
    } else if (sender.site() == address.site() && received instanceof RefillMessage.Report report) {
      refillCheck.recordReport(sender.node(), report);
    }
  }

  /** See {@link GroupHost#confirmDisk}. */
  public boolean confirmDisk() {
    return groups.confirmDisk();
  }

  /**
   * See {@link GroupHost#markDamaged}. It must precede {@link #start}.
   *
   * @param hasInconsistentIndex whether no index may answer before it is built again
   */
  public void markDamaged(boolean hasInconsistentIndex) {
    groups.markDamaged();
    if (hasInconsistentIndex) {
      resetIndexes();
    } else if (isAwaitingRefill()) {
      router.suspendIndexBuilds();
    }
  }

  /**
   * Empties all indexes, and builds them unless that is suspended. It must precede {@link #start}.
   */
  public void resetIndexes() {
    records.getIndexes().getDefinitions().forEach(router::rebuildIndex);
  }

  /** See {@link io.curie.multiraft.ReplicaSuspension}. */
  public void suspendReplicas(Set<Integer> partitions) {
    groups.getSuspension().setGroupIds(partitions);
    if (!partitions.isEmpty()) {
      router.suspendIndexBuilds(); // A build would read their bad blocks at every start.
    }
  }

  /**
   * Returns whether a restart would replace a store with a suspended replica, by the peers' answers
   * to {@link #pollCanRestart}.
   */
  public boolean canReplaceStore() {
    return groups.getSuspension().canReplaceStates(refillCheck.listUndamagedRuns());
  }

  private boolean isAwaitingRefill() {
    return groups.isDamaged() && host.cluster().sites().get(address.site()).nodes().size() > 1;
  }

  /**
   * Asks the peers whether each group has a majority without this shard, and returns what they have
   * answered to the calls of the last seconds.
   */
  public boolean pollCanRestart() {
    long nowNanos = host.clock().getMonotonicNanos();
    refillCheck.sendQueries(
        getNodeIds(address.site()), new RefillMessage.Query(nowNanos, /* isRunning= */ true));
    return refillCheck.canRefill(nowNanos)
        && groups.listCompleteReplicas().keySet().stream()
            .allMatch(
                group -> RefillCheck.canCommitWithout(groups.getGroup(group), address.node()));
  }

  private void answerRefillQuery(Address sender, RefillMessage.Query query) {
    SiteDirectory directory = control.getDirectory();
    // Of two damaged nodes, the one with the lower id restarts first.
    boolean hasPrecedence =
        query.isRunning() && groups.isDamaged() && address.node() < sender.node();
    if (sender.site() == address.site() && directory.hasLayout() && !hasPrecedence) {
      host.network()
          .send(
              sender,
              RefillCheck.createReport(
                  sender, query, host.cluster(), directory.getLayout(), groups));
    }
  }

  /**
   * Lets the shard serve only a salvage, from files that may be outdated or damaged. It must
   * precede {@link #start}.
   */
  public void restrictToSalvage() {
    groups.isolateReplicas();
    router.suspendIndexBuilds(); // A build would halt at a bad block of the records.
  }

  private void dispatchMessage(Address sender, Message received) {
    Message message = network.unwrapMessage(sender, received);
    if (message == null || !filter.isAcceptable(sender, message)) {
      return;
    }
    switch (message) {
      case GroupMessage groupMessage -> groups.receive(sender, groupMessage);
      case ControlMessage controlMessage -> control.receive(sender, controlMessage);
      case RequestMessage requestMessage -> router.receive(sender, requestMessage);
      case PartitionMessage partitionMessage -> replicas.receive(sender, partitionMessage);
      case StreamMessage.Batch batch -> replicas.receive(sender, batch);
      case StreamMessage.Acknowledgments acknowledgments ->
          acknowledgments.items().forEach(item -> replicas.receive(sender, item));
      case StreamMessage.UntimedAcknowledgments untimed ->
          untimed.addTimes().items().forEach(item -> replicas.receive(sender, item));
      case StreamMessage.KeepAlive keepAlive -> statusPacer.receive(sender, keepAlive);
      case ScrubDigest digest -> replicas.receive(sender, digest);
      default -> throw new IllegalArgumentException("no protocol has " + message.getClass());
    }
  }

  /** Reports that a connection to {@code peer} failed. It only shortens timeouts. */
  public void onUnreachable(Address peer) {
    if (peer.site() == address.site() && !relays.isRelayed(peer)) {
      if (peer.shard() == address.shard()) {
        groups.suspectNode(peer.node());
      }
      router.suspectShard(peer);
    }
  }

  /** Serves an authorized request for any key of the site, and calls {@code callback} once. */
  public void submit(Request request, Caller caller, Consumer<Response> callback) {
    router.submit(request, caller, callback);
  }

  /** Returns whether the shard has joined its site and can serve requests. */
  public boolean isReady() {
    return groups.isReplicating() && control.isReady() && majorityMonitor.hasMajority();
  }

  /** Returns when the next credential expires, or {@link Long#MAX_VALUE}. */
  public long getNextTokenExpiryMillis() {
    SiteDirectory directory = control.getDirectory();
    return directory.hasLayout()
        ? router
            .getCatalog()
            .getCredentials()
            .getNextExpiryMillis(directory.getLayout(), host.clock().getWallMillis())
        : Long.MAX_VALUE;
  }

  public SiteAvailability getSiteAvailability() {
    return control.getDirectory().getAvailability();
  }

  /** Makes {@code status} part of the site's status document. */
  public void reportHost(HostStatus status) {
    control.reportHost(status);
  }

  public boolean isAwaitingFirstSync() {
    SiteDirectory directory = control.getDirectory();
    return directory.hasLayout() && !directory.getLayout().isOpen();
  }

  /**
   * Returns whether clients should use other nodes, because this shard is slower than its peers.
   */
  public boolean isSlow() {
    return control.isSlow();
  }

  /** Returns the valid credentials of {@code groups}. */
  public List<Credential> listCredentials(Collection<String> groups, long nowMillis) {
    SiteDirectory directory = control.getDirectory();
    return directory.hasLayout()
        ? router.getCatalog().getCredentials().listValid(groups, directory.getLayout(), nowMillis)
        : List.of();
  }

  /** Returns the credential of {@code tokenHash}, unless it is suspended or has expired. */
  public @Nullable Credential findCredential(String tokenHash, long nowMillis) {
    SiteDirectory directory = control.getDirectory();
    return directory.hasLayout()
        ? router
            .getCatalog()
            .getCredentials()
            .findValid(tokenHash, directory.getLayout(), nowMillis)
        : null;
  }

  /**
   * Keeps the site's record of this node's {@code setting} current. One shard of a node calls it.
   */
  public void startRecordingBootstrapSetting(BootstrapSetting setting) {
    router.startRecordingBootstrapSetting(setting);
  }

  /** Returns whether the latest copy of the catalog disables the bootstrap token on this node. */
  public boolean isBootstrapDisabled() {
    SiteDirectory directory = control.getDirectory();
    return directory.hasLayout()
        && router
            .getCatalog()
            .getCredentials()
            .isBootstrapDisabled(directory.getLayout(), host.address().node());
  }

  public boolean hasLayout() {
    return control.getDirectory().hasLayout();
  }

  /** Returns false while the copy of the catalog may be that of an empty or restored disk. */
  public boolean hasReadCatalog() {
    return router.hasReadCatalog();
  }

  /** Returns whether the catalog is recent enough to authorize a request. */
  public boolean isCatalogFresh() {
    return router.isCatalogFresh();
  }

  public boolean hasCatalogExpired() {
    return router.hasCatalogExpired();
  }

  /** Reads the catalog again, and tells {@code callback} whether that succeeded. */
  public void refreshCatalog(Consumer<Boolean> callback) {
    router.refreshCatalog(callback);
  }

  /** See {@link RequestRouter#refreshEpoch}. */
  public void refreshEpoch(Consumer<Boolean> callback) {
    router.refreshEpoch(callback);
  }

  /** See {@link RequestRouter#awaitFreshCatalog}. */
  public void awaitFreshCatalog(Consumer<Boolean> callback) {
    router.awaitFreshCatalog(callback);
  }

  /**
   * Gives up this shard's leaderships before a stop, for at most 2 s, syncs the log, and runs
   * {@code onDone}.
   */
  public void handOffLeaderships(Runnable onDone) {
    control.handOffLeaderships(() -> groups.prepareStop(onDone));
  }

  public ShardStatistics getStatistics() {
    return new ShardStatistics(
        Maps.toMap(List.of(WorkClass.values()), work::getWorkNanos),
        work.getShare(),
        groups.countApplicableEntries(),
        groups.getLoggedEntryCount(),
        groups.getLostLeadershipCount(),
        groups.listDivergedNodes().size(),
        groups.getGroups().stream()
            .filter(group -> group.isLeader() && group.getId() != GroupHost.CONTROL_GROUP)
            .mapToLong(group -> records.countConflicts(group.getId()))
            .sum(),
        purges.countPartitions(),
        records.getCacheStatistics(),
        router.getBundleStatistics());
  }

  private List<Integer> getNodeIds(int site) {
    return control.getDirectory().getNodeIds(site);
  }

  private Map<Integer, Integer> getRelaySites() {
    return control.getRelaySites();
  }

  private int getActor() {
    SiteDirectory directory = control.getDirectory();
    return directory.hasLayout() ? directory.getLayout().actor() : LocalMessage.NO_ACTOR;
  }

  private void requestCheckpoint(Runnable onDurable) {
    groups.requestCheckpoint(onDurable);
  }

  private boolean isStoreBehind() {
    return groups.isStoreBehind();
  }

  private List<StoppedReplica> stopGroups() {
    return groups.stop();
  }

  private StateMachine<?> createStateMachine(Group<?> group) {
    return group.getId() == GroupHost.CONTROL_GROUP
        ? control.createStateMachine(group)
        : replicas.createStateMachine(group);
  }

  /** Lets the replicas reach the scrubber, which is created after them. */
  private final class ScrubForwarder implements ScrubFindings {
    @Override
    public void onWrongReplica(Group<?> replica) {
      scrubber.repairReplica(replica);
    }

    @Override
    public void onUnresolvedMismatch(int partition) {
      scrubber.reportMismatch(partition);
    }
  }
}
