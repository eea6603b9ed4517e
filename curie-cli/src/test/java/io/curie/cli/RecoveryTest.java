package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import io.curie.cli.backup.BackupDirectory;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import io.curie.cli.dev.RunOptions;
import io.curie.client.CurieClient;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backups, erasure and lost sites, through the commands, on three sites of three processes. */
@Timeout(600)
final class RecoveryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private Path directory;
  private Path backups;
  private DevCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    backups = directory.resolve("backups");
    cluster = DevCluster.create(directory.resolve("cluster"), ClusterShape.of(3, 3));
    cluster.start(RunOptions.SMALL);
    cluster.connectToSite(0).send(ApiRequest.createTable("cases", false));
    cluster.connectToSite(0).send(ApiRequest.createIndex("cases", "by_status", List.of("status")));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void erasureStatusAwaitsAConcurrentWriteThatMayBeInTransit() throws IOException {
    update(0, "patient", "{'set':{'status':'open'}}");
    assertConvergence();
    cluster.cutGroups(List.of(List.of(2)));
    update(2, "patient", "{'set':{'note':'concurrent'}}");
    for (int site : List.of(0, 2)) {
      execute("erase cases patient --yes --wait 0 --site site" + site).assertSuccess();
    }

    Polling.waitUntil(
        "each site has purged its files",
        TIMEOUT,
        () -> {
          var result = execute("erasure-status cases patient");
          result.assertFailure(1, "not every site has purged the record yet");
          return result.output().matches("(?s).*site0 +purging +awaits the earlier writes.*");
        });

    cluster.heal();
    execute("erasure-status cases patient --wait 120").assertSuccess();
  }

  @Test
  void restoredSiteKeepsLaterWritesDeletesAndErasures() throws IOException {
    writeFiller(3000);
    execute("token create kept --role read").assertSuccess();
    execute("token create revoked --role read").assertSuccess();
    for (String key : List.of("y", "erased", "deleted-early")) {
      update(0, key, "{'set':{'status':'open'},'increment':{'count':2}}");
    }
    String full = execute("backup create " + backups).getLines().getFirst();
    execute("delete cases deleted-early").assertSuccess();
    update(0, "y", "{'add':{'symptoms':['fever']}}");
    assertConvergence();
    // Only the backup will hold this write.
    cluster.cutGroups(List.of(List.of(0)));
    update(0, "only-in-backup", "{'set':{'status':'open'}}");
    String incremental = execute("backup create " + backups).getLines().getFirst();
    var saved = new BackupDirectory(backups);
    assertThat(saved.readManifest(incremental).parent()).isEqualTo(full);
    assertThat(saved.readManifest(incremental).files())
        .anyMatch(file -> file.isSparse() && file.rowCount() > 0);
    assertThat(saved.readManifest(incremental).countBytes())
        .isLessThan(saved.readManifest(full).countBytes() / 3);
    CommandResult.execute("backup verify " + backups).assertSuccess();
    List<String> expectedScan = scanFields(0);
    update(1, "x", "{'set':{'status':'open'}}");
    execute("delete cases y -s 1").assertSuccess();
    execute("erase cases erased --yes --wait 0 -s 1").assertSuccess();
    execute("token revoke revoked -s 1").assertSuccess();

    wipeSite(0);
    assertThat(execute("status").output()).contains("has not had its first sync");
    Parallel.runForRange(
        2,
        2,
        index ->
            assertThat(
                    execute("backup restore %s --part %d/2".formatted(backups, index + 1))
                        .getLines())
                .containsExactly("Restored " + incremental + "."));
    assertThat(scanFields(0)).isEqualTo(expectedScan);
    update(0, "z", "{'set':{'status':'open'}}");
    assertThat(listTokenStates()).containsExactly("kept=suspended", "revoked=suspended");
    cluster.heal();

    Polling.waitUntil(
        "a live site confirms the token",
        TIMEOUT,
        () -> {
          List<String> states = listTokenStates();
          assertThat(states).doesNotContain("revoked=valid");
          return states.equals(List.of("kept=valid"));
        });
    assertConvergence();
    for (int site = 0; site < 3; site++) {
      assertThat(execute("query cases by_status -w status=open -s " + site).getLines())
          .containsExactlyInAnyOrder("x", "z", "only-in-backup");
    }
    assertThat(execute("backup restore --id " + full + " " + backups).assertSuccess().output())
        .contains("nothing changed");
  }

  @Test
  void restoreAfterTheLossOfAllSitesNeedsTheirAnswersOrForce() throws IOException {
    update(0, "x", "{'set':{'status':'open'}}");
    execute("backup create " + backups).assertSuccess();
    for (int site = 1; site < 3; site++) {
      cluster.kill(cluster.listNodes(site));
      cluster.wipe(cluster.listNodes(site));
    }
    cluster.wipe(cluster.listNodes(0));

    execute("backup restore " + backups).assertFailure(1, "[site1, site2] were not compared");
    assertThat(execute("status").output()).contains("has not had its first sync");
    execute("backup restore --force " + backups).assertSuccess();
    assertThat(scanFields(0)).hasSize(1);

    wipeSite(0);
    execute("backup restore " + backups).assertSuccess();
    assertConvergence();
    assertThat(scanFields(2)).hasSize(1);
  }

  @Test
  void erasureInADroppedTableRemovesAConcurrentWrite() throws IOException {
    assertConvergence();
    cluster.cutGroups(List.of(List.of(2)));
    update(2, "patient", "{'set':{'status':'open'}}");
    update(2, "other", "{'set':{'status':'open'}}");
    cluster
        .connectToSite(0)
        .send(ApiRequest.administer(AdminOperation.TABLE_DROP, Map.of("table", "cases")));

    execute("erase mistyped patient --yes --allow-absent").assertFailure(3, "unknown_table");
    execute("erase cases patient --yes --allow-absent --wait 0").assertSuccess();
    execute("get cases patient").assertFailure(3, "unknown_table");

    cluster.heal();
    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(scanFields(2)).singleElement().asString().contains("other");
  }

  @Test
  void salvagedSiteCanBeRetiredAfterItsFormerIncarnation() throws IOException {
    assertConvergence();
    wipeSite(2);
    assertConvergence();
    execute("site retire site2 --yes").assertSuccess();
    execute("site salvage --yes -s 2 " + backups).assertSuccess();
    execute("status -s 2").assertFailure(4, "no known majority");

    Polling.waitUntil(
        "the link is down", TIMEOUT, () -> execute("site retire site2").exitCode() == 2);

    assertThat(execute("site retire site2 --yes").assertSuccess().output())
        .contains("Retired site2 in 2 sites");
  }

  @Test
  void onlySiteRetiresItsFormerIncarnation() throws IOException {
    cluster.close();
    cluster = DevCluster.create(directory.resolve("single"), ClusterShape.of(1, 3));
    cluster.start(RunOptions.SMALL);
    cluster.connectToSite(0).send(ApiRequest.createTable("cases", false));
    update(0, "x", "{'set':{'status':'open'}}");
    String name = cluster.connectToSite(0).send(ApiRequest.getStatus()).path("site").asText();
    execute("backup create " + backups).assertSuccess();
    assertThat(new BackupDirectory(backups).readManifest(null).terms()).isNotEmpty();
    wipeSite(0);
    execute("backup restore " + backups).assertSuccess();

    assertThat(execute("site retire --yes " + name).assertSuccess().output())
        .contains("Retired the former incarnations");

    execute("site retire --yes " + name).assertFailure(1, "no other site is reachable");
    update(0, "y", "{'set':{'status':'open'}}");
    assertThat(scanFields(0)).hasSize(2);
  }

  @Test
  void damagedBackupIsRefusedAndChangesNothing() throws IOException {
    writeFiller(200);
    String id = execute("backup create " + backups).getLines().getFirst();
    execute("backup create " + backups).assertSuccess();
    Path file = backups.resolve(id).resolve("partition-3.zst");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    cluster.cutGroups(List.of(List.of(0)));
    wipeSite(0);

    CommandResult.execute("backup verify " + backups)
        .assertFailure(1, "partition-3.zst is damaged");
    execute("backup restore " + backups).assertFailure(1, "partition-3.zst is damaged");
    execute("site open").assertFailure(2, "confirm with --yes");
    execute("site open --yes").assertSuccess();
    assertThat(cluster.connectToSite(0).send(ApiRequest.listTables()).path("tables")).isEmpty();
    assertThatThrownBy(
            () ->
                cluster
                    .connectToSite(0)
                    .send(ApiRequest.upload(AdminOperation.BACKUP_WRITE, new byte[] {1, 2, 3})))
        .hasMessageContaining("chunk is malformed");
  }

  @Test
  void backupAfterADamagedOrDeletedAncestorIsFull() throws IOException {
    writeFiller(200);
    var saved = new BackupDirectory(backups);
    String full = execute("backup create " + backups).getLines().getFirst();
    for (String name : List.of("partition-3.zst", "manifest.json")) {
      execute("backup create " + backups).assertSuccess();
      assertThat(saved.readManifest(null).parent()).isEqualTo(full);
      Files.delete(backups.resolve(full).resolve(name));

      CommandResult result = execute("backup create " + backups);

      full = result.getLines().getFirst();
      assertThat(result.errors()).contains("cannot be restored", name);
      assertThat(saved.readManifest(full).parent()).isNull();
      CommandResult.execute("backup verify " + backups).assertSuccess();
    }
  }

  @Test
  void backupThatOverlapsAnEarlierOneIsFull() throws IOException {
    String full = execute("backup create " + backups).getLines().getFirst();
    Path running = Files.createDirectory(backups.resolve(full.replace("site0", "site1")));
    try (var marker =
            FileChannel.open(
                running.resolve("unfinished.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = marker.lock()) {
      execute("backup create " + backups).assertSuccess();
    }

    assertThat(new BackupDirectory(backups).readManifest(null).parent()).isNull();
  }

  @Test
  void restoredTableKeepsTypesAndConflictsAndSkipsErasedKeys() throws IOException {
    writeFiller(600);
    update(
        0,
        "case",
        "{'set':{'address':{'postcode':'02134'}},'add':{'symptoms':['fever']},'increment':{'count':2}}");
    assertConvergence();
    cluster.cutGroups(List.of(List.of(0)));
    update(0, "case", "{'set':{'status':'open'}}");
    update(1, "case", "{'set':{'status':'closed'}}");
    cluster.heal();
    assertConvergence();
    execute("backup create " + backups).assertSuccess();
    update(0, "case", "{'unset':['address','symptoms','count','status']}");
    execute("erase cases filler7 --yes --wait 0").assertSuccess();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(execute("backup restore-table " + backups + " cases repair").getLines().getLast())
          .matches("repair +600 +1 +0 +0");
    }
    execute("get repair filler7").assertFailure(3, "does not exist");
    execute("update repair case --increment count=1 --add symptoms=cough").assertSuccess();
    execute("backup restore-table " + backups + " cases repair")
        .assertFailure(1, "has 1 records that differ");
    JsonNode record = execute("get repair case").parseJson();
    assertThat(record.at("/fields/count").asInt()).isEqualTo(3);
    assertThat(record.at("/fields/symptoms")).hasToString("[\"cough\",\"fever\"]");
    assertThat(record.at("/fields/address/postcode").asText()).isEqualTo("02134");
    assertThat(record.at("/conflicts/status").findValuesAsText("value"))
        .containsExactlyInAnyOrder("open", "closed");
  }

  @Test
  void rolledBackSiteRejoinsWithItsAcknowledgedWrites() throws IOException {
    writeFiller(100);
    update(0, "counted", "{'increment':{'count':1}}");
    assertConvergence();
    cluster.kill(cluster.listNodes(0));
    Path site = cluster.getDirectory().resolve("site0");
    copyDataDirectories(site, directory.resolve("image"));
    cluster.start(RunOptions.SMALL);
    update(0, "before-rollback", "{'set':{'status':'open'}}");
    update(0, "counted", "{'increment':{'count':20}}");
    assertConvergence();
    cluster.kill(cluster.listNodes(0));
    cluster.wipe(cluster.listNodes(0));
    cluster.cutGroups(List.of(List.of(0)));
    copyDataDirectories(directory.resolve("image"), site);
    cluster.start(RunOptions.SMALL);
    update(0, "after-rollback", "{'set':{'status':'new'}}");
    Path scheduled = directory.resolve("scheduled");
    String otherBranch = execute("backup create " + scheduled).getLines().getFirst();
    cluster.heal();
    Polling.waitUntil(
        "the rollback is detected",
        TIMEOUT,
        () -> execute("status").output().contains("is rolled_back"));
    update(0, "after-rollback", "{'set':{'status':'open'}}");
    update(0, "counted", "{'increment':{'count':300}}");
    execute("delete cases filler1").assertSuccess();
    execute("delete cases filler2 -s 1").assertSuccess();

    execute("backup create " + backups).assertFailure(1, "curie site salvage");
    execute("site salvage " + backups).assertFailure(2, "--yes");
    execute("site salvage --yes " + backups).assertSuccess();
    execute("backup restore " + backups).assertFailure(2, "is a salvage");
    execute("site rejoin " + backups).assertFailure(1, "wipe it first");
    wipeSite(0);
    assertThat(execute("site rejoin " + backups).assertSuccess().output())
        .contains("changed 3 records");
    assertThat(execute("site rejoin " + backups).assertSuccess().output())
        .contains("changed 0 records");

    assertConvergence();
    assertThat(execute("query cases by_status -w status=open -s 1").getLines())
        .containsExactlyInAnyOrder("before-rollback", "after-rollback");
    assertThat(execute("get cases counted -s 2").parseJson().at("/fields/count").asInt())
        .isEqualTo(321);
    assertThat(scanFields(1)).hasSize(101);

    // The salvage is the default of restore-table, whatever else the rejoin has written.
    execute("backup restore-table " + backups + " cases salvaged").assertSuccess();
    assertThat(execute("get salvaged counted").parseJson().at("/fields/count").asInt())
        .isEqualTo(301);

    // A backup of the abandoned branch is neither restored nor used as a parent.
    execute("backup restore " + scheduled).assertFailure(1, "another branch");
    execute("backup create " + scheduled).assertSuccess();
    assertThat(new BackupDirectory(scheduled).readManifest(null).parent())
        .isNotEqualTo(otherBranch);
    CommandResult.execute("backup verify " + scheduled).assertSuccess();
  }

  @Test
  void rejoinMergesEverySalvageInItsDirectory() throws IOException {
    // The restart undoes this salvage, so the rejoin skips it.
    execute("site salvage --yes " + backups).assertSuccess();
    cluster.kill(cluster.listNodes(0));
    cluster.start(RunOptions.SMALL);
    assertConvergence();
    cluster.cutGroups(List.of(List.of(0), List.of(1), List.of(2)));
    for (int site = 1; site < 3; site++) {
      update(site, "case" + site, "{'set':{'status':'open'}}");
      execute("backup create -s " + site + " " + directory.resolve("scheduled")).assertSuccess();
      execute("site salvage --yes -s " + site + " " + backups).assertSuccess();
      cluster.wipe(cluster.listNodes(site));
    }
    cluster.start(RunOptions.SMALL);
    cluster.heal();

    execute("site rejoin -s 1 " + backups).assertSuccess();

    assertThat(scanFields(0)).hasSize(2);

    // Only the other sites know that a rejoin has merged the writes of this backup.
    cluster.cutGroups(List.of(List.of(2)));
    // A heal delivers what was sent on a cut connection, even if its sender has been wiped.
    cluster.kill(cluster.listNodes(2));
    cluster.start(RunOptions.SMALL);
    execute("delete cases case2 -s 2").assertSuccess();
    execute("token create lab --role read -s 2").assertSuccess();
    String id = execute("backup create -s 2 " + backups).getLines().getFirst();
    wipeSite(2);
    execute("backup restore -s 2 " + directory.resolve("scheduled"))
        .assertFailure(1, "has retired");
    String url = cluster.describe().sites().get(2).nodes().getFirst().http();
    execute("backup restore --url " + url + " " + directory.resolve("scheduled"))
        .assertFailure(1, "the sites [site0, site1] were not compared");

    cluster.heal();
    execute("site rejoin -s 2 --id " + id + " " + backups).assertSuccess();
    assertThat(scanFields(0)).hasSize(1);
    assertThat(listTokenStates()).containsExactly("lab=suspended");
  }

  @Test
  void mergedRecordLargerThanARequestIsRestored() throws IOException {
    assertConvergence();
    cluster.cutGroups(List.of(List.of(0), List.of(1), List.of(2)));
    for (int site = 0; site < 3; site++) {
      String scan = Integer.toString(site).repeat(Limits.MAX_RECORD_BYTES - 100);
      update(site, "large", "{'set':{'scan':'" + scan + "'}}");
    }
    writeFiller(100);
    cluster.heal();
    execute("verify --wait 120").assertSuccess();
    execute("backup create " + backups).assertSuccess();
    cluster.cutGroups(List.of(List.of(0)));
    wipeSite(0);

    execute("backup restore " + backups).assertSuccess();

    assertThat(execute("get cases large").parseJson().at("/conflicts/scan")).hasSize(3);
  }

  @Test
  void conflictingObjectLargerThanARequestIsCopied() throws IOException {
    update(0, "large", "{'set':{'lab':'pending'}}");
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    try (CurieClient client =
        CurieClient.builder(url)
            .token(cluster.describe().token())
            .requestTimeout(TIMEOUT)
            .build()) {
      // The merge of five sites' writes gives the same record.
      for (int index = 0; index < 5; index++) {
        var put =
            new FieldEdit.Put(
                FieldPath.parse("lab.scan" + index),
                TypedValue.plain(Value.of("x".repeat(3_500_000))),
                /* isConcurrent= */ true);
        var update = new Update(List.of(put), false, null, Requirement.NONE).asRestore();
        assertThat(client.execute(new Request.UpdateRecord("cases", "large", update, null)))
            .isInstanceOf(Response.Written.class);
      }
    }
    execute("backup create " + backups).assertSuccess();

    for (int attempt = 0; attempt < 2; attempt++) {
      execute("backup restore-table " + backups + " cases copy").assertSuccess();

      JsonNode copy = execute("get copy large").parseJson();
      assertThat(copy.at("/fields/lab").size()).isEqualTo(5);
      assertThat(copy.at("/conflicts/lab/1/value").asText()).isEqualTo("pending");
      // Leaves the copy as an interrupted restore does.
      execute("update copy large --unset lab.scan4 --overwrite").assertSuccess();
    }
  }

  @Test
  void erasedValuesLeaveEveryFile() throws IOException {
    // Block compression cannot shorten these.
    String marker = "~Qx7#Vk2@Zp9!Jw4";
    String concurrentMarker = "~Hd5%Rb8&Ym3$Tc6";
    String largeMarker = "~Nf3*Lg7+Ws1=Ke8";
    writeFiller(500);
    update(0, "patient", "{'set':{'status':'" + marker + "'}}");
    // The other records keep the garbage of their value file below the collector's threshold.
    for (int index = 0; index < 8; index++) {
      String note = (index == 0 ? largeMarker : UUID.randomUUID()) + "x".repeat(2000);
      update(0, "large" + index, "{'set':{'note':'" + note + "'}}");
    }
    assertConvergence();
    // A purge moves the marker from memory to the data files.
    execute("erase cases filler0 --yes --wait").assertSuccess();
    cluster.cutGroups(List.of(List.of(2)));
    update(0, "patient", "{'set':{'note':'" + marker + "'}}");
    update(2, "patient", "{'set':{'note':'" + concurrentMarker + "'}}");
    assertThat(ClusterFiles.findText(cluster, marker))
        .anyMatch(name -> name.endsWith(".sst"))
        .anyMatch(name -> name.endsWith(".wal"));
    assertThat(ClusterFiles.findText(cluster, largeMarker))
        .anyMatch(name -> name.endsWith(".values"));

    cluster
        .connectToSite(0)
        .writeAll("cases", List.of(Json.toTree(Map.of("key", "large0", "erase", true))));
    execute("erase cases patient --yes --wait 0").assertSuccess();
    Polling.waitUntil(
        "the connected sites have purged the record",
        TIMEOUT,
        () ->
            execute("erasure-status cases patient")
                .output()
                .matches("(?s).*site0 +purged.*site1 +purged.*site2 +not_erased.*"));
    assertThat(ClusterFiles.findText(cluster, marker))
        .isNotEmpty()
        .allMatch(name -> name.startsWith("site2"));

    cluster.kill(List.of(new NodeId(2, 1)));
    cluster.heal();
    Polling.waitUntil(
        "only the stopped node is pending",
        TIMEOUT,
        () ->
            execute("erasure-status cases patient")
                .output()
                .matches("(?s).*site2 +purging +pending on nodes \\[1].*"));
    cluster.restart(List.of(new NodeId(2, 1)));
    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, marker)).isEmpty();
    assertThat(ClusterFiles.findText(cluster, concurrentMarker)).isEmpty();
    execute("erasure-status cases large0 --wait 120").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, largeMarker)).isEmpty();

    cluster.close();
    cluster.start(RunOptions.SMALL);
    assertConvergence();
    assertThat(scanFields(2)).hasSize(506);
  }

  @Test
  void retiredSiteHoldsNoBacklogAndCanBeRebuilt() throws IOException {
    assertConvergence();
    execute("site retire site2 --yes").assertFailure(1, "still hears from site2");
    cluster.kill(cluster.listNodes(2));
    writeFiller(200);
    Polling.waitUntil(
        "the link is down", TIMEOUT, () -> execute("site retire site2").exitCode() == 2);
    assertThat(getBacklogBytes()).isPositive();

    assertThat(execute("site retire site2 --yes").assertSuccess().output())
        .contains("may exist only there", "in 2 sites");
    Polling.waitUntil("the backlog is pruned", TIMEOUT, () -> getBacklogBytes() == 0);
    assertThat(execute("status").output()).contains("retired");
    execute("erase cases filler0 --yes --wait 120").assertSuccess();
    assertThat(execute("verify --scan --wait 120").assertSuccess().output()).contains("sites: 2");

    wipeSite(2);
    assertConvergence();
    assertThat(scanFields(2)).hasSize(199);
    assertThat(execute("status").output()).doesNotContain("retired");
  }

  private CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " -d " + cluster.getDirectory());
  }

  private void update(int site, String key, String update) throws IOException {
    cluster
        .connectToSite(site)
        .send(ApiRequest.updateRecord("cases", key, Json.parse(update.replace('\'', '"'))));
  }

  private void writeFiller(int recordCount) throws IOException {
    List<JsonNode> operations = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      Map<String, String> fields =
          Map.of("status", "closed", "note", UUID.randomUUID() + " " + UUID.randomUUID());
      operations.add(Json.toTree(Map.of("key", "filler" + index, "set", fields)));
    }
    cluster.connectToSite(0).writeAll("cases", operations);
  }

  /** Returns each record without its context and version, in key order. */
  private List<String> scanFields(int site) {
    return execute("scan cases -s " + site).getLines().stream()
        .map(Json::parse)
        .map(record -> "" + record.path("key") + record.path("fields") + record.path("conflicts"))
        .sorted()
        .toList();
  }

  private static void copyDataDirectories(Path sourceSite, Path targetSite) throws IOException {
    for (String node : List.of("node0", "node1", "node2")) {
      Path source = sourceSite.resolve(node).resolve("data");
      Files.createDirectories(targetSite.resolve(node));
      try (Stream<Path> files = Files.walk(source)) {
        for (Path file : files.toList()) {
          Files.copy(file, targetSite.resolve(sourceSite.relativize(file)));
        }
      }
    }
  }

  private List<String> listTokenStates() {
    return execute("token list").assertSuccess().getLines().stream()
        .map(Json::parse)
        .map(token -> token.path("name").asText() + "=" + token.path("state").asText())
        .toList();
  }

  private void wipeSite(int site) throws IOException {
    cluster.wipe(cluster.listNodes(site));
    cluster.start(RunOptions.SMALL);
  }

  private long getBacklogBytes() {
    return execute("status --json").parseJson().path("partitions").path("backlog_bytes").asLong(-1);
  }

  private void assertConvergence() {
    execute("verify --scan --wait 120").assertSuccess();
  }
}
