package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.stream.StreamMessage;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios in which a site's incarnation ends. */
final class SiteRecoveryTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 3, ScriptedCluster.SMALL_BOUNDS);
  private final SimulatedCluster cluster = sites.cluster;
  private final Backups backups = new Backups(cluster, new AdminCalls(cluster));

  @Test
  void bothBranchesOfARollbackAreMerged() {
    List.of("both", "unset-before", "unset-after").forEach(key -> increment(2, key, 1));
    List.of("deleted-before", "deleted-after", "edited").forEach(key -> setStatus(2, key, "new"));
    sites.awaitQuiescence();
    var image = cluster.copySite(2);
    increment(2, "both", 20);
    increment(2, "unset-after", 20);
    sites.update(2, "unset-before", Update.builder().unset("count"));
    sites.delete(2, "deleted-before");
    setStatus(2, "edited", "open");
    sites.awaitQuiescence();

    cluster.restoreSite(2, image);
    sites.isolate(2);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "both", 300);
    increment(2, "unset-before", 300);
    sites.update(2, "unset-after", Update.builder().unset("count"));
    sites.delete(2, "deleted-after");
    setStatus(2, "edited", "closed");
    sites.runSeconds(10);
    sites.heal();
    waitUntilRolledBack(2);
    Map<String, RecordBody> records = salvageAndRejoin(2);

    assertThat(records).containsOnlyKeys("both", "unset-before", "unset-after", "edited");
    assertThat(Stream.of("both", "unset-before", "unset-after").map(key -> getCount(records, key)))
        .containsExactly(321L, 300L, 20L);
    assertThat(records.get("edited").conflicts().get(FieldPath.parse("status")))
        .extracting(RecordBody.Candidate::value)
        .containsExactly(Value.of("closed"), Value.of("open"));
  }

  /**
   * Site 1 has missed everything since the image, so it cannot tell that site 2 was rolled back.
   */
  @ParameterizedTest(name = "seconds={0}")
  @ValueSource(ints = {5, 60})
  void sitesOnDifferentBranchesStopMergingUntilOneRejoins(int secondBranchSeconds) {
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    sites.isolate(1);
    sites.runSeconds(2);
    var image = cluster.copySite(2);
    increment(2, "counted", 20);
    setStatus(2, "first-branch", "open");
    sites.runSeconds(30);
    cluster.restoreSite(2, image);
    sites.heal();
    sites.isolate(0);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 300);
    // These overflow the backlog, so that site 1 also learns terms from a catch-up.
    IntStream.range(0, 100).forEach(index -> setStatus(2, "second-branch" + index, "open"));
    sites.runSeconds(secondBranchSeconds);
    sites.delete(1, "second-branch0");
    increment(1, "counted", 4000);
    increment(0, "counted", 50_000);
    sites.runSeconds(3);
    Map<String, RecordBody> firstSide = sites.scan(0);
    Map<String, RecordBody> secondSide = sites.scan(1);

    sites.heal();
    sites.runSeconds(10);

    assertThat(new SiteOperator(sites, 0).getStatus("peers", 0, "link"))
        .isEqualTo(Value.of("diverged"));
    assertThat(new SiteOperator(sites, 1).getStatus("peers", 0, "link"))
        .isEqualTo(Value.of("diverged"));
    assertThat(sites.scan(0)).isEqualTo(firstSide);
    assertThat(sites.scan(1)).isEqualTo(secondSide);

    List<Backups.Salvage> salvages = List.of(backups.createSalvage(2), backups.createSalvage(1));
    cluster.wipeSite(1);
    cluster.wipeSite(2);
    assertThat(cluster.startNodes()).isTrue();
    backups.rejoin(2, salvages.get(0));
    backups.rejoin(1, salvages.get(1));
    Map<String, RecordBody> records = sites.awaitQuiescence();

    assertThat(getCount(records, "counted")).isEqualTo(54_321);
    assertThat(records)
        .hasSize(101)
        .containsKey("first-branch")
        .doesNotContainKey("second-branch0");
  }

  /** The other sites have only staged the lost write, or admitted it in the epoch of the image. */
  @ParameterizedTest(name = "isAdmitted={0}")
  @ValueSource(booleans = {false, true})
  void rollbackWithinOneEpochIsDetected(boolean isAdmitted) {
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    rollBackIncrementWithinOneEpoch(isAdmitted);
    assertThat(getCount(sites.scan(0), "counted")).isEqualTo(isAdmitted ? 21 : 1);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 300);

    waitUntilRolledBack(2);

    assertThat(getCount(salvageAndRejoin(2), "counted")).isEqualTo(isAdmitted ? 321 : 301);
  }

  /** Site 0 holds seals of the lost branch for the cause's partition, but not for the effect's. */
  @Test
  void sealsOfALostBranchDoNotAdmitAnEffectWithoutItsCause() {
    SimulatedNode causeLeader = findLeader(0, "cause");
    String effect = findKeyOfAnotherLeader(causeLeader);
    sites.isolate(1);
    dropStreams(findLeader(0, effect));
    var image = cluster.copySite(2);
    sites.runSeconds(10);
    cluster.restoreSite(2, image);
    sites.runSeconds(4);
    sites.heal();
    sites.isolate(1);
    dropStreams(causeLeader);
    assertThat(cluster.startNodes()).isTrue();

    setStatus(2, "cause", "open");
    setStatus(2, effect, "open");
    sites.runSeconds(5);

    assertThat(sites.scan(0)).isEmpty();
    sites.heal();
    waitUntilRolledBack(2);
  }

  /** With a delay, the coordinators exchange summaries before the partitions can compare deltas. */
  @ParameterizedTest(name = "streamDelaySeconds={0}")
  @ValueSource(ints = {0, 3})
  void relayDoesNotExtendAStagedBranchWithAnother(int streamDelaySeconds) {
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    sites.isolate(1);
    sites.runSeconds(2);
    rollBackIncrementWithinOneEpoch(/* isAdmitted= */ false);
    sites.isolate(0);
    assertThat(cluster.startNodes()).isTrue();
    IntStream.range(0, 3).forEach(_ -> increment(2, "counted", 100));
    sites.runSeconds(10);

    sites.heal();
    sites.isolate(2);
    cluster.getNodes(0).forEach(this::dropStreams);
    sites.runSeconds(streamDelaySeconds);
    sites.heal();
    sites.isolate(2);
    sites.runSeconds(10);

    assertThat(new SiteOperator(sites, 0).getStatus("peers", 0, "link"))
        .isEqualTo(Value.of("diverged"));
    assertThat(getCount(sites.scan(0), "counted")).isEqualTo(1);
    assertThat(getCount(sites.scan(1), "counted")).isEqualTo(301);
  }

  @Test
  void rejoinNamesTheSitesThatHoldAnotherBranch() {
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    sites.isolate(1);
    sites.runSeconds(2);
    rollBackIncrementWithinOneEpoch(/* isAdmitted= */ false);
    sites.isolate(0);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 300);
    sites.runSeconds(10);
    Backups.Salvage salvage = backups.createSalvage(2);
    cluster.wipeSite(2);
    sites.heal();
    assertThat(cluster.startNodes()).isTrue();

    List<Integer> diverged = backups.findDivergedSites(2, salvage);

    assertThat(diverged).hasSize(1);
    Backups.Salvage secondSalvage = backups.createSalvage(diverged.getFirst());
    cluster.wipeSite(diverged.getFirst());
    assertThat(cluster.startNodes()).isTrue();
    backups.rejoin(2, salvage);
    backups.rejoin(diverged.getFirst(), secondSalvage);
    assertThat(getCount(sites.awaitQuiescence(), "counted")).isEqualTo(301);
  }

  /** The statuses of one partition are lost, and the backlog of the others has overflowed. */
  @Test
  void catchUpDoesNotAdmitTheStagedDeltasOfAnotherBranch() {
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    sites.isolate(1);
    dropControlMessages(2);
    sites.runSeconds(2);
    var image = cluster.copySite(2);
    IntStream.range(0, 5).forEach(_ -> increment(2, "counted", 20));
    sites.runSeconds(5);
    cluster.restoreSite(2, image);
    sites.heal();
    sites.isolate(0);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 300);
    SimulatedNode leader = findLeader(0, "counted");
    String otherKey = findKeyOfAnotherLeader(leader);
    IntStream.range(0, 200).forEach(index -> setStatus(2, otherKey, "x".repeat(500) + index));
    sites.runSeconds(10);

    sites.heal();
    sites.isolate(2);
    dropStreams(leader);
    sites.runSeconds(20);
    assertThat(getCount(sites.scan(0), "counted")).isEqualTo(1);
    sites.heal();
    sites.isolate(2);
    sites.runSeconds(10);

    assertThat(new SiteOperator(sites, 0).getStatus("peers", 0, "link"))
        .isEqualTo(Value.of("diverged"));
    assertThat(getCount(sites.scan(0), "counted")).isEqualTo(1);
    assertThat(getCount(sites.scan(1), "counted")).isEqualTo(301);
  }

  /** Site 0 catches up with the lost branch in site 1, while site 2 streams beyond the pin. */
  @Test
  void catchUpDoesNotAdmitAnotherBranchFromBeyondItsPin() {
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    sites.isolate(0);
    sites.runSeconds(2);
    var image = cluster.copySite(2);
    overflowBacklog(100, 10);
    sites.runSeconds(120);
    cluster.restoreSite(2, image);
    sites.isolate(2);
    assertThat(cluster.startNodes()).isTrue();
    overflowBacklog(90, 10_000);
    sites.runSeconds(5);

    connectOnlyThroughFirstSite();
    dropRows();
    sites.runSeconds(5);
    IntStream.range(0, 20).forEach(_ -> increment(2, "counted", 10_000));
    sites.runSeconds(2);
    connectOnlyThroughFirstSite();
    sites.runSeconds(20);

    assertThat(getCount(sites.scan(0), "counted")).isEqualTo(1001);
    sites.heal();
    waitUntilRolledBack(2);
    assertThat(getCount(salvageAndRejoin(2), "counted")).isEqualTo(1_101_001);
  }

  /** Only site 0 has received the lost branch, beyond the gap that its catch-up fills. */
  @Test
  void rollbackDuringACatchUpDoesNotJoinTwoBranchesBeyondItsPin() {
    sites.isolate(0);
    overflowBacklog(100, 10);
    sites.runSeconds(10);
    sites.heal();
    sites.isolate(2);
    dropRows();
    sites.runSeconds(5);
    connectOnlyThroughFirstSite();
    dropRows();
    sites.runSeconds(5);
    var image = cluster.copySite(2);
    IntStream.range(0, 5).forEach(_ -> increment(2, "counted", 1));
    sites.runSeconds(2);
    cluster.restoreSite(2, image);
    sites.isolate(2);
    assertThat(cluster.startNodes()).isTrue();
    // The new branch's epochs pass those that site 0 has seals for.
    sites.runSeconds(40);
    setStatus(2, "counted", "cause");
    connectOnlyThroughFirstSite();
    dropRows();
    sites.runSeconds(5);
    IntStream.range(0, 20).forEach(_ -> increment(2, "counted", 10_000));
    sites.runSeconds(2);

    // After the catch-up, the first status would race with the admission of both branches.
    assertThat(new SiteOperator(sites, 2).getStatus("state")).isEqualTo(Value.of("rolled_back"));
    connectOnlyThroughFirstSite();
    sites.runSeconds(20);

    assertThat(getCount(sites.scan(0), "counted")).isIn(1000L, 1005L);
    sites.heal();
    waitUntilRolledBack(2);
    assertThat(getCount(salvageAndRejoin(2), "counted")).isIn(201_000L, 201_005L);
  }

  @Test
  void counterRunsOfALostMajorityAreSplitAtTheLastAdmittedIncrement() {
    List.of("kept", "unset-here", "unset-elsewhere").forEach(key -> increment(2, key, 1));
    sites.awaitQuiescence();
    sites.isolate(2);
    List.of("kept", "unset-here", "unset-elsewhere").forEach(key -> increment(2, key, 20));
    sites.update(2, "unset-here", Update.builder().unset("count"));
    increment(2, "unset-here", 300);
    sites.update(0, "unset-elsewhere", Update.builder().unset("count"));
    sites.runSeconds(1);
    cluster.getNodes(2).subList(0, 2).forEach(SimulatedNode::wipe);
    sites.heal();

    Map<String, RecordBody> records = salvageAndRejoin(2);

    assertThat(
            Stream.of("kept", "unset-here", "unset-elsewhere").map(key -> getCount(records, key)))
        .containsExactly(21L, 300L, 20L);
  }

  @Test
  void retiredSiteThatReturnsRejoinsWithExactlyItsUnobservedIncrements() {
    List<String> keys = List.of("kept", "unset", "deleted", "unset-twice");
    keys.forEach(key -> increment(2, key, 1));
    sites.awaitQuiescence();
    sites.isolate(2);
    keys.forEach(key -> increment(2, key, 20));
    sites.update(2, "unset-twice", Update.builder().unset("count"));
    increment(2, "unset-twice", 300);
    sites.update(1, "unset-twice", Update.builder().unset("count"));
    sites.delete(1, "deleted");
    sites.update(0, "unset", Update.builder().unset("count"));
    sites.runSeconds(3);
    retire(2);
    sites.runSeconds(10);

    sites.heal();
    waitUntilRolledBack(2);
    assertThat(getCount(sites.scan(0), "kept")).isEqualTo(1);
    Map<String, RecordBody> records = salvageAndRejoin(2);

    assertThat(getCount(records, "kept")).isEqualTo(21);
    assertThat(getCount(records, "unset")).isEqualTo(20);
    assertThat(getCount(records, "deleted")).isEqualTo(20);
    assertThat(getCount(records, "unset-twice")).isEqualTo(300);
  }

  @ParameterizedTest(name = "restartsSurvivor={0}")
  @ValueSource(booleans = {false, true})
  void salvageOfADeposedLeaderKeepsWhatItsSuccessorCommitted(boolean restartsSurvivor) {
    increment(2, "counted", 1);
    sites.isolate(2);
    SimulatedNode leader = findLeader(2, "counted");
    dropRaftMessages((_, to) -> leader.hasAddress(to));

    deposeDuringIncrement(leader);
    if (restartsSurvivor) {
      leader.crash();
      leader.start();
    }

    assertThat(getCount(salvageAndRejoin(2), "counted")).isEqualTo(21);
  }

  @ParameterizedTest(name = "isFirstWrite={0}")
  @ValueSource(booleans = {false, true})
  void salvageOfADeposedLeaderDropsWhatItsSuccessorReplaced(boolean isFirstWrite) {
    increment(isFirstWrite ? 0 : 2, "counted", 1);
    sites.awaitQuiescence();
    SimulatedNode leader = findLeader(2, "counted");
    dropRaftMessages((from, _) -> leader.hasAddress(from));

    deposeDuringIncrement(leader);

    Map<String, RecordBody> records = salvageAndRejoin(2);
    assertThat(getCount(records, "counted")).isEqualTo(21);
    assertThat(records.get("counted").fields().get("new_count")).isEqualTo(Value.of(20));
  }

  /**
   * After its pause, the leader logs the admission of a catch-up that only its successor staged.
   */
  @Test
  void salvageOfADeposedLeaderEndsBeforeAnEntryThatCannotCommit() {
    increment(2, "counted", 1);
    sites.isolate(2);
    IntStream.range(0, 200).forEach(index -> setStatus(0, "k" + index, "open"));
    increment(2, "counted", 20);
    sites.runSeconds(5);
    SimulatedNode leader = findLeader(2, "counted");
    leader.setPaused(true);
    dropRaftMessages((_, to) -> leader.hasAddress(to));
    sites.runSeconds(3);
    sites.heal();
    dropRaftMessages((_, to) -> leader.hasAddress(to));
    sites.runSeconds(15);
    leader.setPaused(false);
    sites.runSeconds(1);
    cluster.getNodes(2).stream().filter(node -> !node.equals(leader)).forEach(SimulatedNode::wipe);
    sites.heal();

    Map<String, RecordBody> records = salvageAndRejoin(2);

    assertThat(records).hasSize(201);
    assertThat(getCount(records, "counted")).isEqualTo(21);
  }

  @ParameterizedTest(name = "writeCount={0}")
  @ValueSource(ints = {0, 5, 20, 100})
  void feedCursorFromTheLostBranchOfARollbackExpires(int writeCount) {
    increment(2, "counted", 1);
    byte[] commonCursor = drainFeed(null);
    var image = cluster.copySite(2);
    IntStream.range(0, 21).forEach(_ -> increment(2, "counted", 1));
    byte[] lostCursor = drainFeed(commonCursor);
    cluster.restoreSite(2, image);
    assertThat(cluster.startNodes()).isTrue();
    IntStream.range(0, writeCount).forEach(_ -> increment(2, "counted", 1));

    assertThat(readChanges(lostCursor))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    assertThat(((Response.ChangePage) readChanges(commonCursor)).changes())
        .hasSize(Math.min(writeCount, 1));
  }

  @Test
  void retirementDropsStagedDeltasAndFloors() {
    int retiredActor =
        Integer.parseInt(new SiteOperator(sites, 2).getStatus("incarnation").asString(), 16);
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    dropControlMessages(2);
    sites.runSeconds(2);
    setStatus(2, "erased", "open");
    sites.runSeconds(3);
    cluster.wipeSite(2);
    sites.delete(0, "counted");
    sites.call(0, new Request.EraseRecord(ScriptedCluster.TABLE, "erased", null));
    sites.runSeconds(40);
    var operator = new SiteOperator(sites, 1);
    Map<String, ?> erased = Map.of("table", ScriptedCluster.TABLE, "key", "erased");
    assertThat(operator.execute("erasure.status", erased))
        .containsEntry("state", Value.of("purging"));

    retire(2);

    operator.waitUntil(
        site -> site.execute("erasure.status", erased).get("state").equals(Value.of("purged")));
    operator.waitUntil(site -> site.getStatus("partitions", "backlog_bytes").asLong() == 0);
    // A seal of the dropped epochs would make a site that still has their deltas seem diverged.
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.site() == 1 && message instanceof StreamMessage.Status status) {
                assertThat(status.sealedEpochs().get(retiredActor))
                    .isLessThanOrEqualTo(status.admittedEpochs().get(retiredActor));
              }
            });
    sites.heal();
    assertThat(cluster.startNodes()).isTrue();
    assertThat(sites.awaitQuiescence()).isEmpty();
  }

  @Test
  void restartUndoesTheStopOfASalvage() {
    increment(2, "counted", 1);
    backups.createSalvage(2);
    assertThat(sites.call(2, new Request.Get(ScriptedCluster.TABLE, "counted", null)))
        .isInstanceOf(Response.Failure.class);

    cluster.getNodes(2).forEach(SimulatedNode::crash);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 20);

    assertThat(getCount(sites.awaitQuiescence(), "counted")).isEqualTo(21);
  }

  @ParameterizedTest
  @EnumSource(SiteOperations.Kind.class)
  void operationUnderLoadAndFaultsBreaksNoInvariant(SiteOperations.Kind kind) {
    var simulation =
        new Simulation(
            new SimulatedCluster(1, ClusterSettings.of(3, 3, 2, 1, ScriptedCluster.SMALL_BOUNDS)));
    simulation.start();
    simulation.runOperation(kind, Duration.ofSeconds(10));
    assertThat(simulation.checkConvergence()).isNotEmpty();
  }

  private Map<String, RecordBody> salvageAndRejoin(int site) {
    Backups.Salvage salvage = backups.createSalvage(site);
    cluster.wipeSite(site);
    assertThat(cluster.startNodes()).isTrue();
    backups.rejoin(site, salvage);
    return sites.awaitQuiescence();
  }

  /** No other site learns of an epoch that began after the image of site 2. */
  private void rollBackIncrementWithinOneEpoch(boolean isAdmitted) {
    var operator = new SiteOperator(sites, 2);
    Value epoch = operator.getStatus("epoch");
    if (!isAdmitted) {
      dropControlMessages(2);
    }
    operator.waitUntil(site -> !site.getStatus("epoch").equals(epoch));
    dropControlMessages(2);
    var image = cluster.copySite(2);
    increment(2, "counted", 20);
    sites.runSeconds(5);
    cluster.restoreSite(2, image);
    sites.heal();
  }

  private void overflowBacklog(int writeCount, long amount) {
    for (int index = 0; index < writeCount; index++) {
      sites.update(
          2,
          "counted",
          Update.builder().increment("count", amount).set("note", "x".repeat(500) + index));
    }
  }

  private void connectOnlyThroughFirstSite() {
    sites.heal();
    cluster.getNetwork().cut((from, to) -> from.site() + to.site() == 3);
  }

  /** Stalls the catch-up of site 0, but not in the partition of the key {@code counted}. */
  private void dropRows() {
    SimulatedNode leader = findLeader(0, "counted");
    cluster.getNetwork().drop(Traffic.CATCH_UP_ROWS, (_, to) -> !leader.hasAddress(to));
  }

  private void dropRaftMessages(BiPredicate<Address, Address> filter) {
    cluster.getNetwork().drop(Traffic.RAFT, filter);
  }

  private void dropStreams(SimulatedNode node) {
    cluster
        .getNetwork()
        .drop(Traffic.STREAMS, (from, to) -> node.hasAddress(from) || node.hasAddress(to));
  }

  private void dropControlMessages(int site) {
    cluster
        .getNetwork()
        .drop(Traffic.CONTROL, (from, to) -> from.site() == site && to.site() != site);
  }

  private SimulatedNode findLeader(int site, String key) {
    var topology = (Topology) sites.call(site, new Request.GetTopology());
    int partition =
        Partitioner.getPartition(
            ScriptedCluster.TABLE, key, cluster.getSettings().partitionCount());
    return cluster.getNodes(site).get(topology.leaderNodeIds()[partition]);
  }

  private String findKeyOfAnotherLeader(SimulatedNode leader) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "effect" + index)
        .filter(key -> !findLeader(leader.getSite(), key).equals(leader))
        .findFirst()
        .orElseThrow();
  }

  /** A successor acknowledges the retry of the increment, and then only {@code leader} survives. */
  private void deposeDuringIncrement(SimulatedNode leader) {
    Update update = Update.builder().increment("count", 20).increment("new_count", 20).build();
    var request =
        new Request.UpdateRecord(ScriptedCluster.TABLE, "counted", update, IdempotencyKey.of("w"));
    leader.submit(request, _ -> {});
    sites.runSeconds(0.05);
    cluster.getNetwork().cut((from, to) -> leader.hasAddress(from) != leader.hasAddress(to));
    sites.runSeconds(3);
    List<SimulatedNode> others = new ArrayList<>(cluster.getNodes(leader.getSite()));
    others.remove(leader);
    assertThat(cluster.call(others.getFirst(), request)).isInstanceOf(Response.Written.class);
    sites.runSeconds(5);
    others.forEach(SimulatedNode::wipe);
    sites.heal();
  }

  private byte[] drainFeed(byte[] cursor) {
    var page = (Response.ChangePage) readChanges(cursor);
    return page.changes().isEmpty() ? page.cursor() : drainFeed(page.cursor());
  }

  private Response readChanges(byte[] cursor) {
    return sites.call(2, new Request.ReadChanges(ScriptedCluster.TABLE, 1000, cursor, 0));
  }

  private void retire(int site) {
    for (int survivor = 0; survivor < site; survivor++) {
      var operator = new SiteOperator(sites, survivor);
      Value actors = operator.execute("site.describe", Map.of("name", "site" + site)).get("actors");
      operator.execute("site.retire", Map.of("name", "site" + site, "actors", actors));
    }
  }

  private void waitUntilRolledBack(int site) {
    new SiteOperator(sites, site)
        .waitUntil(operator -> operator.getStatus("state").equals(Value.of("rolled_back")));
  }

  private void increment(int site, String key, long amount) {
    sites.update(site, key, Update.builder().increment("count", amount));
  }

  private void setStatus(int site, String key, String status) {
    sites.update(site, key, Update.builder().set("status", status));
  }

  private static long getCount(Map<String, RecordBody> records, String key) {
    return records.get(key).fields().get("count").asLong();
  }
}
