package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with a damaged store is refilled by its only peer. */
@EnabledOnOs(OS.LINUX)
final class DamagedNodeRefillTest extends DiskErrorFixture {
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
}
