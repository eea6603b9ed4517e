package io.curie.bench.workload;

import com.github.luben.zstd.ZstdCompressCtx;
import io.curie.bench.workload.ShardBenchmarkData.Chunk;
import io.curie.bench.workload.ShardBenchmarkData.Operation;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.Row;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.records.JoinBatch;
import io.curie.records.JoinPlans;
import io.curie.records.KeyedJoin;
import io.curie.records.RecordJoin;
import io.curie.records.RecordLookup;
import io.curie.records.RecordStore;
import io.curie.storage.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Measures the CPU time and disk traffic of one shard's real store, without Raft and the network.
 * bin/bench-shard runs it, and docs/benchmarks.md describes its steps. The arguments are the step,
 * the store's directory and the record count.
 */
final class ShardBenchmark {
  private static final int LOAD_BATCH_RECORD_COUNT = 20_000;
  private static final int WRITE_BACK_KEY_COUNT = 96;

  /** The stream's deltas are merged by key, in admissions of about this many. */
  private static final int ADMISSION_OPERATION_COUNT = 1000;

  /** Of the three replicas of a partition, one leads it, and on average one is a source. */
  private static final double LEADER_SHARE = 1.0 / 3;

  private final BenchmarkShard shard;
  private final RecordStore records;
  private final ShardBenchmarkData data;
  private final Path directory;
  private final int recordCount;
  private final ProcessMeter meter = new ProcessMeter();

