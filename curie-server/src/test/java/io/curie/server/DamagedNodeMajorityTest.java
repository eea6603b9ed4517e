package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node with a damaged store keeps running while its site needs it. */
@EnabledOnOs(OS.LINUX)
final class DamagedNodeMajorityTest extends DiskErrorFixture {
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
}
