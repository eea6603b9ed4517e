package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node whose index blocks are damaged or missing. */
@EnabledOnOs(OS.LINUX)
final class DamagedIndexTest extends DiskErrorFixture {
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
}