  private ShardBenchmark(BenchmarkShard shard, Path directory, int recordCount) throws IOException {
    this.shard = shard;
    this.directory = directory;
    this.recordCount = recordCount;
    records = shard.records;
    data = new ShardBenchmarkData(directory, recordCount);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[1]);
    int recordCount = Integer.parseInt(arguments[2]);
    try (var shard = new BenchmarkShard(directory, recordCount)) {
      var benchmark = new ShardBenchmark(shard, directory, recordCount);
      switch (arguments[0]) {
        case "prepare" -> benchmark.prepareInputs();
        case "heal" -> benchmark.runHeals(/* evictsFiles= */ false);
        case "evicted-heal" -> benchmark.runHeals(/* evictsFiles= */ true);
        case "writes" -> benchmark.applyTraffic();
        case "load" -> benchmark.loadRecords(recordCount, recordCount / 4);
        default -> throw new IllegalArgumentException("unknown step: " + arguments[0]);
      }
      shard.checkIndexes(0);
    }
  }

  private void prepareInputs() throws IOException, InterruptedException {
    loadRecords(0, recordCount);
    for (int healIndex = 0; healIndex < ShardBenchmarkData.HEAL_COUNT; healIndex++) {
      data.writeSplit(shard, healIndex);
    }
    shard.writeCheckpoint();
    data.writeTraffic(shard, Math.min(recordCount / 2, 2_000_000));
    meter.awaitCompactions();
  }

  /** The time in which this thread generates records does not count. */
  private void loadRecords(int firstId, int loadedCount) throws IOException, InterruptedException {
    Map<String, Double> total = new HashMap<>();
    int endId = firstId + loadedCount;
    for (int id = firstId; id < endId; ) {
      List<byte[]> deltas = data.createCases(id, Math.min(LOAD_BATCH_RECORD_COUNT, endId - id));
      Map<String, Double> background = meter.takeCosts(loadedCount);
      background.keySet().removeAll(List.of("shard", "gc"));
      ProcessMeter.addCosts(total, background, 1);
      for (byte[] delta : deltas) {
        RecordKey key = BenchmarkShard.getKey(id++);
        int partition = BenchmarkShard.getPartition(key);
        records.merge(partition, key, CrdtRecord.EMPTY, List.of(Delta.fromBytes(delta)), null);
        shard.runTasks();
      }
      ProcessMeter.addCosts(total, meter.takeCosts(loadedCount), 1);
    }
    shard.writeCheckpoint();
    meter.awaitCompactions();
    ProcessMeter.addCosts(total, meter.takeCosts(loadedCount), 1);
    ProcessMeter.printCosts("loaded record", total);
  }

  /** The first quarter of the traffic warms the JVM and the cache up. */
  private void applyTraffic() throws IOException, InterruptedException {
    ByteReader traffic = data.openTraffic();
    applyOperations(traffic, traffic.remaining() / 4 * 3);
    var _ = meter.takeCosts(1);
    long writeCount = applyOperations(traffic, 0);
    shard.writeCheckpoint();
    meter.awaitCompactions();
    ProcessMeter.printCosts("applied write", meter.takeCosts(writeCount));
  }

  /** Applies operations until at most {@code remainingBytes} are left, and counts the writes. */
  private long applyOperations(ByteReader traffic, int remainingBytes) throws InterruptedException {
    long writeCount = 0;
    while (traffic.remaining() > remainingBytes) {
      Map<RecordKey, List<Delta>> deltasByKey = new LinkedHashMap<>();
      for (int count = 0; count < ADMISSION_OPERATION_COUNT && traffic.hasRemaining(); count++) {
        Operation operation = Operation.decode(traffic);
        RecordKey key = operation.key();
        if (operation.delta().length > 0) {
          deltasByKey
              .computeIfAbsent(key, _ -> new ArrayList<>(1))
              .add(Delta.fromBytes(operation.delta()));
          writeCount++;
        } else {
          mergeDeltas(key, deltasByKey.getOrDefault(key, List.of()));
          deltasByKey.remove(key);
          var _ = records.borrowForRead(BenchmarkShard.getPartition(key), key);
        }
      }
      for (Map.Entry<RecordKey, List<Delta>> entry : deltasByKey.entrySet()) {
        mergeDeltas(entry.getKey(), entry.getValue());
      }
    }
    return writeCount;
  }

  private void mergeDeltas(RecordKey key, List<Delta> deltas) throws InterruptedException {
    if (!deltas.isEmpty()) {
      int partition = BenchmarkShard.getPartition(key);
      records.merge(partition, key, records.borrowForUpdate(partition, key), deltas, null);
      shard.runTasks();
    }
  }

  private void runHeals(boolean evictsFiles) throws IOException, InterruptedException {
    for (int healIndex = 0; healIndex < ShardBenchmarkData.HEAL_COUNT; healIndex++) {
      List<Chunk> chunks = data.readChunks(healIndex);
      int rowCount = chunks.stream().mapToInt(chunk -> Row.decodeKeys(chunk.rows()).size()).sum();
      System.out.printf("heal %d of %d rows%n", healIndex, rowCount);
      Map<String, Double> total = new HashMap<>();
      startReadStage(evictsFiles);
      encodeSourceChunks(chunks);
      endStage("source", rowCount, total, LEADER_SHARE);
      startReadStage(evictsFiles);
      List<JoinPlans> plans = computePlans(chunks);
      endStage("leader", rowCount, total, LEADER_SHARE);
      stageChunks(chunks, plans);
      endStage("staging", rowCount, total, 1);
      records.getIndexes().startSpoolDrain(shard, () -> {});
      shard.runUntil(() -> !records.getIndexes().hasSpooledTags());
      shard.writeCheckpoint();
      endStage("drain", rowCount, total, 1);
      ProcessMeter.printCosts("before the admission", total);
      publishAndSweep();
      endStage("sweep", rowCount, total, 1);
      writeBack();
      endStage("write-back", rowCount, total, 1);
      ProcessMeter.printCosts("healed row", total);
    }
  }

  private void startReadStage(boolean evictsFiles) throws IOException, InterruptedException {
    if (evictsFiles) {
      String script = "for file in *.sst *.values; do dd if=$file iflag=nocache count=0; done";
      new ProcessBuilder("sh", "-c", script)
          .directory(directory.toFile())
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    }
    var _ = meter.takeCosts(1);
  }

  private void endStage(String stage, int rowCount, Map<String, Double> total, double share)
      throws IOException {
    Map<String, Double> costs = meter.takeCosts(rowCount);
    ProcessMeter.printCosts("  " + stage, costs);
    ProcessMeter.addCosts(total, costs, share);
  }

  /** Reads this side's changes of the same keys, as the source of the other direction does. */
  private void encodeSourceChunks(List<Chunk> chunks) {
    VersionVector known = data.getSequences(ShardBenchmarkData.REMOTE_ACTOR);
    try (StoreSnapshot snapshot = shard.store.openSnapshot();
        var compressor = new ZstdCompressCtx()) {
      for (Chunk chunk : chunks) {
        List<RecordKey> keys = Row.decodeKeys(chunk.rows());
        var rows = new ByteWriter(64 << 10).writeList(keys, RecordKey::encode);
        RecordLookup.readAll(snapshot, chunk.partition(), keys)
            .forEachRemaining(next -> rows.writeBytes(next.record().diff(known).toBytes()));
        var _ = compressor.compress(rows.toByteArray());
      }
    }
  }

  private List<JoinPlans> computePlans(List<Chunk> chunks) {
    List<JoinPlans> plans = new ArrayList<>();
    for (Chunk chunk : chunks) {
      try (JoinBatch batch = records.getPrepared().openBatch(chunk.partition(), listJoins(chunk))) {
        plans.add(batch.computePlans());
      }
    }
    return plans;
  }

  private void stageChunks(List<Chunk> chunks, List<JoinPlans> plans) throws InterruptedException {
    records.getIndexes().allowSpooling();
    for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
      int partition = chunks.get(chunkIndex).partition();
      List<KeyedJoin> joins = listJoins(chunks.get(chunkIndex));
      for (int index = 0; index < joins.size(); index++) {
        records
            .getPrepared()
            .join(partition, chunkIndex + 1, joins.get(index), plans.get(chunkIndex), index);
      }
      shard.runTasks();
    }
    shard.writeCheckpoint();
  }

  private void publishAndSweep() throws InterruptedException {
    for (int partition = 0; partition < BenchmarkShard.PARTITION_COUNT; partition++) {
      records.getPrepared().publish(partition);
      shard.histories.get(partition).publishPrepared();
    }
    var isSwept = new AtomicBoolean();
    records.getWriteBack().prefetch(0, 1, () -> isSwept.set(true));
    shard.runUntil(isSwept::get);
    shard.writeCheckpoint();
  }

  /** It includes the compactions that the earlier stages have left. */
  private void writeBack() throws IOException, InterruptedException {
    for (int partition = 0; partition < BenchmarkShard.PARTITION_COUNT; partition++) {
      while (records.getWriteBack().isPending(partition)) {
        var _ = records.getWriteBack().staysPending(partition, WRITE_BACK_KEY_COUNT);
        records.getWriteBack().writeNext(partition, WRITE_BACK_KEY_COUNT, () -> true);
        shard.runTasks();
      }
    }
    shard.writeCheckpoint();
    meter.awaitCompactions();
  }

  private List<KeyedJoin> listJoins(Chunk chunk) {
    VersionVector local = data.getSequences(ShardBenchmarkData.LOCAL_ACTOR);
    VersionVector remote = data.getSequences(ShardBenchmarkData.REMOTE_ACTOR);
    List<KeyedJoin> joins = new ArrayList<>();
    Row.forEachEncoded(
        chunk.rows(),
        (key, diff) -> joins.add(new KeyedJoin(key, new RecordJoin(local, diff, remote))));
    return joins;
  }
}
