package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Writes records to a child node, and damages its files. */
abstract class DiskErrorFixture extends ChildNodeFixture {
  static final int FATAL_EXIT_STATUS = 70;
  static final String KEY_PREFIX = "confidential-";
  static final String INDEX_PATH = TABLE_PATH + "/indexes/by_status";
  static final int VALUE_BYTES = 2 << 20;

  final Random random = new Random(1);
  final List<String> savedPaths = new ArrayList<>();

  /** Returns the corrupted files of the stopped node, whose only running peer is damaged too. */
  List<Path> corruptTableWithADamagedPeer(String tableName) throws Exception {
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

  int queryIndex() throws InterruptedException {
    return send("POST", INDEX_PATH + "/query", "{\"where\": {\"status\": \"open\"}}");
  }

  void corruptRecordFiles() throws IOException {
    for (Path file : listRecordFiles()) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.write(ByteBuffer.allocate(64), VALUE_BYTES / 2);
      }
    }
  }

  void stopWithPostingBlocksAndOnePeer() throws Exception {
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

  void stopWithRecordsAndOnePeer() throws Exception {
    waitUntil(
        "two checkpoints have records", () -> writeRecord() == 200 && listRecordFiles().size() > 1);
    stopPeer();
    waitUntil("the remaining peer has all writes", this::updateRecords);
    killNode();
  }

  void checkRefillByOnePeer() throws Exception {
    startNode();
    waitUntil("each record is updated", () -> !process.isAlive() || updateRecords());
    assertThat(process.isAlive()).isTrue();
    assertThat(Files.readString(getLogFile())).contains("corrupt-shard0-");
    killNode();
    startNode();
    waitUntil("each record is updated after a restart", this::updateRecords);
  }

  /** Returns whether each saved record has been found and updated. */
  boolean updateRecords() throws InterruptedException {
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

  int writeRecord() throws InterruptedException {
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
  List<Path> listRecordFiles() throws IOException {
    return listFiles(getDataDirectory().resolve("shard0/store"), ".values");
  }

  static List<Path> listFiles(Path parent, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }
}
