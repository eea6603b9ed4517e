package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RecordPropertyTest {
  private static final int STEP_COUNT = 80;

  @Test
  void everyReadEqualsSpecification() {
    Seeds.runEach(
        1000,
        seed -> {
          var history = new RandomHistory(seed);
          for (int step = 0; step < STEP_COUNT; step++) {
            Replica replica = history.chooseReplica();
            history.runStep(replica);
            assertMatchesSpecification(history, replica);
            assertThat(replica.record.getStateDigest())
                .isEqualTo(CrdtRecord.fromBytes(replica.record.toBytes()).getStateDigest());
          }
        });
  }

  @Test
  void deltasAndJoinsConvergeToSameStateWithoutOrphanFloors() {
    Seeds.runEach(
        300,
        seed -> {
          RandomHistory history = runHistory(seed);
          Replica joined = history.chooseReplica().copy();
          history.replicas.forEach(joined::join);
          history.replicas.forEach(replica -> history.deliverDeltas(replica, Integer.MAX_VALUE));
          for (Replica replica : history.replicas) {
            long stateDigest = replica.record.getStateDigest();
            history.pruneFloors(replica);
            assertMatchesSpecification(history, replica);
            assertThat(replica.record.getDigest()).isEqualTo(joined.record.getDigest());
            assertThat(stateDigest)
                .isEqualTo(replica.record.getStateDigest())
                .isEqualTo(joined.record.getStateDigest());
            List<Entry> removals = RemovalEntries.listEntries(replica.record);
            assertThat(removals).allMatch(each -> RemovalEntries.isEffective(each, replica.record));
            assertThat(replica.record.getSummary().orphanCount() - removals.size())
                .isEqualTo(
                    Existence.needsTombstones(replica.record.openReader())
                        ? Existence.listTombstones(replica.record.openReader()).size()
                        : 0);
            assertThat(replica.record.isEmpty()).isEqualTo(!joined.record.isPresent());
          }
        });
  }

  @Test
  void joinIsCommutativeAssociativeAndIdempotent() {
    Seeds.runEach(
        300,
        seed -> {
          List<Replica> replicas = runHistory(seed).replicas;
          Replica first = replicas.get(0);
          Replica second = replicas.get(1);
          Replica third = replicas.get(2);
          assertThat(join(first, second).record.getDigest())
              .isEqualTo(join(second, first).record.getDigest());
          assertThat(join(join(first, second), third).record.getDigest())
              .isEqualTo(join(first, join(second, third)).record.getDigest());
          assertThat(join(first, first).record).isSameAs(first.record);
          Replica joined = join(first, second);
          assertThat(join(joined, second).record).isSameAs(joined.record);
        });
  }

  @Test
  void siteThatAcceptsContextHasEveryChangeThatItsReadObserved() {
    Seeds.runEach(
        500,
        seed -> {
          var history = new RandomHistory(seed);
          for (int step = 0; step < STEP_COUNT; step++) {
            Replica reader = history.chooseReplica();
            history.runStep(reader);
            for (Replica target : history.replicas) {
              if (reader.record.isPresent() && !target.isBehind(reader.getContext())) {
                assertThat(join(target, reader).record.getDigest())
                    .isEqualTo(target.record.getDigest());
              }
            }
          }
        });
  }

  private static Replica join(Replica left, Replica right) {
    Replica result = left.copy();
    result.join(right);
    return result;
  }

  private static RandomHistory runHistory(long seed) {
    var history = new RandomHistory(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      history.runStep(history.chooseReplica());
    }
    return history;
  }

  private static void assertMatchesSpecification(RandomHistory history, Replica replica) {
    RecordBody expected = history.getExpectedBody(replica);
    CrdtRecord record = replica.record;
    assertThat(record.isPresent()).isEqualTo(expected != null);
    assertThat(record.getSummary())
        .as("incrementally maintained summary")
        .isEqualTo(Summary.of(record.openReader().listAll()));
    if (expected == null) {
      return;
    }
    assertThat(replica.readWithoutIds()).isEqualTo(expected);
    assertThat(record.hasConflicts())
        .isEqualTo(expected.deletedConcurrently() || !expected.conflicts().isEmpty());
    List<FieldPath> filter =
        List.of(history.mutations.createPath(), history.mutations.createPath());
    assertThat(RecordBody.fromBytes(record.render(Projection.of(filter), Replica.SITE_NAMES)))
        .isEqualTo(filterBody(replica.read(), filter));
  }

  private static RecordBody filterBody(RecordBody body, List<FieldPath> filter) {
    var conflicts = new HashMap<>(body.conflicts());
    conflicts.keySet().removeIf(path -> filter.stream().noneMatch(path::startsWith));
    return new RecordBody(
        filterMembers(body.fields(), List.of(), filter),
        conflicts,
        body.deletedConcurrently(),
        body.survivingEdit());
  }

  private static Value.ObjectValue filterMembers(
      Value.ObjectValue object, List<String> parent, List<FieldPath> filter) {
    Map<String, Value> members = new HashMap<>();
    object
        .members()
        .forEach(
            (name, member) -> {
              List<String> path = new ArrayList<>(parent);
              path.add(name);
              if (filter.contains(new FieldPath(path))) {
                members.put(name, member);
              } else if (member instanceof Value.ObjectValue nested) {
                Value.ObjectValue filtered = filterMembers(nested, path, filter);
                if (!filtered.members().isEmpty()) {
                  members.put(name, filtered);
                }
              }
            });
    return new Value.ObjectValue(members);
  }
}
