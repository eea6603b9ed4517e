package io.curie.shard.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.StoppedReplica;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SalvageSourcesTest {
  @Test
  void laterEstimateComesFromTheLogThatEndsLater() {
    var sources = new SalvageSources(1);
    sources.addReplica(0, createReplica(/* endTerm= */ 2, /* endIndex= */ 15));
    sources.addReplica(1, createReplica(/* endTerm= */ 1, /* endIndex= */ 30));
    sources.addReplica(2, createReplica(/* endTerm= */ 1, /* endIndex= */ 20));

    assertThat(sources.listDetachedNodes()).containsExactly(List.of(2), List.of(1), List.of(0));
  }

  @Test
  void replicaWithABadBlockIsEstimatedOnlyIfNoOtherHasItsEntries() {
    var sources = new SalvageSources(1);
    sources.addReplica(0, createReplica(/* endTerm= */ 1, /* endIndex= */ 10).withBadBlock());
    assertThat(sources.listSourceNodes()).containsExactly(List.of(-1));
    assertThat(sources.listDetachedNodes()).containsExactly(List.of(0));

    sources.addReplica(1, createReplica(/* endTerm= */ 1, /* endIndex= */ 10));

    assertThat(sources.listSourceNodes()).containsExactly(List.of(1));
    assertThat(sources.listDetachedNodes()).isEmpty();
  }

  private static StoppedReplica createReplica(long endTerm, long endIndex) {
    return new StoppedReplica(0, 1, 10, endTerm, endIndex, 0, true, List.of(), List.of(), false);
  }
}
