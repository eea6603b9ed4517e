package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.stream.StreamMessage;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.runtime.Tuning;
import io.curie.shard.RelayMessage;
import io.curie.shard.rpc.RequestMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links between single nodes are cut, while all nodes remain connected through others. */
final class PartialCutTest {
  private static final int PARTITION_COUNT = 6;

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 3, PARTITION_COUNT, 2, Tuning.DEFAULT));

  /** The nodes are counted from the coordinator. */
  @ParameterizedTest(name = "from={0} to={1} isOneWay={2}")
  @CsvSource({"0, 1, false", "1, 2, false", "0, 1, true", "1, 0, true"})
  void linkInsideASite(int sourceOffset, int destinationOffset, boolean isOneWay) {
    SimulatedNode source = findNode(0, sourceOffset);
    SimulatedNode destination = findNode(0, destinationOffset);
    BiPredicate<Address, Address> link =
        (from, to) -> source.hasAddress(from) && destination.hasAddress(to);
    sites
        .cluster
        .getNetwork()
        .cut((from, to) -> link.test(from, to) || (!isOneWay && link.test(to, from)));
    verifyWritesAndReplication();
  }

  @ParameterizedTest(name = "siteCount={0}")
  @ValueSource(ints = {1, 2})
  void nodeWithoutLinksToOtherSites(int siteCount) {
    for (int site = 0; site < siteCount; site++) {
      SimulatedNode node = findNode(site, 1);
      cutBothWays((from, to) -> node.hasAddress(from) && from.site() != to.site());
    }
    verifyWritesAndReplication();
  }

  @Test
  void linkBetweenTwoCoordinators() {
    SimulatedNode first = findNode(0, 0);
    SimulatedNode second = findNode(1, 0);
    cutBothWays((from, to) -> first.hasAddress(from) && second.hasAddress(to));
    verifyWritesAndReplication();
  }

  @Test
  void anotherRelayReplacesOneThatFails() {
    SimulatedNode node = findNode(0, 1);
    cutBothWays((from, to) -> node.hasAddress(from) && from.site() != to.site());
    sites.runSeconds(5);
    findNode(0, 2).crash();
    verifyWritesAndReplication();
  }

  @Test
  void slowLinkInsideASite() {
    SimulatedNode first = findNode(0, 1);
    SimulatedNode second = findNode(0, 2);
    BiPredicate<Address, Address> link =
        (from, to) -> first.hasAddress(from) && second.hasAddress(to);
    sites
        .cluster
        .getNetwork()
        .setExtraDelay(
            (from, to) -> link.test(from, to) || link.test(to, from), Duration.ofMillis(400));
    verifyWritesAndReplication();
  }

  @Test
  void findsTheOnlyRelayOfALargeSiteQuickly() {
    var large = new ScriptedCluster(1, ClusterSettings.of(1, 16, 16, 1, Tuning.DEFAULT));
    large
        .cluster
        .getNetwork()
        .cut(
            (from, to) ->
                (from.node() == 0) != (to.node() == 0) && from.node() != 15 && to.node() != 15);
    List<Response> responses = new ArrayList<>();
    Update update = Update.builder().increment("count", 1).build();
    large.runSeconds(5);
    for (int partition = 0; partition < 16; partition++) {
      large
          .cluster
          .getNodes(0)
          .getFirst()
          .submit(
              new Request.UpdateRecord(
                  ScriptedCluster.TABLE, large.findKey(partition), update, null),
              responses::add);
    }
    large.runSeconds(6);
    assertThat(responses).hasSize(16).hasOnlyElementsOfType(Response.Written.class);
  }

  /** Overload delays or drops the messages of all links, and more pings would prolong it. */
  @ParameterizedTest(name = "isSilent={0}")
  @ValueSource(booleans = {false, true})
  void overloadedSiteDoesNotPingEveryPeerThroughEveryRelay(boolean isSilent) {
    int nodeCount = 40;
    var large =
        new ScriptedCluster(1, ClusterSettings.of(1, nodeCount, nodeCount, 1, Tuning.DEFAULT));
    Map<List<Address>, Integer> pingCountsByLink = new HashMap<>();
    SimulatedNetwork network = large.cluster.getNetwork();
    network.addObserver(
        (from, _, message) -> {
          if (message instanceof RelayMessage relayed
              && relayed.route().size() > 2
              && relayed.route().getFirst().equals(from)) {
            pingCountsByLink.merge(List.of(from, relayed.route().getLast()), 1, Integer::sum);
          }
        });
    network.setExtraDelay((_, _) -> true, Duration.ofMillis(isSilent ? 5000 : 150));
    for (int partition = 0; partition < nodeCount; partition++) {
      var request = new Request.Get(ScriptedCluster.TABLE, large.findKey(partition), null);
      large.cluster.getNodes(0).forEach(node -> node.submit(request, _ -> {}));
    }
    large.runSeconds(4);

    int pingCount = pingCountsByLink.values().stream().mapToInt(count -> count).sum();
    assertThat(pingCountsByLink).hasSizeGreaterThan(nodeCount * 10);
    assertThat(pingCount / pingCountsByLink.size()).isLessThan(nodeCount / 2);
  }

  @Test
  void secondProcessOfANodeIsNotHeardThroughARelay() {
    SimulatedNetwork network = sites.cluster.getNetwork();
    List<Address> route = List.of(new Address(0, 0, 0), new Address(0, 1, 0), new Address(0, 2, 0));
    List<Long> answeredIds = new ArrayList<>();
    network.addObserver(
        (_, _, message) -> {
          if (message instanceof RequestMessage.Opened opened) {
            answeredIds.add(opened.clientId());
          }
        });
    sites.runSeconds(5);
    for (int second = 0; second < 5; second++) {
      Message open =
          network.addIncarnation(route.get(0), route.get(2), new RequestMessage.Open(1, 0));
      network.send(route.get(1), route.get(2), new RelayMessage(route, -1, open));
      network.send(route.get(0), route.get(2), new RequestMessage.Open(2, 0));
      sites.runSeconds(1);
    }
    assertThat(answeredIds).contains(2L).doesNotContain(1L);
  }

  @Test
  void statusNamesARelayedLinkAndItsRelayMayNotStop() {
    var operator = new SiteOperator(sites, 0);
    cutBothWays(
        (from, to) -> operator.getNode(1).hasAddress(from) && operator.getNode(2).hasAddress(to));
    sites.runSeconds(10);

    assertThat(operator.getStatus("state")).isEqualTo(Value.of("degraded"));
    assertThat(operator.getStatus("nodes", 1, "relayed_links"))
        .isEqualTo(Value.from(List.of(Map.of("site", "site0", "node", 2))));
    assertThat(operator.execute("node.ok_to_stop", Map.of("id", 0)))
        .containsEntry("ok", Value.of(false));
    assertThat(operator.execute("node.ok_to_stop", Map.of("id", 1)))
        .containsEntry("ok", Value.of(true));
    sites.heal();
    sites.runSeconds(2);
    assertThat(operator.getStatus("state")).isEqualTo(Value.of("healthy"));
  }

  @Test
  void noStatusesQueueUpBehindACut() {
    sites.isolate(1);
    sites.runSeconds(10);
    List<Message> messages = new ArrayList<>();
    sites.cluster.getNetwork().addObserver((_, _, message) -> messages.add(message));
    sites.runSeconds(2);

    assertThat(messages).isNotEmpty().doesNotHaveAnyElementsOfTypes(StreamMessage.Status.class);
    sites.heal();
    verifyWritesAndReplication();
  }

  private void cutBothWays(BiPredicate<Address, Address> link) {
    sites.cluster.getNetwork().cut((from, to) -> link.test(from, to) || link.test(to, from));
  }

  private SimulatedNode findNode(int site, int offsetFromCoordinator) {
    var operator = new SiteOperator(sites, site);
    return operator.getNode(
        (operator.getStatus("coordinator").asLong() + offsetFromCoordinator) % 3);
  }

  /** Writes to each partition through each running node. */
  private void verifyWritesAndReplication() {
    sites.runSeconds(5);
    List<Response> responses = new ArrayList<>();
    Update update = Update.builder().increment("count", 1).build();
    int writeCount = 0;
    for (int site = 0; site < 2; site++) {
      for (SimulatedNode node : sites.cluster.getNodes(site)) {
        for (int partition = 0; node.isRunning() && partition < PARTITION_COUNT; partition++) {
          String key = sites.findKey(partition);
          node.submit(
              new Request.UpdateRecord(ScriptedCluster.TABLE, key, update, null), responses::add);
          writeCount++;
        }
      }
    }
    sites.runSeconds(6);
    assertThat(responses).hasSize(writeCount).hasOnlyElementsOfType(Response.Written.class);
    assertThat(sites.scan(0)).isEqualTo(sites.scan(1));
    assertThat(sites.awaitTotalCount()).isEqualTo(writeCount);
  }
}
