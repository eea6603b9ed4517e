package io.curie.simulator;

import static io.curie.protocol.FormatVersion.V5;
import static io.curie.protocol.FormatVersion.V6;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A timed null gets the rules of format version 6 only once every site can merge them. */
final class RetractionUpgradeTest {
  private static final String TABLE = "cases";
  private static final String INDEX = "by_result";

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterSettings.of(2, 3, 4, 1, Tuning.DEFAULT));

  @Test
  void objectKeepsTheRetractionOnceTheLastSiteIsUpgraded() {
    cluster.getNodes(1).forEach(node -> node.setFormatVersion(V5));
    assertThat(cluster.startNodes()).isTrue();
    execute(0, new Request.PutTable(TABLE, false));
    execute(0, new Request.PutIndex(TABLE, INDEX, List.of(FieldPath.parse("lab.result"))));
    runSeconds(3);
    retractInASplit("before");

    for (SimulatedNode node : cluster.getNodes(1)) {
      node.crash();
      node.setFormatVersion(V6);
      assertThat(cluster.startNodes()).isTrue();
      runSeconds(3);
    }
    retractInASplit("after");

    for (int site = 0; site < 2; site++) {
      var query = new Request.Query(TABLE, INDEX, Where.ALL, Order.ASCENDING, 10, null, null);
      assertThat(((Response.QueryPage) execute(site, query)).keys())
          .as("site=%d", site)
          .containsExactly("before");
    }
  }

  private void retractInASplit(String key) {
    cluster.getNetwork().cut((source, destination) -> source.site() != destination.site());
    sendMessage(1, key, 1, Update.builder().set("lab.result", "positive"));
    sendMessage(0, key, 2, Update.builder().set("lab", null));
    sendMessage(0, key, 3, Update.builder().set("lab", Map.of("note", "repeated")));
    cluster.getNetwork().heal();
    runSeconds(5);
  }

  private void sendMessage(int site, String key, int second, Update.Builder update) {
    Update message = update.eventTime(Instant.ofEpochSecond(second)).build();
    execute(site, new Request.UpdateRecord(TABLE, key, message, null));
  }

  private Response execute(int site, Request request) {
    Response response = cluster.call(site, request);
    assertThat(response).isNotInstanceOf(Response.Failure.class);
    return response;
  }

  private void runSeconds(int seconds) {
    cluster.getEvents().runFor(Duration.ofSeconds(seconds));
  }
}
