package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Disk errors that halt the JVM, or stop its writes. */
@EnabledOnOs(OS.LINUX)
final class FatalErrorTest extends ChildNodeFixture {
  private static final int FATAL_EXIT_STATUS = 70;
  private static final String KEY_PREFIX = "confidential-";
  private static final String INDEX_PATH = TABLE_PATH + "/indexes/by_status";
  private static final int VALUE_BYTES = 2 << 20;

  private final Random random = new Random(1);
  private final List<String> savedPaths = new ArrayList<>();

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

  @Test
  void damagedNodeKeepsTheMajorityAndExitsOnceItsPeersCanRefillIt() throws Exception {
    waitUntil("a record is saved", () -> writeRecord() == 200);
    killNode();
    stopPeer();
    Files.writeString(getDataDirectory().resolve("shard0/corrupt"), "");
    startNode();
    waitUntil("the site has a majority", () -> writeRecord() == 200);

    restartPeer();

    waitUntil("the node exits", () -> !process.isAlive());
    assertThat(process.exitValue()).isEqualTo(FATAL_EXIT_STATUS);
    startNode();
    waitUntil(
        "the shard is quarantined",
        () -> Files.readString(getLogFile()).contains("corrupt-shard0-"));
    waitUntil("the node serves again", () -> writeRecord() == 200);
  }

  @Test
  void nodeThatHaltsAgainIsRefilledByItsOnlyPeer() throws Exception {
    stopWithRecordsAndOnePeer();
    corruptRecordFiles();

    for (int haltCount = 0; haltCount < 2; haltCount++) {
      startNode();
      waitUntil("the node halts", () -> !updateRecords() && !process.isAlive());
      assertThat(process.exitValue()).isEqualTo(FATAL_EXIT_STATUS);
    }

    checkRefillByOnePeer();
  }

  @ParameterizedTest
  @ValueSource(strings = {".values", ".sst"})
  void nodeWhoseStoreDoesNotOpenIsRefilledByItsOnlyPeer(String suffix) throws Exception {
    stopWithRecordsAndOnePeer();
    for (Path file : listFiles(getDataDirectory().resolve("shard0/store"), suffix)) {
      // A table file names its column family in its properties.
      if (suffix.equals(".values")
          || Files.readString(file, ISO_8859_1).matches("(?s).*name.{0,2}records.*")) {
        Files.delete(file);
      }
    }

    checkRefillByOnePeer();
  }

  @Test
  void damagedNodeRebuildsAnInconsistentIndex() throws Exception {
    stopWithPostingBlocksAndOnePeer();
    try (var rocks = new RocksStorage(8 << 20);
        Store store = rocks.openStore(getDataDirectory().resolve("shard0/store"), _ -> {})) {
      store.deleteRange(StoreTable.POSTING_BLOCKS, new byte[0], null);
      store.checkpointAndWait();
    }
    startNode();
    waitUntil("the node halts", () -> queryIndex() == NO_RESPONSE && !process.isAlive());
    assertThat(Files.readString(getLogFile())).contains("a block of an index is missing");

    startNode();

    for (int count = 0; count < 50; count++) {
      waitUntil("a query succeeds", () -> !process.isAlive() || queryIndex() == 200);
    }
    assertThat(process.isAlive()).isTrue();
  }

  @Test
  void damagedNodeKeepsRunningIfItsOnlyPeerNeedsItsBadBlock() throws Exception {
    stopPeer();
    waitUntil(
        "two checkpoints have records", () -> writeRecord() == 200 && listRecordFiles().size() > 1);
    killNode();
    stopPeer();
    corruptRecordFiles();
    startPeer(2);
    for (int haltCount = 0; haltCount < 2; haltCount++) {
      startNode();
      process.waitFor(Duration.ofSeconds(40));
      killNode();
    }

    startNode();

    assertThat(process.waitFor(Duration.ofSeconds(120))).as("whether the node halts").isFalse();
  }

  @Test
  void damagedPeerServesThePartitionsThatHaltedTheNodeAgain() throws Exception {
    stopWithRecordsAndOnePeer();
    stopPeer();
    Path peerMarker = Files.writeString(getDataDirectory(1).resolve("shard0/corrupt"), "");
    corruptRecordFiles();
    startPeer(1);

    // The first halt marks the shard, and each further one suspends one of its two partitions.
    for (int haltCount = 0; haltCount <= 3 && !process.isAlive(); haltCount++) {
      startNode();
      waitUntil("the node halts or serves", () -> !process.isAlive() || updateRecords());
      process.waitFor(Duration.ofSeconds(3));
    }

    assertThat(process.isAlive()).as("whether the node runs").isTrue();
    assertThat(Files.readString(getLogFile())).contains("has a bad block, and only votes");
    waitUntil("each record is updated", this::updateRecords);

    stopPeer();
    Files.delete(peerMarker);
    startPeer(1);
    waitUntil("the node exits", () -> !process.isAlive());
    assertThat(Files.readString(getLogFile())).contains("the peers can now refill");
    checkRefillByOnePeer();
  }

