package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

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
}
