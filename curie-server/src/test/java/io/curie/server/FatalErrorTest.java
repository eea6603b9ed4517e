package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Disk errors that halt the JVM, or stop its writes. */
@EnabledOnOs(OS.LINUX)
final class FatalErrorTest extends DiskErrorFixture {
  @Test
  void haltsAfterAFailedSync() throws Exception {
    Path logDirectory = getDataDirectory().resolve("shard0/log");
    waitUntil("a spare log file exists", () -> listFiles(logDirectory, ".wal").size() > 1);
    // Linux accepts a write to the null device, and fails its fdatasync with EINVAL.
    for (Path logFile : listFiles(logDirectory, ".wal")) {
      Files.delete(logFile);
      Files.createSymbolicLink(logFile, Path.of("/dev/null"));
    }

    waitUntil("a write gets no response", () -> writeRecord() == NO_RESPONSE);

    assertThat(process.waitFor()).isEqualTo(FATAL_EXIT_STATUS);
    assertThat(Files.readString(getLogFile()))
        .contains("write-ahead log I/O failed", "force")
        .doesNotContain(KEY_PREFIX);
  }

  @Test
  void logsTheCauseOfAFailedLogFileAllocation() throws Exception {
    var limit = new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--fsize=" + (6 << 20));
    assertThat(limit.start().waitFor()).isZero();

    // The purge after an erasure replaces the log files.
    waitUntil(
        "the record is erased", () -> send("POST", TABLE_PATH + "/records/case/erase", "") == 200);

    waitUntil(
        "the cause is logged", () -> Files.readString(getLogFile()).contains("File too large"));
    assertThat(process.isAlive()).isTrue();
  }

  @Test
  void haltsOnACorruptBlockAndQuarantinesTheShardAtTheNextStart() throws Exception {
    // A later data file proves that the checkpoint of the first is complete.
    waitUntil(
        "two checkpoints have records", () -> writeRecord() == 200 && listRecordFiles().size() > 1);
    killNode();
    corruptRecordFiles();

    startNode();
    waitUntil(
        "the node halts",
        () -> send("GET", TABLE_PATH + "/records", "") == NO_RESPONSE && !process.isAlive());

    assertThat(process.exitValue()).isEqualTo(FATAL_EXIT_STATUS);
    assertThat(Files.readString(getLogFile()))
        .contains("StoreCorruptedException")
        .doesNotContain(KEY_PREFIX);
    startNode();
    waitUntil(
        "the shard is quarantined",
        () -> Files.readString(getLogFile()).contains("corrupt-shard0-"));
    waitUntil(
        "the node serves again", () -> send("GET", TABLE_PATH + "/records?limit=1", "") == 200);
  }
}
