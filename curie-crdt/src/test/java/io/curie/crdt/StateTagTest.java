package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StateTagTest {
  private final Replica site = new Replica(0);
  private final Replica other = new Replica(1);

  @Test
  void convergedSitesHaveOneTagWhateverTheyHavePruned() {
    Seeds.runEach(
        300,
        seed -> {
          var history = new RandomHistory(seed);
          for (int step = 0; step < 80; step++) {
            history.runStep(history.chooseReplica());
          }
          Replica joined = history.chooseReplica().copy();
          history.replicas.forEach(joined::join);
          history.replicas.forEach(replica -> history.deliverDeltas(replica, Integer.MAX_VALUE));
          for (Replica replica : history.replicas) {
            assertThat(getTag(replica)).isEqualTo(getTag(joined));
            history.pruneFloors(replica);
            assertThat(getTag(replica)).isEqualTo(getTag(joined));
          }
        });
  }

  @Test
  void concurrentEqualRemovalsGiveOneTag() {
    other.receive(site.update(builder().set("status", "open").set("phone", "0100")));
    Delta removal = site.update(builder().unset("phone"));
    site.receive(other.update(builder().unset("phone")));
    other.receive(removal);

    assertThat(getTag(site)).isEqualTo(getTag(other));
  }

  @Test
  void noTagReturnsAfterChangesAreUndoneInAnotherSite() {
    other.receive(site.update(builder().set("status", "open")));
    List<Long> tags = new ArrayList<>(List.of(getTag(site)));
    for (int round = 0; round < 3; round++) {
      other.update(builder().increment("count", 1).add("flags", "isolated"));
      other.update(builder().unset("count").remove("flags", "isolated"));
      other.record = other.record.pruneFloors((_, _) -> true);
      site.join(other);
      tags.add(getTag(site));
    }

    assertThat(tags).doesNotHaveDuplicates();
    assertThat(RemovalEntries.listEntries(site.record)).hasSize(1);
  }

  @Test
  void removalEntryEndsWithTheNextWrite() {
    site.update(builder().set("status", "open").set("phone", "0100"));
    site.update(builder().unset("phone"));
    assertThat(site.record.hasPruningCandidates()).isFalse();
    assertThat(site.record.hasTombstone()).isFalse();

    site.update(builder().set("status", "closed"));

    assertThat(site.record.hasOrphanFloors()).isFalse();
  }

  @Test
  void removalThatIsConcurrentWithADeleteIsPruned() {
    other.receive(site.update(builder().set("status", "open").set("phone", "0100")));
    site.write(Mutation.DELETE, null);
    site.receive(other.update(builder().unset("phone")));

    assertThat(site.record.isPresent()).isFalse();
    assertThat(site.record.pruneFloors((_, _) -> true).isEmpty()).isTrue();
  }

  @Test
  void tagOfVersion4StaysValidUntilAChange() {
    site.update(builder().set("status", "open"));
    ReadContext tag =
        ReadContext.ofStateDigest(
            site.record.computeLocalStateTag(site.record.getStateDigest()),
            site.getContext().getScope());
    assertThat(tag.isCurrent(site.record)).isTrue();

    site.update(builder().add("flags", "isolated"));
    site.update(builder().remove("flags", "isolated"));

    assertThat(tag.isCurrent(site.record)).isFalse();
  }

  private static long getTag(Replica replica) {
    return replica.record.isPresent() ? replica.getContext().getStateTag() : 0;
  }
}
