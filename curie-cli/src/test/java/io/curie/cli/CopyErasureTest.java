package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An erasure is complete only when no copy by {@code restore-table} has the values. */
@Timeout(300)
final class CopyErasureTest {
  private static final String MARKER = "~Qx7#Vk2@Zp9!Jw4";
  private static final String COPIED_ERROR = "a copy of the table still holds the record";

  @TempDir private Path directory;
  private DevCluster cluster;

  @BeforeEach
  void writeRecord() throws IOException {
    cluster = DevCluster.create(directory.resolve("cluster"), ClusterShape.of(1, 1));
    cluster.start(RunOptions.SMALL);
    execute("table create cases").assertSuccess();
    execute("update cases patient --set name=" + MARKER).assertSuccess();
    execute("update cases other --set name=other").assertSuccess();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void deleteInACopyDoesNotCompleteTheErasure() throws IOException {
    execute("table create scratch --history-days 30").assertSuccess();
    copyTable("cases", "scratch");
    execute("erase cases patient --yes").assertFailure(1, COPIED_ERROR);

    execute("delete scratch patient --overwrite").assertSuccess();

    execute("erasure-status cases patient --wait 120").assertFailure(1, COPIED_ERROR);
    eraseInCopies("scratch");
  }

  @Test
  void dropOfACopyDoesNotCompleteTheErasure() throws IOException {
    execute("table create scratch --history-days 30").assertSuccess();
    copyTable("cases", "scratch");
    execute("table drop scratch --delete-all-records").assertSuccess();

    execute("erase cases patient --yes --wait 120").assertFailure(1, COPIED_ERROR);

    eraseInCopies("scratch");
  }

  @Test
  void copyOfACopyStaysListedAfterItsSourceIsReused() throws IOException {
    execute("table create visits").assertSuccess();
    execute("update visits visit --set status=planned").assertSuccess();
    copyTable("cases", "scratch");
    copyTable("scratch", "review");
    execute("table drop scratch --delete-all-records").assertSuccess();
    copyTable("visits", "scratch");

    CommandResult erasure = execute("erase cases patient --yes");

    erasure.assertFailure(1, COPIED_ERROR);
    assertThat(erasure.output()).contains("copy review: holds the record");
    eraseInCopies("review", "scratch");
  }

  @Test
  void erasureLeavesTheKeyUsableInATableThatReusesTheNameOfACopy() {
    reuseNameOfCopy();

    execute("erase cases patient --yes --wait 0").assertSuccess();

    execute("update scratch patient --set invoice=unrelated").assertSuccess();
  }

  @Test
  void copyOfAnotherTableInheritsNoErasures() {
    execute("table create invoices").assertSuccess();
    execute("update invoices patient --set invoice=unrelated").assertSuccess();
    execute("erase cases patient --yes --wait 0").assertSuccess();
    copyTable("cases", "scratch");
    execute("table drop scratch --delete-all-records").assertSuccess();

    copyTable("invoices", "scratch");

    assertThat(execute("get scratch patient").assertSuccess().output()).contains("unrelated");
  }

  @Test
  void erasureCompletesBesideAnUnrelatedRecordUnderTheNameOfACopy() {
    reuseNameOfCopy();
    execute("update scratch patient --set invoice=unrelated").assertSuccess();

    execute("erase cases patient --yes --wait 120").assertSuccess();
  }

  @Test
  void laterCopyLeavesAnErasureComplete() {
    execute("erase cases other --yes --wait 0").assertSuccess();
    Path backups = directory.resolve("backups");
    execute("backup create " + backups).assertSuccess();
    execute("erase cases patient --yes --wait 0").assertSuccess();

    execute("backup restore-table " + backups + " cases scratch").assertSuccess();

    execute("erasure-status cases other --wait 120").assertSuccess();
    execute("erasure-status cases patient --wait 120").assertSuccess();
  }

  @Test
  void erasurePurgesARecordThatIsDeletedInAnIndexedCopy() throws IOException {
    writeLargeRecords();
    copyTable("cases", "scratch");
    changeIndexedName();
    execute("erase cases patient --yes").assertFailure(1, COPIED_ERROR);

    execute("delete scratch patient --overwrite").assertSuccess();

    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, MARKER)).isEmpty();
    execute("erasure-status cases patient").assertSuccess();