  @Test
  void damagedNodeKeepsRunningWithABadIndexBlock() throws Exception {
    List<Path> badFiles = corruptTableWithADamagedPeer("posting_blocks");

    startNode();
    waitUntil("the node halts", () -> queryIndex() == NO_RESPONSE && !process.isAlive());

    startNode();
    waitUntil("the node halts or serves", () -> !process.isAlive() || queryIndex() == 200);
    for (int count = 0; count < 600 && !process.waitFor(Duration.ofMillis(50)); count++) {
      queryIndex();
    }

    assertThat(process.isAlive()).as(Files.readString(getLogFile())).isTrue();
    assertThat(badFiles).as("the files that a compaction could read").noneMatch(Files::exists);
  }

  @Test
  @ExpectedToFail(
      value = "each start reads the headers of the indexes",
      withExceptions = AssertionError.class)
  void damagedNodeStartsWithABadIndexHeader() throws Exception {
    corruptTableWithADamagedPeer("postings");
    startNode();
    process.waitFor(Duration.ofSeconds(30));
    killNode();

    startNode();

    assertThat(process.waitFor(Duration.ofSeconds(60))).as("whether the node halts").isFalse();
  }

  /** Returns the corrupted files of the stopped node, whose only running peer is damaged too. */
  private List<Path> corruptTableWithADamagedPeer(String tableName) throws Exception {
    stopWithPostingBlocksAndOnePeer();
    stopPeer();
    for (int node = 0; node < 2; node++) {
      Files.writeString(getDataDirectory(node).resolve("shard0/corrupt"), "");
    }
    List<Path> badFiles = new ArrayList<>();
    for (Path file : listFiles(getDataDirectory().resolve("shard0/store"), ".sst")) {
      if (Files.readString(file, ISO_8859_1).matches("(?s).*name.{0,2}" + tableName + ".*")) {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
          channel.write(ByteBuffer.allocate(16), 0);
        }
        badFiles.add(file);
      }
    }
    startPeer(1);
    return badFiles;
  }

  private int queryIndex() throws InterruptedException {
    return send("POST", INDEX_PATH + "/query", "{\"where\": {\"status\": \"open\"}}");
  }

  private void corruptRecordFiles() throws IOException {
    for (Path file : listRecordFiles()) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.write(ByteBuffer.allocate(64), VALUE_BYTES / 2);
      }
    }
  }

  private void stopWithPostingBlocksAndOnePeer() throws Exception {
    waitUntil(
        "the index exists", () -> send("PUT", INDEX_PATH, "{\"fields\": [\"status\"]}") == 200);
    for (int index = 0; index < 4; index++) {
      String path = TABLE_PATH + "/records/case-" + index;
      waitUntil(
          "it is saved", () -> send("PATCH", path, "{\"set\": {\"status\": \"open\"}}") == 200);
    }
    // A purge writes all postings to blocks.
    waitUntil("it is erased", () -> send("POST", TABLE_PATH + "/records/case-0/erase", "") == 200);
    waitUntil("it is purged", () -> Files.readString(getLogFile()).contains("Purged"));
    killNode();
    stopPeer();
  }

  private void stopWithRecordsAndOnePeer() throws Exception {
    waitUntil(
        "two checkpoints have records", () -> writeRecord() == 200 && listRecordFiles().size() > 1);
    stopPeer();
    waitUntil("the remaining peer has all writes", this::updateRecords);
    killNode();
  }

  private void checkRefillByOnePeer() throws Exception {
    startNode();
    waitUntil("each record is updated", () -> !process.isAlive() || updateRecords());
    assertThat(process.isAlive()).isTrue();
    assertThat(Files.readString(getLogFile())).contains("corrupt-shard0-");
    killNode();
    startNode();
    waitUntil("each record is updated after a restart", this::updateRecords);
  }

  /** Returns whether each saved record has been found and updated. */
  private boolean updateRecords() throws InterruptedException {
    for (String path : savedPaths) {
      if (send("GET", path + "?fields=count", "") != 200
          || send(
                  "PATCH",
                  path,
                  "{\"set\": {\"count\": " + random.nextInt() + "}, \"overwrite\": true}")
              != 200) {
        return false;
      }
    }
    return true;
  }

  private int writeRecord() throws InterruptedException {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    String path = TABLE_PATH + "/records/" + KEY_PREFIX + random.nextLong();
    String text = Base64.getEncoder().encodeToString(value);
    int status = send("PATCH", path, "{\"set\": {\"scan\": \"" + text + "\"}}");
    if (status == 200) {
      savedPaths.add(path);
    }
    return status;
  }

  /** Returns the value files. Each checkpoint of this test writes one. */
  private List<Path> listRecordFiles() throws IOException {
    return listFiles(getDataDirectory().resolve("shard0/store"), ".values");
  }

  private static List<Path> listFiles(Path parent, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }
}
