package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the slot tables with {@link CrdtRecord#rewrite}, which applies each delta to the decoded
 * entries. Replicas receive batches of random length, in reused buffers.
 */
class SlotTableTest {
  private record SentDelta(Delta delta, VersionVector dependencies) {}

  private final RecordBuffer input = new RecordBuffer();
  private final RecordBuffer output = new RecordBuffer();
  private int seenFlags;

  @Test
  void batchesEqualRewritesOfTheDecodedEntries() {
    Seeds.runEach(300, this::runHistory);
    assertThat(seenFlags).isEqualTo(0xFF);
  }

  @Test
  void batchMayHaveMoreStampsAndBytesThanATableHolds() {
    for (int elementCount : new int[] {1, 200}) {
      var replica = new Replica(0);
      replica.update(
          Update.builder().add("members", IntStream.range(0, elementCount).boxed().toArray()));
      CrdtRecord before = replica.record;
      List<Delta> batch = new ArrayList<>();
      for (int step = 0; step < 600; step++) {
        String note = step + "x".repeat(step < 400 ? 0 : 900);
        batch.add(replica.write(Mutation.of(Update.builder().set("note", note).build()), null));
      }

      assertEquivalent(before.applyAll(batch, output), rewriteAll(before, batch));
    }
  }

  private void runHistory(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var mutations = new RandomMutations(random, seed % 8 == 0);
    List<Replica> replicas =
        List.of(new Replica(0), new Replica(1), new Replica(2), new Replica(3));
    List<SentDelta> sent = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      Replica replica = replicas.get(random.nextInt(replicas.size()));
      replica.clockMillis = random.nextInt(20);
      if (random.nextInt(3) == 0) {
        var terms = new IndexTerms(List.of(mutations.createPath(), mutations.createPath()));
        receiveBatch(replica, takeBatch(replica, sent, 1 + random.nextInt(16)), terms);
        continue;
      }
      VersionVector dependencies = replica.sequences;
      CrdtRecord before = replica.record;
      try {
        Delta delta = writeRandomly(replica, mutations, random);
        sent.add(new SentDelta(delta, dependencies));
        assertEquivalent(replica.record, rewriteAll(before, List.of(delta)));
      } catch (CurieException _) {
        assertThat(replica.record).isSameAs(before);
      }
    }
  }

  private static Delta writeRandomly(Replica replica, RandomMutations mutations, Random random) {
    if (random.nextInt(2000) == 0) {
      return replica.write(Mutation.ERASE, null);
    }
    int choice = replica.record.isPresent() ? random.nextInt(8) : -1;
    FieldPath counter = new FieldPath(List.of("count"));
    if (choice == 0 && !replica.read().conflicts().isEmpty()) {
      var conflict = replica.read().conflicts().entrySet().iterator().next();
      List<String> ids = List.of(conflict.getValue().getLast().id());
      return replica.save(Update.builder().discard(conflict.getKey(), ids), replica.getContext());
    }
    return switch (choice) {
      case 1 -> replica.update(Update.builder().increment(counter, random.nextInt(3) - 1));
      case 2 -> replica.update(Update.builder().set(counter, Value.of(random.nextInt(2))));
      default -> replica.write(mutations.createMutation(), null);
    };
  }

  private static List<Delta> takeBatch(Replica replica, List<SentDelta> sent, int limit) {
    List<Delta> batch = new ArrayList<>();
    for (SentDelta next : sent) {
      if (batch.size() < limit
          && !next.delta().getDot().isCoveredBy(replica.sequences)
          && replica.sequences.covers(next.dependencies())) {
        batch.add(Delta.fromBytes(next.delta().toBytes()));
        replica.sequences = replica.sequences.including(next.delta().getDot());
      }
    }
    return batch;
  }

  private void receiveBatch(Replica replica, List<Delta> batch, IndexTerms terms) {
    byte[] bytes = replica.record.toBytes();
    CrdtRecord before = replica.record;
    if (bytes.length <= RecordBuffer.CAPACITY_BYTES && batch.size() % 2 == 0) {
      System.arraycopy(bytes, 0, input.getArray(), 0, bytes.length);
      before = input.wrapRecord(bytes.length);
    }
    CrdtRecord after = before.applyAll(batch, output);
    CrdtRecord expected = rewriteAll(replica.record, batch);
    assertEquivalent(after, expected);
    assertThat(before.toBytes()).isEqualTo(bytes);

    IndexTerms.RecordTerms oldTerms = terms.extract(replica.record);
    IndexTerms.Change change =
        terms.mayDiffer(before, after)
            ? terms.extractChange(before, after, IndexTerms.MAX_TERM_COUNT)
            : null;
    assertThat((change == null ? oldTerms : change.before()).hasSameTerms(oldTerms)).isTrue();
    assertThat((change == null ? oldTerms : change.after()).hasSameTerms(terms.extract(expected)))
        .isTrue();

    // A fragmented record is retained by caches, so it must not refer to a buffer.
    replica.record = after.isFragmented() ? after : CrdtRecord.fromBytes(after.toBytes());
    Arrays.fill(input.getArray(), (byte) -1);
    Arrays.fill(output.getArray(), (byte) -1);
    assertThat(replica.record.getDigest()).isEqualTo(expected.getDigest());
  }

  private static CrdtRecord rewriteAll(CrdtRecord record, List<Delta> deltas) {
    CrdtRecord result = record;
    for (Delta delta : deltas) {
      result = result.isErased() && !delta.isErasure() ? result : result.rewrite(delta);
    }
    return result;
  }

  private void assertEquivalent(CrdtRecord actual, CrdtRecord expected) {
    List<Entry> entries = actual.listStoredEntries();
    List<Entry> expectedEntries = expected.listStoredEntries();
    if (Entries.computeDigest(entries) != Entries.computeDigest(expectedEntries)
        || !Entries.isPairwise(entries, expectedEntries, Entry::hasSameId)) {
      assertThat(describeEntries(entries)).isEqualTo(describeEntries(expectedEntries));
    }
    if (actual.isPresent()) {
      assertThat(actual.getDigest())
          .isEqualTo(Entries.computeDigest(Entries.removeOrphanFloors(expectedEntries)));
    }
    assertThat(actual.getFrontier()).isEqualTo(expected.getFrontier());
    assertThat(actual.getSummary()).isEqualTo(expected.getSummary());
    assertThat(actual.getStateDigest()).isEqualTo(expected.getStateDigest());
    if (!actual.isEmpty()) {
      int flags = actual.toBytes()[1] & 0xFF;
      boolean hasResolutions = !expected.getSuppressedEntries().isEmpty();
      assertThat(flags & ~RecordFlags.IS_FRAGMENTED)
          .isEqualTo(
              RecordFlags.compute(expected.openReader(), expected.getSummary(), hasResolutions)
                  | (hasResolutions ? RecordFlags.HAS_RESOLUTIONS : 0)
                  | RecordFlags.HAS_EXACT_FLAGS);
      seenFlags |= flags;
    }
  }

  private static List<String> describeEntries(List<Entry> entries) {
    return entries.stream()
        .map(
            entry ->
                "%s %s %d"
                    .formatted(
                        HexFormat.of().formatHex(entry.copyPrefix(entry.getLength())),
                        entry.stamp(),
                        entry.ordinal()))
        .toList();
  }
}
