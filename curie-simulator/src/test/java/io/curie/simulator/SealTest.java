package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Address;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SealTest {
  /** For a moment, the old leader learns new epochs and is the only one that another site hears. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void deposedLeaderSealsNoEpochOfItsSuccessor(int seed) {
    var cluster = new SimulatedCluster(seed, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT));
    Schema.createTable(cluster, /* hasSafeWrites= */ false);
    SimulatedNode leader = cluster.getNodes(0).getFirst();
    BiPredicate<Address, Address> leaderLinks =
        (from, to) -> leader.hasAddress(from) != leader.hasAddress(to);
    SimulatedNetwork network = cluster.getNetwork();
    network.drop(Traffic.RAFT, leaderLinks);
    network.drop(Traffic.CALLS, leaderLinks);
    network.drop(Traffic.STREAMS, leaderLinks.negate());
    cluster.getEvents().runFor(Duration.ofMillis(700));

    Update update = Update.builder().set("status", "open").build();
    var written =
        (Response.Written)
            cluster.call(
                cluster.getNodes(0).getLast(),
                new Request.UpdateRecord(Schema.TABLE, "k", update, null));
    var read =
        new Request.After(List.of(written.version()), new Request.Get(Schema.TABLE, "k", null));
    assertThat(cluster.call(1, read))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SITE_BEHIND));
    network.heal();
    assertThat(cluster.call(1, read)).isInstanceOf(Response.Found.class);
  }
}
