package io.curie.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.EndedActors;
import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.LayoutVersion;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteEpochs;
import io.curie.control.api.SiteLayout;
import io.curie.crdt.VersionVector;
import io.curie.partition.Partition;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.records.RecordStore;
import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Environment;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.runtime.Scheduler;
import io.curie.runtime.Tuning;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.RequestMessage;
import io.curie.shard.rpc.RequestMessageCodec;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Real routers and stores over {@link FakeGroup}s, on a seeded network and in simulated time. */
final class FakeSite implements Clock, EpochService, SiteDirectory {
  static final int ACTOR = 1;
  static final String TABLE = "cases";

  final Scheduler scheduler = new Scheduler(this);
  final Random random;
  final ClusterConfig cluster;
  final List<FakeGroup> groups = new ArrayList<>();
  final Set<Integer> stoppedNodes = new HashSet<>();

  /** Pairs of node and partition whose replica cannot be read. */
  final Set<List<Integer>> damagedReplicas = new HashSet<>();

  /** Pairs of source and destination node whose messages are lost. */
  final Set<List<Integer>> cutLinks = new HashSet<>();

  /** Added to the latency of what a node sends. */
  final Map<Integer, Duration> sendDelaysByNode = new HashMap<>();

  /** What each node sends to other nodes in place of a record. */
  final Map<Integer, ReplicaReply> getRepliesByNode = new HashMap<>();

  /** Replaces the pages that a node sends to other nodes. */
  final Map<Integer, ReplicaReply> pageRepliesByNode = new HashMap<>();

  CoordinatorTermMark.Match termMatch = CoordinatorTermMark.Match.SAME_BRANCH;
  Duration minLatency = Duration.ZERO;
  double lossProbability;
  double duplicateProbability;
  double leadershipLossProbability;
  boolean areLogsFull;
  boolean areEpochsPaused;
  List<ShardWeight> reducedWeights = List.of();
  int heartbeatCount;

  /** Whether scans of partition 0 wait, without a refusal. */
  boolean isSystemPartitionStalled;

  /** Whether every key may have a pending change, as during a full sync. */
  boolean areAllKeysStaged;

  /** The shards know only version 1. */
  long committedLayoutVersion = 1;

  VersionVector remoteEpochs = VersionVector.EMPTY;

  /** The calls other than periodic polls. */
  int callCount;

  /** The tasks that stores have run in place of a background thread. */
  int storeTaskCount;

  /** How long each of those takes, or null for no time. */
  Duration storeTaskDuration;

  int holdAccessCount;
  int recordReadCount;
  int proposalCount;
  int maxProposalCount = Integer.MAX_VALUE;

  private final SiteLayout layout;
  private final Map<Address, RequestRouter> routers = new HashMap<>();
  private final Map<Address, MemoryStorage> storages = new HashMap<>();
  private final Map<Address, Store> stores = new HashMap<>();
  private final Map<Address, RecordStore> recordStores = new HashMap<>();
  private final List<Consumer<Epoch>> listeners = new ArrayList<>();
  private long epochNumber = 1;
  private long catalogEpoch;
  private long nowNanos;

  /** Starts a site that has the table {@link #TABLE}. */
  FakeSite(int nodeCount, int shardCount, int partitionCount, long seed) {
    random = new Random(seed);
    List<ClusterConfig.Node> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(id -> new ClusterConfig.Node(id, "", "", ""))
            .toList();
    var sites =
        List.of(new ClusterConfig.Site("east", nodes), new ClusterConfig.Site("west", nodes));
    byte[] secret = new byte[32];
    random.nextBytes(secret);
    cluster = new ClusterConfig(sites, partitionCount, shardCount, secret);
    for (int partition = 0; partition < partitionCount; partition++) {
      int first = partition / shardCount;
      List<Integer> replicas =
          IntStream.range(first, first + 3).mapToObj(node -> node % nodeCount).toList();
      groups.add(new FakeGroup(this, partition, replicas));
    }
    List<List<Integer>> placement = groups.stream().map(group -> group.nodes).toList();
    var register =
        new SiteLayout.RegisterConfig(
            1, IntStream.range(0, nodeCount < 5 ? 3 : 5).boxed().toList());
    layout =
        new SiteLayout(
            ACTOR,
            1,
            true,
            SiteLayout.SyncState.SYNCED,
            false,
            false,
            false,
            List.of(nodes, nodes),
            List.of(),
            EndedActors.EMPTY,
            List.of(),
            register.members(),
            placement,
            List.of(),
            register,
            List.of(FormatVersion.CURRENT, FormatVersion.CURRENT),
            List.of());
    IntStream.range(0, nodeCount).forEach(this::startRouters);
    scheduler.repeat(Duration.ofMillis(20), this::endEpoch);
    execute(new Request.PutTable(TABLE, false), Response.Done.class);
  }

