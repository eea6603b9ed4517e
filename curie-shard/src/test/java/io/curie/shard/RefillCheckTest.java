package io.curie.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.raft.Membership;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.shard.rpc.RequestMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Node 0 asks. */
final class RefillCheckTest implements Network {
  private static final Membership FOUNDERS = new Membership(0, List.of(0, 1, 2), List.of());
  private static final Membership WITH_ADDED_NODE = new Membership(5, List.of(0, 1, 3), List.of());

  private final List<Integer> askedNodes = new ArrayList<>();
  private final Map<Integer, String> endpoints = new HashMap<>();
  private final RefillCheck check = new RefillCheck(new Address(0, 0, 0), List.of(0, 1, 2), this);

  @Test
  void everyGroupNeedsAMajorityOfOtherVoters() {
    assertThat(check.canRefill(0)).isFalse();
    receiveReport(1, 1, List.of(7, 8), Map.of(7, FOUNDERS, 8, FOUNDERS));
    assertThat(check.canRefill(0)).isFalse();
    receiveReport(2, 1, List.of(7, 8), Map.of(7, FOUNDERS));
    assertThat(check.canRefill(0)).isFalse();

    receiveReport(2, 1, List.of(7, 8), Map.of(7, FOUNDERS, 8, FOUNDERS));

    assertThat(check.canRefill(0)).isTrue();
    assertThat(check.canRefill(Duration.ofSeconds(4).toNanos())).isFalse();
  }

  @Test
  void formerMemberDoesNotCountButAnAddedNodeIsAsked() {
    receiveReport(1, 2, List.of(7), Map.of(7, WITH_ADDED_NODE));
    receiveReport(2, 1, List.of(), Map.of(7, FOUNDERS));
    assertThat(check.canRefill(0)).isFalse();

    check.sendQueries(0);
    assertThat(askedNodes).containsExactly(1, 2, 3);
    assertThat(endpoints).containsEntry(3, "added:1");
    receiveReport(3, 2, List.of(7), Map.of(7, WITH_ADDED_NODE));

    assertThat(check.canRefill(0)).isTrue();
  }

  @Test
  void nodeThatSendsAnyMessageIsAskedAlthoughNoFounderAnswers() {
    check.receive(new Address(0, 4, 0), new RequestMessage.Open(1, 0));
    check.receive(new Address(1, 5, 0), new RequestMessage.Open(1, 0));

    check.sendQueries(0);

    assertThat(askedNodes).containsExactly(1, 2, 4);
  }

  private void receiveReport(
      int node,
      long layoutVersion,
      List<Integer> requiredGroups,
      Map<Integer, Membership> replicas) {
    check.receive(
        new Address(0, node, 0),
        new RefillMessage.Report(
            0,
            layoutVersion,
            Map.of(3, "added:1"),
            requiredGroups,
            replicas,
            List.of(),
            /* isDamaged= */ false));
  }

  @Override
  public void send(Address destination, Message message) {
    askedNodes.add(destination.node());
  }

  @Override
  public void setEndpoint(int site, int node, String endpoint) {
    endpoints.put(node, endpoint);
  }
}
