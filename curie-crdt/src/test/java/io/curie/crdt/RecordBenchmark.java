package io.curie.crdt;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Prints the single-threaded cost of record operations. It is run by hand, not as a test. */
final class RecordBenchmark {
  private static final int RECORD_COUNT = 1024;
  private static final int ROUND_COUNT = 41;
  private static final long TIMESTAMP = 1_800_100_000_000L;

  private RecordBenchmark() {}

  static void main() {
    measureCases(0, 0);
    measureCases(30, 0);
    measureCases(30, 5);
    for (int elementCount : new int[] {1_000, 10_000, 100_000}) {
      measureSet(elementCount);
    }
  }

  private static void measureCases(int editCount, int concurrentEditCount) {
    var records = new CrdtRecord[RECORD_COUNT];
    var edits = new Mutation[RECORD_COUNT];
    var deltas = new byte[RECORD_COUNT][];
    var diffSizes = new IntSummaryStatistics();
    var dot = new Dot(new Replica(0).actor, 20_000_000);
    for (int index = 0; index < RECORD_COUNT; index++) {
      var cases = new CaseRecords(index);
      for (int count = 0; count < editCount; count++) {
        cases.writeToAll(cases.createEdit());
      }
      for (int count = 0; count < concurrentEditCount; count++) {
        cases.writeConcurrently();
      }
      records[index] = cases.replicas.getFirst().record;
      edits[index] = Mutation.of(cases.createEdit().build());
      deltas[index] = records[index].evaluate(edits[index], null, dot, TIMESTAMP).toBytes();
      Replica source = cases.replicas.getFirst();
      VersionVector receiverSequences = source.sequences;
      source.update(Update.builder().set("summary", cases.createText(290)));
      diffSizes.accept(source.record.diff(receiverSequences).toBytes().length);
    }
    System.out.printf("Diff of a 300-byte field, mean bytes: %.0f%n", diffSizes.getAverage());
    System.out.printf(
        "Case after %d edits and %d concurrent pairs, mean bytes: record %.0f, causal metadata %.0f, delta %.0f%n",
        editCount,
        concurrentEditCount,
        Arrays.stream(records).mapToInt(CrdtRecord::getSizeBytes).average().orElseThrow(),
        Arrays.stream(records).mapToInt(EncodingSizeTest::getMetadataSize).average().orElseThrow(),
        Arrays.stream(deltas).mapToInt(delta -> delta.length).average().orElseThrow());
    Mutation creation = Mutation.of(new CaseRecords(0).createCase().build());
    var index = new IndexTerms(FieldPath.parseAll(List.of("postcode", "status")));
    var authenticator = new ContextAuthenticator(new byte[32]);
    var key = RecordKey.of("cases", "case-12345678");
    measure(
        "evaluate creation",
        _ -> CrdtRecord.EMPTY.evaluate(creation, null, dot, TIMESTAMP).toBytes().length);
    measure(
        "evaluate edit",
        i -> reload(records[i]).evaluate(edits[i], null, dot, TIMESTAMP).toBytes().length);
    measure(
        "decode and apply",
        i -> reload(records[i]).apply(Delta.fromBytes(deltas[i])).getSizeBytes());
    measure(
        "render and sign context",
        i -> {
          CrdtRecord record = reload(records[i]);
          return record.render(null, Replica.SITE_NAMES).length
              + authenticator.sign(key, record.getContext(record.getFrontier(), null)).length;
        });
    measure("digest", i -> (int) reload(records[i]).getDigest());
    measure("extract terms", i -> index.extract(reload(records[i])).displayed().size());
  }

  /** Returns the record as a cache of bytes does: not yet parsed. */
  private static CrdtRecord reload(CrdtRecord record) {
    return CrdtRecord.fromBytes(record.toBytes());
  }

  private static void measureSet(int elementCount) {
    var replica = new Replica(0);
    var random = new Random(1);
    IntStream.range(0, elementCount)
        .forEach(element -> replica.update(Update.builder().add("members", "e" + element)));
    List<Mutation> edits = new ArrayList<>();
    for (int index = 0; index < RECORD_COUNT; index++) {
      edits.add(
          Mutation.of(Update.builder().add("members", "e" + random.nextInt(elementCount)).build()));
    }
    measure(
        "add to a set of " + elementCount,
        i -> replica.write(edits.get(i), null).isEmpty() ? 0 : 1);
  }

  private static void measure(String name, IntUnaryOperator operation) {
    int operationCount = 10 * RECORD_COUNT;
    long checksum = 0;
    double[] micros = new double[ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = System.nanoTime();
      for (int count = 0; count < operationCount; count++) {
        checksum += operation.applyAsInt(count % RECORD_COUNT);
      }
      micros[round] = (System.nanoTime() - startNanos) / 1000.0 / operationCount;
    }
    Arrays.sort(micros);
    System.out.printf(
        "  %-24s best %5.2f us, median %5.2f us (checksum %d)%n",
        name, micros[0], micros[ROUND_COUNT / 2], checksum);
  }
}
