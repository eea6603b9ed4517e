package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.client.CurieClient;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Update;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code backup restore-table} keeps besides the values. */
final class TableCopyTest extends TransferFixture {
  @Test
  void copyRefusesTheMessagesThatItsSourceRefuses() {
    executeAll(
        "table create labs --no-require-context",
        "update labs k --set result=final --add flags=urgent --event-time 2026-03-02T00:00:00Z",
        "update labs k --remove flags=urgent --event-time 2026-03-03T00:00:00Z");

    copyTable("labs", "labs2");

    for (String edit : List.of("--set result=preliminary", "--add flags=urgent")) {
      execute("update labs2 k %s --event-time 2026-03-01T00:00:00Z".formatted(edit))
          .assertFailure(1, "later event_time");
    }
    executeAll("update labs2 k --set result=amended --event-time 2026-03-04T00:00:00Z");
  }

  @Test
  void keysThatWereErasedBeforeAndAfterTheBackupStayErased() {
    executeAll(
        "table create people --no-require-context --history-days 30",
        "update people before --set name=Ann",
        "update people after --set name=Bob",
        "update people deleted --set name=Eve",
        "delete people deleted");
    client.getTable("people").erase("before");
    Path backups = createBackup("people");
    client.getTable("people").erase("after");
    client.getTable("people").erase("deleted");

    String command = "backup restore-table %s people people2".formatted(backups);
    assertThat(execute(command).assertSuccess().errors()).contains("--keep-erasures");
    assertThat(execute("history people2 deleted").output()).doesNotContain("name");
    executeAll(command + " --keep-erasures");

    for (String key : List.of("before", "after", "deleted")) {
      assertThat(execute("update people2 %s --set name=Ann".formatted(key)).errors())
          .contains("erased");
      assertThat(execute("history people2 " + key).output()).doesNotContain("name");
    }
  }

  @Test
  void copyUnderItsOwnNameInAnotherClusterKeepsErasuresAndSiteNames(@TempDir Path otherDirectory)
      throws IOException {
    String site = cluster.describe().sites().getLast().name();
    executeAll(
        "table create moved --no-require-context --history-days 30",
        "update moved erased --set name=Ann",
        "verify --wait 60",
        "update moved k --set name=Bob -s " + site,
        "verify --wait 60");
    client.getTable("moved").erase("erased");
    Path backups = createBackup("moved");

    try (DevCluster other = DevCluster.create(otherDirectory, ClusterShape.of(1, 1))) {
      other.start(RunOptions.SMALL);
      String target = " --directory " + otherDirectory;
      CommandResult.execute("backup restore-table %s moved moved%s".formatted(backups, target))
          .assertSuccess();

      assertThat(CommandResult.execute("update moved erased --set name=Ann" + target).errors())
          .contains("erased");
      assertThat(CommandResult.execute("history moved k" + target).output())
          .contains(site)
          .isEqualTo(execute("history moved k").output());
    }
  }

  @Test
  void repeatedCopyAndItsCopyShowEachEntryOnceInAllSites() throws IOException {
    executeAll(
        "table create cases --no-require-context --history-days 30",
        "update cases k --set status=open --increment doses=1",
        "update cases k --set status=closed --job recode",
        "update cases deleted --set status=open",
        "delete cases deleted");
    client.getTable("cases").withUser("ann").update("k", Update.builder().unset("doses").build());
    List<HistoryEntry> expected = readHistory(client, "cases", "k");
    Path backups = createBackup("cases");

    for (int attempt = 0; attempt < 2; attempt++) {
      executeAll("backup restore-table %s cases cases2".formatted(backups));
    }

    assertThat(readHistory(client, "cases2", "k")).hasSize(3).isEqualTo(expected);
    assertThat(readHistory(client, "cases2", "deleted"))
        .hasSize(2)
        .isEqualTo(readHistory(client, "cases", "deleted"));
    executeAll("update cases2 k --set status=wrong --job later", "revert cases2 --job later");
    assertThat(readTable("cases2")).isEqualTo(readTable("cases"));
    execute("revert cases2 --job recode").assertFailure(1, "copied from");
    List<HistoryEntry> extended = readHistory(client, "cases2", "k");
    assertThat(extended).hasSize(5).endsWith(expected.toArray(HistoryEntry[]::new));

    copyTable("cases2", "cases3");

    assertThat(readHistory(client, "cases3", "k")).isEqualTo(extended);
    executeAll("verify --wait 60");
    assertThat(
            execute("history cases3 k -s " + cluster.describe().sites().getLast().name()).output())
        .isEqualTo(execute("history cases2 k").output());
  }

  @Test
  void restrictedTokenSeesTheSameEntriesInTheCopy() throws IOException {
    executeAll(
        "table create visits --no-require-context --history-days 30",
        "update visits k --set region=south --set note=first",
        "update visits k --set note=second",
        "update visits k --set region=north",
        "update visits k --set note=third --set hiv=yes",
        "update visits k --set note=fourth",
        "update visits deleted --set region=south --set note=first",
        "delete visits deleted");
    String token =
        execute("token create north --role read -w region=north --hide hiv").output().strip();
    copyTable("visits", "visits2");
    copyTable("visits2", "visits3");

    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    try (CurieClient north = CurieClient.builder(url).token(token).build()) {
      List<HistoryEntry> expected = readHistory(north, "visits", "k");
      assertThat(expected).hasSize(2);
      for (String copy : List.of("visits2", "visits3")) {
        assertThat(readHistory(north, copy, "k")).isEqualTo(expected);
        executeAll("update %s deleted --set region=north".formatted(copy));
        assertThat(readHistory(north, copy, "deleted")).hasSize(1);
      }
    }
  }

  /** Reads pages of one row, so that each row starts from a cursor. */
  private static List<HistoryEntry> readHistory(CurieClient reader, String table, String key) {
    List<HistoryEntry> entries = new ArrayList<>();
    byte[] cursor = null;
    do {
      var page = (HistoryPage) reader.execute(new ReadHistory(table, key, 1, cursor));
      entries.addAll(page.entries());
      cursor = page.cursor();
    } while (cursor != null);
    return entries;
  }

  private static void copyTable(String source, String target) {
    executeAll("backup restore-table %s %s %s".formatted(createBackup(source), source, target));
  }

  private static Path createBackup(String name) {
    Path backups = directory.resolve(name);
    executeAll("backup create " + backups);
    return backups;
  }

  private static void executeAll(String... commandLines) {
    for (String commandLine : commandLines) {
      execute(commandLine).assertSuccess();
    }
  }
}
