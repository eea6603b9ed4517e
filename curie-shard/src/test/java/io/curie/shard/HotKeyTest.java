package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.ShardWeight;
import io.curie.crdt.Restriction;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.ReplicaReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class HotKeyTest {
  private static final String KEY = "hot";
  private static final Request.Get GET = new Request.Get(TABLE, KEY, null);

  private final FakeSite site = new FakeSite(9, 1, 18, 1);
  private final int partition = site.getPartition(KEY);
  private final List<Integer> replicas = site.groups.get(partition).nodes;
  private final int leader = replicas.getFirst();

  @BeforeEach
  void writeRecord() {
    site.update(KEY, Update.builder().set("region", "north").set("notes", "private"));
  }

  @Test
  void equalGetsOfOneIterationShareARendering() {
    site.execute(leader, GET);
    site.recordReadCount = 0;

    List<List<Response>> responses = IntStream.range(0, 50).mapToObj(_ -> submit(GET)).toList();
    awaitResponses(responses);

    assertThat(responses).allSatisfy(each -> assertThat(getFields(each)).hasSize(2));
    assertThat(site.recordReadCount).isOne();
  }

  @Test
  void getsWithOtherFieldsOrARestrictionKeepTheirOwnAnswers() {
    var south = new Restriction.Limit(FieldPath.of("region"), List.of(Value.of("south")));
    var hidesNotes = new Restriction(List.of(), List.of(FieldPath.of("notes")));
    site.execute(leader, GET);

    List<Response> firstHidden = submit(GET, hidesNotes);
    List<Response> whole = submit(GET);
    List<Response> secondHidden = submit(GET, hidesNotes);
    List<Response> otherRegion = submit(GET, new Restriction(List.of(south), List.of()));
    List<Response> projected = submit(new Request.Get(TABLE, KEY, List.of(FieldPath.of("notes"))));
    awaitResponses(List.of(firstHidden, whole, secondHidden, otherRegion, projected));

    assertThat(getFields(whole)).containsExactlyInAnyOrder("region", "notes");
    assertThat(getFields(firstHidden)).containsExactly("region");
    assertThat(getFields(secondHidden)).containsExactly("region");
    assertThat(((Response.Failure) otherRegion.getFirst()).code()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(getFields(projected)).containsExactly("notes");
  }

  @Test
  void getDoesNotJoinAReadThatHasStarted() {
    site.execute(leader, GET);
    site.minLatency = Duration.ofMillis(50);
    List<Response> first = submit(GET);
    site.runFor(Duration.ofMillis(20));

    List<Response> second = submit(GET);
    awaitResponses(List.of(first));

    assertThat(second).as("the reply before its own barrier").isEmpty();
    awaitResponses(List.of(second));
  }

  @Test
  void gatewaysSendAHotKeyToItsFollowers() {
    for (int node : replicas) {
      byte[] none = {};
      var marker = new RecordData("node" + node, none, none, none);
      site.getRepliesByNode.put(node, new ReplicaReply.Found(marker));
    }

    for (int gateway : listOtherNodes()) {
      listAnsweringNodes(gateway);
      assertThat(listAnsweringNodes(gateway))
          .containsExactlyInAnyOrder("node" + replicas.get(1), "node" + replicas.get(2));
    }
  }

  @Test
  void hotKeyIsReadWhileAFollowerIsDown() {
    int gateway = listOtherNodes().getFirst();
    listAnsweringNodes(gateway);

    site.stoppedNodes.add(replicas.get(1));

    assertThat(listAnsweringNodes(gateway)).containsExactly(KEY);
  }

  @Test
  void readNodesAreTheFollowersUnlessOneIsSlow() {
    assertThat(((Topology) site.execute(leader, new Request.GetTopology())).readNodeIds())
        .isEmpty();
    assertThat(fetchReadNodes()).containsExactly(replicas.get(1), replicas.get(2));

    site.reducedWeights = List.of(new ShardWeight(replicas.get(1), 0, 50, /* isSlow= */ true));

    assertThat(fetchReadNodes()).containsExactly(leader, replicas.get(2));
  }

  private int[] fetchReadNodes() {
    var request = new Request.GetTopology(/* includesReadNodes= */ true);
    return ((Topology) site.execute(leader, request)).readNodeIds()[partition];
  }

  @Test
  void getsOfManyMidsizeRecordsAreSpreadOverIterations() {
    List<String> keys =
        IntStream.range(0, 5000)
            .mapToObj(index -> "key-" + index)
            .filter(key -> site.getPartition(key) == partition)
            .limit(100)
            .toList();
    keys.forEach(key -> site.update(key, Update.builder().set("notes", "n".repeat(100_000))));
    List<List<Response>> responses =
        keys.stream().map(key -> submit(new Request.Get(TABLE, key, null))).toList();

    Set<Long> answeredCounts = new HashSet<>();
    site.runUntil(
        () -> {
          answeredCounts.add(responses.stream().filter(each -> !each.isEmpty()).count());
          return answeredCounts.contains(100L);
        });

    assertThat(answeredCounts).hasSizeGreaterThan(10);
    assertThat(responses).allMatch(each -> each.getFirst() instanceof Response.Found);
  }

  private List<Integer> listOtherNodes() {
    return IntStream.range(0, 9).boxed().filter(node -> !replicas.contains(node)).toList();
  }

  /** Returns the keys of the records that 40 gets through {@code gateway} return. */
  private Set<String> listAnsweringNodes(int gateway) {
    return IntStream.range(0, 40)
        .mapToObj(_ -> ((Response.Found) site.execute(gateway, GET)).record().key())
        .collect(Collectors.toSet());
  }

  private List<Response> submit(Request.Get get) {
    return site.submit(leader, get);
  }

  private List<Response> submit(Request.Get get, Restriction restriction) {
    List<Response> responses = new ArrayList<>();
    site.getRouter(leader)
        .submit(get, LocalCaller.NODE.withRestriction(restriction), responses::add);
    return responses;
  }

  private void awaitResponses(List<List<Response>> responses) {
    site.runUntil(() -> responses.stream().noneMatch(List::isEmpty));
  }

  private static Set<String> getFields(List<Response> responses) {
    assertThat(responses).hasSize(1);
    RecordData record = ((Response.Found) responses.getFirst()).record();
    return record.decodeBody().fields().members().keySet();
  }
}
