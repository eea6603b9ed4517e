package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An edit that survives a concurrent delete is accessible to its region, and to no other. */
final class SurvivorAccessTest {
  private static final Restriction NORTH = limitTo("north");
  private static final Restriction SOUTH = limitTo("south");

  private final HistoryReplica office = new HistoryReplica(0);
  private final HistoryReplica clinic = new HistoryReplica(1);

  SurvivorAccessTest() {
    office.update("create", builder().set("region", "north").set("result", "pending"));
    office.converge(clinic);
  }

  @Test
  void regionKeepsItsEditAndItsHistory() {
    office.write("delete", Mutation.DELETE);
    edit(clinic, NORTH, "first", builder().set("note", 1));
    edit(clinic, NORTH, "second", builder().set("result", "positive"));
    office.converge(clinic);

    assertThat(office.getFields()).isEqualTo(Value.from(Map.of("note", 1, "result", "positive")));
    assertAccess(NORTH);
    assertThat(office.listEntries(NORTH))
        .map(HistoryEntry::job)
        .containsExactly("second", "first", "create");
    assertThat(office.listEntries(SOUTH)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void laterEditsShowNoHistoryOfAnotherRegion(boolean isMoved, boolean isSameSite) {
    if (isMoved) {
      office.update("move", builder().set("region", "south"));
    } else {
      office.write("delete", restrict(NORTH, Mutation.DELETE));
    }
    edit(office, SOUTH, "secret", builder().set("region", "south").set("diagnosis", "measles"));
    office.write("secret", restrict(SOUTH, Mutation.DELETE));
    edit(clinic, NORTH, "edit", builder().set("result", "positive"));
    office.converge(clinic);

    for (int index = 0; index < 3; index++) {
      edit(isSameSite ? clinic : office, NORTH, "later", builder().set("note", index));
      office.converge(clinic);

      assertAccess(NORTH);
      assertThat(clinic.listEntries(NORTH))
          .map(HistoryEntry::job)
          .containsExactly("edit", "create");
      assertThat(AccessEntries.listEntries(clinic.replica.record)).hasSize(2);
    }
  }

  @Test
  void regionKeepsItsEditAfterADeleteWithAnOlderContext() {
    office.write("delete", Mutation.DELETE);
    office.update("again", builder().set("region", "north"));
    ReadContext context = office.replica.record.getContext(office.replica.sequences, null);
    edit(office, NORTH, "edit", builder().set("result", "positive"));
    pruneFloors(office);
    office.write("delete", Mutation.DELETE, context);
    office.write("delete", Mutation.DELETE, context);
    office.converge(clinic);

    assertAccess(NORTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void valueWrittenAfterAMoveIsHiddenFromTheFormerRegion(boolean isRestricted) {
    edit(clinic, NORTH, "edit", builder().set("phone", "555-0100"));
    office.update("move", builder().set("region", "south"));
    ReadContext context = office.replica.record.getContext(office.replica.sequences, null);
    Mutation diagnosis = Mutation.of(builder().set("diagnosis", "measles").build());
    office.write("secret", isRestricted ? restrict(SOUTH, diagnosis) : diagnosis);
    office.write("delete", Mutation.DELETE, context);
    office.converge(clinic);

    assertAccess();
    assertThat(office.listEntries(NORTH)).isEmpty();
    assertThat(new RecordAccess(NORTH).allowsRecord(copyRecord(office))).isFalse();

    office.update("assign", builder().set("region", "north").keep(true));
    office.converge(clinic);
    assertAccess(NORTH);
  }

  @Test
  @ExpectedToFail(
      value = "an unrestricted write does not record the region for which it was made",
      withExceptions = AssertionError.class)
  void regionKeepsItsEditBesideAnUnrestrictedOne() {
    office.write("delete", Mutation.DELETE);
    edit(clinic, NORTH, "edit", builder().set("phone", "555-0100"));
    clinic.update("laboratory", builder().set("result", "positive"));
    office.converge(clinic);

    assertAccess(NORTH);
  }

  @Test
  void regionKeepsTheValuesThatPrecededItsEditInItsSite() {
    office.write("delete", Mutation.DELETE);
    clinic.update("laboratory", builder().set("result", "positive").increment("test_count", 1));
    edit(clinic, NORTH, "edit", builder().set("phone", "555-0100"));
    office.converge(clinic);

    assertAccess(NORTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfTheSurvivorIsAccessibleToItsRegion(boolean isKept) {
    createSurvivor();
    if (isKept) {
      edit(office, NORTH, "keep", builder().keep(true));
    }

    CrdtRecord copy = copyRecord(office);

    assertThat(copy.isDeletedConcurrently()).isEqualTo(!isKept);
    assertThat(Stream.of(NORTH, SOUTH))
        .filteredOn(region -> new RecordAccess(region).allowsRecord(copy))
        .containsExactly(NORTH);
  }

  @Test
  void regionOfTheDeletedRecordGetsNoAccess() {
    office.update("move", builder().set("region", "south"));
    office.write("delete", Mutation.DELETE);
    edit(clinic, limitTo("north", "south"), "edit", builder().set("result", "positive"));
    office.converge(clinic);

    assertAccess(NORTH);
  }

  @Test
  void editThatTheDeleteObservedGivesNoAccess() {
    edit(clinic, NORTH, "edit", builder().set("result", "positive"));
    office.converge(clinic);
    office.write("delete", Mutation.DELETE);
    clinic.update("secret", builder().set("note", 1));
    office.converge(clinic);

    assertAccess();
  }

  @Test
  void removalOfTheRegionEndsTheAccess() {
    office.write("delete", Mutation.DELETE);
    edit(clinic, NORTH, "edit", builder().set("result", "positive"));
    clinic.update("withdraw", builder().unset("region"));
    office.converge(clinic);

    assertAccess();
  }

  @Test
  void concurrentRemovalOfTheRegionEndsTheAccess() {
    office.update("withdraw", builder().unset("region"));
    edit(clinic, NORTH, "edit", builder().set("result", "positive"));
    office.converge(clinic);

    assertAccess();
  }

  @Test
  void assignmentOfTheSurvivorToAnotherRegionEndsTheAccess() {
    createSurvivor();

    office.update("move", builder().set("region", "south"));
    office.converge(clinic);
    assertAccess(SOUTH);

    office.update("withdraw", builder().unset("region"));
    office.converge(clinic);
    assertAccess();
  }

  @Test
  void onlyItsRegionEditsConfirmsOrDeletesTheSurvivor() {
    createSurvivor();

    for (Update.Builder update : List.of(builder().set("a", 1), builder().set("region", "south"))) {
      assertThatExceptionOfType(CurieException.class)
          .isThrownBy(() -> edit(office, SOUTH, "edit", update));
    }
    assertThatExceptionOfType(CurieException.class)
        .isThrownBy(() -> edit(office, NORTH, "move", builder().set("region", "south")));
    edit(office, NORTH, "edit", builder().set("result", "negative"));
    office.converge(clinic);
    assertAccess(NORTH);

    edit(clinic, NORTH, "keep", builder().set("region", "north").keep(true));
    assertThat(clinic.read().deletedConcurrently()).isFalse();
    office.write("delete", restrict(NORTH, Mutation.DELETE));
    pruneFloors(office);
    assertThat(office.replica.record.isEmpty()).isTrue();
  }

  @Test
  void recordHasOneEntryForEachSite() {
    for (int index = 0; index < 20; index++) {
      edit(index % 2 == 0 ? office : clinic, NORTH, "edit", builder().set("note" + index, index));
      office.converge(clinic);
    }

    assertThat(AccessEntries.listEntries(office.replica.record)).hasSize(2);
    assertThat(office.replica.record.hasPruningCandidates()).isFalse();
  }

  @Test
  void entriesChangeNoRead() {
    for (int seed = 0; seed < 300; seed++) {
      assertThat(runRandomWrites(seed, /* recordsAccess= */ true))
          .as("seed=%d", seed)
          .isEqualTo(runRandomWrites(seed, /* recordsAccess= */ false));
    }
  }

  /** Returns the reads after each step. The contexts are of any earlier read in that site. */
  private static List<RecordBody> runRandomWrites(int seed, boolean recordsAccess) {
    var random = new Random(seed);
    List<HistoryReplica> sites = List.of(new HistoryReplica(0), new HistoryReplica(1));
    List<List<ReadContext>> contexts = List.of(new ArrayList<>(), new ArrayList<>());
    List<RecordBody> reads = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      int index = random.nextInt(2);
      HistoryReplica site = sites.get(index);
      List<ReadContext> own = contexts.get(index);
      ReadContext context =
          own.isEmpty() || random.nextBoolean() ? null : own.get(random.nextInt(own.size()));
      Update.Builder update =
          switch (random.nextInt(7)) {
            case 0 -> builder().set("region", "north");
            case 1 -> builder().set("note", step);
            case 2 -> builder().unset("note").set("other", step);
            case 3 -> builder().add("symptoms", random.nextInt(3));
            case 4 -> builder().remove("symptoms", random.nextInt(3)).increment("count", 1);
            case 5 -> builder().set("lab", Map.of("result", step));
            default -> null;
          };
      Mutation mutation = update == null ? Mutation.DELETE : Mutation.of(update.build());
      RecordBody before = site.read();
      boolean hasRegion = before != null && before.fields().get("region") != null;
      try {
        site.write(
            "job",
            hasRegion ? new Mutation.Restricted(NORTH, mutation, false, recordsAccess) : mutation,
            context);
      } catch (CurieException _) {
        reads.add(null);
      }
      if (random.nextInt(4) == 0) {
        sites.getFirst().converge(sites.getLast());
      }
      if (site.replica.record.isPresent()) {
        own.add(site.replica.record.getContext(site.replica.sequences, null));
      }
      reads.add(site.read());
    }
    return reads;
  }

  private void createSurvivor() {
    office.write("delete", Mutation.DELETE);
    edit(clinic, NORTH, "edit", builder().set("result", "positive"));
    office.converge(clinic);
  }

  /** Checks both sites, before and after a pruning. */
  private void assertAccess(Restriction... expected) {
    for (HistoryReplica site : List.of(office, clinic, office, clinic)) {
      assertThat(site.read()).isNotNull();
      assertThat(Stream.of(NORTH, SOUTH))
          .filteredOn(region -> new RecordAccess(region).allowsRecord(site.replica.record))
          .containsExactly(expected);
      pruneFloors(site);
    }
  }

  private static CrdtRecord copyRecord(HistoryReplica site) {
    return CopySteps.listStates(CopySteps.listParts(site.replica.record)).getLast();
  }

  private static void pruneFloors(HistoryReplica site) {
    site.replica.record = site.replica.record.pruneFloors((_, _) -> true);
  }

  private static void edit(
      HistoryReplica site, Restriction restriction, String job, Update.Builder update) {
    site.write(job, restrict(restriction, Mutation.of(update.build())));
  }

  private static Mutation restrict(Restriction restriction, Mutation mutation) {
    return new Mutation.Restricted(restriction, mutation, false, /* recordsAccess= */ true);
  }

  private static Restriction limitTo(String... regions) {
    List<Value> values = Stream.of(regions).map(Value::from).toList();
    return new Restriction(
        List.of(new Restriction.Limit(FieldPath.of("region"), values)), List.of());
  }
}
