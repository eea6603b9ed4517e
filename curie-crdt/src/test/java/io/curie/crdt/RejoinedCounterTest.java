package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a script on one counter twice, and ends its split with a heal or with the rejoin of site 1.
 * That site is then rebuilt. A step is "cut", "merge", or a site, a job or "-", and an operation,
 * as in "1A:increment".
 */
final class RejoinedCounterTest {
  private static final FieldPath COUNT = FieldPath.of("count");
  private static final List<String> OPERATIONS =
      List.of(
          "increment",
          "increment",
          "increment",
          "increment",
          "set",
          "form",
          "form",
          "unset",
          "delete",
          "discard",
          "revert",
          "revert",
          "revert");

  @ParameterizedTest
  @ValueSource(
      strings = {
        // A subtraction applies only to the part of its run that holds the increment.
        "1A:increment cut 1-:increment 1A:revert 0A:revert merge",
        "1A:increment cut 1-:increment 1A:revert 0-:set merge",
        "1A:increment 1B:increment cut 1-:increment merge 0A:revert 0B:revert",
        "1A:increment cut 1-:increment 0-:set merge 0B:unset 0A:revert 0B:revert",
        "1-:increment 1A:increment cut 1A:revert 0-:set 1-:increment merge 0B:unset 0B:revert",
        // A resolution has a floor for each subtraction.
        "cut 0-:increment 0A:increment 1-:set merge 0A:revert 0-:discard cut 1-:increment merge",
        // The number of a form includes each increment once.
        "1-:increment cut 1-:increment 0A:unset merge 0-:form 0A:revert",
        "1-:increment cut 1-:form merge 0A:unset 0A:revert",
        "1-:increment cut 1-:increment 1-:form merge 0A:unset 0A:revert",
        "1-:increment cut 0-:unset 1-:form merge 0A:unset 0A:revert",
        "1-:increment 1-:form cut 0A:unset 1-:increment merge 0A:revert",
        // A cancellation finds the increments that the history has under their written name.
        "0-:increment cut 1A:increment 1B:set merge 0B:revert 0A:revert",
        "cut 1A:increment 1-:form 1B:increment merge 0B:unset 0A:revert 0B:revert",
        // No part of a cancelled run keeps the counter present.
        "1A:increment cut 1B:increment 1A:revert merge 0B:revert",
        "1A:increment cut 1B:increment 1B:revert merge 0A:revert",
        "1A:increment cut 1B:unset merge 0B:revert 0A:revert"
      })
  void revertsGiveTheResultOfAHeal(String script) {
    assertThat(runScript(script, true)).isEqualTo(runScript(script, false));
  }

