package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupMessage;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import io.curie.shard.Shard;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A node with a bad block restarts for its refill only when the site can write without it. */
final class DamagedNodeTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, Tuning.DEFAULT);
  private final SiteOperator operator = new SiteOperator(sites, 0);

  @Test
  void restartWaitsUntilAStalePeerHasCaughtUp() {
    sites.update(0, "first", Update.builder().set("status", "open"));
    sites.runSeconds(5);
    operator.getNode(2).crash();
    operator.getNode(1).runOnShard(Shard::markDamaged);
    sites.runSeconds(5);
    sites.update(0, "second", Update.builder().set("status", "open"));
    Runnable passEntries =
        sites
            .cluster
            .getNetwork()
            .addFault(
                new SimulatedNetwork.LinkFault(
                    (_, to) -> to.node() == 2, GroupMessage.class, 1, 0, 0, 0));

    operator.getNode(2).start();

    assertThat(pollCanRestart()).isFalse();
    passEntries.run();
    assertThat(pollCanRestart()).isTrue();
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