  /** Creates the routers of {@code node}, on its existing stores if it has any. */
  void startRouters(int node) {
    for (int shard = 0; shard < cluster.shardCount(); shard++) {
      var address = new Address(0, node, shard);
      MemoryStorage storage = storages.computeIfAbsent(address, _ -> new MemoryStorage());
      Store store = stores.computeIfAbsent(address, _ -> storage.openStore(this::runStoreTask));
      RecordStore records =
          recordStores.computeIfAbsent(address, _ -> new RecordStore(store, 1 << 20));
      Partition[] replicas = new Partition[groups.size()];
      for (int partition = shard; partition < groups.size(); partition += cluster.shardCount()) {
        FakeGroup group = groups.get(partition);
        replicas[partition] = group.nodes.contains(node) ? group.new Replica(node) : null;
      }
      var environment =
          new Environment(
              address, cluster, Tuning.DEFAULT, this, scheduler, random, new FakeNetwork(address));
      var router =
          new RequestRouter(
              environment,
              new WorkScheduler(this, scheduler, () -> false),
              store,
              store::checkpoint,
              records,
              partition -> replicas[partition],
              (partitions, listener) -> {
                var groupIds = (BitSet) partitions.clone();
                scheduler.defer(() -> listener.onRoundEnded(1, groupIds, new BitSet()));
              },
              /* maintenance= */ null,
              /* snapshots= */ null,
              this,
              this,
              (admin, callback) -> callback.accept(new Response.Admin(answerAdmin(admin))));
      routers.put(address, router);
      router.start(_ -> {});
    }
  }

  /** Restarts {@code node} from its last checkpoints, or from empty disks if {@code isWiped}. */
  void crashNode(int node, boolean isWiped) {
    storages.keySet().removeIf(address -> isWiped && address.node() == node);
    stores.keySet().removeIf(address -> address.node() == node);
    recordStores.keySet().removeIf(address -> address.node() == node);
    startRouters(node);
  }

  RequestRouter getRouter(int node) {
    return routers.get(new Address(0, node, random.nextInt(cluster.shardCount())));
  }

  RecordStore getRecords(int node, int partition) {
    return recordStores.get(new Address(0, node, cluster.getShardIndex(partition)));
  }

  int getPartition(String key) {
    return Partitioner.getPartition(TABLE, key, groups.size());
  }

  int pickLiveNode() {
    int[] liveNodes = IntStream.range(0, layout.nodes().size()).filter(this::isLive).toArray();
    return liveNodes[random.nextInt(liveNodes.length)];
  }

  /** Returns a list that will receive the response. */
  List<Response> submit(int node, Request request) {
    List<Response> responses = new ArrayList<>();
    getRouter(node).submit(request, LocalCaller.NODE, responses::add);
    return responses;
  }

  Response execute(int node, Request request) {
    List<Response> responses = submit(node, request);
    runUntil(() -> !responses.isEmpty());
    assertThat(responses).hasSize(1);
    return responses.getFirst();
  }

  <R extends Response> R execute(Request request, Class<R> responseType) {
    Response response = execute(pickLiveNode(), request);
    assertThat(response).isInstanceOf(responseType);
    return responseType.cast(response);
  }

  ErrorCode executeFailing(Request request) {
    return execute(request, Response.Failure.class).code();
  }

  Response.Written update(String key, Update.Builder update) {
    return execute(
        new Request.UpdateRecord(TABLE, key, update.build(), null), Response.Written.class);
  }

  Response.Found get(String key) {
    return execute(new Request.Get(TABLE, key, null), Response.Found.class);
  }

  void putIndex(String name, String... fields) {
    execute(
        new Request.PutIndex(TABLE, name, FieldPath.parseAll(List.of(fields))),
        Response.Done.class);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = nowNanos + Duration.ofMinutes(2).toNanos();
    for (long nextNanos = scheduler.runTasks();
        !condition.getAsBoolean();
        nextNanos = scheduler.runTasks()) {
      assertThat(nowNanos).as("simulated time").isLessThan(deadlineNanos);
      nowNanos = nextNanos;
    }
  }

  /** Stands for a coordinator whose peers have all of its epochs. */
  private Value answerAdmin(Request.Admin admin) {
    if (admin.findOperation() == AdminOperation.LAYOUT_GET_VERSION) {
      return Value.from(Map.of(LayoutVersion.FIELD, committedLayoutVersion));
    }
    VersionVector epochs = VersionVector.EMPTY.with(0, 1);
    return admin.findOperation() == AdminOperation.SITE_GET_EPOCHS
        ? new SiteEpochs(epochs, epochs, epochs).toValue()
        : admin.arguments();
  }

