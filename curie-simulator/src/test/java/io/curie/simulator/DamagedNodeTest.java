package io.curie.simulator;

import static io.curie.simulator.Schema.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A node with a bad block avoids it, and restarts only when the site can write without it. */
final class DamagedNodeTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, Tuning.DEFAULT);
  private final SiteOperator operator = new SiteOperator(sites, 0);

  @Test
  void restartWaitsUntilAStalePeerHasCaughtUp() {
    sites.update(0, "first", Update.builder().set("status", "open"));
    sites.runSeconds(5);
    operator.getNode(2).crash();
    operator.getNode(1).runOnShard(shard -> shard.markDamaged(/* hasInconsistentIndex= */ false));
    sites.runSeconds(5);
    sites.update(0, "second", Update.builder().set("status", "open"));
    Runnable passEntries = sites.cluster.getNetwork().drop(Traffic.RAFT, (_, to) -> to.node() == 2);

    operator.getNode(2).start();

    assertThat(pollCanRestart()).isFalse();
    passEntries.run();
    assertThat(pollCanRestart()).isTrue();
  }

  @Test
  void newIndexIsReadyWithoutAScanOfTheDamagedStore() {
    for (int index = 0; index < 600; index++) {
      sites.update(0, "case-" + index, Update.builder().set("area", "x".repeat(100) + index));
    }
    operator.getNode(1).runOnShard(shard -> shard.markDamaged(/* hasInconsistentIndex= */ false));
    sites.runSeconds(5);
    int soundCount = countPostingBlocks(0);
    int damagedCount = countPostingBlocks(1);

    sites.call(0, new Request.PutIndex(TABLE, "by_area", FieldPath.parseAll(List.of("area"))));
    sites.runSeconds(10);

    assertThat(countPostingBlocks(0)).isGreaterThan(soundCount + 1);
    assertThat(countPostingBlocks(1)).isLessThanOrEqualTo(damagedCount + 1);
    assertThat(sites.call(0, new Request.GetIndex(TABLE, "by_area")))
        .isInstanceOfSatisfying(
            Response.IndexInfo.class, info -> assertThat(info.ready()).isTrue());
  }

  private int countPostingBlocks(int node) {
    int blockCount = 0;
    Store store = operator.getNode(node).getStores().getFirst();
    try (StoreCursor cursor =
        store.openCursor(StoreTable.POSTING_BLOCKS, new byte[0], null, false)) {
      while (cursor.next()) {
        blockCount++;
      }
    }
    return blockCount;
  }

  /** Returns whether node 1 may restart at any time in the next 10 s. */
  private boolean pollCanRestart() {
    var canRestart = new AtomicBoolean();
    for (int second = 0; second < 10; second++) {
      operator
          .getNode(1)
          .runOnShard(shard -> canRestart.compareAndSet(false, shard.pollCanRestart()));
      sites.runSeconds(1);
    }
    return canRestart.get();
  }
}
