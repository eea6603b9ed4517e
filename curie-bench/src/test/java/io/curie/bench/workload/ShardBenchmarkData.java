package io.curie.bench.workload;

import io.curie.bench.run.Load;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.Row;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Value;
import io.curie.records.RecordStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates the inputs of {@link ShardBenchmark}, which are the same in each run. */
final class ShardBenchmarkData {
  /** The registry's split changes 30 million of 400 million keys. */
  static final int CHANGED_KEY_STRIDE = 13;

  /** The first heal warms the JVM up. */
  static final int HEAL_COUNT = 2;

  static final int LOCAL_ACTOR = 0;
  static final int REMOTE_ACTOR = 3;

  private static final int SITE_COUNT = 5;
  private static final int CHUNK_ROW_COUNT = 128;
  private static final int TEXT_LENGTH = 280;
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** A replica serves one of 15 reads of a key: that of one leader in five sites. */
  private static final int REPLICA_COUNT = 3 * SITE_COUNT;

  record Chunk(int partition, byte[] rows) {}

  /** An empty {@code delta} is a read. */
  record Operation(RecordKey key, byte[] delta) {
    static Operation decode(ByteReader reader) {
      return new Operation(RecordKey.fromBytes(reader.readBytes()), reader.readBytes());
    }
  }

  private final Path directory;
  private final int recordCount;
  private final Registry registry;

  ShardBenchmarkData(Path directory, int recordCount) {
    this.directory = directory;
    this.recordCount = recordCount;
    var options = new WorkloadOptions();
    options.recordCount = recordCount;
    options.recordBytes = Integer.getInteger("record_bytes", options.recordBytes);
    registry = new Registry(BenchmarkShard.TABLE, 1, options);
  }

  /** Returns the sequences of the side of {@code actor}, or those before the split for -1. */
  VersionVector getSequences(int actor) {
    VersionVector sequences = VersionVector.EMPTY;
    for (int site = 0; site < SITE_COUNT; site++) {
      sequences = sequences.with(site, site == actor ? 2L * recordCount : recordCount);
    }
    return sequences;
  }

  /** Returns the encoded deltas that create the cases from {@code firstId}, on other threads. */
  List<byte[]> createCases(int firstId, int caseCount) {
    return IntStream.range(firstId, firstId + caseCount)
        .parallel()
        .mapToObj(
            id -> {
              var mutation =
                  Mutation.of(registry.createCase(id, new SplittableRandom(id)).update());
              var dot = new Dot(id % SITE_COUNT, id + 1L);
              return CrdtRecord.EMPTY.evaluate(mutation, null, dot, START_MILLIS + id).toBytes();
            })
        .toList();
  }

  /** Makes the changes of {@link HealWorkload}: this side's in the store, the other's as chunks. */
  void writeSplit(BenchmarkShard shard, int healIndex) throws IOException, InterruptedException {
    var random = new SplittableRandom(healIndex);
    List<List<Row>> rowsByPartition = new ArrayList<>();
    for (int partition = 0; partition < BenchmarkShard.PARTITION_COUNT; partition++) {
      rowsByPartition.add(new ArrayList<>());
    }
    for (int id = healIndex; id < recordCount; id += CHANGED_KEY_STRIDE) {
      RecordKey key = BenchmarkShard.getKey(id);
      int partition = BenchmarkShard.getPartition(key);
      CrdtRecord base = shard.records.getForUpdate(partition, key);
      Delta local = createSplitEdit(base, id, LOCAL_ACTOR, random);
      Delta remote = createSplitEdit(base, id, REMOTE_ACTOR, random);
      rowsByPartition.get(partition).add(new Row(key, base.apply(remote).diff(getSequences(-1))));
      shard.records.apply(partition, key, base, List.of(local));
      shard.runTasks();
    }
    rowsByPartition.forEach(rows -> rows.sort(Comparator.comparing(Row::key)));
    var file = new ByteWriter();
    for (int start = 0; start < recordCount / CHANGED_KEY_STRIDE; start += CHUNK_ROW_COUNT) {
      for (int partition = 0; partition < rowsByPartition.size(); partition++) {
        List<Row> rows = rowsByPartition.get(partition);
        if (start < rows.size()) {
          int end = Math.min(rows.size(), start + CHUNK_ROW_COUNT);
          file.writeVarInt(partition).writeBytes(Row.encodeAll(rows.subList(start, end)));
        }
      }
    }
    Files.write(directory.resolve("heal-" + healIndex + ".input"), file.toByteArray());
  }

  List<Chunk> readChunks(int healIndex) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    ByteReader reader = openInput("heal-" + healIndex);
    while (reader.hasRemaining()) {
      chunks.add(new Chunk(reader.readVarInt(), reader.readBytes()));
    }
    return chunks;
  }

  /** Saves the registry's writes and this replica's share of its reads, and changes no record. */
  void writeTraffic(BenchmarkShard shard, int writeCount) throws IOException {
    var random = new SplittableRandom(1);
    Load.Source source = registry.createSource(List.of("read=56", "write=20"));
    Map<RecordKey, CrdtRecord> changedRecords = new HashMap<>();
    var file = new ByteWriter();
    for (int writeIndex = 0; writeIndex < writeCount; ) {
      var request = (Request.RecordRequest) source.createRequest(0, random);
      RecordKey key = RecordKey.of(BenchmarkShard.TABLE, request.key());
      if (request instanceof Request.RecordWrite write) {
        CrdtRecord before =
            changedRecords.computeIfAbsent(
                key, _ -> RecordStore.read(shard.store, BenchmarkShard.getPartition(key), key));
        Mutation mutation =
            write instanceof Request.UpdateRecord edit
                ? Mutation.of(edit.update())
                : Mutation.DELETE;
        long sequence = 2L * recordCount + ++writeIndex;
        var dot = new Dot(random.nextInt(SITE_COUNT), sequence);
        Delta delta = before.evaluate(mutation, null, dot, START_MILLIS + sequence);
        changedRecords.put(key, before.apply(delta));
        file.writeBytes(key.toBytes()).writeBytes(delta.toBytes());
      } else if (random.nextInt(REPLICA_COUNT) == 0) {
        file.writeBytes(key.toBytes()).writeBytes(new byte[0]);
      }
    }
    Files.write(directory.resolve("traffic.input"), file.toByteArray());
  }

  /** Returns a reader for {@link Operation#decode}. */
  ByteReader openTraffic() throws IOException {
    return openInput("traffic");
  }

  private ByteReader openInput(String name) throws IOException {
    return new ByteReader(Files.readAllBytes(directory.resolve(name + ".input")));
  }

  private Delta createSplitEdit(CrdtRecord record, int id, int actor, SplittableRandom random) {
    var text =
        new FieldEdit.SetValue(
            FieldPath.of(actor == LOCAL_ACTOR ? "exposure" : "travel"),
            Value.of(Text.generate(TEXT_LENGTH, random)));
    List<FieldEdit> edits = List.of(registry.editStatus(id, random), text);
    long millis = START_MILLIS + recordCount + random.nextInt(recordCount);
    var dot = new Dot(actor, recordCount + id + 1L);
    return record.evaluate(
        Mutation.of(registry.createUpdate(id, edits).update()), null, dot, millis);
  }
}
