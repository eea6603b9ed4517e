package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    var firstPage = new HistoryAccess(restriction, siteA.replica.record, null);
    assertThat(firstPage.render(siteA.listWrites().getFirst(), Replica.SITE_NAMES)).isNotNull();
    var anchors = firstPage.getAnchors(siteA.replica.sequences);
    siteA.converge(siteB);
    siteA.update("return", builder().set("region", "north"));
    var nextPage = new HistoryAccess(restriction, siteA.replica.record, anchors);

    assertThat(
            siteA.listWrites().stream()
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

  @Test
  @ExpectedToFail(
      value = "a discarded value that returns counts as present all along",
      withExceptions = AssertionError.class)
  void hidesWritesThatFollowedADiscardOfTheRegion() {
    var north = new HistoryReplica(0);
    var south = new HistoryReplica(1);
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

  private static void discardRegion(HistoryReplica site, String region) {
    var field = FieldPath.of("region");
    List<String> ids =
        RecordBody.fromBytes(site.replica.record.render(null, Replica.SITE_NAMES))
            .conflicts()
            .get(field)
            .stream()
            .filter(candidate -> candidate.value().equals(Value.of(region)))
            .map(RecordBody.Candidate::id)
            .toList();
    site.write(
        "discard",
        Mutation.of(builder().discard(field, ids).context(new byte[0]).build()),
        site.replica.getContext());
  }
}
