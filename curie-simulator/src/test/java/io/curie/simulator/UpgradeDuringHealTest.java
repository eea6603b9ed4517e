package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import io.curie.simulator.SimulatedNode.ShardDisk;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts two sites from the disks that the simulator of an earlier release left when all nodes
 * crashed during a heal. The replicas of a partition have checkpoints in different phases.
 *
 * <p>400 records had {@code visits=1}. During the split site 1 deleted every tenth; it opened the
 * others and added 1 to them, and site 0 added 10. Except in the images of 0.1.0, site 0 had also
 * closed them, a little earlier.
 */
final class UpgradeDuringHealTest {
  static List<Path> listImages() throws IOException {
    try (var files = Files.list(Path.of("src/test/fixtures"))) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listImages")
  void healEndsWithEveryEdit(Path image) throws IOException {
    Tuning tuning =
        image.getFileName().toString().startsWith("stream-")
            ? HealImageWriter.STREAM_BOUNDS
            : ScriptedCluster.SMALL_BOUNDS;
    // A seed that made an image would draw its random segment ids again.
    var cluster = new SimulatedCluster(2, ClusterSettings.of(2, 3, 4, 1, tuning));
    try (var input = new DataInputStream(new GZIPInputStream(Files.newInputStream(image)))) {
      for (int site = 0; site < 2; site++) {
        for (SimulatedNode node : cluster.getNodes(site)) {
          List<ShardDisk> disks = node.copyDisks();
          DiskImages.readDisk(input, disks.getFirst());
          node.restoreDisks(disks);
        }
      }
    }
    startAndVerifySites(cluster);

    List.of(0, 1).forEach(site -> cluster.getNodes(site).forEach(SimulatedNode::crash));
    startAndVerifySites(cluster);
  }

  private static void startAndVerifySites(SimulatedCluster cluster) {
    assertThat(cluster.startNodes()).isTrue();
    Map<String, RecordBody> records = new ConvergenceChecker(cluster).awaitConvergence(_ -> null);

    assertThat(records.values())
        .hasSize(360)
        .extracting(record -> (Value) record.fields())
        .containsOnly(Value.from(Map.of("status", "open", "visits", 12)));
  }
}
