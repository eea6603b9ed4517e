package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.coordinator.PeerUpdate;
import io.curie.control.coordinator.RoundStatus;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 1 receives a catch-up from site 0, whose postings start the tag spool. */
final class PendingAdmissionTest {
  private static final int KEY_COUNT = 20;

  private ScriptedCluster sites;
  private int writeCount;

  /** Only the leader has drained its spool, so its successor's admission takes many steps. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3})
  void pendingAdmissionMarksNoSiteRolledBack(int seed) {
    writeInSplit(seed, 1000);
    SimulatedNode leader = sites.cluster.getNodes(1).get(sites.listLeaders(1).getFirst());
    var isAdmitted = new AtomicBoolean();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (from, _, message) -> {
              // This update follows the commit of the epoch, and precedes its publication.
              if (from.site() == 1 && message instanceof PeerUpdate update) {
                RoundStatus rounds = update.catchUp().rounds();
                isAdmitted.set(rounds.stagedRound() > 0 && rounds.targetRound() == 0);
              }
            });
    List<SimulatedNode> followers =
        sites.cluster.getNodes(1).stream().filter(node -> !node.equals(leader)).toList();
    followers.forEach(node -> node.setSyncNanos(300_000_000));
    sites.heal();
    assertThat(sites.cluster.getEvents().runUntil(isAdmitted::get, Duration.ofMinutes(2))).isTrue();

    leader.kill();
    followers.forEach(node -> node.setSyncNanos(1_000_000));
    sites.runSeconds(20);

    assertThat(new SiteOperator(sites, 0).getStatus("state")).isEqualTo(Value.of("healthy"));
    sites.update(0, "later", Update.builder().set("status", "open"));
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT + 1);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2})
  void indexedWritesDoNotPreventTheAdmission(int seed) {
    writeInSplit(seed, 100);
    var rows = new RowObserver(sites, 1);
    sites.heal();

    long endNanos = sites.cluster.getEvents().getNowNanos() + Duration.ofSeconds(15).toNanos();
    while (!rows.isAdmitted() && sites.cluster.getEvents().getNowNanos() < endNanos) {
      replaceContacts(1, writeCount % KEY_COUNT, 400);
    }

    assertThat(rows.isAdmitted()).isTrue();
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT);
  }

  private void writeInSplit(int seed, int contactCount) {
    sites =
        new ScriptedCluster(
            seed, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT).withCosts(CostModel.of(4)));
    var index =
        new Request.PutIndex(Schema.TABLE, "by_contact", List.of(FieldPath.parse("contacts")));
    assertThat(sites.call(0, index)).isNotInstanceOf(Response.Failure.class);
    sites.runSeconds(3);
    sites.isolate(0);
    sites.cluster.getNodes(0).forEach(SimulatedNode::crash);
    assertThat(sites.cluster.startNodes()).isTrue();
    for (int key = 0; key < KEY_COUNT; key++) {
      replaceContacts(0, key, contactCount);
      sites.update(0, "case-" + key, Update.builder().set("note", "x".repeat(30_000)));
    }
    sites.runSeconds(5);
    sites.cluster.getNetwork().addObserver(new SealChecker(sites.cluster));
  }

  private void replaceContacts(int site, int key, int contactCount) {
    int write = writeCount++;
    List<String> contacts =
        IntStream.range(0, contactCount).mapToObj(index -> index + "-" + write).toList();
    sites.update(site, "case-" + key, Update.builder().set("contacts", Value.from(contacts)));
  }
}