  void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    runUntil(() -> nowNanos >= endNanos);
  }

  /** Advances the clock without running any task. */
  void pauseFor(Duration duration) {
    nowNanos += duration.toNanos();
  }

  void runAfterLatency(Runnable task) {
    scheduler.schedule(minLatency.plusNanos(random.nextLong(2_000_000)), task);
  }

  boolean isLive(int node) {
    return !stoppedNodes.contains(node);
  }

  boolean losesLeadership() {
    return random.nextDouble() < leadershipLossProbability;
  }

  private void runStoreTask(Runnable task) {
    storeTaskCount++;
    if (storeTaskDuration == null) {
      task.run();
    } else {
      scheduler.schedule(storeTaskDuration, task);
    }
  }

  /** Starts an unannounced epoch that admits {@code epochs} with a change of the system table. */
  void admitCatalogChange(VersionVector epochs) {
    remoteEpochs = epochs;
    catalogEpoch = ++epochNumber;
  }

  private void endEpoch() {
    epochNumber += areEpochsPaused ? 0 : 1;
    Epoch epoch = getLatestEpoch();
    listeners.forEach(listener -> listener.accept(epoch));
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public Epoch getLatestEpoch() {
    VersionVector vector = remoteEpochs.with(ACTOR, epochNumber);
    return new Epoch(
        epochNumber, ACTOR, vector, List.of(), null, List.of(), List.of(0L, 1234L), catalogEpoch);
  }

  @Override
  public void readCurrentEpoch(Consumer<Epoch> callback) {
    runAfterLatency(() -> callback.accept(getLatestEpoch()));
  }

  @Override
  public CoordinatorTermMark.Match matchTermMark(CoordinatorTermMark mark) {
    return termMatch;
  }

  @Override
  public boolean hasCoordinator() {
    return true;
  }

  @Override
  public long getReleasedEpoch() {
    return epochNumber;
  }

  @Override
  public void addReleaseListener(Runnable listener) {}

  @Override
  public void addListener(Consumer<Epoch> listener) {
    listeners.add(listener);
  }

  @Override
  public void reportProgress(PartitionProgress progress) {
    throw new AssertionError("routers report no progress");
  }

  @Override
  public boolean hasLayout() {
    return true;
  }

  @Override
  public SiteLayout getLayout() {
    return layout;
  }

  /** Returns the preferred leader even if it is stopped, as a stale directory would. */
  @Override
  public int getLeaderNode(int partition) {
    return layout.getReplicas(partition).getFirst();
  }

  @Override
  public List<ShardWeight> listReducedWeights() {
    return reducedWeights;
  }

  @Override
  public boolean mayStreamWith(int actor, boolean isStreamActive) {
    return true;
  }

  @Override
  public List<Integer> getNodeIds(int site) {
    return layout.nodes().stream().map(ClusterConfig.Node::id).toList();
  }

  /** Passes every message through its codec. A duplicate may be seconds late. */
  private final class FakeNetwork implements Network {
    private final Address source;

    FakeNetwork(Address source) {
      this.source = source;
    }

    @Override
    public void send(Address destination, Message message) {
      if (message instanceof RequestMessage.Call call
          && !(call.request() instanceof ReplicaRequest.ReadCatalog)
          && !(call.request() instanceof ReplicaRequest.ReadCatalogCopy)
          && !(call.request() instanceof ReplicaRequest.ReportQueryLoad)) {
        callCount++;
      }
      heartbeatCount += message instanceof RequestMessage.Running ? 1 : 0;
      var writer = new ByteWriter();
      RequestMessageCodec.encode(replaceReply((RequestMessage) message), writer);
      if (!isLive(source.node())
          || cutLinks.contains(List.of(source.node(), destination.node()))
          || random.nextDouble() < lossProbability) {
        return;
      }
      Runnable delivery = () -> deliver(destination, writer.toByteArray());
      Duration sendDelay = sendDelaysByNode.get(source.node());
      runAfterLatency(sendDelay == null ? delivery : () -> scheduler.schedule(sendDelay, delivery));
      if (random.nextDouble() < duplicateProbability) {
        Duration delay = Duration.ofMillis(random.nextLong(8000));
        scheduler.schedule(delay, () -> deliver(destination, writer.toByteArray()));
      }
    }

    private RequestMessage replaceReply(RequestMessage message) {
      if (!(message instanceof RequestMessage.Reply(long id, long epoch, ReplicaReply reply))) {
        return message;
      }
      Map<Integer, ReplicaReply> replacements =
          switch (reply) {
            case ReplicaReply.Found _ -> getRepliesByNode;
            case ReplicaReply.Page _ -> pageRepliesByNode;
            default -> Map.of();
          };
      return new RequestMessage.Reply(id, epoch, replacements.getOrDefault(source.node(), reply));
    }

    private void deliver(Address destination, byte[] bytes) {
      var reader = new ByteReader(bytes);
      RequestMessage message = RequestMessageCodec.decode(reader);
      assertThat(reader.remaining()).isZero();
      if (isLive(destination.node())) {
        routers.get(destination).receive(source, message);
      }
    }

    @Override
    public void setEndpoint(int site, int node, String endpoint) {
      throw new AssertionError("routers set no endpoints");
    }
  }

  @Override
  public SiteAvailability getAvailability() {
    return SiteAvailability.READY;
  }

  @Override
  public BitSet getUnavailablePartitions() {
    return new BitSet();
  }

  @Override
  public boolean lacksControlMajority() {
    return false;
  }
}
