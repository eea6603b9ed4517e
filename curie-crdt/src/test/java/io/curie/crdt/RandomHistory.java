package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordBody;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A seeded schedule of writes, reads, stream deliveries, joins, pruning and restarts. */
final class RandomHistory {
  private record SentDelta(Delta delta, VersionVector dependencies) {}

  private record Read(ReadContext context, VersionVector sequences) {}

  final Random random;
  final RandomMutations mutations;
  final List<Replica> replicas = new ArrayList<>();

  /** The index of a delta is its operation's id in the specification. */
  private final List<SentDelta> deltas = new ArrayList<>();

  private final Specification specification = new Specification();
  private final List<Read> reads = new ArrayList<>();
  private final List<Replica> snapshots = new ArrayList<>();

  /** Every eighth seed generates large records. */
  RandomHistory(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    mutations = new RandomMutations(random, seed % 8 == 0);
    for (int site = 3 + random.nextInt(3); site > 0; site--) {
      replicas.add(new Replica(site - 1));
    }
  }

  Replica chooseReplica() {
    return replicas.get(random.nextInt(replicas.size()));
  }

  /** Runs one random step on {@code replica}. */
  void runStep(Replica replica) {
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> deliverDeltas(replica, 1 + random.nextInt(8));
      case 3 -> joinSnapshot(replica);
      case 4 -> pruneFloors(replica);
      case 5 -> replica.record = CrdtRecord.fromBytes(replica.record.toBytes());
      default -> write(replica);
    }
    snapshots.add(replica.copy());
    if (replica.record.isPresent()) {
      reads.add(new Read(replica.getContext(), replica.sequences));
    }
  }

  @Nullable RecordBody getExpectedBody(Replica replica) {
    return specification.evaluate(listOperations(replica.sequences));
  }

  /** Delivers up to {@code limit} deltas, in a random causal order. */
  void deliverDeltas(Replica replica, int limit) {
    for (int count = 0; count < limit; count++) {
      List<SentDelta> ready =
          deltas.stream()
              .filter(sent -> !sent.delta().getDot().isCoveredBy(replica.sequences))
              .filter(sent -> replica.sequences.covers(sent.dependencies()))
              .toList();
      if (ready.isEmpty()) {
        return;
      }
      replica.receive(ready.get(random.nextInt(ready.size())).delta());
    }
  }

  void pruneFloors(Replica replica) {
    replica.record =
        replica.record.pruneFloors(
            (owner, floorDot) ->
                replicas.stream()
                    .filter(site -> owner == CrdtRecord.ALL_OWNERS || site.actor == owner)
                    .allMatch(site -> hasReport(replica, site.actor, floorDot)));
  }

  private boolean hasReport(Replica replica, int owner, Dot floorDot) {
    return Stream.concat(snapshots.stream(), replicas.stream())
        .filter(state -> state.actor == owner && floorDot.isCoveredBy(state.sequences))
        .anyMatch(state -> replica.sequences.covers(state.sequences));
  }

  private void joinSnapshot(Replica replica) {
    if (!snapshots.isEmpty()) {
      VersionVector earlier = snapshots.get(random.nextInt(snapshots.size())).sequences;
      replica.join(
          snapshots.get(snapshots.size() - 1 - random.nextInt(Math.min(8, snapshots.size()))),
          random.nextBoolean() ? replica.sequences : replica.sequences.min(earlier));
    }
  }

  private void write(Replica replica) {
    Mutation mutation = mutations.createMutation();
    List<Read> usable =
        reads.stream().filter(read -> replica.sequences.covers(read.sequences())).toList();
    Read read =
        usable.isEmpty() || random.nextBoolean() ? null : usable.get(random.nextInt(usable.size()));
    ReadContext context = read == null ? null : read.context();
    BitSet known = listOperations(replica.sequences);
    BitSet observed = read == null ? null : listOperations(read.sequences());
    boolean isStaleKeep = specification.isStaleKeep(mutation, known, observed);
    if (isStaleKeep || specification.isTypeMismatch(mutation, known)) {
      ErrorCode expected = isStaleKeep ? ErrorCode.PRECONDITION_FAILED : ErrorCode.TYPE_MISMATCH;
      assertThatThrownBy(() -> replica.write(mutation, context))
          .isInstanceOfSatisfying(
              CurieException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
      return;
    }
    // Few distinct timestamps, in no causal order, exercise ties and clock skew.
    replica.clockMillis = random.nextInt(20);
    specification.addOperation(
        mutation, Actor.getSite(replica.actor), replica.clockMillis, known, observed);
    writeDelta(replica, mutation, context);
  }

  /** Writes without the specification; only deliveries and such writes may follow. */
  void writeDelta(Replica replica, Mutation mutation, @Nullable ReadContext context) {
    VersionVector dependencies = replica.sequences;
    deltas.add(new SentDelta(replica.write(mutation, context), dependencies));
  }

  private BitSet listOperations(VersionVector sequences) {
    var ids = new BitSet();
    for (int id = 0; id < deltas.size(); id++) {
      ids.set(id, deltas.get(id).delta().getDot().isCoveredBy(sequences));
    }
    return ids;
  }
}
