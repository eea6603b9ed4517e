package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.Json;
import io.curie.cli.backup.BackupDirectory;
import io.curie.cli.backup.Manifest;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.cli.proxy.LinkId;
import io.curie.protocol.AdminOperation;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Creates chains of backups from several sites, and restores each backup into an empty site. The
 * system property {@code seed} selects other writes, splits and sites.
 */
@Timeout(900)
final class BackupRoundTripTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int SITE_COUNT = 3;
  private static final int KEY_COUNT = 12;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Random random = new Random(SEED);
  private final Map<String, List<String>> statesByBackup = new LinkedHashMap<>();
  private final List<String> writableKeys = new ArrayList<>();
  @TempDir private Path directory;
  private Path backups;
  private DevCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    backups = directory.resolve("backups");
    cluster = DevCluster.create(directory.resolve("cluster"), ClusterShape.of(SITE_COUNT, 1));
    cluster.start(RunOptions.SMALL);
    execute("table create cases --no-require-context --history-days 30").assertSuccess();
    execute("table create plain --no-require-context").assertSuccess();
    for (int index = 0; index < KEY_COUNT; index++) {
      writableKeys.add("k" + index);
    }
    waitForConvergence();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void everyBackupOfARandomChainRestoresItsState() throws IOException {
    int site = 0;
    for (int round = 0; round < 7; round++) {
      if (random.nextInt(3) == 0) {
        cluster.cutGroups(List.of(List.of(random.nextInt(SITE_COUNT))));
      }
      for (int write = 0; write < 15; write++) {
        writeRandomly(random.nextInt(SITE_COUNT));
      }
      if (round % 3 == 2) {
        String key = writableKeys.remove(random.nextInt(writableKeys.size()));
        execute("erase cases %s --yes --allow-absent --wait 0 -s %d".formatted(key, site))
            .assertSuccess();
      }
      cluster.heal();
      waitForConvergence();
      // A backup whose parent is of another site reads whole partitions.
      site = round % 2 == 1 ? site : (site + 1 + random.nextInt(SITE_COUNT - 1)) % SITE_COUNT;
      createBackup(site, round == 4 ? " --full" : "");
    }

    List<Manifest.PartitionFile> incrementalFiles = new ArrayList<>();
    for (String id : statesByBackup.keySet()) {
      Manifest manifest = new BackupDirectory(backups).readManifest(id);
      incrementalFiles.addAll(manifest.parent() == null ? List.of() : manifest.files());
    }
    assertThat(incrementalFiles).map(Manifest.PartitionFile::isSparse).contains(true, false);
    assertEveryBackupRestores();
  }

  @Test
  void backupWithATombstoneThatItsParentHasPrunedRestores() throws IOException {
    execute("update plain k0 --set status=open").assertSuccess();
    execute("update plain k1 --set status=open").assertSuccess();
    waitForConvergence();
    cluster.cutLinks(List.of(new LinkId(1, 2), new LinkId(2, 1)));
    execute("delete plain k0").assertSuccess();
    waitForConvergence();
    Polling.waitUntil("site 0 prunes the tombstone", TIMEOUT, () -> countTombstones(0) == 0);
    createBackup(0, "");
    execute("update plain k2 --set status=open -s 1").assertSuccess();
    waitForConvergence();
    createBackup(1, "");

    assertThat(countTombstones(1)).isOne();
    assertEveryBackupRestores();
  }

  private void writeRandomly(int site) {
    int index = random.nextInt(writableKeys.size());
    String key = writableKeys.get(index);
    String otherKey = writableKeys.get((index + 1) % writableKeys.size());
    String table = random.nextInt(4) == 0 ? "plain" : "cases";
    int value = random.nextInt(100);
    String command =
        switch (random.nextInt(6)) {
          case 0 -> "delete %1$s %2$s";
          case 1 -> "update %1$s %2$s --increment count=%4$d";
          case 2 -> "update %1$s %2$s --unset count --add tags=t%4$d";
          case 3 ->
              "batch %1$s [{'key':'%2$s','set':{'a':%4$d}},{'key':'%3$s','increment':{'count':1}}]";
          default -> "update %1$s %2$s --set a:=%4$d";
        };
    execute(command.formatted(table, key, otherKey, value).replace('\'', '"') + " -s " + site)
        .assertSuccess();
  }

  private void createBackup(int site, String options) {
    CommandResult result = execute("backup create " + backups + " -s " + site + options);
    assertThat(result.errors()).doesNotContain("cannot be restored");
    statesByBackup.put(result.getLines().getFirst(), readState(site));
  }

  private void assertEveryBackupRestores() throws IOException {
    for (int site = 1; site < SITE_COUNT; site++) {
      cluster.kill(cluster.listNodes(site));
    }
    for (Map.Entry<String, List<String>> backup : statesByBackup.entrySet()) {
      String selection = backups + " --id " + backup.getKey();
      CommandResult.execute("backup verify " + selection).assertSuccess();
      cluster.wipe(cluster.listNodes(0));
      String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
      execute("backup restore --force " + selection + " --url " + url).assertSuccess();
      Polling.waitUntil("the site opens", TIMEOUT, () -> execute("scan cases").exitCode() == 0);

      assertThat(readState(0)).as("seed=%d %s", SEED, selection).isEqualTo(backup.getValue());
    }
  }

  /** Returns the records without their contexts and versions, the erasures, and the histories. */
  private List<String> readState(int site) {
    List<String> state = new ArrayList<>();
    for (String table : List.of("cases", "plain")) {
      for (String line : execute("scan " + table + " -s " + site).getLines()) {
        JsonNode record = Json.parse(line);
        state.add(table + record.withObject("").without(List.of("context", "version")));
      }
    }
    for (int index = 0; index < KEY_COUNT; index++) {
      CommandResult history = execute("history cases k" + index + " -s " + site);
      state.add("k" + index + " " + history.exitCode() + " " + history.output());
      state.add(
          "k"
              + index
              + " is erased: "
              + execute("get cases k" + index + " -s " + site).errors().contains("erased"));
    }
    return state.stream().sorted().toList();
  }

  private int countTombstones(int site) throws IOException {
    return cluster
        .connectToSite(site)
        .send(ApiRequest.administer(AdminOperation.VERIFY, Map.of()))
        .path("tombstone_count")
        .asInt(-1);
  }

  private void waitForConvergence() {
    execute("verify --wait 120").assertSuccess();
  }

  private CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " -d " + cluster.getDirectory());
  }
}