  @Test
  void rejoinDividesAPartWithIncrementsOnBothSidesOfTheFork() {
    String script =
        "1A:increment ".repeat(9)
            + "cut "
            + "1A:increment ".repeat(9)
            + "1-:increment 1A:revert 0-:unset merge";

    assertThat(runScript(script, true).getLast()).containsExactly(Value.from(1 << 19));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneRejoinReportsARunOfWhichARevertHasRemovedTheEnd(boolean isFloorPruned) {
    var site = new HistoryReplica(0);
    var lost = new HistoryReplica(1);
    save(lost, null, builder().increment("count", 100));
    site.converge(lost);
    int actor = lost.replica.actor;
    var fork = new Fork(actor, site.replica.sequences.get(actor), Actor.getSalvageActor(actor));
    save(lost, "A", builder().increment("count", 4));
    site.rejoin(lost, fork.newActor());
    site.revert("A");
    List<Entry> floors = Entries.filter(site.replica.record.listStoredEntries(), Entry::isFloor);
    Entry floor = Entries.filter(floors, each -> each.getKind() == EntryKey.COUNTER).getFirst();
    // The cancellation is pruned in either case.
    List<Entry> kept =
        Entries.filter(
            site.replica.record.listStoredEntries(),
            each -> !Counters.isCancellation(each) && !(isFloorPruned && each.equals(floor)));
    VersionVector frontier = site.replica.record.getFrontier();
    RecordDiff diff = RecordDiff.create(kept, frontier, VersionVector.EMPTY);
    CrdtRecord record = CrdtRecord.EMPTY.join(VersionVector.EMPTY, diff, frontier);
    Map<Long, PrunedFloor> prunedFloors =
        isFloorPruned
            ? Map.of(PrunedFloor.getRunId(floor), PrunedFloor.fromEntry(floor))
            : Map.of();

    assertThat(ForkedRuns.undoRejoins(List.of(fork), record, prunedFloors).isExact()).isFalse();
  }

  @Test
  void rejoinKeepsNoTotalWhoseIncrementsAreAllRemoved() {
    var site = new HistoryReplica(0);
    var lost = new HistoryReplica(1);
    save(lost, null, builder().increment("count", 1));
    site.converge(lost);
    ReadContext read = lost.replica.getContext();
    lost.update(null, builder().increment("count", 256).eventTime(Instant.ofEpochSecond(1)));
    Update retraction = builder().set("count", null).eventTime(Instant.ofEpochSecond(2)).build();
    lost.write(null, Mutation.of(retraction), read);

    site.rejoin(lost, Actor.getSalvageActor(lost.replica.actor));

    assertThat(listValues(site).getFirst()).isEqualTo(Value.from(null));
    assertThat(listValues(site)).isEqualTo(listValues(lost));
  }

  @Test
  void revertOfARepeatedWriteDoesNotMakeItsOriginalExpired() {
    var site = new HistoryReplica(0);
    save(site, "A", builder().increment("count", 1));
    RecordedWrite original = site.listWrites().getFirst();
    var repetition =
        new RecordedWrite(
            original.actor(),
            original.sequences().with(original.actor(), 77),
            original.timeMillis(),
            original.retentionDays(),
            original.author(),
            original.operation(),
            original.effect());
    var revert = (Mutation.Revert) site.planRevert("A").mutation();
    site.write("A", new Mutation.Revert(revert.plan(), revert.deltaCount(), repetition.getId()));

    assertThat(site.revert("A").failure()).isNull();
  }

  @Test
  void revertOfARepeatedCreationLeavesNoEmptyRecord() {
    var site = new HistoryReplica(0);
    var restored = new HistoryReplica(0);
    site.replica.sequences = VersionVector.EMPTY.with(site.replica.actor, 10);
    List.of(site, restored).forEach(each -> each.update("A", builder().increment("count", 1)));
    restored.replica.sequences = VersionVector.EMPTY.with(restored.replica.actor, 77);
    restored.revert("A");
    List<RevertPlanner.StoredWrite> writes =
        List.of(restored.listStoredWrites().getFirst(), site.listStoredWrites().getFirst());

    RevertPlanner.Result plan =
        RevertPlanner.planRevert(
            "k", site.replica.record, writes, "A", site.replica.sequences, Map.of(), 1000);
    site.write("A", plan.mutation());

    assertThat(site.getFields()).isNull();
  }

  @Test
  void rejoinGivesTheResultOfAHeal() {
    Seeds.runEach(
        3000,
        seed -> {
          String script = createScript(new Random(seed));
          assertThat(omitZeros(runScript(script, true)))
              .as(script)
              .isEqualTo(omitZeros(runScript(script, false)));
        });
  }

  /** Concurrent reverts can leave a counter at 0, until a revert removes the same run. */
  static List<List<Value>> omitZeros(List<List<Value>> results) {
    return results.stream()
        .map(values -> values.equals(List.of(Value.from(0))) ? List.<Value>of() : values)
        .toList();
  }

  static String createScript(Random random) {
    List<String> steps = new ArrayList<>();
    for (String end : List.of("cut", "merge", "")) {
      for (int count = 1 + random.nextInt(6); count > 0; count--) {
        String operation = OPERATIONS.get(random.nextInt(OPERATIONS.size()));
        char job = "AB--".charAt(random.nextInt(operation.equals("revert") ? 2 : 4));
        steps.add("%d%c:%s".formatted(Math.min(1, random.nextInt(3)), job, operation));
      }
      steps.add(end);
    }
    return String.join(" ", steps).strip();
  }

  /** Returns the counter's values after each step. Step {@code n} has the amount 2^n. */
  static List<List<Value>> runScript(String script, boolean isRejoined) {
    var sites = new ArrayList<>(List.of(new HistoryReplica(0), new HistoryReplica(1)));
    save(sites.getFirst(), null, builder().set("name", "Ann"));
    sites.getFirst().converge(sites.getLast());
    List<List<Value>> results = new ArrayList<>();
    boolean isCut = false;
    for (String step : script.split(" ", -1)) {
      sites.forEach(site -> site.replica.clockMillis = 1_900_000_000_000L + 100 * results.size());
      if (step.equals("cut")) {
        isCut = true;
      } else if (step.equals("merge")) {
        isCut = false;
        HistoryReplica lost =
            sites.set(1, new HistoryReplica(new Replica(1, /* incarnationSeed= */ 77)));
        if (isRejoined) {
          sites.getFirst().rejoin(lost, Actor.getSalvageActor(lost.replica.actor));
        } else {
          sites.getFirst().converge(lost);
        }
      } else {
        String job = step.charAt(1) == '-' ? null : step.substring(1, 2);
        try {
          runOperation(sites.get(step.charAt(0) - '0'), job, step.substring(3), results.size());
        } catch (CurieException e) {
          results.add(List.of(Value.from(e.getCode().name())));
        }
      }
      if (!isCut) {
        sites.getFirst().converge(sites.getLast());
      }
      results.add(listValues(sites.getFirst()));
    }
    return results;
  }

  private static void runOperation(
      HistoryReplica site, @Nullable String job, String operation, int index) {
    long amount = 1L << index;
    List<Value> values = listValues(site);
    switch (operation) {
      case "increment" -> save(site, job, builder().increment("count", amount));
      case "set" -> save(site, job, builder().set("count", amount * 1_000_000));
      case "unset" -> save(site, job, builder().unset("count"));
      case "delete" -> site.write(job, Mutation.DELETE);
      case "revert" -> site.revert(job);
      case "form" -> {
        if (!values.isEmpty()) {
          save(site, job, builder().form(Map.of("count", values.getFirst().asLong() + amount)));
        }
      }
      case "discard" -> {
        if (values.size() > 1) {
          Candidate candidate = site.read().conflicts().get(COUNT).get(index % values.size());
          save(site, job, builder().discard(COUNT, List.of(candidate.id())));
        }
      }
      default -> throw new IllegalArgumentException("unknown operation=" + operation);
    }
  }

  private static void save(HistoryReplica site, @Nullable String job, Update.Builder update) {
    Mutation mutation = Mutation.of(update.context(new byte[0]).build(), Protection.TYPES);
    site.write(job, mutation, site.replica.getContext());
  }

  private static List<Value> listValues(HistoryReplica site) {
    RecordBody body = site.read();
    Value value = body == null ? null : ((Value.ObjectValue) body.fields()).get("count");
    if (value == null) {
      return List.of();
    }
    return body.conflicts().containsKey(COUNT)
        ? body.conflicts().get(COUNT).stream().map(Candidate::value).toList()
        : List.of(value);
  }
}
