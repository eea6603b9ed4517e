package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class HistoryAccessTest {
  @Test
  void nextPageHidesWritesOfAnotherRegionThatMergedAfterTheFirstPage() {
    var limit = new Restriction.Limit(FieldPath.parse("region"), List.of(Value.of("north")));
    var restriction = new Restriction(List.of(limit), List.of());
    var siteA = new HistoryReplica(0);
    var siteB = new HistoryReplica(1);
    siteA.update("create", builder().set("region", "north"));
    siteA.converge(siteB);
    for (int index = 0; index < 10; index++) {
      siteA.update("north", builder().set("note", index));
    }
    siteB.update("move", builder().set("region", "south"));
    siteB.update("south", builder().set("result", "positive"));

    var firstPage = new HistoryAccess(restriction, siteA.replica.record, null, List.of(), Map.of());
    assertThat(firstPage.render(siteA.listStoredWrites().getFirst(), Replica.SITE_NAMES))
        .isNotNull();
    var anchors = firstPage.getAnchors(siteA.replica.sequences);
    siteA.converge(siteB);
    siteA.update("return", builder().set("region", "north"));
    var nextPage =
        new HistoryAccess(restriction, siteA.replica.record, anchors, List.of(), Map.of());

    assertThat(
            siteA.listStoredWrites().stream()
                .skip(2)
                .map(write -> nextPage.render(write, Replica.SITE_NAMES))
                .filter(Objects::nonNull)
                .map(HistoryEntry::job))
        .hasSize(10)
        .containsOnly("north", "create");
  }

  private static Restriction limitToNorth(String field) {
    return new Restriction(
        List.of(new Restriction.Limit(FieldPath.parse(field), List.of(Value.of("north")))),
        List.of());
  }

  @ParameterizedTest(name = "removedRegion={0}")
  @ValueSource(strings = {"south", "east", "north"})
  void removalOfAnotherElementHidesNoVersion4Write(String removedRegion) {
    var site = new HistoryReplica(0);
    site.isVersion4 = true;
    site.update("create", builder().add("regions", "north", "east", "south"));
    site.update("remove", builder().remove("regions", removedRegion));
    site.update("first", builder().set("note", 1));
    site.update("second", builder().set("note", 2));
    var limit =
        new Restriction.Limit(
            FieldPath.of("regions"), List.of(Value.of("north"), Value.of("east")));
    var restriction = new Restriction(List.of(limit), List.of());

    assertThat(site.listEntries(restriction)).hasSize(4);

    site.update("leave", builder().remove("regions", "north", "east"));
    site.update("secret", builder().set("note", 3));
    site.update("return", builder().add("regions", "north"));
    assertThat(site.listEntries(restriction)).map(HistoryEntry::job).doesNotContain("secret");
  }

  @Test
  void limitContinuesIntoTheObjectsOfAnArray() {
    var site = new HistoryReplica(0);
    site.update("create", builder().set("address", List.of(Map.of("region", "south"))));
    site.update("move", builder().set("address", List.of(Map.of("region", "north"))));
    site.update("note", builder().set("note", 1));
    site.update(
        "street", builder().set("address", List.of(Map.of("region", "north", "street", "a"))));

    assertThat(site.listEntries(limitToNorth("address.region")))
        .map(HistoryEntry::job)
        .containsExactly("street", "note");
  }

  @ParameterizedTest(name = "isVersion4={0}")
  @ValueSource(booleans = {false, true})
  void hidesWritesThatFollowedADiscardOfTheRegion(boolean isVersion4) {
    var north = new HistoryReplica(0);
    var south = new HistoryReplica(1);
    north.isVersion4 = isVersion4;
    south.isVersion4 = isVersion4;
    north.update("create", builder().set("region", "north"));
    south.update("create", builder().set("region", "south"));
    north.converge(south);
    discardRegion(north, "south");
    discardRegion(south, "north");
    south.update("secret", builder().set("note", "written in the south"));
    north.converge(south);

    assertThat(north.listEntries(limitToNorth("region")))
        .map(HistoryEntry::job)
        .doesNotContain("secret");
  }

  @Test
  void hidesVersion4WritesThatFollowedADiscardAfterAnAssignment() {
    var north = new HistoryReplica(0);
    var south = new HistoryReplica(1);
    north.isVersion4 = true;
    south.isVersion4 = true;
    north.update("create", builder().set("region", "north"));
    south.update("create", builder().set("region", "south"));
    north.converge(south);
    discardRegion(north, "south");
    discardRegion(south, "north");
    south.update("secret", builder().set("note", "written in the south"));
    north.converge(south);
    north.isVersion4 = false;
    north.update("assign", builder().set("region", "north"));

    assertThat(north.listEntries(limitToNorth("region")))
        .map(HistoryEntry::job)
        .doesNotContain("secret");
  }

  @Test
  void discardOfAnotherValueOrFieldHidesNoWrite() {
    var north = new HistoryReplica(0);
    var south = new HistoryReplica(1);
    north.update("create", builder().set("region", "north").set("status", "open"));
    south.update("create", builder().set("region", "south").set("status", "closed"));
    north.converge(south);
    discardRegion(north, "south");
    discardValue(north, "discard", "status", "open");
    north.update("note", builder().set("note", 1));

    assertThat(north.listEntries(limitToNorth("region")))
        .map(HistoryEntry::job)
        .containsExactly("note", "discard", "discard", "create");
  }

  @Test
  void hidesWritesThatFollowedManyDiscards() {
    var north = new HistoryReplica(0);
    var south = new HistoryReplica(1);
    north.update("create", builder().set("region", "north"));
    south.update("create", builder().set("region", "south"));
    for (int index = 0; index < 300; index++) {
      north.update("field", builder().set("form.field" + index, "a"));
      south.update("field", builder().set("form.field" + index, "b"));
    }
    north.converge(south);
    for (int index = 0; index < 300; index++) {
      discardValue(south, "field", "form.field" + index, "a");
    }
    south.update("shared", builder().set("note", 1));
    discardRegion(north, "south");
    discardRegion(south, "north");
    south.update("secret", builder().set("note", 2));
    north.converge(south);

    assertThat(north.listEntries(limitToNorth("region")))
        .map(HistoryEntry::job)
        .contains("shared")
        .doesNotContain("secret");
  }

  @ParameterizedTest(name = "isAssignedAgain={0}, isCreationExpired={1}")
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void reportsVersion4WritesThatItCannotProve(boolean isAssignedAgain, boolean isCreationExpired) {
    var site = new HistoryReplica(0);
    site.isVersion4 = true;
    site.update("create", builder().set("region", "north"));
    site.update("note", builder().set("note", 1));
    if (isAssignedAgain) {
      site.update("assign", builder().set("region", "north"));
    }
    site.expireOldestEntries(isCreationExpired ? 1 : 0);
    List<RecordedWrite> writes = site.listWrites();
    var access =
        new HistoryAccess(limitToNorth("region"), site.replica.record, null, writes, Map.of());

    List<RecordedWrite> hidden =
        site.listStoredWrites().stream()
            .filter(stored -> access.render(stored, Replica.SITE_NAMES) == null)
            .map(RevertPlanner.StoredWrite::write)
            .toList();

    assertThat(hidden)
        .isEqualTo(access.getUncertainWrites())
        .hasSize(isAssignedAgain && isCreationExpired ? 1 : 0);
  }

  @ParameterizedTest(name = "version4StepCount={0}")
  @ValueSource(ints = {0, 20, 40})
  void showsOnlyWritesOfARecordThatWasAccessibleInTheirSite(int version4StepCount) {
    Restriction restriction = limitToNorth("region");
    var access = new RecordAccess(restriction);
    int shownCount = 0;
    for (int seed = 0; seed < 1500; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      var sites = List.of(new HistoryReplica(0), new HistoryReplica(1), new HistoryReplica(2));
      Set<String> accessibleJobs = new HashSet<>();
      for (int step = 0; step < 40; step++) {
        HistoryReplica site = sites.get(random.nextInt(sites.size()));
        if (random.nextInt(4) == 0) {
          site.converge(sites.get(random.nextInt(sites.size())));
          List<String> jobs =
              site.listEntries(restriction).stream().map(HistoryEntry::job).toList();
          assertThat(jobs).as("seed=%d", seed).isSubsetOf(accessibleJobs);
          shownCount += jobs.size();
          continue;
        }
        site.isVersion4 = step < version4StepCount;
        boolean wasAccessible =
            !site.replica.record.isPresent() || access.allowsRecord(site.replica.record);
        try {
          writeRandomly(site, step, random);
        } catch (CurieException e) {
          assertThat(e.getCode()).isIn(ErrorCode.PRECONDITION_FAILED, ErrorCode.TYPE_MISMATCH);
        }
        if (wasAccessible && access.allowsRecord(site.replica.record)) {
          accessibleJobs.add("job" + step);
        }
      }
    }
    assertThat(shownCount).isGreaterThan(10_000);
  }

  private static void writeRandomly(HistoryReplica site, int step, Random random) {
    String job = "job" + step;
    String region = random.nextBoolean() ? "north" : "south";
    RecordBody body = site.read();
    if (body != null && !body.conflicts().isEmpty() && random.nextInt(3) > 0) {
      var field = FieldPath.of("region");
      List<RecordBody.Candidate> candidates = body.conflicts().getOrDefault(field, List.of());
      if (!candidates.isEmpty()) {
        discardValue(
            site, job, "region", candidates.get(random.nextInt(candidates.size())).value());
        return;
      }
    }
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> site.update(job, builder().set("region", region));
      case 4 -> site.update(job, builder().add("region", region));
      case 5 -> site.update(job, builder().unset("region"));
      default -> site.update(job, builder().set("note", step));
    }
  }

  private static void discardRegion(HistoryReplica site, String region) {
    discardValue(site, "discard", "region", region);
  }

  private static void discardValue(HistoryReplica site, String job, String name, Object value) {
    var field = FieldPath.parse(name);
    List<String> ids =
        RecordBody.fromBytes(site.replica.record.render(null, Replica.SITE_NAMES))
            .conflicts()
            .get(field)
            .stream()
            .filter(candidate -> candidate.value().equals(Value.from(value)))
            .map(RecordBody.Candidate::id)
            .toList();
    site.write(
        job,
        Mutation.of(builder().discard(field, ids).context(new byte[0]).build()),
        site.replica.getContext());
  }
}
