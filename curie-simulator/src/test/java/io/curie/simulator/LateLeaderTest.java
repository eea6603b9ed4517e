package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads at a follower that hears the other follower, but not its leader. */
final class LateLeaderTest {
  /** It is far below an election timeout. */
  private static final double WAIT_SECONDS = 0.02;

  private ScriptedCluster sites;
  private SimulatedNode leader;
  private SimulatedNode reader;
  private Runnable reconnect;

  @Test
  void getOfAnotherKeyDoesNotWait() {
    startSites(/* isLarge= */ false);
    disconnectReader();
    setStatus(leader, "changed", "closed");

    assertThat(getStatus(submitRead(createGet("unchanged")))).isEqualTo("open");
  }

  @Test
  void getOfAKeyInTheSuffixWaitsForTheLeader() {
    startSites(/* isLarge= */ false);
    disconnectReader();
    setStatus(leader, "changed", "closed");

    assertThat(getStatus(awaitLeader(submitRead(createGet("changed"))))).isEqualTo("closed");
  }

  @Test
  void getOfAKeyThatTheSuffixStagesWaitsForTheLeader() {
    startSites(/* isLarge= */ false);
    disconnectReader();
    sites.update(1, getKey("changed"), Update.builder().set("status", "closed"));
    awaitStatusAtLeader("changed", "closed");

    assertThat(getStatus(awaitLeader(submitRead(createGet("changed"))))).isEqualTo("closed");
  }

  @Test
  void getWaitsForTheLeaderBehindACommandThatNamesNoKey() {
    startSites(/* isLarge= */ false);
    disconnectReader();
    Update update = Update.builder().set("status", "closed").build();
    List<Request.RecordWrite> writes =
        List.of(
            new Request.UpdateRecord(Schema.TABLE, getKey("changed"), update, null),
            new Request.UpdateRecord(Schema.TABLE, getKey("new"), update, null));
    sites.call(leader, new Request.Bulk(Schema.TABLE, writes, null, /* isAtomic= */ true));

    assertThat(getStatus(awaitLeader(submitRead(createGet("changed"))))).isEqualTo("closed");
  }

  @Test
  void queryOfALargeSiteDoesNotWaitUnlessAHitIsInTheSuffix() {
    startSites(/* isLarge= */ true);
    disconnectReader();
    setStatus(leader, "changed", "closed");

    assertThat(getKeys(submitRead(createQuery("other")))).containsExactly("other");
    assertThat(getKeys(awaitLeader(submitRead(createQuery("open"))))).containsExactly("unchanged");
  }

  @ParameterizedTest(name = "isLarge={0}")
  @ValueSource(booleans = {false, true})
  void queryOfASmallSiteOrWithAVersionMissesNoWrite(boolean isLarge) {
    startSites(isLarge);
    disconnectReader();
    byte[] version =
        ((Response.Found) sites.call(leader, createGet("unchanged"))).record().version();
    setStatus(leader, "changed", "closed");
    Request query = createQuery("closed");

    List<Response> responses =
        submitRead(isLarge ? new Request.After(List.of(version), query) : query);

    assertThat(getKeys(awaitLeader(responses))).containsExactly("changed");
  }

  @Test
  void queryNeedsARecentConfirmation() {
    startSites(/* isLarge= */ true);
    // The reader's epoch stays recent enough for 0.9 s, but its leader's confirmation does not.
    sites.runSeconds(0.55);
    disconnectReader();
    setStatus(leader, "changed", "closed");

    assertThat(getKeys(awaitLeader(submitRead(createQuery("closed"))))).containsExactly("changed");
  }

  private void startSites(boolean isLarge) {
    Tuning tuning = Tuning.DEFAULT.withLargeSiteNodeCount(isLarge ? 3 : 4);
    sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 2, 1, tuning));
    int leaderId = sites.listLeaders(0).get(1);
    leader = sites.cluster.getNodes(0).get(leaderId);
    reader = sites.cluster.getNodes(0).get((leaderId + 1) % 3);
    setStatus(leader, "changed", "open");
    setStatus(leader, "unchanged", "open");
    setStatus(leader, "other", "other");
    sites.awaitConvergence();
    // These give the reader a recent epoch for its queries, and a confirmation of its leader.
    for (int round = 0; round < 6; round++) {
      sites.runSeconds(0.1);
      sites.call(reader, createQuery("open"));
    }
  }

  private void disconnectReader() {
    reconnect =
        sites
            .cluster
            .getNetwork()
            .drop(
                Traffic.RAFT,
                (from, to) ->
                    from.site() == 0
                        && from.node() == leader.getId()
                        && to.node() == reader.getId());
  }

  /** Returns the responses, if any, that arrive while the leader is late. */
  private List<Response> submitRead(Request request) {
    List<Response> responses = new ArrayList<>();
    sites.cluster.submit(reader, request, responses::add);
    sites.runSeconds(WAIT_SECONDS);
    return responses;
  }

  private List<Response> awaitLeader(List<Response> responses) {
    reconnect.run();
    sites.cluster.awaitResponses();
    return responses;
  }

  private void awaitStatusAtLeader(String name, String status) {
    for (int step = 0; step < 60; step++) {
      if (getStatus(List.of(sites.call(leader, createGet(name)))).equals(status)) {
        return;
      }
      sites.runSeconds(0.005);
    }
    throw new AssertionError("status=" + status + " did not arrive before the election");
  }

  private void setStatus(SimulatedNode node, String name, String status) {
    Update update = Update.builder().set("status", status).build();
    assertThat(sites.call(node, new Request.UpdateRecord(Schema.TABLE, getKey(name), update, null)))
        .isInstanceOf(Response.Written.class);
  }

  /** Returns a key of partition 1, which has no catalog. */
  private static String getKey(String name) {
    return IntStream.range(0, 100)
        .mapToObj(number -> name + "-" + number)
        .filter(key -> Partitioner.getPartition(Schema.TABLE, key, 2) == 1)
        .findFirst()
        .orElseThrow();
  }

  private static Request createGet(String name) {
    return new Request.Get(Schema.TABLE, getKey(name), null);
  }

  private static Request createQuery(String status) {
    return new Request.Query(
        Schema.TABLE, Schema.INDEX, Where.equal("status", status), Order.ANY, 10, null, null);
  }

  private static String getStatus(List<Response> responses) {
    assertThat(responses).hasSize(1);
    var found = (Response.Found) responses.getFirst();
    return found.record().decodeBody().fields().get("status").asString();
  }

  private static List<String> getKeys(List<Response> responses) {
    assertThat(responses).hasSize(1);
    return ((Response.QueryPage) responses.getFirst())
        .keys().stream().map(key -> key.substring(0, key.indexOf('-'))).toList();
  }
}
