package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The recovery of two sites that have both lost their disks, and have opened as a new cluster. */
@Timeout(600)
final class LossOfAllSitesTest {
  @TempDir private Path directory;
  private Path backups;
  private DevCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    backups = directory.resolve("backups");
    cluster = DevCluster.create(directory.resolve("cluster"), ClusterShape.of(2, 1));
    cluster.start(RunOptions.SMALL);
    execute("table create cases --no-require-context").assertSuccess();
    execute("update cases k --set status=open").assertSuccess();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void backupOfTheEmptyClusterIsNotTheDefault() throws IOException {
    execute("backup create " + backups).assertSuccess();
    String id = execute("backup create " + backups).getLines().getFirst();
    wipeAllSites();
    execute("backup create " + backups).assertSuccess();
    execute("backup create -s 1 " + backups).assertSuccess();

    execute("backup restore " + backups).assertFailure(2, "--id " + id);
    execute("backup restore-table " + backups + " cases copy").assertFailure(2, "--id " + id);

    wipeAllSites();
    execute("backup restore --id " + id + " " + backups).assertSuccess();
    execute("backup create " + backups).assertSuccess();
    wipeAllSites();
    execute("backup restore " + backups).assertSuccess();
    execute("get cases k").assertSuccess();
  }

  @Test
  void salvagedTokenWhoseRevocationIsLostIsSuspended() throws IOException {
    execute("token create lab --role read").assertSuccess();
    execute("verify --wait 120").assertSuccess();
    execute("site salvage --yes " + backups).assertSuccess();
    execute("token revoke lab -s 1").assertSuccess();
    wipeAllSites();

    execute("site rejoin " + backups).assertSuccess();

    execute("get cases k").assertSuccess();
    assertThat(execute("token list -s 1").parseJson().path("state").asText())
        .isEqualTo("suspended");
    execute("token enable lab").assertSuccess();
    execute("site rejoin " + backups).assertSuccess();
    assertThat(execute("token list").parseJson().path("state").asText()).isEqualTo("valid");
  }

  @Test
  void salvagedSuccessorIsSuspendedIfTheClusterHasRotatedItsPredecessor() throws IOException {
    execute("token create lab --role read").assertSuccess();
    execute("verify --wait 120").assertSuccess();
    Path tokenFile = rotateInLostSite("lab", "site salvage --yes " + backups);
    execute("token rotate lab --grace-hours 0 --site 1").assertSuccess();
    execute("verify --wait 120").assertSuccess();

    execute("site rejoin " + backups).assertSuccess();

    execute("get cases k --token-file " + tokenFile).assertFailure(1, "suspended");
  }

  @Test
  void restoreRefusesToEndItsOwnToken() throws IOException {
    String token = execute("token create operator --role admin").assertSuccess().output();
    String option = " --token-file " + Files.writeString(directory.resolve("old-token"), token);
    execute("verify --wait 120").assertSuccess();
    rotateInLostSite("operator", "backup create " + backups);

    execute("backup restore " + backups + option).assertFailure(2, "another name");

    execute("get cases k" + option).assertSuccess();
  }

  /** Returns a file with the successor, which only the result of {@code saveCommand} holds. */
  private Path rotateInLostSite(String name, String saveCommand) throws IOException {
    cluster.kill(cluster.listNodes(1));
    String token = execute("token rotate " + name + " --grace-hours 0").assertSuccess().output();
    execute(saveCommand).assertSuccess();
    cluster.wipe(cluster.listNodes(0));
    cluster.restart(cluster.listNodes(1));
    execute("verify --wait 120").assertSuccess();
    return Files.writeString(directory.resolve("token"), token);
  }

  @Test
  void salvagedSuccessorIsSuspendedOnlyIfTheClusterAcceptsNoPredecessor() throws IOException {
    execute("token create lab --role read").assertSuccess();
    execute("verify --wait 120").assertSuccess();
    Path tokenFile = rotateInLostSite("lab", "site salvage --yes " + backups);
    execute("get cases k --token-file " + tokenFile).assertFailure(1, "unknown");

    execute("site rejoin " + backups).assertSuccess();

    execute("get cases k --token-file " + tokenFile).assertSuccess();
    wipeAllSites();
    execute("site rejoin " + backups).assertSuccess();
    execute("get cases k --token-file " + tokenFile).assertFailure(1, "suspended");
  }

  private void wipeAllSites() throws IOException {
    cluster.kill(cluster.listNodes(0));
    cluster.wipe(cluster.listNodes(1));
    cluster.wipe(cluster.listNodes(0));
    cluster.start(RunOptions.SMALL);
    execute("verify --wait 120").assertSuccess();
  }

  private CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " -d " + cluster.getDirectory());
  }
}
