package io.curie.bench.workload;

import io.curie.bench.run.Load;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Request;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Writes the input of {@link ReplicaBenchmark}: the deltas and point reads that one of 15 replicas
 * sees of the registry workload. The arguments are the output file, the record count, the write
 * count and {@code skewed} or {@code uniform}.
 *
 * <pre>
 * trace = (utf(key) int(length) delta)*    The length is 0 for a read.
 * </pre>
 */
final class DeltaTrace {
  static final String TABLE = "cases";
  private static final int SITE_COUNT = 5;
  private static final int REPLICA_COUNT = 15;

  /** Another site sees a write after this many later ones: 100 ms at 30,000 writes a second. */
  private static final int VISIBILITY_DELAY_WRITES = 3000;

  /** A record as all sites see it, and the deltas that only their origins have seen. */
  private static final class History {
    final Queue<Delta> unstableDeltas = new ArrayDeque<>(2);
    CrdtRecord stable = CrdtRecord.EMPTY;
  }

  private final Registry registry;
  private final int recordCount;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, History> histories = new HashMap<>();
  private final Queue<History> unstableWrites = new ArrayDeque<>();
  private long sequence;

  DeltaTrace(int recordCount, boolean hasUniformKeys) {
    var options = new WorkloadOptions();
    options.recordCount = recordCount;
    options.hasUniformKeys = hasUniformKeys;
    registry = new Registry(TABLE, 1, options);
    this.recordCount = recordCount;
    sequence = recordCount;
  }

  public static void main(String[] arguments) throws IOException {
    var trace = new DeltaTrace(Integer.parseInt(arguments[1]), arguments[3].equals("uniform"));
    try (var output =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(Path.of(arguments[0]))))) {
      trace.writeOperations(Integer.parseInt(arguments[2]), output);
    }
  }

  static RecordKey createKey(String key) {
    return RecordKey.of(TABLE, key);
  }

  /** Returns the delta that creates the initial case {@code id}, the same in each process. */
  Delta createInitialCase(int id) {
    Mutation mutation = Mutation.of(registry.createCase(id, new SplittableRandom(id)).update());
    return evaluate(CrdtRecord.EMPTY, mutation, new Dot(id % SITE_COUNT, id + 1L));
  }

  private void writeOperations(int writeCount, DataOutputStream output) throws IOException {
    Load.Source source = registry.createSource(List.of("read=56", "write=20"));
    while (sequence < (long) recordCount + writeCount) {
      var request = (Request.RecordRequest) source.createRequest(0, random);
      if (request instanceof Request.RecordWrite write) {
        byte[] delta = createDelta(write).toBytes();
        output.writeUTF(request.key());
        output.writeInt(delta.length);
        output.write(delta);
      } else if (random.nextInt(REPLICA_COUNT) == 0) {
        output.writeUTF(request.key());
        output.writeInt(0);
      }
    }
  }

  private Delta createDelta(Request.RecordWrite write) {
    var dot = new Dot(random.nextInt(SITE_COUNT), ++sequence);
    History history = histories.computeIfAbsent(write.key(), this::createHistory);
    CrdtRecord visible = history.stable;
    for (Delta delta : history.unstableDeltas) {
      visible = delta.getDot().actor() == dot.actor() ? visible.apply(delta) : visible;
    }
    Mutation mutation =
        write instanceof Request.UpdateRecord edit ? Mutation.of(edit.update()) : Mutation.DELETE;
    Delta delta = evaluate(visible, mutation, dot);
    history.unstableDeltas.add(delta);
    unstableWrites.add(history);
    if (unstableWrites.size() > VISIBILITY_DELAY_WRITES) {
      History oldest = unstableWrites.remove();
      oldest.stable = oldest.stable.apply(oldest.unstableDeltas.remove());
    }
    return delta;
  }

  private History createHistory(String key) {
    var history = new History();
    int id = Integer.parseInt(key.substring(key.indexOf('-') + 1));
    if (id < recordCount) {
      history.stable = CrdtRecord.EMPTY.apply(createInitialCase(id));
    }
    return history;
  }

  private static Delta evaluate(CrdtRecord record, Mutation mutation, Dot dot) {
    return record.evaluate(mutation, null, dot, 1_800_000_000_000L + dot.sequence() / 30);
  }
}
