package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rollbacks to block-level images, which keep the identity of the machine and of its files. */
final class UndetectedRollbackTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
  private final SimulatedCluster cluster = sites.cluster;
  private final String key = sites.findKey(1);

  @Test
  @ExpectedToFail("without a reboot, the files are those of a node that crashed earlier")
  void imageThatIsRestoredWithoutARebootFormsNoMajority() {
    replaceNodeByItsImage();

    assertThat(sites.call(0, new Request.Get(TABLE, key, null)))
        .isInstanceOf(Response.Failure.class);
    assertThat(setStatus(key, "other")).isInstanceOf(Response.Failure.class);
  }

  @Test
  void majorityWithAnImageDivergesFromTheWitness() {
    replaceNodeByItsImage();
    setStatus(key, "other");

    cluster.getNodes(0).getFirst().start();
    sites.runSeconds(10);
    assertThat(listDivergedFlags()).containsExactly(true, false, false);
  }

  @ParameterizedTest(name = "secondsBeforeCrash={0}")
  @ValueSource(ints = {0, 2})
  void imageOrCloneThatStartsUnconfirmedLosesNoWrite(int secondsBeforeCrash) {
    replaceNodeByItsImage(secondsBeforeCrash, SimulatedNode::startUnconfirmed);

    assertThat(sites.call(0, new Request.Get(TABLE, key, null)))
        .isInstanceOf(Response.Failure.class);
    assertThat(setStatus(key, "other")).isInstanceOf(Response.Failure.class);

    cluster.getNodes(0).getFirst().start();
    sites.runSeconds(10);
    assertThat(sites.get(0, key).fields().get("status")).isEqualTo(Value.of("new"));
    assertThat(listDivergedFlags()).containsOnly(false);
  }

  @Test
  void siteReturnsAfterAllItsNodesStartUnconfirmed() {
    setStatus(key, "kept");
    cluster.getNodes(0).forEach(SimulatedNode::crash);

    cluster.getNodes(0).forEach(SimulatedNode::startUnconfirmed);
    sites.runSeconds(10);

    assertThat(sites.get(0, key).fields().get("status")).isEqualTo(Value.of("kept"));
  }

  @ParameterizedTest(name = "delaySeconds={0}")
  @ValueSource(ints = {0, 3})
  void versionThatSawALostWriteOfAnotherPartitionIsRefused(int delaySeconds) {
    verifyVersionIsRefused(delaySeconds);
  }

  @Test
  void chainOfReadsPassesOnARecentWrite() {
    List<String> otherKeys = List.of(sites.findKey(2), sites.findKey(3));
    otherKeys.forEach(otherKey -> setStatus(otherKey, "old"));
    var image = cluster.copySite(0);
    byte[] version = ((Response.Written) setStatus(key, "lost")).version();
    for (int index = 0; index < 6; index++) {
      version = readVersionAfter(otherKeys.get(index % 2), version);
    }

    cluster.getNodes(0).forEach(SimulatedNode::crash);
    assertThat(cluster.startNodes()).isTrue();
    sites.runSeconds(3);
    assertThat(readVersionAfter(otherKeys.getLast(), version)).hasSizeLessThan(version.length);

    cluster.restoreSite(0, image);
    verifyRestartedSiteRefuses(version);
  }

  private byte[] readVersionAfter(String recordKey, byte[] version) {
    var request = new Request.After(List.of(version), new Request.Get(TABLE, recordKey, null));
    return ((Response.Found) sites.call(0, request)).record().version();
  }

  @Test
  void readWithoutAVersionInTheEpochOfTheImageDoesNotRecordALostWrite() {
    String otherKey = sites.findKey(2);
    setStatus(otherKey, "old");
    var get = new Request.Get(TABLE, otherKey, null);
    var image = cluster.copySite(0);
    byte[] earlier = ((Response.Found) sites.call(0, get)).record().version();
    byte[] written = ((Response.Written) setStatus(key, "lost")).version();
    byte[] later = ((Response.Found) sites.call(0, get)).record().version();
    assertThat(later).isEqualTo(earlier);

    cluster.restoreSite(0, image);

    verifyRestartedSiteRefuses(written);
    assertThat(sites.call(0, new Request.After(List.of(later), get)))
        .isInstanceOf(Response.Found.class);
    assertThat(sites.call(0, new Request.After(List.of(later, written), get)))
        .isInstanceOf(Response.Failure.class);
  }

  @ParameterizedTest(name = "isRetried={0}")
  @ValueSource(booleans = {false, true})
  void lostBatchThatOnlyChecksItsHomeIsRefused(boolean isRetried) {
    var script = new BatchScript(sites, 2);
    script.keys.forEach(each -> setStatus(each, "old"));
    Function<String, Request> createBatch =
        id ->
            BatchScript.createBatch(
                id,
                List.of(
                    BatchScript.createUpdate(
                        script.keys.getFirst(), Update.builder().require(Requirement.EXISTS)),
                    BatchScript.createUpdate(
                        script.keys.getLast(), Update.builder().set("status", id))));
    sites.call(0, createBatch.apply("kept"));
    var image = cluster.copySite(0);
    Response response = sites.call(0, createBatch.apply("lost"));
    if (isRetried) {
      response = sites.call(0, createBatch.apply("lost"));
    }
    var written = (Response.Written) ((Response.BulkResults) response).results().getLast();

    cluster.restoreSite(0, image);

    verifyRestartedSiteRefuses(written.version());
  }

  @Test
  void versionsOfDroppedTermsAreStillToldApart() {
    byte[] kept = ((Response.Written) setStatus(key, "kept")).version();
    byte[] lost = verifyVersionIsRefused(/* delaySeconds= */ 3);
    for (int round = 0; round < 70; round++) {
      cluster.getNodes(0).forEach(SimulatedNode::crash);
      assertThat(cluster.startNodes()).isTrue();
      sites.runSeconds(0.2);
    }

    verifyRestartedSiteRefuses(lost);
    assertThat(sites.call(0, new Request.After(List.of(kept), new Request.Get(TABLE, key, null))))
        .isInstanceOf(Response.Found.class);
  }

  @Test
  void versionSurvivesARestartOfItsSite() {
    setStatus(key, "kept");
    byte[] version =
        ((Response.Found) sites.call(0, new Request.Get(TABLE, key, null))).record().version();
    for (int round = 0; round < 2; round++) {
      cluster.getNodes(0).forEach(SimulatedNode::crash);
      assertThat(cluster.startNodes()).isTrue();

      assertThat(
              sites.call(0, new Request.After(List.of(version), new Request.Get(TABLE, key, null))))
          .isInstanceOf(Response.Found.class);
      sites.runSeconds(3);
    }
  }

  private byte[] verifyVersionIsRefused(int delaySeconds) {
    String otherKey = sites.findKey(2);
    setStatus(otherKey, "old");
    var image = cluster.copySite(0);
    byte[] written = ((Response.Written) setStatus(key, "lost")).version();
    sites.runSeconds(delaySeconds);
    byte[] version =
        ((Response.Found)
                sites.call(
                    0, new Request.After(List.of(written), new Request.Get(TABLE, otherKey, null))))
            .record()
            .version();
    cluster.restoreSite(0, image);
    verifyRestartedSiteRefuses(version);
    return version;
  }

  private void verifyRestartedSiteRefuses(byte[] version) {
    cluster.startNodes();
    sites.runSeconds(20);

    assertThat(
            sites.call(0, new Request.After(List.of(version), new Request.Get(TABLE, key, null))))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SITE_BEHIND));
  }

  @ParameterizedTest(name = "restartedNodeIds={0}")
  @ValueSource(strings = {"0", "0 2", "0 1 2"})
  void returnOfTheWitnessLeavesBothSidesSalvageable(String restartedNodeIds) {
    replaceNodeByItsImage();
    for (int index = 0; index < 300; index++) {
      sites.update(0, key, Update.builder().set("visit", index));
    }
    List<SimulatedNode> nodes = cluster.getNodes(0);
    if (!restartedNodeIds.equals("0")) {
      nodes.subList(1, 3).forEach(SimulatedNode::crash);
    }
    Stream.of(restartedNodeIds.split(" ")).forEach(id -> nodes.get(Integer.parseInt(id)).start());
    sites.runSeconds(20);

    var backups = new Backups(cluster, new AdminCalls(cluster));
    List<Backups.Salvage> salvages = backups.createSalvages(0);
    cluster.wipeSite(0);
    assertThat(cluster.startNodes()).isTrue();
    salvages.forEach(salvage -> backups.rejoin(0, salvage));

    assertThat(sites.get(0, key).fields())
        .isEqualTo(Value.from(Map.of("status", "new", "visit", 299)));
  }

  @Test
  void repeatedSalvageSavesAWitnessThatStartedAfterTheFirst() {
    replaceNodeByItsImage();
    var backups = new Backups(cluster, new AdminCalls(cluster));
    assertThat(backups.createSalvages(0)).hasSize(1);

    cluster.getNodes(0).getFirst().start();
    sites.runSeconds(5);

    assertThat(backups.createSalvages(0)).hasSize(2);
  }

  @Test
  @ExpectedToFail("the witness crashed before it had saved the position that it saw")
  void imageThatIsRestoredWithoutARebootLosesNoWriteOfTheLastSecond() {
    replaceNodeByItsImage(/* secondsBeforeCrash= */ 0, SimulatedNode::start);
    cluster.getNodes(0).getFirst().start();
    sites.runSeconds(10);

    assertThat(sites.get(0, key).fields().get("status")).isEqualTo(Value.of("new"));
  }

  @Test
  void plainReadsVersionThatIsNewerThanALostWriteIsRefused() {
    String otherKey = sites.findKey(2);
    setStatus(otherKey, "old");
    var image = cluster.copySite(0);
    byte[] written = ((Response.Written) setStatus(key, "lost")).version();
    sites.runSeconds(3);
    // An empty update advances the partition's epoch, but not its tip.
    sites.update(0, otherKey, Update.builder());
    byte[] version =
        ((Response.Found) sites.call(0, new Request.Get(TABLE, otherKey, null))).record().version();
    assertThat(Arrays.compareUnsigned(version, written)).isPositive();

    cluster.restoreSite(0, image);
    verifyRestartedSiteRefuses(version);
  }

  @Test
  void refillOfTheWitnessEndsTheDivergence() {
    replaceNodeByItsImage();
    SimulatedNode witness = cluster.getNodes(0).getFirst();
    witness.start();
    sites.runSeconds(10);

    assertThat(listDivergedFlags()).containsExactly(true, false, false);

    witness.wipe();
    witness.start();

    assertThat(sites.awaitQuiescence()).containsKey(key);
  }

  private List<Boolean> listDivergedFlags() {
    var request = new Request.Admin("status", Value.from(Map.of()));
    var status = (Response.Admin) cluster.call(cluster.getNodes(0).getLast(), request);
    return status.result().asMap().get("nodes").asList().stream()
        .map(node -> node.asMap().get("diverged").asBoolean())
        .toList();
  }

  /** Nodes 0 and 1 commit a write. Then only node 2 and an earlier copy of node 1 are reachable. */
  private void replaceNodeByItsImage() {
    replaceNodeByItsImage(/* secondsBeforeCrash= */ 2, SimulatedNode::start);
  }

  private void replaceNodeByItsImage(int secondsBeforeCrash, Consumer<SimulatedNode> starter) {
    List<SimulatedNode> nodes = cluster.getNodes(0);
    sites.update(0, key, Update.builder().set("status", "old"));
    sites.awaitQuiescence();
    nodes.get(2).crash();
    sites.runSeconds(3);
    var image = nodes.get(1).copyDisks();
    sites.update(0, key, Update.builder().set("status", "new"));
    sites.runSeconds(secondsBeforeCrash);
    nodes.subList(0, 2).forEach(SimulatedNode::crash);
    sites.runSeconds(2);
    nodes.get(1).restoreDisks(image);
    starter.accept(nodes.get(1));
    nodes.get(2).start();
    sites.runSeconds(5);
  }

  private Response setStatus(String recordKey, String status) {
    return sites.call(
        0,
        new Request.UpdateRecord(
            TABLE, recordKey, Update.builder().set("status", status).build(), null));
  }
}
