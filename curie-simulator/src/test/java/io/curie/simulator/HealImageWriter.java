package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.Pin;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.catchup.StagedRows.Phase;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.ReplicaListener;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.simulator.SimulatedNode.ShardDisk;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/**
 * Writes the images of {@link UpgradeDuringHealTest} to {@code target/images}. It runs only with
 * {@code -Dtest=HealImageWriter}. An image has the durable content of all disks at the first
 * instant at which the checkpoint of some partition meets the image's condition.
 */
final class HealImageWriter implements ReplicaListener {
  /** Bounds whose backlog holds all writes of the split. */
  static final Tuning STREAM_BOUNDS = createTuning(1 << 20, 1 << 20, 256);

  private static final int PARTITION_COUNT = 4;
  private static final int RECORD_COUNT = 400;

  @Test
  void writeStreamImages() throws IOException {
    Map<String, Predicate<PartitionState>> conditions = new TreeMap<>();
    conditions.put("stream-backlog", state -> state.getDeltas().getByteCount() > 4096);
    conditions.put("stream-staged", HealImageWriter::hasStagedDeltas);
    conditions.put("stream-admitting", state -> state.hasUnfinishedCommand());
    writeImages(STREAM_BOUNDS, conditions);
  }

  @Test
  void writeLargeAdmissionImage() throws IOException {
    Map<String, Predicate<PartitionState>> conditions = new TreeMap<>();

    writeImages(createTuning(1 << 20, 1 << 20, 32), conditions);
  }

  @Test
  void writeCatchUpImages() throws IOException {
    Map<String, Predicate<PartitionState>> conditions = new TreeMap<>();
    conditions.put("transferring", HealImageWriter::hasDeltasBeyondGap);
    conditions.put("staged", state -> state.getRows().getPhase() == Phase.STAGED);
    conditions.put("applying", state -> state.getRows().getAppliedFraction() > 0);
    writeImages(createTuning(512, 1 << 20, 256), conditions);
  }

  @Test
  void writeFullSyncImage() throws IOException {
    Map<String, Predicate<PartitionState>> conditions = new TreeMap<>();
    conditions.put("sweeping", state -> state.getRows().getPhase() == Phase.SWEEPING);
    writeImages(createTuning(512, 8, 256), conditions);
  }

  @Override
  public void onPinReached(long pinId, PinnedState state) {}

  @Override
  public void onPinsChanged(List<Pin> pins) {}

  @Override
  public void onErasedData() {}

  private void writeImages(Tuning tuning, Map<String, Predicate<PartitionState>> conditions)
      throws IOException {
    for (int seed = 100; seed < 110 && !conditions.isEmpty(); seed++) {
      ScriptedCluster sites = createSplitSites(seed, tuning);
      List<SimulatedNode> nodes =
          Stream.of(0, 1).flatMap(site -> sites.cluster.getNodes(site).stream()).toList();
      sites.heal();
      for (int millis = 0; millis < 5000 && !conditions.isEmpty(); millis++) {
        List<ShardDisk> disks = nodes.stream().map(node -> node.copyDisks().getFirst()).toList();
        List<PartitionState> states = openStates(disks, tuning);
        for (String name : List.copyOf(conditions.keySet())) {
          if (states.stream().anyMatch(conditions.get(name))) {
            writeImage(name, disks);
            conditions.remove(name);
          }
        }
        if (millis % 10 == 0) {
          // These writes change no displayed value, so an image may lose them.
          Update update = Update.builder().set("status", "open").build();
          String key = "case-" + (millis + 1) % RECORD_COUNT;
          nodes
              .getLast()
              .submit(new Request.UpdateRecord(ScriptedCluster.TABLE, key, update, null), _ -> {});
        }
        sites.runSeconds(0.001);
      }
    }
    assertThat(conditions.keySet()).as("images whose condition never held").isEmpty();
  }

  private static Tuning createTuning(long backlogBytes, long changeIndexKeyCount, int chunkBytes) {
    return new Tuning(
        4 << 10,
        16 << 10,
        backlogBytes,
        changeIndexKeyCount,
        64 << 10,
        chunkBytes,
        2000,
        128 << 20,
        Duration.ofDays(1));
  }

  private static ScriptedCluster createSplitSites(int seed, Tuning tuning) {
    var sites = new ScriptedCluster(seed, 2, tuning);
    for (int index = 0; index < RECORD_COUNT; index++) {
      sites.update(0, "case-" + index, Update.builder().increment("visits", 1));
    }
    sites.awaitConvergence();
    sites.isolate(0);
    for (int index = 0; index < RECORD_COUNT; index++) {
      String key = "case-" + index;
      if (index % 10 == 0) {
        sites.delete(1, key);
      } else {
        sites.update(0, key, Update.builder().set("status", "closed").increment("visits", 5));
        sites.update(0, key, Update.builder().increment("visits", 5));
        sites.update(1, key, Update.builder().set("status", "open").increment("visits", 1));
      }
    }
    sites.runSeconds(30);
    return sites;
  }

  private static boolean hasStagedDeltas(PartitionState state) {
    var deltas = state.getDeltas();
    return deltas.getActors().stream()
        .anyMatch(
            actor -> deltas.getStagedSequence(actor) > deltas.getAppliedSequences().get(actor));
  }

  private static boolean hasDeltasBeyondGap(PartitionState state) {
    var deltas = state.getDeltas();
    return state.getRows().getPhase() == Phase.TRANSFERRING
        && deltas.getActors().stream()
            .anyMatch(actor -> deltas.getReceivedSequence(actor) > deltas.getStagedSequence(actor));
  }

  private List<PartitionState> openStates(List<ShardDisk> disks, Tuning tuning) {
    List<PartitionState> states = new ArrayList<>();
    for (ShardDisk disk : disks) {
      var records = new RecordStore(disk.storage().openStore(Runnable::run), 1 << 12);
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        states.add(new PartitionState(records, partition, PARTITION_COUNT, tuning, this));
      }
    }
    return states;
  }

  private static void writeImage(String name, List<ShardDisk> disks) throws IOException {
    Path file = Files.createDirectories(Path.of("target/images")).resolve(name + ".gz");
    try (var output = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(file)))) {
      for (ShardDisk disk : disks) {
        DiskImages.writeDisk(output, disk);
      }
    }
  }
}
