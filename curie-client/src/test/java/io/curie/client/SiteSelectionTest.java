package io.curie.client;

import static io.curie.client.FailoverEvent.Type.CHANGES_MISSING;
import static io.curie.client.FailoverEvent.Type.SITE_CHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Update;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The moves that follow from what the sites report about themselves. */
@Timeout(60)
final class SiteSelectionTest {
  private static final Update UPDATE = Update.builder().increment("count", 1).build();

  private final MockSite firstSite = new MockSite(2);
  private final MockSite secondSite = new MockSite(2);
  private final MockSite thirdSite = new MockSite(2);
  private final List<FailoverEvent> events = new CopyOnWriteArrayList<>();
  private final CurieClient client =
      firstSite
          .createClientBuilder()
          .addFailoverSite(secondSite.getUrls())
          .addFailoverSite(thirdSite.getUrls())
          .failbackDelay(Duration.ofMillis(100))
          .onFailover(events::add)
          .build();
  private final Table table = client.getTable("cases");

  SiteSelectionTest() throws IOException {}

  @AfterEach
  void closeAll() throws IOException {
    client.close();
    firstSite.close();
    secondSite.close();
    thirdSite.close();
  }

  @Test
  void leavesPartlyUnavailableSiteForAReadyOneWithoutAwaitingLostVersions() {
    table.update("unreplicated", UPDATE);
    firstSite.availability = SiteAvailability.UNAVAILABLE;
    secondSite.availability = SiteAvailability.CATCHING_UP;
    thirdSite.lacksVersions = true;

    while (thirdSite.exchanges.isEmpty()) {
      table.update("available", UPDATE);
    }

    assertThat(events)
        .containsExactly(new FailoverEvent(SITE_CHANGED, 2), new FailoverEvent(CHANGES_MISSING, 2));
    assertThat(thirdSite.getRequests().get(0)).isInstanceOf(Request.UpdateRecord.class);
  }

  @Test
  void failingReadOfASnapshotStaysInADrainedSite() throws InterruptedException {
    byte[] snapshot = {1};
    firstSite.handler =
        exchange -> exchange.respond(new Response.SnapshotInfo(snapshot, 300, Map.of()));
    client.execute(new SnapshotRequest.Open(300));
    firstSite.availability = SiteAvailability.DRAINED;
    MockSite.waitUntil(() -> client.getCurrentSiteIndex() != 0);
    long recoveryNanos = System.nanoTime() + Duration.ofSeconds(3).toNanos();
    firstSite.handler =
        exchange ->
            exchange.fail(
                System.nanoTime() - recoveryNanos < 0 ? ErrorCode.NO_QUORUM : ErrorCode.NOT_FOUND);

    assertThat(
            client.execute(new SnapshotRequest.Read(snapshot, new Request.Get("cases", "a", null))))
        .isEqualTo(new Response.Failure(ErrorCode.NOT_FOUND, "injected"));
  }

  @Test
  void returnsOnlyOnceTheFirstSiteIsReadyAndHasItsVersions() throws InterruptedException {
    firstSite.availability = SiteAvailability.DRAINED;
    MockSite.waitUntil(() -> client.getCurrentSiteIndex() != 0);
    table.update("a", UPDATE);

    firstSite.availability = SiteAvailability.CATCHING_UP;
    Thread.sleep(1300);
    firstSite.lacksVersions = true;
    Thread.sleep(600);
    firstSite.availability = SiteAvailability.READY;
    Thread.sleep(1300);
    assertThat(events).hasSize(1);

    firstSite.lacksVersions = false;
    MockSite.waitUntil(() -> events.size() > 1);
    assertThat(events).hasSize(2).endsWith(new FailoverEvent(SITE_CHANGED, 0));
  }

  @Test
  void drainedSiteFinishesItsWritesAndScans() throws InterruptedException {
    byte[] cursor = {1, 2};
    firstSite.handler = exchange -> exchange.respond(new Response.RecordPage(List.of(), cursor));
    client.execute(new Request.Scan("cases", 1, null, null));
    firstSite.handler = exchange -> {};
    firstSite.exchanges.clear();
    CompletableFuture<byte[]> write = table.updateAsync("a", UPDATE);
    MockSite.waitUntil(() -> !firstSite.exchanges.isEmpty());
    firstSite.availability = SiteAvailability.DRAINED;
    MockSite.waitUntil(() -> client.getCurrentSiteIndex() != 0);

    firstSite.handler = exchange -> exchange.respond(MockSite.createWritten(7));
    firstSite.exchanges.remove().fail(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(write.join()).containsExactly(7);
    firstSite.handler = exchange -> exchange.respond(new Response.RecordPage(List.of(), null));
    assertThat(client.execute(new Request.Scan("cases", 1, cursor, null)))
        .isInstanceOf(Response.RecordPage.class);
    assertThat(table.update("b", UPDATE)).containsExactly(1);
  }

  @Test
  void leavesOnlyIfNoRunningNodeHasACoordinator() throws InterruptedException {
    firstSite.isolatedNode = firstSite.nodes.get(0);
    firstSite.unloadedNode = firstSite.nodes.get(1);
    MockSite.waitUntil(() -> firstSite.topologyRequestCount.get() >= 5);
    assertThat(events).isEmpty();
    assertThat(secondSite.topologyRequestCount).hasValue(0);

    firstSite.nodes.get(1).kill();
    MockSite.waitUntil(() -> client.getCurrentSiteIndex() != 0);
  }
}
