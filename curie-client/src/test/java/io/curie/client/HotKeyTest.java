package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class HotKeyTest {
  private static final String TABLE = "cases";
  private static final String HOT_KEY = "hot";

  private final MockSite site = new MockSite(5);
  private final CurieClient client = site.createClientBuilder().build();
  private final MockNode leader = site.getLeader(TABLE, HOT_KEY);

  HotKeyTest() throws IOException {
    site.handler =
        exchange -> {
          if (exchange.request() instanceof Request.Get) {
            exchange.fail(ErrorCode.NOT_FOUND);
          } else {
            exchange.respond(MockSite.createWritten(1));
          }
        };
  }

  @AfterEach
  void close() throws IOException {
    client.close();
    site.close();
  }

  @Test
  void onlyGetsOfAHotKeyGoToItsFollowers() throws InterruptedException {
    heatKey();

    assertThat(sendGets(HOT_KEY, 100)).isEqualTo(Set.copyOf(site.listFollowers(TABLE, HOT_KEY)));
    assertThat(sendGets("cold", 5)).containsExactly(site.getLeader(TABLE, "cold"));
    site.exchanges.clear();
    Update update = Update.builder().set("status", "open").build();
    client.execute(new Request.UpdateRecord(TABLE, HOT_KEY, update, null));
    assertThat(site.exchanges).map(MockSite.Exchange::node).containsExactly(leader);
  }

  @Test
  void leaderTakesThePartOfAStoppedFollower() throws Exception {
    heatKey();

    site.listFollowers(TABLE, HOT_KEY).get(0).close();
    sendGets(HOT_KEY, 50);

    assertThat(sendGets(HOT_KEY, 100))
        .containsExactlyInAnyOrder(leader, site.listFollowers(TABLE, HOT_KEY).get(1));
  }

  @Test
  void clientFollowsTheLeadersOfASiteThatRefusesReadNodes() throws InterruptedException {
    site.refusesReadNodes = true;
    heatKey();
    assertThat(sendGets(HOT_KEY, 100)).containsExactly(leader);

    site.leaderOffset = 1;
    site.waitUntilTopologyIsApplied();

    assertThat(sendGets(HOT_KEY, 100)).containsExactly(site.getLeader(TABLE, HOT_KEY));
    assertThat(site.readNodeRequestCount).hasValue(1);
  }

  /** Ends with enough gets to make the key hot, however long the wait for the topology took. */
  private void heatKey() throws InterruptedException {
    while (site.readNodeRequestCount.get() == 0) {
      sendGets(HOT_KEY, 20);
    }
    site.waitUntilTopologyIsApplied();
    sendGets(HOT_KEY, 200);
  }

  /** Returns the nodes that have received the gets. */
  private Set<MockNode> sendGets(String key, int getCount) {
    site.exchanges.clear();
    for (int index = 0; index < getCount; index++) {
      var response = (Response.Failure) client.execute(new Request.Get(TABLE, key, null));
      assertThat(response.code()).isEqualTo(ErrorCode.NOT_FOUND);
    }
    Set<MockNode> nodes = new HashSet<>();
    site.exchanges.forEach(exchange -> nodes.add(exchange.node()));
    return nodes;
  }
}