    execute("update scratch patient --set name=" + MARKER).assertSuccess();
    execute("delete scratch patient --overwrite").assertSuccess();
    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, MARKER)).isEmpty();
  }

  @Test
  void erasurePurgesADroppedCopyAndKeepsTheUnrelatedRecordOfItsSuccessor() throws IOException {
    writeLargeRecords();
    copyTable("cases", "scratch");
    changeIndexedName();
    execute("table drop scratch --delete-all-records").assertSuccess();
    execute("table create scratch --history-days 30").assertSuccess();
    execute("index create scratch by_name name").assertSuccess();
    execute("update scratch patient --set name=unrelated").assertSuccess();

    execute("erase cases patient --yes --wait 120").assertSuccess();

    assertThat(ClusterFiles.findText(cluster, MARKER)).isEmpty();
    assertThat(execute("get scratch patient").assertSuccess().output()).contains("unrelated");
  }

  @Test
  void nameThatIsACopyAgainHoldsTheRecord() {
    reuseNameOfCopy();
    copyTable("cases", "scratch");

    execute("erase cases patient --yes --wait 120").assertFailure(1, COPIED_ERROR);
  }

  @Test
  void copyOfATableThatReusesTheNameOfACopyIsUnrelated() {
    reuseNameOfCopy();
    execute("update scratch patient --set invoice=unrelated").assertSuccess();
    copyTable("scratch", "invoices");

    execute("erase cases patient --yes --wait 120").assertSuccess();

    execute("backup restore-table %s scratch later".formatted(directory.resolve("backups")))
        .assertSuccess();
    execute("get later patient").assertSuccess();
  }

  @Test
  void copyOfADroppedCopySkipsTheKeysThatAreErasedInTheOriginal() {
    Path backups = directory.resolve("backups");
    copyTable("cases", "scratch");
    copyTable("scratch", "review");
    execute("backup create " + backups).assertSuccess();
    execute("table drop scratch --delete-all-records").assertSuccess();
    execute("table drop review --delete-all-records").assertSuccess();
    execute("erase cases patient --yes --wait 0").assertSuccess();

    for (String table : List.of("scratch", "review")) {
      execute("backup restore-table %s %s %2$s".formatted(backups, table)).assertSuccess();

      execute("get %s patient".formatted(table)).assertFailure(3, "does not exist");
      execute("get %s other".formatted(table)).assertSuccess();
    }
  }

  /** The copy's record goes to a value file that has too little garbage to be collected. */
  private void writeLargeRecords() {
    var random = new Random(1);
    for (String key : List.of("patient", "a", "b", "c", "d", "e")) {
      var bytes = new byte[3000];
      random.nextBytes(bytes);
      String notes = "x" + HexFormat.of().formatHex(bytes);
      execute("update cases %s --overwrite --set notes=%s".formatted(key, notes)).assertSuccess();
    }
  }

  /** Moves the marker to the term history, after a purge has written the copy to the data files. */
  private void changeIndexedName() {
    execute("index create scratch by_name name").assertSuccess();
    execute("erase scratch other --yes --wait 120").assertSuccess();
    execute("update scratch patient --overwrite --set name=renamed").assertSuccess();
  }

  private void reuseNameOfCopy() {
    copyTable("cases", "scratch");
    execute("table drop scratch --delete-all-records").assertSuccess();
    execute("table create scratch").assertSuccess();
  }

  private void eraseInCopies(String... copies) throws IOException {
    for (String copy : copies) {
      execute("erase " + copy + " patient --yes --allow-absent --wait 0").assertSuccess();
    }
    execute("erasure-status cases patient --wait 120").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, MARKER)).isEmpty();
  }

  private void copyTable(String source, String target) {
    Path backups = directory.resolve("backups");
    execute("backup create " + backups).assertSuccess();
    execute("backup restore-table %s %s %s".formatted(backups, source, target)).assertSuccess();
  }

  private CommandResult execute(String command) {
    return CommandResult.execute(command + " --directory " + cluster.getDirectory());
  }
}
